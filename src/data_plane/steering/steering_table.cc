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

}  // namespace

void SteeringTable::apply_update(const proto::SteeringUpdate& update,
                                 NetworkConfigurations networks) {
  if (update.sequence_number() == 1 && !update.is_resumed()) ++stream_number_;
  for (const proto::Id128& owner : update.removed_owners()) remove_node(to_owner_id(owner));
  for (const Vni vni : update.removed_vnis()) remove_network(vni);
  for (const TunnelIndex index : update.removed_tunnel_indexes()) remove_tunnel(index);
  for (const proto::SteeringNode& node : update.nodes()) set_node(node);
  for (auto& network : networks) set_network(network.first, std::move(network.second));
  for (const proto::SteeringTunnel& tunnel : update.tunnels()) set_tunnel(tunnel);
  if (update.is_complete() && !update.is_resumed() && complete_stream_number_ != stream_number_) {
    complete_stream_number_ = stream_number_;
    remove_entries_of_earlier_streams();
  }
}

bool SteeringTable::apply_target(const proto::TunnelTarget& target) {
  const auto iterator = tunnels_.find(target.tunnel_index());
  if (iterator == tunnels_.end()) return false;
  Tunnel& tunnel = iterator->second;
  if (tunnel.uid != target.tunnel_uid() || find_network(tunnel.vni) == nullptr) return false;
  if (target.epoch() >= tunnel.epoch && !nodes_.contains(to_owner_id(target.worker().owner()))) {
    return false;
  }
  set_target(tunnel, target);
  return true;
}

const TenantNetwork* SteeringTable::find_network(Vni vni) const {
  const auto iterator = networks_.find(vni);
  if (iterator == networks_.end() || !iterator->second.network.is_configured()) return nullptr;
  return &iterator->second.network;
}

std::optional<TunnelCommitment> SteeringTable::find_commitment(TunnelIndex tunnel_index) const {
  const auto iterator = tunnels_.find(tunnel_index);
  if (iterator == tunnels_.end()) return std::nullopt;
  const Tunnel& tunnel = iterator->second;
  return TunnelCommitment{tunnel.vni, tunnel.peer_address, tunnel.committed_packets_per_second};
}

void SteeringTable::set_node(const proto::SteeringNode& node) {
  const OwnerId owner = to_owner_id(node.owner());
  if (!nodes_.insert_or_assign(owner, Node{stream_number_}).second) return;
  std::vector<Endpoint> workers;
  std::ranges::transform(node.link_endpoints(), std::back_inserter(workers), to_endpoint);
  listener_.handle_node_added(owner, workers);
}

void SteeringTable::set_network(Vni vni, NetworkConfiguration configuration) {
  Network& entry = networks_[vni];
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
  tunnel.uid = target.tunnel_uid();
  tunnel.vni = message.vni();
  tunnel.peer_address.reset();
  if (!message.peer_address().empty()) tunnel.peer_address = to_ip_address(message.peer_address());
  tunnel.committed_packets_per_second = message.committed_packets_per_second();
  tunnel.stream_number = stream_number_;
  for (const proto::IpPrefix& prefix : message.remote_prefixes()) {
    tunnel.remote_prefixes.push_back(to_ip_prefix(prefix));
    networks_[tunnel.vni].network.add_route(tunnel.remote_prefixes.back(), index,
                                            {message.is_withdrawn(), message.route_priority()});
  }
  // The target of a planned move may not be ready for packets before the shard's SteerCommand.
  if (message.is_target_active() || !nodes_.contains(tunnel.owner)) set_target(tunnel, target);
}

void SteeringTable::set_target(Tunnel& tunnel, const proto::TunnelTarget& target) {
  if (target.epoch() <= tunnel.epoch) return;
  const TunnelIndex index = target.tunnel_index();
  const std::optional<LinkMemberId> previous_worker = find_worker(index);
  remove_target(index, tunnel);

  const WorkerId worker = to_worker_id(target.worker());
  tunnel.epoch = target.epoch();
  tunnel.owner = worker.owner;
  ++tunnel_counts_[worker.owner];
  if (index >= workers_.size()) workers_.resize(index + 1);
  workers_[index] = make_link_member_id(worker);
  if (previous_worker && previous_worker != workers_[index]) {
    listener_.handle_tunnel_switched(index, tunnel.epoch, *previous_worker);
  }
}

void SteeringTable::remove_node(const OwnerId& owner) {
  if (nodes_.erase(owner) != 0) listener_.handle_node_removed(owner);
}

void SteeringTable::remove_network(Vni vni) {
  TenantNetwork& network = networks_[vni].network;
  network.set_configuration({});
  if (!network.has_routes()) networks_.erase(vni);
}

void SteeringTable::remove_tunnel(TunnelIndex tunnel_index) {
  const auto iterator = tunnels_.find(tunnel_index);
  if (iterator == tunnels_.end()) return;
  remove_routes(tunnel_index, iterator->second);
  remove_target(tunnel_index, iterator->second);
  tunnels_.erase(iterator);
}

void SteeringTable::remove_routes(TunnelIndex tunnel_index, Tunnel& tunnel) {
  if (tunnel.remote_prefixes.empty()) return;
  TenantNetwork& network = networks_.at(tunnel.vni).network;
  for (const IpPrefix& prefix : tunnel.remote_prefixes) network.remove_route(prefix, tunnel_index);
  tunnel.remote_prefixes.clear();
  if (!network.is_configured()) remove_network(tunnel.vni);
}

void SteeringTable::remove_target(TunnelIndex tunnel_index, const Tunnel& tunnel) {
  if (tunnel.epoch == 0) return;
  workers_[tunnel_index].reset();
  if (--tunnel_counts_[tunnel.owner] == 0) tunnel_counts_.erase(tunnel.owner);
}

void SteeringTable::remove_entries_of_earlier_streams() {
  for (const OwnerId& owner : find_stale_keys(nodes_, stream_number_)) remove_node(owner);
  for (const Vni vni : find_stale_keys(networks_, stream_number_)) remove_network(vni);
  for (const TunnelIndex index : find_stale_keys(tunnels_, stream_number_)) remove_tunnel(index);
}

}  // namespace ipsecgw
