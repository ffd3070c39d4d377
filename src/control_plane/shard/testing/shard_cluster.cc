#include "control_plane/shard/testing/shard_cluster.h"

#include <absl/algorithm/container.h>

#include "control_plane/shard/session_record.h"
#include "control_plane/store/gateway_id.h"
#include "control_plane/store/tunnel_secrets.h"
#include "proto/ike.pb.h"

namespace ipsecgw {
namespace {

// Long enough for several IKE retransmissions.
constexpr Duration wait_timeout = 120s;

IncarnationId get_node_incarnation(std::size_t node) { return {2, node + 1}; }
IncarnationId get_frontend_incarnation(std::size_t frontend) { return {3, frontend + 1}; }

ike::Datagram reverse_path(ike::Datagram datagram) {
  std::swap(datagram.path.local, datagram.path.remote);
  return datagram;
}

bool has_counterpart(const proto::SaSet& sa_set, const proto::ChildSaParameters& peer_child) {
  return absl::c_any_of(sa_set.child_sas(), [&](const proto::ChildSa& child) {
    return child.parameters().inbound_spi() == peer_child.outbound_spi() &&
           child.parameters().inbound_key() == peer_child.outbound_key() &&
           child.parameters().outbound_key() == peer_child.inbound_key();
  });
}

proto::NodeRecord make_node_record(std::size_t node, proto::OwnerState owner_state) {
  proto::NodeRecord record;
  record.set_state(owner_state);
  *record.mutable_node()->mutable_incarnation() = to_proto(get_node_incarnation(node));
  record.mutable_node()->add_workers()->mutable_ledger()->set_port(
      static_cast<std::uint32_t>(7000 + node));
  return record;
}

}  // namespace

ShardCluster::ShardCluster() {
  observer.store.set_watch_delay(0s);
  while (nodes.size() < node_count) add_node();
  add_frontend();
  add_frontend();
  add_network();
  grant_shards(add_controller());
  loop.run_for(10ms);
}

std::size_t ShardCluster::add_controller(EventLoop& controller_loop) {
  Controller& controller = *controllers.emplace_back(
      std::make_unique<Controller>(controller_loop, store, network, controllers.size() + 1));
  loop.run_until([&] { return controller.state.get_revision() > 0; }, wait_timeout);
  ShardHost& host = controller.host.emplace(
      controller.context,
      [this](auto request, auto callback) {
        submit_admin_request(std::move(request), std::move(callback));
      },
      /*failure_timeout=*/300ms);
  controller.transport->set_message_handler(std::bind_front(&ShardHost::handle_message, &host));
  controller.state.shard_holders = observer.state.shard_holders;
  return controllers.size() - 1;
}

void ShardCluster::grant_shards(std::size_t controller) {
  for (ShardIndex index = 0; index < shard_count; ++index) grant_shard(index, controller);
}

void ShardCluster::grant_shard(ShardIndex shard_index, std::size_t controller) {
  ShardTable& shards = observer.state.shard_holders;
  shards.set_holder(shard_index,
                    controllers.at(controller)->transport->get_local_member().incarnation);
  for (const std::unique_ptr<Controller>& other : controllers) {
    if (!other || !other->follows_grants) continue;
    other->state.shard_holders.merge_grant(shard_index, shards.get_grant(shard_index));
    other->host->stop_shard(shard_index);
  }
  controllers.at(controller)->host->start_shard(shard_index);
}

void ShardCluster::grant_scheduler(std::size_t controller) {
  grant_shard(unused_shard_index, controller);
  proto::LeaseRecord lease;
  *lease.mutable_holder() = to_proto(state.shard_holders.get_holder(unused_shard_index));
  lease.set_epoch(state.shard_holders.get_grant(unused_shard_index).term);
  put_record(state.leases, scheduler_lease_index, lease);
}

void ShardCluster::set_store_reachable(std::size_t controller, bool is_reachable) {
  using Behavior = MemoryStoreClient::CallBehavior;
  Controller& client = *controllers.at(controller);
  client.context.is_store_reachable = is_reachable;
  client.store.set_watch_stalled(!is_reachable);
  client.store.set_call_policy([is_reachable] {
    return is_reachable ? Behavior{} : Behavior{.is_request_lost = true, .timeout = 100ms};
  });
}

void ShardCluster::replace_controller() {
  controllers.back().reset();
  ingress_controller = add_controller();
  grant_shards(ingress_controller);
  loop.run_for(1ms);  // Brings its mirror up to date.
}

double ShardCluster::get_metric(std::string_view name, std::string_view label_value) const {
  double sum = 0;
  for (const auto& controller : controllers) {
    if (!controller) continue;
    const std::vector<Metric> metrics = controller->host->collect_metrics();
    const auto metric =
        absl::c_find_if(metrics, [&](const auto& item) { return item.name == name; });
    IPSECGW_CHECK(metric != metrics.end(), "no metric is named {}", name);
    for (const MetricSample& sample : metric->samples) {
      if (label_value.empty() || sample.labels.at(0).second == label_value) sum += sample.value;
    }
  }
  return sum;
}

void ShardCluster::set_owner_state(std::size_t node, proto::OwnerState owner_state) {
  put_record(state.nodes, get_worker(node).owner, make_node_record(node, owner_state));
}

void ShardCluster::remove_standbys(std::size_t node) {
  std::map<TunnelIndex, proto::PlacementRecord> placements;
  for (const auto& [index, entry] : state.placements.get_entries()) {
    if (to_worker_id(entry.record.worker()) == get_worker(node)) placements[index] = entry.record;
  }
  for (auto& [index, placement] : placements) {
    placement.clear_standby();
    placement.set_version(placement.version() + 1);
    put_record(state.placements, index, placement);
  }
}

void ShardCluster::fail_node(std::size_t node) {
  remove_standbys(node);
  nodes.at(node).is_paused = true;
  set_owner_state(node, proto::OWNER_STATE_FAILED);
}

void ShardCluster::remove_frontend(std::size_t frontend) {
  Transaction transaction;
  state.frontends.add_delete(transaction, get_frontend_incarnation(frontend));
  apply_unconditionally(std::move(transaction));
}

void ShardCluster::create_tunnel(TunnelIndex index, const ShardTunnelOptions& options) {
  proto::TunnelRecord tunnel;
  tunnel.set_index(index);
  tunnel.set_uid(observer.random.generate_integer<std::uint64_t>());
  tunnel.set_tenant(options.tenant);
  tunnel.set_name(fmt::format("office-{}", index));
  tunnel.set_vni(vni);
  *tunnel.mutable_peer_id() =
      ike::Identity::parse(options.peer_id.empty() ? tunnel.name() + ".example" : options.peer_id)
          ->to_proto();
  tunnel.set_gateway_id(
      make_gateway_id(GatewayIdKind::tunnel, index, tunnel.uid(), tunnel.tenant()));
  *tunnel.add_remote_prefixes() = to_proto(IpPrefix::parse("10.1.0.0/24").value());
  tunnel.set_child_lifetime_seconds(options.child_lifetime_seconds);
  tunnel.set_ike_lifetime_seconds(options.ike_lifetime_seconds);
  encrypt_psk(observer.master_key, observer.random, as_byte_span(options.psk), tunnel);
  assign_tunnel(index, options.node, options.fallback_node);
  put_record(state.tunnels, index, tunnel);
}

void ShardCluster::assign_tunnel(TunnelIndex index, std::size_t node, std::size_t fallback_node) {
  proto::AssignmentRecord assignment;
  *assignment.mutable_worker() = to_proto(get_worker(node));
  *assignment.mutable_fallback() = to_proto(get_worker(fallback_node));
  put_record(state.assignments, index, assignment);
}

void ShardCluster::mark_tunnel_deleted(TunnelIndex index) {
  proto::TunnelRecord tunnel = *state.tunnels.find_record(index);
  tunnel.set_is_deleted(true);
  put_record(state.tunnels, index, tunnel);
}

TestPeer& ShardCluster::add_paused_peer() {
  const auto handle_effects = [this](const TestPeer& peer, const ike::Effects& effects) {
    for (const proto::ChildSaParameters& child : peer.session.get_children()) {
      const bool is_acknowledged = absl::c_any_of(effects.events, [&](const ike::Event& event) {
        return event.initiator == ike::Side::local && event.child_id == child.sa_id() &&
               (event.kind == ike::EventKind::child_created ||
                event.kind == ike::EventKind::child_rekeyed);
      });
      if (is_acknowledged) check_acknowledged_child(child);
    }
    for (const ike::Datagram& datagram : effects.datagrams) send_from_peer(datagram);
  };
  const std::size_t number = peers.size() + 1;
  const std::string address = fmt::format("198.18.{}.{}", number / 256, number % 256);
  TestPeer& peer = peers.emplace_back(loop, /*seed=*/1'000'000 + number, address, handle_effects);
  peers_by_address_[peer.address] = &peer;
  peer.is_paused = true;
  return peer;
}

TestPeer& ShardCluster::add_peer(TunnelIndex index) {
  loop.run_for(1ms);  // Brings the mirrors up to date.
  const proto::TunnelRecord& tunnel = *state.tunnels.find_record(index);
  TestPeer& peer = add_paused_peer();
  peer.is_paused = false;
  peer.policy = {.local_id = ike::Identity::from_proto(tunnel.peer_id()),
                 .remote_id = ike::Identity::parse(tunnel.gateway_id()).value(),
                 .psk = decrypt_psk(observer.master_key, tunnel).value(),
                 .local_prefixes = ike::parse_prefixes({"10.1.0.0/16"}),
                 .remote_prefixes = ike::parse_prefixes({"10.2.0.0/16"}),
                 .child_lifetime = std::nullopt,
                 .ike_lifetime = std::nullopt};
  return peer;
}

TestPeer& ShardCluster::connect_tunnel(TunnelIndex index, const ShardTunnelOptions& options) {
  create_tunnel(index, options);
  TestPeer& peer = add_peer(index);
  peer.start_handshake();
  const bool is_connected = wait_until_same_child(index, peer);
  IPSECGW_CHECK(is_connected, "tunnel {} did not connect", index);
  return peer;
}

void ShardCluster::send_from_peer(const ike::Datagram& datagram) {
  if (const auto& controller = controllers.at(ingress_controller)) {
    frontends.front().send_to_controller(controller->transport->get_local_member().incarnation,
                                         reverse_path(datagram));
  }
}

bool ShardCluster::is_active_on(TunnelIndex index, std::size_t node) {
  const proto::PlacementRecord* placement = state.placements.find_record(index);
  if (placement == nullptr || !placement->is_active() ||
      to_worker_id(placement->worker()) != get_worker(node)) {
    return false;
  }
  const auto is_steered = [&](FakeFrontend& frontend) {
    return frontend.is_paused || frontend.targets[index].epoch() == placement->epoch();
  };
  const auto has_expected_phase = [&](FakeNode& candidate) {
    const proto::TunnelPhase phase = candidate.tunnels[index].phase;
    if (&candidate == &nodes.at(node)) return phase == proto::TUNNEL_PHASE_ACTIVE;
    return candidate.is_paused || phase == proto::TUNNEL_PHASE_DISCARDED;
  };
  return std::all_of(frontends.begin(), frontends.end(), is_steered) &&
         std::all_of(nodes.begin(), nodes.end(), has_expected_phase);
}

bool ShardCluster::wait_until_active_on(TunnelIndex index, std::size_t node) {
  return loop.run_until([&] { return is_active_on(index, node); }, wait_timeout);
}

bool ShardCluster::have_same_child(TunnelIndex index, const TestPeer& peer) {
  const std::vector<proto::ChildSaParameters> children = peer.session.get_children();
  if (children.size() != 1 || !children.front().is_outbound_enabled()) return false;
  for (std::size_t node = 0; node < node_count; ++node) {
    if (!is_active_on(index, node)) continue;
    const proto::SaSet& sa_set = nodes[node].tunnels[index].command.sa_set();
    return sa_set.child_sas_size() == 1 && sa_set.child_sas(0).parameters().is_outbound_enabled() &&
           has_counterpart(sa_set, children.front());
  }
  return false;
}

bool ShardCluster::wait_until_same_child(TunnelIndex index, const TestPeer& peer) {
  const auto is_stored = [&] {
    return absl::c_none_of(controllers, [&](const auto& controller) {
      return controller && controller->state.sessions.get_unstored_keys().contains(index);
    });
  };
  return loop.run_until([&] { return have_same_child(index, peer) && is_stored(); }, wait_timeout);
}

void ShardCluster::apply_unconditionally(Transaction transaction) {
  transaction.conditions.clear();
  store.apply_transaction(transaction);
}

void ShardCluster::add_node() {
  const std::size_t node = nodes.size();
  nodes.emplace_back(loop, network.create_transport(loop, {get_node_incarnation(node), Role::node}),
                     command_checker,
                     [this](const OwnerId& owner) -> FakeNode& { return nodes.at(owner.low - 1); });
  set_owner_state(node, proto::OWNER_STATE_ACTIVE);
}

void ShardCluster::add_frontend() {
  const IncarnationId incarnation = get_frontend_incarnation(frontends.size());
  frontends.emplace_back(network.create_transport(loop, {incarnation, Role::frontend}),
                         std::bind_front(&ShardCluster::send_to_peer, this));
  proto::FrontendRecord record;
  *record.mutable_incarnation() = to_proto(incarnation);
  record.mutable_group()->set_name("default");
  put_record(state.frontends, incarnation, record);
}

void ShardCluster::add_network() {
  proto::NetworkRecord record;
  record.set_vni(vni);
  record.set_tenant("acme");
  record.set_name("prod");
  record.set_frontend_group("default");
  *record.add_routes()->mutable_prefix() = to_proto(IpPrefix::parse("10.2.0.0/24").value());
  put_record(state.networks, vni, record);
}

void ShardCluster::send_to_peer(const ike::Datagram& datagram) {
  const auto peer = peers_by_address_.find(datagram.path.remote.address);
  if (peer != peers_by_address_.end()) peer->second->handle_datagram(reverse_path(datagram));
}

void ShardCluster::check_acknowledged_child(const proto::ChildSaParameters& peer_child) {
  const TunnelIndex index = get_tunnel_index(peer_child.outbound_spi());
  const TunnelRecords stored = TunnelRecords::find(state, index).value();
  const proto::PlacementRecord* placement = state.placements.find_record(index);
  for (const std::unique_ptr<Controller>& controller : controllers) {
    const auto* other = controller ? controller->state.placements.find_record(index) : nullptr;
    if (other != nullptr && merge_unstored(*other, placement)) placement = other;
  }
  const proto::SaSet* newest_set = &proto::SaSet::default_instance();
  for (const FakeNode& node : nodes) {
    const auto tunnel = node.tunnels.find(index);
    if (tunnel != node.tunnels.end() &&
        tunnel->second.command.sa_set().version() > newest_set->version()) {
      newest_set = &tunnel->second.command.sa_set();
    }
  }
  const proto::SessionRecord record =
      decrypt_session_record(observer.master_key, stored, newest_set->encrypted_record()).value();
  const TunnelRecords records{state,  index,   stored.tunnel, stored.network,
                              record, nullptr, placement};
  proto::ike::Session session;
  const SecretBytes serialized =
      decrypt_session(observer.master_key, records).value().serialize_state();
  session.ParseFromArray(serialized.data(), static_cast<int>(serialized.size()));
  // No worker may start such a child, so the session replaces it.
  const bool is_of_other_lineage = absl::c_any_of(session.children(), [&](const auto& child) {
    return child.parameters().inbound_spi() == peer_child.outbound_spi() && placement != nullptr &&
           child.parameters().origin().lineage() != records.get_lineage();
  });
  if (is_of_other_lineage) return;
  IPSECGW_CHECK(has_counterpart(decrypt_sa_set(observer.master_key, records).value(), peer_child),
                "tunnel {} acknowledged a child SA that is not committed", index);
  const bool was_active = absl::c_any_of(nodes, [&](const FakeNode& node) {
    const auto activation = node.activation_epochs.find(peer_child.outbound_spi());
    return activation != node.activation_epochs.end() &&
           std::all_of(frontends.begin(), frontends.end(), [&](FakeFrontend& frontend) {
             return frontend.targets[index].epoch() >= activation->second;
           });
  });
  IPSECGW_CHECK(was_active, "tunnel {} acknowledged a child SA that is not installed", index);
}

}  // namespace ipsecgw
