// A tenant chooses its peer_id values, peer addresses, authorities and gateway names freely, and
// all of them are public. Only an operator's statement shows whose they are.
#pragma once

#include <absl/algorithm/container.h>

#include "proto/configuration.pb.h"

namespace ipsecgw {

// lookup_key is that of an ike::Identity. An IP address's is its text.
[[nodiscard]] inline bool has_verified_identity(const proto::TenantRecord& tenant,
                                                const std::string& lookup_key) {
  return absl::c_binary_search(tenant.verified_identities().lookup_keys(), lookup_key);
}

}  // namespace ipsecgw
