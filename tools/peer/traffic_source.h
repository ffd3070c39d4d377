// Open-loop packet arrivals for one direction of one tunnel.
#pragma once

#include <optional>
#include <vector>

#include "peer/sampling.h"

namespace ipsecgw::peer {

// Inner packet sizes, uniform in [min_size, max_size].
struct SizeClass {
  unsigned min_size = 0;
  unsigned max_size = 0;
  unsigned weight = 1;
};

enum class Arrivals { poisson, periodic };

// A source sends only for `duration` in every `period`, and faster so as to keep its mean rate.
struct BurstPattern {
  Duration duration{};
  Duration period{};
};

struct TrafficShape {
  std::vector<SizeClass> sizes;
  Arrivals arrivals = Arrivals::poisson;
  unsigned max_run_length = 1;  // An arrival is 1 to this many consecutive packets.
  std::optional<BurstPattern> burst;

  [[nodiscard]] double get_mean_size() const;
  [[nodiscard]] unsigned get_max_size() const;
  [[nodiscard]] std::size_t sample_size(RandomEngine& engine) const;
};

class TrafficSource {
 public:
  // shape outlives this object. The initial rate is zero.
  explicit TrafficSource(const TrafficShape& shape) : shape_(shape) {}

  // Restarts the arrivals at start_time, with a random phase.
  void set_packet_rate(TimePoint start_time, double packets_per_second, RandomEngine& engine);

  // Returns TimePoint::max() while the rate is zero.
  [[nodiscard]] TimePoint get_next_arrival_time() const { return next_arrival_time_; }
  // Advances to the following arrival, and returns the number of packets in this one.
  unsigned take_arrival(RandomEngine& engine);

 private:
  void advance_by_packets(double packet_count);

  const TrafficShape& shape_;
  double packets_per_second_ = 0;
  TimePoint origin_;         // The start of a burst.
  Duration sending_time_{};  // From origin_ to the next arrival, without the pauses between bursts.
  TimePoint next_arrival_time_ = TimePoint::max();
};

}  // namespace ipsecgw::peer
