#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <tuple>

#include "control_plane/store/controller_context.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// The open usage batches of one TrafficRecord, one for each hour with traffic. They are stored in
// that record, beside its cursors, so they count each report as often as its totals do: once.
class OpenUsage {
 public:
  // Continues from the stored record. context must outlive this object.
  OpenUsage(const ControllerContext& context, std::uint32_t chunk_key);

  // Whether a stored open batch is to be closed. Closing one early or late changes no sum, because
  // later traffic of its hour opens another.
  [[nodiscard]] static bool is_closing_due(const ControllerContext& context,
                                           const proto::UsageBatch& batch);

  // Whether one more report fits, beside the totals of tunnel_count tunnels. If not, the next write
  // makes room.
  [[nodiscard]] bool has_room(std::size_t tunnel_count) const;
  void add_increment(UnixHour hour, const proto::TunnelRecord& tunnel,
                     const proto::TunnelTraffic& increment);

  // Adds the open batches to record, and the closing ones to closed_usage. Both must be written in
  // one transaction, on the condition that the TrafficRecord is as the state has it now.
  void prepare_write(std::size_t tunnel_count, proto::TrafficRecord& record,
                     proto::UsageRecord& closed_usage);
  // Frees the closing batches, if the state shows that a write of them was applied.
  void release_stored_batches();

 private:
  struct Batch {
    proto::UsageBatch header;  // Without compressed_rows.
    proto::UsageRows rows;
    // By tenant_uid, tenant and name.
    absl::flat_hash_map<std::tuple<std::uint64_t, std::string, std::string>, int> row_indexes;
  };

  const ControllerContext& context_;
  std::uint32_t chunk_key_;
  // By the generation that opened them, and hour. Another history may have closed a batch of an
  // earlier generation under the same ID, so that one gets no further traffic.
  std::map<std::pair<std::uint64_t, UnixHour>, Batch> batches_;
  // Each write repeats these batches until the stored closing_count has reached closing_count_.
  proto::UsageRecord closing_usage_;
  std::size_t closing_row_count_ = 0;
  std::uint64_t closing_count_ = 0;
};

}  // namespace ipsecgw
