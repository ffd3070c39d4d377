// Keeps the frontends table equal to the set of front ends that report.
#pragma once

#include "control_plane/membership/member_reports.h"
#include "control_plane/membership/pending_commits.h"

namespace ipsecgw {

// A front end holds no state that needs a fence, so the scheduler's own observation removes it and
// its next status adds it again.
class FrontendRegistry {
 public:
  // context and reports must outlive this object. on_commit runs after each transaction.
  FrontendRegistry(ControllerContext& context, Lease lease, const MemberReports& reports,
                   Task on_commit);

  void reconcile_frontends();

 private:
  [[nodiscard]] bool is_replaced(const proto::FrontendRecord& frontend) const;
  [[nodiscard]] bool has_failed(const proto::FrontendRecord& frontend) const;
  void add_frontend(const IncarnationId& incarnation, const proto::FrontendRecord& frontend);

  ControllerContext& context_;
  const MemberReports& reports_;
  PendingCommits<IncarnationId> commits_;
};

}  // namespace ipsecgw
