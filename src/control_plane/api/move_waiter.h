#pragma once

#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Reports when a move that the scheduler has accepted is complete.
class MoveWaiter {
 public:
  using Callback = std::function<void(const Expected<bool>& is_complete)>;

  static constexpr Duration move_timeout = 6s;

  explicit MoveWaiter(ControllerContext& context);

  // Calls callback, possibly at once, when the mirror shows the tunnel active on its assigned
  // worker. That is an error unless the worker is on node_name, or, if node_name is empty, on the
  // node that is assigned now. After move_timeout it gets false. The tunnel must exist.
  void wait_for_move(TunnelIndex index, const std::string& node_name, Callback callback);

 private:
  struct Waiter {
    std::uint64_t tunnel_uid = 0;
    std::string node_name;
    Callback callback;
    std::unique_ptr<Timer> timer;
  };

  // Returns nullopt while the move is in progress.
  [[nodiscard]] std::optional<Expected<bool>> find_outcome(TunnelIndex index,
                                                           const Waiter& waiter) const;
  void notify_waiters(TunnelIndex index);

  ControllerContext& context_;
  std::multimap<TunnelIndex, Waiter> waiters_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
