// The query parameters that select the items of a list.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "control_plane/api/resource_json.h"
#include "control_plane/api/tunnel_list_index.h"

namespace ipsecgw {

// It counts its work in units of about 20 ns, so that the caller can end a step in time.
class ListingFilter {
 public:
  // The default accepts everything.
  explicit ListingFilter(const ControllerContext& context) : context_(&context) {}

  // Reads "search" and the parameter of each filter among fields.
  [[nodiscard]] Expected<void> read_query(FieldReader& query, const FieldSelection& fields);

  // Call it whenever the mirror may have changed.
  void start_step();
  [[nodiscard]] std::size_t get_step_cost() const { return step_cost_; }

  [[nodiscard]] bool has_field_filters() const { return !fields_.empty(); }
  [[nodiscard]] bool matches_name(std::string_view tenant, std::string_view name);
  [[nodiscard]] bool matches_record(const RecordMessage& record);
  // The same for the record of a tunnel or session, which it reads only where row does not decide.
  [[nodiscard]] bool matches_row(TunnelIndex index, const TunnelListIndex::Row& row);

 private:
  struct FieldFilter {
    const ResourceField* field = nullptr;
    std::set<std::string> values;  // Normalized.
    TunnelListIndex::KeyGetter get_key = nullptr;
    absl::flat_hash_map<std::uint64_t, bool> matches_by_key;  // In this step.
    absl::flat_hash_set<std::uint64_t> identity_hashes;       // Empty for any other field.
  };

  [[nodiscard]] bool matches_field(const FieldFilter& filter, const RecordMessage& record);

  const ControllerContext* context_;
  std::string search_text_;
  std::string full_name_;  // A buffer of matches_name().
  std::vector<FieldFilter> fields_;
  std::size_t step_cost_ = 0;
};

}  // namespace ipsecgw
