#include "control_plane/membership/frontend_registry.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

FrontendRegistry::FrontendRegistry(ControllerContext& context, Lease lease,
                                   const MemberReports& reports, const HoldDown& hold_down,
                                   Task on_commit)
    : context_(context),
      reports_(reports),
      hold_down_(hold_down),
      commits_(context.store, std::move(lease), std::move(on_commit)) {}

void FrontendRegistry::reconcile_frontends(const Evictions& evictions) {
  const auto& table = context_.state.frontends;
  for (const auto& [incarnation, entry] : table.get_entries()) {
    if (commits_.contains(incarnation)) continue;
    if (const auto eviction = evictions.frontends.find(incarnation);
        eviction != evictions.frontends.end()) {
      log_warning("evicting front end {frontend}: {cause}", entry.record.name(), eviction->second);
    } else if (!is_replaced(entry.record)) {
      continue;
    }
    Transaction transaction;
    table.add_delete(transaction, incarnation);
    commits_.commit_transaction(incarnation, std::move(transaction));
  }
  for (const auto& [incarnation, report] : reports_.frontends.get_reports()) {
    if (table.find_entry(incarnation) == nullptr && !commits_.contains(incarnation) &&
        reports_.frontends.is_recent(report) && !is_replaced(report.status.frontend()) &&
        !is_held_down(report.status.frontend())) {
      add_frontend(incarnation, report.status.frontend());
    }
  }
}

// Whether another process of the same name has kept reporting since frontend stopped.
bool FrontendRegistry::is_replaced(const proto::FrontendRecord& frontend) const {
  const Duration silence =
      reports_.frontends.get_silence(to_incarnation_id(frontend.incarnation()));
  const Duration margin = 2 * reports_.liveness.get_timings().heartbeat_interval;
  return std::ranges::any_of(reports_.frontends.get_reports(), [&](const auto& entry) {
    return entry.second.status.frontend().name() == frontend.name() &&
           reports_.frontends.get_silence(entry.first) + margin < silence;
  });
}

// A group without a running member is better served by a front end that reaches only some nodes.
bool FrontendRegistry::is_held_down(const proto::FrontendRecord& frontend) const {
  return hold_down_.is_held_down(to_incarnation_id(frontend.incarnation())) &&
         std::ranges::any_of(context_.state.frontends.get_entries(), [&](const auto& entry) {
           return entry.second.record.group().name() == frontend.group().name() &&
                  !reports_.frontends.is_silent(entry.first);
         });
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
