#include "control_plane/membership/tie_breaker.h"

#include "control_plane/membership/node_directives.h"
#include "control_plane/membership/node_records.h"
#include "shared/common/liveness_timings.h"
#include "shared/common/loop_binding.h"

namespace ipsecgw {

TieBreaker::TieBreaker(ControllerContext& context, const Endpoint& endpoint, TieBreakerHost& host,
                       Duration failure_timeout)
    : context_(context), host_(host), status_timer_(context.loop) {
  const Member& member = context.transport.get_local_member();
  status_.mutable_candidate()->set_failure_domain(member.failure_domain);
  proto::Witness& witness = *status_.mutable_candidate()->mutable_witness();
  *witness.mutable_incarnation() = to_proto(member.incarnation);
  *witness.mutable_endpoint() = to_proto(endpoint);
  witness.set_name("controller/" + member.name);  // A node may have the controller's name.
  witness.set_is_tie_breaker(true);
  host_.set_report_handler(
      bind_to_loop<WitnessReport>(context.loop, scope_, [this](WitnessReport report) {
        const bool is_urgent = report.silent_owners != report_.silent_owners;
        report_ = std::move(report);
        if (is_urgent) send_status();
      }));

  const auto handle_node = [this, incarnation = member.incarnation](const auto& /*owner*/,
                                                                    const auto* /*previous*/,
                                                                    const auto* current) {
    if (current != nullptr && current->record.state() == proto::OWNER_STATE_FAILED &&
        contains_witness(current->record.witness_set(), incarnation)) {
      seal_failed_owners();
    }
  };
  subscriptions_ = {context.state.nodes.add_listener(handle_node),
                    context.state.cluster.add_listener([this](const auto&...) { apply_state(); })};
  status_timer_.start_periodic(LivenessTimings(failure_timeout).node_status_interval, [this] {
    apply_state();
    seal_failed_owners();
  });
  apply_state();
  seal_failed_owners();
}

void TieBreaker::apply_state() {
  proto::NodeDirective directive;
  directive.set_revision(context_.state.get_revision());
  set_ledger_keys(context_.master_key, directive);
  for (const OwnerId& owner : report_.witnessed_owners) {
    if (is_ledger_obsolete(context_.state, owner)) {
      *directive.add_obsolete_owners() = to_proto(owner);
    }
  }
  host_.get_loop().post_task([&host = host_, directive = std::move(directive)] {
    host.get_witness().handle_directive(directive);
  });
}

// Sends a status with the seals.
void TieBreaker::seal_failed_owners() {
  const IncarnationId& incarnation = context_.transport.get_local_member().incarnation;
  std::vector<OwnerId> owners;
  for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
    if (entry.record.state() == proto::OWNER_STATE_FAILED &&
        contains_witness(entry.record.witness_set(), incarnation)) {
      owners.push_back(owner);
    }
  }
  using Seals = std::vector<proto::SealResponse>;
  const auto send_seals = bind_to_loop<Seals>(context_.loop, scope_, [this](const Seals& seals) {
    status_.mutable_seals()->Assign(seals.begin(), seals.end());
    send_status();
  });
  host_.get_loop().post_task([&host = host_, owners = std::move(owners), send_seals] {
    Seals seals;
    seals.reserve(owners.size());
    for (const OwnerId& owner : owners) seals.push_back(host.get_witness().seal_ledger(owner));
    send_seals(std::move(seals));
  });
}

void TieBreaker::send_status() {
  status_.set_sequence_number(status_.sequence_number() + 1);
  proto::ControlMessage message;
  proto::TieBreakerStatus& status = *message.mutable_tie_breaker_status() = status_;
  report_.add_locations(*status.mutable_ledger_locations());
  context_.transport.send_to_controllers(message);
}

}  // namespace ipsecgw
