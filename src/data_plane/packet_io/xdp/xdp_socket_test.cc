#include "data_plane/packet_io/xdp/xdp_socket.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(XdpSocketTest, PermitsZeroCopyOnlyIfEveryFrameFitsAChunk) {
  EXPECT_TRUE(permits_zero_copy(1500));
  EXPECT_FALSE(permits_zero_copy(XdpSocket::max_frame_size - 13));
  EXPECT_FALSE(permits_zero_copy(9000));
}

}  // namespace
}  // namespace ipsecgw
