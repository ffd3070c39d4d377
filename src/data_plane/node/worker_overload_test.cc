// A worker's load reports, its policing and its feedback to the front ends.
#include <gmock/gmock.h>

#include "data_plane/node/testing/memory_edge_output.h"
#include "data_plane/node/testing/test_tunnel.h"
#include "data_plane/node/worker.h"
#include "data_plane/packet_io/link/link_format.h"
#include "data_plane/packet_io/link/steered_format.h"
#include "data_plane/rate_control/overload_feedback.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/packet/testing/recording_output.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr IncarnationId frontend_id{1, 1};
constexpr WorkerId worker_id{{2, 2}, 0};
constexpr Endpoint frontend_endpoint{.port = 1};
constexpr double committed_packet_rate = 1000;

// The capacity is 10,000 packets per second, and rounds commit without witnesses.
proto::NodeDirective make_directive() {
  proto::NodeDirective directive;
  *directive.mutable_owner() = to_proto(worker_id.owner);
  directive.set_revision(1);
  directive.set_ledger_key(std::string(32, 'k'));
  directive.mutable_witness_plan()->set_version(1);
  directive.mutable_witness_plan()->mutable_target()->set_generation(1);
  *directive.mutable_record()->mutable_node()->mutable_capacity() = to_proto(TrafficRate{1e9, 1e4});
  proto::FrontendRecord& frontend = *directive.add_frontends();
  *frontend.mutable_incarnation() = to_proto(frontend_id);
  *frontend.mutable_link_endpoint() = to_proto(frontend_endpoint);
  frontend.mutable_group()->set_name("default");
  return directive;
}

NodeOptions make_options() {
  proto::CostModel model;
  model.set_cpu_share(1);
  model.add_costs()->set_cipher(proto::ESP_CIPHER_AES_128_GCM);
  model.mutable_costs(0)->set_nanoseconds_per_packet(100'000);
  return {.measured_capacity = CapacityModel(model)};
}

class WorkerOverloadTest : public testing::Test {
 protected:
  // Per millisecond.
  struct PacketCounts {
    int inbound = 0;
    int outbound = 0;
    int forged = 0;
    proto::ChildSa inbound_sa = make_test_sa(1);
  };

  explicit WorkerOverloadTest(bool is_direct = false, bool allows_transit = false)
      : is_direct_(is_direct) {
    frontend_.add_member(make_link_member_id(worker_id), {});
    *command_.mutable_worker() = to_proto(worker_id);
    *command_.mutable_spec()->mutable_committed_rate() =
        to_proto(TrafficRate{1e6, committed_packet_rate});
    command_.mutable_spec()->mutable_network()->set_allows_transit(allows_transit);
    worker_.handle_acquire(add_lineage(command_), time_);
    std::ignore = worker_.run_iteration(time_);
  }

  void run_traffic(Duration duration, const PacketCounts& counts, Duration queue_delay = 0s) {
    const LinkMemberId worker = make_link_member_id(worker_id);
    for (const TimePoint end_time = time_ + duration; time_ < end_time;) {
      for (int count = 0; count < counts.inbound + counts.forged; ++count) {
        const bool is_forged = count < counts.forged;
        Bytes packet =
            make_esp_packet(counts.inbound_sa, ++sequence_number_, make_inbound_packet(0));
        if (is_forged) packet.back() ^= 1U;
        frontend_.write_record(worker, make_esp_record(is_forged ? "203.0.113.1:1" : test_peer),
                               packet);
      }
      for (int count = 0; count < counts.outbound; ++count) {
        frontend_.write_record(worker, make_tenant_record(), make_outbound_packet(0));
      }
      time_ += 1ms;
      exchange_segments(queue_delay);
    }
  }

  void report_congestion() {
    proto::OverloadFeedback feedback;
    feedback.set_is_congested(true);
    write_feedback(frontend_, make_link_member_id(worker_id), feedback);
  }

  [[nodiscard]] std::uint64_t get_drop_count(DropReason reason) const {
    return counters_.drops.get_count(reason);
  }

  bool is_direct_;
  MemoryEdgeOutput edge_output_{
      std::make_shared<MemoryEdgeInterface>(MemoryEdgeInterface{[](const auto& /*datagrams*/) {}})};
  TimePoint time_{1h};
  SeededRandom random_{1};
  WorkerCounters counters_;
  RecordingOutput worker_output_;
  Worker worker_{{0, make_options(), worker_output_, worker_output_, random_, counters_,
                  is_direct_ ? &edge_output_ : nullptr},
                 make_directive(),
                 time_};
  proto::AcquireCommand command_ = make_test_command();
  std::map<proto::TrafficClass, proto::RateLimit> limits_;  // The latest of each.

 private:
  void exchange_segments(Duration queue_delay) {
    frontend_.flush_segments();
    for (RecordedDatagram& segment : frontend_output_.take_datagrams()) {
      const ReceivedDatagram datagram{
          .source = frontend_endpoint, .payload = segment.payload, .queue_delay = queue_delay};
      worker_.handle_link_datagrams({&datagram, 1}, time_);
    }
    std::ignore = worker_.run_iteration(time_);
    for (RecordedDatagram& segment : worker_output_.take_datagrams()) {
      const ReceivedDatagram datagram{.payload = segment.payload};
      for (const ReceivedRecord& record : frontend_.read_segments({&datagram, 1})) {
        if (record.type != LinkRecordType::probe_request) continue;
        const proto::OverloadFeedback feedback = parse_feedback(record).value();
        for (const auto& limit : feedback.limits()) limits_[limit.traffic_class()] = limit;
      }
    }
  }

  RecordingOutput frontend_output_;
  DropCounters frontend_drops_;
  LinkPort frontend_{make_link_member_id(frontend_id), default_link_mtu, frontend_output_,
                     frontend_drops_};
  esp::SequenceNumber sequence_number_ = 0;
};

TEST_F(WorkerOverloadTest, ReportsOfferedLoadWithoutForgeries) {
  run_traffic(LoadMeter::interval, {.inbound = 3, .outbound = 2, .forged = 5});
  const proto::WorkerLoad load = worker_.take_load().value();
  EXPECT_FLOAT_EQ(load.utilization(), 0.3F);
  ASSERT_EQ(load.busiest_tunnels_size(), 1);
  EXPECT_EQ(load.busiest_tunnels(0).tunnel_index(), test_tunnel_index);
  EXPECT_THAT(limits_, testing::IsEmpty());

  run_traffic(LoadMeter::interval, {.outbound = 30}, /*queue_delay=*/20ms);
  EXPECT_GT(get_drop_count(DropReason::above_fair_share), 10'000);
  EXPECT_FLOAT_EQ(worker_.take_load().value().utilization(), 3);
}

TEST_F(WorkerOverloadTest, OppositeDirectionsOfTwoTunnelsDoNotAddUpUnderAnOverride) {
  const TunnelIndex other_index = test_tunnel_index + 1;
  const proto::ChildSa other_sa = make_test_sa(2, test_first_epoch, other_index);
  command_.set_tunnel_index(other_index);
  *command_.mutable_sa_set()->mutable_child_sas(0) = other_sa;
  worker_.handle_acquire(add_lineage(command_), time_);
  std::ignore = worker_.run_iteration(time_);

  run_traffic(LoadMeter::interval, {.inbound = 3, .outbound = 2, .inbound_sa = other_sa});

  const proto::WorkerLoad load = worker_.take_load().value();
  EXPECT_FLOAT_EQ(load.utilization(), 0.3F);
  ASSERT_EQ(load.busiest_tunnels_size(), 2);
  EXPECT_FLOAT_EQ(load.busiest_tunnels(0).utilization(), 0.18F);
}

TEST_F(WorkerOverloadTest, AppliesPeakRateOfLaterSpec) {
  command_.mutable_spec()->set_revision(2);
  command_.mutable_spec()->set_peak_bits_per_second(make_inbound_packet(0).size() * 8 * 2000);
  worker_.handle_acquire(add_lineage(command_), time_);
  run_traffic(1s - rate_burst_duration, {.inbound = 5, .outbound = 5, .forged = 5});
  EXPECT_NEAR(static_cast<double>(counters_.inbound.packets.get_value()), 2000, 5);
  EXPECT_NEAR(static_cast<double>(counters_.outbound.packets.get_value()), 2000, 5);
}

TEST_F(WorkerOverloadTest, AsksFrontendToLimitOnlyWhatItSheds) {
  run_traffic(1s, {.inbound = 1, .outbound = 30, .forged = 5}, /*queue_delay=*/20ms);
  EXPECT_EQ(counters_.inbound.packets.get_value(), 1000);
  EXPECT_LT(get_drop_count(DropReason::authentication_failed), 400);

  EXPECT_FALSE(limits_.contains(proto::TRAFFIC_CLASS_FROM_PEER));
  const TrafficRate outbound_rate =
      to_traffic_rate(limits_.at(proto::TRAFFIC_CLASS_OUTBOUND).rate());
  EXPECT_GT(outbound_rate.packets_per_second, committed_packet_rate);
  EXPECT_LT(outbound_rate.packets_per_second, 2 * committed_packet_rate);
  EXPECT_EQ(limits_.at(proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS).peer_address(),
            to_proto(make_endpoint(test_peer).address));

  run_traffic(2 * overload_timeout, {.inbound = 1});
  limits_.clear();
  run_traffic(rate_limit_lifetime, {.inbound = 1, .outbound = 5, .forged = 5});
  EXPECT_THAT(limits_, testing::IsEmpty());
}

struct DirectWorkerOverloadTest : WorkerOverloadTest {
  explicit DirectWorkerOverloadTest(bool allows_transit = false)
      : WorkerOverloadTest(/*is_direct=*/true, allows_transit) {}

  // Runs for 2 s at four times the commitment.
  void steer_esp_from_congested_frontend() {
    SteeredFields fields{
        steered_kind_esp, test_tunnel_index, /*counter=*/0,
        make_link_id(make_link_member_id(frontend_id), make_link_member_id(worker_id)),
        make_endpoint(test_peer)};
    while (fields.counter < 8000) {
      for (int count = 0; count < 4; ++count, ++fields.counter) {
        Bytes datagram = make_steered_datagram(
            fields, make_esp_packet(make_test_sa(1), fields.counter + 1, make_inbound_packet(0)));
        const ReceivedDatagram received{.source = frontend_endpoint, .payload = datagram};
        worker_.handle_link_datagrams({&received, 1}, time_);
      }
      report_congestion();
      run_traffic(1ms, {.inbound_sa = make_test_sa(1)});
    }
  }
};

struct DirectTransitOverloadTest : DirectWorkerOverloadTest {
  DirectTransitOverloadTest() : DirectWorkerOverloadTest(/*allows_transit=*/true) {}
};

TEST_F(DirectTransitOverloadTest, ShedsEspAboveTheCommitmentForACongestedFrontend) {
  steer_esp_from_congested_frontend();
  EXPECT_GT(get_drop_count(DropReason::above_fair_share), 4000);
  EXPECT_GE(counters_.inbound.packets.get_value(), 2 * committed_packet_rate);
}

TEST_F(DirectWorkerOverloadTest, ShedsNoSteeredEspWithoutTransit) {
  steer_esp_from_congested_frontend();
  EXPECT_EQ(counters_.inbound.packets.get_value(), 8000);
}

TEST_F(DirectWorkerOverloadTest, ShedsOnlyRelayedPacketsForACongestedFrontend) {
  const Bytes payload = make_vxlan_datagram({.vni = test_vni}, make_outbound_packet(0));
  SteeredFields fields{
      steered_kind_tenant, test_tunnel_index, /*counter=*/0,
      make_link_id(make_link_member_id(frontend_id), make_link_member_id(worker_id)),
      make_endpoint(test_vtep)};
  while (fields.counter < 2000) {
    report_congestion();
    run_traffic(1ms, {.inbound = 4});
    for (int count = 0; count < 4; ++count, ++fields.counter) {
      Bytes datagram = make_steered_datagram(fields, payload);
      const ReceivedDatagram received{.source = frontend_endpoint, .payload = datagram};
      worker_.handle_link_datagrams({&received, 1}, time_);
    }
  }
  EXPECT_GT(get_drop_count(DropReason::above_fair_share), 500);
  EXPECT_EQ(counters_.outbound.packets.get_value(), fields.counter);
}

}  // namespace
}  // namespace ipsecgw
