#pragma once

#include <deque>
#include <map>

#include "data_plane/node/traffic_increment.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// Turns one owner's increments into numbered reports, and keeps each until it is stored.
class TrafficOutbox {
 public:
  // A response ends with the report that reaches this size, which paces a new scheduler's backlog.
  static constexpr std::size_t max_response_size = 16 * 1024;
  // Above this size of unstored reports, increments are summed instead of starting another one.
  static constexpr std::size_t max_unstored_size = std::size_t{8} << 20U;

  TrafficOutbox() = default;
  // Continues from the result of copy_reports().
  explicit TrafficOutbox(const proto::TrafficResponse& reports);

  // Sets the hour of later increments, which then share no report with earlier ones.
  void set_hour(UnixHour unix_hour);
  void add_increment(const TrafficIncrement& increment);
  void add_sum(const proto::TunnelTraffic& traffic);
  // Removes the increments that no report has yet. No scheduler can have counted them.
  [[nodiscard]] proto::TrafficReport take_open_sums();
  // Returns every unstored report, without the field `owner`.
  [[nodiscard]] proto::TrafficResponse copy_reports() const;
  [[nodiscard]] bool is_empty() const { return !has_open_sums() && reports_.empty(); }

  // Frees the stored reports, and makes take_response() continue where request says.
  void handle_request(const proto::TrafficRequest& request);
  // Returns the next reports, if there are any, without the field `owner`.
  [[nodiscard]] proto::TrafficResponse take_response();

 private:
  struct OpenSums {
    UnixHour unix_hour = 0;
    std::map<std::pair<TunnelIndex, std::uint64_t>, proto::TunnelTraffic> tunnels;

    void add_sum(const proto::TunnelTraffic& traffic);
    void take_sums(OpenSums& source);
  };

  [[nodiscard]] bool has_open_sums() const {
    return !earlier_sums_.tunnels.empty() || !current_sums_.tunnels.empty();
  }
  [[nodiscard]] std::uint64_t get_last_number() const { return stored_number_ + reports_.size(); }
  // Returns whether it has appended the open sums to reports_.
  bool close_reports();

  OpenSums earlier_sums_;  // Of all hours before that of current_sums_.
  OpenSums current_sums_;
  std::deque<std::string> reports_;  // The first has the number stored_number_ + 1.
  std::size_t unstored_size_ = 0;
  std::uint64_t stored_number_ = 0;
  std::uint64_t sent_number_ = 0;
};

}  // namespace ipsecgw
