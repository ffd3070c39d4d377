#include "control_plane/controller/controller_monitor.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration store_check_interval = 200ms;
// Longer than an election of the store's leader, and the client's retry after it.
constexpr Duration store_check_timeout = 1s;
constexpr Duration store_loss_timeout = 5s;
// Longer than any timeout to which a silence is compared.
constexpr Duration peer_retention = 1h;

}  // namespace

ControllerMonitor::ControllerMonitor(ControllerContext& context, Duration failure_timeout)
    : context_(context),
      incarnation_(context.transport.get_local_member().incarnation),
      liveness_(failure_timeout, context.loop.get_time()),
      store_check_timer_(context.loop) {
  check_store();
}

void ControllerMonitor::handle_tick() {
  liveness_.advance_time(context_.loop.get_time());
  const Duration current_time = liveness_.get_observed_time();
  if (store_check_start_time_ && current_time - *store_check_start_time_ > store_check_timeout) {
    is_store_reachable_ = false;
  }
  expire_peers();
  if (is_store_reachable_) {
    store_contact_time_ = current_time;
    send_heartbeat();
  } else {
    observation_start_time_ = current_time;
  }
}

bool ControllerMonitor::has_lost_store() const {
  return liveness_.get_observed_time() - store_contact_time_ > store_loss_timeout;
}

void ControllerMonitor::handle_heartbeat(const IncarnationId& sender,
                                         const proto::ControllerHeartbeat& heartbeat) {
  if (sender == incarnation_) return;
  const Duration current_time = liveness_.get_observed_time();
  Peer& peer = peers_[sender];
  peer.last_heartbeat_time = current_time;
  if (std::none_of(heartbeat.heard_controllers().begin(), heartbeat.heard_controllers().end(),
                   [&](const proto::Id128& id) { return to_incarnation_id(id) == incarnation_; })) {
    peer.connection_start_time.reset();
    return;
  }
  if (!peer.connection_start_time) peer.connection_start_time = current_time;
  peer.last_evidence_time = current_time;
  for (const proto::Id128& id : heartbeat.connected_controllers()) {
    peers_[to_incarnation_id(id)].last_evidence_time = current_time;
  }
}

std::map<IncarnationId, Duration> ControllerMonitor::get_connection_durations() const {
  std::map<IncarnationId, Duration> durations{{incarnation_, Duration::max()}};
  for (const auto& [incarnation, peer] : peers_) {
    if (peer.connection_start_time) {
      durations.emplace(incarnation, liveness_.get_observed_time() - *peer.connection_start_time);
    }
  }
  return durations;
}

Duration ControllerMonitor::get_silence_duration(const IncarnationId& controller) const {
  if (controller == incarnation_) return 0s;
  const auto peer = peers_.find(controller);
  const Duration evidence_time = peer == peers_.end() ? 0s : peer->second.last_evidence_time;
  return liveness_.get_silence(std::max(evidence_time, observation_start_time_));
}

void ControllerMonitor::check_store() {
  store_check_start_time_ = liveness_.get_observed_time();
  context_.store.probe_watch(scope_.bind_callback([this](bool is_synchronized) {
    is_store_reachable_ = is_synchronized;
    store_check_start_time_.reset();
    store_check_timer_.start_once(store_check_interval, [this] { check_store(); });
  }));
}

void ControllerMonitor::expire_peers() {
  for (auto& [incarnation, peer] : peers_) {
    if (peer.last_heartbeat_time && liveness_.is_silent(*peer.last_heartbeat_time)) {
      peer = {.last_evidence_time = peer.last_evidence_time};
    }
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.last_heartbeat_time &&
           liveness_.get_silence(entry.second.last_evidence_time) > peer_retention;
  });
}

void ControllerMonitor::send_heartbeat() {
  proto::ControlMessage message;
  proto::ControllerHeartbeat& heartbeat = *message.mutable_controller_heartbeat();
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.last_heartbeat_time) continue;
    *heartbeat.add_heard_controllers() = to_proto(incarnation);
    // A receiver treats the list as current evidence, so older heartbeats would delay detection.
    if (peer.connection_start_time &&
        liveness_.get_silence(*peer.last_heartbeat_time) < 2 * tick_interval) {
      *heartbeat.add_connected_controllers() = to_proto(incarnation);
    }
  }
  context_.transport.send_to_controllers(message);
}

}  // namespace ipsecgw
