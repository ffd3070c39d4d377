#include "control_plane/controller/steering_publisher.h"

#include <algorithm>

#include "control_plane/placement/shared_commitment.h"
#include "control_plane/store/learned_routes.h"
#include "control_plane/store/tunnel_liveness.h"
#include "control_plane/store/unknown_vnis.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration resend_timeout = 50ms;

// Returns null if the tunnel is absent or marked deleted.
const proto::NetworkRecord* find_tunnel_network(const ClusterState& state, TunnelIndex index) {
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  if (tunnel == nullptr || tunnel->is_deleted()) return nullptr;
  return state.networks.find_record(tunnel->vni());
}

void append_node(const ClusterState& state, const OwnerId& owner, proto::SteeringUpdate& update) {
  // A joining owner is probed too, because its activation can depend on that.
  const proto::NodeRecord* record = state.nodes.find_record(owner);
  if (state.nodes.get_unstored_keys().contains(owner)) {
    // A removal would end the front end's reports of the failure, which the scheduler may have
    // missed so far.
    *update.add_failed_owners() = to_proto(owner);
  } else if (record == nullptr || record->state() > proto::OWNER_STATE_ACTIVE) {
    *update.add_removed_owners() = to_proto(owner);
    return;
  }
  proto::SteeringNode& node = *update.add_nodes();
  *node.mutable_owner() = to_proto(owner);
  node.set_is_joining_or_draining(record->state() == proto::OWNER_STATE_JOINING ||
                                  state.is_node_draining(record->node().name()));
  for (const proto::WorkerEndpoints& worker : record->node().workers()) {
    *node.add_link_endpoints() = worker.link();
  }
}

// Returns the number of prefixes that it adds.
int append_network(const ClusterState& state, const std::string& group, Vni vni,
                   proto::SteeringUpdate& update) {
  const Stored<proto::NetworkRecord>* stored = state.networks.find_entry(vni);
  const bool is_in_group = stored != nullptr && stored->record.frontend_group() == group;
  if (!is_in_group) update.add_removed_vnis(vni);
  if (stored == nullptr) return 0;
  proto::NetworkRecord& network =
      is_in_group ? *update.add_networks() : *update.add_other_group_networks();
  network = stored->record;
  if (!is_in_group) {
    network.clear_routes();
  } else if (const proto::RemoteEndpointRecord* endpoint = state.endpoints.find_record(vni)) {
    *network.mutable_address_pools() = endpoint->address_pools();
  }
  const proto::TenantRecord* tenant = state.tenants.find_record(network.tenant());
  proto::NetworkOrigin& origin = (*update.mutable_network_origins())[vni];
  origin.set_tenant_uid(tenant == nullptr ? 0 : tenant->uid());
  origin.set_create_revision(stored->create_revision);
  return network.routes_size();
}

// Front ends have no clock for an extra rate, so it counts until it ends, as in admission.
std::uint64_t get_shared_packet_rate(const Stored<proto::TenantRecord>* tenant, WallTime time) {
  if (tenant == nullptr) return 0;
  const TwoWayRate rate =
      SharedCommitment::from_record(tenant->record).get_rate(time, WallTime::max());
  return std::llround(std::max(rate.inbound.packets_per_second, rate.outbound.packets_per_second));
}

std::string get_peer_address(const proto::SessionRecord* session) {
  return session == nullptr ? "" : session->peer().address();
}

// Returns the number of prefixes that it adds.
int append_tunnel(const ClusterState& state, const std::string& group, TunnelIndex index,
                  WallTime time, proto::SteeringUpdate& update) {
  const proto::NetworkRecord* network = find_tunnel_network(state, index);
  if (network == nullptr || network->frontend_group() != group) {
    update.add_removed_tunnel_indexes(index);
    return 0;
  }
  const proto::TunnelRecord& record = *state.tunnels.find_record(index);
  proto::SteeringTunnel& tunnel = *update.add_tunnels();
  tunnel.set_vni(record.vni());
  tunnel.set_network_uid(network->uid());
  *tunnel.mutable_remote_prefixes() = record.remote_prefixes();
  tunnel.set_route_priority(record.route_priority());
  const proto::SessionRecord* session = state.sessions.find_record(index);
  tunnel.set_is_withdrawn(are_routes_withdrawn(record, session));
  tunnel.set_peer_address(get_peer_address(session));
  const proto::BgpRecord& bgp = get_routing_bgp_record(record, session);
  *tunnel.mutable_learned_routes() = bgp.learned();
  tunnel.set_learned_routes_digest(bgp.routes_digest());
  tunnel.set_committed_packets_per_second(record.committed_rate().packets_per_second());
  tunnel.set_outbound_committed_packets_per_second(
      to_proto(get_commitment(record).outbound).packets_per_second());
  tunnel.set_shared_packets_per_second(
      get_shared_packet_rate(state.tenants.find_entry(record.tenant()), time));
  proto::TunnelTarget& target = *tunnel.mutable_target();
  target.set_tunnel_index(index);
  target.set_tunnel_uid(record.uid());
  if (const proto::PlacementRecord* placement = state.placements.find_record(index)) {
    target.set_epoch(placement->epoch());
    *target.mutable_worker() = placement->worker();
    tunnel.set_is_target_active(placement->is_active());
    if (placement->has_standby()) *tunnel.mutable_standby() = placement->standby();
  }
  return record.remote_prefixes_size() + static_cast<int>(bgp.learned_prefix_count());
}

// Each pass overlaps the cache misses of one level of the records' pointers.
void prefetch_tunnels(const ClusterState& state, const absl::btree_set<TunnelIndex>& indexes,
                      TunnelIndex first_index) {
  std::vector<TunnelIndex> next_indexes;
  for (auto index = indexes.lower_bound(first_index);
       index != indexes.end() && next_indexes.size() < SteeringPublisher::max_update_entry_count;
       ++index) {
    next_indexes.push_back(*index);
  }
  for (const TunnelIndex index : next_indexes) {
    state.tunnels.prefetch_entry(index);
    state.sessions.prefetch_entry(index);
    state.placements.prefetch_entry(index);
  }
  for (const TunnelIndex index : next_indexes) {
    if (const proto::TunnelRecord* tunnel = state.tunnels.find_record(index)) {
      state.networks.prefetch_entry(tunnel->vni());
      __builtin_prefetch(&tunnel->tenant());
      __builtin_prefetch(&tunnel->committed_rate());
      __builtin_prefetch(tunnel->remote_prefixes().data());
    }
    if (const auto* session = state.sessions.find_record(index))
      __builtin_prefetch(&session->peer());
    if (const proto::PlacementRecord* placement = state.placements.find_record(index)) {
      __builtin_prefetch(&placement->worker());
      __builtin_prefetch(&placement->standby());
    }
  }
}

void set_store_position(const ControllerContext& context, proto::SteeringUpdate& update) {
  update.set_revision(context.state.get_revision());
  *update.mutable_history_mark() = to_proto(context.store.get_history_mark());
}

template <typename Key, typename Record>
absl::btree_set<Key> collect_keys(const Table<Key, Record>& table) {
  absl::btree_set<Key> keys;
  for (const auto& [key, entry] : table.get_entries()) keys.insert(keys.end(), key);
  return keys;
}

}  // namespace

bool SteeringPublisher::Stream::has_pending_entries() const {
  return is_membership_pending || !pending_owners.empty() || !pending_vnis.empty() ||
         !pending_tunnels.empty();
}

bool SteeringPublisher::Stream::can_send_update() const {
  if (unacknowledged_messages.empty()) return has_pending_entries();
  return unacknowledged_messages.size() < max_unacknowledged_count &&
         pending_vnis.size() + pending_tunnels.size() >= max_update_entry_count;
}

template <typename Key>
void SteeringPublisher::ChangeHistory<Key>::add_pending_keys(Stream& stream,
                                                             Revision known_revision) const {
  for (const auto& [key, revision] : revisions) {
    if (revision > known_revision) (stream.*pending_keys).insert(key);
  }
}

template <typename Key>
void SteeringPublisher::ChangeHistory<Key>::remove_changes_until(Revision revision) {
  absl::erase_if(revisions, [revision](const auto& entry) { return entry.second <= revision; });
}

SteeringPublisher::SteeringPublisher(ControllerContext& context,
                                     std::function<std::uint32_t()> get_rank)
    : context_(context),
      get_rank_(std::move(get_rank)),
      update_timer_(context.loop),
      expiry_timer_(context.loop) {
  watch_tables();
  for (const auto& [index, entry] : context.state.placements.get_entries()) update_digest(index);
  expiry_timer_.start_periodic(stream_timeout, [this] {
    remove_expired_state();
    mark_ended_extra_rates();
  });
}

void SteeringPublisher::update_digest(TunnelIndex index) {
  const proto::NetworkRecord* network = find_tunnel_network(context_.state, index);
  const proto::PlacementRecord* placement = context_.state.placements.find_record(index);
  if (network == nullptr || placement == nullptr) return target_digests_.set_target(index, "", 0);
  target_digests_.set_target(
      index, network->frontend_group(),
      make_tenure_id(to_worker_id(placement->worker()), index, placement->epoch()));
}

// The front end may have targets from a controller that failed before any other heard of them. It
// replaces those that the updates outrank, and reports the others to their shards.
void SteeringPublisher::compare_digest(const proto::SteeringSubscription& subscription,
                                       Stream& stream) {
  const TimePoint current_time = context_.loop.get_time();
  const std::uint64_t difference =
      subscription.target_digest() ^ target_digests_.get_digest(stream.group);
  if (difference == 0) stream.repair_interval = min_repair_interval;
  if (std::exchange(stream.digest_difference, difference) != difference) {
    stream.repair_time = current_time + stream.repair_interval;
  }
  if (difference == 0 || current_time < stream.repair_time || stream.has_pending_entries()) return;
  stream.repair_interval = std::min(2 * stream.repair_interval, max_repair_interval);
  stream.repair_time = current_time + stream.repair_interval;
  stream.pending_tunnels = collect_keys(context_.state.tunnels);
}

void SteeringPublisher::mark_tenant_tunnels(const std::string& tenant) {
  const auto& tunnels = context_.state.get_tunnels_by_name();
  for (auto entry = tunnels.lower_bound({tenant, ""});
       entry != tunnels.end() && entry->first.tenant == tenant; ++entry) {
    update_digest(entry->second);
    mark_pending(tunnel_changes_, entry->second);
  }
}

void SteeringPublisher::mark_ended_extra_rates() {
  const WallTime time = context_.loop.get_wall_time();
  const WallTime previous_time = std::exchange(extra_rate_check_time_, time);
  for (const auto& [name, entry] : context_.state.tenants.get_entries()) {
    if (entry.record.has_extra_rate() &&
        get_shared_packet_rate(&entry, previous_time) != get_shared_packet_rate(&entry, time)) {
      mark_tenant_tunnels(name);
    }
  }
}

void SteeringPublisher::remove_expired_state() {
  std::erase_if(streams_, [this](const auto& entry) {
    return entry.second.expiry_time <= context_.loop.get_time();
  });
  required_revisions_.clear();
  history_revision_ = std::exchange(next_history_revision_, context_.state.get_revision());
  owner_changes_.remove_changes_until(history_revision_);
  network_changes_.remove_changes_until(history_revision_);
  tunnel_changes_.remove_changes_until(history_revision_);
}

void SteeringPublisher::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (!message.has_steering_subscription()) return;
  // An answer would replace the front end's mark, and make it accept this controller's steering.
  // Without the store, the check is only postponed: the verifier keeps the first mark.
  if (!history_verifier_.verify_mark(sender.incarnation,
                                     message.steering_subscription().history_mark()) &&
      context_.is_store_reachable) {
    return;
  }
  if (message.steering_subscription().is_periodic()) {
    proto::ControlMessage heartbeat;
    set_store_position(context_, *heartbeat.mutable_steering_update());
    heartbeat.mutable_steering_update()->set_controller_rank(get_rank_());
    heartbeat.mutable_steering_update()->set_has_old_configuration(context_.is_mirror_outdated());
    heartbeat.mutable_steering_update()->set_is_dedicated_scheduler(
        context_.is_dedicated_scheduler);
    context_.transport.send_message(sender.incarnation, std::move(heartbeat));
  }
  handle_subscription(sender.incarnation, message.steering_subscription());
}

void SteeringPublisher::watch_tables() {
  const ClusterState& state = context_.state;
  const auto watch_table = [this](const auto& table, auto handle_change) {
    table_subscriptions_.push_back(table.add_listener(
        [handle_change](const auto& key, const auto*, const auto*) { handle_change(key); }));
  };
  watch_table(state.nodes, [this](const OwnerId& owner) { mark_pending(owner_changes_, owner); });
  watch_table(state.node_settings, [this](const std::string& name) {
    for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
      if (entry.record.node().name() == name) mark_pending(owner_changes_, owner);
    }
  });
  table_subscriptions_.push_back(state.tenants.add_listener(
      [this](const std::string& tenant, const auto* previous, const auto* current) {
        const WallTime time = context_.loop.get_wall_time();
        if (get_shared_packet_rate(previous, extra_rate_check_time_) !=
            get_shared_packet_rate(current, time))
          mark_tenant_tunnels(tenant);
      }));
  table_subscriptions_.push_back(
      state.networks.add_listener([=, this](Vni vni, const auto* previous, const auto* current) {
        mark_pending(network_changes_, vni);
        if (previous != nullptr && current != nullptr &&
            (previous->record.frontend_group() != current->record.frontend_group() ||
             previous->record.uid() != current->record.uid() ||
             previous->record.is_suspended() != current->record.is_suspended())) {
          mark_tenant_tunnels(current->record.tenant());
        }
      }));
  watch_table(state.endpoints, [this](Vni vni) { mark_pending(network_changes_, vni); });
  // The scheduler waits for a table of at least this record's revision.
  table_subscriptions_.push_back(
      state.retired_vnis.add_listener([this](Vni vni, const auto*, const auto* current) {
        if (current != nullptr) mark_pending(network_changes_, vni);
      }));
  watch_table(state.tunnels, [this](TunnelIndex index) {
    update_digest(index);
    mark_pending(tunnel_changes_, index);
  });
  // Only placements change often enough for other groups to notice the cost.
  watch_table(state.placements, [this](TunnelIndex index) {
    update_digest(index);
    if (const proto::NetworkRecord* network = find_tunnel_network(context_.state, index)) {
      mark_pending(tunnel_changes_, index, &network->frontend_group());
    }
  });
  table_subscriptions_.push_back(state.sessions.add_listener(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        const proto::TunnelRecord* tunnel = context_.state.tunnels.find_record(index);
        if (tunnel == nullptr || current == nullptr) return;
        const proto::SessionRecord* previous_session =
            previous == nullptr ? nullptr : &previous->record;
        if (get_peer_address(previous_session) != get_peer_address(&current->record) ||
            are_routes_withdrawn(*tunnel, previous_session) !=
                are_routes_withdrawn(*tunnel, &current->record) ||
            get_routing_bgp_record(*tunnel, previous_session).routes_digest() !=
                get_routing_bgp_record(*tunnel, &current->record).routes_digest()) {
          mark_pending(tunnel_changes_, index);
        } else if (previous != nullptr && previous->is_unstored) {
          // Only now has the change a revision. Another publisher may not have sent it earlier.
          tunnel_changes_.revisions[index] = context_.state.get_revision();
        }
      }));
  watch_table(state.frontends, std::bind_front(&SteeringPublisher::handle_frontend_change, this));
}

void SteeringPublisher::handle_frontend_change(const IncarnationId& frontend) {
  if (context_.state.find_frontend(frontend) == nullptr) history_verifier_.forget_member(frontend);
  if (const auto iterator = streams_.find(frontend); iterator != streams_.end()) {
    iterator->second.is_membership_pending = true;
    schedule_updates();
  }
}

template <typename Key>
void SteeringPublisher::mark_pending(ChangeHistory<Key>& history, const Key& key,
                                     const std::string* group) {
  history.revisions[key] = context_.state.get_revision();
  for (auto& [frontend, stream] : streams_) {
    if (group != nullptr && *group != stream.group) continue;
    (stream.*history.pending_keys).insert(key);
    schedule_updates();
  }
}

void SteeringPublisher::schedule_updates() {
  if (update_timer_.is_pending()) return;
  update_timer_.start_once(0s, [this] {
    for (auto& [frontend, stream] : streams_) {
      if (stream.can_send_update()) send_updates(frontend, stream);
    }
  });
}

void SteeringPublisher::handle_subscription(const IncarnationId& frontend,
                                            const proto::SteeringSubscription& subscription) {
  auto iterator = streams_.find(frontend);
  if (iterator == streams_.end() ||
      iterator->second.subscription_id < subscription.subscription_id() ||
      (iterator->second.subscription_id == subscription.subscription_id() &&
       iterator->second.missing_revision != 0 &&
       iterator->second.missing_revision <= context_.state.get_revision())) {
    streams_.erase(frontend);
    const IncarnationId& local_id = context_.transport.get_local_member().incarnation;
    // A front end without a table asks a sibling if every mirror is outdated.
    if (to_incarnation_id(subscription.publisher()) != local_id ||
        (subscription.revision() > context_.state.get_revision() && context_.is_store_reachable) ||
        (subscription.revision() == 0 && !poll_first_table(frontend))) {
      return;
    }
    iterator = streams_.emplace(frontend, create_stream(subscription)).first;
  }
  Stream& stream = iterator->second;
  stream.expiry_time = context_.loop.get_time() + stream_timeout;
  if (subscription.subscription_id() == stream.subscription_id &&
      subscription.stream_id() == stream.stream_id) {
    auto& messages = stream.unacknowledged_messages;
    while (!messages.empty() &&
           messages.front().steering_update().sequence_number() <= subscription.sequence_number()) {
      messages.pop_front();
      stream.resend_time = context_.loop.get_time() + resend_timeout;
    }
    if (subscription.is_periodic() && subscription.target_digest() != 0) {
      compare_digest(subscription, stream);
    }
  }
  send_updates(frontend, stream);
}

// The loss of the store takes a second to notice, so this does not depend on it.
bool SteeringPublisher::poll_first_table(const IncarnationId& frontend) {
  const auto required = required_revisions_.try_emplace(frontend, context_.reported_revision).first;
  if (context_.state.get_revision() < required->second || context_.is_mirror_outdated())
    return false;
  required_revisions_.erase(required);
  return true;
}

SteeringPublisher::Stream SteeringPublisher::create_stream(
    const proto::SteeringSubscription& subscription) {
  const ClusterState& state = context_.state;
  const Revision known_revision = subscription.complete_revision();
  Stream stream{.group = subscription.group(),
                .subscription_id = subscription.subscription_id(),
                .stream_id = ++last_stream_id_};
  // A snapshot hides a record that was created and deleted, which the front end may still have.
  stream.is_resumed = known_revision != 0 &&
                      known_revision >= std::max(history_revision_, state.get_snapshot_revision());
  if (subscription.revision() > state.get_revision()) {
    stream.missing_revision = subscription.revision();
    stream.is_resumed = true;
  }
  if (stream.is_resumed) {
    // These have no revision yet.
    stream.pending_owners = state.nodes.get_unstored_keys();
    stream.pending_tunnels = state.placements.get_unstored_keys();
    stream.pending_tunnels.insert(state.sessions.get_unstored_keys().begin(),
                                  state.sessions.get_unstored_keys().end());
    owner_changes_.add_pending_keys(stream, known_revision);
    network_changes_.add_pending_keys(stream, known_revision);
    tunnel_changes_.add_pending_keys(stream, known_revision);
  } else {
    stream.pending_owners = collect_keys(state.nodes);
    stream.pending_vnis = collect_keys(state.networks);
    stream.pending_tunnels = collect_keys(state.tunnels);
  }
  return stream;
}

void SteeringPublisher::send_updates(const IncarnationId& frontend, Stream& stream) {
  if (context_.loop.get_time() >= stream.resend_time) {
    for (const proto::ControlMessage& message : stream.unacknowledged_messages) {
      context_.transport.send_message(frontend, message);
    }
    stream.resend_time = context_.loop.get_time() + resend_timeout;
  }
  if (!stream.can_send_update()) return;
  context_.transport.send_message(
      frontend, stream.unacknowledged_messages.emplace_back(build_update(frontend, stream)));
  stream.resend_time = context_.loop.get_time() + resend_timeout;
  if (stream.can_send_update()) schedule_updates();
}

proto::ControlMessage SteeringPublisher::build_update(const IncarnationId& frontend,
                                                      Stream& stream) const {
  const ClusterState& state = context_.state;
  proto::ControlMessage message;
  proto::SteeringUpdate& update = *message.mutable_steering_update();
  set_store_position(context_, update);
  const proto::ClusterRecord* cluster = state.cluster.find_record("");
  update.set_cluster_generation(cluster == nullptr ? 0 : cluster->generation());
  update.set_may_have_lost_writes(state.retired_vnis.get_condition(unknown_vnis_key).mod_revision !=
                                  0);
  update.set_subscription_id(stream.subscription_id);
  update.set_stream_id(stream.stream_id);
  update.set_is_resumed(stream.is_resumed);
  update.set_sequence_number(++stream.sequence_number);
  update.set_is_member(state.find_frontend(frontend) != nullptr);
  stream.is_membership_pending = false;

  std::size_t entry_count = 0;
  const auto consume_keys = [&entry_count](auto& keys, const auto& first_key,
                                           const auto& append_entry) {
    int prefix_count = 0;
    auto key = keys.lower_bound(first_key);
    for (; !keys.empty() && entry_count < max_update_entry_count &&
           prefix_count < max_update_prefix_count;
         ++entry_count) {
      if (key == keys.end()) key = keys.begin();
      prefix_count += append_entry(*key);
      key = keys.erase(key);
    }
  };
  consume_keys(stream.pending_owners, OwnerId{}, [&](const OwnerId& owner) {
    append_node(state, owner, update);
    return 0;
  });
  consume_keys(stream.pending_vnis, Vni{},
               [&](Vni vni) { return append_network(state, stream.group, vni, update); });
  prefetch_tunnels(state, stream.pending_tunnels, stream.next_tunnel_index);
  consume_keys(stream.pending_tunnels, stream.next_tunnel_index, [&](TunnelIndex index) {
    stream.next_tunnel_index = index + 1;
    return append_tunnel(state, stream.group, index, context_.loop.get_wall_time(), update);
  });
  if (stream.missing_revision != 0) {
    update.set_has_old_configuration(true);
    update.clear_nodes();
    update.clear_networks();
    update.clear_other_group_networks();
    update.clear_network_origins();
    update.clear_removed_vnis();
    update.clear_removed_tunnel_indexes();
  }
  update.set_is_complete(!stream.has_pending_entries());
  return message;
}

}  // namespace ipsecgw
