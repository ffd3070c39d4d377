#pragma once

#include <map>

#include "control_plane/store/controller_context.h"
#include "shared/capacity/report_log.h"

namespace ipsecgw {

// Runs on every controller. Keeps copies of the nodes' unstored traffic reports, and offers those
// of an owner that it no longer hears to the scheduler. See journal/usage-copies.md.
class TrafficCopies {
 public:
  static constexpr Duration offer_interval = 2s;
  static constexpr Duration silence_timeout = 6s;

  explicit TrafficCopies(ControllerContext& context);

  void handle_message(const Member& sender, const proto::ControlMessage& message);
  [[nodiscard]] std::size_t count_bytes() const;

 private:
  struct Copy {
    ReportLog log;
    TimePoint receive_time;
  };

  void send_response(const IncarnationId& scheduler, const OwnerId& owner,
                     proto::TrafficResponse response);
  void offer_reports();

  ControllerContext& context_;
  std::map<OwnerId, Copy> copies_;
  Timer timer_{context_.loop};
};

}  // namespace ipsecgw
