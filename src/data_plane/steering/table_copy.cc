#include "data_plane/steering/table_copy.h"

#include "data_plane/steering/vni_history.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void TableCopy::apply_update(const proto::SteeringUpdate& update) {
  ++version_;
  if (update.sequence_number() == 1 && !update.is_resumed()) ++stream_number_;
  for (const proto::Id128& owner : update.removed_owners()) nodes_.erase(to_owner_id(owner));
  for (const Vni vni : update.removed_vnis()) networks_.erase(vni);
  for (const TunnelIndex index : update.removed_tunnel_indexes()) tunnels_.erase(index);
  for (const proto::SteeringNode& node : update.nodes()) {
    nodes_[to_owner_id(node.owner())] = {node.SerializeAsString(), stream_number_};
  }
  for (const proto::NetworkRecord& network : update.networks()) {
    networks_[network.vni()] = {network.SerializeAsString(), stream_number_,
                                get_network_origin(update, network.vni())};
  }
  for (const proto::SteeringTunnel& tunnel : update.tunnels()) {
    if (update.has_old_configuration()) {
      update_placement(tunnel);
    } else {
      set_tunnel(tunnel);
    }
  }
  if (!update.is_complete() || update.is_resumed() || complete_stream_number_ == stream_number_) {
    return;
  }
  complete_stream_number_ = stream_number_;
  const auto is_stale = [this](const auto& entry) {
    return entry.second.stream_number != stream_number_;
  };
  absl::erase_if(nodes_, is_stale);
  absl::erase_if(networks_, is_stale);
  absl::erase_if(tunnels_, is_stale);
}

void TableCopy::update_placement(const proto::SteeringTunnel& update) {
  const auto entry = tunnels_.find(update.target().tunnel_index());
  if (entry == tunnels_.end()) return;
  proto::SteeringTunnel tunnel;
  tunnel.ParseFromString(entry->second.message);
  if (tunnel.target().tunnel_uid() != update.target().tunnel_uid()) return;
  *tunnel.mutable_target() = update.target();
  tunnel.set_is_target_active(update.is_target_active());
  tunnel.set_is_withdrawn(update.is_withdrawn());
  *tunnel.mutable_learned_routes() = update.learned_routes();
  tunnel.set_learned_routes_digest(update.learned_routes_digest());
  tunnel.clear_standby();
  if (update.has_standby()) *tunnel.mutable_standby() = update.standby();
  set_tunnel(std::move(tunnel));
}

// The sibling gets the target that is steered to, since no controller may finish a planned move.
void TableCopy::set_tunnel(proto::SteeringTunnel tunnel) {
  Entry& entry = tunnels_[tunnel.target().tunnel_index()];
  proto::SteeringTunnel previous;
  previous.ParseFromString(entry.message);
  const proto::TunnelTarget& target = previous.target();
  const bool awaits_command = !tunnel.is_target_active() &&
                              tunnel.target().epoch() > target.epoch() &&
                              nodes_.contains(to_owner_id(target.worker().owner()));
  if (target.tunnel_uid() == tunnel.target().tunnel_uid() &&
      (awaits_command || tunnel.target().epoch() < target.epoch())) {
    *tunnel.mutable_target() = target;
    tunnel.clear_standby();
    if (!awaits_command && previous.has_standby()) *tunnel.mutable_standby() = previous.standby();
  }
  entry = {tunnel.SerializeAsString(), stream_number_};
}

void TableCopy::apply_target(const proto::TunnelTarget& target) {
  const auto entry = tunnels_.find(target.tunnel_index());
  if (entry == tunnels_.end()) return;
  proto::SteeringTunnel tunnel;
  tunnel.ParseFromString(entry->second.message);
  if (tunnel.target().tunnel_uid() != target.tunnel_uid() ||
      tunnel.target().epoch() >= target.epoch()) {
    return;
  }
  ++version_;
  *tunnel.mutable_target() = target;
  tunnel.clear_standby();
  entry->second.message = tunnel.SerializeAsString();
}

proto::TablePart TableCopy::make_part(const proto::TablePosition& position) const {
  proto::TablePart part;
  proto::TablePosition& next = *part.mutable_next_position();
  if (position.table_version() == version_) next = position;
  next.set_table_version(version_);
  next.set_part_count(next.part_count() + 1);

  proto::SteeringUpdate& update = *part.mutable_update();
  std::size_t byte_count = 0;
  if (next.part_count() == 1) {
    for (const auto& [owner, entry] : nodes_) update.add_nodes()->ParseFromString(entry.message);
  }
  auto network = networks_.lower_bound(next.vni());
  for (; network != networks_.end() && byte_count < max_part_size; ++network) {
    update.add_networks()->ParseFromString(network->second.message);
    (*update.mutable_network_origins())[network->first] = network->second.origin;
    byte_count += network->second.message.size();
    next.set_vni(network->first + 1);
  }
  auto tunnel = tunnels_.lower_bound(next.tunnel_index());
  for (; tunnel != tunnels_.end() && byte_count < max_part_size; ++tunnel) {
    update.add_tunnels()->ParseFromString(tunnel->second.message);
    byte_count += tunnel->second.message.size();
    next.set_tunnel_index(tunnel->first + 1);
  }
  update.set_is_complete(network == networks_.end() && tunnel == tunnels_.end());
  return part;
}

}  // namespace ipsecgw
