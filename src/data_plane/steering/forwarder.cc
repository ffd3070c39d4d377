#include "data_plane/steering/forwarder.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

Forwarder::Forwarder(const ForwarderConfig& config, DatagramOutput& link_output,
                     PacketCounters& counters, TimePoint start_time)
    : timings_(config.failure_timeout),
      port_(make_link_member_id(config.incarnation), config.mtu, link_output, counters.drops),
      node_links_(port_, config.mirror, config.mtu, config.failure_timeout, start_time),
      table_(node_links_, config.mirror),
      packet_router_(table_, port_, node_links_, ike_queue_, edge_input_, config.read_busy_time,
                     config.underlay_mtu, counters) {}

void Forwarder::handle_message(const IncarnationId& controller, ForwarderMessage message,
                               TimePoint current_time) {
  const proto::ControlMessage& body = message.body;
  if (body.has_steering_update()) {
    apply_update(body.steering_update(), std::move(message.networks), current_time);
  }
  if (body.has_sibling_message()) {
    node_links_.introduce_frontend(body.sibling_message().request().frontend());
  }
  if (body.has_ike_datagram()) packet_router_.send_ike_datagram(body.ike_datagram());
  for (const proto::HostPacket& packet : body.host_packets().packets()) {
    packet_router_.send_service_packet(packet);
  }
  if (body.has_path_check_request()) {
    if (auto response = packet_router_.check_path(body.path_check_request())) {
      events_.path_checks.emplace_back(controller, std::move(*response));
    }
  }
  for (const proto::TunnelTarget& target : body.steer_command().targets()) {
    if (!acknowledge_target(controller, target)) {
      deferred_targets_[target.tunnel_index()] = {controller, target,
                                                  current_time + timings_.failure_timeout};
    }
  }
}

TimePoint Forwarder::finish_iteration(TimePoint current_time) {
  TimePoint probe_deadline = TimePoint::max();
  if (has_been_member_) {
    probe_deadline = node_links_.probe_nodes(table_, current_time);
    probe_deadline = std::min(probe_deadline, node_links_.poll_nodes(table_, current_time));
    if (is_member_ && !is_ready_ && table_.is_complete()) {
      is_ready_ = node_links_.is_every_node_responsive_or_silent();
    }
  }
  const TimePoint marker_deadline = node_links_.release_end_markers(current_time);
  packet_router_.finish_iteration(current_time);
  port_.flush_segments();

  if (current_time >= next_status_time_ ||
      reported_silent_owners_ != node_links_.get_silent_owners()) {
    next_status_time_ = current_time + timings_.heartbeat_interval;
    reported_silent_owners_ = node_links_.get_silent_owners();
    events_.silent_owners = reported_silent_owners_;
    events_.failed_owners = table_.list_unconfirmed_failures();
    events_.target_digest = table_.get_target_digest();
    events_.unpublished_targets = table_.take_unpublished_targets();
    events_.responsive_joining_owners = node_links_.list_responsive_joining_owners(table_);
    events_.link_losses = node_links_.list_link_losses();
    events_.edge_input = std::exchange(edge_input_, {});
    events_.node_count = node_links_.count_expected_nodes(table_);
    events_.responsive_node_count = is_member_ ? node_links_.count_responsive_nodes() : 0;
  }
  const TimePoint relay_time = ike_queue_.get_relay_time();
  is_ike_relay_deferred_ = relay_time != TimePoint::max() && relay_time > current_time;
  return std::min({probe_deadline, marker_deadline, next_status_time_,
                   is_ike_relay_deferred_ ? relay_time : TimePoint::max()});
}

ForwarderEvents Forwarder::take_events() {
  if (!is_ike_relay_deferred_) events_.ike_datagrams = ike_queue_.take_datagrams();
  events_.service_packets = packet_router_.take_service_packets();
  return std::exchange(events_, {});
}

void Forwarder::apply_update(const proto::SteeringUpdate& update, NetworkConfigurations networks,
                             TimePoint current_time) {
  for (const Vni vni : table_.apply_update(update, std::move(networks))) {
    packet_router_.remove_network(vni);
  }
  for (const proto::Id128& owner : update.removed_owners()) {
    node_links_.cancel_announcement(to_owner_id(owner));
  }
  is_member_ = update.is_member();
  has_been_member_ |= is_member_;
  std::erase_if(deferred_targets_, [&](const auto& entry) {
    const DeferredTarget& deferred = entry.second;
    return current_time >= deferred.expiry_time ||
           acknowledge_target(deferred.controller, deferred.target);
  });
}

bool Forwarder::acknowledge_target(const IncarnationId& controller,
                                   const proto::TunnelTarget& target) {
  std::optional<proto::TunnelTarget> current_target = table_.apply_target(target);
  if (!current_target) return false;
  *events_.acknowledgements[controller].add_targets() = std::move(*current_target);
  return true;
}

}  // namespace ipsecgw
