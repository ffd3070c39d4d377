// Feeds the checker correct and faulty histories, and compares the promises that it finds violated.
#include "checker/tunnel_checker.h"

#include <gmock/gmock.h>

#include "checker/testing/violations.h"

namespace ipsecgw::checker {
namespace {

constexpr std::optional<Duration> lost = std::nullopt;
constexpr Duration normal_delay = 200us;
constexpr Commitment commitment{.bits_per_second = 100'000'000, .packets_per_second = 10'000};

TunnelIdentity make_identity(TunnelId id) {
  return {id, 42, *IpAddress::parse("10.1.0.1"), *IpAddress::parse("10.2.0.1")};
}

class TunnelCheckerTest : public testing::Test {
 protected:
  Bytes offer_packet(Direction direction = Direction::inbound, std::size_t size = 100) {
    Bytes packet(size);
    checker_.offer_packet(direction, time_, 0s, packet);
    return packet;
  }

  void deliver_packet(const Bytes& packet, Direction direction = Direction::inbound,
                      Duration delay = normal_delay) {
    if (const auto index = checker_.verify_packet(direction, packet, time_ + delay)) {
      checker_.record_delivery(direction, *index, time_ + delay);
    }
  }

  // Sends one packet per interval for duration. Each arrives after delay.
  void send_traffic(Duration duration, Duration interval,
                    std::optional<Duration> delay = normal_delay,
                    Direction direction = Direction::inbound) {
    for (const TimePoint end = time_ + duration; time_ < end; time_ += interval) {
      const Bytes packet = offer_packet(direction);
      if (delay) deliver_packet(packet, direction, *delay);
    }
  }

  // Sends one packet per interval for duration. All arrive at its end.
  void send_stalled_traffic(Duration duration, Duration interval) {
    for (const TimePoint end = time_ + duration; time_ < end;) {
      send_traffic(interval, interval, end - time_);
    }
  }

  void record_move() {
    checker_.begin_move(time_);
    checker_.end_move(time_);
  }

  std::string find_violations() {
    checker_.finalize_history();
    return list_violated_promises(findings_);
  }

  TimePoint time_{1h};
  Findings findings_{.measurement_window = {time_, time_ + 10s}};
  TunnelChecker checker_{make_identity(7), commitment, findings_};
};

TEST_F(TunnelCheckerTest, AcceptsCorrectHistory) {
  send_traffic(2s, 1ms);
  record_move();
  send_traffic(2s, 1ms, normal_delay, Direction::outbound);
  checker_.record_fault(time_);
  send_traffic(8s, 1ms);
  EXPECT_EQ(find_violations(), "");
  for (const PromiseResult& promise : evaluate_promises(findings_)) {
    EXPECT_EQ(promise.verdict, Verdict::held) << promise.id;
  }
  EXPECT_EQ(findings_.measured_delivered.byte_count, 10'000 * 100);
  EXPECT_EQ(findings_.measured_delays.get_quantile(0.99), normal_delay);
}

TEST_F(TunnelCheckerTest, NewHistoryOmitsEarlierLossesButDetectsDuplicates) {
  const Bytes packet = offer_packet();
  deliver_packet(packet);
  send_traffic(2s, 1ms, lost);
  EXPECT_EQ(find_violations(), "P5");

  findings_ = {.measurement_window = {time_, time_ + 1s}};
  send_traffic(1s, 1ms);
  deliver_packet(packet);
  EXPECT_EQ(find_violations(), "P2");
  EXPECT_EQ(findings_.starved_tunnel_count, 0);
}

TEST_F(TunnelCheckerTest, CountsCollateralLossesUnlessTheFaultOrAHandshakeMayHaveHitTheTunnel) {
  const auto count_collateral_losses = [this](bool is_independent, bool has_handshake) {
    findings_.collateral_losses = {};
    checker_.record_fault(time_);
    if (is_independent) checker_.declare_independence(time_);
    if (has_handshake) checker_.record_handshake();
    send_traffic(30ms, 10ms, lost);
    send_traffic(15s, 10ms);
    return findings_.collateral_losses.count;
  };
  EXPECT_EQ(count_collateral_losses(/*is_independent=*/true, /*has_handshake=*/false), 3);
  EXPECT_EQ(count_collateral_losses(/*is_independent=*/false, /*has_handshake=*/false), 0);
  EXPECT_EQ(count_collateral_losses(/*is_independent=*/true, /*has_handshake=*/true), 0);
  EXPECT_EQ(findings_.fault_losses.count, 9);
}

TEST_F(TunnelCheckerTest, AllowsTheRekeyOfAFirstChildOnlyIfAFaultMetItsSignIn) {
  const auto rekey_first_child = [this](Duration fault_offset) {
    checker_.record_negotiation({.replaced_sa = ReplacedSa{.age = 1s, .lifetime = 1h},
                                 .sign_in_period = TimeRange{time_, time_ + 1s}},
                                time_ + 2s);
    checker_.record_fault(time_ + fault_offset);
    time_ += 1min;
    return find_violations();
  };
  EXPECT_EQ(rekey_first_child(500ms), "");
  EXPECT_EQ(rekey_first_child(-2s), "");
  EXPECT_EQ(rekey_first_child(1500ms), "P3");
  EXPECT_EQ(rekey_first_child(-4s), "P3");
  EXPECT_EQ(findings_.renegotiations.count, 2);
}

TEST_F(TunnelCheckerTest, FaultDuringASignInDoesNotExemptTheRekeyAfterALaterFault) {
  checker_.record_fault(time_ + 500ms);
  checker_.record_fault(time_ + 30s);
  checker_.record_negotiation({.replaced_sa = ReplacedSa{.age = 30s, .lifetime = 1h},
                               .sign_in_period = TimeRange{time_, time_ + 1s}},
                              time_ + 31s);
  time_ += 1min;
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, VerifiesEachPacketWithThePeerAddressOfItsTime) {
  const Bytes earlier_packet = offer_packet();
  checker_.set_peer_host(*IpAddress::parse("100.64.0.9"));
  deliver_packet(offer_packet());
  deliver_packet(earlier_packet);
  EXPECT_EQ(findings_.misdeliveries.count, 0);

  Bytes packet_with_old_address = offer_packet();
  write_test_packet(make_identity(7), Direction::inbound, 2, packet_with_old_address);
  deliver_packet(packet_with_old_address);
  EXPECT_EQ(findings_.misdeliveries.count, 1);
}

TEST_F(TunnelCheckerTest, EmptyHistoryExercisesNoPromise) {
  checker_.finalize_history();
  for (const PromiseResult& promise : evaluate_promises(findings_)) {
    EXPECT_EQ(promise.verdict, Verdict::not_exercised) << promise.id;
  }
}

TEST_F(TunnelCheckerTest, AcceptsSequenceJumpsReorderingAndOtherKeys) {
  for (const std::uint64_t number : {1, 2, 70'000, 4, 3}) {
    checker_.record_esp_packet(1, number, number, time_);
    checker_.record_esp_packet(2, number, number, time_);
  }
  EXPECT_EQ(find_violations(), "");
}

TEST_F(TunnelCheckerTest, DetectsOldSequenceNumberWithNewIv) {
  for (std::uint64_t number = 1; number < 10'000; ++number) {
    checker_.record_esp_packet(1, number, number, time_);
  }
  checker_.record_esp_packet(1, 5, 1ULL << 40, time_);
  EXPECT_EQ(find_violations(), "P1");
}

TEST_F(TunnelCheckerTest, DetectsOldIvWithNewSequenceNumber) {
  checker_.record_esp_packet(1, 1, 9, time_);
  checker_.record_esp_packet(1, 2, 9, time_);
  EXPECT_EQ(find_violations(), "P1");
}

TEST_F(TunnelCheckerTest, DetectsDuplicateBeforeAndAfterFinalization) {
  const Bytes packet = offer_packet();
  deliver_packet(packet);
  deliver_packet(packet);
  send_traffic(60s, 100ms);
  deliver_packet(packet);
  EXPECT_EQ(find_violations(), "P2");
  EXPECT_EQ(findings_.duplicate_deliveries.count, 2);
}

TEST_F(TunnelCheckerTest, FirstArrivalAfterLossTimeoutIsLossAndSecondIsDuplicate) {
  const Bytes packet = offer_packet();
  send_traffic(6s, 1ms);
  deliver_packet(packet);
  EXPECT_EQ(findings_.other_losses.count, 1);
  EXPECT_EQ(findings_.duplicate_deliveries.count, 0);
  deliver_packet(packet);
  EXPECT_EQ(find_violations(), "P2");
}

TEST_F(TunnelCheckerTest, KeepsRecordsOnlyForLossTimeout) {
  send_traffic(60s, 10ms);
  EXPECT_EQ(checker_.count_delivered_packets({TimePoint(), time_}), loss_timeout / 10ms + 1);
}

TEST_F(TunnelCheckerTest, DetectsChangeOfAnyByteAndTruncation) {
  std::uint64_t expected_count = 0;
  for (const std::size_t size : {min_test_packet_size, std::size_t{61}, max_test_packet_size}) {
    const Bytes packet = offer_packet(Direction::inbound, size);
    for (std::size_t offset = 0; offset < size; ++offset, expected_count += 2) {
      Bytes altered = packet;
      altered[offset] ^= 1;
      deliver_packet(altered);
      deliver_packet(Bytes(packet.data(), packet.data() + offset));
    }
    deliver_packet(packet);
  }
  EXPECT_EQ(find_violations(), "P6");
  EXPECT_EQ(findings_.misdeliveries.count, expected_count);
}

TEST_F(TunnelCheckerTest, AcceptsDecrementedTtlWithUpdatedChecksum) {
  Bytes packet = offer_packet();
  --packet[8];
  const std::uint32_t checksum = read_big_endian<std::uint16_t>(&packet[10]) + 0x100;
  write_big_endian(&packet[10], static_cast<std::uint16_t>(checksum % 0xffff));
  EXPECT_EQ(checker_.verify_packet(Direction::inbound, packet, time_), 0);
}

TEST_F(TunnelCheckerTest, DetectsPacketOfOtherTenantWithSameAddresses) {
  deliver_packet(offer_packet());
  Bytes packet(100);
  write_test_packet(make_identity(8), Direction::inbound, 0, packet);
  deliver_packet(packet);
  EXPECT_EQ(find_violations(), "P6");
}

TEST_F(TunnelCheckerTest, DetectsReflectedAndUnsentPackets) {
  Bytes packet = offer_packet();
  deliver_packet(packet);
  deliver_packet(packet, Direction::outbound);
  write_test_packet(make_identity(7), Direction::inbound, 1, packet);
  deliver_packet(packet);
  EXPECT_EQ(findings_.misdeliveries.count, 2);
}

TEST_F(TunnelCheckerTest, OutageEndsWhenLastLostPacketWasSent) {
  send_traffic(probe_interval, probe_interval, lost);  // In the gateway at the time of the fault.
  checker_.record_fault(time_);
  send_traffic(450ms, probe_interval, lost);
  send_traffic(5s, probe_interval);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.max_outage.value, 400ms);
  EXPECT_EQ(findings_.fault_losses.count, 10);
}

TEST_F(TunnelCheckerTest, OutageEndsWhenLastDelayedPacketArrived) {
  checker_.record_fault(time_);
  send_traffic(300ms, probe_interval, lost);
  send_stalled_traffic(100ms, probe_interval);
  send_traffic(2900ms, probe_interval);
  send_stalled_traffic(100ms, probe_interval);  // Unrelated to the fault.
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.max_outage.value, 400ms);
}

TEST_F(TunnelCheckerTest, IntermittentShortDelaysDoNotExtendOutage) {
  checker_.record_fault(time_);
  send_traffic(300ms, 1ms, lost);
  for (int step = 0; step < 100; ++step) {
    send_traffic(49ms, 1ms);
    send_traffic(1ms, 1ms, 11ms);
  }
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.max_outage.value, 410ms);
}

TEST_F(TunnelCheckerTest, LatePacketAmongManyLossesIsADuplicateOnlyIfRepeated) {
  send_traffic(1ms, 1ms);
  const Bytes late_packet = offer_packet();
  for (int step = 0; step < 10'000; ++step) {
    send_traffic(1ms, 1ms);
    send_traffic(1ms, 1ms, lost);
  }
  for (const std::uint64_t expected_count : {0, 1}) {
    deliver_packet(late_packet);
    EXPECT_EQ(findings_.duplicate_deliveries.count, expected_count);
  }
}

TEST_F(TunnelCheckerTest, BacklogThatNeverDrainsExtendsOutage) {
  checker_.record_fault(time_);
  send_traffic(300ms, 1ms, lost);
  send_traffic(3s, 1ms, 11ms);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, ExemptPeriodExcusesOutageButNoDuplicate) {
  send_traffic(1s, 1ms);
  checker_.begin_exempt_period(time_, /*has_overlapping_faults=*/true);
  checker_.record_fault(time_);
  record_move();
  send_traffic(8s, 1ms, lost);
  checker_.record_negotiation({}, time_);
  const Bytes packet = offer_packet();
  deliver_packet(packet);
  deliver_packet(packet);
  checker_.end_exempt_period(time_);
  send_traffic(1s, 1ms);
  EXPECT_EQ(find_violations(), "P2");
  EXPECT_EQ(findings_.outages.begin()->second.value, 7999ms);
  EXPECT_EQ(findings_.exempt_renegotiation_count, 1);
}

TEST_F(TunnelCheckerTest, ExemptPeriodOfOneFaultExcusesNoRenegotiation) {
  checker_.begin_exempt_period(time_, /*has_overlapping_faults=*/false);
  checker_.record_negotiation({}, time_);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, ExemptPeriodExcusesNothingAfterItsEnd) {
  checker_.begin_exempt_period(time_, /*has_overlapping_faults=*/true);
  checker_.record_fault(time_);
  send_traffic(1s, 1ms, lost);
  checker_.end_exempt_period(time_);
  checker_.record_negotiation({}, time_);
  send_traffic(100ms, 1ms, lost);
  EXPECT_THAT(find_violations(), testing::ContainsRegex("P3.*P5"));
}

TEST_F(TunnelCheckerTest, UnderOverloadLossAfterResumptionCountsAgainstCommitment) {
  findings_.is_overload_expected = true;
  checker_.record_fault(time_);
  send_traffic(400ms, probe_interval, lost);
  send_traffic(1s, probe_interval, 30ms);
  send_traffic(probe_interval, probe_interval, lost);
  send_traffic(5s, probe_interval, 30ms);
  EXPECT_EQ(find_violations(), "P5");
  EXPECT_EQ(findings_.max_outage.value, 430ms);
}

TEST_F(TunnelCheckerTest, UnderOverloadDetectsLongOutage) {
  findings_.is_overload_expected = true;
  checker_.record_fault(time_);
  send_traffic(3100ms, probe_interval, lost);
  send_traffic(2s, probe_interval, 30ms);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, DetectsLongOutageInOneDirection) {
  checker_.record_fault(time_);
  for (int step = 0; step < 200; ++step) {
    offer_packet(Direction::outbound);
    send_traffic(probe_interval, probe_interval);
  }
  EXPECT_EQ(find_violations(), "P3");
  EXPECT_EQ(findings_.max_outage.value, 9950ms);
  EXPECT_EQ(findings_.starved_tunnel_count, 1);
}

TEST_F(TunnelCheckerTest, SecondFaultDoesNotExtendOutageThatEnded) {
  for (const Duration outage : {300ms, 500ms}) {
    checker_.record_fault(time_);
    send_traffic(outage, probe_interval, lost);
    send_traffic(3s, probe_interval);
  }
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.max_outage.value, 450ms);
}

TEST_F(TunnelCheckerTest, DetectsOutageThatContinuesThroughSecondFault) {
  for (int fault_index = 0; fault_index < 2; ++fault_index) {
    checker_.record_fault(time_);
    send_traffic(2s, probe_interval, lost);
  }
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, DetectsLongStallWithoutLoss) {
  checker_.record_fault(time_);
  send_stalled_traffic(3100ms, probe_interval);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, DetectsLossOfFirstPacketOfUnprobedTunnel) {
  checker_.record_fault(time_);
  time_ += outage_limit;
  send_traffic(probe_interval, probe_interval, lost);
  send_traffic(1s, probe_interval);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, DetectsUnreachableDirection) {
  deliver_packet(offer_packet());
  checker_.check_reachability(time_);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, AcceptsNegotiationsThatHaveCause) {
  checker_.record_negotiation({.is_scripted = true}, time_);
  checker_.record_negotiation({.is_scripted = true, .replaced_sa = {{1s, 1h}}}, time_);
  checker_.record_negotiation({.replaced_sa = {{50min, 1h}}}, time_);
  checker_.record_negotiation({.replaced_sa = {{1s, 1h, 0.75}}}, time_);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.rekey_count, 3);
}

TEST_F(TunnelCheckerTest, DetectsNewSaAndEarlyRekey) {
  checker_.record_negotiation({}, time_);
  checker_.record_negotiation({.replaced_sa = {{10min, 1h, 0.1}}}, time_);
  EXPECT_EQ(find_violations(), "P3");
  EXPECT_EQ(findings_.renegotiations.count, 2);
}

TEST_F(TunnelCheckerTest, DetectsMoveLossOfOneInThousand) {
  send_traffic(2s, 1ms);
  send_traffic(2ms, 1ms, lost);
  send_traffic(900ms, 1ms);
  record_move();
  send_traffic(8s, 1ms);
  EXPECT_EQ(find_violations(), "P4");
  EXPECT_EQ(findings_.max_move_loss_ratio.value, 0.001);
}

TEST_F(TunnelCheckerTest, CountsLossInOverlappingMovesOnceAndIgnoresLossOutside) {
  send_traffic(1ms, 1ms, lost);
  send_traffic(1500ms, 1ms);
  record_move();
  send_traffic(1ms, 1ms, lost);
  record_move();
  send_traffic(8s, 1ms);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.move_losses.count, 1);
  EXPECT_EQ(findings_.other_losses.count, 1);
}

TEST_F(TunnelCheckerTest, DetectsMoveThatStallsWithoutLoss) {
  send_traffic(1080ms, 500us);
  record_move();
  send_stalled_traffic(30ms, 500us);
  send_traffic(2s, 500us);
  EXPECT_EQ(find_violations(), "P4");
  EXPECT_EQ(findings_.min_move_throughput_ratio.value, 0.8);
}

class BurstTest : public TunnelCheckerTest {
 protected:
  // A run of 44 packets, which is 31% of its bin, is sent 1 ms before the end of the bin.
  void send_delayed_run(Duration delay) {
    record_move();
    send_traffic(99ms, 1ms);
    send_traffic(44us, 1us, delay);
  }
};

TEST_F(BurstTest, AcceptsShortDelayAcrossEndOfBin) {
  send_delayed_run(3ms);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.min_move_throughput_ratio.value, 0.97);
}

TEST_F(BurstTest, DetectsDelayOfOverOneTenthOfBin) {
  send_delayed_run(11ms);
  EXPECT_EQ(find_violations(), "P4");
}

TEST_F(TunnelCheckerTest, MachineStallExcusesOnlyTheDelayThatItCovers) {
  const auto stalls = std::make_shared<StallLog>();
  findings_.machine_stalls = stalls;
  send_traffic(1060ms, 500us);
  record_move();
  stalls->add_stall(0, {time_ + 50ms, time_ + 58ms});
  stalls->add_stall(0, {time_ + 55ms, time_ + 60ms});
  send_stalled_traffic(60ms, 500us);
  send_traffic(90ms, 500us);
  stalls->add_stall(0, {time_, time_ + 100ms});
  send_stalled_traffic(100ms, 500us);
  send_traffic(2s, 500us);

  EXPECT_EQ(find_violations(), "P4");
  EXPECT_EQ(findings_.min_move_throughput_ratio.value, 0.6);
  EXPECT_EQ(stalls->get_max_stall_time(), 110ms);
  EXPECT_GE(findings_.measured_delays.get_quantile(1), 100ms);
}

TEST_F(TunnelCheckerTest, ShortStallsOfManyCpusExcuseNoLongPause) {
  const auto stalls = std::make_shared<StallLog>();
  findings_.machine_stalls = stalls;
  send_traffic(1060ms, 500us);
  record_move();
  for (int index = 0; index < 30; ++index) {
    stalls->add_stall(index, {time_ + index * 2ms, time_ + (index + 1) * 2ms});
  }
  send_stalled_traffic(60ms, 500us);
  send_traffic(2s, 500us);
  EXPECT_EQ(find_violations(), "P4");
}

TEST_F(TunnelCheckerTest, MachineStallExcusesNoLoss) {
  const auto stalls = std::make_shared<StallLog>();
  findings_.machine_stalls = stalls;
  stalls->add_stall(0, {time_, time_ + 4s});
  checker_.record_fault(time_);
  send_traffic(4s, probe_interval, lost);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(TunnelCheckerTest, IgnoresThroughputOfBinsWithFewPackets) {
  record_move();
  send_stalled_traffic(300ms, 2ms);
  EXPECT_EQ(find_violations(), "");
  EXPECT_FALSE(findings_.min_move_throughput_ratio.value.has_value());
}

TEST_F(TunnelCheckerTest, DetectsWorstRunOfCommittedPackets) {
  send_traffic(9'995ms, 1ms);
  send_traffic(11ms, 1ms, lost);
  send_traffic(20s, 1ms);
  send_traffic(5ms, 1ms, lost);
  EXPECT_EQ(find_violations(), "P5");
  EXPECT_EQ(findings_.min_committed_delivery_ratio.value, 0.9989);
}

TEST_F(TunnelCheckerTest, DetectsSingleLossOfSlowTunnelAfterRecovery) {
  checker_.record_fault(time_);
  send_traffic(9s, 1s);
  send_traffic(1s, 1s, lost);
  EXPECT_EQ(find_violations(), "P5");
  EXPECT_EQ(findings_.min_committed_delivery_ratio.value, 0.9);
}

class OverloadTest : public TunnelCheckerTest {
 protected:
  // Offers four times the committed packet rate, and delivers one packet in every delivery_period.
  void send_overload(int delivery_period) {
    send_traffic(100ms, 25us);
    for (int step = 0; step < 10'000; ++step) {
      send_traffic((delivery_period - 1) * 25us, 25us, lost);
      send_traffic(25us, 25us);
    }
  }
};

TEST_F(OverloadTest, AcceptsSheddingDownToCommitment) {
  send_overload(4);
  EXPECT_EQ(find_violations(), "");
}

TEST_F(OverloadTest, DetectsSheddingBelowCommitment) {
  send_overload(5);
  EXPECT_EQ(find_violations(), "P5");
}

TEST_F(TunnelCheckerTest, IgnoresLossOfExemptPacketsOnly) {
  send_traffic(4s, 1s, lost);
  checker_.exempt_packet(0);
  checker_.exempt_packets_since(time_ - 2s);
  checker_.finalize_history();
  ASSERT_EQ(findings_.other_losses.count, 1);
  EXPECT_EQ(findings_.other_losses.examples.front().number, 1);
}

class SlowNetworkTest : public TunnelCheckerTest {
 protected:
  SlowNetworkTest() { findings_.baseline.emplace(); }

  // The delay alternates between 15 and 40 ms, with a period of two bins.
  void send_slow_traffic(Duration duration) {
    for (const TimePoint end = time_ + duration; time_ < end;) {
      for (const Duration delay : {15ms, 40ms}) send_traffic(100ms, 500us, delay);
    }
  }
};

TEST_F(SlowNetworkTest, DelayThatPrecedesTheEventsIsNotChargedToThem) {
  send_slow_traffic(12s);
  record_move();
  send_slow_traffic(2s);
  checker_.record_fault(time_);
  send_traffic(401ms, 1ms, lost);
  send_slow_traffic(8s);
  EXPECT_EQ(find_violations(), "");
  EXPECT_EQ(findings_.max_outage.value, 400ms);
  EXPECT_NEAR(to_seconds(findings_.get_baseline_delay()), 0.040, 0.001);
}

TEST_F(SlowNetworkTest, DetectsLongOutageByLoss) {
  send_slow_traffic(12s);
  checker_.record_fault(time_);
  send_traffic(3100ms, 1ms, lost);
  send_slow_traffic(4s);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(SlowNetworkTest, DetectsBacklogJustAboveTheBaseline) {
  send_slow_traffic(12s);
  checker_.record_fault(time_);
  send_traffic(3100ms, 1ms, 42ms);
  send_slow_traffic(4s);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(SlowNetworkTest, DetectsMoveThatAddsOverATenthOfABinToTheBaseline) {
  send_slow_traffic(12s);
  record_move();
  send_traffic(100ms, 500us, 51ms);
  send_slow_traffic(2s);
  EXPECT_EQ(find_violations(), "P4");
}

TEST_F(SlowNetworkTest, MoveInTheMeasurementWindowCannotExcuseItself) {
  send_traffic(2s, 500us);
  record_move();
  send_traffic(100ms, 500us, 30ms);
  send_traffic(16s, 500us);
  EXPECT_EQ(find_violations(), "P4");
  EXPECT_EQ(findings_.get_baseline_delay(), 0s);
}

TEST_F(SlowNetworkTest, BaselineIsLimited) {
  send_traffic(12s, 1ms, 150ms);
  checker_.record_fault(time_);
  send_traffic(8s, 1ms, 150ms);
  EXPECT_EQ(find_violations(), "P3");
}

TEST_F(SlowNetworkTest, FastNetworkKeepsTheFixedThresholds) {
  send_traffic(12s, 500us, 1900us);
  record_move();
  send_traffic(100ms, 500us, 11ms);
  send_traffic(2s, 500us);
  checker_.record_fault(time_);
  send_traffic(3s, 1ms, 10100us);
  send_traffic(4s, 1ms);
  checker_.finalize_history();
  EXPECT_NEAR(findings_.min_move_throughput_ratio.value.value(), 0.89, 1e-9);
  EXPECT_GT(findings_.max_outage.value, outage_limit);
}

}  // namespace
}  // namespace ipsecgw::checker
