#pragma once

#include <vector>

#include "control_plane/shard/record_writer.h"
#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// Returns the epoch up to which workers refuse a tunnel that is deleted at revision. It tells a
// controller with an earlier revision of the deletion, and is below the index's next first epoch.
[[nodiscard]] Epoch get_deletion_fence(Revision revision);

// Removes a tunnel that is marked deleted from the nodes, and then deletes its records. The mark
// fails every transaction that is in flight for the tunnel, so its placement is final.
class TunnelRemoval {
 public:
  // Takes the next step, and returns the time at which to resend. With keeps_session, it deletes
  // only the assignment and the placement, which frees the addresses of a remote user's session.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context, bool keeps_session);
  void handle_status(const TunnelRecords& records, const proto::TunnelStatus& status);

 private:
  void delete_records(const TunnelContext& context, bool keeps_session);

  std::vector<WorkerId> discarded_workers_;
  ResendSchedule discard_schedule_;
  RecordWriter writer_;
};

}  // namespace ipsecgw
