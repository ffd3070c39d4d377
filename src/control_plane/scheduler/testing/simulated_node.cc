#include "control_plane/scheduler/testing/simulated_node.h"

#include "control_plane/membership/node_records.h"
#include "shared/common/liveness_timings.h"
#include "shared/ledger/witness_host.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

SimulatedNode::SimulatedNode(EventLoop& loop, MemoryNetwork& control_network,
                             MemoryDatagramNetwork& data_network, std::uint16_t process_index,
                             const std::string& name, const std::string& failure_domain)
    : loop_(loop),
      ledger_(loop, data_network, process_index),
      transport_(control_network.create_transport(
          loop, {ledger_.get_address().incarnation, Role::node, name, failure_domain})),
      owner_{.high = process_index} {
  *descriptor_.mutable_incarnation() = to_proto(ledger_.get_address().incarnation);
  *descriptor_.mutable_witness_endpoint() = to_proto(ledger_.get_address().endpoint);
  descriptor_.set_name(name);
  descriptor_.set_failure_domain(failure_domain);
  transport_->set_message_handler(std::bind_front(&SimulatedNode::handle_message, this));
  ledger_.set_listener([this] { send_status_if_due(); });
  start_owner();
}

void SimulatedNode::start_owner() {
  ++owner_.low;
  has_former_owner_ |= directive_.has_record();
  directive_.Clear();
  witness_selector_ = {};
  ledger_.start_replicator({owner_, 0});
}

void SimulatedNode::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (ledger_.is_paused()) return;
  if (message.has_node_directive()) apply_directive(message.node_directive());
  if (message.has_seal_request()) {
    proto::ControlMessage response;
    proto::SealResponse& body = *response.mutable_seal_response();
    *body.mutable_owner() = message.seal_request().owner();
    body.set_is_unknown(!ledger_.get_witness().seal_ledger(to_owner_id(body.owner())));
    transport_->send_message(sender.incarnation, std::move(response));
  }
  send_status_if_due();
}

void SimulatedNode::apply_directive(const proto::NodeDirective& directive) {
  if (to_owner_id(directive.owner()) != owner_ || directive.revision() < directive_.revision()) {
    return;
  }
  for (const proto::Id128& owner : directive.obsolete_owners()) {
    ledger_.get_witness().free_ledger(to_owner_id(owner), directive.revision());
  }
  if (directive.has_record() ? !is_live(directive.record()) : directive_.has_record()) {
    start_owner();
    return;
  }
  directive_ = directive;
  witness_selector_.handle_directive(directive);
}

void SimulatedNode::send_status_if_due() {
  if (ledger_.get_replicator().is_sealed()) start_owner();
  proto::ControlMessage message;
  proto::NodeStatus& status = *message.mutable_node_status();
  *status.mutable_node() = descriptor_;
  *status.mutable_owner() = to_proto(owner_);
  status.set_directive_revision(directive_.revision());
  const std::vector<IncarnationId> silent_witnesses =
      ledger_.get_replicator().get_silent_witnesses();
  if (witness_selector_.update_plan(ledger_.get_replicator().get_settled_generation(),
                                    {silent_witnesses.begin(), silent_witnesses.end()},
                                    default_failure_timeout, loop_.get_time())) {
    ledger_.modify_replicator().set_witness_plan(witness_selector_.get_plan());
  }
  witness_selector_.complete_status(status);
  make_witness_report(ledger_.get_witness()).add_locations(*status.mutable_ledger_locations());
  for (const OwnerId& owner : ledger_.get_witness().get_silent_owners()) {
    *status.add_silent_owners() = to_proto(owner);
  }
  for (const OwnerId& owner : ledger_.get_witness().get_witnessed_owners()) {
    *status.add_witnessed_owners() = to_proto(owner);
  }
  for (const std::string& group : responsive_frontend_groups) {
    status.add_responsive_frontend_groups(group);
  }
  status.set_has_former_owner(has_former_owner_);
  std::string serialized = status.SerializeAsString();
  if (serialized == last_status_ && loop_.get_time() < next_status_time_) return;
  last_status_ = std::move(serialized);
  next_status_time_ =
      loop_.get_time() + LivenessTimings(default_failure_timeout).node_status_interval;
  status_timer_.start_once(next_status_time_ - loop_.get_time(), [this] {
    if (!ledger_.is_paused()) send_status_if_due();
  });
  status.set_sequence_number(++status_count_);
  transport_->send_to_controllers(message);
}

}  // namespace ipsecgw
