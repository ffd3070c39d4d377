#include "control_plane/shard/password_throttle.h"

#include <numeric>

namespace ipsecgw {
namespace {

IpAddress get_source_key(const IpAddress& address) {
  constexpr unsigned ipv6_source_length = 64;
  return address.is_ipv4() ? address : address.fill_host_bits(ipv6_source_length, false);
}

// All addresses of an IPv4 /16 or an IPv6 /32 are in one group.
std::uint8_t get_network_group(const IpAddress& address) {
  const ByteSpan network = address.get_bytes().first(address.is_ipv4() ? 2 : 4);
  return std::accumulate(network.begin(), network.end(), std::uint8_t{0},
                         std::bit_xor<std::uint8_t>());
}

}  // namespace

bool PasswordThrottle::is_allowed(const PasswordAttempt& attempt, TimePoint current_time) const {
  return std::ranges::all_of(list_buckets(attempt, current_time), [&](const Bucket& bucket) {
    return !bucket.is_enforced || has_room(bucket, current_time);
  });
}

void PasswordThrottle::record_failure(const PasswordAttempt& attempt, TimePoint current_time) {
  if (current_time >= cleanup_time_) {
    std::erase_if(limiters_, [&](const auto& entry) { return entry.second.is_full(current_time); });
    cleanup_time_ = current_time + drain_interval;
  }
  for (const Bucket& bucket : list_buckets(attempt, current_time)) {
    const auto entry = limiters_.try_emplace(bucket.key, bucket.interval, bucket.capacity).first;
    entry->second.charge_tokens(current_time);
  }
}

void PasswordThrottle::record_success(std::uint64_t user_uid, const IpAddress& source) {
  std::vector<IpAddress>& sources = known_sources_by_user_[user_uid];
  std::erase(sources, get_source_key(source));
  if (sources.size() == max_known_sources_per_user) sources.erase(sources.begin());
  sources.push_back(get_source_key(source));
}

bool PasswordThrottle::has_room(const Bucket& bucket, TimePoint current_time) const {
  const auto entry = limiters_.find(bucket.key);
  return entry == limiters_.end() || entry->second.get_available_time() <= current_time;
}

std::vector<PasswordThrottle::Bucket> PasswordThrottle::list_buckets(const PasswordAttempt& attempt,
                                                                     TimePoint current_time) const {
  const IpAddress source = get_source_key(attempt.source);
  std::vector<Bucket> buckets{
      {{attempt.endpoint_uid, 0, source, {}}, max_failures_per_endpoint_and_source}};
  if (attempt.user_uid == 0) return buckets;
  buckets.push_back({{0, attempt.user_uid, source, {}}, max_failures_per_user_and_source});
  const auto known = known_sources_by_user_.find(attempt.user_uid);
  if (known != known_sources_by_user_.end() && std::ranges::count(known->second, source) != 0) {
    return buckets;
  }
  const Bucket exemption{.key = {0, attempt.user_uid, {}, get_network_group(source)},
                         .capacity = exempt_failures_per_group,
                         .interval = group_drain_interval,
                         .is_enforced = false};
  buckets.push_back(exemption);
  buckets.push_back({.key = {0, attempt.user_uid, {}, {}},
                     .capacity = max_failures_per_user,
                     .is_enforced = !has_room(exemption, current_time)});
  return buckets;
}

}  // namespace ipsecgw
