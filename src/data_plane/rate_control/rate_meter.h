#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>

#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {

// Token buckets for bits and for packets, which start full. A packet passes on any credit and is
// charged afterwards, so the caller can authenticate it in between, and no size is too large.
class RateMeter {
 public:
  static constexpr Duration burst_duration = rate_burst_duration;  // The depth of both buckets.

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
  // allowance passes from one meter to another with the rate. An overdraft is owed in full at any
  // rate, and also reduces that allowance.
  void change_rate(const TrafficRate& rate, TimePoint time) {
    const TimePoint full_time = time - burst_duration;
    rescale_charges(rate, [full_time](TimePoint charged_until, double scale) {
      if (charged_until <= full_time) return charged_until;
      const double depth = to_seconds(burst_duration);
      const double lack = to_seconds(charged_until - full_time);
      const double overdraft = std::max(lack - depth, 0.0);
      const double new_lack = std::min(lack * scale, depth) + overdraft * scale;
      return full_time + std::chrono::round<Duration>(1s * std::min(new_lack, max_lack));
    });
  }

  // Like change_rate(), but keeps the credit, up to the new depth, so a higher rate adds no burst
  // allowance. A bucket that was unlimited starts empty. bits_per_second must be positive.
  void change_bit_rate_without_burst(double bits_per_second, TimePoint time) {
    if (nanoseconds_per_byte_ == 0) bytes_charged_until_ = time;
    rescale_charges({bits_per_second}, [time](TimePoint charged_until, double scale) {
      const double debt = to_seconds(std::max(charged_until, time - burst_duration) - time);
      return time + std::chrono::round<Duration>(
                        1s * std::clamp(debt * scale, -to_seconds(burst_duration), max_lack));
    });
  }

  // For a meter that has a part of a total rate. If that total falls, an overdraft falls with it.
  void scale_overdraft(const TrafficRate& previous_total, const TrafficRate& total,
                       TimePoint time) {
    const auto scale_bucket = [&](TimePoint& charged_until, double TrafficRate::*dimension) {
      if (charged_until <= time || total.*dimension >= previous_total.*dimension) return;
      const double scale = total.*dimension / previous_total.*dimension;
      charged_until = time + std::chrono::round<Duration>((charged_until - time) * scale);
    };
    scale_bucket(bytes_charged_until_, &TrafficRate::bits_per_second);
    scale_bucket(packets_charged_until_, &TrafficRate::packets_per_second);
  }

  // Like set_rate(), but a higher rate repays a debt sooner. An overdraft that may be older than
  // the previous change keeps its time, or alternating rates would cancel it.
  void reconfigure_rate(const TrafficRate& rate, TimePoint time, TimePoint previous_change_time) {
    rescale_charges(rate, [=](TimePoint charged_until, double scale) {
      if (charged_until <= time || scale >= 1) return charged_until;
      return std::max(time + std::chrono::round<Duration>((charged_until - time) * scale),
                      std::min(charged_until, previous_change_time + burst_duration));
    });
  }

  // Returns the time that the bucket of bytes and that of packets need to fill. Above
  // burst_duration, it is overdrawn.
  [[nodiscard]] std::array<Duration, 2> get_fill_times(TimePoint time) const {
    const TimePoint full_time = time - burst_duration;
    return {std::max(bytes_charged_until_, full_time) - full_time,
            std::max(packets_charged_until_, full_time) - full_time};
  }
  void set_fill_times(const std::array<Duration, 2>& fill_times, TimePoint time) {
    bytes_charged_until_ = time - burst_duration + fill_times[0];
    packets_charged_until_ = time - burst_duration + fill_times[1];
  }

 private:
  // In seconds. It keeps a rate near zero within a Duration.
  static constexpr double max_lack = 1e9;

  // Sets the rate. rescale_charge gets each limited bucket's time, and the old rate over the new.
  void rescale_charges(const TrafficRate& rate,
                       absl::FunctionRef<TimePoint(TimePoint, double)> rescale_charge) {
    const RateMeter previous = *this;
    set_rate(rate);
    if (previous.nanoseconds_per_byte_ != 0) {
      bytes_charged_until_ = rescale_charge(
          bytes_charged_until_, double{nanoseconds_per_byte_} / previous.nanoseconds_per_byte_);
    }
    if (previous.nanoseconds_per_packet_ != 0) {
      packets_charged_until_ =
          rescale_charge(packets_charged_until_,
                         double{nanoseconds_per_packet_} / previous.nanoseconds_per_packet_);
    }
  }

  TimePoint bytes_charged_until_ = TimePoint::min();
  TimePoint packets_charged_until_ = TimePoint::min();
  float nanoseconds_per_byte_ = 0;
  float nanoseconds_per_packet_ = 0;
};

}  // namespace ipsecgw
