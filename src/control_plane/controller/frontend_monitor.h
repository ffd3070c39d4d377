#pragma once

#include <map>

#include "control_plane/store/controller_context.h"
#include "shared/common/liveness_monitor.h"

namespace ipsecgw {

// Follows the front ends' statuses where the store lags behind them, so that neither the death nor
// the restart of a front end waits for the scheduler. It maintains the mirror's silent_frontends
// and provisional_frontends.
class FrontendMonitor {
 public:
  // Longer than the scheduler takes to evict a silent front end.
  static constexpr Duration min_silence_timeout = 1s;
  // Once the store is back, the scheduler has this long to admit a provisional front end.
  static constexpr Duration admission_timeout = 30s;

  using ChangeHandler = std::function<void(const IncarnationId& frontend)>;

  // context must outlive this object.
  FrontendMonitor(ControllerContext& context, Duration failure_timeout, ChangeHandler on_change);

  void handle_status(const IncarnationId& sender, const proto::FrontendRecord& frontend);

 private:
  struct Frontend {
    Duration contact_time{};
    bool has_been_stored = false;  // If it no longer is, the scheduler has evicted it.
  };

  void check_frontends();
  [[nodiscard]] bool is_store_writable() const;
  [[nodiscard]] bool is_expected(const std::string& name) const;

  ControllerContext& context_;
  ClusterState& state_ = context_.state;
  ChangeHandler on_change_;
  LivenessMonitor liveness_;
  Duration silence_timeout_;
  Duration store_failure_time_{};
  std::map<IncarnationId, Frontend> frontends_;
  Timer timer_{context_.loop};
};

}  // namespace ipsecgw
