#include "control_plane/shard/initiation_limiter.h"

namespace ipsecgw {
namespace {

IpPrefix get_destination_prefix(const IpAddress& address, bool is_proven) {
  const std::size_t network_length = address.is_ipv4() ? 24 : 48;
  const auto length =
      static_cast<std::uint8_t>(is_proven ? address.get_bit_count() : network_length);
  return {address.fill_host_bits(length, false), length};
}

}  // namespace

std::shared_ptr<const InitiationLimiter::TokenRequest> InitiationLimiter::request_token(
    const IpAddress& address, bool is_proven, const std::string& tenant, Task on_grant) {
  if (!timer_.is_pending()) timer_.start_periodic(token_interval, [this] { serve_destinations(); });
  // All tunnels of a device reconnect at once, and strongSwan ignores a source that has five
  // half-open SAs. A success refunds its token, so their handshakes follow each other.
  const RateLimiter bucket(token_interval, is_proven ? 1 : burst_size);
  Destination& destination =
      destinations_.try_emplace(get_destination_prefix(address, is_proven), Destination{bucket})
          .first->second;
  const bool is_granted =
      destination.requests_by_tenant.empty() && destination.bucket.take_tokens(loop_.get_time());
  auto request =
      std::make_shared<TokenRequest>(TokenRequest{address, std::move(on_grant), is_granted});
  if (!is_granted) destination.requests_by_tenant[tenant].push_back(request);
  return request;
}

void InitiationLimiter::refund_token(const IpAddress& address) {
  for (const bool is_proven : {false, true}) {
    const auto entry = destinations_.find(get_destination_prefix(address, is_proven));
    if (entry == destinations_.end()) continue;
    entry->second.bucket.charge_tokens(loop_.get_time(), -1);
    grant_tokens(entry->second);
  }
}

void InitiationLimiter::grant_tokens(Destination& destination) {
  auto& queues = destination.requests_by_tenant;
  while (!queues.empty() && destination.bucket.get_available_time() <= loop_.get_time()) {
    auto queue = queues.upper_bound(destination.last_served_tenant);
    if (queue == queues.end()) queue = queues.begin();
    const std::shared_ptr<TokenRequest> request = queue->second.front().lock();
    queue->second.pop_front();
    if (request) {
      destination.last_served_tenant = queue->first;
      destination.bucket.charge_tokens(loop_.get_time());
      request->is_granted = true;
      request->on_grant();
    }
    if (queue->second.empty()) queues.erase(queue);
  }
}

void InitiationLimiter::serve_destinations() {
  for (auto& [prefix, destination] : destinations_) grant_tokens(destination);
  std::erase_if(destinations_, [&](const auto& entry) {
    return entry.second.requests_by_tenant.empty() && entry.second.bucket.is_full(loop_.get_time());
  });
}

}  // namespace ipsecgw
