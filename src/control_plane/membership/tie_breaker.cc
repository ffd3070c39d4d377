#include "control_plane/membership/tie_breaker.h"

#include "control_plane/membership/node_directives.h"
#include "control_plane/membership/node_records.h"
#include "shared/common/liveness_timings.h"

namespace ipsecgw {
namespace {

// The UDP payload that fits the smallest MTU of a node. A controller has no setting for the MTU.
constexpr std::size_t tie_breaker_datagram_size = 1232;

}  // namespace

TieBreaker::TieBreaker(ControllerContext& context, const Endpoint& endpoint, DatagramOutput& output,
                       Duration failure_timeout)
    : context_(context),
      host_({context.transport.get_local_member().incarnation, tie_breaker_datagram_size,
             failure_timeout},
            output, context.random, drops_, context.loop.get_time()),
      iteration_timer_(context.loop),
      status_timer_(context.loop) {
  const Member& member = context.transport.get_local_member();
  status_.mutable_candidate()->set_failure_domain(member.failure_domain);
  proto::Witness& witness = *status_.mutable_candidate()->mutable_witness();
  *witness.mutable_incarnation() = to_proto(member.incarnation);
  *witness.mutable_endpoint() = to_proto(endpoint);
  witness.set_name("controller/" + member.name);  // A node may have the controller's name.
  witness.set_is_tie_breaker(true);
  host_.set_report_handler([this](WitnessReport report) {
    const bool is_urgent = report.silent_owners != report_.silent_owners;
    report_ = std::move(report);
    if (is_urgent) send_status();
  });

  const auto handle_node = [this, incarnation = member.incarnation](const auto& /*owner*/,
                                                                    const auto* /*previous*/,
                                                                    const auto* current) {
    if (current != nullptr && current->record.state() == proto::OWNER_STATE_FAILED &&
        contains_witness(current->record.witness_set(), incarnation)) {
      send_status();
    }
  };
  subscriptions_ = {context.state.nodes.add_listener(handle_node),
                    context.state.cluster.add_listener([this](const auto&...) { apply_state(); })};
  status_timer_.start_periodic(LivenessTimings(failure_timeout).node_status_interval, [this] {
    apply_state();
    send_status();
  });
  apply_state();
  send_status();
}

void TieBreaker::handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
  host_.handle_datagrams(datagrams, context_.loop.get_time());
  if (!iteration_timer_.is_pending()) run_iteration();
}

// An unused tie-breaker does not wake its controller up.
void TieBreaker::run_iteration() {
  const TimePoint current_time = context_.loop.get_time();
  const TimePoint deadline = host_.run_iteration(current_time);
  if (report_.witnessed_owners.empty()) return;
  iteration_timer_.start_once(deadline - current_time, [this] { run_iteration(); });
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
  host_.handle_directive(directive);
}

void TieBreaker::send_status() {
  status_.set_sequence_number(status_.sequence_number() + 1);
  proto::ControlMessage message;
  proto::TieBreakerStatus& status = *message.mutable_tie_breaker_status() = status_;
  const IncarnationId& incarnation = context_.transport.get_local_member().incarnation;
  for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
    if (entry.record.state() == proto::OWNER_STATE_FAILED &&
        contains_witness(entry.record.witness_set(), incarnation)) {
      *status.add_seals() = host_.seal_ledger(owner);
    }
  }
  report_.add_locations(*status.mutable_ledger_locations());
  context_.transport.send_to_controllers(message);
}

}  // namespace ipsecgw
