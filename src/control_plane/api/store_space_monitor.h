// A full store refuses rekeys and failovers too, so the API leaves the last part of its quota to
// them. See journal/bugs/full-store-stopped-tunnels.md.
#pragma once

#include <atomic>
#include <thread>

#include "control_plane/api/http/https_client.h"
#include "shared/common/address.h"
#include "shared/rpc/tls_credentials.h"

namespace ipsecgw {

// Polls the metrics of the store's members on a thread of its own. etcd's gRPC API has no quota.
class StoreSpaceMonitor {
 public:
  StoreSpaceMonitor(const std::vector<Endpoint>& endpoints, const TlsCredentials& tls);

  // False if no member answers. Thread-safe.
  [[nodiscard]] bool is_nearly_full() const { return is_nearly_full_; }

 private:
  struct Member {
    HttpsOrigin origin;
    std::unique_ptr<HttpsClient> client;
    bool is_nearly_full = false;
  };

  void poll_members(const std::stop_token& stop_token);

  std::vector<Member> members_;
  std::atomic<bool> is_nearly_full_ = false;
  std::jthread thread_;
};

}  // namespace ipsecgw
