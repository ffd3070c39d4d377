#include <gmock/gmock.h>

#include "control_plane/migration/conversions/usage_accounts.pb.h"
#include "control_plane/migration/testing/legacy_store.h"
#include "control_plane/store/usage_log.h"

namespace ipsecgw::migration {
namespace {

class UsageConversionTest : public testing::Test {
 protected:
  static proto::UsageRow make_row(const std::string& name, std::uint64_t packet_count) {
    proto::UsageRow row;
    row.set_tenant("acme");
    row.set_name(name);
    row.mutable_counters()->set_inbound_packets(packet_count);
    row.mutable_counters()->set_inbound_bytes(100 * packet_count);
    return row;
  }

  static UsageAccount make_account(TunnelIndex index, const std::string& name,
                                   std::uint64_t baseline_count) {
    UsageAccount account;
    account.set_tunnel_index(index);
    account.set_tunnel_uid(index);
    *account.mutable_baseline() = make_row(name, baseline_count);
    return account;
  }

  static void put_closed_hour(LegacyStore& store, const std::string& key,
                              const std::vector<proto::UsageRow>& rows) {
    ClosedHourRecord record;
    for (const proto::UsageRow& row : rows) {
      row.AppendToString(record.mutable_rows());
      record.add_row_offsets(static_cast<std::uint32_t>(record.rows().size()));
    }
    store.put_legacy_record("usage", key, record);
  }

  void put_accounts(std::string_view table, const std::vector<UsageAccount>& accounts) {
    UsageAccountsRecord record;
    record.set_unix_hour(12);
    record.set_closed_hour_count(2);
    record.mutable_accounts()->Add(accounts.begin(), accounts.end());
    store_.put_legacy_record(table, "0", record);
  }

  void put_totals(const std::map<TunnelIndex, std::uint64_t>& packet_counts) {
    proto::TrafficRecord record;
    for (const auto& [index, packet_count] : packet_counts) {
      proto::TunnelTraffic& totals = *record.add_tunnels();
      totals.set_tunnel_index(index);
      totals.set_tunnel_uid(index);
      totals.set_inbound_packets(packet_count);
      totals.set_inbound_bytes(100 * packet_count);
    }
    store_.put_legacy_record("traffic", "0", record);
  }

  // Migrates store, and returns its batches in the order of the log.
  static std::vector<proto::UsageBatch> migrate_batches(LegacyStore& store) {
    EXPECT_TRUE(store.run_migration());
    const auto index = store.read_table<proto::UsageIndexRecord>("usage_index");
    std::vector<proto::UsageBatch> batches;
    for (std::uint32_t number = 1; number <= index.size(); ++number) {
      const proto::UsageIndexRecord& entry = index.at(format_key(number));
      const std::string key = get_usage_record_key(number, entry.tag());
      proto::UsageRecord record;
      EXPECT_EQ(decode_record(key, store.entries.at(key).value.value(), record),
                RecordStatus::intact);
      EXPECT_THAT(entry.unix_hours(), testing::ElementsAre(record.batches(0).unix_hour()));
      batches.insert(batches.end(), record.batches().begin(), record.batches().end());
    }
    return batches;
  }

  // Each is "HOUR TUNNEL INBOUND_PACKETS INBOUND_BYTES".
  std::vector<std::string> migrate_rows() {
    std::vector<std::string> summaries;
    for (const proto::UsageBatch& batch : migrate_batches(store_)) {
      const proto::UsageRows rows = decompress_usage_rows(batch).value();
      for (const proto::UsageRow& row : rows.rows()) {
        summaries.push_back(fmt::format("{} {} {} {}", batch.unix_hour(), row.name(),
                                        row.counters().inbound_packets(),
                                        row.counters().inbound_bytes()));
      }
    }
    return summaries;
  }

  proto::UsageStatusRecord read_status() {
    return store_.read_table<proto::UsageStatusRecord>("usage_status").at("");
  }

  LegacyStore store_;
};

TEST_F(UsageConversionTest, KeepsClosedHoursAndOpenAccounts) {
  put_closed_hour(store_, "10/0/2", {make_row("office", 7), make_row("shop", 8)});
  put_closed_hour(store_, "9/0/1", {make_row("office", 3)});
  put_closed_hour(store_, "9/5/1", {make_row("branch", 4)});
  put_totals({{1, 15}, {2, 8}, {4, 1}, {5, 2}});
  put_accounts("usage_baselines", {make_account(1, "office", 10), make_account(2, "shop", 8),
                                   make_account(3, "deleted", 20), make_account(5, "damaged", 9)});
  UsageAccount ended_account = make_account(3, "deleted", 20);
  *ended_account.mutable_final_totals() = make_row("", 26).counters();
  put_accounts("usage_changes", {ended_account, make_account(4, "new", 0)});

  EXPECT_THAT(
      migrate_rows(),
      testing::ElementsAre("9 office 3 300", "9 branch 4 400", "10 office 7 700", "10 shop 8 800",
                           "12 deleted 6 600", "12 new 1 100", "12 office 5 500"));
  EXPECT_EQ(read_status().first_open_hour(), 12);
  EXPECT_EQ(read_status().first_retained_hour(), 0);
  EXPECT_EQ(store_.read_table<proto::TrafficRecord>("traffic").at("0").tunnels_size(), 4);
  for (const std::string_view table : {"usage", "usage_baselines", "usage_changes"}) {
    EXPECT_THAT(store_.read_prefix(get_table_prefix(table)).value(), testing::IsEmpty());
  }
}

TEST_F(UsageConversionTest, OmitsTheRestOfADiscardedHour) {
  put_closed_hour(store_, "9/5/1", {make_row("branch", 4)});
  put_closed_hour(store_, "9/4294967295/0", {});
  put_closed_hour(store_, "10/0/2", {make_row("office", 7)});

  EXPECT_THAT(migrate_rows(), testing::ElementsAre("10 office 7 700"));
  EXPECT_EQ(read_status().first_retained_hour(), 10);
}

TEST_F(UsageConversionTest, HourThatWasOpenInABackupHasTheIdOfItsClosedRecord) {
  put_totals({{1, 15}});
  put_accounts("usage_baselines", {make_account(1, "office", 10)});
  LegacyStore later_store;
  put_closed_hour(later_store, "12/0/3", {make_row("office", 9)});

  EXPECT_EQ(migrate_batches(store_).at(0).id(), migrate_batches(later_store).at(0).id());
}

}  // namespace
}  // namespace ipsecgw::migration
