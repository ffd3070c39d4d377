#include "data_plane/packet_io/packet_thread.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <future>
#include <thread>

#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

bool wait_for_value(std::promise<void>& promise) {
  return promise.get_future().wait_for(10s) == std::future_status::ready;
}

TEST(PacketThreadTest, RunsEveryTaskInOrderBeforeItStops) {
  int next_index = 0;
  const auto thread = PacketThread::create().value();
  thread->start("test", [](TimePoint) { return TimePoint::max(); });
  for (int index = 0; index < 10'000; ++index) {
    thread->post_task([&next_index, index] { EXPECT_EQ(next_index++, index); });
  }
  thread->stop();

  EXPECT_EQ(next_index, 10'000);
}

TEST(PacketThreadTest, SleepsUntilTheDeadline) {
  const TimePoint deadline = Clock::now() + 20ms;
  int early_iteration_count = 0;
  std::promise<void> expiry;
  bool has_expired = false;
  const auto thread = PacketThread::create().value();
  thread->start("test", [&](TimePoint current_time) {
    if (current_time < deadline) {
      ++early_iteration_count;
      return deadline;
    }
    if (!std::exchange(has_expired, true)) expiry.set_value();
    return TimePoint::max();
  });

  ASSERT_TRUE(wait_for_value(expiry));
  EXPECT_LE(early_iteration_count, 1);
}

TEST(PacketThreadTest, LimitsWakeUpsToOnePerBatchInterval) {
  const TimePoint start_time = Clock::now();
  int iteration_count = 0;
  std::promise<void> completion;
  const auto thread = PacketThread::create(1ms).value();
  thread->start("test", [&](TimePoint current_time) {
    if (++iteration_count == 50) completion.set_value();
    return current_time;
  });

  ASSERT_TRUE(wait_for_value(completion));
  EXPECT_GE(Clock::now() - start_time, 30ms);
}

TEST(PacketThreadTest, DeferralOverridesAnEarlierDeadline) {
  const TimePoint start_time = Clock::now();
  int iteration_count = 0;
  std::promise<void> completion;
  const auto thread = PacketThread::create().value();
  thread->start("test", [&](TimePoint current_time) {
    if (++iteration_count == 1) thread->defer_next_iteration(50ms);
    if (iteration_count == 2) completion.set_value();
    return current_time;
  });

  ASSERT_TRUE(wait_for_value(completion));
  EXPECT_GE(Clock::now() - start_time, 50ms);
}

TEST(PacketThreadTest, PinsToAnExistingCoreOnly) {
  const int expected_core = sched_getcpu();
  const auto thread = PacketThread::create().value();
  thread->start("test", [](TimePoint) { return TimePoint::max(); });

  EXPECT_FALSE(thread->pin_to_core(max_core_index, "core"));
  ASSERT_TRUE(thread->pin_to_core(expected_core, "core"));
  cpu_set_t cores{};
  thread->post_task([&] { sched_getaffinity(0, sizeof(cores), &cores); });
  thread->stop();

  EXPECT_EQ(CPU_COUNT(&cores), 1);
  EXPECT_TRUE(CPU_ISSET(expected_core, &cores));
}

TEST(PacketThreadTest, ReadsABacklogFromAnInputThatATaskAdds) {
  DropCounters drops;
  const auto socket =
      UdpSocket::open({.local_endpoint = make_endpoint("127.0.0.1:0"), .receive_message_count = 1},
                      drops)
          .value();
  for (int count = 0; count < 200; ++count)
    socket->send_datagram(socket->get_local_endpoint(), Bytes{1});
  std::size_t received_count = 0;
  std::promise<void> completion;
  // One sleep per batch would exceed the timeout of wait_for_value().
  const auto thread = PacketThread::create(100ms).value();
  thread->start("test", [](TimePoint) { return TimePoint::max(); });

  thread->post_task([&] {
    thread->add_input(*socket, [&](auto datagrams, TimePoint) {
      received_count += datagrams.size();
      if (received_count == 200) completion.set_value();
    });
  });

  EXPECT_TRUE(wait_for_value(completion));
}

// Stalls before each read of socket.
struct StallingInput : DatagramInput {
  explicit StallingInput(UdpSocket& input) : socket(input) {}

  int get_descriptor() const override { return socket.get_descriptor(); }
  ReceivedBatch receive_batch() override {
    std::this_thread::sleep_for(100ms);
    read_time = Clock::now();
    return socket.receive_batch();
  }

  UdpSocket& socket;
  TimePoint read_time;
};

// A worker takes current_time less queue_delay as the arrival time, and queue_delay ends at the
// read.
TEST(PacketThreadTest, StallWithinAReadDoesNotBackdateItsBatch) {
  DropCounters drops;
  const auto socket =
      UdpSocket::open({.local_endpoint = make_endpoint("127.0.0.1:0")}, drops).value();
  socket->send_datagram(socket->get_local_endpoint(), Bytes{1});
  StallingInput input(*socket);
  double error_milliseconds = 0;
  std::promise<void> completion;
  const auto thread = PacketThread::create().value();
  thread->add_input(input, [&](auto /*datagrams*/, TimePoint current_time) {
    error_milliseconds = to_milliseconds(input.read_time - current_time);
    completion.set_value();
  });
  thread->start("test", [](TimePoint) { return TimePoint::max(); });

  ASSERT_TRUE(wait_for_value(completion));
  EXPECT_LE(error_milliseconds, 0);
}

}  // namespace
}  // namespace ipsecgw
