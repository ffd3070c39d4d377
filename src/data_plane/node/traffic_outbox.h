#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "data_plane/node/traffic_increment.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// Turns one owner's increments into numbered reports, and keeps each until it is stored. Every
// increment stays in the hour in which the node has counted it.
class TrafficOutbox {
 public:
  // A response ends with the report that reaches this size, which paces a new scheduler's backlog.
  static constexpr std::size_t max_response_size = 16 * 1024;
  // Above this size of unstored reports, increments are summed instead of starting another one.
  static constexpr std::size_t max_unstored_size = std::size_t{8} << 20U;
  // Above it, the sums of the first hour are added to those of the second.
  static constexpr std::size_t max_open_hour_count = 7 * 24;

  TrafficOutbox() = default;
  // Continues from the result of copy_reports().
  explicit TrafficOutbox(const proto::TrafficResponse& reports);

  void add_increment(const TrafficIncrement& increment, WallTime time);
  // sums is an element of the result of take_open_sums().
  void add_sums(const proto::TrafficReport& sums);
  // Removes the increments that no report has yet, by hour. No scheduler can have counted them.
  [[nodiscard]] std::vector<proto::TrafficReport> take_open_sums();
  void discard_open_sums(UnixHour hour) { open_sums_.erase(hour); }
  // Returns every unstored report, without the field `owner`.
  [[nodiscard]] proto::TrafficResponse copy_reports() const;
  [[nodiscard]] bool is_empty() const { return open_sums_.empty() && reports_.empty(); }
  // Returns the earliest time of an unstored increment, or WallTime::max() if is_empty().
  [[nodiscard]] WallTime find_first_unstored_time() const;

  // Frees the stored reports, and makes take_response() continue where request says.
  void handle_request(const proto::TrafficRequest& request);
  // Returns the next reports, if there are any, without the field `owner`.
  [[nodiscard]] proto::TrafficResponse take_response();

 private:
  struct OpenSums {
    WallTime first_time = WallTime::max();
    std::map<std::pair<TunnelIndex, std::uint64_t>, proto::TunnelTraffic> tunnels;

    void add_sum(const proto::TunnelTraffic& traffic);
    // Removes the sums of at most max_tunnel_count tunnels.
    [[nodiscard]] proto::TrafficReport take_report(int max_tunnel_count);
  };

  struct Report {
    WallTime first_time;
    std::string serialized_report;
  };

  void add_sum(const proto::TunnelTraffic& traffic, WallTime time);
  [[nodiscard]] std::uint64_t get_last_number() const { return stored_number_ + reports_.size(); }
  // Returns whether it has appended the open sums of the first hour to reports_.
  bool close_reports();

  std::map<UnixHour, OpenSums> open_sums_;  // None is empty.
  std::deque<Report> reports_;              // The first has the number stored_number_ + 1.
  std::size_t unstored_size_ = 0;
  std::uint64_t stored_number_ = 0;
  std::uint64_t sent_number_ = 0;
};

}  // namespace ipsecgw
