#include <gmock/gmock.h>

#include "data_plane/dpdk/testing/memory_ports.h"
#include "data_plane/frontend/dpdk/steering_group.h"
#include "data_plane/packet_io/direct/aggregate.h"
#include "data_plane/packet_io/link/link_reader.h"
#include "data_plane/rate_control/overload_feedback.h"
#include "data_plane/steering/testing/forwarder_fixture.h"
#include "shared/capacity/capacity_model.h"

namespace ipsecgw {
namespace {

// What must exist before the Forwarder.
struct SteeringPorts {
  SteeringPorts()
      : link_socket(
            UdpSocket::open({.local_endpoint = make_endpoint("10.9.0.1:1")}, port_counters.drops)
                .value()),
        steering(config, {{false, false}, {true, true}}, make_link_member_id(IncarnationId{1, 1}),
                 *link_socket,
                 NextHopTable::open([] {}, queue.get_interface(MemoryPorts::internal_port).index)
                     .value(),
                 queue, port_counters, [this] { return clock_time += round_time; }) {}

  const FrontendConfig config{.edge = {.ike_endpoint = make_endpoint("192.0.2.1:500"),
                                       .nat_t_endpoint = make_endpoint("192.0.2.1:4500"),
                                       .vxlan_endpoint = make_endpoint("198.51.100.1:4789"),
                                       .accepts_raw_esp = true}};
  TimePoint clock_time;
  Duration round_time{};
  PacketCounters port_counters;
  PacketCounters second_counters;
  MemoryPorts ports{/*thread_count=*/2};
  PortQueue& queue = ports.set->add_queue(port_counters.drops);
  std::unique_ptr<UdpSocket> link_socket;
  SteeringGroup steering;
  PortSteering& second_steering =
      steering.add_queue(ports.set->add_queue(second_counters.drops), second_counters);
};

class PortSteeringTest : protected SteeringPorts, public ForwarderFixture {
 protected:
  struct Delivery {
    std::size_t worker_index;
    TunnelIndex tunnel_index;
    bool is_esp;
    bool is_excess;
    Bytes ip_packet;
  };

  PortSteeringTest() : ForwarderFixture(&steering.get_mirror()) {}

  void SetUp() override {
    for (Worker& worker : workers_)
      worker.probe_payload = {static_cast<std::uint8_t>(ProbeResponseKind::reads_ring)};
    start_forwarding();
    steering.set_edge_open(true);
    run_for(failure_timeout);
    // Another thread reads the neighbor entry.
    const TimePoint deadline = Clock::now() + 60s;
    while (steer_frames({make_esp_frame(3)}).empty()) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
    finish_iteration();
    for (Worker& worker : workers_) worker.records.clear();
  }

  void TearDown() override { EXPECT_EQ(ports.driver->get_used_buffer_count(), 0); }

  [[nodiscard]] Bytes make_esp_frame(TunnelIndex index, std::size_t size = 64) const {
    return make_udp_frame(peer_, config.edge.nat_t_endpoint, make_esp_packet(index, size));
  }
  [[nodiscard]] Bytes make_vxlan_frame(std::string_view vtep, Vni vni,
                                       std::string_view destination) const {
    const bool is_ipv4 = !destination.starts_with('[');
    return make_udp_frame(
        make_endpoint(vtep), config.edge.vxlan_endpoint,
        make_vxlan_datagram(
            {vni, test_gateway_mac, test_router_mac, is_ipv4 ? EtherType::ipv4 : EtherType::ipv6},
            make_udp_packet(is_ipv4 ? "10.2.0.2:1" : "[fd00::1]:1", destination)));
  }

  // Returns the steered datagrams, as the workers' link ports read them.
  std::vector<Delivery> steer_frames(const std::vector<Bytes>& frames,
                                     std::size_t port = MemoryPorts::outside_port,
                                     std::uint16_t queue_index = 0) {
    // It releases the table's lock, which this thread takes next.
    std::ignore = steering.finish_iteration(time_);
    ports.driver->get_rings(port, queue_index).incoming_frames.assign(frames.begin(), frames.end());
    clock_time = time_;
    second_steering.poll_frames(time_, /*is_stale=*/false);
    steering.poll_frames(forwarder_.get_packet_router(), time_, /*is_stale=*/false);
    std::ignore = steering.finish_iteration(time_);
    std::vector<Delivery> deliveries;
    for (Bytes& frame : std::exchange(
             ports.driver->get_rings(MemoryPorts::internal_port, queue_index).sent_frames, {})) {
      PlainPacket packet;
      IPSECGW_CHECK(parse_plain_packet(frame, MemoryPorts::neighbor_mac, packet),
                    "a sent frame is malformed");
      const std::size_t index = packet.destination_port - workers_[0].endpoint.port;
      const SteeredPacket steered =
          workers_.at(index)
              .port.get_reader()
              .read_steered_datagram({packet.get_source(), {}, packet.get_payload()})
              .value();
      deliveries.push_back({index, steered.tunnel_index, steered.is_esp,
                            (packet.get_payload()[1] & steered_excess_flag) != 0,
                            Bytes(steered.ip_packet.begin(), steered.ip_packet.end())});
    }
    return deliveries;
  }

  std::vector<Delivery> steer_on_second_queue(const std::vector<Bytes>& frames) {
    return steer_frames(frames, MemoryPorts::outside_port, /*queue_index=*/1);
  }

  [[nodiscard]] std::uint64_t get_kernel_count(std::size_t port) const {
    return queue.get_counters(port).to_kernel.get_value();
  }
};

TEST_F(PortSteeringTest, WrapsEachPacketUnchangedForItsWorker) {
  const std::vector<Bytes> frames{
      make_esp_frame(1),
      make_port_frame(
          make_ip_packet({peer_.address, config.edge.nat_t_endpoint.address, ip_protocol_esp},
                         make_esp_packet(4))),
      make_vxlan_frame("198.51.100.2:5", 100, "10.1.2.3:1"),
      make_vxlan_frame("198.51.100.3:5", 200, "[2001:db8::5]:1")};
  const auto get_packet = [&](std::size_t index) {
    return Bytes(frames[index].begin() + frame_ip_offset, frames[index].end());
  };

  using testing::_;
  using testing::FieldsAre;
  EXPECT_THAT(steer_frames(frames), testing::ElementsAre(FieldsAre(0, 1, true, _, get_packet(0)),
                                                         FieldsAre(2, 4, true, _, get_packet(1)),
                                                         FieldsAre(1, 2, false, _, get_packet(2)),
                                                         FieldsAre(2, 4, false, _, get_packet(3))));
}

TEST_F(PortSteeringTest, SteersNothingFromAnotherVtepOrAnotherPort) {
  EXPECT_THAT(
      steer_frames({make_vxlan_frame("198.51.100.3:5", 100, "10.1.2.3:1"), make_esp_frame(9)}),
      testing::IsEmpty());
  EXPECT_THAT(steer_frames({make_vxlan_frame("198.51.100.2:5", 100, "10.1.2.3:1")},
                           MemoryPorts::internal_port),
              testing::IsEmpty());

  EXPECT_EQ(counters_.drops.get_count(DropReason::unknown_vtep), 1);
  EXPECT_EQ(port_counters.drops.get_count(DropReason::unknown_tunnel), 1);
  EXPECT_EQ(get_kernel_count(MemoryPorts::internal_port), 1);
}

TEST_F(PortSteeringTest, LeavesIkeAndOversizedPacketsToTheRouter) {
  const Bytes ike = make_udp_frame(peer_, config.edge.ike_endpoint, make_ike_header(1, 2));
  Bytes corrupt_ike = ike;
  corrupt_ike.back() ^= 1U;

  EXPECT_THAT(steer_frames({ike, corrupt_ike, make_esp_frame(1, 1421)}), testing::IsEmpty());
  EXPECT_EQ(steer_frames({make_esp_frame(1, 1420)}).size(), 1);
  run_for(10ms);

  EXPECT_EQ(forwarder_.take_events().ike_datagrams.size(), 1);
  EXPECT_EQ(port_counters.drops.get_count(DropReason::invalid_checksum), 1);
  EXPECT_EQ(std::ranges::count(workers_[0].records, make_esp_packet(1, 1421),
                               &std::pair<LinkRecord, Bytes>::second),
            1);
}

TEST_F(PortSteeringTest, LeavesAClosedEdgeToTheKernel) {
  steering.set_edge_open(false);

  EXPECT_THAT(steer_frames({make_esp_frame(1)}), testing::IsEmpty());

  EXPECT_EQ(get_kernel_count(MemoryPorts::outside_port), 1);
}

TEST_F(PortSteeringTest, FollowsAMoveAtOnce) {
  steer_tunnel(make_tunnel_target(1, initial_epoch + 1, workers_[2].id));

  EXPECT_EQ(steer_frames({make_esp_frame(1)}).at(0).worker_index, 2);
}

TEST_F(PortSteeringTest, FlagsWhatExceedsACommitmentOrComesFromAnotherAddress) {
  // With the margin of a quarter, a burst of 250 ms is 100 packets.
  const TunnelCommitment commitment{.vni = 100, .peer_address = peer_.address, .inbound_rate = 320};
  steering.get_mirror().set_commitment(1, &commitment);
  std::vector<Bytes> frames(200, make_esp_frame(1));
  frames[0] = make_udp_frame(make_endpoint("203.0.113.66:4500"), config.edge.nat_t_endpoint,
                             make_esp_packet(1));

  const std::vector<Delivery> deliveries = steer_frames(frames);

  ASSERT_EQ(deliveries.size(), frames.size());
  EXPECT_TRUE(deliveries[0].is_excess);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(deliveries, false, &Delivery::is_excess)), 100,
              1);
}

TEST_F(PortSteeringTest, DropsOnlyHeavyTunnelsExcessWhileItCannotEmptyItsRings) {
  const TunnelCommitment commitment{
      .vni = 100, .peer_address = peer_.address, .inbound_rate = 1'000'000};
  steering.get_mirror().set_commitment(1, &commitment);
  round_time = 1s;
  std::vector<Bytes> frames;
  for (int count = 0; count < 2000; ++count)
    frames.insert(frames.end(), {make_esp_frame(1), make_esp_frame(2)});

  frames.push_back(make_esp_frame(3));

  for (int repetition = 0; repetition < 2; ++repetition) {
    const std::vector<Delivery> deliveries = steer_frames(frames);

    EXPECT_EQ(std::ranges::count(deliveries, 1, &Delivery::tunnel_index), 2000);
    EXPECT_EQ(std::ranges::count(deliveries, 2, &Delivery::tunnel_index),
              PortSteering::max_backlog_time / PortSteering::max_round_time *
                      PortSteering::batch_size / 2 +
                  PortSteering::backlog_excess_allowance);
    EXPECT_EQ(deliveries.back().tunnel_index, 3);
    time_ = clock_time;
  }
}

TEST_F(PortSteeringTest, AppliesAWorkersLimitToOneTunnel) {
  proto::OverloadFeedback feedback;
  proto::RateLimit& limit = *feedback.add_limits();
  limit.set_tunnel_index(1);
  limit.set_traffic_class(proto::TRAFFIC_CLASS_FROM_PEER);
  limit.set_peer_address(to_proto(peer_.address));
  limit.mutable_rate()->set_packets_per_second(400);
  write_feedback(workers_[0].port, frontend_link_id_, feedback);
  receive_segments(workers_[0]);

  EXPECT_NEAR(static_cast<double>(steer_frames(std::vector(200, make_esp_frame(1))).size()), 100,
              1);
  EXPECT_EQ(steer_frames(std::vector(200, make_esp_frame(2))).size(), 200);
  EXPECT_GE(port_counters.drops.get_count(DropReason::worker_rate_limit), 99);
}

TEST_F(PortSteeringTest, QueuesShareACommitment) {
  const TunnelCommitment commitment{.vni = 100, .peer_address = peer_.address, .inbound_rate = 320};
  steering.get_mirror().set_commitment(1, &commitment);
  const std::vector frames(200, make_esp_frame(1));
  ASSERT_FALSE(steer_frames(frames).front().is_excess);

  EXPECT_EQ(std::ranges::count(steer_on_second_queue(frames), true, &Delivery::is_excess), 200);
}

// steer_frames() fails if a worker takes a tenant's packet for a duplicate.
TEST_F(PortSteeringTest, AnIdleQueueUsesNoCounterThatItsWorkerRefuses) {
  const Bytes frame = make_vxlan_frame("198.51.100.2:5", 100, "10.1.2.3:1");
  const std::vector frames(PortSteering::batch_size * 16, frame);
  ASSERT_EQ(steer_on_second_queue({frame}).size(), 1);
  for (std::size_t count = 0; count <= DuplicateFilter::window_size; count += frames.size()) {
    ASSERT_EQ(steer_frames(frames).size(), frames.size());
  }

  EXPECT_EQ(steer_on_second_queue({frame}).size(), 1);
}

TEST_F(PortSteeringTest, TheForwarderGetsTheIkeAndTheCountsOfAnotherQueue) {
  std::ignore = steering.collect_counts();
  const std::uint64_t steered_count = port_counters.steered_from_peers.get_value();

  steer_on_second_queue({make_udp_frame(peer_, config.edge.ike_endpoint, make_ike_header(1, 2)),
                         make_esp_frame(1), make_esp_frame(9)});
  run_for(10ms);

  EXPECT_EQ(forwarder_.take_events().ike_datagrams.size(), 1);
  EXPECT_TRUE(steering.collect_counts());
  EXPECT_FALSE(steering.collect_counts());
  EXPECT_EQ(port_counters.steered_from_peers.get_value(), steered_count + 1);
  EXPECT_EQ(port_counters.drops.get_count(DropReason::unknown_tunnel), 1);
}

TEST_F(PortSteeringTest, TheInboxDropsWhatTheForwarderCannotTake) {
  const Bytes ike = make_udp_frame(peer_, config.edge.ike_endpoint, make_ike_header(1, 2));

  steer_on_second_queue(std::vector(SteeringExceptions::max_datagram_count + 5, ike));

  EXPECT_EQ(second_counters.drops.get_count(DropReason::receive_buffer_full), 5);
}

TEST_F(PortSteeringTest, AFenceWaitsForTheTransmitRingOfAnotherQueue) {
  MemoryDriver::Rings& rings = ports.driver->get_rings(MemoryPorts::internal_port, /*queue=*/1);
  rings.free_slot_count = 0;
  ASSERT_THAT(steer_on_second_queue({make_esp_frame(1)}), testing::IsEmpty());
  SteeringMirror& mirror = steering.get_mirror();

  mirror.start_fence();

  EXPECT_FALSE(mirror.poll_fence(time_));
  EXPECT_FALSE(mirror.poll_fence(time_ + 1s));
  rings.free_slot_count = 1;
  ASSERT_EQ(second_steering.finish_iteration(time_), TimePoint::max());
  EXPECT_FALSE(mirror.poll_fence(time_ + 2s));
  EXPECT_TRUE(mirror.poll_fence(time_ + 2s + 1ms));
}

}  // namespace
}  // namespace ipsecgw
