#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "control_plane/placement/pool_options.h"
#include "control_plane/store/peer_address_rules.h"
#include "proto/store_admin.pb.h"
#include "shared/common/secret.h"

namespace ipsecgw {

// The credentials of a backup that the operator accepts although the store does not confirm them.
enum class RevivedCredentials {
  none,
  tunnels,  // Those of the tunnels, endpoints and tenants that the store lacks.
  all,
};

inline constexpr auto revived_credential_names =
    std::to_array<std::string_view>({"none", "tunnels", "all"});

struct RestoreOptions {
  RevivedCredentials revived = RevivedCredentials::none;
  bool replaces_store = false;  // Treat the store as empty, although it has tenants.
  // From prepare_empty_store(). Only the replacement of the store writes it.
  std::optional<proto::StoreGeneration> store_generation;
  // These are those of the controller's role file.
  SecretBytes key_versions;
  PoolOptions pool;
  PeerAddressRules peer_address_rules;
};

}  // namespace ipsecgw
