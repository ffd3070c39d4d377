#include "shared/rpc/relaying_transport.h"

#include "shared/common/proto_conversion.h"
#include "shared/rpc/message_permissions.h"

namespace ipsecgw {
namespace {

// In units of failure_timeout: how long a controller requests paths to a member that is silent.
constexpr int contact_lifetime_factor = 20;

proto::ControlMessage make_relayed_message(const IncarnationId& recipient) {
  proto::ControlMessage message;
  *message.mutable_relayed_message()->mutable_recipient() = to_proto(recipient);
  return message;
}

}  // namespace

RelayingTransport::RelayingTransport(EventLoop& loop, std::unique_ptr<Transport> direct,
                                     Duration failure_timeout)
    : loop_(loop),
      liveness_(failure_timeout, loop.get_time()),
      request_timer_(loop),
      direct_(std::move(direct)) {
  direct_->set_message_handler(std::bind_front(&RelayingTransport::handle_message, this));
  if (is_controller())
    request_timer_.start_periodic(liveness_.get_timings().heartbeat_interval,
                                  [this] { request_paths(); });
}

void RelayingTransport::send_message(const IncarnationId& recipient,
                                     proto::ControlMessage message) {
  if (const auto path = paths_.find(recipient); path != paths_.end()) {
    send_copy(recipient, path->second, message);
  }
  expect_member(recipient);
  direct_->send_message(recipient, std::move(message));
}

// A member that was never heard is known from the store, and may have started behind the fault.
void RelayingTransport::expect_member(const IncarnationId& member) {
  if (is_controller()) contacts_.try_emplace(member, Contact{0s, get_contact_expiry_time()});
}

void RelayingTransport::send_to_controllers(const proto::ControlMessage& message) {
  for (const auto& [recipient, path] : paths_) {
    if (path.role == Role::controller) send_copy(recipient, path, message);
  }
  direct_->send_to_controllers(message);
}

void RelayingTransport::send_copy(const IncarnationId& recipient, const Path& path,
                                  const proto::ControlMessage& message) {
  if (loop_.get_time() >= path.expiry_time) return;
  proto::ControlMessage copy = make_relayed_message(recipient);
  *copy.mutable_relayed_message()->mutable_message() = message;
  direct_->send_message(path.relay, std::move(copy));
}

bool RelayingTransport::was_recently_isolated() const {
  return isolation_end_time_ &&
         liveness_.get_observed_time() <
             *isolation_end_time_ + liveness_.get_timings().reconnection_timeout;
}

bool RelayingTransport::may_be_reconnecting(const IncarnationId& member) const {
  return was_recently_isolated() && !reconnected_members_.contains(member);
}

void RelayingTransport::record_status(const Member& origin) {
  if (origin.failure_domain != get_local_member().failure_domain) {
    const Duration current_time = liveness_.get_observed_time();
    const std::optional<Duration> previous_time = std::exchange(remote_status_time_, current_time);
    const LivenessTimings& timings = liveness_.get_timings();
    if (!previous_time || liveness_.get_silence(*previous_time) >=
                              timings.node_status_interval + timings.status_margin) {
      isolation_end_time_ = current_time;
      reconnected_members_.clear();
    }
  }
  if (was_recently_isolated()) reconnected_members_.insert(origin.incarnation);
}

void RelayingTransport::deliver_message(const Member& origin,
                                        const proto::ControlMessage& message) {
  if (message.has_node_status() || message.has_frontend_status()) record_status(origin);
  handler_(origin, message);
}

void RelayingTransport::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (is_controller()) {
    const LivenessTimings& timings = liveness_.get_timings();
    const Duration interval =
        sender.role == Role::node ? timings.node_status_interval : timings.heartbeat_interval;
    contacts_[sender.incarnation] = {
        liveness_.get_observed_time() + interval + timings.status_margin, get_contact_expiry_time(),
        sender.role == Role::controller};
  }
  if (!message.has_relayed_message()) return deliver_message(sender, message);
  const proto::RelayedMessage& relayed = message.relayed_message();
  if (to_incarnation_id(relayed.recipient()) != get_local_member().incarnation) {
    if (is_controller()) forward_message(sender, message);
  } else if (sender.role == Role::controller) {  // No other role may vouch for an origin.
    accept_message(sender, relayed);
  }
}

void RelayingTransport::forward_message(const Member& sender, proto::ControlMessage message) {
  proto::RelayedMessage& relayed = *message.mutable_relayed_message();
  if (relayed.has_message() && !is_message_permitted(sender.role, relayed.message().body_case())) {
    return;
  }
  *relayed.mutable_origin()->mutable_incarnation() = to_proto(sender.incarnation);
  relayed.mutable_origin()->set_name(sender.name);
  relayed.mutable_origin()->set_failure_domain(sender.failure_domain);
  relayed.mutable_origin()->set_version(sender.version);
  relayed.set_origin_role(static_cast<std::uint32_t>(sender.role));
  const IncarnationId recipient = to_incarnation_id(relayed.recipient());
  direct_->send_message(recipient, std::move(message));
}

void RelayingTransport::accept_message(const Member& relay, const proto::RelayedMessage& relayed) {
  const Member origin{to_incarnation_id(relayed.origin().incarnation()),
                      static_cast<Role>(relayed.origin_role()), relayed.origin().name(),
                      relayed.origin().failure_domain(), relayed.origin().version()};
  if (!is_controller() && origin.role != Role::controller) return;
  if (relayed.has_message()) return deliver_message(origin, relayed.message());

  const TimePoint current_time = loop_.get_time();
  std::erase_if(paths_,
                [&](const auto& entry) { return entry.second.expiry_time <= current_time; });
  paths_[origin.incarnation] = {relay.incarnation, origin.role,
                                current_time + liveness_.get_timings().control_timeout};
  if (is_controller()) contacts_[origin.incarnation].expiry_time = get_contact_expiry_time();
  if (relayed.is_path_request()) {
    direct_->send_message(relay.incarnation, make_relayed_message(origin.incarnation));
  }
}

void RelayingTransport::request_paths() {
  liveness_.advance_time(loop_.get_time());
  const Duration current_time = liveness_.get_observed_time();
  contacts_.erase(get_local_member().incarnation);
  std::erase_if(contacts_,
                [&](const auto& entry) { return entry.second.expiry_time <= current_time; });

  std::vector<IncarnationId> relays;
  for (const auto& [incarnation, contact] : contacts_) {
    if (contact.is_controller && current_time < contact.silence_time) relays.push_back(incarnation);
  }
  for (const auto& [incarnation, contact] : contacts_) {
    if (current_time < contact.silence_time) continue;
    proto::ControlMessage request = make_relayed_message(incarnation);
    request.mutable_relayed_message()->set_is_path_request(true);
    for (const IncarnationId& relay : relays) direct_->send_message(relay, request);
  }
}

Duration RelayingTransport::get_contact_expiry_time() const {
  return liveness_.get_observed_time() +
         contact_lifetime_factor * liveness_.get_timings().failure_timeout;
}

}  // namespace ipsecgw
