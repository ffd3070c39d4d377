// The limits on guessing passwords.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "proto/remote_access.pb.h"
#include "shared/common/address.h"
#include "shared/common/time.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

struct PasswordAttempt {
  std::uint64_t endpoint_uid = 0;
  std::uint64_t user_uid = 0;  // Zero if the user does not exist.
  IpAddress source;
};

// A user or an endpoint. The other uid is zero.
struct ThrottleSubject {
  std::uint64_t endpoint_uid = 0;
  std::uint64_t user_uid = 0;

  auto operator<=>(const ThrottleSubject&) const = default;
};

// Each limit is a leaky bucket of failures that drains by one per drain_interval. A user's limit is
// above that of one source and drains as fast, so one source cannot lock the user out elsewhere.
// Many sources cannot lock the user out of those from which it has signed in. Nor can they lock
// it out of a network that they are not in: each network's first failures are exempt from the
// user's limit. Those beyond that limit have a total of their own, which only exempt_network_count
// networks can fill, and which drains about as fast as the user's limit.
// All IPv6 addresses of a /64 are one source.
class PasswordThrottle {
 public:
  static constexpr Duration drain_interval = 1min;
  static constexpr int max_failures_per_user_and_source = 5;
  static constexpr int max_failures_per_user = 20;
  static constexpr int max_failures_per_endpoint_and_source = 50;
  static constexpr int exempt_failures_per_network = 2;
  static constexpr Duration network_drain_interval = 4h;
  static constexpr int exempt_network_count = 256;
  static constexpr std::size_t max_known_sources_per_user = 4;
  static constexpr std::size_t max_saved_bucket_count = 512;  // The fullest ones of one subject.

  [[nodiscard]] bool is_allowed(const PasswordAttempt& attempt, TimePoint current_time) const;
  void record_failure(const PasswordAttempt& attempt, TimePoint current_time);
  // Returns false if source already was the user's latest one.
  bool record_success(std::uint64_t user_uid, const IpAddress& source);
  void remove_user(std::uint64_t user_uid) { known_sources_by_user_.erase(user_uid); }

  // The result has no unix_milliseconds.
  [[nodiscard]] proto::PasswordThrottleRecord save_subject(const ThrottleSubject& subject,
                                                           TimePoint current_time) const;
  // Raises each count to that of record, which was saved at save_time, and takes its known sources.
  void merge_record(const proto::PasswordThrottleRecord& record, TimePoint save_time);

 private:
  // The endpoint's uid, the user's uid and the source, each of which may be empty, and whether the
  // bucket counts exempt failures. If so, the source is a network: an IPv4 /16 or an IPv6 /32.
  using Key = std::tuple<std::uint64_t, std::uint64_t, std::optional<IpAddress>, bool>;
  struct Bucket {
    Key key;
    bool is_enforced = true;
  };

  [[nodiscard]] static std::pair<Duration, int> get_interval_and_capacity(const Key& key);
  RateLimiter& get_limiter(const Key& key);
  [[nodiscard]] bool has_room(const Bucket& bucket, TimePoint current_time) const;
  [[nodiscard]] std::vector<Bucket> list_buckets(const PasswordAttempt& attempt,
                                                 TimePoint current_time) const;

  std::map<Key, RateLimiter> limiters_;
  std::map<std::uint64_t, std::vector<IpAddress>> known_sources_by_user_;  // Oldest first.
  TimePoint cleanup_time_;
};

}  // namespace ipsecgw
