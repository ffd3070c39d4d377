#include "data_plane/frontend/frontend_calibration.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/link/link_port.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

TEST(FrontendCalibrationTest, MeasuresOneCost) {
  const auto model =
      calibrate_frontend(make_address("127.0.0.1"), default_link_mtu, /*cpu_share=*/1);
  ASSERT_TRUE(model) << model.error().to_string();
  ASSERT_EQ(model->costs_size(), 1);
  EXPECT_GT(model->costs(0).nanoseconds_per_packet(), 0);
}

}  // namespace
}  // namespace ipsecgw
