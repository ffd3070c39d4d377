#include "checker/stall_log.h"

#include <gtest/gtest.h>

namespace ipsecgw::checker {
namespace {

// The packet takes 100 ms. The stalls are of one CPU, and relative to the packet's send_time.
Duration get_remaining_delay(std::initializer_list<std::pair<Duration, Duration>> stalls) {
  PacketRecord packet{.send_time = TimePoint(10s), .added_delay = 100ms, .is_delivered = true};
  StallLog log;
  for (const auto& [begin, end] : stalls) {
    log.add_stall(/*cpu_index=*/0, {packet.send_time + begin, packet.send_time + end});
  }
  log.subtract_from_delay(packet);
  return packet.added_delay;
}

TEST(StallLogTest, SubtractsStallButNotItsBacklog) {
  EXPECT_EQ(get_remaining_delay({{-20ms, 60ms}}), 40ms);
  EXPECT_EQ(get_remaining_delay({{40ms, 70ms}}), 70ms);
}

TEST(StallLogTest, SubtractsConsecutiveStalls) {
  EXPECT_EQ(get_remaining_delay({{10ms, 50ms}, {55ms, 99ms}}), 16ms);
}

TEST(StallLogTest, IgnoresStallDuringWhichPacketArrived) {
  EXPECT_EQ(get_remaining_delay({{-20ms, 101ms}}), 100ms);
  EXPECT_EQ(get_remaining_delay({{-20ms, 100'100us}}), 0ms);
}

TEST(StallLogTest, IgnoresStallsAfterWhichPacketKeptWaiting) {
  EXPECT_EQ(get_remaining_delay({{40ms, 69ms}}), 100ms);
  EXPECT_EQ(get_remaining_delay({{10ms, 20ms}, {40ms, 50ms}, {90ms, 99ms}}), 91ms);
}

}  // namespace
}  // namespace ipsecgw::checker
