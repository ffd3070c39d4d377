#include "simulator/session_monitor.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

// message is a command or a status.
TenureId get_message_tenure(const auto& message) {
  return make_tenure_id(to_worker_id(message.worker()), message.tunnel_index(), message.epoch());
}

}  // namespace

SessionMonitor::SessionMonitor(Cluster& cluster) : cluster_(cluster) {
  cluster.network.add_message_observer([this](const Member& /*sender*/, const Member& /*recipient*/,
                                              const proto::ControlMessage& message) {
    for (const auto& command : message.tunnel_commands().standbys()) record_copy(command);
    for (const auto& command : message.tunnel_commands().acquires()) check_command(command);
    for (const auto& status : message.tunnel_statuses().standbys()) {
      for (const RecordId id : status.proposed_record_ids()) {
        records_[id].confirming_standbys.insert(get_message_tenure(status));
      }
    }
    for (const auto& status : message.tunnel_statuses().statuses()) check_status(status);
    cluster_.trace.count_event("session records read from nodes",
                               message.tunnel_statuses().record_responses_size());
  });
}

void SessionMonitor::record_copy(const proto::AcquireCommand& command) {
  for (const proto::SaSet& proposal : command.proposed_sa_sets()) {
    Record& record = records_[proposal.record_id()];
    record.standby_epoch = command.epoch();
    if (!record.first_copy_time) record.first_copy_time = cluster_.loop.get_time();
  }
}

void SessionMonitor::check_command(const proto::AcquireCommand& command) {
  if (command.lost_record_id() != 0 &&
      !std::exchange(tenures_[get_message_tenure(command)].is_recovered, true)) {
    cluster_.trace.count_event("lost session records");
  }
  if (command.sa_set().record_id() == 0) return;
  Record& record = records_[command.sa_set().record_id()];
  // A standby that is named later gets its first copy while the proposal is repeated.
  const bool is_first_proposal = record.parent_ids.empty();
  record.parent_ids.insert(command.sa_set().parent_record_id());
  if (is_first_proposal && record.first_copy_time == cluster_.loop.get_time() &&
      record.confirming_standbys.empty() && command.epoch() < record.standby_epoch) {
    cluster_.trace.report_violation(
        "standby copy", "record {:#x} of tunnel index {} is proposed before its copy is confirmed",
        command.sa_set().record_id(), command.tunnel_index());
  }
}

void SessionMonitor::check_status(const proto::TunnelStatus& status) {
  const TenureId tenure_id = get_message_tenure(status);
  if (status.missing_record_id() != 0) cluster_.trace.count_event("missing session records");
  if (status.is_takeover() && !cluster_.store.has_rolled_back() &&
      records_[status.missing_record_id()].confirming_standbys.contains(tenure_id)) {
    cluster_.trace.report_violation(
        "standby copy", "the standby of tunnel index {} has dropped the committed record {:#x}",
        status.tunnel_index(), status.missing_record_id());
  }
  if (status.phase() != proto::TUNNEL_PHASE_ACTIVE) return;
  Tenure& tenure = tenures_[tenure_id];
  const std::optional<RecordId> previous_id = std::exchange(tenure.record_id, status.record_id());
  if (previous_id == status.record_id()) return;
  if (previous_id) {
    cluster_.trace.count_event("session commits");
    if (!records_[status.record_id()].parent_ids.contains(*previous_id)) {
      cluster_.trace.report_violation(
          "session order",
          "record {:#x} of tunnel index {} replaces {:#x}, which is not its parent",
          status.record_id(), status.tunnel_index(), *previous_id);
    }
  }
  check_succession(status, tenure);
}

// A tenure may report late, so only those of a lineage that have not been succeeded are compared.
void SessionMonitor::check_succession(const proto::TunnelStatus& status, const Tenure& tenure) {
  Lineage& lineage = lineages_[status.lineage()];
  if (status.epoch() < lineage.epoch) return;
  const bool continues_lineage = status.sa_set_version() > lineage.version ||
                                 status.record_id() == lineage.record_id || lineage.record_id == 0;
  if (!tenure.is_recovered && !continues_lineage) {
    cluster_.trace.report_violation(
        "session order", "epoch {} of tunnel index {} lacks record {:#x}, which epoch {} reported",
        status.epoch(), status.tunnel_index(), lineage.record_id, lineage.epoch);
  }
  lineage = {status.epoch(), status.sa_set_version(), status.record_id()};
}

}  // namespace ipsecgw::simulator
