// The limits on guessing passwords.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/time.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

struct PasswordAttempt {
  std::uint64_t endpoint_uid = 0;
  std::uint64_t user_uid = 0;  // Zero if the user does not exist.
  IpAddress source;
};

// Each limit is a leaky bucket of failures that drains by one per drain_interval. A user's limit is
// above that of one source and drains as fast, so one source cannot lock the user out elsewhere.
// Many sources cannot lock the user out of those from which it has signed in. Nor can they lock
// it out of a network that they are not in: each of 256 groups of networks has a few attempts that
// are exempt from the user's limit, at a total rate about equal to that limit's.
// All IPv6 addresses of a /64 are one source.
class PasswordThrottle {
 public:
  static constexpr Duration drain_interval = 1min;
  static constexpr int max_failures_per_user_and_source = 5;
  static constexpr int max_failures_per_user = 20;
  static constexpr int max_failures_per_endpoint_and_source = 50;
  static constexpr int exempt_failures_per_group = 2;
  static constexpr Duration group_drain_interval = 4h;
  static constexpr std::size_t max_known_sources_per_user = 4;

  [[nodiscard]] bool is_allowed(const PasswordAttempt& attempt, TimePoint current_time) const;
  void record_failure(const PasswordAttempt& attempt, TimePoint current_time);
  void record_success(std::uint64_t user_uid, const IpAddress& source);
  void remove_user(std::uint64_t user_uid) { known_sources_by_user_.erase(user_uid); }

 private:
  // The endpoint's uid, the user's uid, the source and the group of networks. Each may be empty.
  using Key = std::tuple<std::uint64_t, std::uint64_t, IpAddress, std::optional<std::uint8_t>>;
  struct Bucket {
    Key key;
    int capacity;
    Duration interval = drain_interval;
    bool is_enforced = true;
  };

  [[nodiscard]] bool has_room(const Bucket& bucket, TimePoint current_time) const;
  [[nodiscard]] std::vector<Bucket> list_buckets(const PasswordAttempt& attempt,
                                                 TimePoint current_time) const;

  std::map<Key, RateLimiter> limiters_;
  std::map<std::uint64_t, std::vector<IpAddress>> known_sources_by_user_;  // Oldest first.
  TimePoint cleanup_time_;
};

}  // namespace ipsecgw
