#pragma once

#include <deque>

#include "control_plane/store/controller_context.h"
#include "control_plane/store/usage_records.h"

namespace ipsecgw {

// Neither depends on the clock, so a step of it discards nothing.
struct UsageRetention {
  std::size_t max_hour_count = 2400;
  std::size_t max_byte_count = std::size_t{256} << 20U;
};

// Discards the oldest hours of usage records, each as a whole, and old names of removed tunnels.
class UsageTrimmer {
 public:
  // Must not be called from a listener of context.state.
  UsageTrimmer(ControllerContext& context, Lease lease, UsageRetention retention = {});

 private:
  void discard_oldest_records();
  void discard_expired_names();

  ControllerContext& context_;
  Lease lease_;
  UsageRetention retention_;
  std::map<UnixHour, std::size_t> hour_byte_counts_;
  std::size_t byte_count_ = 0;
  Subscription subscription_;
  // Keys of deleted_tunnels, by the end of their retention.
  std::deque<std::pair<TimePoint, std::string>> name_deadlines_;
  Subscription names_subscription_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
