// A restore keeps the store's master key: the controllers have it, and the backup's may have
// leaked.
#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

struct RestoreKeys {
  proto::ClusterRecord cluster;  // Has the keys, and the later generation of the two sides.
  MasterKey master_key;          // Its only version encrypts. The other keys of both sides decrypt.
};

// versions are those of master_key_file.
[[nodiscard]] Expected<RestoreKeys> select_restore_keys(const proto::ClusterRecord& backup_cluster,
                                                        const ClusterState& stored,
                                                        const SecretBytes& versions);

}  // namespace ipsecgw
