#include "data_plane/steering/frontend_control.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

bool is_next_update(const proto::SteeringSubscription& subscription,
                    const proto::SteeringUpdate& update) {
  if (update.subscription_id() != subscription.subscription_id()) return false;
  if (update.stream_id() == subscription.stream_id()) {
    return update.sequence_number() == subscription.sequence_number() + 1;
  }
  return update.stream_id() > subscription.stream_id() && update.sequence_number() == 1;
}

}  // namespace

FrontendControl::FrontendControl(EventLoop& loop, Transport& transport,
                                 proto::FrontendRecord frontend, Duration failure_timeout,
                                 ForwarderChannel send_to_forwarder, DropCounters& drops)
    : loop_(loop),
      transport_(transport),
      frontend_(std::move(frontend)),
      timings_(failure_timeout),
      send_to_forwarder_(std::move(send_to_forwarder)),
      drops_(drops),
      controllers_(loop.get_time(), failure_timeout),
      heartbeat_timer_(loop) {
  subscription_.set_group(frontend_.group().name());
  heartbeat_timer_.start_periodic(timings_.heartbeat_interval, [this] {
    controllers_.advance_time(loop_.get_time());
    select_publisher();
    send_subscription(/*is_periodic=*/true);
    siblings_.handle_heartbeat(
        {controllers_.has_table_source(), has_unresponsive_node_, &subscription_});
  });
}

void FrontendControl::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_steering_update()) {
    handle_update(sender.incarnation, message);
  } else if (message.has_steer_command()) {
    // Until its first update, the controller may be using a store that was rolled back.
    if (controllers_.get_lag(sender.incarnation) == Duration::max()) return;
    for (const proto::TunnelTarget& target : message.steer_command().targets()) {
      siblings_.get_table().apply_target(target);
    }
    send_to_forwarder_(sender.incarnation, message);
  } else if (message.has_sibling_message()) {
    if (!controllers_.has_table_source())
      siblings_.handle_message(sender, message.sibling_message());
  } else if (message.has_ike_datagram() || message.has_host_packets() ||
             message.has_path_check_request()) {
    ike_affinity_.record_sender(as_byte_span(message.ike_datagram().payload()), sender.incarnation);
    send_to_forwarder_(sender.incarnation, message);
  }
}

void FrontendControl::handle_events(ForwarderEvents events) {
  if (events.silent_owners) {
    send_status(events);
    has_unresponsive_node_ = events.responsive_node_count < events.node_count;
    if (has_unresponsive_node_ && 2 * events.responsive_node_count <= events.node_count) {
      reconnection_deadline_ = loop_.get_time() + timings_.reconnection_timeout;
    }
    subscription_.clear_failed_owners();
    for (const OwnerId& owner : events.failed_owners) {
      *subscription_.add_failed_owners() = to_proto(owner);
    }
    subscription_.set_target_digest(events.target_digest);
  }
  if (!events.unpublished_targets.empty()) {
    proto::ControlMessage message;
    message.mutable_steer_acknowledgement()->mutable_targets()->Add(
        events.unpublished_targets.begin(), events.unpublished_targets.end());
    transport_.send_to_controllers(message);
  }
  for (auto& [controller, acknowledgement] : events.acknowledgements) {
    proto::ControlMessage message;
    *message.mutable_steer_acknowledgement() = std::move(acknowledgement);
    transport_.send_message(controller, std::move(message));
  }
  for (auto& [controller, response] : events.path_checks) {
    proto::ControlMessage message;
    *message.mutable_path_check_response() = std::move(response);
    transport_.send_message(controller, std::move(message));
  }
  if (!events.service_packets.empty()) {
    proto::ControlMessage message;
    for (proto::HostPacket& packet : events.service_packets) {
      *message.mutable_host_packets()->add_packets() = std::move(packet);
    }
    transport_.send_to_controllers(message);
  }
  relay_ike_datagrams(std::move(events.ike_datagrams));
}

bool FrontendControl::has_current_table() const {
  const IncarnationId publisher = get_publisher();
  return is_table_complete_ && publisher_revision_ >= required_revision_ &&
         controllers_.get_lag(publisher) < timings_.control_timeout &&
         (loop_.get_time() >= reconnection_deadline_ || !controllers_.is_cut_off(publisher));
}

// A sibling reads the answer to its probe within one interval, so the second status reports it.
void FrontendControl::set_ready(bool is_ready) {
  unready_end_time_ =
      is_ready ? std::min(unready_end_time_, loop_.get_time() + timings_.heartbeat_interval * 3 / 2)
               : TimePoint::max();
}

void FrontendControl::handle_update(const IncarnationId& controller,
                                    const proto::ControlMessage& message) {
  const proto::SteeringUpdate& update = message.steering_update();
  controllers_.advance_time(loop_.get_time());
  if (controllers_.get_lag(controller) >= timings_.failure_timeout) {
    required_revision_ = std::max(required_revision_, update.revision());
  }
  if (controller == get_publisher()) {
    publisher_revision_ = std::max(publisher_revision_, update.revision());
    // After a partition, the connection first delivers the old updates that it had queued.
    const Duration silence =
        loop_.get_time() - std::exchange(publisher_update_time_, loop_.get_time());
    if (std::min(silence, controllers_.get_lag(controller)) >= timings_.control_timeout) {
      renew_subscription();
    }
  }
  controllers_.handle_heartbeat(controller, update.revision());
  if (update.controller_rank() != 0) {
    controllers_.set_status(controller, update);
  }
  if (update.history_mark().revision() > subscription_.history_mark().revision()) {
    *subscription_.mutable_history_mark() = update.history_mark();
  }
  if (!subscription_.has_publisher()) select_publisher();
  if (!is_next_update(subscription_, update)) return;

  awaits_admission_ &= !update.is_member();
  apply_update(controller, message);
  is_table_complete_ = update.is_complete();
  if (!update.has_old_configuration()) {
    subscription_.set_revision(update.revision());
    if (update.is_complete()) subscription_.set_complete_revision(update.revision());
  }
  subscription_.set_stream_id(update.stream_id());
  subscription_.set_sequence_number(update.sequence_number());
  send_subscription(/*is_periodic=*/false);
}

void FrontendControl::apply_update(const IncarnationId& sender, proto::ControlMessage message) {
  if (awaits_admission_) message.mutable_steering_update()->set_is_member(true);
  vni_history_.filter_update(*message.mutable_steering_update());
  siblings_.get_table().apply_update(message.steering_update());
  send_to_forwarder_(sender, message);
}

// The revision and the mark let a controller notice that the store has lost what the table shows.
// Its stream then names every entry again.
void FrontendControl::apply_sibling_update(proto::SteeringUpdate update) {
  awaits_admission_ = true;
  if (subscription_.stream_id() != 0) renew_subscription();
  subscription_.set_revision(std::max(subscription_.revision(), update.revision()));
  if (update.history_mark().revision() > subscription_.history_mark().revision()) {
    *subscription_.mutable_history_mark() = update.history_mark();
  }
  proto::ControlMessage message;
  *message.mutable_steering_update() = std::move(update);
  apply_update(/*sender=*/{}, std::move(message));
}

void FrontendControl::introduce_frontend(const proto::FrontendRecord& sibling) {
  proto::ControlMessage message;
  *message.mutable_sibling_message()->mutable_request()->mutable_frontend() = sibling;
  send_to_forwarder_(/*controller=*/{}, message);
}

void FrontendControl::restore_vni_history(const std::string& saved_state) {
  vni_history_ = VniHistory(saved_state);
  siblings_.refuse_tables();
}

void FrontendControl::select_publisher() {
  // A change can cost a whole table, and SteerCommands do not depend on the publisher.
  if (controllers_.get_lag(get_publisher()) < timings_.control_timeout) return;

  const std::vector<IncarnationId> candidates = controllers_.list_preferred_controllers();
  const auto selected = select_by_rendezvous_hash(frontend_.incarnation().low(), candidates);
  if (selected == candidates.end() || *selected == get_publisher()) return;
  log_info("following the steering updates of controller {}", selected->to_string());
  *subscription_.mutable_publisher() = to_proto(*selected);
  renew_subscription();
}

void FrontendControl::renew_subscription() {
  subscription_.set_subscription_id(subscription_.subscription_id() + 1);
  is_table_complete_ = false;
  subscription_.clear_stream_id();
  subscription_.clear_sequence_number();
  send_subscription(/*is_periodic=*/false);
}

void FrontendControl::send_subscription(bool is_periodic) {
  subscription_.set_is_periodic(is_periodic);
  const auto [rank, controller] = controllers_.get_highest_rank();
  subscription_.set_highest_rank(rank);
  *subscription_.mutable_highest_controller() = to_proto(controller);
  proto::ControlMessage message;
  *message.mutable_steering_subscription() = subscription_;
  if (is_periodic) {
    transport_.send_to_controllers(message);
  } else {
    transport_.send_message(get_publisher(), std::move(message));
  }
}

void FrontendControl::send_status(const ForwarderEvents& events) {
  proto::ControlMessage message;
  proto::FrontendStatus& status = *message.mutable_frontend_status();
  *status.mutable_frontend() = frontend_;
  status.set_sequence_number(++status_count_);
  status.set_is_unready(loop_.get_time() < unready_end_time_);
  for (const auto& [vni, uid] : vni_history_.get_contested_networks())
    (*status.mutable_contested_networks())[vni] = uid;
  status.set_steered_packet_count(events.received_count.packet_count);
  status.set_steered_byte_count(events.received_count.byte_count);
  status.mutable_link_losses()->Add(events.link_losses.begin(), events.link_losses.end());
  for (const OwnerId& owner : *events.silent_owners) *status.add_silent_owners() = to_proto(owner);
  for (const OwnerId& owner : events.responsive_joining_owners) {
    *status.add_responsive_joining_owners() = to_proto(owner);
  }
  transport_.send_to_controllers(message);
}

void FrontendControl::relay_ike_datagrams(std::vector<proto::IkeDatagram> datagrams) {
  const std::vector<IncarnationId> candidates = controllers_.list_preferred_controllers();
  if (candidates.empty()) {
    drops_.count_drop(DropReason::no_controller, datagrams.size());
    return;
  }
  for (proto::IkeDatagram& datagram : datagrams) {
    const ByteSpan payload = as_byte_span(datagram.payload());
    auto controller = std::ranges::find(candidates, ike_affinity_.find_controller(payload));
    if (controller == candidates.end()) {
      // Through any front end, IKE_AUTH then reaches the controller that answered IKE_SA_INIT.
      const auto initiator_spi = read_big_endian<std::uint64_t>(payload.data());
      controller = select_by_rendezvous_hash(initiator_spi, candidates);
    }
    *datagram.mutable_frontend() = frontend_.incarnation();
    proto::ControlMessage message;
    *message.mutable_ike_datagram() = std::move(datagram);
    transport_.send_message(*controller, std::move(message));
  }
}

IncarnationId FrontendControl::get_publisher() const {
  return to_incarnation_id(subscription_.publisher());
}

}  // namespace ipsecgw
