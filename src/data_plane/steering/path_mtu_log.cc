#include "data_plane/steering/path_mtu_log.h"

namespace ipsecgw {
namespace {

// A burst of large packets causes as many equal reports. A later one repairs a lost response.
constexpr Duration duplicate_interval = 100ms;

}  // namespace

void PathMtuLog::add_report(const PathMtuReport& report, TimePoint current_time) {
  if (!entries_.empty() && entries_.back().report == report &&
      current_time < entries_.back().receive_time + duplicate_interval) {
    return;
  }
  if (entries_.size() == max_report_count) entries_.pop_front();
  entries_.push_back({report, current_time});
  ++added_count_;
}

void PathMtuLog::expire_reports(TimePoint current_time) {
  while (!entries_.empty() &&
         entries_.front().receive_time + path_mtu_report_lifetime <= current_time) {
    entries_.pop_front();
    if (entries_.empty()) sent_counts_.clear();
  }
}

Bytes PathMtuLog::take_unsent_reports(LinkMemberId worker) {
  if (entries_.empty()) return {};
  const std::uint64_t removed_count = added_count_ - entries_.size();
  std::uint64_t& sent_count = sent_counts_[worker];
  sent_count = std::max(sent_count, removed_count);
  const std::uint64_t end_count = std::min(added_count_, sent_count + max_reports_per_response);
  Bytes payload;
  for (; sent_count < end_count; ++sent_count) {
    append_path_mtu_report(entries_[sent_count - removed_count].report, payload);
  }
  return payload;
}

}  // namespace ipsecgw
