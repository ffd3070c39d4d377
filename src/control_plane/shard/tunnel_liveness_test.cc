#include "control_plane/store/tunnel_liveness.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Its state therefore stays `up` until a rekey or a packet from the network finds the device dead.
TEST(TunnelLivenessTest, KnownIssueIdleTunnelWithDefaultFieldsIsNeverChecked) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_dpd_delay_seconds(proto::TunnelRecord()), 0U),
                          "get_dpd_delay_seconds");
}

}  // namespace
}  // namespace ipsecgw
