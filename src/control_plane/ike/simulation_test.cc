// Long runs of two sessions over a network that delays, loses and duplicates messages.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::SizeIs;

struct NetworkConditions {
  Duration delay = 50ms;
  Duration max_extra_delay = 0s;
  unsigned loss_percent = 0;
  unsigned duplication_percent = 0;
  unsigned failover_percent = 0;  // Of the receiver, before each message.
};

class Simulation : public SessionPair {
 public:
  Simulation(std::uint64_t seed, std::size_t child_count)
      : SessionPair(seed), child_count_(child_count), random_(~seed) {
    peer.policy.creates_child_per_prefix_pair = true;
    peer.policy.local_prefixes.clear();
    for (std::size_t index = 0; index < child_count; ++index) {
      peer.policy.local_prefixes.push_back(
          IpPrefix::parse(fmt::format("10.1.0.{}", index)).value());
    }
    for (SessionHost* host : {&peer, &gateway}) {
      host->fails_over_before_each_message = false;
      host->policy.esp.groups = {DhGroup::none};
      host->policy.rekey_jitter = 0;
    }
  }

  void set_lifetimes(std::optional<Duration> child_lifetime, std::optional<Duration> ike_lifetime) {
    peer.policy.child_lifetime = gateway.policy.child_lifetime = child_lifetime;
    peer.policy.ike_lifetime = gateway.policy.ike_lifetime = ike_lifetime;
  }

  // Checks every check_interval steps that each child can carry traffic in both directions.
  void simulate_for(Duration duration, const NetworkConditions& conditions,
                    int check_interval = 1) {
    int step_count = 0;
    const TimePoint end_time = peer.current_time + duration;
    while (peer.current_time < end_time) {
      if (!peer.run_due_timeout() && !gateway.run_due_timeout() &&
          !deliver_due_datagram(conditions)) {
        advance_clocks(find_next_time(end_time) - peer.current_time);
        continue;
      }
      send_queued_datagrams(peer, conditions);
      send_queued_datagrams(gateway, conditions);
      if (++step_count % check_interval != 0) continue;
      ASSERT_TRUE(can_carry_traffic(child_count_))
          << "at " << to_seconds(peer.current_time.time_since_epoch()) << " s";
    }
  }

  // Lets the last rekeys finish, and checks that no SA leaked and none was lost on the way.
  void expect_convergence() {
    set_lifetimes(std::nullopt, std::nullopt);
    peer.policy.liveness_interval.reset();
    simulate_for(10min, {});
    for (SessionHost* host : {&peer, &gateway}) {
      EXPECT_THAT(host->session.get_children(), SizeIs(child_count_));
      EXPECT_THAT(host->session.get_local_ike_spis(), SizeIs(1));
      EXPECT_EQ(host->count_events(EventKind::child_created), child_count_);
      EXPECT_EQ(host->get_event_reason(EventKind::child_deleted), "");
      EXPECT_EQ(host->get_event_reason(EventKind::ike_sa_deleted), "");
      host->run_step(&Session::check_liveness);  // It is answered only if the message IDs agree.
      run_until_idle();
      EXPECT_EQ(host->session.get_next_deadline(host->current_time, host->wall_time), std::nullopt);
    }
  }

 private:
  bool draw_event(unsigned percent) { return random_.generate_integer<unsigned>() % 100 < percent; }

  // Under one key, an IV may repeat only with the whole message.
  void check_iv_is_unique(const Bytes& message) {
    const Header header = parse_header(message).value();
    const std::size_t iv_offset = Header::size + (find_fragment_position(message) ? 8 : 4);
    const auto iv = read_big_endian<std::uint64_t>(&message.at(iv_offset));
    const auto entry = messages_by_iv_.try_emplace({header.get_receiver_spi(), iv}, message).first;
    EXPECT_EQ(entry->second, message);
  }

  void send_queued_datagrams(SessionHost& sender, const NetworkConditions& conditions) {
    while (!sender.output_queue.empty()) {
      const Datagram datagram = take_datagram(sender);
      check_iv_is_unique(datagram.payload);
      if (draw_event(conditions.loss_percent)) continue;
      do {
        const Duration extra_delay =
            conditions.max_extra_delay * random_.generate_integer<std::uint8_t>() / 255;
        in_flight_.emplace(sender.current_time + conditions.delay + extra_delay,
                           std::pair(&get_other_host(sender), datagram));
      } while (draw_event(conditions.duplication_percent));
    }
  }

  bool deliver_due_datagram(const NetworkConditions& conditions) {
    if (in_flight_.empty() || in_flight_.begin()->first > peer.current_time) return false;
    const auto [receiver, datagram] = in_flight_.extract(in_flight_.begin()).mapped();
    if (draw_event(conditions.failover_percent)) receiver->fail_over();
    receiver->receive_datagram(datagram);
    return true;
  }

  [[nodiscard]] TimePoint find_next_time(TimePoint end_time) const {
    return find_next_deadline(in_flight_.empty() ? end_time
                                                 : std::min(end_time, in_flight_.begin()->first));
  }

  std::size_t child_count_;
  SeededRandom random_;
  std::multimap<TimePoint, std::pair<SessionHost*, Datagram>> in_flight_;
  std::map<std::pair<IkeSpi, std::uint64_t>, Bytes> messages_by_iv_;
};

TEST(SimulationTest, TwentyChildrenWithEqualLifetimesSurviveOneHundredRounds) {
  Simulation simulation(/*seed=*/1, /*child_count=*/20);
  simulation.set_lifetimes(30s, std::nullopt);
  simulation.connect_peer();
  // A check of all children costs far more than a step, so the later rounds are sampled.
  ASSERT_NO_FATAL_FAILURE(simulation.simulate_for(3 * 31s, {.delay = 50ms}));
  ASSERT_NO_FATAL_FAILURE(
      simulation.simulate_for(97 * 31s, {.delay = 50ms}, /*check_interval=*/37));
  EXPECT_GE(simulation.gateway.count_events(EventKind::child_rekeyed), 20 * 100);
  simulation.expect_convergence();
}

TEST(SimulationTest, CollidingRekeysLeaveNoGapUnderLossDuplicationAndFailover) {
  const NetworkConditions conditions{.max_extra_delay = 1500ms,
                                     .loss_percent = 15,
                                     .duplication_percent = 15,
                                     .failover_percent = 20};
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Simulation simulation(seed, /*child_count=*/1 + seed % 3);
    simulation.set_lifetimes(20s, 30s);
    simulation.peer.policy.liveness_interval = 3s;
    simulation.connect_peer();
    ASSERT_NO_FATAL_FAILURE(simulation.simulate_for(10min, conditions));
    EXPECT_GT(simulation.gateway.count_events(EventKind::child_rekeyed), 0);
    EXPECT_GT(simulation.gateway.count_events(EventKind::ike_sa_rekeyed), 0);
    simulation.expect_convergence();
  }
}

TEST(SimulationTest, CollidingRekeysWithMlKemLeaveNoGapUnderLossDuplicationAndFailover) {
  const NetworkConditions conditions{.max_extra_delay = 1500ms,
                                     .loss_percent = 8,  // Of each fragment.
                                     .duplication_percent = 15,
                                     .failover_percent = 10};
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Simulation simulation(seed, /*child_count=*/1 + seed % 3);
    simulation.enable_kem(Kem::ml_kem_768);
    simulation.peer.policy.esp.groups = simulation.gateway.policy.esp.groups = {DhGroup::x25519};
    simulation.set_lifetimes(40s, 60s);
    simulation.connect_peer();
    ASSERT_NO_FATAL_FAILURE(simulation.simulate_for(10min, conditions));
    for (const EventKind kind : {EventKind::child_rekeyed, EventKind::ike_sa_rekeyed})
      EXPECT_THAT(simulation.gateway.get_event_reason(kind), testing::HasSubstr("mlkem768"));
    simulation.expect_convergence();
  }
}

TEST(SimulationTest, SeedReproducesTheState) {
  const auto run_simulation = [](std::uint64_t seed) {
    Simulation simulation(seed, /*child_count=*/2);
    simulation.set_lifetimes(20s, 30s);
    simulation.connect_peer();
    simulation.simulate_for(2min, {.loss_percent = 10});
    return simulation.gateway.session.serialize_state();
  };
  EXPECT_EQ(run_simulation(1), run_simulation(1));
  EXPECT_NE(run_simulation(1), run_simulation(2));
}

}  // namespace
}  // namespace ipsecgw::ike
