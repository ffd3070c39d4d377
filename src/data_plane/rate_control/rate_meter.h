#pragma once

#include <algorithm>

#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {

// Token buckets for bits and for packets, which start full. A packet passes on any credit and is
// charged afterwards, so the caller can authenticate it in between, and no size is too large.
class RateMeter {
 public:
  // The depth of both buckets. It exceeds TCP's minimum retransmission timeout of 200 ms on Linux,
  // so a policed connection forfeits no credit while it waits for one.
  static constexpr Duration burst_duration = 250ms;

  // A dimension of zero is unlimited, as both are initially.
  void set_rate(const TrafficRate& rate) {
    const auto get_interval = [](double count_per_second) {
      return count_per_second == 0 ? 0 : static_cast<float>(1e9 / count_per_second);
    };
    nanoseconds_per_byte_ = get_interval(rate.bits_per_second / 8);
    nanoseconds_per_packet_ = get_interval(rate.packets_per_second);
  }

  // An expedited packet may overdraw the buckets by their depth. The others then wait until that
  // debt is repaid, so it goes first and the total rate stays the same.
  [[nodiscard]] bool has_credit(TimePoint time, bool is_expedited = false) const {
    return std::max(bytes_charged_until_, packets_charged_until_) <=
           (is_expedited ? time + burst_duration : time);
  }

  void charge_packet(TimePoint time, std::size_t size) {
    const auto add_charge = [time](TimePoint& charged_until, float nanoseconds) {
      charged_until = std::max(charged_until, time - burst_duration) +
                      Duration(static_cast<Duration::rep>(nanoseconds));
    };
    add_charge(bytes_charged_until_, nanoseconds_per_byte_ * static_cast<float>(size));
    add_charge(packets_charged_until_, nanoseconds_per_packet_);
  }

  // Like set_rate(), but keeps the amount that each bucket lacks, up to its new depth. So a burst
  // allowance passes from one meter to another with the rate.
  void change_rate(const TrafficRate& rate, TimePoint time) {
    const RateMeter previous = *this;
    set_rate(rate);
    const auto rescale_charge = [full_time = time - burst_duration](TimePoint& charged_until,
                                                                    float previous_nanoseconds,
                                                                    float nanoseconds) {
      if (charged_until <= full_time || previous_nanoseconds == 0) return;
      const double lacking_seconds =
          to_seconds(charged_until - full_time) * nanoseconds / previous_nanoseconds;
      charged_until = full_time + std::chrono::round<Duration>(
                                      1s * std::min(lacking_seconds, to_seconds(burst_duration)));
    };
    rescale_charge(bytes_charged_until_, previous.nanoseconds_per_byte_, nanoseconds_per_byte_);
    rescale_charge(packets_charged_until_, previous.nanoseconds_per_packet_,
                   nanoseconds_per_packet_);
  }

 private:
  TimePoint bytes_charged_until_ = TimePoint::min();
  TimePoint packets_charged_until_ = TimePoint::min();
  float nanoseconds_per_byte_ = 0;
  float nanoseconds_per_packet_ = 0;
};

}  // namespace ipsecgw
