#include "data_plane/steering/flood_limiter.h"

#include <gtest/gtest-spi.h>

#include <random>

#include "data_plane/steering/testing/forwarder_fixture.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw {
namespace {

constexpr Duration iteration_time = 250us;
constexpr double read_rate = 200'000;
constexpr std::size_t queue_capacity = 14'000;
constexpr double victim_rate = 110'000;  // Above an equal share.
constexpr double small_rate = 250;
constexpr std::string_view victim_peer = "203.0.113.3";
// A longer time without a delivery violates a commitment, whatever burst preceded it.
constexpr double max_gap_milliseconds = 100;

// A front end that reads read_rate datagrams a second from one queue, in virtual time. Tunnel 3 has
// the commitment victim_rate, and the others small_rate.
class FloodLimiterTest : public ForwarderFixture {
 protected:
  struct Sender {
    IngressSide side = ingress_side_tenant;
    std::vector<std::pair<IpAddress, Bytes>> datagrams;  // Sent in turn.
    double rate = 0;
    std::size_t segment_count = 1;  // With GRO, the kernel passes or drops this many together.
    double credit = 0;
    std::size_t sent_count = 0;
    std::size_t lost_count = 0;
    TimePoint pass_time = TimePoint::max();  // Of the last datagram that entered the queue.
    Duration max_gap{};                      // From pass_time to a loss.
  };

  FloodLimiterTest() {
    proto::SteeringUpdate update = make_initial_update();
    for (proto::SteeringTunnel& tunnel : *update.mutable_tunnels()) {
      const bool is_victim = tunnel.target().tunnel_index() == 3;
      tunnel.set_committed_packets_per_second(
          static_cast<std::uint64_t>(is_victim ? victim_rate : small_rate));
      if (is_victim) tunnel.set_peer_address(to_proto(make_address(victim_peer)));
    }
    apply_update(update);
  }

  static std::pair<IpAddress, Bytes> make_vxlan(Vni vni, const std::string& destination) {
    return {make_address(vni == 100 ? "198.51.100.2" : "198.51.100.3"),
            make_vxlan_datagram({.vni = vni}, make_udp_packet("10.2.0.1:9", destination + ":9"))};
  }

  Sender& add_vtep(Vni vni, const std::string& destination, double rate) {
    return senders_.emplace_back(Sender{ingress_side_tenant, {make_vxlan(vni, destination)}, rate});
  }

  Sender& add_peer(std::string_view address, double rate) {
    return senders_.emplace_back(
        Sender{ingress_side_peer, {{make_address(address), make_esp_packet(3)}}, rate});
  }

  // It sends IKE headers with and without the non-ESP marker, from an address that no tunnel has.
  Sender& add_ike_initiator() {
    const std::string header = "0102030405060708 0000000000000000 21202208 00000000 0000001c";
    const IpAddress address = make_address("203.0.113.99");
    return senders_.emplace_back(
        Sender{ingress_side_peer,
               {{address, decode_hex(header)}, {address, decode_hex("00000000" + header)}},
               /*rate=*/50});
  }

  Sender& add_spoofed_flood(int source_count = 10'000, int spi_count = 1) {
    Sender& flood = senders_.emplace_back(Sender{.side = ingress_side_peer, .rate = 2 * read_rate});
    for (int index = 1; index <= spi_count; ++index) {
      for (int host = 0; host < source_count; ++host) {
        flood.datagrams.emplace_back(
            make_address(fmt::format("100.64.{}.{}", host / 256, host % 256)),
            make_esp_packet(index));
      }
    }
    return flood;
  }

  Sender& start_quiet_tunnel_beside_wide_flood() {
    Sender& flood = add_vtep(100, "10.1.0.0", 4 * read_rate);
    for (int host = 1; host < 100; ++host) {
      flood.datagrams.push_back(make_vxlan(100, fmt::format("10.1.0.{}", host)));
    }
    run_traffic(50ms);
    return add_vtep(100, "10.1.2.1", small_rate);
  }

  // Each network has one small tunnel, and floods one destination more than it can have rules.
  void add_network_floods(Vni network_count) {
    proto::SteeringUpdate update = make_next_update();
    for (Vni vni = 1000; vni < 1000 + network_count; ++vni) {
      *update.add_networks() = make_network_record(vni, "198.51.100.3:4789");
      add_tunnel(update, make_tunnel_target(vni, initial_epoch, workers_[0].id), vni, "10.1.0.0/16")
          .set_committed_packets_per_second(static_cast<std::uint64_t>(small_rate));
      Sender& flood = add_vtep(vni, "10.1.0.0", 4 * read_rate / network_count);
      for (int host = 1; host <= FlowTable::max_flows_per_aggregate; ++host) {
        flood.datagrams.push_back(make_vxlan(vni, fmt::format("10.1.0.{}", host)));
      }
    }
    apply_update(update);
  }

  void run_traffic(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      send_due_messages();
      run_iteration();
    }
  }

  void stall_frontend(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += iteration_time) {
      send_due_messages();
    }
  }

  double get_counted_drop_ratio() const {
    double lost_count = 0;
    for (const Sender& sender : senders_) lost_count += static_cast<double>(sender.lost_count);
    return static_cast<double>(counters_.drops.get_count(DropReason::above_fair_share) +
                               overflow_count_) /
           lost_count;
  }

  std::deque<Sender> senders_;
  IngressRules rules_{};
  Duration next_rule_delay_{};  // A stall between computing the next rules and applying them.
  std::size_t overflow_count_ = 0;

 private:
  struct QueuedDatagram {
    IngressSide side;
    std::pair<IpAddress, Bytes>* datagram;
    TimePoint arrival_time;
    std::size_t segment_index;
  };

  void send_due_messages() {
    for (Sender& sender : senders_) {
      sender.credit += sender.rate * to_seconds(iteration_time);
      while (sender.credit >= static_cast<double>(sender.segment_count)) send_message(sender);
    }
  }

  void send_message(Sender& sender) {
    sender.credit -= static_cast<double>(sender.segment_count);
    auto& datagram = sender.datagrams[sender.sent_count % sender.datagrams.size()];
    sender.sent_count += sender.segment_count;
    const IngressDatagram fields{sender.side, datagram.first.get_bytes().data(),
                                 IpAddress::ipv4_size, datagram.second.data(),
                                 std::to_address(datagram.second.end())};
    const FlowIds flows = get_flow_ids(&fields, rules_.seed);
    const bool is_filtered = (random_() & max_pass_limit) > find_pass_limit(&rules_, &flows);
    if (is_filtered || queue_.size() >= queue_capacity) {
      sender.lost_count += sender.segment_count;
      sender.max_gap = std::max(sender.max_gap, time_ - sender.pass_time);
      if (!is_filtered) overflow_count_ += sender.segment_count;
      return;
    }
    sender.pass_time = time_;
    for (std::size_t index = 0; index < sender.segment_count; ++index) {
      queue_.push_back({sender.side, &datagram, time_, index});
    }
  }

  void run_iteration() {
    Backlog backlog;
    for (int count = 0; count < read_rate * to_seconds(iteration_time) && !queue_.empty();
         ++count) {
      const auto [side, datagram, arrival_time, segment_index] = queue_.front();
      queue_.pop_front();
      backlog.delay = time_ - arrival_time;
      const std::size_t size = datagram->second.size();
      const auto payload = MutableByteSpan(receive_buffer_).subspan(segment_index * size, size);
      std::ranges::copy(datagram->second, payload.begin());
      limiter_.record_datagram(
          side, {.source = {datagram->first}, .payload = payload, .queue_delay = backlog.delay},
          /*is_accepted=*/true);
    }
    backlog.occupancy = static_cast<double>(queue_.size()) / queue_capacity;
    time_ += iteration_time;
    if (const IngressRules* rules = limiter_.finish_iteration(backlog, time_)) {
      stall_frontend(std::exchange(next_rule_delay_, {}));
      rules_ = *rules;
      limiter_.confirm_rules(time_);
    }
  }

  FloodLimiter limiter_{forwarder_.get_table(), /*seed=*/7, counters_.drops};
  std::deque<QueuedDatagram> queue_;
  Bytes receive_buffer_ = Bytes(UINT16_MAX);
  std::mt19937 random_{1};
};

TEST_F(FloodLimiterTest, KeepsEveryCommitmentAndLeavesTheRestToTheFlood) {
  Sender& flood = add_vtep(100, "10.1.0.1", 20 * read_rate);
  const Sender& same_network = add_vtep(100, "10.1.2.1", small_rate);
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(1s);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_EQ(same_network.lost_count, 0);
  EXPECT_GT(flood.sent_count - flood.lost_count, 0.7 * (read_rate - victim_rate));
  EXPECT_NEAR(get_counted_drop_ratio(), 1, 0.05);

  flood.rate = 0;
  run_traffic(2s);
  EXPECT_EQ(rules_.rule_count, 0);
}

TEST_F(FloodLimiterTest, LimitsFloodThatVariesItsDestination) {
  Sender& flood = add_vtep(100, "10.1.0.1", 4 * read_rate);
  for (int host = 0; host < 30'000; ++host) {
    flood.datagrams.push_back(
        make_vxlan(100, fmt::format("10.1.{}.{}", 3 + host / 256, host % 256)));
  }
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(1s);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, SparesNetworkWhoseVniAnotherVtepUses) {
  add_vtep(200, "10.1.0.1", 4 * read_rate).datagrams[0].first = make_address("198.51.100.2");
  add_vtep(300, "10.1.0.1", 4 * read_rate);  // An unknown VNI, from the victim's VTEP.
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(1s);
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, SparesPeerWhoseSpiManyAddressesForge) {
  Sender& flood = senders_.emplace_back(Sender{.side = ingress_side_peer, .rate = 4 * read_rate});
  for (int host = 0; host < 1000; ++host) {
    flood.datagrams.emplace_back(make_address(fmt::format("100.64.{}.{}", host / 256, host % 256)),
                                 make_esp_packet(3));
  }
  const Sender& victim = senders_.emplace_back(
      Sender{ingress_side_peer, {{make_address(victim_peer), make_esp_packet(3)}}, victim_rate});
  run_traffic(1s);
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, TunnelsOfANetworkShareOneSharedCommitment) {
  proto::SteeringUpdate update = make_initial_update();
  for (proto::SteeringTunnel& tunnel : *update.mutable_tunnels()) {
    const bool is_victim = tunnel.target().tunnel_index() == 3;
    tunnel.set_committed_packets_per_second(is_victim ? 100'000 : 250);
    if (!is_victim) tunnel.set_shared_packets_per_second(50'000);
  }
  apply_update(update);
  const Sender& first_flood = add_vtep(100, "10.1.0.1", 2 * read_rate);
  const Sender& second_flood = add_vtep(100, "10.1.2.1", 2 * read_rate);
  const Sender& victim = add_vtep(200, "10.1.0.1", 100'000);
  run_traffic(1s);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_GE(first_flood.sent_count + second_flood.sent_count - first_flood.lost_count -
                second_flood.lost_count,
            50'000);
}

TEST_F(FloodLimiterTest, FloodOfTunnelThatCommitsMostOfTheThreadSparesOthers) {
  const Sender& victim = add_vtep(100, "10.1.2.1", small_rate);
  add_vtep(100, "10.1.0.1", 4 * read_rate);
  add_vtep(100, "10.1.0.2", 4 * read_rate);
  const Sender& flood = add_vtep(200, "10.1.0.1", 10 * read_rate);
  run_traffic(1s);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_GE(flood.sent_count - flood.lost_count, victim_rate);
}

TEST_F(FloodLimiterTest, FloodOfTunnelThatCommitsAllThatIsAdmittedSparesOthers) {
  proto::SteeringUpdate update = make_initial_update();
  for (proto::SteeringTunnel& tunnel : *update.mutable_tunnels()) {
    tunnel.set_committed_packets_per_second(tunnel.target().tunnel_index() == 3 ? 150'000 : 10'000);
  }
  apply_update(update);
  const Sender& victim = add_vtep(100, "10.1.2.1", 10'000);
  const Sender& flood = add_vtep(200, "10.1.0.1", 3 * read_rate);
  run_traffic(1s);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_GE(flood.sent_count - flood.lost_count, 150'000);
}

TEST_F(FloodLimiterTest, LimitsMoreFlowsOfKnownNetworksThanItHasRules) {
  add_network_floods(100);
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(1s);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, LimitsManySlowFloodsBeforeTheQueueOverflows) {
  add_network_floods(40);
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  Sender& wide_victim = add_vtep(100, "10.1.2.0", small_rate);
  for (int host = 1; host < 100; ++host) {
    wide_victim.datagrams.push_back(make_vxlan(100, fmt::format("10.1.2.{}", host)));
  }
  run_traffic(100ms);
  wide_victim.credit = 40;  // A burst within its commitment.
  run_traffic(100ms);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_EQ(wide_victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, FloodFromSpoofedSourcesTakesNoCommittedPackets) {
  Sender& flood = add_spoofed_flood();
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(200ms);
  const Sender& idle_peer = add_peer(victim_peer, small_rate);
  const Sender& new_peer = add_peer("203.0.113.99", 1000);
  run_traffic(500ms);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_EQ(idle_peer.lost_count, 0);
  EXPECT_LT(new_peer.lost_count, new_peer.sent_count * 9 / 10);

  flood.rate = 0;
  run_traffic(1200ms);
  EXPECT_EQ(rules_.rule_count, 0);
}

TEST_F(FloodLimiterTest, KnownIssueFloodFromSpoofedSourcesTakesCommittedPacketsOfALargeGroup) {
  proto::SteeringUpdate update = make_next_update();
  for (TunnelIndex index = 1000; index < 2000; ++index) {
    add_tunnel(update, make_tunnel_target(index, initial_epoch, workers_[0].id), 100,
               fmt::format("10.9.{}.{}/32", index / 256, index % 256));
  }
  apply_update(update);
  add_spoofed_flood();
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(victim.lost_count, 0), "lost_count");
}

TEST_F(FloodLimiterTest, FloodJustAboveTheSourceLimitSparesNewPeers) {
  add_spoofed_flood(max_ingress_rule_count + 16);
  add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(200ms);
  const Sender& new_peer = add_peer("203.0.113.99", 1000);
  run_traffic(500ms);
  EXPECT_EQ(new_peer.lost_count, 0);
}

// The parameters are the counts of spoofed sources, of SPIs for each, and of further known peers.
class SpoofedFloodTest : public FloodLimiterTest,
                         public testing::WithParamInterface<std::tuple<int, int, int>> {};

INSTANTIATE_TEST_SUITE_P(, SpoofedFloodTest,
                         testing::Values(std::tuple(1040, 1, 0), std::tuple(1600, 1, 0),
                                         std::tuple(50'000, 1, 0), std::tuple(1100, 40, 0),
                                         std::tuple(1100, 1, 760)));

TEST_P(SpoofedFloodTest, ForgedEspTakesNoIkeMessageAndNoCommittedPacket) {
  const auto [source_count, spi_count, peer_count] = GetParam();
  proto::SteeringUpdate update = make_next_update();
  for (int host = 0; host < peer_count; ++host) {
    const std::string suffix = fmt::format("{}.{}", host / 256, host % 256);
    add_tunnel(update, make_tunnel_target(2000 + host, initial_epoch, workers_[0].id), 100,
               fmt::format("10.9.{}/32", suffix))
        .set_peer_address(to_proto(make_address("198.18." + suffix)));
  }
  apply_update(update);
  add_spoofed_flood(source_count, spi_count);
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(200ms);
  const Sender& new_peer = add_ike_initiator();
  run_traffic(1200ms);
  EXPECT_EQ(new_peer.lost_count, 0);
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, KnownIssueEspThatImitatesIkeBlocksNewPeers) {
  for (auto& [source, payload] : add_spoofed_flood().datagrams) {
    payload.resize(64);
    write_big_endian<std::uint32_t>(&payload[flow_ike_word_offset], flow_ike_word_value);
  }
  run_traffic(200ms);
  const Sender& new_peer = add_ike_initiator();
  run_traffic(500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(new_peer.lost_count, 0), "lost_count");
}

TEST_F(FloodLimiterTest, KnownIssueFloodsThatNeedEveryRuleBlockNewPeers) {
  add_spoofed_flood(/*source_count=*/1100);
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(200ms);
  add_network_floods(20);
  const Sender& new_peer = add_ike_initiator();
  run_traffic(500ms);
  EXPECT_EQ(victim.lost_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(new_peer.lost_count, 0), "lost_count");
}

TEST_F(FloodLimiterTest, QuietTunnelLeavesTheLimitOfItsNetworksFlood) {
  Sender& quiet_sender = start_quiet_tunnel_beside_wide_flood();
  run_traffic(200ms);
  quiet_sender.lost_count = 0;
  run_traffic(1500ms);
  EXPECT_EQ(quiet_sender.lost_count, 0);
}

TEST_F(FloodLimiterTest, KnownIssueQuietTunnelSharesTheLimitOfItsNetworksFlood) {
  const Sender& quiet_sender = start_quiet_tunnel_beside_wide_flood();
  run_traffic(200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(quiet_sender.lost_count, 0), "lost_count");
}

TEST_F(FloodLimiterTest, IdleTunnelStaysOutsideTheLimitOfItsNetworksFlood) {
  Sender& quiet_sender = start_quiet_tunnel_beside_wide_flood();
  run_traffic(200ms);
  quiet_sender.lost_count = 0;
  run_traffic(100ms);
  ASSERT_EQ(quiet_sender.lost_count, 0);

  quiet_sender.rate = 0;
  run_traffic(overload_timeout + 200ms);
  quiet_sender.rate = small_rate;
  run_traffic(100ms);
  EXPECT_EQ(quiet_sender.lost_count, 0);

  senders_.front().rate = 0;
  run_traffic(2s);
  EXPECT_EQ(rules_.rule_count, 0);
}

TEST_F(FloodLimiterTest, KnownIssuePauseOfAFloodEndsTheRuleOfAnIdleTunnel) {
  Sender& quiet_sender = start_quiet_tunnel_beside_wide_flood();
  Sender& flood = senders_.front();
  run_traffic(200ms);
  quiet_sender.rate = 0;
  run_traffic(overload_timeout + 200ms);
  const double flood_rate = std::exchange(flood.rate, 0);
  run_traffic(300ms);
  flood.rate = flood_rate;
  run_traffic(200ms);

  quiet_sender.lost_count = 0;
  quiet_sender.rate = small_rate;
  run_traffic(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(quiet_sender.lost_count, 0), "lost_count");
}

TEST_F(FloodLimiterTest, IdleFlowsLeaveRulesForNewOnes) {
  Sender& quiet_sender = start_quiet_tunnel_beside_wide_flood();
  for (int host = 2; host < FlowTable::max_flows_with_conforming; ++host) {
    quiet_sender.datagrams.push_back(make_vxlan(100, fmt::format("10.1.2.{}", host)));
  }
  run_traffic(3s);
  quiet_sender.datagrams = {make_vxlan(100, "10.1.2.200")};
  run_traffic(overload_timeout + 400ms);
  quiet_sender.lost_count = 0;
  run_traffic(200ms);
  EXPECT_EQ(quiet_sender.lost_count, 0);
}

TEST_F(FloodLimiterTest, KnownIssueRuleOutlastsItsFlood) {
  Sender& sender = add_vtep(200, "10.1.0.1", 4 * read_rate);
  run_traffic(100ms);
  sender.rate = small_rate;
  sender.lost_count = 0;
  run_traffic(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sender.lost_count, 0), "lost_count");
}

TEST_F(FloodLimiterTest, LimitsPulsedFlood) {
  Sender& flood = add_vtep(100, "10.1.0.1", 0);
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  for (const Duration gap : {5ms, 20ms, 50ms, 200ms, 900ms, 1100ms}) {
    flood.rate = 10 * read_rate;
    run_traffic(40ms);
    flood.rate = 0;
    run_traffic(gap);
  }
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, KeepsCommitmentAndDropCountIfStallDelaysRules) {
  const Sender& flood = add_vtep(100, "10.1.0.1", 1.5 * read_rate);
  next_rule_delay_ = 30ms;
  run_traffic(1s);
  EXPECT_LT(to_milliseconds(flood.max_gap), max_gap_milliseconds);
  EXPECT_NEAR(get_counted_drop_ratio(), 1, 0.1);
}

TEST_F(FloodLimiterTest, KeepsCommitmentsOfCoalescedFloodsThroughStalls) {
  for (int host = 1; host <= 8; ++host) {
    add_vtep(100, fmt::format("10.1.0.{}", host), read_rate / 4).segment_count = 44;
  }
  for (int count = 0; count < 20; ++count) {
    run_traffic(60ms);
    stall_frontend(60ms);
  }
  run_traffic(100ms);
  for (const Sender& flood : senders_) {
    EXPECT_LT(to_milliseconds(flood.max_gap), max_gap_milliseconds);
  }
  EXPECT_NEAR(get_counted_drop_ratio(), 1, 0.2);
}

TEST_F(FloodLimiterTest, BoundsTheSamplesOfManyCoalescedFloods) {
  for (int host = 1; host <= FlowTable::max_flows_per_aggregate; ++host) {
    add_vtep(100, fmt::format("10.1.0.{}", host), read_rate / 4).segment_count = 64;
  }
  const Sender& victim = add_vtep(200, "10.1.0.1", victim_rate);
  run_traffic(2s);
  EXPECT_EQ(overflow_count_, 0);
  EXPECT_EQ(victim.lost_count, 0);
}

TEST_F(FloodLimiterTest, RestoresCommitmentsWhenFloodsEndBesideAnother) {
  add_vtep(100, "10.1.0.1", 4 * read_rate);
  Sender& small_sender = add_vtep(100, "10.1.2.1", 4 * read_rate);
  Sender& large_sender = add_vtep(200, "10.1.0.1", 10 * read_rate);
  run_traffic(500ms);
  small_sender.rate = small_rate;
  large_sender.rate = victim_rate;
  run_traffic(70ms);
  small_sender.lost_count = large_sender.lost_count = 0;
  run_traffic(1s);
  EXPECT_EQ(small_sender.lost_count, 0);
  EXPECT_EQ(large_sender.lost_count, 0);
}

TEST_F(FloodLimiterTest, DropsNothingAboveCommitmentAfterStall) {
  const Sender& sender = add_vtep(100, "10.1.0.1", 0.9 * read_rate);
  stall_frontend(70ms);
  run_traffic(1s);
  EXPECT_EQ(sender.lost_count, 0);
}

TEST_F(FloodLimiterTest, PassesBurstWithinCommitment) {
  Sender& sender = add_vtep(200, "10.1.0.1", 10 * victim_rate);
  run_traffic(6ms);
  sender.rate = victim_rate;
  run_traffic(200ms);
  EXPECT_EQ(sender.lost_count, 0);
}

}  // namespace
}  // namespace ipsecgw
