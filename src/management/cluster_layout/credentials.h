// The directory with all credentials of a cluster. Only its owner can read it.
//
//   ca.pem        signs  controller.pem, frontend.pem, node.pem  (control RPC)
//   store-ca.pem  signs  store.pem, store-client.pem             (etcd)
//   api-ca.pem    signs  api.pem                                 (REST API)
//
// The separate authorities keep a node's certificate from opening the store. During a rotation, a
// file on the left has several, oldest first. NAME.key is the key of the last certificate of
// NAME.pem. The other files are api-token and master-key.
//
// Each function changes the whole directory atomically, or not at all.
#pragma once

#include <filesystem>
#include <vector>

#include "shared/common/address.h"

namespace ipsecgw {

// Creates directory. If it exists, only adds the server_addresses that its certificates lack.
[[nodiscard]] Expected<void> create_credentials(const std::filesystem::path& directory,
                                                const std::vector<IpAddress>& server_addresses);

// Processes from before and after one change work together, so each can be rolled out gradually.
enum class CredentialChange {
  add_authorities,
  renew_certificates,
  remove_old_authorities,
  add_master_key,
  remove_old_master_keys,  // Appends them to old-master-keys, which earlier backups need.
  renew_api_token,
};

[[nodiscard]] Expected<void> change_credentials(const std::filesystem::path& directory,
                                                CredentialChange change);

}  // namespace ipsecgw
