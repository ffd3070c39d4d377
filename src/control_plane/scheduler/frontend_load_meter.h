#pragma once

#include "control_plane/placement/reservation.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Turns the counts in the front ends' statuses into rates.
class FrontendLoadMeter {
 public:
  explicit FrontendLoadMeter(ControllerContext& context);

  void handle_status(const IncarnationId& frontend, const proto::FrontendStatus& status);

  // The next rates then all cover about the same second.
  void discard_samples() { samples_.clear(); }

  // Whether the latest status of frontend says that it could take over another's traffic.
  [[nodiscard]] bool is_ready(const IncarnationId& frontend) const;
  // Both directions together. Returns nullopt until frontend has reported for a second.
  [[nodiscard]] std::optional<TrafficRate> find_rate(const IncarnationId& frontend) const;

 private:
  struct Sample {
    TimePoint time;
    TrafficCount count;
    std::optional<TrafficRate> rate;
    bool is_ready = false;
  };

  ControllerContext& context_;
  std::map<IncarnationId, Sample> samples_;
  Subscription subscription_;
};

// Returns the share of the front end's capacity that load takes.
[[nodiscard]] double compute_frontend_utilization(const proto::FrontendRecord& frontend,
                                                  const TrafficRate& load);

}  // namespace ipsecgw
