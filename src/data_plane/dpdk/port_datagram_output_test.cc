#include "data_plane/dpdk/port_datagram_output.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "data_plane/dpdk/frame_parser.h"
#include "data_plane/dpdk/testing/memory_ports.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

class PortDatagramOutputTest : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  static constexpr std::size_t mtu = 1400;

  void SetUp() override {
    const TimePoint deadline = Clock::now() + 60s;
    for (next_hops_.apply_updates(Clock::now()); !output_.make_template(destination_).can_carry(1);
         next_hops_.apply_updates(Clock::now())) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  std::vector<Bytes> send_datagram(const Endpoint& destination, ByteSpan payload) {
    const OutgoingDatagram datagram{destination, payload.first(2), payload.subspan(2)};
    output_.send_batch({&datagram, 1});
    queue_.flush_frames();
    return std::exchange(ports_.driver->get_rings(MemoryPorts::internal_port).sent_frames, {});
  }

  const Endpoint destination_{make_address(GetParam().second), 7};
  DropCounters drops_;
  MemoryPorts ports_;
  PortQueue& queue_ = ports_.set->add_queue(drops_);
  std::unique_ptr<UdpSocket> socket_ =
      UdpSocket::open({.local_endpoint = {make_address(GetParam().first)}}, drops_).value();
  NextHopTable next_hops_ =
      NextHopTable::open([] {}, queue_.get_interface(MemoryPorts::internal_port).index).value();
  PortDatagramOutput output_{*socket_, next_hops_, queue_, mtu};
};

INSTANTIATE_TEST_SUITE_P(Families, PortDatagramOutputTest,
                         testing::Values(std::pair{"10.9.0.1", "10.9.0.2"},
                                         std::pair{"2001:db8:9::1", "2001:db8:9::2"}));

TEST_P(PortDatagramOutputTest, SendsWhatFitsTheMtuFromTheSocketsEndpoint) {
  const std::size_t max_size = get_udp_payload_capacity(destination_.address.get_family(), mtu);
  const Bytes payload = make_payload(max_size);

  std::vector<Bytes> frames = send_datagram(destination_, payload);

  PlainPacket packet;
  ASSERT_TRUE(parse_plain_packet(frames.at(0), MemoryPorts::neighbor_mac, packet));
  EXPECT_EQ(packet.get_source(), socket_->get_local_endpoint());
  EXPECT_TRUE(std::ranges::equal(packet.get_payload(), payload));
  EXPECT_TRUE(has_valid_checksum(packet));
  EXPECT_THAT(send_datagram(destination_, make_payload(max_size + 1)), testing::IsEmpty());
}

TEST_P(PortDatagramOutputTest, ReachesASocketOfThisMachineThroughTheKernel) {
  const Bytes payload = make_payload(20);

  EXPECT_THAT(send_datagram(socket_->get_local_endpoint(), payload), testing::IsEmpty());

  pollfd request{socket_->get_descriptor(), POLLIN};
  ASSERT_EQ(poll(&request, 1, /*timeout=*/60'000), 1);
  EXPECT_TRUE(std::ranges::equal(socket_->receive_batch().datagrams[0].payload, payload));
}

}  // namespace
}  // namespace ipsecgw
