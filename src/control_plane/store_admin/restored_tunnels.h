// A tunnel's age is its create_revision. So a restore that revives a tunnel creates the newer ones
// of its group again. Each waits under a staging key meanwhile, so that no interruption loses its
// credentials. See journal/revived-tunnels-become-newest.md.
#pragma once

#include "control_plane/store_admin/record_set.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

class RestoredTunnels {
 public:
  // Moves the tunnels that an interrupted restore has staged to their own keys in stored_values.
  // stored_keys lists the others oldest first.
  RestoredTunnels(RecordValues& stored_values, std::span<const StoredKey> stored_keys);

  // Deletes the staged tunnels that restored lacks. It must precede the changes of the tenants.
  [[nodiscard]] std::vector<Transaction> plan_removal(const RecordSet& restored) const;
  // Writes the tunnels of restored in the order of backup.
  [[nodiscard]] std::vector<Transaction> plan_writes(const proto::Backup& backup,
                                                     const RecordSet& stored,
                                                     const RecordSet& restored) const;

 private:
  // Returns those of keys whose create_revision would be too low.
  [[nodiscard]] std::set<std::string> list_recreated_keys(const std::vector<std::string>& keys,
                                                          const ClusterState& stored,
                                                          const ClusterState& restored) const;

  std::set<std::string> staged_keys_;
  std::map<std::string, std::size_t> stored_ranks_;  // Of the tunnels that are not staged.
};

}  // namespace ipsecgw
