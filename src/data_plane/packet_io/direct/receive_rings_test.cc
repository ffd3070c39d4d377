#include "data_plane/packet_io/direct/receive_rings.h"

#include <gmock/gmock.h>

#include <semaphore>
#include <thread>

#include "data_plane/packet_io/direct/steered_header.h"
#include "data_plane/packet_io/packet_thread.h"
#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/datagram_queue.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr std::uint32_t ring_size = 128U << 10U;

// Starts with a SteeredHeader and an IPv4 header that states the remaining size.
Bytes make_steered_payload(std::size_t size) {
  Bytes payload = make_payload(size, size);
  payload[0] = steered_kind_esp;
  payload[sizeof(SteeredHeader)] = 0x45;
  write_big_endian(&payload[sizeof(SteeredHeader) + 2],
                   static_cast<std::uint16_t>(size - sizeof(SteeredHeader)));
  return payload;
}

class ReceiveRingsTest : public testing::TestWithParam<const char*> {
 protected:
  std::unique_ptr<UdpSocket> open_socket() {
    return UdpSocket::open({.local_endpoint = local_, .accepts_steered_datagrams = true}, drops_)
        .value();
  }

  // Payloads of one size leave as an aggregate.
  void send_payloads(const UdpSocket& receiver, const std::vector<Bytes>& payloads) {
    DatagramQueue queue(*sender_);
    for (const Bytes& payload : payloads)
      queue.add_datagram(receiver.get_local_endpoint(), payload);
    queue.flush_datagrams();
  }

  std::vector<Bytes> receive_payloads(DatagramInput& input, std::size_t count) {
    std::vector<Bytes> payloads;
    for (const TimePoint deadline = Clock::now() + 5s;
         payloads.size() < count && Clock::now() < deadline;) {
      for (const ReceivedDatagram& datagram : input.receive_batch().datagrams) {
        payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
        last_datagram_ = datagram;
      }
    }
    return payloads;
  }

  PrivateNetwork network_;
  Endpoint local_ = make_endpoint(GetParam());
  DropCounters drops_;
  std::unique_ptr<UdpSocket> sender_ = open_socket();
  std::unique_ptr<UdpSocket> receiver_ = open_socket();
  ReceiveRingOptions options_{receiver_->get_local_endpoint().port, ring_size, &drops_};
  ReceiveRings rings_ = ReceiveRings::open(local_.address, {&options_, 1}).value();
  DatagramInput& ring_ = rings_.get_input(options_.port);
  ReceivedDatagram last_datagram_;
};

INSTANTIATE_TEST_SUITE_P(Families, ReceiveRingsTest, testing::Values("127.0.0.1:0", "[::1]:0"));

TEST_P(ReceiveRingsTest, TakesEverySizeFromTheSocketAcrossTheEndOfTheRing) {
  for (std::size_t size = 1; size < 65'000; size += 1 + size / 100) {
    const std::vector<Bytes> payloads{make_payload(size, size)};
    send_payloads(*receiver_, payloads);
    ASSERT_EQ(receive_payloads(ring_, 1), payloads);
    ring_.release_batch();
  }
  EXPECT_EQ(last_datagram_.source, sender_->get_local_endpoint());
  EXPECT_GT(last_datagram_.queue_delay, 0s);
  EXPECT_LT(last_datagram_.queue_delay, 1min);
  EXPECT_TRUE(receiver_->receive_batch().datagrams.empty());
}

TEST_P(ReceiveRingsTest, SplitsAggregatesAsASocketDoes) {
  const std::unique_ptr<UdpSocket> socket = open_socket();
  for (const auto& [receiver, input] :
       {std::pair<UdpSocket*, DatagramInput*>{receiver_.get(), &ring_},
        {socket.get(), socket.get()}}) {
    const std::vector merged{make_steered_payload(500), make_steered_payload(500),
                             make_steered_payload(100)};
    send_payloads(*receiver, merged);
    EXPECT_EQ(receive_payloads(*input, 3), merged);
    EXPECT_EQ(last_datagram_.segment_size, 0);

    const Bytes whole = make_steered_payload(900);
    send_payloads(*receiver,
                  {{whole.begin(), whole.begin() + 500}, {whole.begin() + 500, whole.end()}});
    EXPECT_THAT(receive_payloads(*input, 1), testing::ElementsAre(whole));
    EXPECT_EQ(last_datagram_.segment_size, 500);
  }
}

TEST_P(ReceiveRingsTest, CountsWhatAFullRingDrops) {
  constexpr std::size_t sent_count = 200;
  for (std::size_t index = 0; index < sent_count; ++index) {
    send_payloads(*receiver_, {Bytes(1000)});
  }
  const std::size_t received_count = receive_payloads(ring_, 1).size();
  EXPECT_THAT(received_count, testing::AllOf(testing::Gt(90), testing::Lt(128)));
  EXPECT_EQ(drops_.get_count(DropReason::receive_buffer_full), sent_count - received_count);
}

TEST_P(ReceiveRingsTest, KeepsHalfOfTheRingForCommittedPackets) {
  Bytes payload = make_steered_payload(1000);
  payload[1] = steered_excess_flag;
  for (int count = 0; count < 200; ++count) send_payloads(*receiver_, {payload});
  payload[1] = 0;
  for (int count = 0; count < 40; ++count) send_payloads(*receiver_, {payload});

  const std::vector<Bytes> payloads = receive_payloads(ring_, 1);
  EXPECT_EQ(std::ranges::count(payloads, payload), 40);
  EXPECT_EQ(drops_.get_count(DropReason::above_fair_share), 240 - payloads.size());
}

TEST_P(ReceiveRingsTest, WakesASleepingThreadWhichThenSleepsAgain) {
  std::counting_semaphore<> arrivals(0);
  std::atomic<int> iteration_count = 0;
  const std::unique_ptr<PacketThread> thread = PacketThread::create().value();
  thread->add_input(ring_, [&](auto /*datagrams*/, TimePoint /*time*/) { arrivals.release(); });
  thread->start("reader", [&](TimePoint /*time*/) {
    ++iteration_count;
    return TimePoint::max();
  });
  for (int index = 0; index < 20; ++index) {
    std::this_thread::sleep_for(10ms);
    send_payloads(*receiver_, {make_payload(100, index)});
    ASSERT_TRUE(arrivals.try_acquire_for(30s));
  }
  EXPECT_LT(iteration_count, 200);
}

}  // namespace
}  // namespace ipsecgw
