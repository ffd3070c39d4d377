// Probes of an etcd's peer endpoint, which answers even without a quorum.
#pragma once

#include "shared/common/address.h"
#include "shared/rpc/tls_credentials.h"

namespace ipsecgw {

// Returns an unused loopback endpoint, for an etcd that only this process may call.
[[nodiscard]] Expected<Endpoint> find_private_endpoint();

// True for a paused process too.
[[nodiscard]] bool is_listening(const Endpoint& endpoint);

[[nodiscard]] Expected<std::uint64_t> fetch_cluster_id(const Endpoint& peer_endpoint,
                                                       const TlsCredentials& tls);

}  // namespace ipsecgw
