#pragma once

#include <map>
#include <vector>

#include "data_plane/node/traffic_increment.h"
#include "shared/capacity/report_log.h"

namespace ipsecgw {

// Turns one owner's increments into numbered reports, and keeps each until it is stored. Every
// increment stays in the hour in which the node has counted it. Reports of one hour that no
// scheduler has asked for are merged, so an outage costs about one sum for each tunnel and hour.
class TrafficOutbox {
 public:
  // Above this size of unstored reports, increments are summed instead of starting another one.
  static constexpr std::size_t max_unstored_size = std::size_t{16} << 20U;
  // Above it, the sums of the first hour are added to those of the second.
  static constexpr std::size_t max_open_hour_count = 7 * 24;
  // Reports are merged after this many closings.
  static constexpr int max_unmerged_closing_count = 8;

  TrafficOutbox() = default;
  // Continues from the result of copy_reports().
  explicit TrafficOutbox(const proto::TrafficResponse& reports);

  void add_increment(const TrafficIncrement& increment, WallTime time);
  // sums is an element of the result of take_open_sums().
  void add_sums(const proto::NumberedReport& sums);
  // Removes the increments that no report has yet, by hour. No scheduler can have counted them.
  [[nodiscard]] std::vector<proto::NumberedReport> take_open_sums();
  void discard_open_sums(UnixHour hour) { open_sums_.erase(hour); }
  // Returns every unstored report. This and the other responses lack the field `owner`.
  [[nodiscard]] proto::TrafficResponse copy_reports() const;
  [[nodiscard]] const ReportLog& get_log() const { return log_; }
  [[nodiscard]] bool is_empty() const { return open_sums_.empty() && log_.get_reports().empty(); }
  // Returns the earliest time of an unstored increment, or WallTime::max() if is_empty().
  [[nodiscard]] WallTime find_first_unstored_time() const;

  // Frees the stored reports, and makes take_response() continue where request says.
  void handle_request(const proto::TrafficRequest& request);
  // Returns the next reports for the scheduler, if there are any.
  [[nodiscard]] proto::TrafficResponse take_response();
  // Returns the reports that no earlier call has returned. It starts no report until a controller
  // has all earlier ones, so that a merge replaces only reports that the latest copy has.
  [[nodiscard]] proto::TrafficResponse take_copy();
  // Returns the reports that a controller's copy lacks after received_number.
  [[nodiscard]] proto::TrafficResponse acknowledge_copy(std::uint64_t received_number);

 private:
  struct OpenSums {
    WallTime first_time = WallTime::max();
    std::map<std::pair<TunnelIndex, std::uint64_t>, proto::TunnelTraffic> tunnels;

    void add_sum(const proto::TunnelTraffic& traffic, WallTime time);
    void add_report(const proto::NumberedReport& report);
    // Removes the sums of at most max_tunnel_count tunnels.
    [[nodiscard]] proto::NumberedReport take_report(int max_tunnel_count);
  };

  [[nodiscard]] OpenSums& get_open_sums(WallTime time);
  [[nodiscard]] proto::TrafficResponse make_copy(std::uint64_t previous_number) const;
  // Moves the open sums into reports.
  void close_reports();
  void append_reports(OpenSums sums, std::uint64_t first_replaced_number = 0);
  void merge_last_hour();

  std::map<UnixHour, OpenSums> open_sums_;  // None is empty.
  ReportLog log_;
  std::uint64_t sent_number_ = 0;
  std::uint64_t max_sent_number_ = 0;  // A scheduler may have counted the reports up to it.
  std::uint64_t copied_number_ = 0;
  std::uint64_t acknowledged_number_ = 0;
  int unmerged_closing_count_ = 0;
};

}  // namespace ipsecgw
