// Recognizes the entries that another controller has already stored for the same change.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "proto/connection_log.pb.h"

namespace ipsecgw {

class StoredChanges {
 public:
  void add_entry(const proto::ConnectionLogEntry& entry);
  // Whether an added entry reports the change that entry does.
  [[nodiscard]] bool contains_change(const proto::ConnectionLogEntry& entry) const;

 private:
  struct Change {
    proto::ConnectionLogEntry::Kind kind{};
    std::uint64_t previous_version = 0;
    std::uint64_t version = 0;
    std::uint64_t state_id = 0;
  };

  // By the tunnel's uid.
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<Change, 1>> changes_;
};

}  // namespace ipsecgw
