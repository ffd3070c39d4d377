#include "control_plane/store/record_codec.h"

#include <gtest/gtest-spi.h>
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

TEST(RecordCodecTest, DecodesValuesWithAndWithoutChecksum) {
  for (const auto& placement : {make_placement(5), proto::PlacementRecord()}) {
    expect_decoded_record(encode_record(store_key, placement), placement);
  }
  expect_decoded_record('\1' + make_placement(5).SerializeAsString(), make_placement(5));
}

TEST(RecordCodecTest, AcceptsTheVersionAloneOnlyForTypesThatThePreviousReleaseStoresEmpty) {
  const auto decode_version = [](auto record) { return decode_record(store_key, "\1", record); };
  EXPECT_EQ(decode_version(proto::AssignmentRecord()), RecordStatus::intact);
  EXPECT_EQ(decode_version(proto::PoolLoadRecord()), RecordStatus::intact);
  EXPECT_EQ(decode_version(proto::TrafficRecord()), RecordStatus::intact);
  EXPECT_EQ(decode_version(proto::TenantRecord()), RecordStatus::damaged);
  EXPECT_EQ(decode_version(proto::SealedLedgerRecord()), RecordStatus::damaged);
}

TEST(RecordCodecTest, KnownIssueDetectsDamageThatThePreviousReleaseCouldHaveWritten) {
  std::string changed_value = '\1' + make_placement(5).SerializeAsString();
  changed_value[changed_value.find('\5')] = '\4';
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(changed_value), RecordStatus::damaged), "damaged");

  proto::TrafficRecord totals;
  totals.add_tunnels()->set_inbound_packets(1);
  const std::string truncated_value = encode_record(store_key, totals).substr(0, 1);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(decode_record(store_key, truncated_value, totals), RecordStatus::damaged),
      "damaged");
}

TEST(RecordCodecTest, DetectsEveryChangeOfOneByte) {
  const std::string value = encode_record(store_key, make_placement(5));
  for (std::size_t index = 0; index < value.size(); ++index) {
    for (int mask = 1; mask < 256; ++mask) {
      std::string changed_value = value;
      changed_value[index] = static_cast<char>(value[index] ^ mask);
      ASSERT_EQ(get_status(changed_value), RecordStatus::damaged) << index << " " << mask;
    }
  }
}

TEST(RecordCodecTest, PreviousReleaseCannotReadAFailureThatActivatesStandbys) {
  for (const bool activates_standbys : {false, true}) {
    proto::NodeRecord node;
    node.set_activates_standbys(activates_standbys);
    const std::string value = encode_record(store_key, node);
    EXPECT_EQ(value.front(), activates_standbys ? 2 : 1);
    node.Clear();
    ASSERT_EQ(decode_record(store_key, value, node), RecordStatus::intact);
    EXPECT_EQ(node.activates_standbys(), activates_standbys);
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

TEST(RecordCodecTest, AcceptsARewriteThatPreservedTheChecksumAsAnUnknownField) {
  proto::PlacementRecord placement;
  ASSERT_TRUE(placement.ParseFromString(encode_record(store_key, make_placement(5)).substr(1)));
  EXPECT_EQ(placement.epoch(), 5);

  placement.set_epoch(6);
  expect_decoded_record('\1' + placement.SerializeAsString(), make_placement(6));

  placement.clear_epoch();
  placement.clear_predecessors();
  placement.clear_is_active();
  expect_decoded_record('\1' + placement.SerializeAsString(), {});
}

}  // namespace
}  // namespace ipsecgw
