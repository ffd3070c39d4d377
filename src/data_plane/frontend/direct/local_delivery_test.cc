// Front ends and a worker that share a machine.
#include <gmock/gmock.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include "data_plane/frontend/direct/kernel_steering.h"
#include "data_plane/packet_io/direct/receive_rings.h"
#include "data_plane/packet_io/direct/steered_header.h"
#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr std::size_t segment_size = 1400;

// The parameters are the internal address, and what the worker reads.
class LocalDeliveryTest
    : public testing::TestWithParam<std::tuple<const char*, ProbeResponseKind>> {
 protected:
  LocalDeliveryTest() {
    PrivateNetwork::run_commands(R"(
        ip link add outside0 up address 02:02:02:02:02:02 type veth peer name router0
        ip link set router0 up
        ip link add internal0 up type veth peer name switch0
        ip link set switch0 up
        ip address add 192.0.2.1 dev lo
        ip address add 10.9.0.1/24 dev internal0
        ip address add fd00::1/64 dev internal0 nodad)");
    socket_ = UdpSocket::open({.local_endpoint = {address_},
                               .accepts_steered_datagrams = true,
                               .accepts_zero_checksum = true},
                              drops_)
                  .value();
    if (kind_ != ProbeResponseKind::reads_ring) return;
    const ReceiveRingOptions options{socket_->get_local_endpoint().port, 1U << 20U, &drops_};
    rings_.emplace(ReceiveRings::open(address_, {&options, 1}).value());
  }

  std::unique_ptr<KernelSteering> start_frontend(std::uint16_t link_port) {
    constexpr LinkMemberId worker{7};
    const FrontendConfig config{.edge = {.nat_t_endpoint = make_endpoint("192.0.2.1:4500"),
                                         .interface_names = {{{"outside0"}, {"outside0"}}}}};
    auto steering = KernelSteering::attach(config, {}, {address_, link_port}, [] {}).value();
    steering->add_worker(worker, /*slot=*/1, socket_->get_local_endpoint());
    steering->set_worker_kind(worker, kind_);
    steering->set_target(/*tunnel_index=*/1, /*target=*/1);
    steering->set_lease(Clock::now() + 1h);
    return steering;
  }

  DatagramInput& get_input() {
    return rings_ ? rings_->get_input(socket_->get_local_endpoint().port) : *socket_;
  }

  // Sends byte_count bytes of ESP in one GSO aggregate, through the loopback interface.
  void send_aggregate(std::size_t byte_count) {
    Bytes esp(segment_size);
    write_big_endian(esp.data(), make_inbound_spi(1, 0));
    std::vector<OutgoingDatagram> datagrams;
    for (; byte_count > 0; byte_count -= datagrams.back().payload.size()) {
      datagrams.push_back({.destination = make_endpoint("192.0.2.1:4500"),
                           .payload = ByteSpan(esp).first(std::min(segment_size, byte_count))});
    }
    UdpSocket::open({make_endpoint("192.0.2.1:1")}, drops_).value()->send_batch(datagrams);
  }

  // Waits for expected_count packets, and returns how many were received or counted as dropped.
  std::size_t count_packets(std::size_t expected_count) {
    constexpr std::size_t headers_size = sizeof(SteeredHeader) + ipv4_header_size + udp_header_size;
    std::size_t count = 0;
    for (const TimePoint deadline = Clock::now() + 5s;
         count + drops_.get_total_count() < expected_count && Clock::now() < deadline;) {
      for (const ReceivedDatagram& datagram : get_input().receive_batch().datagrams) {
        count += (datagram.payload.size() - headers_size - 1) / segment_size + 1;
      }
    }
    return count + drops_.get_total_count();
  }

  // Returns the link port of the front end through which it reached the worker, or zero.
  std::uint16_t send_esp_packet() {
    Bytes packet = make_udp_packet("203.0.113.9:4500", "192.0.2.1:4500");
    write_big_endian(&packet[ipv4_header_size + udp_header_size], make_inbound_spi(1, 0));
    Bytes frame(2 * sizeof(MacAddress), 2);
    frame.insert(frame.end(), {8, 0});
    frame.insert(frame.end(), packet.begin(), packet.end());
    const sockaddr_ll link{.sll_family = AF_PACKET,
                           .sll_ifindex = static_cast<int>(if_nametoindex("router0"))};
    sendto(router_.get_value(), frame.data(), frame.size(), 0,
           reinterpret_cast<const sockaddr*>(&link), sizeof(link));

    for (const TimePoint deadline = Clock::now() + 5s; Clock::now() < deadline;) {
      for (const ReceivedDatagram& datagram : get_input().receive_batch().datagrams) {
        EXPECT_TRUE(std::ranges::equal(datagram.payload.subspan(sizeof(SteeredHeader)), packet));
        return datagram.source.port;
      }
    }
    return 0;
  }

  PrivateNetwork network_;
  const IpAddress address_ = make_address(std::get<0>(GetParam()));
  const ProbeResponseKind kind_ = std::get<1>(GetParam());
  const FileDescriptor router_{socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)};
  DropCounters drops_;
  std::unique_ptr<UdpSocket> socket_;
  std::optional<ReceiveRings> rings_;
};

INSTANTIATE_TEST_SUITE_P(Workers, LocalDeliveryTest,
                         testing::Combine(testing::Values("10.9.0.1", "fd00::1"),
                                          testing::Values(ProbeResponseKind::reads_socket,
                                                          ProbeResponseKind::reads_ring)));

TEST_P(LocalDeliveryTest, NewestFrontEndWithALeaseSteers) {
  const std::unique_ptr<KernelSteering> older = start_frontend(1001);
  std::unique_ptr<KernelSteering> newer = start_frontend(1002);
  ASSERT_EQ(send_esp_packet(), 1002);
  newer->set_lease(Clock::now() - 20ms);
  EXPECT_EQ(send_esp_packet(), 1001);
  newer->set_lease(Clock::now() + 1h);
  EXPECT_EQ(send_esp_packet(), 1002);
  newer.reset();
  EXPECT_EQ(send_esp_packet(), 1001);
}

TEST_P(LocalDeliveryTest, DeliversAggregatesThatEncapsulationTakesBeyond64KiB) {
  const std::unique_ptr<KernelSteering> steering = start_frontend(1001);
  for (const std::size_t byte_count : {65'400, 65'470, 65'492}) {
    send_aggregate(byte_count);
    EXPECT_EQ(count_packets(47), 47) << "byte_count=" << byte_count;
  }
  EXPECT_EQ(drops_.get_total_count(), 0);
}

struct LocalRingTest : LocalDeliveryTest {};

INSTANTIATE_TEST_SUITE_P(Workers, LocalRingTest,
                         testing::Values(std::tuple("10.9.0.1", ProbeResponseKind::reads_ring)));

TEST_P(LocalRingTest, CountsEverySegmentThatAFullRingDrops) {
  const std::unique_ptr<KernelSteering> steering = start_frontend(1001);
  for (int count = 0; count < 30; ++count) send_aggregate(39 * segment_size + 100);
  EXPECT_EQ(count_packets(1200), 1200);
  EXPECT_GT(drops_.get_count(DropReason::receive_buffer_full), 0);
}

}  // namespace
}  // namespace ipsecgw
