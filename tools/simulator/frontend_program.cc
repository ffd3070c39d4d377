#include "simulator/frontend_program.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

ForwarderConfig add_mirror(ForwarderConfig config, SteeringMirror* mirror) {
  config.mirror = mirror;
  return config;
}

}  // namespace

FrontendProgram::FrontendProgram(Process& process, Network& network, EdgeRouter& edge,
                                 const ForwarderConfig& config, DataPath data_path)
    : process_(process),
      edge_(edge),
      link_endpoint_{.address = process.get_address(), .port = 2000},
      link_socket_(network.get_datagram_network().open_socket(
          process, link_endpoint_, std::bind_front(&FrontendProgram::handle_link_datagrams, this))),
      ike_output_(edge.open_output(process.get_address(), edge.get_gateway().ike)),
      nat_t_output_(edge.open_output(process.get_address(), edge.get_gateway().nat_t)),
      vxlan_output_(edge.open_output(process.get_address(), edge.get_gateway().vxlan)),
      steering_program_(data_path == DataPath::direct
                            ? std::make_unique<SteeringProgram>(config.incarnation, *link_socket_)
                            : nullptr),
      forwarder_(add_mirror(config, steering_program_.get()), *link_socket_, counters_,
                 process.get_time()),
      transport_(network.get_control_network().create_transport(
          process,
          {config.incarnation, Role::frontend, process.get_name(), process.get_failure_domain()})),
      control_(process, *transport_, make_record(), config.failure_timeout,
               std::bind_front(&FrontendProgram::post_message, this), counters_.drops),
      policy_(make_record(),
              edge.has_virtual_addresses() ? AddressLocation::one_machine
                                           : AddressLocation::load_balancer,
              config.failure_timeout, process.get_time()),
      timer_(process) {
  for (proto::EdgePath path :
       list_group_paths(make_record().group(), EdgeRouter::get_responders())) {
    interface_outputs_.at(path.side_index()) = edge.open_output(
        process.get_address(), {process.get_address(), to_endpoint(path.source()).port});
    paths_.push_back(path);
    path.clear_source();
    paths_.push_back(path);
  }
  transport_->set_message_handler(std::bind_front(&FrontendProgram::handle_message, this));
  finish_iteration();
}

proto::FrontendRecord FrontendProgram::make_record() const {
  proto::FrontendRecord record;
  *record.mutable_incarnation() = to_proto(get_incarnation());
  record.set_name(process_.get_name());
  record.set_failure_domain(process_.get_failure_domain());
  *record.mutable_link_endpoint() = to_proto(link_endpoint_);
  proto::FrontendGroupRecord& group = *record.mutable_group();
  group.set_name(std::string(frontend_group_name));
  *group.mutable_ike_endpoint() = to_proto(edge_.get_gateway().ike);
  *group.mutable_nat_t_endpoint() = to_proto(edge_.get_gateway().nat_t);
  *group.mutable_vxlan_endpoint() = to_proto(edge_.get_gateway().vxlan);
  return record;
}

void FrontendProgram::post_message(const IncarnationId& controller,
                                   const proto::ControlMessage& message) {
  process_.post_task([this, controller, message] {
    forwarder_.handle_message(controller, message, process_.get_time());
    finish_iteration();
  });
}

void FrontendProgram::handle_link_datagrams(std::span<const ReceivedDatagram> datagrams) {
  forwarder_.get_packet_router().handle_link_segments(datagrams);
  finish_iteration();
}

void FrontendProgram::handle_edge_datagrams(std::span<const ReceivedDatagram> datagrams) {
  std::vector<ReceivedDatagram> unsteered_datagrams;
  for (const ReceivedDatagram& datagram : datagrams) {
    if (!steer_datagram(datagram)) unsteered_datagrams.push_back(datagram);
  }
  if (!unsteered_datagrams.empty()) relay_datagrams(unsteered_datagrams);
}

bool FrontendProgram::steer_datagram(const ReceivedDatagram& datagram) {
  const bool is_from_tenant = datagram.destination == edge_.get_gateway().vxlan;
  if (!steering_program_ ||
      !(is_from_tenant || datagram.destination == edge_.get_gateway().nat_t) ||
      !steering_program_->steer_datagram(forwarder_.get_table(), datagram, is_from_tenant)) {
    return false;
  }
  (is_from_tenant ? counters_.received_from_tenants : counters_.received_from_peers).increment();
  (is_from_tenant ? counters_.steered_from_tenants : counters_.steered_from_peers).increment();
  forwarder_.record_edge_traffic();
  return true;
}

void FrontendProgram::relay_datagrams(std::span<const ReceivedDatagram> datagrams) {
  PacketRouter& router = forwarder_.get_packet_router();
  const Endpoint& destination = datagrams.front().destination;
  if (destination.port == edge_.get_gateway().ike.port) {
    router.handle_ike_datagrams(datagrams, process_.get_time());
  } else if (destination.port == edge_.get_gateway().nat_t.port) {
    router.handle_nat_t_datagrams(datagrams, process_.get_time());
  } else {
    router.handle_vxlan_datagrams(datagrams);
  }
  finish_iteration();
}

void FrontendProgram::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_edge_directive()) return policy_.handle_directive(message.edge_directive());
  control_.handle_message(sender, message);
}

// Each front end has a machine to itself, and so never withdraws its edge for a sibling.
void FrontendProgram::handle_status(const ForwarderEvents& events) {
  auto observation = FrontendPolicy::make_observation(events, control_, counters_);
  observation.status.is_edge_open = announcement_ != nullptr;
  observation.is_vrrp_backup =
      edge_.has_virtual_addresses() && !edge_.holds_virtual_addresses(process_);
  observation.paths = paths_;
  const FrontendPolicy::Decision decision =
      policy_.handle_observation(observation, process_.get_time());
  forwarder_.get_packet_router().set_egress_declined(decision.declines_egress);
  if (decision.round.report) transport_->send_to_controllers(*decision.round.report);
  for (const EdgeProbe& probe : decision.round.probes) {
    if (probe.path.has_source()) {
      forwarder_.get_packet_router().send_edge_probe(probe);
    } else {
      interface_outputs_.at(probe.path.side_index())
          ->send_datagram(to_endpoint(probe.path.responder()), make_probe_payload(probe.id));
    }
  }
}

void FrontendProgram::finish_iteration() {
  const TimePoint current_time = process_.get_time();
  const TimePoint deadline = forwarder_.finish_iteration(current_time);
  if (forwarder_.is_ready() && !announcement_) {
    forwarder_.get_packet_router().open_edge({*ike_output_, *nat_t_output_, *vxlan_output_});
    announcement_ =
        edge_.announce_frontend(process_, policy_.get_health_checks(),
                                std::bind_front(&FrontendProgram::handle_edge_datagrams, this));
  }
  if (ForwarderEvents events = forwarder_.take_events(); !events.is_empty()) {
    process_.post_task([this, events = std::move(events)]() mutable {
      if (events.silent_owners) handle_status(events);
      control_.handle_events(std::move(events));
    });
  }
  if (timer_.is_pending() && timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_.start_once(deadline - current_time, [this] { finish_iteration(); });
}

}  // namespace ipsecgw::simulator
