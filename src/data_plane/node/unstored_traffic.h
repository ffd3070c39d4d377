#pragma once

#include <deque>
#include <vector>

#include "data_plane/node/traffic_outbox.h"

namespace ipsecgw {

// A node's outboxes: that of its present owner, and those of former owners with unstored reports.
// A report keeps its owner and number, by which the scheduler knows whether it has counted it.
class UnstoredTraffic {
 public:
  // Above it, the oldest is dropped.
  static constexpr std::size_t max_former_owner_count = 16;

  // owner gets the increments that no report has yet.
  void start_owner(const OwnerId& owner);
  [[nodiscard]] TrafficOutbox& get_outbox() { return outboxes_.back().second; }

  // Returns the answer, which may have no reports.
  [[nodiscard]] proto::TrafficResponse handle_request(const proto::TrafficRequest& request);
  // Returns a response without reports for each former owner.
  [[nodiscard]] std::vector<proto::TrafficResponse> list_offers() const;
  // Returns the result of TrafficOutbox::take_copy() for each owner, the present one last.
  [[nodiscard]] std::vector<proto::TrafficResponse> take_copies();
  // Of any owner. Returns WallTime::max() if everything is stored.
  [[nodiscard]] WallTime find_first_unstored_time() const;

  // Removes all counts, and returns them for load_counts() in the process's next incarnation.
  [[nodiscard]] std::string take_counts();
  // Must precede every other call. counts may be empty.
  void load_counts(const std::string& counts);

 private:
  std::deque<std::pair<OwnerId, TrafficOutbox>> outboxes_{1};  // The last is the present owner's.
};

}  // namespace ipsecgw
