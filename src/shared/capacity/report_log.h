#pragma once

#include <deque>

#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// One owner's unstored traffic reports, on its node or in a controller's copy.
class ReportLog {
 public:
  // Paces the backlog that a new scheduler reads.
  static constexpr std::size_t scheduler_response_size = 16 * 1024;

  [[nodiscard]] const std::deque<proto::NumberedReport>& get_reports() const { return reports_; }
  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Returns WallTime::max() if there is no report.
  [[nodiscard]] WallTime find_first_time() const;

  // report.number() must exceed get_last_number(). Removes the reports that report replaces.
  void append_report(proto::NumberedReport report);
  void free_reports(std::uint64_t stored_number);
  // Returns false if reports are missing between the last one and those of response.
  bool apply_response(const proto::TrafficResponse& response);
  // The result lacks `owner`, and ends with the report that reaches max_size bytes.
  [[nodiscard]] proto::TrafficResponse make_response(std::uint64_t previous_number,
                                                     std::size_t max_size) const;

 private:
  std::deque<proto::NumberedReport> reports_;
  std::size_t byte_count_ = 0;
  std::uint64_t stored_number_ = 0;
  std::uint64_t last_number_ = 0;
};

}  // namespace ipsecgw
