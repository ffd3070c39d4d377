#include "control_plane/controller/controller_monitor.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"
#include "shared/rpc/controller_rank.h"

namespace ipsecgw {
namespace {

constexpr Duration store_check_interval = 200ms;
// Longer than an election of the store's leader, and the client's retry after it.
constexpr Duration store_check_timeout = 1s;
constexpr Duration store_loss_timeout = 5s;
// Controllers notice the store's return at different times, which should move no shard.
constexpr Duration stale_mirror_timeout = 1s;
// Longer than any timeout to which a silence is compared.
constexpr Duration peer_retention = 1h;

bool contains_id(const google::protobuf::RepeatedPtrField<proto::Id128>& ids,
                 const IncarnationId& incarnation) {
  return absl::c_any_of(
      ids, [&](const proto::Id128& id) { return to_incarnation_id(id) == incarnation; });
}

}  // namespace

ControllerMonitor::ControllerMonitor(ControllerContext& context, Duration failure_timeout,
                                     std::size_t controller_count)
    : context_(context),
      controller_count_(controller_count),
      incarnation_(context.transport.get_local_member().incarnation),
      liveness_(failure_timeout, context.loop.get_time()),
      store_check_timer_(context.loop) {
  check_store();
}

void ControllerMonitor::handle_tick() {
  liveness_.advance_time(context_.loop.get_time());
  const Duration current_time = liveness_.get_observed_time();
  if (store_check_start_time_ && current_time - *store_check_start_time_ > store_check_timeout) {
    context_.is_store_reachable = false;
  }
  expire_peers();
  (context_.is_store_reachable ? store_contact_time_ : store_failure_time_) = current_time;
  if (context_.is_store_reachable || absl::c_none_of(peers_, [this](const auto& entry) {
        return entry.second.is_store_reachable &&
               entry.second.revision > context_.state.get_revision();
      })) {
    current_mirror_time_ = current_time;
  }
}

bool ControllerMonitor::has_lost_store() const {
  return liveness_.get_silence(store_contact_time_) > store_loss_timeout;
}

std::uint32_t ControllerMonitor::get_rank() const {
  const std::size_t connection_count = list_connections().size();
  return (context_.is_store_reachable ? store_rank : 0) +
         (2 * connection_count > controller_count_ ? majority_rank : 0) +
         static_cast<std::uint32_t>(connection_count);
}

// A front end names a dead controller for one failure_timeout, also after a pause of its own.
bool ControllerMonitor::is_isolated() const {
  return outranked_interval_ && !liveness_.is_silent(outranked_interval_->end_time) &&
         outranked_interval_->end_time - outranked_interval_->start_time >=
             2 * liveness_.get_timings().failure_timeout;
}

bool ControllerMonitor::accepts_shards() const {
  return !is_isolated() && liveness_.get_silence(current_mirror_time_) < stale_mirror_timeout;
}

bool ControllerMonitor::hears_frontend() const {
  return frontend_contact_time_ && !liveness_.is_silent(*frontend_contact_time_);
}

void ControllerMonitor::handle_subscription(const proto::SteeringSubscription& subscription) {
  if (!subscription.is_periodic()) return;
  const Duration current_time = liveness_.get_observed_time();
  frontend_contact_time_ = current_time;
  const IncarnationId leader = to_incarnation_id(subscription.highest_controller());
  if (get_silence_duration(leader) < liveness_.get_timings().failure_timeout ||
      std::pair(subscription.highest_rank(), leader) < std::pair(get_rank(), incarnation_)) {
    return;
  }
  if (!outranked_interval_ || liveness_.is_silent(outranked_interval_->end_time)) {
    outranked_interval_ = {current_time, current_time};
  }
  outranked_interval_->end_time = current_time;
}

bool ControllerMonitor::handle_heartbeat(const IncarnationId& sender,
                                         const proto::ControllerHeartbeat& heartbeat) {
  if (sender == incarnation_) return false;
  const Duration current_time = liveness_.get_observed_time();
  Peer& peer = peers_[sender];
  peer.last_heartbeat_time = current_time;
  if (!contains_id(heartbeat.heard_controllers(), incarnation_)) {
    peer.connection_start_time.reset();
    peer.is_store_reachable = false;
    return false;
  }
  if (!peer.connection_start_time) peer.connection_start_time = current_time;
  peer.last_evidence_time = current_time;
  peer.accepts_shards = heartbeat.accepts_shards();
  peer.is_store_reachable = contains_id(heartbeat.store_clients(), sender);
  peer.is_dedicated_scheduler = heartbeat.is_dedicated_scheduler();
  peer.revision = heartbeat.revision();
  for (const proto::Id128& id : heartbeat.connected_controllers()) {
    peers_[to_incarnation_id(id)].last_evidence_time = current_time;
  }
  for (const proto::Id128& id : heartbeat.store_clients()) {
    peers_[to_incarnation_id(id)].last_store_evidence_time = current_time;
  }
  return true;
}

std::vector<ControllerMonitor::Connection> ControllerMonitor::list_connections() const {
  std::vector<Connection> connections{{incarnation_, Duration::max(), accepts_shards(),
                                       context_.is_store_reachable,
                                       context_.is_dedicated_scheduler}};
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.connection_start_time) continue;
    connections.push_back({incarnation, liveness_.get_silence(*peer.connection_start_time),
                           peer.accepts_shards, peer.is_store_reachable,
                           peer.is_dedicated_scheduler});
  }
  return connections;
}

Duration ControllerMonitor::get_silence_duration(const IncarnationId& controller) const {
  if (controller == incarnation_) return 0s;
  const auto peer = peers_.find(controller);
  return liveness_.get_silence(peer == peers_.end() ? 0s : peer->second.last_evidence_time);
}

// After an outage, the first controller to reach the store must not find all others silent.
Duration ControllerMonitor::get_store_silence_duration(const IncarnationId& controller) const {
  if (controller == incarnation_) return 0s;
  const auto peer = peers_.find(controller);
  const Duration evidence_time = peer == peers_.end() ? 0s : peer->second.last_store_evidence_time;
  return liveness_.get_silence(std::max(evidence_time, store_failure_time_));
}

void ControllerMonitor::check_store() {
  store_check_start_time_ = liveness_.get_observed_time();
  const TimePoint start_time = context_.loop.get_time();
  context_.store.probe_watch(scope_.bind_callback([this, start_time](bool is_synchronized) {
    context_.is_store_reachable = is_synchronized;
    if (is_synchronized) synchronization_time_ = start_time;
    store_check_start_time_.reset();
    store_check_timer_.start_once(store_check_interval, [this] { check_store(); });
  }));
}

void ControllerMonitor::expire_peers() {
  for (auto& [incarnation, peer] : peers_) {
    if (peer.last_heartbeat_time && liveness_.is_silent(*peer.last_heartbeat_time)) {
      peer = {.last_evidence_time = peer.last_evidence_time,
              .last_store_evidence_time = peer.last_store_evidence_time};
    }
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.last_heartbeat_time &&
           liveness_.get_silence(entry.second.last_evidence_time) > peer_retention;
  });
}

proto::ControllerHeartbeat ControllerMonitor::create_heartbeat() const {
  proto::ControllerHeartbeat heartbeat;
  heartbeat.set_revision(context_.state.get_revision());
  heartbeat.set_is_dedicated_scheduler(context_.is_dedicated_scheduler);
  heartbeat.set_accepts_shards(accepts_shards());
  if (context_.is_store_reachable) *heartbeat.add_store_clients() = to_proto(incarnation_);
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.last_heartbeat_time) continue;
    *heartbeat.add_heard_controllers() = to_proto(incarnation);
    // A receiver treats the list as current evidence, so older heartbeats would delay detection.
    if (peer.connection_start_time &&
        liveness_.get_silence(*peer.last_heartbeat_time) < 2 * tick_interval) {
      *heartbeat.add_connected_controllers() = to_proto(incarnation);
      if (peer.is_store_reachable) *heartbeat.add_store_clients() = to_proto(incarnation);
    }
  }
  return heartbeat;
}

}  // namespace ipsecgw
