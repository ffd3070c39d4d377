#include "control_plane/placement/fair_rate_controller.h"

#include <gtest/gtest.h>

#include <functional>
#include <numeric>
#include <random>

#include "shared/capacity/share_interval.h"
#include "shared/capacity/traffic_rate.h"

namespace ipsecgw {
namespace {

constexpr double test_peak_rate = 1e8;

// A fluid model of tunnels with a bucket each. A report takes a whole interval to arrive.
class FairRateControllerTest : public testing::Test {
 protected:
  static constexpr Duration step = 20ms;
  // Returns the offered excess of a tunnel, as a multiple of test_peak_rate.
  using Workload = std::function<double(std::size_t tunnel_index, Duration time)>;

  struct Tunnel {
    double lacking_seconds = 0;  // Of its bucket.
    double interval_offered_bits = 0;
    bool is_capped = false;
    double dropped_bits = 0;
  };

  void create_tunnels(std::size_t count) {
    tunnels_.assign(count, {});
    limits_.tunnel_count = count;
    run_workload(2s, [](std::size_t, Duration) { return 0.0; });
  }

  // Returns the forwarded mean, as a multiple of test_peak_rate.
  double run_workload(Duration duration, const Workload& get_demand) {
    const auto first_index = std::ssize(rates_);
    for (Duration time{}; time < duration; time += step, time_ += step) {
      if (time_.time_since_epoch() % share_interval == 0s) publish_fair_rate();
      double bits = 0;
      for (std::size_t index = 0; index < tunnels_.size(); ++index) {
        bits += forward_bits(tunnels_[index],
                             get_demand(index, time) * test_peak_rate * to_seconds(step));
      }
      interval_bits_ += bits;
      rates_.push_back((bits / to_seconds(step) + committed_rate_) / test_peak_rate);
    }
    return std::accumulate(rates_.begin() + first_index, rates_.end(), 0.0) /
           static_cast<double>(duration / step);
  }

  [[nodiscard]] double compute_max_minute_mean() const {
    constexpr std::size_t window_size = 60s / step;
    double sum = 0;
    double max_sum = 0;
    for (std::size_t index = 0; index < rates_.size(); ++index) {
      sum += rates_[index] - (index < window_size ? 0 : rates_[index - window_size]);
      max_sum = std::max(max_sum, sum);
    }
    return max_sum / window_size;
  }

  PeakLimits limits_{.peak_rate = test_peak_rate};
  double committed_rate_ = 0;
  std::vector<Tunnel> tunnels_;

 private:
  double forward_bits(Tunnel& tunnel, double offered_bits) const {
    const double credit_seconds = to_seconds(rate_burst_duration + step) - tunnel.lacking_seconds;
    const double bits = std::min(offered_bits, credit_seconds * fair_rate_);
    tunnel.lacking_seconds =
        std::max(tunnel.lacking_seconds + bits / fair_rate_ - to_seconds(step), 0.0);
    tunnel.interval_offered_bits += offered_bits;
    tunnel.is_capped |= bits < offered_bits;
    tunnel.dropped_bits += offered_bits - bits;
    return bits;
  }

  void publish_fair_rate() {
    const double seconds = to_seconds(share_interval);
    PeakTotals totals{committed_rate_, std::exchange(interval_bits_, 0) / seconds};
    for (Tunnel& tunnel : tunnels_) {
      totals.demands.add_demand((std::exchange(tunnel.is_capped, false) ? 2 : 1) *
                                std::exchange(tunnel.interval_offered_bits, 0) / seconds);
    }
    fair_rate_ =
        std::max(1.0, controller_.update_fair_rate(limits_, std::exchange(report_, totals), time_));
  }

  FairRateController controller_;
  PeakTotals report_;
  double fair_rate_ = 0;
  double interval_bits_ = 0;
  std::vector<double> rates_;
  TimePoint time_{1h};
};

TEST_F(FairRateControllerTest, FloodsGetThePeakRateAndAQuietTunnelLosesNothing) {
  create_tunnels(10);
  committed_rate_ = 0.2 * test_peak_rate;
  const auto get_demand = [](std::size_t index, Duration) { return index == 0 ? 0.039 : 0.85; };
  run_workload(60s, get_demand);
  EXPECT_NEAR(run_workload(10s, get_demand), 1, 0.002);
  EXPECT_EQ(tunnels_[0].dropped_bits, 0);
  EXPECT_LE(compute_max_minute_mean(), 1.1);
}

TEST_F(FairRateControllerTest, SynchronizedBurstsStayWithinTheMean) {
  create_tunnels(16);
  for (const Duration period : {600ms, 1200ms, 3000ms, 10'000ms, 25'000ms}) {
    for (const Duration burst : {200ms, 400ms}) {
      run_workload(120s,
                   [&](std::size_t, Duration time) { return time % period < burst ? 0.5 : 0; });
      EXPECT_LE(compute_max_minute_mean(), 1.1) << "period=" << period / 1ms << " ms";
    }
  }
}

TEST_F(FairRateControllerTest, RandomDemandOfUpToEightTimesThePeakRateStaysWithinTheMean) {
  std::mt19937_64 engine;
  create_tunnels(40);
  for (int phase = 0; phase < 1000; ++phase) {
    const std::size_t busy_count = engine() % 2 == 0 ? 1 : 1 + engine() % tunnels_.size();
    const double demand = static_cast<double>(engine() % 9) / static_cast<double>(busy_count);
    run_workload(step * (1 + engine() % 150),
                 [&](std::size_t index, Duration) { return index < busy_count ? demand : 0; });
  }
  RecordProperty("max_minute_mean", std::to_string(compute_max_minute_mean()));
  EXPECT_LE(compute_max_minute_mean(), 1.1);
}

TEST_F(FairRateControllerTest, CommittedTrafficInBurstsAboveThePeakRateCountsInFull) {
  create_tunnels(1);
  double mean = 0;
  for (int index = 0; index < 300; ++index) {
    committed_rate_ = index % 5 % 2 == 1 ? 1.6 * test_peak_rate : 0;
    mean += run_workload(share_interval, [](std::size_t, Duration) { return 8.0; }) / 300;
  }
  EXPECT_NEAR(mean, 1, 0.02);
}

TEST_F(FairRateControllerTest, DebtTakesTheWholeExcessOfFloodsButNothingFromAQuietTunnel) {
  create_tunnels(2);
  committed_rate_ = 0.8 * test_peak_rate;
  const auto get_flood_demand = [](std::size_t, Duration) { return 4.0; };
  run_workload(3s, get_flood_demand);
  EXPECT_NEAR(run_workload(1s, get_flood_demand), 0.8, 0.005);

  const auto get_demand = [](std::size_t index, Duration) { return index == 0 ? 0.04 : 4.0; };
  run_workload(2s, get_demand);
  tunnels_[0].dropped_bits = 0;
  run_workload(2s, get_demand);
  EXPECT_EQ(tunnels_[0].dropped_bits, 0);
}

TEST_F(FairRateControllerTest, LargerSurgeIsRepaid) {
  create_tunnels(30);
  EXPECT_NEAR(run_workload(60s, [](std::size_t, Duration) { return 1.0; }), 1, 0.02);
}

TEST_F(FairRateControllerTest, ShiftsBelowThePeakRateLoseNothing) {
  create_tunnels(16);
  for (const Duration period : {100ms, 200ms, 500ms, 3000ms}) {
    run_workload(30s, [&](std::size_t index, Duration time) {
      return std::cmp_equal(time / period % 16, index) ? 0.9 : 0;
    });
    for (const Tunnel& tunnel : tunnels_) EXPECT_EQ(tunnel.dropped_bits, 0) << period / 1ms;
  }
}

TEST_F(FairRateControllerTest, DebtTakesNothingFromASharedCommitment) {
  limits_.shared_rate = 0.9 * test_peak_rate;
  create_tunnels(30);
  run_workload(2s, [](std::size_t, Duration) { return 1.0; });
  for (const std::size_t busy_count : {30, 1, 7}) {
    const auto get_demand = [&](std::size_t index, Duration) {
      return index < busy_count ? 0.9 / static_cast<double>(busy_count) : 0;
    };
    run_workload(1s, get_demand);
    EXPECT_GE(run_workload(1s, get_demand), 0.9 * 0.9999) << "busy_count=" << busy_count;
  }
}

TEST_F(FairRateControllerTest, TrafficUnderAHigherPeakRateIsNoDebt) {
  create_tunnels(2);
  const auto get_demand = [](std::size_t, Duration) { return 1.0; };
  run_workload(10s, get_demand);
  limits_.peak_rate /= 100;
  run_workload(1s, get_demand);
  EXPECT_NEAR(run_workload(1s, get_demand), 0.01, 0.0002);
}

}  // namespace
}  // namespace ipsecgw
