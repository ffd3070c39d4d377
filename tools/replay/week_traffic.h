// Synthetic traffic of a provider's tunnels over a week that starts on Monday at midnight.
#pragma once

#include <random>
#include <vector>

#include "replay/daily_profile.h"

namespace ipsecgw::replay {

// Rates are utilizations of one node. At the Monday peak 60,000 tunnels fill 333 nodes, which is
// 500 Gbit/s on nodes of 750 Mbit/s in each direction, and at night a fifth of that.
//
// Half of the tunnels are idle, and the rates of the others are log-normal. Each varies around its
// mean. One retailer adds 8 Gbit/s in a sale on Saturday.
class WeekTraffic {
 public:
  // The commitments total committed_share of the peak.
  WeekTraffic(std::size_t tunnel_count, double committed_share, const RampOptions& ramps,
              std::uint64_t seed);

  [[nodiscard]] double get_peak_load() const;
  [[nodiscard]] std::size_t get_retail_tunnel_count() const;  // They have the lowest numbers.
  [[nodiscard]] double get_commitment(std::size_t number) const {
    return tunnels_[number].commitment;
  }

  // Whether the daily level is higher at end_time than at start_time.
  [[nodiscard]] bool is_rising(Duration start_time, Duration end_time) const {
    return profile_.get_level(to_seconds(end_time) / 3600) >
           profile_.get_level(to_seconds(start_time) / 3600);
  }
  // Returns each tunnel's rate. time is later than in the previous call.
  [[nodiscard]] std::vector<double> sample_rates(Duration time);

 private:
  struct Tunnel {
    double peak_rate = 0;
    double commitment = 0;
    double offset_hours = 0;
    double deviation = 0;  // Relative to the mean rate.
  };

  std::mt19937_64 engine_;
  DailyProfile profile_;
  std::vector<Tunnel> tunnels_;
  Duration last_time_{};
};

}  // namespace ipsecgw::replay
