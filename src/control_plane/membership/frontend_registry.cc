#include "control_plane/membership/frontend_registry.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

FrontendRegistry::FrontendRegistry(ControllerContext& context, Lease lease,
                                   const MemberReports& reports, Task on_commit)
    : context_(context),
      reports_(reports),
      commits_(context.store, std::move(lease), std::move(on_commit)) {}

void FrontendRegistry::reconcile_frontends() {
  const auto& table = context_.state.frontends;
  for (const auto& [incarnation, entry] : table.get_entries()) {
    context_.transport.expect_member(incarnation);
    if (commits_.contains(incarnation) || !has_failed(entry.record)) continue;
    Transaction transaction;
    table.add_delete(transaction, incarnation);
    commits_.commit_transaction(incarnation, std::move(transaction));
  }
  for (const auto& [incarnation, report] : reports_.frontends.get_reports()) {
    if (table.find_entry(incarnation) == nullptr && !commits_.contains(incarnation) &&
        reports_.frontends.is_recent(report) && !is_replaced(report.status.frontend())) {
      add_frontend(incarnation, report.status.frontend());
    }
  }
}

// Whether another process of the same name has kept reporting since frontend stopped.
bool FrontendRegistry::is_replaced(const proto::FrontendRecord& frontend) const {
  const Duration silence =
      reports_.frontends.get_silence(to_incarnation_id(frontend.incarnation()));
  const Duration margin = 2 * reports_.clock.get_timings().heartbeat_interval;
  return std::ranges::any_of(reports_.frontends.get_reports(), [&](const auto& entry) {
    return entry.second.status.frontend().name() == frontend.name() &&
           reports_.frontends.get_silence(entry.first) + margin < silence;
  });
}

bool FrontendRegistry::has_failed(const proto::FrontendRecord& frontend) const {
  if (is_replaced(frontend)) return true;
  const IncarnationId incarnation = to_incarnation_id(frontend.incarnation());
  if (!reports_.frontends.is_silent(incarnation) ||
      context_.transport.may_be_reconnecting(incarnation)) {
    return false;
  }
  // Nodes stop using a removed front end, so a scheduler that is cut off must remove none.
  const std::string& local_domain = context_.transport.get_local_member().failure_domain;
  return frontend.failure_domain() == local_domain ||
         reports_.has_report_from_outside(local_domain);
}

void FrontendRegistry::add_frontend(const IncarnationId& incarnation,
                                    const proto::FrontendRecord& frontend) {
  Transaction transaction;
  context_.state.frontends.add_put(transaction, incarnation, frontend);
  const proto::FrontendGroupRecord& group = frontend.group();
  const auto* stored_group = context_.state.frontend_groups.find_record(group.name());
  if (stored_group == nullptr || stored_group->SerializeAsString() != group.SerializeAsString()) {
    context_.state.frontend_groups.add_put(transaction, group.name(), group);
  }
  commits_.commit_transaction(incarnation, std::move(transaction));
}

}  // namespace ipsecgw
