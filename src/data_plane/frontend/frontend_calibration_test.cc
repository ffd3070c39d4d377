#include "data_plane/frontend/frontend_calibration.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/testing/private_network.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

TEST(FrontendCalibrationTest, MeasuresOneCost) {
  const auto model = calibrate_frontend({.address = make_address("127.0.0.1")}, /*cpu_share=*/1);
  ASSERT_TRUE(model) << model.error().to_string();
  ASSERT_EQ(model->costs_size(), 1);
  EXPECT_GT(model->costs(0).nanoseconds_per_packet(), 0);
}

TEST(FrontendCalibrationTest, DirectPathHasOneCoreForEachReceiveQueue) {
  const PrivateNetwork network;
  PrivateNetwork::run_commands("ip link add outside0 numrxqueues 1 type veth");
  const auto model = calibrate_frontend({.address = make_address("127.0.0.1"),
                                         .data_path = DataPath::direct,
                                         .edge = {.interface_names = {{{"outside0"}, {"lo"}}}}},
                                        /*cpu_share=*/0.5);
  ASSERT_TRUE(model) << model.error().to_string();
  EXPECT_EQ(model->cpu_share(), 1);
  EXPECT_GT(model->costs(0).nanoseconds_per_packet(), 0);
}

}  // namespace
}  // namespace ipsecgw
