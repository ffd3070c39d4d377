// Limits the handshake messages that one controller sends unprompted to one network.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "shared/common/address.h"
#include "shared/common/event_loop.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// Any tenant can name any public peer_address in each of its tunnels. Each destination, which is an
// IPv4 /24 or an IPv6 /48, therefore has a token bucket, which serves tenants in round-robin order.
// An address that has completed a handshake is no tenant's choice, and is a destination of its own.
class InitiationLimiter {
 public:
  static constexpr Duration token_interval = 1s;
  static constexpr std::int64_t burst_size = 8;

  // Destroying it cancels the request.
  struct TokenRequest {
    IpAddress address;
    Task on_grant;  // Called only if request_token() returned without is_granted.
    bool is_granted = false;
  };

  explicit InitiationLimiter(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] std::shared_ptr<const TokenRequest> request_token(const IpAddress& address,
                                                                  bool is_proven,
                                                                  const std::string& tenant,
                                                                  Task on_grant);
  // For a handshake that succeeded, so that a device with many tunnels gets them at its own pace.
  void refund_token(const IpAddress& address);

 private:
  struct Destination {
    RateLimiter bucket{token_interval, burst_size};
    std::map<std::string, std::deque<std::weak_ptr<TokenRequest>>> requests_by_tenant;
    std::string last_served_tenant;
  };

  void grant_tokens(Destination& destination);
  void serve_destinations();

  EventLoop& loop_;
  std::map<IpPrefix, Destination> destinations_;
  Timer timer_{loop_};
};

}  // namespace ipsecgw
