#include "data_plane/frontend/sibling_watchdog.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/testing/private_network.h"

namespace ipsecgw {
namespace {

TEST(SiblingWatchdogTest, ProbesAloneFollowASiblingThatBecomesHealthy) {
  const PrivateNetwork network;
  const Endpoint endpoint = Endpoint::parse("192.0.2.1:4500").value();
  SiblingWatchdog watchdog = SiblingWatchdog::open(endpoint, 300ms, {}).value();
  watchdog.probe_siblings();
  EXPECT_FALSE(watchdog.has_sibling());
  SiblingWatchdog sibling = SiblingWatchdog::open(endpoint, 300ms, {}).value();
  watchdog.probe_siblings();

  for (const bool is_healthy : {false, true, false}) {
    sibling.answer_probes(is_healthy);
    watchdog.probe_siblings();
    EXPECT_TRUE(watchdog.has_sibling());
    EXPECT_EQ(watchdog.has_healthy_sibling(), is_healthy);
  }
}

TEST(SiblingWatchdogTest, SiblingThatExitsAfterItsAnswerIsNotHealthy) {
  const PrivateNetwork network;
  const Endpoint endpoint = Endpoint::parse("192.0.2.1:4500").value();
  SiblingWatchdog watchdog = SiblingWatchdog::open(endpoint, 300ms, {}).value();
  {
    SiblingWatchdog sibling = SiblingWatchdog::open(endpoint, 300ms, {}).value();
    watchdog.probe_siblings();
    sibling.answer_probes(/*is_healthy=*/true);
  }

  watchdog.probe_siblings();

  EXPECT_FALSE(watchdog.has_healthy_sibling());
}

}  // namespace
}  // namespace ipsecgw
