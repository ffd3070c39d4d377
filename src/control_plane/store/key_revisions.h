#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "shared/common/identifiers.h"

namespace ipsecgw {

// A map from store keys to revisions. Most keys are a table's prefix and a number, and those need
// no string of their own.
class KeyRevisions {
 public:
  void set_revision(std::string_view key, Revision revision);
  // Returns the revision that key had, or zero.
  Revision remove_key(std::string_view key);

  [[nodiscard]] std::size_t count_keys() const;
  // Sorted.
  [[nodiscard]] std::vector<std::string> list_keys() const;

 private:
  absl::flat_hash_map<std::string, absl::flat_hash_map<std::uint32_t, Revision>> numbered_keys_;
  absl::flat_hash_map<std::string, Revision> other_keys_;
};

}  // namespace ipsecgw
