#include "data_plane/steering/path_mtu_log.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<Spi> take_spis(PathMtuLog& log, std::uint64_t worker) {
  const Bytes payload = log.take_unsent_reports(LinkMemberId{worker});
  ByteSpan input = payload;
  std::vector<Spi> spis;
  while (const auto report = read_path_mtu_report(input)) spis.push_back(report->outbound_spi);
  return spis;
}

TEST(PathMtuLogTest, GivesEachWorkerEachReportOnceUntilItExpires) {
  PathMtuLog log;
  for (const Spi spi : {1, 1, 2}) log.add_report({.outbound_spi = spi, .mtu = 1400}, TimePoint());
  EXPECT_THAT(take_spis(log, 1), ElementsAre(1, 2));
  EXPECT_THAT(take_spis(log, 1), IsEmpty());
  EXPECT_THAT(take_spis(log, 2), ElementsAre(1, 2));
  log.expire_reports(TimePoint() + path_mtu_report_lifetime);
  EXPECT_THAT(take_spis(log, 3), IsEmpty());
}

TEST(PathMtuLogTest, BoundsTheLogAndEachResponse) {
  PathMtuLog log;
  for (Spi spi = 1; spi <= PathMtuLog::max_report_count + 5; ++spi) {
    log.add_report({.outbound_spi = spi, .mtu = 1400}, TimePoint());
  }
  const std::vector<Spi> spis = take_spis(log, 1);
  ASSERT_EQ(spis.size(), PathMtuLog::max_reports_per_response);
  EXPECT_EQ(spis.front(), 6);
}

}  // namespace
}  // namespace ipsecgw
