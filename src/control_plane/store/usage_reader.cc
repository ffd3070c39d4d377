#include "control_plane/store/usage_reader.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>

namespace ipsecgw {
namespace {

bool has_account(const proto::UsageAccountsRecord& record, const proto::UsageAccount& account) {
  const auto [first, last] =
      std::equal_range(record.accounts().begin(), record.accounts().end(), account,
                       [](const auto& left, const auto& right) {
                         return get_row_name(left.baseline()) < get_row_name(right.baseline());
                       });
  return std::any_of(first, last, [&](const proto::UsageAccount& other) {
    return other.tunnel_uid() == account.tunnel_uid();
  });
}

void visit_open_accounts(const ClusterState& state, const auto& visitor) {
  for (const auto* table : {&state.usage_baselines, &state.usage_changes}) {
    for (const auto& [chunk_key, entry] : table->get_entries()) {
      if (!entry.record.accounts().empty()) visitor(chunk_key, entry.record);
    }
  }
}

}  // namespace

std::optional<UnixHour> find_usage_hour(const ClusterState& state, UnixHour first_hour) {
  std::optional<UnixHour> hour;
  const auto closed_record = state.usage.get_entries().lower_bound({first_hour});
  if (closed_record != state.usage.get_entries().end()) hour = closed_record->first.unix_hour;
  visit_open_accounts(state, [&](std::uint32_t /*key*/, const proto::UsageAccountsRecord& record) {
    if (record.unix_hour() >= first_hour && (!hour || record.unix_hour() < *hour)) {
      hour = record.unix_hour();
    }
  });
  return hour;
}

UsageReader::UsageReader(const ClusterState& state, UnixHour hour,
                         const QualifiedName& first_name) {
  const auto& closed_records = state.usage.get_entries();
  for (auto entry = closed_records.lower_bound({hour});
       entry != closed_records.end() && entry->first.unix_hour == hour; ++entry) {
    const proto::UsageRecord& record = entry->second.record;
    seek_cursor({std::bind_front(read_usage_row, std::cref(record)), record.row_offsets_size()},
                first_name);
  }
  // An account among the changes supersedes the same one among the baselines.
  visit_open_accounts(state, [&](std::uint32_t key, const proto::UsageAccountsRecord& record) {
    if (record.unix_hour() != hour) return;
    has_open_accounts_ = true;
    const proto::UsageAccountsRecord* changes = state.usage_changes.find_record(key);
    const auto read_row = [&state, &record, changes](int row_index) {
      const proto::UsageAccount& account = record.accounts(row_index);
      if (changes != nullptr && changes != &record && has_account(*changes, account)) {
        return make_usage_row(account, {});
      }
      return make_usage_row(account,
                            find_account_totals(state, account).value_or(proto::UsageCounters()));
    };
    seek_cursor({read_row, record.accounts_size()}, first_name);
  });
}

const QualifiedName* UsageReader::get_next_name() const {
  return cursors_.empty() ? nullptr : &cursors_.begin()->first;
}

proto::UsageRow UsageReader::take_row() {
  Cursor cursor = std::move(cursors_.extract(cursors_.begin()).mapped());
  proto::UsageRow row = std::exchange(cursor.row, {});
  advance_cursor(std::move(cursor));
  return row;
}

void UsageReader::seek_cursor(Cursor cursor, const QualifiedName& first_name) {
  cursor.next_row_index = *std::partition_point(
      boost::make_counting_iterator(0), boost::make_counting_iterator(cursor.row_count),
      [&](int row_index) { return get_row_name(cursor.read_row(row_index)) < first_name; });
  advance_cursor(std::move(cursor));
}

void UsageReader::advance_cursor(Cursor cursor) {
  while (cursor.next_row_index < cursor.row_count) {
    cursor.row = cursor.read_row(cursor.next_row_index++);
    if (!has_packets(cursor.row.counters())) continue;
    QualifiedName name = get_row_name(cursor.row);
    cursors_.emplace(std::move(name), std::move(cursor));
    return;
  }
}

}  // namespace ipsecgw
