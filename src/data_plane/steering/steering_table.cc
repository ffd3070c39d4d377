#include "data_plane/steering/steering_table.h"

#include "data_plane/packet_io/link/link_port.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

template <typename Map>
std::vector<typename Map::key_type> find_stale_keys(const Map& entries,
                                                    std::uint64_t stream_number) {
  std::vector<typename Map::key_type> keys;
  for (const auto& [key, entry] : entries) {
    if (entry.stream_number != stream_number) keys.push_back(key);
  }
  return keys;
}

TunnelCommitment read_commitment(const proto::SteeringTunnel& message) {
  TunnelCommitment commitment{.vni = message.vni(),
                              .network_uid = message.network_uid(),
                              .inbound_rate = message.committed_packets_per_second(),
                              .outbound_rate = message.outbound_committed_packets_per_second(),
                              .shared_rate = message.shared_packets_per_second()};
  if (commitment.outbound_rate == 0) commitment.outbound_rate = commitment.inbound_rate;
  if (!message.peer_address().empty()) {
    commitment.peer_address = to_ip_address(message.peer_address());
  }
  return commitment;
}

}  // namespace

std::vector<Vni> SteeringTable::apply_update(const proto::SteeringUpdate& update,
                                             NetworkConfigurations networks) {
  if (update.sequence_number() == 1 && !update.is_resumed()) ++stream_number_;
  for (const proto::Id128& owner : update.removed_owners()) remove_node(to_owner_id(owner));
  std::vector<Vni> removed_vnis(update.removed_vnis().begin(), update.removed_vnis().end());
  for (const Vni vni : removed_vnis) remove_network(vni);
  for (const TunnelIndex index : update.removed_tunnel_indexes()) remove_tunnel(index);
  for (const proto::Id128& owner : update.failed_owners()) fail_node(to_owner_id(owner));
  for (const proto::SteeringNode& node : update.nodes()) set_node(node);
  for (auto& network : networks) {
    const Vni vni = network.first;
    const TenantNetwork* previous = find_network(vni);
    if (previous != nullptr && previous->get_entry().uid != network.second.get_uid()) {
      remove_network(vni);
      removed_vnis.push_back(vni);
    }
    set_network(vni, std::move(network.second));
  }
  for (const proto::SteeringTunnel& tunnel : update.tunnels()) {
    if (update.has_old_configuration()) {
      update_placement(tunnel);
    } else {
      set_tunnel(tunnel);
    }
  }
  if (update.is_complete() && !update.is_resumed() && complete_stream_number_ != stream_number_) {
    complete_stream_number_ = stream_number_;
    std::ranges::copy(find_stale_keys(networks_, stream_number_), std::back_inserter(removed_vnis));
    remove_entries_of_earlier_streams();
  }
  return removed_vnis;
}

std::optional<proto::TunnelTarget> SteeringTable::apply_target(const proto::TunnelTarget& target) {
  const auto iterator = tunnels_.find(target.tunnel_index());
  if (iterator == tunnels_.end()) return std::nullopt;
  Tunnel& tunnel = iterator->second;
  if (tunnel.uid != target.tunnel_uid() || find_network(tunnel.commitment.vni) == nullptr)
    return std::nullopt;
  if (target.epoch() >= tunnel.epoch && !nodes_.contains(to_owner_id(target.worker().owner()))) {
    return std::nullopt;
  }
  if (target.epoch() > tunnel.epoch) set_target(tunnel, target);
  proto::TunnelTarget current_target = target;
  current_target.set_epoch(tunnel.epoch);
  *current_target.mutable_worker() = to_proto(tunnel.worker);
  return current_target;
}

const TenantNetwork* SteeringTable::find_network(Vni vni) const {
  const auto iterator = networks_.find(vni);
  if (iterator == networks_.end() || !iterator->second.network.is_configured()) return nullptr;
  return &iterator->second.network;
}

std::optional<TunnelCommitment> SteeringTable::find_commitment(TunnelIndex tunnel_index) const {
  const auto iterator = tunnels_.find(tunnel_index);
  if (iterator == tunnels_.end()) return std::nullopt;
  return iterator->second.commitment;
}

SteeringTable::Network& SteeringTable::get_or_add_network(Vni vni) {
  return networks_.try_emplace(vni, vni, mirror_).first->second;
}

void SteeringTable::set_node(const proto::SteeringNode& node) {
  const OwnerId owner = to_owner_id(node.owner());
  if (failed_owners_.contains(owner)) {
    failed_nodes_[owner].stream_number = stream_number_;
    return;
  }
  const auto [entry, is_new] = nodes_.try_emplace(owner);
  entry->second.stream_number = stream_number_;
  entry->second.is_joining_or_draining = node.is_joining_or_draining();
  if (!is_new) return;
  std::vector<Endpoint> endpoints;
  std::ranges::transform(node.link_endpoints(), std::back_inserter(endpoints), to_endpoint);
  for (const Endpoint& endpoint : endpoints) {
    workers_.add_worker(make_link_member_id({owner, entry->second.worker_count++}), endpoint);
  }
  listener_.handle_node_added(owner, endpoints);
}

void SteeringTable::set_network(Vni vni, NetworkConfiguration configuration) {
  Network& entry = get_or_add_network(vni);
  entry.network.set_configuration(std::move(configuration));
  entry.stream_number = stream_number_;
}

void SteeringTable::set_tunnel(const proto::SteeringTunnel& message) {
  const proto::TunnelTarget& target = message.target();
  const TunnelIndex index = target.tunnel_index();
  IPSECGW_CHECK(index <= max_tunnel_index, "tunnel_index={} exceeds {}", index, max_tunnel_index);
  const auto previous = tunnels_.find(index);
  if (previous != tunnels_.end() && previous->second.uid != target.tunnel_uid())
    remove_tunnel(index);

  Tunnel& tunnel = tunnels_[index];
  remove_routes(index, tunnel);
  if (tunnel.commitment.vni != message.vni()) remove_learned_routes(index, tunnel);
  tunnel.uid = target.tunnel_uid();
  tunnel.stream_number = stream_number_;
  const TunnelCommitment previous_commitment =
      std::exchange(tunnel.commitment, read_commitment(message));
  if (index >= network_uids_.size()) network_uids_.resize(index + 1);
  network_uids_[index] = message.network_uid();
  if (mirror_ != nullptr && tunnel.commitment != previous_commitment) {
    mirror_->set_commitment(index, &tunnel.commitment);
  }
  set_placement(tunnel, message);
  std::vector<IpPrefix> prefixes;
  std::ranges::transform(message.remote_prefixes(), std::back_inserter(prefixes), to_ip_prefix);
  add_routes(tunnel, std::move(prefixes), message);
  if (previous_commitment.vni != message.vni()) commit_network(previous_commitment.vni);
}

void SteeringTable::update_placement(const proto::SteeringTunnel& message) {
  const auto position = tunnels_.find(message.target().tunnel_index());
  if (position == tunnels_.end() || position->second.uid != message.target().tunnel_uid()) return;
  Tunnel& tunnel = position->second;
  set_placement(tunnel, message);
  std::vector<IpPrefix> prefixes = tunnel.remote_prefixes;
  remove_routes(position->first, tunnel);
  add_routes(tunnel, std::move(prefixes), message);
}

void SteeringTable::set_placement(Tunnel& tunnel, const proto::SteeringTunnel& message) {
  const proto::TunnelTarget& target = message.target();
  if (message.is_target_active()) {
    tunnel.published_worker = make_link_member_id(to_worker_id(target.worker()));
  }
  // The target of a planned move may not be ready for packets before the shard's SteerCommand.
  const bool is_later = target.epoch() > tunnel.epoch &&
                        (message.is_target_active() || !nodes_.contains(tunnel.worker.owner));
  // Across a partition, two controllers can start one epoch. No command follows an activation.
  const bool is_winner = target.epoch() == tunnel.epoch && message.is_target_active() &&
                         to_worker_id(target.worker()) != tunnel.worker;
  if (is_later || is_winner) set_target(tunnel, target);
  if (tunnel.epoch == 0) return;
  std::optional<LinkMemberId> standby;
  if (target.epoch() < tunnel.epoch) {
    proto::TunnelTarget& unpublished_target = unpublished_targets_.emplace_back(target);
    unpublished_target.set_epoch(tunnel.epoch);
    *unpublished_target.mutable_worker() = to_proto(tunnel.worker);
    // A new publisher may lag behind the one that named the present standby.
    if (!message.is_target_active() || tunnel.is_published) return;
    standby = tunnel.published_worker;
  } else if (message.has_standby()) {
    standby = make_link_member_id(to_worker_id(message.standby()));
  }
  tunnel.is_published = target.epoch() >= tunnel.epoch;
  workers_.set_target(target.tunnel_index(), find_worker(target.tunnel_index()), standby);
}

void SteeringTable::add_routes(Tunnel& tunnel, std::vector<IpPrefix> prefixes,
                               const proto::SteeringTunnel& message) {
  tunnel.remote_prefixes = std::move(prefixes);
  TenantNetwork& network = get_or_add_network(tunnel.commitment.vni).network;
  for (const IpPrefix& prefix : tunnel.remote_prefixes) {
    network.add_route(
        prefix, message.target().tunnel_index(),
        {.is_withdrawn = message.is_withdrawn(), .priority = message.route_priority()});
  }
  if (message.learned_routes().empty()) {
    remove_learned_routes(message.target().tunnel_index(), tunnel);
  } else {
    if (!tunnel.learned_routes) tunnel.learned_routes = std::make_unique<LearnedRoutes>();
    tunnel.learned_routes->update_routes(message, network);
  }
  commit_network(tunnel.commitment.vni);
}

void SteeringTable::set_target(Tunnel& tunnel, const proto::TunnelTarget& target) {
  const TunnelIndex index = target.tunnel_index();
  const std::optional<LinkMemberId> previous_worker = find_worker(index);
  remove_from_owner(index, tunnel);

  const WorkerId worker = to_worker_id(target.worker());
  tunnel.epoch = target.epoch();
  tunnel.worker = worker;
  tunnel.is_published = false;
  ++tunnel_counts_[worker.owner];
  target_digest_ ^= make_tenure_id(worker, index, tunnel.epoch);
  workers_.set_target(index, make_link_member_id(worker), tunnel.published_worker);
  if (previous_worker && previous_worker != find_worker(index)) {
    listener_.handle_tunnel_switched(index, tunnel.epoch, *previous_worker);
  }
}

void SteeringTable::fail_node(const OwnerId& owner) {
  failed_owners_.insert(owner);
  const auto position = nodes_.find(owner);
  if (position == nodes_.end()) return;
  const Node node = position->second;
  remove_node(owner);
  failed_nodes_[owner] = node;
}

std::vector<OwnerId> SteeringTable::list_unconfirmed_failures() const {
  std::vector<OwnerId> owners;
  for (const auto& [owner, node] : failed_nodes_) owners.push_back(owner);
  return owners;
}

void SteeringTable::remove_node(const OwnerId& owner) {
  failed_nodes_.erase(owner);
  const auto node = nodes_.extract(owner);
  if (!node) return;
  for (WorkerIndex index = 0; index < node.mapped().worker_count; ++index) {
    workers_.remove_worker(make_link_member_id({owner, index}));
  }
  listener_.handle_node_removed(owner);
}

void SteeringTable::remove_network(Vni vni) {
  get_or_add_network(vni).network.set_configuration({});
  commit_network(vni);
}

void SteeringTable::remove_tunnel(TunnelIndex tunnel_index) {
  const auto iterator = tunnels_.find(tunnel_index);
  if (iterator == tunnels_.end()) return;
  remove_routes(tunnel_index, iterator->second);
  remove_learned_routes(tunnel_index, iterator->second);
  commit_network(iterator->second.commitment.vni);
  remove_from_owner(tunnel_index, iterator->second);
  workers_.set_target(tunnel_index, std::nullopt);
  if (mirror_ != nullptr) mirror_->set_commitment(tunnel_index, nullptr);
  network_uids_[tunnel_index] = 0;
  tunnels_.erase(iterator);
}

void SteeringTable::remove_routes(TunnelIndex tunnel_index, Tunnel& tunnel) {
  for (const IpPrefix& prefix : tunnel.remote_prefixes) {
    networks_.at(tunnel.commitment.vni).network.remove_route(prefix, tunnel_index);
  }
  tunnel.remote_prefixes.clear();
}

void SteeringTable::remove_learned_routes(TunnelIndex tunnel_index, Tunnel& tunnel) {
  if (const auto routes = std::exchange(tunnel.learned_routes, nullptr)) {
    routes->remove_routes(tunnel_index, get_or_add_network(tunnel.commitment.vni).network);
  }
}

void SteeringTable::commit_network(Vni vni) {
  const auto entry = networks_.find(vni);
  if (entry == networks_.end()) return;
  TenantNetwork& network = entry->second.network;
  network.commit_routes();
  if (!network.is_configured() && !network.has_routes()) networks_.erase(entry);
}

void SteeringTable::remove_from_owner(TunnelIndex tunnel_index, const Tunnel& tunnel) {
  if (tunnel.epoch == 0) return;
  target_digest_ ^= make_tenure_id(tunnel.worker, tunnel_index, tunnel.epoch);
  if (--tunnel_counts_[tunnel.worker.owner] == 0) tunnel_counts_.erase(tunnel.worker.owner);
}

void SteeringTable::remove_entries_of_earlier_streams() {
  for (const OwnerId& owner : find_stale_keys(nodes_, stream_number_)) remove_node(owner);
  for (const OwnerId& owner : find_stale_keys(failed_nodes_, stream_number_)) remove_node(owner);
  for (const Vni vni : find_stale_keys(networks_, stream_number_)) remove_network(vni);
  for (const TunnelIndex index : find_stale_keys(tunnels_, stream_number_)) remove_tunnel(index);
}

}  // namespace ipsecgw
