// Limits the rate of a controller's IKE timeouts.
#pragma once

#include <memory>

#include "control_plane/shard/work_queue.h"

namespace ipsecgw {

// Grants one permit per interval: by descending priority, and then in order of request.
class TimeoutPacer {
 public:
  // Destroying it cancels the request.
  struct Permit {
    TunnelIndex tunnel_index = 0;
    bool is_granted = false;
  };

  TimeoutPacer(EventLoop& loop, WorkQueue& work_queue, Duration interval)
      : loop_(loop), work_queue_(work_queue), interval_(interval) {}

  // Unless the result is granted, the grant adds the tunnel to the work queue.
  [[nodiscard]] std::shared_ptr<const Permit> request_permit(TunnelIndex tunnel_index,
                                                             std::uint64_t priority);

 private:
  void grant_permits();

  EventLoop& loop_;
  WorkQueue& work_queue_;
  Duration interval_;
  // While requests wait, it may be in the past, so that a late timer does not lower the rate.
  TimePoint next_grant_time_;
  absl::btree_multimap<std::uint64_t, std::weak_ptr<Permit>, std::greater<>> requests_;
  Timer timer_{loop_};
};

}  // namespace ipsecgw
