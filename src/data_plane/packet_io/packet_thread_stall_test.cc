#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "data_plane/packet_io/packet_thread.h"
#include "data_plane/packet_io/udp_socket.h"

namespace ipsecgw {
namespace {

TEST(PacketThreadStallTest, DiscardsWhatWasQueuedDuringAStall) {
  constexpr Duration stall_timeout = 300ms;
  DropCounters drops;
  const UdpSocketOptions options{.local_endpoint = {IpAddress::parse("127.0.0.1").value()}};
  const auto socket = UdpSocket::open(options, drops).value();
  const auto send_datagram = [&](std::string_view text) {
    const OutgoingDatagram datagram{.destination = socket->get_local_endpoint(),
                                    .payload = as_byte_span(text)};
    socket->send_batch({&datagram, 1});
  };
  std::promise<std::size_t> first_size;
  bool has_stalled = false;
  bool has_received = false;
  const auto thread = PacketThread::create(200us).value();
  thread->discard_input_after_stall(stall_timeout, drops);
  thread->add_input(*socket, [&](auto datagrams, TimePoint) {
    if (!std::exchange(has_received, true)) first_size.set_value(datagrams[0].payload.size());
  });
  auto result = first_size.get_future();
  thread->start("stalling", [&](TimePoint current_time) {
    send_datagram(has_stalled ? "current" : "old");
    if (!std::exchange(has_stalled, true)) std::this_thread::sleep_for(stall_timeout);
    return current_time + 10ms;
  });

  ASSERT_EQ(result.wait_for(30s), std::future_status::ready);
  thread->stop();
  EXPECT_EQ(result.get(), std::string_view("current").size());
  EXPECT_GE(drops.get_count(DropReason::thread_stalled), 1U);
}

// Otherwise its sleep would count as a stall, and it would discard the datagram that ends it.
TEST(PacketThreadStallTest, IdleThreadMakesProgressBeforeADistantDeadline) {
  constexpr int expected_iteration_count = 10;
  DropCounters drops;
  std::promise<void> last_iteration;
  int iteration_count = 0;
  const auto thread = PacketThread::create(200us).value();
  thread->discard_input_after_stall(20ms, drops);
  const auto result = last_iteration.get_future();

  thread->start("idle", [&](TimePoint current_time) {
    if (++iteration_count == expected_iteration_count) last_iteration.set_value();
    return current_time + 1h;
  });

  EXPECT_EQ(result.wait_for(30s), std::future_status::ready);
}

}  // namespace
}  // namespace ipsecgw
