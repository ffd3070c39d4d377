#include "data_plane/steering/ike_queue.h"

#include <gtest/gtest.h>

#include "data_plane/steering/testing/steering_messages.h"

namespace ipsecgw {
namespace {

// Adds a copy of message every interval, and returns the number accepted before the first refusal.
std::int64_t fill_queue(IkeQueue& queue, Bytes message, Duration interval) {
  std::int64_t count = 0;
  while (count <= IkeQueue::max_unit_count &&
         queue.add_datagram({.payload = message}, false, TimePoint(1h + count * interval))) {
    ++count;
  }
  return count;
}

TEST(IkeQueueTest, AcceptsMessagesOfEstablishedSasDuringAFloodOfSaInit) {
  IkeQueue queue;
  const std::int64_t burst_count =
      IkeQueue::burst_unit_count + SourceRateLimiter::source_burst_size;

  EXPECT_EQ(fill_queue(queue, make_ike_header(1, 0), 0s), burst_count);
  EXPECT_EQ(fill_queue(queue, make_ike_header(1, 2), 0s), burst_count);
}

TEST(IkeQueueTest, AcceptsFiftyPeersBehindOneAddressDuringAFloodFromAnotherSite) {
  for (const std::uint64_t responder_spi : {0, 2}) {
    IkeQueue queue;
    Bytes message = make_ike_header(1, responder_spi);
    TimePoint time(1h);
    const auto add_message = [&](const std::string& source) {
      std::ignore = queue.take_datagrams();
      return queue
          .add_datagram({.source = Endpoint::parse(source).value(), .payload = message},
                        /*is_nat_t_port=*/false, time)
          .has_value();
    };
    int accepted_count = 0;
    for (int index = 0; index < 60'000; ++index) {
      time += 1us;
      accepted_count += add_message(fmt::format("[2001:db8:1:{:x}::1]:500", index)) ? 1 : 0;
    }
    EXPECT_LT(accepted_count, 6'200);  // The bursts, and 60 ms of the higher rate.

    for (int port = 1; port <= 50; ++port) {
      EXPECT_TRUE(add_message(fmt::format("203.0.113.1:{}", port)));
    }
  }
}

TEST(IkeQueueTest, NewDeviceLosesNoRequestInASpoofedFloodOfAnySize) {
  for (const std::size_t flood_size : {1400, 8000}) {
    IkeQueue queue;
    Bytes request = make_ike_header(1, 0);
    request.resize(1400);
    Bytes flood_request = request;
    flood_request.resize(flood_size);
    int lost_count = 0;
    for (int index = 0; index < 28'000; ++index) {
      const bool is_device = index % 101 == 0;
      const Endpoint source =
          make_endpoint(fmt::format("100.64.{}.{}:1", index / 256, index % 256));
      const auto status =
          queue.add_datagram({.source = source, .payload = is_device ? request : flood_request},
                             /*is_nat_t_port=*/false, TimePoint(1h + index * 70us));
      if (is_device && !status) ++lost_count;
      std::ignore = queue.take_datagrams();
    }
    EXPECT_EQ(lost_count, 0) << "flood_size=" << flood_size;
  }
}

TEST(IkeQueueTest, BoundsItsBytesWhileNothingIsTaken) {
  IkeQueue queue;
  Bytes message(16 * IkeQueue::unit_size, 1);

  EXPECT_EQ(fill_queue(queue, message, 1s), IkeQueue::max_unit_count / 16);
  EXPECT_EQ(std::ssize(queue.take_datagrams()), IkeQueue::max_unit_count / 16);
  EXPECT_TRUE(queue.add_datagram({.payload = message}, false, TimePoint(2h)));
}

TEST(IkeQueueBatchTest, DelaysMessagesOnlyAfterABurstAndForOneIntervalAtMost) {
  IkeQueue queue;
  Bytes payload(100, 1);
  const TimePoint time(1h);
  EXPECT_EQ(queue.get_relay_time(), TimePoint::max());
  for (int count = 0; count < IkeQueue::burst_batch_count; ++count) {
    ASSERT_TRUE(queue.add_datagram({.payload = payload}, /*is_nat_t_port=*/false, time));
    EXPECT_LE(queue.get_relay_time(), time);
    EXPECT_EQ(queue.take_datagrams().size(), 1U);
  }
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(queue.add_datagram({.payload = payload}, /*is_nat_t_port=*/false, time));
    EXPECT_EQ(queue.get_relay_time(), time + IkeQueue::batch_interval);
  }
}

}  // namespace
}  // namespace ipsecgw
