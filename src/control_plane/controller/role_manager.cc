#include "control_plane/controller/role_manager.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

// A controller receives shards from live holders only after being connected for this long.
constexpr Duration handover_delay = 1s;
// For each tick. Their shards take both controllers about 10 ms to stop and to start.
constexpr std::size_t max_handover_tunnel_count = 4096;
// With this many controllers, the scheduler's standby runs no shards either. It has the scheduler's
// model in its memory, and its takeover then moves no shard.
constexpr std::size_t min_count_for_dedicated_standby = 6;
constexpr Duration max_busy_handover_delay = 1s;
constexpr int minority_timeout_factor = 4;
constexpr Duration minority_backoff = 10s;

}  // namespace

RoleManager::RoleManager(ControllerContext& context, const RoleOptions& options, Listener& listener)
    : context_(context),
      incarnation_(context.transport.get_local_member().incarnation),
      options_(options),
      listener_(listener),
      monitor_(context, options.failure_timeout, options.controller_count),
      scheduler_lease_(context, {std::bind_front(&Listener::start_scheduler, &listener),
                                 [this] {
                                   scheduler_loss_time_ = context_.loop.get_time();
                                   listener_.stop_scheduler();
                                 }}),
      tick_timer_(context.loop) {
  tick_timer_.start_periodic(ControllerMonitor::tick_interval, [this] { handle_tick(); });
}

void RoleManager::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_steering_subscription()) {
    return monitor_.handle_subscription(message.steering_subscription());
  }
  if (message.has_node_status()) quorums_.record_node_contact(message.node_status().node().name());
  if (message.has_frontend_status()) {
    quorums_.record_frontend_contact(message.frontend_status().frontend().name());
  }
  // A controller that does not hear this one has taken its shards for that reason alone.
  if (!message.has_controller_heartbeat() ||
      !monitor_.handle_heartbeat(sender.incarnation, message.controller_heartbeat())) {
    return;
  }
  quorums_.record_controller_contact(sender.incarnation);
  for (const proto::ShardGrants& grants : message.controller_heartbeat().shard_grants()) {
    const IncarnationId holder = to_incarnation_id(grants.holder());
    for (int index = 0; index < std::min(grants.shard_indexes_size(), grants.terms_size());
         ++index) {
      if (grants.shard_indexes(index) >= shard_count) continue;
      shards_.merge_grant(grants.shard_indexes(index), {grants.terms(index), holder});
    }
  }
  run_granted_shards();
}

void RoleManager::handle_tick() {
  monitor_.handle_tick();
  quorums_.update_quorum_times(monitor_.get_synchronization_time());
  backoff_.remove_expired_entries(context_.loop.get_time());
  update_dedication();
  const Connections connections = monitor_.list_connections();
  std::set<IncarnationId> peers;
  std::vector<IncarnationId> candidates;
  for (const ControllerMonitor::Connection& connection : connections) {
    if (connection.accepts_shards) {
      backoff_.record_connection(connection.controller);
      candidates.push_back(connection.controller);
    }
    if (connection.controller != incarnation_) peers.insert(connection.controller);
  }
  shards_.set_candidates(std::move(candidates));
  listener_.set_peers(peers);
  if (!monitor_.is_isolated()) {
    divide_shards(connections);
    if (context_.is_store_reachable) update_scheduler(connections);
  }
  send_heartbeat();
  run_granted_shards();
}

bool RoleManager::poll_handover(ShardIndex index) {
  const TimePoint current_time = context_.loop.get_time();
  const TimePoint deadline =
      handover_deadlines_.try_emplace(index, current_time + max_busy_handover_delay).first->second;
  if (current_time < deadline && listener_.is_shard_busy(index)) return false;
  handover_deadlines_.erase(index);
  return true;
}

void RoleManager::update_dedication() {
  const std::size_t factor = context_.is_dedicated_scheduler ? 2 : 1;
  context_.is_dedicated_scheduler = (scheduler_lease_.is_held() || is_spare_standby_) &&
                                    factor * context_.state.tunnels.get_entries().size() >=
                                        options_.dedicated_scheduler_tunnel_count;
}

void RoleManager::divide_shards(const Connections& connections) {
  const bool spares_scheduler =
      std::ranges::count_if(connections, [](const ControllerMonitor::Connection& connection) {
        return connection.accepts_shards && !connection.is_dedicated_scheduler;
      }) >= min_ike_controller_count;
  std::vector<IncarnationId> candidates;
  std::vector<IncarnationId> stable_candidates;
  for (const ControllerMonitor::Connection& connection : connections) {
    if (!connection.accepts_shards || (spares_scheduler && connection.is_dedicated_scheduler))
      continue;
    candidates.push_back(connection.controller);
    if (connection.duration >=
        handover_delay * backoff_.get_handover_factor(connection.controller)) {
      stable_candidates.push_back(connection.controller);
    }
  }
  // A controller that reaches nothing would only take the shards from the others when it returns.
  const bool may_take_over =
      monitor_.accepts_shards() && (context_.is_store_reachable || monitor_.hears_frontend());
  const std::size_t shard_tunnel_count = context_.state.tunnels.get_entries().size() / shard_count;
  std::size_t handover_tunnel_count = 0;
  for (ShardIndex index = 0; index < shard_count; ++index) {
    // A vacant shard counts as silent since this controller's start, which gives controllers that
    // start together the time to connect.
    const IncarnationId holder = shards_.get_holder(index);
    if (holder == incarnation_) {
      const auto preferred = select_by_rendezvous_hash(index, stable_candidates);
      if (preferred == stable_candidates.end() || *preferred == holder) {
        handover_deadlines_.erase(index);
      } else if (handover_tunnel_count < max_handover_tunnel_count) {
        handover_tunnel_count += shard_tunnel_count;
        if (poll_handover(index)) shards_.set_holder(index, *preferred);
      }
    } else if (may_take_over &&
               has_timed_out(holder, monitor_.get_silence_duration(holder), connections.size())) {
      backoff_.record_silence(holder, context_.loop.get_time());
      if (*select_by_rendezvous_hash(index, candidates) == incarnation_) {
        shards_.set_holder(index, incarnation_);
      }
    }
  }
}

// The lease is never handed over, because a takeover discards the scheduler's reports.
void RoleManager::update_scheduler(const Connections& connections) {
  if (scheduler_lease_.is_held()) return scheduler_lease_.store_roster(connections);
  std::vector<IncarnationId> candidates;
  for (const ControllerMonitor::Connection& connection : connections) {
    if (connection.is_store_reachable) candidates.push_back(connection.controller);
  }
  const IncarnationId holder = scheduler_lease_.get_holder();
  std::vector<IncarnationId> successors = candidates;
  std::erase(successors, holder);
  const auto successor = select_by_rendezvous_hash(scheduler_lease_index, successors);
  const bool is_standby = successor != successors.end() && *successor == incarnation_;
  listener_.set_scheduler_standby(is_standby);
  is_spare_standby_ = is_standby && successors.size() + 1 >= min_count_for_dedicated_standby;

  // Controllers that have taken the lease from one without a majority are alive, so it backs off.
  if (2 * candidates.size() > options_.controller_count) scheduler_loss_time_.reset();
  if (scheduler_loss_time_ && context_.loop.get_time() - *scheduler_loss_time_ < minority_backoff) {
    return;
  }
  if (has_timed_out(holder, monitor_.get_store_silence_duration(holder), candidates.size()) &&
      *select_by_rendezvous_hash(scheduler_lease_index, candidates) == incarnation_) {
    scheduler_lease_.take_lease();
  }
}

// A controller without a majority is more likely cut off than the last survivor, so it acts after
// the others would, and after a front end would have reported them.
bool RoleManager::has_timed_out(const IncarnationId& holder, Duration silence,
                                std::size_t connected_count) {
  const int factor = 2 * connected_count > options_.controller_count
                         ? backoff_.get_timeout_factor(holder)
                         : minority_timeout_factor;
  return silence >= factor * options_.failure_timeout;
}

void RoleManager::run_granted_shards() {
  const bool is_isolated = monitor_.is_isolated();
  for (ShardIndex index = 0; index < shard_count; ++index) {
    const bool is_granted = !is_isolated && shards_.get_holder(index) == incarnation_;
    if (running_shards_[index] == is_granted) continue;
    running_shards_[index] = is_granted;
    if (is_granted) {
      listener_.start_shard(index);
    } else {
      listener_.stop_shard(index);
    }
  }
}

void RoleManager::send_heartbeat() {
  proto::ControlMessage message;
  proto::ControllerHeartbeat& heartbeat = *message.mutable_controller_heartbeat();
  heartbeat = monitor_.create_heartbeat();
  std::map<IncarnationId, proto::ShardGrants*> grants_by_holder;
  for (ShardIndex index = 0; index < shard_count; ++index) {
    const auto& [term, holder] = shards_.get_grant(index);
    if (term == 0) continue;
    proto::ShardGrants*& grants = grants_by_holder[holder];
    if (grants == nullptr) {
      grants = heartbeat.add_shard_grants();
      *grants->mutable_holder() = to_proto(holder);
    }
    grants->add_shard_indexes(index);
    grants->add_terms(term);
  }
  context_.transport.send_to_controllers(message);
}

}  // namespace ipsecgw
