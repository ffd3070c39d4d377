#pragma once

#include <memory>

#include "control_plane/restore/restore_keys.h"
#include "control_plane/store_admin/backup.h"

namespace ipsecgw {

// A backup whose secrets are under the master key of the store that it is restored to. It does not
// hold the records in memory.
struct OpenedBackup {
  // Without remote clients' sessions, which end with their SAs, and without deleted tunnels.
  BackupStream stream;
  RestoreKeys keys;
  bool has_tenant_or_token = false;
  // Of the audit log, it has the last intact record and the last damaged one.
  std::unique_ptr<ClusterState> audit_tail;
};

// The records of an OpenedBackup, for a comparison with those of a store.
struct LoadedBackup {
  Revision revision = 0;
  std::unique_ptr<ClusterState> state;  // Tunnels' create_revisions give their age.
  RestoreKeys keys;
};

// key_versions are those of master_key_file.
[[nodiscard]] Expected<OpenedBackup> open_backup(const BackupStream& backup,
                                                 const ClusterState& stored,
                                                 const SecretBytes& key_versions);
[[nodiscard]] Expected<LoadedBackup> load_backup(const OpenedBackup& backup);

[[nodiscard]] bool has_tenant_or_token(const ClusterState& state);

// Whether stored is the store that backup was taken from, or a copy of it that had every change of
// backup. The ends of their audit logs show that.
[[nodiscard]] bool is_continuation(const ClusterState& backup, const ClusterState& stored);

}  // namespace ipsecgw
