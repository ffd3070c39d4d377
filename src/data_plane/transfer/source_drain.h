// When the active source of a planned move stops and releases. It affects order and loss only:
// the counters are safe whenever the release happens.
//
// The source keeps forwarding until each front end has sent an end marker, after which nothing more
// comes down the old path. It then stops, and writes a barrier behind its last packets. Its
// completion shows that they have left the gateway, so the target's cannot overtake them.
#pragma once

#include <span>
#include <vector>

#include "data_plane/packet_io/link/link_member_id.h"
#include "shared/common/time.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {

// From the first sign that a front end has switched to the last end marker, and from the
// barrier to its completion. Together they stay below a tenth of the 100 ms over which the
// throughput of a move is measured. The wait for that sign has no timeout: until then every packet
// arrives here, and the controllers that would switch the front ends may be down.
inline constexpr Duration end_marker_timeout = 4ms;
inline constexpr Duration barrier_timeout = 4ms;

struct ReleaseTarget {
  Epoch epoch = 0;
  NodeAddress address;
};

enum class DrainAction : std::uint8_t {
  wait,           // Poll again after the next message, or at get_deadline().
  write_barrier,  // Stop forwarding, write the barrier, and wait.
  release,
};

// One object serves one acquire of the source. Messages may arrive in any order.
class SourceDrain {
 public:
  // Keeps the highest target_epoch.
  void handle_release_request(Epoch target_epoch, bool is_steered);
  void handle_end_marker(FrontendId frontend);
  void handle_barrier() { is_barrier_complete_ = has_stopped_; }

  // Requires a target. frontends are those from which an end marker is expected. The source
  // has read what reached its link until link_read_time. A timeout ends by that clock, because the
  // marker that it waits for may be in the link's backlog, behind packets that must not be
  // overtaken.
  [[nodiscard]] DrainAction poll_action(std::span<const FrontendId> frontends,
                                        TimePoint link_read_time, TimePoint current_time);
  // Returns TimePoint::max() until a front end has switched.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

  // Returns zero until a request has arrived.
  [[nodiscard]] Epoch get_target_epoch() const { return target_epoch_; }
  [[nodiscard]] bool has_stopped() const { return has_stopped_; }
  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }
  // The front ends that have sent an end marker, and so can steer a late packet to the target.
  [[nodiscard]] std::span<const FrontendId> get_switched_frontends() const {
    return switched_frontends_;
  }

 private:
  [[nodiscard]] bool has_switched(FrontendId frontend) const;

  bool has_stopped_ = false;
  bool is_barrier_complete_ = false;
  bool is_steered_ = false;
  bool has_timed_out_ = false;
  TimePoint deadline_ = TimePoint::max();
  Epoch target_epoch_ = 0;
  std::vector<FrontendId> switched_frontends_;
};

}  // namespace ipsecgw
