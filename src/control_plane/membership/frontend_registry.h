// Keeps the frontends table equal to the front ends that report and are not evicted.
#pragma once

#include "control_plane/membership/failure_detector.h"
#include "control_plane/membership/pending_commits.h"

namespace ipsecgw {

// A front end holds no state that needs a fence, so an eviction only deletes its record, and
// a status after its hold-down adds it again.
class FrontendRegistry {
 public:
  // The references must outlive this object. on_commit runs after each transaction.
  FrontendRegistry(ControllerContext& context, Lease lease, const MemberReports& reports,
                   const HoldDown& hold_down, Task on_commit);

  void reconcile_frontends(const Evictions& evictions);

 private:
  [[nodiscard]] bool is_replaced(const proto::FrontendRecord& frontend) const;
  [[nodiscard]] bool is_held_down(const proto::FrontendRecord& frontend) const;
  void add_frontend(const IncarnationId& incarnation, const proto::FrontendRecord& frontend);

  ControllerContext& context_;
  const MemberReports& reports_;
  const HoldDown& hold_down_;
  PendingCommits<IncarnationId> commits_;
};

}  // namespace ipsecgw
