#include "control_plane/shard/remote_access/password_throttle.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

IpAddress get_source_key(const IpAddress& address) {
  constexpr unsigned ipv6_source_length = 64;
  return address.is_ipv4() ? address : address.fill_host_bits(ipv6_source_length, false);
}

IpAddress get_network_key(const IpAddress& address) {
  return address.fill_host_bits(address.is_ipv4() ? 16 : 32, false);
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
    get_limiter(bucket.key).charge_tokens(current_time);
  }
}

bool PasswordThrottle::record_success(std::uint64_t user_uid, const IpAddress& source) {
  std::vector<IpAddress>& sources = known_sources_by_user_[user_uid];
  if (!sources.empty() && sources.back() == get_source_key(source)) return false;
  std::erase(sources, get_source_key(source));
  if (sources.size() == max_known_sources_per_user) sources.erase(sources.begin());
  sources.push_back(get_source_key(source));
  return true;
}

proto::PasswordThrottleRecord PasswordThrottle::save_subject(const ThrottleSubject& subject,
                                                             TimePoint current_time) const {
  proto::PasswordThrottleRecord record;
  record.set_endpoint_uid(subject.endpoint_uid);
  record.set_user_uid(subject.user_uid);
  for (auto entry = limiters_.lower_bound({subject.endpoint_uid, subject.user_uid, {}, {}});
       entry != limiters_.end(); ++entry) {
    const auto& [endpoint_uid, user_uid, source, is_exemption] = entry->first;
    if (ThrottleSubject{endpoint_uid, user_uid} != subject) break;
    if (entry->second.is_full(current_time)) continue;
    const int capacity = get_interval_and_capacity(entry->first).second;
    proto::PasswordThrottleRecord::Bucket& bucket = *record.add_buckets();
    if (source) bucket.set_source_address(to_proto(*source));
    if (is_exemption) bucket.set_network_group(0);
    bucket.set_drain_milliseconds((entry->second.get_available_time(capacity) - current_time) /
                                  1ms);
  }
  auto& buckets = *record.mutable_buckets();
  // Those of single sources and networks are dropped first, because the totals still limit them.
  const auto get_rank = [](const auto* bucket) {
    return std::pair(bucket->source_address().empty(), bucket->drain_milliseconds());
  };
  std::stable_sort(
      buckets.pointer_begin(), buckets.pointer_end(),
      [&](const auto* left, const auto* right) { return get_rank(left) > get_rank(right); });
  while (std::cmp_greater(buckets.size(), max_saved_bucket_count)) buckets.RemoveLast();
  if (const auto known = known_sources_by_user_.find(subject.user_uid);
      known != known_sources_by_user_.end()) {
    for (const IpAddress& source : known->second) record.add_known_sources(to_proto(source));
  }
  return record;
}

void PasswordThrottle::merge_record(const proto::PasswordThrottleRecord& record,
                                    TimePoint save_time) {
  for (const proto::PasswordThrottleRecord::Bucket& bucket : record.buckets()) {
    Key key{record.endpoint_uid(), record.user_uid(), {}, {}};
    if (!bucket.source_address().empty()) std::get<2>(key) = to_ip_address(bucket.source_address());
    std::get<3>(key) = bucket.has_network_group();
    // A charge of no token only postpones the time at which the limiter is full.
    get_limiter(key).charge_tokens(
        save_time + std::chrono::milliseconds(bucket.drain_milliseconds()), 0);
  }
  remove_user(record.user_uid());
  for (const std::string& source : record.known_sources()) {
    record_success(record.user_uid(), to_ip_address(source));
  }
}

std::pair<Duration, int> PasswordThrottle::get_interval_and_capacity(const Key& key) {
  const auto& [endpoint_uid, user_uid, source, is_exemption] = key;
  if (is_exemption) {
    const int network_count = source ? 1 : exempt_network_count;
    return {network_drain_interval / network_count, exempt_failures_per_network * network_count};
  }
  if (!source) return {drain_interval, max_failures_per_user};
  return {drain_interval,
          user_uid != 0 ? max_failures_per_user_and_source : max_failures_per_endpoint_and_source};
}

RateLimiter& PasswordThrottle::get_limiter(const Key& key) {
  const auto [interval, capacity] = get_interval_and_capacity(key);
  return limiters_.try_emplace(key, interval, capacity).first->second;
}

bool PasswordThrottle::has_room(const Bucket& bucket, TimePoint current_time) const {
  const auto entry = limiters_.find(bucket.key);
  return entry == limiters_.end() || entry->second.get_available_time() <= current_time;
}

std::vector<PasswordThrottle::Bucket> PasswordThrottle::list_buckets(const PasswordAttempt& attempt,
                                                                     TimePoint current_time) const {
  const IpAddress source = get_source_key(attempt.source);
  std::vector<Bucket> buckets{Bucket{{attempt.endpoint_uid, 0, source, {}}}};
  if (attempt.user_uid == 0) return buckets;
  buckets.push_back({{0, attempt.user_uid, source, {}}});
  const auto known = known_sources_by_user_.find(attempt.user_uid);
  if (known != known_sources_by_user_.end() && std::ranges::count(known->second, source) != 0) {
    return buckets;
  }
  const Bucket network_bucket{{0, attempt.user_uid, get_network_key(source), true}};
  const Bucket exemption_bucket{{0, attempt.user_uid, {}, true}};
  Bucket user_bucket{{0, attempt.user_uid, {}, {}}};
  if (has_room(network_bucket, current_time)) {
    buckets.push_back(network_bucket);
    user_bucket.is_enforced = false;
    if (!has_room(user_bucket, current_time)) buckets.push_back(exemption_bucket);
  }
  buckets.push_back(user_bucket);
  return buckets;
}

}  // namespace ipsecgw
