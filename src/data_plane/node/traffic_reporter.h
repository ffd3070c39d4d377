#pragma once

#include <optional>

#include "data_plane/node/unstored_traffic.h"
#include "shared/common/event_loop.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// A node's side of the traffic totals and of usage. It dates the workers' counts by the usage
// clock, answers the scheduler's requests, and copies every report to the controllers, so that the
// node's death during an outage of the store loses only the last seconds. See
// journal/usage-copies.md.
class TrafficReporter {
 public:
  static constexpr Duration copy_interval = 2s;

  // saved_counts is what take_counts() returned in the process's previous incarnation.
  TrafficReporter(EventLoop& loop, Transport& transport, const std::string& saved_counts);

  void start_owner(const OwnerId& owner);
  // For an owner that has failed. Its latest counts include packets that it could not deliver, and
  // that its successor may.
  void discard_latest_counts();
  void set_scheduler(const IncarnationId& scheduler);
  void add_batch(const TrafficBatch& batch);
  void handle_request(const IncarnationId& controller, const proto::TrafficRequest& request);
  // Sets the fields about traffic, and offers the scheduler the reports of former owners.
  void complete_load(proto::NodeLoad& load);

  // Of the present owner.
  [[nodiscard]] bool has_unstored_traffic() { return !traffic_.get_outbox().is_empty(); }
  [[nodiscard]] std::string take_counts() { return traffic_.take_counts(); }

 private:
  [[nodiscard]] WallTime get_usage_time() const;
  void send_response(const IncarnationId& controller, proto::TrafficResponse response);
  void send_copies();

  EventLoop& loop_;
  Transport& transport_;
  UnstoredTraffic traffic_;
  OwnerId owner_;
  IncarnationId scheduler_;
  std::optional<WallTime> clock_epoch_;  // The usage clock at the monotonic clock's zero.
  Timer copy_timer_{loop_};
  Timer departure_timer_{loop_};
};

}  // namespace ipsecgw
