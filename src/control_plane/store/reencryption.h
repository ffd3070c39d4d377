#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// Returns one transaction for each record of state that has a secret under another key than the
// last version of master_key. It changes no plaintext, so the record's owner need not know. A
// secret that no key decrypts is logged and left as it is.
[[nodiscard]] std::vector<Transaction> plan_reencryption(const ClusterState& state,
                                                         const MasterKey& master_key,
                                                         RandomSource& random);

// Puts the secrets of each tunnel, user and tenant that transaction writes under the key that the
// cluster record of state names. Its writer may have read them before a rotation.
void reencrypt_writes(const ClusterState& state, const MasterKey& master_key, RandomSource& random,
                      Transaction& transaction);

}  // namespace ipsecgw
