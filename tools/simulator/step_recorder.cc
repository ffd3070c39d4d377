#include "simulator/step_recorder.h"

#include "simulator/transfer_monitor.h"

namespace ipsecgw::simulator {
namespace {

// Standby copies and their statuses do not count, because timers send them.
bool is_protocol_step(const proto::ControlMessage& message) {
  return message.has_admin_request() || message.has_node_directive() ||
         message.has_seal_request() || message.has_seal_response() ||
         !message.tunnel_commands().acquires().empty() ||
         !message.tunnel_commands().discards().empty() ||
         !message.tunnel_statuses().statuses().empty() || message.has_port_probe_request() ||
         message.has_steer_command() || message.has_steer_acknowledgement() ||
         message.has_ike_datagram() || message.has_shard_message();
}

}  // namespace

StepRecorder::StepRecorder(Cluster& cluster) : cluster_(cluster) {
  const auto record_message = [this](const Member& sender, const Member& recipient,
                                     const proto::ControlMessage& message) {
    if (!is_protocol_step(message)) return;
    add_participant(sender.name);
    add_participant(recipient.name);
  };
  const auto record_datagram = [this](const ReceivedDatagram& datagram) {
    if (!parse_transfer_datagram(datagram)) return;
    for (const NodeProcess& node : cluster_.nodes) {
      if (node.get_address() == datagram.source.address ||
          node.get_address() == datagram.destination.address) {
        add_participant(node.get_name());
      }
    }
  };
  const auto record_commit = [this](const IncarnationId& writer, const Transaction& transaction) {
    const Process* controller = cluster_.find_controller(writer);
    if (controller != nullptr && !transaction.writes.empty())
      add_participant(controller->get_name());
  };
  cluster.network.add_message_observer(scope_.bind_callback(record_message));
  cluster.network.add_datagram_observer(scope_.bind_callback(record_datagram));
  cluster.store.add_commit_observer(scope_.bind_callback(record_commit));
}

}  // namespace ipsecgw::simulator
