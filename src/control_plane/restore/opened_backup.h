#pragma once

#include <memory>

#include "control_plane/restore/restore_keys.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// A backup whose secrets are under the master key of the store that it is restored to.
struct OpenedBackup {
  // Without remote clients' sessions, which end with their SAs, and without deleted tunnels.
  proto::Backup backup;
  std::unique_ptr<ClusterState>
      state;  // Of those records. Tunnels' create_revisions give their age.
  RestoreKeys keys;
};

// key_versions are those of master_key_file.
[[nodiscard]] Expected<OpenedBackup> open_backup(proto::Backup backup, const ClusterState& stored,
                                                 const SecretBytes& key_versions);

// Whether stored is the store that backup was taken from, or a copy of it that had every change of
// backup. Their audit logs show that.
[[nodiscard]] bool is_continuation(const ClusterState& backup, const ClusterState& stored);

}  // namespace ipsecgw
