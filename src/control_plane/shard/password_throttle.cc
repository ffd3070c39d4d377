#include "control_plane/shard/password_throttle.h"

namespace ipsecgw {
namespace {

IpAddress get_source_key(const IpAddress& address) {
  constexpr unsigned ipv6_source_length = 64;
  return address.is_ipv4() ? address : address.fill_host_bits(ipv6_source_length, false);
}

}  // namespace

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

void PasswordThrottle::record_success(std::uint64_t user_uid, const IpAddress& source) {
  std::vector<IpAddress>& sources = known_sources_by_user_[user_uid];
  std::erase(sources, get_source_key(source));
  if (sources.size() == max_known_sources_per_user) sources.erase(sources.begin());
  sources.push_back(get_source_key(source));
}

std::vector<PasswordThrottle::Bucket> PasswordThrottle::list_buckets(
    const PasswordAttempt& attempt) const {
  const IpAddress source = get_source_key(attempt.source);
  std::vector<Bucket> buckets{
      {{attempt.endpoint_uid, 0, source}, max_failures_per_endpoint_and_source}};
  if (attempt.user_uid != 0) {
    buckets.push_back({{0, attempt.user_uid, source}, max_failures_per_user_and_source});
    const auto known = known_sources_by_user_.find(attempt.user_uid);
    if (known == known_sources_by_user_.end() || std::ranges::count(known->second, source) == 0) {
      buckets.push_back({{0, attempt.user_uid, IpAddress()}, max_failures_per_user});
    }
  }
  return buckets;
}

}  // namespace ipsecgw
