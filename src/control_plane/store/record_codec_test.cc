#include "control_plane/store/record_codec.h"

#include <gtest/gtest.h>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {
namespace {

constexpr std::string_view store_key = "ipsecgw/placements/7";

proto::PlacementRecord make_placement(std::uint64_t epoch) {
  proto::PlacementRecord placement;
  placement.set_epoch(epoch);
  placement.add_predecessors()->set_epoch(3);
  placement.set_is_active(true);
  return placement;
}

RecordStatus get_status(std::string_view value, std::string_view key = store_key) {
  proto::PlacementRecord placement;
  return decode_record(key, value, placement);
}

void expect_decoded_record(std::string_view value, const proto::PlacementRecord& expected) {
  proto::PlacementRecord placement;
  ASSERT_EQ(decode_record(store_key, value, placement), RecordStatus::intact);
  EXPECT_EQ(placement.SerializeAsString(), expected.SerializeAsString());
}

TEST(RecordCodecTest, DecodesWhatItEncodes) {
  for (const auto& placement : {make_placement(5), proto::PlacementRecord()}) {
    expect_decoded_record(encode_record(store_key, placement), placement);
    EXPECT_FALSE(has_invalid_checksum(store_key, encode_record(store_key, placement)));
  }
}

TEST(RecordCodecTest, ValueWithoutAChecksumIsDamaged) {
  EXPECT_EQ(get_status('\1' + make_placement(5).SerializeAsString()), RecordStatus::damaged);

  proto::TrafficRecord totals;
  totals.add_tunnels()->set_inbound_packets(1);
  const std::string truncated_value = encode_record(store_key, totals).substr(0, 1);
  EXPECT_EQ(decode_record(store_key, truncated_value, totals), RecordStatus::damaged);
  EXPECT_EQ(decode_record(store_key, "\1", totals), RecordStatus::damaged);
}

TEST(RecordCodecTest, DetectsEveryChangeOfOneByte) {
  const std::string value = encode_record(store_key, make_placement(5));
  for (std::size_t index = 0; index < value.size(); ++index) {
    for (int mask = 1; mask < 256; ++mask) {
      std::string changed_value = value;
      changed_value[index] = static_cast<char>(value[index] ^ mask);
      ASSERT_EQ(get_status(changed_value), RecordStatus::damaged) << index << " " << mask;
      ASSERT_TRUE(has_invalid_checksum(store_key, changed_value)) << index << " " << mask;
    }
  }
}

TEST(RecordCodecTest, DetectsEveryTruncation) {
  const std::string value = encode_record(store_key, make_placement(5));
  for (std::size_t size = 0; size < value.size(); ++size) {
    EXPECT_EQ(get_status(value.substr(0, size)), RecordStatus::damaged) << size;
  }
}

TEST(RecordCodecTest, DetectsTheValueOfAnotherKey) {
  for (const auto& placement : {make_placement(5), proto::PlacementRecord()}) {
    EXPECT_EQ(get_status(encode_record(store_key, placement), "ipsecgw/placements/8"),
              RecordStatus::damaged);
  }
}

TEST(RecordCodecTest, ChangeOfARecordKeepsTheFieldsOfALaterRelease) {
  const std::string later_field = "\xf8\x7f\x01";  // The number 2047, with the value 1.
  const std::string value =
      encode_serialized_record(store_key, make_placement(5).SerializeAsString() + later_field);
  proto::PlacementRecord placement;
  ASSERT_EQ(decode_record(store_key, value, placement), RecordStatus::intact);

  placement.set_epoch(6);

  EXPECT_TRUE(encode_record(store_key, placement).ends_with(later_field));
}

TEST(RecordCodecTest, LaterFormatIsNoDamage) {
  const std::string value = encode_serialized_record(store_key, "\xff", store_format + 1);
  EXPECT_EQ(get_status(value), RecordStatus::later_format);
  EXPECT_FALSE(has_invalid_checksum(store_key, value));
}

}  // namespace
}  // namespace ipsecgw
