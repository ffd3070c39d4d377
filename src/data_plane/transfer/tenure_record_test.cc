#include "data_plane/transfer/tenure_record.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

constexpr TenureId first_tenure = 1;
constexpr TenureId heir_tenure = 9;

TenureRecord make_record(TenureId successor, TenureId lineage,
                         const std::map<SaId, esp::SequenceNumber>& next_numbers) {
  TenureRecord record{.successor = successor, .lineage = lineage};
  for (const auto& [sa_id, number] : next_numbers) {
    record.sas[sa_id].counters.next_outbound_number = number;
  }
  return record;
}

TEST(InheritLineageTest, RefusesARecordThatNamesAnotherSuccessor) {
  const std::map<TenureId, TenureRecord> records{{1, make_record(2, first_tenure, {{7, 10}})}};
  EXPECT_FALSE(inherit_lineage(records, first_tenure, heir_tenure).has_value());
  EXPECT_TRUE(inherit_lineage(records, first_tenure, 2).has_value());
}

TEST(InheritLineageTest, MergesTheIncompleteRecordsOnThePath) {
  const std::map<TenureId, TenureRecord> records{
      {1, make_record(2, first_tenure, {{7, 10}, {8, 10}})},
      {2, make_record(heir_tenure, 0, {{7, 20}})}};
  const TenureRecord merged = inherit_lineage(records, first_tenure, heir_tenure).value();
  EXPECT_EQ(merged.sas.at(7).counters.next_outbound_number, 20);
  EXPECT_EQ(merged.sas.at(8).counters.next_outbound_number, 10);
}

TEST(InheritLineageTest, IgnoresWhatPrecedesTheLatestCompleteRecord) {
  const std::map<TenureId, TenureRecord> records{
      {1, make_record(2, first_tenure, {{7, 10}})},
      {2, make_record(heir_tenure, first_tenure, {{8, 20}})}};
  EXPECT_THAT(inherit_lineage(records, first_tenure, heir_tenure).value().sas,
              testing::ElementsAre(testing::Key(8)));
}

TEST(InheritLineageTest, RefusesAnIncompleteRecordAloneAndACycle) {
  EXPECT_FALSE(
      inherit_lineage({{1, make_record(heir_tenure, 0, {{7, 10}})}}, 0, heir_tenure).has_value());
  EXPECT_FALSE(inherit_lineage({{1, make_record(2, first_tenure, {})}, {2, make_record(2, 0, {})}},
                               first_tenure, heir_tenure)
                   .has_value());
}

}  // namespace
}  // namespace ipsecgw
