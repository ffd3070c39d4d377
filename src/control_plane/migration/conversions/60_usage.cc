// Moves the closed hours and the open accounts of releases 0.3.0 and 0.4.0 into the usage log.
//
// A batch's ID is a hash of the key that its closed hour has, or would have got. So an entry has
// one ID in a store and in its backups, which are converted separately.
#include <absl/strings/str_split.h>

#include <algorithm>
#include <limits>
#include <set>

#include "control_plane/migration/conversions/usage_accounts.pb.h"
#include "control_plane/migration/migrated_records.h"
#include "control_plane/store/usage_log.h"
#include "shared/crypto/hash.h"

namespace ipsecgw::migration {
namespace {

// A record with this chunk, in the first hour, says that this hour is discarded.
constexpr std::uint32_t discard_marker_chunk = std::numeric_limits<std::uint32_t>::max();
// A record of the log ends with the batch that reaches this size.
constexpr std::size_t max_log_record_size = 64 * 1024;

struct ClosedHourKey {
  std::uint32_t hour = 0;
  std::uint32_t chunk = 0;
  std::uint32_t closed_hour_count = 0;

  auto operator<=>(const ClosedHourKey&) const = default;
};

using UsageBatches = std::map<ClosedHourKey, proto::UsageBatch>;

std::uint64_t compute_usage_hash(const std::string& text) {
  return read_big_endian<std::uint64_t>(
      crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(text)}).data());
}

void add_usage_batch(UsageBatches& batches, const ClosedHourKey& key,
                     const proto::UsageRows& rows) {
  if (rows.rows().empty()) return;
  // A key can repeat, if a restore has left the count of closed hours too low.
  ClosedHourKey free_key = key;
  while (batches.contains(free_key)) ++free_key.closed_hour_count;
  proto::UsageBatch& batch = batches[free_key];
  batch.set_id(compute_usage_hash(
      fmt::format("{}/{}/{}", free_key.hour, free_key.chunk, free_key.closed_hour_count)));
  batch.set_unix_hour(key.hour);
  batch.set_compressed_rows(compress_usage_rows(rows));
}

// Returns the first retained hour.
std::uint32_t convert_closed_hours(const MigratedRecords& records, UsageBatches& batches) {
  std::uint32_t first_hour = std::numeric_limits<std::uint32_t>::max();
  std::set<std::uint32_t> marked_hours;
  for (const auto& [text, stored] : records.read_table<ClosedHourRecord>("usage")) {
    const std::vector<std::string> parts = absl::StrSplit(text, '/');
    ClosedHourKey key;
    if (parts.size() != 3 || !parse_key(parts[0], key.hour) || !parse_key(parts[1], key.chunk) ||
        !parse_key(parts[2], key.closed_hour_count)) {
      continue;
    }
    first_hour = std::min(first_hour, key.hour);
    if (key.chunk == discard_marker_chunk) marked_hours.insert(key.hour);
    proto::UsageRows rows;
    std::size_t offset = 0;
    for (const std::size_t end_offset : stored.record.row_offsets()) {
      if (end_offset < offset || end_offset > stored.record.rows().size()) break;
      rows.add_rows()->ParseFromString(stored.record.rows().substr(offset, end_offset - offset));
      offset = end_offset;
    }
    add_usage_batch(batches, key, rows);
  }
  if (!marked_hours.contains(first_hour)) return 0;
  batches.erase(batches.begin(), batches.lower_bound({first_hour + 1}));
  return first_hour + 1;
}

// Returns zeros if the totals do not continue account, as after their damage.
proto::UsageCounters compute_open_usage(const UsageAccount& account,
                                        const proto::TrafficRecord& traffic) {
  proto::UsageCounters totals = account.final_totals();
  for (const proto::TunnelTraffic& tunnel : traffic.tunnels()) {
    if (!account.has_final_totals() && tunnel.tunnel_index() == account.tunnel_index() &&
        tunnel.tunnel_uid() == account.tunnel_uid()) {
      add_counters(totals, tunnel);
    }
  }
  const proto::UsageCounters& baseline = account.baseline().counters();
  if (totals.inbound_bytes() < baseline.inbound_bytes() ||
      totals.outbound_bytes() < baseline.outbound_bytes()) {
    return {};
  }
  const auto subtract = [](std::uint64_t total, std::uint64_t base) {
    return total - std::min(total, base);
  };
  proto::UsageCounters usage;
  usage.set_inbound_packets(subtract(totals.inbound_packets(), baseline.inbound_packets()));
  usage.set_inbound_bytes(totals.inbound_bytes() - baseline.inbound_bytes());
  usage.set_outbound_packets(subtract(totals.outbound_packets(), baseline.outbound_packets()));
  usage.set_outbound_bytes(totals.outbound_bytes() - baseline.outbound_bytes());
  return usage;
}

// Returns the first hour with an account, if there is one.
std::optional<std::uint32_t> convert_open_accounts(const MigratedRecords& records,
                                                   UsageBatches& batches) {
  auto traffic = records.read_table<proto::TrafficRecord>("traffic");
  std::set<std::pair<std::uint32_t, std::uint64_t>> converted_tunnels;
  std::map<ClosedHourKey, proto::UsageRows> open_rows;
  // An account among the changes supersedes the same one among the baselines.
  for (const std::string_view table : {"usage_changes", "usage_baselines"}) {
    for (const auto& [text, stored] : records.read_table<UsageAccountsRecord>(table)) {
      ClosedHourKey key{stored.record.unix_hour(), 0, stored.record.closed_hour_count() + 1};
      if (!parse_key(text, key.chunk)) continue;
      for (const UsageAccount& account : stored.record.accounts()) {
        if (!converted_tunnels.emplace(account.tunnel_index(), account.tunnel_uid()).second) {
          continue;
        }
        proto::UsageRows& rows = open_rows[key];
        proto::UsageRow row = account.baseline();
        *row.mutable_counters() = compute_open_usage(account, traffic[text].record);
        if (row.counters().inbound_packets() > 0 || row.counters().outbound_packets() > 0) {
          *rows.add_rows() = std::move(row);
        }
      }
    }
  }
  for (const auto& [key, rows] : open_rows) add_usage_batch(batches, key, rows);
  return open_rows.empty() ? std::nullopt : std::optional(open_rows.begin()->first.hour);
}

void write_usage_log(MigratedRecords& records, UsageBatches batches) {
  std::uint32_t number = 0;
  for (auto batch = batches.begin(); batch != batches.end();) {
    proto::UsageRecord record;
    std::size_t byte_count = 0;
    const std::uint32_t hour = batch->first.hour;
    for (; batch != batches.end() && batch->first.hour == hour && byte_count < max_log_record_size;
         ++batch) {
      byte_count += batch->second.ByteSizeLong();
      *record.add_batches() = std::move(batch->second);
    }
    const proto::UsageIndexRecord entry =
        make_usage_index_entry(compute_usage_hash(record.SerializeAsString()), record);
    records.put_record("usage_index", format_key(++number), entry);
    records.put_record(usage_record_table,
                       get_usage_record_key(number, entry.tag())
                           .substr(get_table_prefix(usage_record_table).size()),
                       record);
  }
}

}  // namespace

void convert_usage(MigratedRecords& records) {
  UsageBatches batches;
  proto::UsageStatusRecord status;
  status.set_first_retained_hour(convert_closed_hours(records, batches));
  const std::uint32_t last_closed_hour = batches.empty() ? 0 : batches.rbegin()->first.hour;
  status.set_first_open_hour(convert_open_accounts(records, batches).value_or(last_closed_hour));
  if (status.ByteSizeLong() > 0) records.put_record("usage_status", "", status);
  write_usage_log(records, std::move(batches));
  for (const std::string_view table : {"usage", "usage_baselines", "usage_changes"}) {
    records.erase_table(table);
  }
}

}  // namespace ipsecgw::migration
