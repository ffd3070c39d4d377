#include "shared/capacity/report_log.h"

#include <algorithm>

namespace ipsecgw {

WallTime ReportLog::find_first_time() const {
  WallTime time = WallTime::max();
  for (const proto::NumberedReport& report : reports_) {
    time = std::min(time, get_first_time(report));
  }
  return time;
}

void ReportLog::append_report(proto::NumberedReport report) {
  while (!reports_.empty() && reports_.back().number() >= report.first_replaced_number() &&
         reports_.back().number() <= report.last_replaced_number()) {
    byte_count_ -= reports_.back().report().size();
    reports_.pop_back();
  }
  last_number_ = report.number();
  byte_count_ += report.report().size();
  reports_.push_back(std::move(report));
}

void ReportLog::free_reports(std::uint64_t stored_number) {
  stored_number_ = std::max(stored_number_, std::min(stored_number, last_number_));
  while (!reports_.empty() && reports_.front().number() <= stored_number_) {
    byte_count_ -= reports_.front().report().size();
    reports_.pop_front();
  }
}

bool ReportLog::apply_response(const proto::TrafficResponse& response) {
  last_number_ = std::max(last_number_, response.stored_number());
  free_reports(response.stored_number());
  if (response.previous_number() > last_number_) return false;
  for (const proto::NumberedReport& report : response.reports()) {
    if (report.number() > last_number_) append_report(report);
  }
  return true;
}

proto::TrafficResponse ReportLog::make_response(std::uint64_t previous_number,
                                                std::size_t max_size) const {
  proto::TrafficResponse response;
  response.set_stored_number(stored_number_);
  response.set_previous_number(std::clamp(previous_number, stored_number_, last_number_));
  response.set_last_number(last_number_);
  if (!reports_.empty())
    response.set_first_unix_milliseconds(find_first_time().time_since_epoch() / 1ms);
  std::size_t size = 0;
  for (auto report =
           std::ranges::upper_bound(reports_, previous_number, {}, &proto::NumberedReport::number);
       report != reports_.end() && size < max_size; ++report) {
    *response.add_reports() = *report;
    size += report->report().size();
  }
  return response;
}

}  // namespace ipsecgw
