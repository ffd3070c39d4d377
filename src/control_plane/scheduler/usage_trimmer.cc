#include "control_plane/scheduler/usage_trimmer.h"

#include <algorithm>
#include <set>

#include "control_plane/store/usage_log.h"

namespace ipsecgw {
namespace {

constexpr Duration trim_interval = 10s;

}  // namespace

void UsageTrimmer::LogSize::add_record(const proto::UsageIndexRecord& entry) {
  byte_count += record_overhead_size + entry.byte_count();
  for (const UnixHour hour : entry.unix_hours()) ++record_counts[hour];
}

void UsageTrimmer::LogSize::remove_record(const proto::UsageIndexRecord& entry) {
  byte_count -= record_overhead_size + entry.byte_count();
  for (const UnixHour hour : entry.unix_hours()) {
    if (--record_counts[hour] == 0) record_counts.erase(hour);
  }
}

UsageTrimmer::UsageTrimmer(ControllerContext& context, Lease lease,
                           const ReportWatermark& watermark, UsageRetention retention)
    : context_(context),
      lease_(std::move(lease)),
      watermark_(watermark),
      retention_(retention),
      timer_(context.loop) {
  index_subscription_ = context.state.usage_index.watch_entries(
      [this](std::uint32_t /*number*/, const auto* previous, const auto* current) {
        if (previous != nullptr) size_.remove_record(previous->record);
        if (current != nullptr) size_.add_record(current->record);
      });
  names_subscription_ = context.state.deleted_tunnels.watch_entries(
      [this](const std::string& key, const auto* /*previous*/, const auto* current) {
        if (current == nullptr) return;
        name_deadlines_.emplace_back(context_.loop.get_time() + name_retention, key);
      });
  timer_.start_periodic(trim_interval, [this] {
    discard_first_records();
    discard_expired_names();
  });
}

bool UsageTrimmer::exceeds_retention(const LogSize& size) const {
  return size.byte_count > retention_.max_byte_count ||
         size.record_counts.size() > retention_.max_hour_count;
}

// In the order of the log, so that a late record stays as long as any other.
void UsageTrimmer::discard_first_records() {
  if (!exceeds_retention(size_)) return;
  const ClusterState& state = context_.state;
  const UnixHour current_hour = to_unix_hour(context_.loop.get_wall_time());
  proto::UsageStatusRecord status = get_usage_status(state);
  LogSize size = size_;
  Transaction transaction = lease_.create_transaction();
  for (const auto& [number, entry] : state.usage_index.get_entries()) {
    if (!exceeds_retention(size) ||
        transaction.writes.size() + usage_record_write_count >= Transaction::max_operation_count) {
      break;
    }
    size.remove_record(entry.record);
    state.usage_index.add_delete(transaction, number);
    transaction.writes.push_back({get_usage_record_key(number, entry.record.tag())});
    status.set_discarded_number(number);
    status.set_discarded_tag(entry.record.tag());
    // An hour in the future stems from a wrong clock, and must not hide the hours before it.
    for (const UnixHour hour : entry.record.unix_hours()) {
      if (hour > current_hour) continue;
      status.set_first_retained_hour(std::max(status.first_retained_hour(), hour + 1));
    }
  }
  state.usage_status.add_put(transaction, "", status);
  context_.store.commit_transaction(std::move(transaction),
                                    scope_.bind_callback([this](CommitOutcome outcome) {
                                      if (outcome == CommitOutcome::committed)
                                        discard_first_records();
                                    }));
}

void UsageTrimmer::discard_expired_names() {
  const auto& table = context_.state.deleted_tunnels;
  while (!name_deadlines_.empty() && table.find_entry(name_deadlines_.front().second) == nullptr) {
    name_deadlines_.pop_front();
  }
  std::set<std::string> keys;
  for (const auto& [deadline, key] : name_deadlines_) {
    if (deadline > watermark_.get_time() || keys.size() + 1 == Transaction::max_operation_count) {
      break;
    }
    keys.insert(key);
  }
  if (keys.empty()) return;
  Transaction transaction = lease_.create_transaction();
  for (const std::string& key : keys) table.add_delete(transaction, key);
  context_.store.commit_transaction(std::move(transaction),
                                    scope_.bind_callback([this](CommitOutcome outcome) {
                                      if (outcome == CommitOutcome::committed)
                                        discard_expired_names();
                                    }));
}

}  // namespace ipsecgw
