#include "data_plane/node/packet_path/packet_buffer.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(PacketBufferTest, KeepsPayloadsAcrossChunksAndAfterReuse) {
  PacketBuffer buffer;
  // Each later size exceeds the first chunks of the earlier one.
  for (const std::size_t payload_size : {40, 1'400, 65'500}) {
    std::vector<Bytes> expected_payloads;
    for (std::uint8_t value = 0; value < 100; ++value) {
      std::ranges::copy(expected_payloads.emplace_back(payload_size, value),
                        buffer.reserve_packet(payload_size + 100).begin());
      buffer.commit_packet(payload_size);
    }
    std::vector<Bytes> payloads;
    for (const auto& [payload] : buffer.get_packets()) {
      payloads.emplace_back(payload.begin(), payload.end());
    }
    EXPECT_EQ(payloads, expected_payloads);
    buffer.clear_packets();
    EXPECT_EQ(buffer.get_byte_count(), 0);
  }
}

}  // namespace
}  // namespace ipsecgw
