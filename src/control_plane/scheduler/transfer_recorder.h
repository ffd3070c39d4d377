#pragma once

#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Stores the latest finished moves and failovers, in groups.
class TransferRecorder {
 public:
  static constexpr std::uint32_t max_group_count = 100;
  static constexpr int max_group_tunnel_count = 4096;
  static constexpr Duration max_group_gap = 2s;
  static constexpr Duration write_delay = 500ms;

  // Must not be called from a listener of context.state.
  TransferRecorder(ControllerContext& context, Lease lease);

 private:
  struct Group {
    OwnerId source;
    TimePoint last_transfer_time;
    proto::TransferGroupRecord record;
  };

  void record_transfer(TunnelIndex index, const OwnerId& source, const OwnerId& target);
  void schedule_write();
  void write_groups();

  ControllerContext& context_;
  Lease lease_;
  std::uint32_t last_group_number_ = 0;
  std::map<std::uint32_t, Group> groups_;  // Those that may grow or are not yet stored.
  Subscription subscription_;
  Timer timer_;
};

}  // namespace ipsecgw
