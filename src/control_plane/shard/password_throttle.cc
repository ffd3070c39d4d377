#include "control_plane/shard/password_throttle.h"

namespace ipsecgw {

bool PasswordThrottle::is_allowed(const PasswordAttempt& attempt, TimePoint current_time) const {
  return std::ranges::all_of(list_buckets(attempt), [&](const Bucket& bucket) {
    const auto entry = limiters_.find(bucket.key);
    return entry == limiters_.end() || entry->second.get_available_time() <= current_time;
  });
}

void PasswordThrottle::record_failure(const PasswordAttempt& attempt, TimePoint current_time) {
  if (current_time >= cleanup_time_) {
    std::erase_if(limiters_, [&](const auto& entry) { return entry.second.is_full(current_time); });
    cleanup_time_ = current_time + drain_interval;
  }
  for (const Bucket& bucket : list_buckets(attempt)) {
    const auto entry = limiters_.try_emplace(bucket.key, drain_interval, bucket.capacity).first;
    entry->second.charge_tokens(current_time);
  }
}

std::vector<PasswordThrottle::Bucket> PasswordThrottle::list_buckets(
    const PasswordAttempt& attempt) {
  constexpr unsigned ipv6_source_length = 64;
  const IpAddress source = attempt.source.is_ipv4()
                               ? attempt.source
                               : attempt.source.fill_host_bits(ipv6_source_length, false);
  std::vector<Bucket> buckets{
      {{attempt.endpoint_uid, 0, source}, max_failures_per_endpoint_and_source}};
  if (attempt.user_uid != 0) {
    buckets.push_back({{0, attempt.user_uid, source}, max_failures_per_user_and_source});
    buckets.push_back({{0, attempt.user_uid, IpAddress()}, max_failures_per_user});
  }
  return buckets;
}

}  // namespace ipsecgw
