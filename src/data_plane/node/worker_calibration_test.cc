#include "data_plane/node/worker_calibration.h"

#include <gtest/gtest.h>

#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/packet_io/testing/private_network.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using WorkerCalibrationTest = testing::TestWithParam<DataPath>;
INSTANTIATE_TEST_SUITE_P(, WorkerCalibrationTest,
                         testing::Values(DataPath::relay, DataPath::direct, DataPath::dpdk));

TEST_P(WorkerCalibrationTest, MeasuresEveryCipherWithinCpuShare) {
  const PrivateNetwork network;
  const auto model =
      calibrate_worker(make_address("127.0.0.1"), default_link_mtu, /*cpu_share=*/0.2, GetParam());
  ASSERT_TRUE(model) << model.error().to_string();
  EXPECT_GT(model->cpu_share(), 0);
  EXPECT_LT(model->cpu_share(), 0.2);
  EXPECT_EQ(model->costs_size(), proto::EspCipher_descriptor()->value_count() - 1);
  for (const proto::CipherCost& cost : model->costs()) {
    EXPECT_NE(cost.cipher(), proto::ESP_CIPHER_UNSPECIFIED);
    EXPECT_GT(cost.nanoseconds_per_packet(), 0);
  }
}

}  // namespace
}  // namespace ipsecgw
