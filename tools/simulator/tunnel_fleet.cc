#include "simulator/tunnel_fleet.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::uint16_t vtep_port_number = 4789;
// Long enough for another tunnel to have the index by then.
constexpr Duration deleted_peer_lifetime = 900ms;

QualifiedName get_network_name(TunnelId id) {
  return {TunnelFleet::get_tunnel_name(id).tenant, "network"};
}

std::string get_psk(TunnelId id) { return fmt::format("pre-shared key of tunnel {}", id); }

peer::TunnelConfig make_tunnel_config(TunnelId id, const TunnelOptions& options) {
  return {.id = id,
          .peer_id = fmt::format("peer{}.example", id),
          .peer_address = make_indexed_address("100.64.0.0", id),
          .peer_prefix = IpPrefix::parse("10.1.0.0/24").value(),
          .network = {.vni = id + 1,
                      .prefix = IpPrefix::parse("10.2.0.0/24").value(),
                      .vtep_address = make_indexed_address("100.96.0.0", id),
                      .router_mac = {{2, 0, 0, 0, 0, 1}},
                      .gateway_mac = {{2, 0, 0, 0, 0, 2}}},
          .commitment = options.commitment,
          .profile = options.profile,
          .wan = options.wan,
          .shape = options.shape,
          .packets_per_second = options.packets_per_second};
}

proto::AdminRequest make_network_request(const peer::TunnelConfig& config) {
  proto::AdminRequest request =
      make_create_network(get_network_name(config.id), config.network.vni);
  proto::NetworkRecord& network = *request.mutable_create_network();
  network.set_gateway_mac(to_proto(config.network.gateway_mac));
  network.set_frontend_group(std::string(frontend_group_name));
  proto::VxlanRoute& route = *network.mutable_routes(0);
  *route.mutable_prefix() = to_proto(config.network.prefix);
  *route.mutable_vtep() = to_proto(Endpoint{config.network.vtep_address, vtep_port_number});
  route.set_router_mac(to_proto(config.network.router_mac));
  return request;
}

proto::AdminRequest make_tunnel_request(Cluster& cluster, const peer::TunnelConfig& config) {
  proto::AdminRequest request = make_create_tunnel(
      {.number = config.id,
       .rate = {config.commitment.bits_per_second, config.commitment.packets_per_second},
       .network = get_network_name(config.id),
       .remote_prefix = config.peer_prefix.to_string()});
  proto::TunnelRecord& tunnel = *request.mutable_create_tunnel()->mutable_tunnel();
  tunnel.set_uid(cluster.sampler.sample_bits());
  *tunnel.mutable_peer_id() = ike::Identity::parse(config.peer_id)->to_proto();
  const peer::SaLifetimes lifetimes = config.profile.get_gateway_lifetimes();
  tunnel.set_child_lifetime_seconds(static_cast<std::uint32_t>(lifetimes.child / 1s));
  tunnel.set_ike_lifetime_seconds(static_cast<std::uint32_t>(lifetimes.ike / 1s));
  encrypt_psk(cluster.master_key, cluster.sampler, as_byte_span(get_psk(config.id)), tunnel);
  return request;
}

}  // namespace

TunnelFleet::TunnelFleet(Cluster& cluster)
    : cluster_(cluster),
      environment_{.gateway = cluster.edge.get_gateway(),
                   .salt = cluster.sampler.sample_bits(),
                   .key_random = cluster.sampler,
                   .engine = peer::RandomEngine(cluster.sampler.sample_bits())},
      peer_port_(cluster.edge, 4500),
      rebound_peer_port_(cluster.edge, 4501),
      vtep_port_(cluster.edge, vtep_port_number),
      peers_(environment_),
      timer_(cluster.loop) {
  cluster.edge.set_external_handler(std::bind_front(&TunnelFleet::handle_datagrams, this));
}

TunnelId TunnelFleet::create_tunnel(const TunnelOptions& options) {
  ++pending_change_count_;
  const peer::TunnelConfig config = make_tunnel_config(next_id_++, options);
  apply_change(make_create_tenant(get_tunnel_name(config.id).tenant), [this, config] {
    apply_change(make_network_request(config), [this, config] { request_tunnel(config); });
  });
  return config.id;
}

void TunnelFleet::delete_tunnel(TunnelId id) {
  ++pending_change_count_;
  open_tunnels_.erase(id);
  if (!is_acknowledged(id)) deleted_unacknowledged_tunnels_.insert(id);
  apply_change(make_delete_tunnel(get_tunnel_name(id)), [this, id] { delete_tenant(id); });
  cluster_.loop.post_delayed_task(deleted_peer_lifetime, [this, id] {
    apply_command(id, &peer::SimulatedTunnel::close_tunnel);
  });
}

void TunnelFleet::apply_command(TunnelId id, const peer::TunnelCommand& command) {
  peers_.apply_command(cluster_.loop.get_time(), id, command);
  finish_iteration();
}

bool TunnelFleet::has_delivered_since(TunnelId id, TimePoint time) {
  bool has_delivered = false;
  apply_command(id, [&](peer::SimulatedTunnel& tunnel, TimePoint /*current_time*/) {
    has_delivered = !tunnel.get_checker().find_silent_direction(time);
  });
  return has_delivered;
}

QualifiedName TunnelFleet::get_tunnel_name(TunnelId id) {
  return {fmt::format("tenant{}", id), fmt::format("t{}", id)};
}

void TunnelFleet::apply_change(proto::AdminRequest request, Task on_success) {
  cluster_.submit_request(std::move(request), [this, on_success = std::move(on_success)](
                                                  const Expected<void>& outcome) {
    if (outcome) return on_success();
    cluster_.trace.report_violation("configuration", "a valid change was refused: {}",
                                    outcome.error().to_string());
  });
}

void TunnelFleet::request_tunnel(const peer::TunnelConfig& config) {
  const auto handle_outcome = [this, config](const Expected<void>& outcome) {
    if (outcome) return open_tunnel(config);
    if (outcome.error().code == ErrorCode::resource_exhausted) return delete_tenant(config.id);
    cluster_.trace.report_violation("configuration", "tunnel t{} was refused: {}", config.id,
                                    outcome.error().to_string());
  };
  cluster_.submit_request(make_tunnel_request(cluster_, config), handle_outcome);
}

void TunnelFleet::open_tunnel(const peer::TunnelConfig& config) {
  const ClusterState& state = cluster_.store.get_state();
  const auto stored = state.get_tunnels_by_name().find(get_tunnel_name(config.id));
  if (stored == state.get_tunnels_by_name().end()) {
    return cluster_.trace.report_violation("configuration",
                                           "tunnel t{} is confirmed but not stored", config.id);
  }
  --pending_change_count_;
  open_tunnels_.insert(config.id);
  const auto share_port = [](Port& port) { return peer::SharedPort{port.number, &port.queue}; };
  peers_.add_tunnel(config, {.peer = {share_port(peer_port_), share_port(rebound_peer_port_)},
                             .vtep = share_port(vtep_port_)});
  apply_command(config.id, [&](peer::SimulatedTunnel& tunnel, TimePoint time) {
    tunnel.set_load_factor(time, 1);
    tunnel.open_tunnel(
        time, {state.tunnels.find_record(stored->second)->gateway_id(), get_psk(config.id)});
  });
  if (restarts_stalled_handshakes_) schedule_handshake_timeout(config.id);
}

// A half-open SA dies with its controller and its backup, and the peer would then retransmit
// IKE_AUTH for 143 s.
void TunnelFleet::schedule_handshake_timeout(TunnelId id) {
  const bool was_connecting = peers_.get_tunnel(id).is_connecting();
  cluster_.loop.post_delayed_task(was_connecting ? handshake_timeout : 1s, [=, this] {
    if (!open_tunnels_.contains(id)) return;
    if (was_connecting && peers_.get_tunnel(id).is_connecting()) {
      apply_command(id, &peer::SimulatedTunnel::restart_peer);
    }
    schedule_handshake_timeout(id);
  });
}

void TunnelFleet::delete_tenant(TunnelId id) {
  apply_change(make_delete_network(get_network_name(id)), [this, id] {
    apply_change(make_delete_tenant(get_tunnel_name(id).tenant),
                 [this] { --pending_change_count_; });
  });
}

void TunnelFleet::handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
  const TimePoint current_time = cluster_.loop.get_time();
  for (const ReceivedDatagram& datagram : datagrams) {
    if (datagram.destination.port == vtep_port_number) {
      peers_.handle_vtep_datagram(current_time, datagram);
    } else {
      peers_.handle_peer_datagram(current_time, current_time, datagram);
    }
  }
  finish_iteration();
}

void TunnelFleet::finish_iteration() {
  for (Port* port : {&peer_port_, &rebound_peer_port_, &vtep_port_}) port->queue.flush_datagrams();
  const TimePoint deadline = peers_.get_next_deadline();
  if (deadline == TimePoint::max() || (timer_.is_pending() && timer_deadline_ <= deadline)) return;
  timer_deadline_ = deadline;
  timer_.start_once(deadline - cluster_.loop.get_time(), [this] {
    peers_.handle_next_timeout(cluster_.loop.get_time());
    finish_iteration();
  });
}

}  // namespace ipsecgw::simulator
