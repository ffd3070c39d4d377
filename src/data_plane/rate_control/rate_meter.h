#pragma once

#include "data_plane/rate_control/token_bucket.h"

namespace ipsecgw {

// A bucket for bytes and one for packets. Each method is that of TokenBucket for both.
class RateMeter {
 public:
  [[nodiscard]] bool has_credit(TimePoint time, bool is_expedited = false) const {
    return bytes_.has_credit(time, is_expedited) && packets_.has_credit(time, is_expedited);
  }

  void charge_packet(TimePoint time, std::size_t size) {
    bytes_.charge_tokens(time, size);
    packets_.charge_tokens(time, 1);
  }

  void set_rate(const TrafficRate& rate, TimePoint time, TimePoint previous_change_time) {
    bytes_.set_rate(rate.bits_per_second / 8, time, previous_change_time);
    packets_.set_rate(rate.packets_per_second, time, previous_change_time);
  }

  // A dimension of zero passes next to nothing.
  void set_share(const TrafficRate& rate, TimePoint time) {
    bytes_.set_share(std::max(rate.bits_per_second, 1.0) / 8, time);
    packets_.set_share(std::max(rate.packets_per_second, 1.0), time);
  }

 private:
  TokenBucket bytes_;
  TokenBucket packets_;
};

}  // namespace ipsecgw
