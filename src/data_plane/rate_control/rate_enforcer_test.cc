#include "data_plane/rate_control/rate_enforcer.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace ipsecgw {
namespace {

constexpr std::size_t packet_size = 125;
constexpr double bits_per_packet = 8 * packet_size;
constexpr double worker_packet_rate = 100'000;

// A worker with a receive queue, in virtual time. It reads the queue as a PacketThread does.
class RateEnforcerTest : public testing::Test {
 protected:
  struct Source {
    TunnelMeters& meters;
    double packets_per_second = 0;
    proto::TrafficClass traffic_class = proto::TRAFFIC_CLASS_FROM_PEER;
    bool is_forged = false;
    LinkMemberId frontend{};
    bool is_expedited = false;
    double due_count = 0;
    double forwarded_count = 0;
    double dropped_count = 0;
  };

  TunnelMeters& add_tunnel(const std::string& tenant_name, double committed_packet_rate,
                           double peak_packet_rate = 0) {
    TunnelMeters& meters = tunnels_.emplace_back();
    meters.cost = {.per_packet = 1 / (worker_packet_rate * committable_share)};
    meters.tenant = tenants_.get_tenant(tenant_name);
    const TrafficRate committed_rate{committed_packet_rate * bits_per_packet,
                                     committed_packet_rate};
    meters.set_rates({committed_rate, committed_rate}, peak_packet_rate * bits_per_packet, time_);
    return meters;
  }

  void set_share(const std::string& tenant_name, double committed_packet_rate,
                 std::optional<double> fair_packet_rate = {}) {
    proto::WorkerShares shares;
    proto::TenantShare& share = *shares.add_tenants();
    share.set_tenant(tenant_name);
    *share.mutable_committed() = to_proto(
        TwoWayRate{.inbound = {committed_packet_rate * bits_per_packet, committed_packet_rate}});
    if (fair_packet_rate) {
      share.mutable_fair_rates()->set_inbound_bits_per_second(
          static_cast<float>(*fair_packet_rate * bits_per_packet));
    }
    tenants_.set_shares(shares, time_);
  }

  void remove_shares() { tenants_.set_shares({}, time_); }

  Source& add_source(const Source& source) { return sources_.emplace_back(source); }
  Source& add_flood() { return add_source({add_tunnel("flood", 100), 3 * worker_packet_rate}); }

  // Adds 100 tenants whose rates follow Zipf's law, nearly all of it above their commitments.
  void add_uneven_tenants(double total_packet_rate) {
    constexpr double harmonic_number = 5.1874;
    for (int rank = 1; rank <= 100; ++rank) {
      add_source({add_tunnel(std::to_string(rank), 1), total_packet_rate / harmonic_number / rank});
    }
  }

  [[nodiscard]] double count_dropped_packets() const {
    double count = 0;
    for (const Source& source : sources_) count += source.dropped_count;
    return count;
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      stall_worker(std::max<Duration>(process_batch(), 200us));
      enforcer_.finish_iteration(time_);
    }
  }

  void stall_worker(Duration duration) {
    constexpr Duration step = 50us;
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += step) {
      const auto first_index = std::ssize(queue_);
      for (Source& source : sources_) {
        source.due_count += source.packets_per_second * to_seconds(step);
        while (source.due_count >= 1) {
          --source.due_count;
          queue_.emplace_back(time_, &source);
        }
      }
      std::shuffle(queue_.begin() + first_index, queue_.end(), engine_);
    }
  }

  RateEnforcer enforcer_;
  Duration forwarding_cost_ = 10us;
  Duration max_queue_delay_{};
  TimePoint time_{1h};

 private:
  // Returns the time that the batch takes.
  Duration process_batch() {
    const std::size_t count = std::min<std::size_t>(queue_.size(), 128);
    if (count == 0) return {};
    enforcer_.start_batch(count, time_ - queue_.front().first, time_ - queue_[count - 1].first,
                          time_);
    max_queue_delay_ = std::max(max_queue_delay_, time_ - queue_.front().first);
    Duration cost{};
    for (std::size_t index = 0; index < count; ++index, queue_.pop_front()) {
      cost += process_packet(*queue_.front().second);
    }
    return cost;
  }

  Duration process_packet(Source& source) {
    if (enforcer_.is_overloaded()) {
      enforcer_.set_packet_path(source.meters.classes[source.traffic_class], source.frontend,
                                source.frontend);
    }
    const MeteredPacket packet{source.traffic_class, source.is_expedited, packet_size};
    const TimePoint arrival_time = enforcer_.take_arrival_time();
    if (!enforcer_.admit_packet(source.meters, packet, arrival_time)) {
      ++source.dropped_count;
      return forwarding_cost_ / 50;
    }
    if (source.is_forged) {
      enforcer_.charge_failure(source.meters, source.traffic_class, packet_size);
      return forwarding_cost_ / 2;
    }
    if (!enforcer_.check_peak_rates(source.meters, packet)) {
      ++source.dropped_count;
      return forwarding_cost_ / 2;
    }
    enforcer_.charge_packet(source.meters, packet, arrival_time);
    ++source.forwarded_count;
    return forwarding_cost_;
  }

  std::mt19937_64 engine_;
  TenantTable tenants_;
  std::deque<TunnelMeters> tunnels_;
  std::deque<Source> sources_;
  std::deque<std::pair<TimePoint, Source*>> queue_;
};

TEST_F(RateEnforcerTest, DropsNothingAboveCommitmentWithoutOverload) {
  TunnelMeters& tunnel = add_tunnel("a", 100);
  const Source& source = add_source({tunnel, 70'000});
  add_source({.meters = tunnel, .packets_per_second = 20'000, .is_forged = true});
  run_for(2s);
  EXPECT_EQ(source.dropped_count, 0);
  EXPECT_NEAR(source.forwarded_count, 140'000, 100);
}

TEST_F(RateEnforcerTest, BacklogOfStallIsNeitherOverloadNorAbovePeak) {
  const Source& source = add_source({add_tunnel("a", 100, /*peak_packet_rate=*/61'000), 60'000});
  run_for(1s);
  stall_worker(2s);
  run_for(4s);
  EXPECT_EQ(source.dropped_count, 0);
  EXPECT_NEAR(source.forwarded_count, 420'000, 200);
}

TEST_F(RateEnforcerTest, BacklogThatDrainsSlowlyIsNoOverload) {
  add_uneven_tenants(0.95 * worker_packet_rate);
  run_for(500ms);
  stall_worker(60ms);
  run_for(2s);
  EXPECT_EQ(count_dropped_packets(), 0);
}

TEST_F(RateEnforcerTest, BrieflySlowerCoreCausesNoDrop) {
  add_uneven_tenants(0.85 * worker_packet_rate);
  run_for(500ms);
  forwarding_cost_ = 12500ns;
  run_for(300ms);
  forwarding_cost_ = 10us;
  run_for(500ms);
  EXPECT_GT(max_queue_delay_, 15ms);
  EXPECT_EQ(count_dropped_packets(), 0);
}

TEST_F(RateEnforcerTest, ShedsLittleMoreThanTheExcess) {
  add_uneven_tenants(1.1 * worker_packet_rate);
  run_for(5s);
  // Batches are rounded up to 50 us and a drop has a cost, so the excess is about 0.124.
  EXPECT_LT(count_dropped_packets() / 5, 0.14 * worker_packet_rate);
  EXPECT_LT(max_queue_delay_, 60ms);
}

TEST_F(RateEnforcerTest, RecoversSoonAfterFrontendCongestion) {
  add_uneven_tenants(0.8 * worker_packet_rate);
  run_for(500ms);
  for (int count = 0; count < 6; ++count) {
    enforcer_.handle_frontend_congestion(LinkMemberId{});
    run_for(CongestionDetector::interval);
  }
  run_for(200ms);
  const double dropped_count = count_dropped_packets();
  run_for(1s);
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(count_dropped_packets(), dropped_count);
}

TEST_F(RateEnforcerTest, PolicesPeakRateInEachDirection) {
  TunnelMeters& tunnel = add_tunnel("a", 100, /*peak_packet_rate=*/1000);
  const Source& inbound = add_source({tunnel, 5000});
  const Source& outbound = add_source({tunnel, 900, proto::TRAFFIC_CLASS_OUTBOUND});
  run_for(4s);
  EXPECT_NEAR(inbound.forwarded_count, 1000 * to_seconds(4s + rate_burst_duration), 3);
  EXPECT_EQ(outbound.dropped_count, 0);
}

TEST_F(RateEnforcerTest, ExpeditedPacketsGoFirstWithinThePeakRate) {
  TunnelMeters& tunnel = add_tunnel("a", 10, /*peak_packet_rate=*/1000);
  const Source& voice =
      add_source({.meters = tunnel, .packets_per_second = 700, .is_expedited = true});
  const Source& bulk = add_source({tunnel, 5000});
  const Source& marked_flood = add_source({.meters = tunnel,
                                           .packets_per_second = 5000,
                                           .traffic_class = proto::TRAFFIC_CLASS_OUTBOUND,
                                           .is_expedited = true});
  run_for(4s);
  EXPECT_EQ(voice.dropped_count, 0);
  EXPECT_NEAR(voice.forwarded_count + bulk.forwarded_count, 4250, 3);
  EXPECT_NEAR(marked_flood.forwarded_count, 4500, 3);
}

TEST_F(RateEnforcerTest, ExpeditedPacketsGetTheCommitmentOfAFloodingTunnel) {
  TunnelMeters& tunnel = add_tunnel("a", 1000);
  const Source& voice =
      add_source({.meters = tunnel, .packets_per_second = 900, .is_expedited = true});
  const Source& flood = add_source({tunnel, 3 * worker_packet_rate});
  run_for(2s);
  EXPECT_EQ(voice.dropped_count, 0);
  EXPECT_GT(flood.dropped_count, flood.forwarded_count);
}

TEST_F(RateEnforcerTest, FloodGetsOnlySpareCapacity) {
  const Source& committed = add_source({add_tunnel("a", 60'000), 60'000});
  const Source& flood = add_flood();
  run_for(3s);
  EXPECT_EQ(committed.dropped_count, 0);
  EXPECT_GT(flood.forwarded_count / 3,
            25'000);  // Of 34,000, since shedding takes 6% of the worker.
  EXPECT_LT(max_queue_delay_, 50ms);
}

TEST_F(RateEnforcerTest, ProtectsCommitmentIfModelIsTwiceTooOptimistic) {
  forwarding_cost_ *= 2;
  const Source& committed = add_source({add_tunnel("a", 30'000), 30'000});
  add_source({add_tunnel("b", 100), 40'000});
  run_for(3s);
  EXPECT_EQ(committed.dropped_count, 0);
  EXPECT_LT(max_queue_delay_, 60ms);
}

TEST_F(RateEnforcerTest, TenantWithManyTunnelsGetsOneShare) {
  const Source& single = add_source({add_tunnel("small", 1), 150'000});
  const Source& modest = add_source({add_tunnel("modest", 1), 5000});
  std::vector<const Source*> sources(900);
  for (const Source*& source : sources) {
    source = &add_source({.meters = add_tunnel("large", 1),
                          .packets_per_second = 200,
                          .due_count = static_cast<double>(&source - sources.data()) / 900});
  }
  run_for(2s);
  double large_count = 0;
  for (const Source* source : sources) large_count += source->forwarded_count;
  EXPECT_NEAR(large_count / single.forwarded_count, 1, 0.05);
  EXPECT_EQ(modest.dropped_count, 0);
}

TEST_F(RateEnforcerTest, ForgeriesFromPeerAddressAtCommittedRateCostNothing) {
  TunnelMeters& tunnel = add_tunnel("a", 10'000);
  const Source& genuine = add_source({tunnel, 10'000});
  add_source({.meters = tunnel, .packets_per_second = 10'000, .is_forged = true});
  add_source({add_tunnel("a", 1), 3 * worker_packet_rate});  // It exhausts the tenant's share.
  run_for(2s);
  ASSERT_TRUE(enforcer_.is_overloaded());
  EXPECT_EQ(genuine.dropped_count, 0);
}

TEST_F(RateEnforcerTest, FloodOfForgeriesAffectsOnlyTunnelWhoseAddressItSpoofs) {
  TunnelMeters& spoofed_tunnel = add_tunnel("a", 1000);
  TunnelMeters& other_tunnel = add_tunnel("a", 1000);
  const Source& spoofed = add_source({spoofed_tunnel, 1000});
  const Source& other = add_source({other_tunnel, 1000});
  add_source({spoofed_tunnel, 300'000, proto::TRAFFIC_CLASS_FROM_PEER, /*is_forged=*/true});
  add_source({other_tunnel, 300'000, proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS, /*is_forged=*/true});
  run_for(2s);
  EXPECT_GT(spoofed.dropped_count, 0);
  EXPECT_EQ(other.dropped_count, 0);
  EXPECT_LT(max_queue_delay_, 50ms);
}

TEST_F(RateEnforcerTest, OverloadEndsAfterFlood) {
  Source& flood = add_flood();
  run_for(500ms);
  ASSERT_TRUE(enforcer_.is_overloaded());
  flood.packets_per_second = 1000;
  run_for(overload_timeout + 100ms);
  EXPECT_FALSE(enforcer_.is_overloaded());
}

TEST_F(RateEnforcerTest, ShedsAboveCommitmentForCongestedFrontend) {
  const Source& committed = add_source({add_tunnel("a", 1000), 1000});
  const Source& excess = add_source({add_tunnel("b", 1000), 20'000});
  const Source& unaffected = add_source(
      {.meters = add_tunnel("b", 1000), .packets_per_second = 40'000, .frontend = LinkMemberId{2}});
  for (int count = 0; count < 100; ++count) {
    enforcer_.handle_frontend_congestion(LinkMemberId{});
    run_for(CongestionDetector::interval);
  }
  EXPECT_EQ(committed.dropped_count, 0);
  EXPECT_LT(excess.forwarded_count, 3000);
  EXPECT_EQ(unaffected.dropped_count, 0);
}

TEST_F(RateEnforcerTest, TunnelsKeepTheirTenantsShareDuringFlood) {
  set_share("a", 75'000);
  const Source& first = add_source({add_tunnel("a", 100), 60'000});
  const Source& second = add_source({add_tunnel("a", 100), 15'000});
  add_flood();
  run_for(2s);
  EXPECT_EQ(first.dropped_count + second.dropped_count, 0);

  set_share("a", 0);
  run_for(2s);
  EXPECT_GT(first.dropped_count + second.dropped_count, 40'000);
  EXPECT_TRUE(first.meters.inbound_excess.count.is_shed);
}

TEST_F(RateEnforcerTest, FairRateLimitsOnlyTheExcessOfEachBusyTunnel) {
  set_share("a", 0, /*fair_packet_rate=*/5000);
  const Source& first = add_source({add_tunnel("a", 1000), 20'000});
  const Source& second = add_source({add_tunnel("a", 2000), 40'000});
  const Source& quiet = add_source({add_tunnel("a", 1000), 5900});
  run_for(4s);
  // Each spends the burst of its commitment in 13 ms, during which the other bucket stays full.
  EXPECT_NEAR(first.forwarded_count, 4.25 * 6000 - 66, 3);
  EXPECT_NEAR(second.forwarded_count, 4.25 * 7000 - 66, 3);
  EXPECT_EQ(quiet.dropped_count, 0);
  EXPECT_EQ(first.meters.inbound_excess.count.capped_byte_count, first.dropped_count * packet_size);
}

TEST_F(RateEnforcerTest, FairRateOfZeroSparesCommitments) {
  set_share("a", 0, /*fair_packet_rate=*/0);
  const Source& committed = add_source({add_tunnel("a", 1000), 1000});
  const Source& flood = add_source({add_tunnel("a", 1000), 5000});
  run_for(4s);
  EXPECT_EQ(committed.dropped_count, 0);
  EXPECT_NEAR(flood.forwarded_count, 4250, 5);
}

TEST_F(RateEnforcerTest, RisingOrRemovedFairRateRepaysTheDebtOfALowOne) {
  const Source& source = add_source({add_tunnel("a", 0.01), 100});
  for (const bool is_removed : {false, true}) {
    set_share("a", 0, /*fair_packet_rate=*/0);
    run_for(1s);
    is_removed ? remove_shares() : set_share("a", 0, /*fair_packet_rate=*/1000);
    run_for(2ms);
    const double dropped_count = source.dropped_count;
    run_for(1s);
    EXPECT_GT(dropped_count, 90);
    EXPECT_EQ(source.dropped_count, dropped_count);
  }
}

TEST_F(RateEnforcerTest, RenewedFairRateKeepsTheOverdraftOfExpeditedPackets) {
  const Source& marked_flood =
      add_source({.meters = add_tunnel("a", 1), .packets_per_second = 5000, .is_expedited = true});
  for (int count = 0; count < 20; ++count) {
    set_share("a", 0, /*fair_packet_rate=*/1000);
    run_for(200ms);
  }
  EXPECT_NEAR(marked_flood.forwarded_count, 4500, 20);
}

TEST(TokenBucketTest, RenewedShareKeepsTheOverdraftOfExpeditedPackets) {
  TokenBucket bucket;
  int passed_count = 0;
  for (Duration elapsed{}; elapsed < 4s; elapsed += 200us) {
    const TimePoint time(1h + elapsed);
    if (elapsed % 200ms == 0s) bucket.set_share(1000, time);
    if (!bucket.has_credit(time, /*is_expedited=*/true)) continue;
    bucket.charge_tokens(time, 1);
    ++passed_count;
  }
  EXPECT_NEAR(passed_count, 4500, 2);
}

TEST(TokenBucketTest, OverdraftOfAHigherShareEndsWithinOneBurst) {
  const TimePoint time(1h);
  TokenBucket bucket;
  bucket.set_share(1000, time);
  bucket.charge_tokens(time, 500);
  bucket.set_share(10, time);
  EXPECT_FALSE(bucket.has_credit(time + 240ms));
  EXPECT_TRUE(bucket.has_credit(time + 260ms));
}

TEST(TokenBucketTest, RisingShareBringsItsBurst) {
  const TimePoint time(1h);
  TokenBucket bucket;
  bucket.set_share(4, time);
  bucket.charge_tokens(time, 1);
  bucket.set_share(1000, time);
  bucket.charge_tokens(time, 248);
  EXPECT_TRUE(bucket.has_credit(time));
  bucket.charge_tokens(time, 2);
  EXPECT_FALSE(bucket.has_credit(time));
}

TEST_F(RateEnforcerTest, RaisedRateRepaysTheDebtOfTheOldOneAtOnce) {
  TunnelMeters& tunnel = add_tunnel("a", 0.1, /*peak_packet_rate=*/0.1);
  const Source& source = add_source({tunnel, 100});
  run_for(1s);
  const TrafficRate rate{1000 * bits_per_packet, 1000};
  tunnel.set_rates({rate, rate}, rate.bits_per_second, time_);
  run_for(2ms);  // The debt is one packet, which takes 1 ms at the new rate.
  const double dropped_count = source.dropped_count;
  run_for(1s);
  EXPECT_EQ(source.dropped_count, dropped_count);
}

TEST_F(RateEnforcerTest, AlternatingPeakRatesPassNoMoreThanTheHigherOne) {
  TunnelMeters& tunnel = add_tunnel("a", 1, /*peak_packet_rate=*/1000);
  const Source& plain = add_source({tunnel, 5000});
  const Source& marked = add_source({.meters = tunnel,
                                     .packets_per_second = 5000,
                                     .traffic_class = proto::TRAFFIC_CLASS_OUTBOUND,
                                     .is_expedited = true});
  for (int count = 0; count < 80; ++count) {
    tunnel.set_rates(tunnel.commitment, (count % 2 == 0 ? 1000 : 25) * bits_per_packet, time_);
    run_for(25ms);
  }
  EXPECT_LE(plain.forwarded_count, 2250);
  EXPECT_LE(marked.forwarded_count, 2500);
}

TEST_F(RateEnforcerTest, LoweredFairRateDropsNothingAfterAQuarterSecond) {
  const Source& source = add_source({add_tunnel("a", 0.01), 5});
  Source& marked_source =
      add_source({.meters = source.meters, .packets_per_second = 1500, .is_expedited = true});
  set_share("a", 0, /*fair_packet_rate=*/1000);
  run_for(2s);
  marked_source.packets_per_second = 1;
  set_share("a", 0, /*fair_packet_rate=*/10);
  run_for(400ms);
  const double dropped_count = source.dropped_count;
  set_share("a", 0, /*fair_packet_rate=*/10);
  run_for(1s);
  EXPECT_EQ(source.dropped_count, dropped_count);
}

TEST_F(RateEnforcerTest, PeakRateBelowTheCommitmentApplies) {
  const Source& source = add_source({add_tunnel("a", 2000, /*peak_packet_rate=*/1000), 5000});
  run_for(4s);
  EXPECT_NEAR(source.forwarded_count, 4250, 3);
}

TEST_F(RateEnforcerTest, EachDirectionHasItsOwnCommitment) {
  TunnelMeters& tunnel = add_tunnel("a", 1);
  tunnel.set_rates({{1e9, 100}, {1e9, 70'000}}, /*peak_bits_per_second=*/0, time_);
  const Source& outbound = add_source({tunnel, 70'000, proto::TRAFFIC_CLASS_OUTBOUND});
  const Source& inbound = add_source({tunnel, 70'000});
  run_for(2s);
  EXPECT_EQ(outbound.dropped_count, 0);
  EXPECT_GT(inbound.dropped_count, 70'000);
}

}  // namespace
}  // namespace ipsecgw
