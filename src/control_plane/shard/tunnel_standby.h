#pragma once

#include "control_plane/shard/tunnel_context.h"

namespace ipsecgw {

// Keeps a copy of one tunnel's spec and keys on the node of its standby, so that a failover has to
// name only the witnesses. Nothing waits for the copy.
class TunnelStandby {
 public:
  // Changes are sent at multiples of this, so that tunnels share messages.
  static constexpr Duration batch_interval = 50ms;

  // Sends the copy if it is due, and wipes one that is obsolete. Returns the time of the next send.
  // A copy includes proposal, unless that is null, because the owner may commit it at any time.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context,
                                            const proto::SaSet* proposal);
  // Returns whether status shows that a confirmed copy is gone, which needs reconcile_records().
  [[nodiscard]] bool handle_status(const proto::TunnelStatus& status);

  // Whether the standby had not confirmed the copy when the records were last reconciled, or since.
  [[nodiscard]] bool is_copy_outdated() const {
    return confirmed_.sa_set_version < required_.sa_set_version ||
           confirmed_.spec_revision < required_.spec_revision;
  }

 private:
  struct CopyVersion {
    std::uint64_t sa_set_version = 0;
    Revision spec_revision = 0;

    bool operator==(const CopyVersion&) const = default;
  };

  WorkerId worker_;
  Epoch epoch_ = 0;
  Revision min_revision_ = 0;  // A wipe may be in flight for an older copy.
  CopyVersion required_;
  CopyVersion confirmed_;
  ResendSchedule schedule_;
};

}  // namespace ipsecgw
