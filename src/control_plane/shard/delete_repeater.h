#pragma once

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/shard/placement_index.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Retransmits the last message of an ended session: its DELETE, without which the laptop would sign
// in again, or the response to the laptop's own. The session's keys are gone, so nothing stops it.
class DeleteRepeater {
 public:
  // The delay doubles from 1 s, so the last one leaves 128 s after the first transmission.
  static constexpr unsigned repetition_count = 8;

  DeleteRepeater(ControllerContext& context, const PlacementIndex& index)
      : context_(context), index_(index) {}

  // datagram has been sent once, through a front end of frontend_group.
  void schedule_repetition(std::string frontend_group, ike::Datagram datagram);

 private:
  ControllerContext& context_;
  const PlacementIndex& index_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
