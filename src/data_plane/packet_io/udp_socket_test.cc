#include "data_plane/packet_io/udp_socket.h"

#include <gmock/gmock.h>
#include <malloc.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/socket.h>

#include "data_plane/packet_io/testing/private_network.h"
#include "shared/packet/datagram_queue.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

struct Reception {
  std::vector<ReceivedDatagram> datagrams;  // Their payload fields are no longer valid.
  std::vector<Bytes> payloads;
  std::size_t batch_count = 0;
};

// Stops after a datagram equal to last_payload, or after 5 s without a datagram.
Reception receive_until(UdpSocket& socket, const Bytes& last_payload) {
  Reception reception;
  pollfd descriptor{.fd = socket.get_descriptor(), .events = POLLIN};
  while ((reception.payloads.empty() || reception.payloads.back() != last_payload) &&
         poll(&descriptor, 1, 5000) == 1) {
    ++reception.batch_count;
    for (const ReceivedDatagram& datagram : socket.receive_batch().datagrams) {
      reception.datagrams.push_back(datagram);
      reception.payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
    }
  }
  return reception;
}

void send_payloads(UdpSocket& sender, const UdpSocket& receiver,
                   const std::vector<Bytes>& payloads) {
  DatagramQueue queue(sender);
  for (const Bytes& payload : payloads) queue.add_datagram(receiver.get_local_endpoint(), payload);
  queue.flush_datagrams();
}

std::vector<Bytes> make_payloads(const std::vector<std::size_t>& sizes) {
  std::vector<Bytes> payloads;
  payloads.reserve(sizes.size());
  for (const std::size_t size : sizes) payloads.push_back(make_payload(size, payloads.size()));
  return payloads;
}

class UdpSocketTest : public testing::Test {
 protected:
  std::unique_ptr<UdpSocket> open_socket(const UdpSocketOptions& options) {
    return UdpSocket::open(options, drops_).value();
  }

  const Endpoint loopback_ = make_endpoint("127.0.0.1:0");
  DropCounters drops_;
  std::unique_ptr<UdpSocket> sender_ = open_socket({loopback_});
  std::unique_ptr<UdpSocket> receiver_ = open_socket({loopback_});
};

TEST_F(UdpSocketTest, AcceptsZeroChecksumOverIpv6OnRequest) {
  const Endpoint endpoint = make_endpoint("[::1]:0");
  sender_ = open_socket({endpoint});
  receiver_ = open_socket({.local_endpoint = endpoint, .accepts_zero_checksum = true});
  const int value = 1;
  ASSERT_EQ(setsockopt(sender_->get_descriptor(), SOL_UDP, UDP_NO_CHECK6_TX, &value, sizeof(value)),
            0);
  const std::vector<Bytes> payloads = make_payloads({100});
  send_payloads(*sender_, *receiver_, payloads);
  EXPECT_EQ(receive_until(*receiver_, payloads.back()).payloads, payloads);
}

TEST_F(UdpSocketTest, KeepsBoundariesAndOrderInBothFamilies) {
  const std::vector<std::vector<std::size_t>> size_lists = {
      {100, 100, 40, 100, 0, 0, 200, 200, 300, 60'000, 8},
      std::vector<std::size_t>(200, 50),    // Above the GSO segment limit.
      std::vector<std::size_t>(60, 1400)};  // Above the GSO size limit.
  for (const Endpoint& endpoint : {loopback_, make_endpoint("[::1]:0")}) {
    sender_ = open_socket({endpoint});
    receiver_ = open_socket({endpoint});
    for (const auto& sizes : size_lists) {
      const std::vector<Bytes> payloads = make_payloads(sizes);
      send_payloads(*sender_, *receiver_, payloads);

      const Reception reception = receive_until(*receiver_, payloads.back());
      ASSERT_EQ(reception.payloads, payloads) << endpoint.to_string();
      EXPECT_EQ(reception.datagrams.back().source, sender_->get_local_endpoint());
      EXPECT_EQ(reception.datagrams.back().destination, receiver_->get_local_endpoint());
    }
  }
  EXPECT_EQ(drops_.get_total_count(), 0U);
}

TEST_F(UdpSocketTest, SendsARunAsOneMessageOnlyWithGso) {
  receiver_ = open_socket({.local_endpoint = loopback_, .receive_message_count = 1});
  const std::vector<Bytes> payloads = make_payloads(std::vector<std::size_t>(150, 50));
  for (const bool uses_gso : {true, false}) {
    sender_ = open_socket({.local_endpoint = loopback_, .uses_gso = uses_gso});
    send_payloads(*sender_, *receiver_, payloads);

    const Reception reception = receive_until(*receiver_, payloads.back());
    EXPECT_EQ(reception.payloads, payloads);
    EXPECT_EQ(reception.batch_count, uses_gso ? 3U : 150U);
  }
}

TEST_F(UdpSocketTest, SetsDfOnARunAndStillSendsADatagramAboveTheMtu) {
  const PrivateNetwork network;
  PrivateNetwork::run_commands("ip link set lo mtu 1500");
  sender_ = open_socket({loopback_});
  receiver_ = open_socket({loopback_});
  const FileDescriptor capture(socket(AF_INET, SOCK_RAW, IPPROTO_UDP));
  const std::vector<Bytes> payloads = make_payloads({1400, 1400, 1400, 3000, 1400});
  std::vector<OutgoingDatagram> datagrams;
  datagrams.reserve(payloads.size());
  for (const Bytes& payload : payloads) {
    datagrams.push_back({.destination = receiver_->get_local_endpoint(),
                         .payload = payload,
                         .allows_fragmentation = false});
  }

  sender_->send_batch(datagrams);

  EXPECT_EQ(receive_until(*receiver_, payloads.back()).payloads, payloads);
  iphdr header{};
  ASSERT_EQ(recv(capture.get_value(), &header, sizeof(header), MSG_DONTWAIT), sizeof(header));
  EXPECT_NE(ntohs(header.frag_off) & IP_DF, 0);
}

TEST_F(UdpSocketTest, ReadsManySmallMessagesInOneBatch) {
  sender_ = open_socket({.local_endpoint = loopback_, .uses_gso = false});
  const std::vector<Bytes> payloads = make_payloads(std::vector<std::size_t>(100, 50));
  send_payloads(*sender_, *receiver_, payloads);

  const Reception reception = receive_until(*receiver_, payloads.back());
  EXPECT_EQ(reception.payloads, payloads);
  EXPECT_EQ(reception.batch_count, 1U);
}

// The executable's allocator overwrites each freed block, so closing a socket would touch 8 MiB.
TEST_F(UdpSocketTest, KeepsItsReceiveBuffersOffTheHeap) {
  const auto get_heap_size = [] {
    const auto statistics = mallinfo2();
    return statistics.uordblks + statistics.hblkhd;
  };
  const std::size_t initial_size = get_heap_size();

  const auto socket = open_socket({.local_endpoint = loopback_});

  EXPECT_LT(get_heap_size(), initial_size + (std::size_t{1} << 20U));
}

TEST_F(UdpSocketTest, PrependsTheHeaderOfEachDatagram) {
  const Bytes header = {1, 2};
  const Bytes payload = {3, 4};
  const Endpoint destination = receiver_->get_local_endpoint();
  sender_->send_batch(std::vector<OutgoingDatagram>{{destination, header, payload},
                                                    {destination, payload, header}});

  EXPECT_THAT(receive_until(*receiver_, {3, 4, 1, 2}).payloads,
              testing::ElementsAre(Bytes{1, 2, 3, 4}, Bytes{3, 4, 1, 2}));
}

TEST_F(UdpSocketTest, ContinuesAfterAnInvalidDestination) {
  const std::vector<Bytes> payloads = make_payloads({10, 10, 10});
  DatagramQueue queue(*sender_);
  for (const Bytes& payload : payloads) {
    queue.add_datagram(loopback_, payload);  // The kernel refuses port 0.
    queue.add_datagram(loopback_, payload);
    queue.add_datagram(receiver_->get_local_endpoint(), payload);
  }
  queue.flush_datagrams();

  EXPECT_EQ(receive_until(*receiver_, payloads.back()).payloads, payloads);
  EXPECT_EQ(drops_.get_count(DropReason::send_failed), 6U);
}

TEST_F(UdpSocketTest, UsesPerDatagramAddressesOnTheWildcardAddress) {
  const auto socket = open_socket({.device_name = "lo", .has_receive_timestamps = true});
  const std::uint16_t port = socket->get_local_endpoint().port;
  const Endpoint destination{make_address("127.3.2.1"), port};
  DatagramQueue queue(*socket);
  queue.add_datagram(destination, Bytes{1}, make_address("127.1.0.1"));
  queue.add_datagram(destination, Bytes{2}, make_address("127.1.0.2"));
  queue.flush_datagrams();

  const Reception reception = receive_until(*socket, {2});
  ASSERT_EQ(reception.datagrams.size(), 2U);
  EXPECT_EQ(reception.datagrams[0].source, (Endpoint{make_address("127.1.0.1"), port}));
  EXPECT_EQ(reception.datagrams[1].source, (Endpoint{make_address("127.1.0.2"), port}));
  EXPECT_EQ(reception.datagrams[1].destination, destination);
  EXPECT_NE(reception.datagrams[1].receive_time, WallTime());
}

TEST_F(UdpSocketTest, CountsWhatTheKernelDrops) {
  receiver_ = open_socket({.local_endpoint = loopback_, .kernel_buffer_size = 4096});
  sender_ = open_socket({.local_endpoint = loopback_, .uses_gso = false});
  send_payloads(*sender_, *receiver_, std::vector(50, make_payload(1000)));
  const std::size_t received_count = receive_until(*receiver_, make_payload(1000)).payloads.size();
  send_payloads(*sender_, *receiver_, {{1}});

  const std::size_t late_count = receive_until(*receiver_, {1}).payloads.size() - 1;
  EXPECT_LT(received_count + late_count, 50U);
  EXPECT_EQ(drops_.get_count(DropReason::receive_buffer_full), 50 - received_count - late_count);
}

TEST_F(UdpSocketTest, SharesAPortOnlyOnRequest) {
  const auto first = open_socket({.local_endpoint = loopback_, .is_port_shared = true});
  const Endpoint endpoint = first->get_local_endpoint();

  EXPECT_TRUE(UdpSocket::open({.local_endpoint = endpoint, .is_port_shared = true}, drops_));
  const auto exclusive = UdpSocket::open({endpoint}, drops_);
  ASSERT_FALSE(exclusive);
  EXPECT_THAT(exclusive.error().message, testing::HasSubstr(endpoint.to_string()));
}

}  // namespace
}  // namespace ipsecgw
