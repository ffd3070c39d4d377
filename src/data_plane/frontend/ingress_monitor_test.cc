#include "data_plane/frontend/ingress_monitor.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(IngressMonitorTest, ReportsLossOnlyAfterSendingWithoutReceiving) {
  IngressMonitor monitor(/*timeout=*/1s);
  monitor.record_interval(true, 5, TimePoint{});
  monitor.record_interval(false, 5, TimePoint{1s});
  EXPECT_FALSE(monitor.has_lost_ingress(TimePoint{9s}));

  monitor.record_interval(false, 6, TimePoint{10s});
  monitor.record_interval(false, 7, TimePoint{10500ms});
  EXPECT_FALSE(monitor.has_lost_ingress(TimePoint{10999ms}));
  EXPECT_TRUE(monitor.has_lost_ingress(TimePoint{11s}));
  monitor.record_interval(false, 7, TimePoint{20s});
  EXPECT_TRUE(monitor.has_lost_ingress(TimePoint{20s}));

  monitor.record_interval(true, 7, TimePoint{21s});
  EXPECT_FALSE(monitor.has_lost_ingress(TimePoint{21s}));
}

}  // namespace
}  // namespace ipsecgw
