#include "data_plane/rate_control/tenant_table.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(TenantTableTest, KnownIssuePartsExceedThePeakRateWithoutAScheduler) {
  constexpr double peak_rate = 20e6;
  constexpr double committed_rate = 16e6;
  constexpr int worker_count = 2;
  proto::WorkerShares shares;
  proto::TenantShare& share = *shares.add_tenants();
  share.set_tenant("acme");
  *share.mutable_committed() = to_proto(TwoWayRate{{committed_rate / worker_count}});
  *share.mutable_peak() = to_proto(TwoWayRate{{peak_rate / worker_count}});
  *share.mutable_totals()->mutable_committed() = to_proto(TwoWayRate{{committed_rate}});

  double total_rate = 0;
  for (TenantTable& table : std::array<TenantTable, worker_count>()) {
    table.set_shares(shares, TimePoint());
    table.expire_peak_rates(TimePoint(TenantTable::peak_lifetime));
    total_rate += table.get_tenant("acme")->peak_share.get_rate().value().inbound.bits_per_second;
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_LE(total_rate, peak_rate), "total_rate");
}

TEST(TenantTableTest, PartFollowsThePeriodOfAnExtraRateWithoutAScheduler) {
  proto::WorkerShares shares;
  proto::TenantShare& share = *shares.add_tenants();
  share.set_tenant("acme");
  share.mutable_committed();
  *share.mutable_peak() = to_proto(TwoWayRate{{4e6}});
  share.mutable_totals()->set_peak_bits_per_second(8e6);
  for (const auto& [delay, extra_rate] : {std::pair(10s, 24e6F), std::pair(20s, 0.F)}) {
    proto::TotalsChange& change = *share.mutable_totals()->add_changes();
    change.set_delay_milliseconds(delay / 1ms);
    *change.mutable_committed() = to_proto(TwoWayRate{{extra_rate}});
    change.set_peak_bits_per_second(8e6F + extra_rate);
  }
  TenantTable table;
  const TimePoint share_time(1h);
  table.set_shares(shares, share_time);
  const auto get_rate_after = [&](Duration share_age) {
    table.expire_peak_rates(share_time + share_age);
    return table.get_tenant("acme")->peak_share.get_rate().value().inbound.bits_per_second;
  };

  EXPECT_EQ(get_rate_after(9s), 4e6);
  EXPECT_EQ(get_rate_after(10s), 24e6);
  EXPECT_EQ(get_rate_after(19s), 24e6);
  EXPECT_EQ(get_rate_after(20s), 4e6);
}

}  // namespace
}  // namespace ipsecgw
