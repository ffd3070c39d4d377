// Decides when each tunnel is reconciled.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>

#include "shared/common/event_loop.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

inline constexpr TimePoint no_deadline = TimePoint::max();

// The ready tunnels and one deadline per tunnel, behind a single timer of the event loop. Tenants
// take turns, so one with many large tunnels does not delay another's failover. A share of the
// steps goes to the longest waits, so many small tenants do not starve a large one. Ready tunnels
// run before overdue ones. Work runs in bounded batches, so that messages and store updates are
// handled between them.
class WorkQueue {
 public:
  static constexpr std::size_t max_batch_size = 256;
  // A tunnel with the most selectors takes a thousand times as long as a usual one.
  static constexpr Duration max_batch_duration = 4ms;

  // Returns the tunnel's next deadline, which replaces the earlier one, or no_deadline.
  using Handler = std::function<TimePoint(TunnelIndex)>;
  using TenantLookup = std::function<std::string_view(TunnelIndex)>;

  WorkQueue(EventLoop& loop, TenantLookup get_tenant, Handler handler, Task on_batch_end);

  // Runs the handler once for any number of calls that precede it.
  void add_ready(TunnelIndex tunnel_index);
  void set_deadline(TunnelIndex tunnel_index, TimePoint deadline);
  // Keeps the present deadline if that is earlier.
  void advance_deadline(TunnelIndex tunnel_index, TimePoint deadline);

 private:
  struct ReadyTunnel {
    TunnelIndex index = 0;
    std::uint64_t round = 0;
    std::uint64_t arrival_step = 0;  // The value of ready_step_count_.
  };

  [[nodiscard]] TunnelIndex take_ready_tunnel();
  void store_deadline(TunnelIndex tunnel_index, TimePoint deadline);
  [[nodiscard]] std::optional<TunnelIndex> take_next_tunnel(TimePoint current_time);
  void run_batch();
  void schedule_batch();

  EventLoop& loop_;
  TenantLookup get_tenant_;
  Handler handler_;
  Task on_batch_end_;

  // Rounds and arrival numbers. A round has at most one tunnel of each tenant.
  absl::btree_set<std::pair<std::uint64_t, std::uint64_t>> ready_queue_;
  absl::btree_map<std::uint64_t, ReadyTunnel> ready_tunnels_;  // By arrival number.
  std::uint64_t arrival_count_ = 0;
  std::uint64_t ready_step_count_ = 0;
  std::uint64_t current_round_ = 0;
  absl::flat_hash_map<std::string, std::uint64_t> last_rounds_by_tenant_;
  absl::flat_hash_set<TunnelIndex> ready_set_;
  absl::btree_set<std::pair<TimePoint, TunnelIndex>> deadline_queue_;
  absl::flat_hash_map<TunnelIndex, TimePoint> deadlines_;

  bool is_batch_posted_ = false;
  Timer timer_;
  TimePoint timer_deadline_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
