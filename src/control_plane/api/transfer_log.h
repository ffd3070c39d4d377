#pragma once

#include <deque>
#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Tunnels that left one owner for the same cause, each soon after the previous one.
struct TransferGroup {
  OwnerId source;
  bool is_failover = false;
  std::string source_name;
  QualifiedName first_tunnel;  // Empty if it is a remote user's session.
  std::map<OwnerId, std::string> target_names;
  std::size_t tunnel_count = 0;
  WallTime last_time;
};

// The latest finished moves and failovers that this controller's copy of the store has shown.
class TransferLog {
 public:
  static constexpr std::size_t max_group_count = 100;
  static constexpr Duration max_group_gap = 2s;

  // Must not be called from a listener of context.state.
  explicit TransferLog(const ControllerContext& context);

  // The group that began last is first.
  [[nodiscard]] const std::deque<TransferGroup>& get_groups() const { return groups_; }

 private:
  void record_transfer(TunnelIndex index, const OwnerId& source, const OwnerId& target);

  const ControllerContext& context_;
  std::deque<TransferGroup> groups_;
  Subscription subscription_;
};

}  // namespace ipsecgw
