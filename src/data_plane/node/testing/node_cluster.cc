#include "data_plane/node/testing/node_cluster.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

bool is_between_nodes(const ReceivedDatagram& datagram) {
  static const IpPrefix node_prefix = make_prefix("172.16.0.0/24");
  return node_prefix.contains(datagram.source.address) &&
         node_prefix.contains(datagram.destination.address);
}

}  // namespace

bool is_transfer_datagram(const ReceivedDatagram& datagram) {
  return is_between_nodes(datagram) &&
         NodeMessageKind{datagram.payload[1]} == NodeMessageKind::transfer;
}

NodeCluster::NodeCluster(DataPaths data_paths, std::uint64_t seed)
    : random(seed),
      transport_(control_network.create_transport(
          loop, {IncarnationId::generate(random), Role::controller, "controller"})) {
  set_log_level(LogLevel::error);
  transport_->set_message_handler(std::bind_front(&NodeCluster::handle_message, this));
  const auto is_direct = [data_paths](std::size_t index) {
    return data_paths == DataPaths::direct || (data_paths == DataPaths::mixed && index % 2 == 0);
  };
  for (std::size_t index = 0; index < frontend_count; ++index) {
    frontends.emplace_back(network, IncarnationId::generate(random),
                           Endpoint{get_frontend_address(index), 2000}, edge,
                           is_direct(index) ? DataPath::direct : DataPath::relay);
  }
  for (std::size_t index = 0; index < node_count; ++index) {
    if (is_direct(index)) {
      edge_interfaces[index] = std::make_shared<MemoryEdgeInterface>(
          MemoryEdgeInterface{std::bind_front(&NodeCluster::send_to_edge, this)});
    }
    nodes.emplace_back(loop, control_network, network, random,
                       MemoryNodeConfig{.address = get_node_address(index),
                                        .worker_count = 2,
                                        .edge_interface = edge_interfaces[index]});
  }
  for (std::size_t index = 0; index < node_count; ++index) admit_owner(index);
  loop.run_for(settle_time);
}

void NodeCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  IPSECGW_CHECK(loop.run_until(predicate, timeout), "predicate is false after timeout={} ms",
                to_milliseconds(timeout));
}

void NodeCluster::send_to_edge(std::vector<SentEdgeDatagram> datagrams) {
  loop.post_delayed_task(network_delay, [this, datagrams = std::move(datagrams)] {
    for (const auto& [header, payload] : datagrams) edge.add_direct_datagram(header, payload);
  });
}

void NodeCluster::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_node_status()) node_statuses[sender.incarnation] = message.node_status();
  std::ranges::copy(message.host_packets().packets(), std::back_inserter(host_packets));
  if (message.has_node_demand()) {
    node_demands[to_owner_id(message.node_demand().owner())] = message.node_demand();
  }
  if (message.has_seal_response() && !message.seal_response().is_unknown()) {
    seal_responses_[to_owner_id(message.seal_response().owner())][sender.incarnation] =
        message.seal_response();
  }
  for (const proto::TunnelStatus& status : message.tunnel_statuses().statuses()) {
    tunnel_statuses[to_worker_id(status.worker())][status.tunnel_index()] = status;
  }
}

WorkerId NodeCluster::get_worker(std::size_t node_index, WorkerIndex worker_index) const {
  return {nodes[node_index].get_owner_id(), worker_index};
}

const WorkerCounters& NodeCluster::get_counters(const WorkerId& worker) const {
  return nodes[node_indexes_.at(worker.owner)].get_counters(worker.index);
}

std::uint64_t NodeCluster::get_drop_count(const WorkerId& worker, DropReason reason) const {
  return get_counters(worker).drops.get_count(reason);
}

proto::NodeDirective NodeCluster::make_directive(std::size_t node_index) {
  proto::NodeDirective directive;
  directive.set_revision(++revision_);
  *directive.mutable_owner() = to_proto(nodes[node_index].get_owner_id());
  directive.set_ledger_key(std::string(32, 'k'));
  for (const FakeLinkFrontend& frontend : frontends)
    *directive.add_frontends() = frontend.get_record();
  directive.mutable_record()->set_state(proto::OWNER_STATE_ACTIVE);
  proto::WitnessSet& witness_set = *directive.mutable_record()->mutable_proposed_witness_set();
  witness_set.set_generation(1);
  for (const MemoryNode& node : nodes) {
    if (&node == &nodes[node_index]) continue;
    proto::Witness& witness = *witness_set.add_witnesses();
    *witness.mutable_incarnation() = node.get_descriptor().incarnation();
    *witness.mutable_endpoint() = node.get_descriptor().witness_endpoint();
  }
  return directive;
}

void NodeCluster::send_directive(std::size_t node_index, const proto::NodeDirective& directive) {
  proto::ControlMessage message;
  *message.mutable_node_directive() = directive;
  transport_->send_message(nodes[node_index].get_incarnation(), message);
}

void NodeCluster::admit_owner(std::size_t node_index) {
  const MemoryNode& node = nodes[node_index];
  node_indexes_[node.get_owner_id()] = node_index;
  WorkerId worker = get_worker(node_index);
  for (const proto::WorkerEndpoints& endpoints : node.get_descriptor().workers()) {
    for (FakeLinkFrontend& frontend : frontends) {
      frontend.add_worker(worker, to_endpoint(endpoints.link()));
    }
    ++worker.index;
  }
  send_directive(node_index, make_directive(node_index));
}

void NodeCluster::seal_owner(const OwnerId& owner) {
  constexpr std::size_t seal_quorum = 2;
  proto::ControlMessage message;
  *message.mutable_seal_request()->mutable_owner() = to_proto(owner);
  const auto& responses = seal_responses_[owner];
  Timer resend_timer(loop);
  resend_timer.start_periodic(200us, [&, node_index = node_indexes_.at(owner)] {
    for (std::size_t offset = 1; offset <= seal_quorum; ++offset) {
      transport_->send_message(nodes[(node_index + offset) % node_count].get_incarnation(),
                               message);
    }
  });
  wait_until([&] { return responses.size() == seal_quorum; });
  const OwnerId sealed_owner = to_owner_id(message.seal_request().owner());
  sealed_sets_[sealed_owner] =
      make_directive(node_indexes_.at(sealed_owner)).record().proposed_witness_set();
}

void NodeCluster::drop_datagrams(DatagramFilter filter) {
  network.set_delivery_policy([filter = std::move(filter)](const ReceivedDatagram& datagram) {
    return std::vector<Duration>(filter(datagram) ? 0 : 1, network_delay);
  });
}

void NodeCluster::isolate_address(const IpAddress& address) {
  drop_datagrams([address](const ReceivedDatagram& datagram) {
    return datagram.source.address == address || datagram.destination.address == address;
  });
}

void NodeCluster::isolate_from_nodes(std::size_t node_index) {
  drop_datagrams([address = get_node_address(node_index)](const ReceivedDatagram& datagram) {
    return is_between_nodes(datagram) &&
           (datagram.source.address == address || datagram.destination.address == address);
  });
}

void NodeCluster::heal_network() {
  drop_datagrams([](const ReceivedDatagram& /*datagram*/) { return false; });
}

IpAddress NodeCluster::get_node_address(std::size_t node_index) {
  return make_address(fmt::format("172.16.0.{}", node_index + 1));
}

IpAddress NodeCluster::get_frontend_address(std::size_t frontend_index) {
  return make_address(fmt::format("172.16.1.{}", frontend_index + 1));
}

void NodeCluster::commit_acquire(const WorkerId& target) {
  proto::CounterSource& predecessor = *command.add_predecessors();
  *predecessor.mutable_worker() = command.worker();
  predecessor.set_epoch(command.epoch());
  *command.mutable_worker() = to_proto(target);
  command.set_epoch(command.epoch() + 1);
}

void NodeCluster::send_command() {
  for (proto::CounterSource& source : *command.mutable_predecessors()) {
    const WorkerId worker = to_worker_id(source.worker());
    if (sealed_sets_.contains(worker.owner)) {
      source.clear_witnesses();
      *source.mutable_witnesses()->add_sets() = sealed_sets_.at(worker.owner);
    } else {
      const proto::NodeDescriptor& node = nodes[node_indexes_.at(worker.owner)].get_descriptor();
      *source.mutable_live() = node.workers(static_cast<int>(worker.index));
      *source.mutable_incarnation() = node.incarnation();
    }
  }
  send_command(command);
}

void NodeCluster::send_command(const proto::AcquireCommand& acquire) {
  proto::ControlMessage message;
  *message.mutable_tunnel_commands()->add_acquires() = acquire;
  send_message(to_worker_id(acquire.worker()).owner, message);
}

void NodeCluster::send_discard(const WorkerId& worker, Epoch epoch) {
  proto::ControlMessage message;
  proto::DiscardCommand& discard = *message.mutable_tunnel_commands()->add_discards();
  discard.set_tunnel_index(command.tunnel_index());
  discard.set_epoch(epoch);
  *discard.mutable_worker() = to_proto(worker);
  send_message(worker.owner, message);
}

TenureId NodeCluster::find_lineage(const proto::AcquireCommand& acquire) {
  const auto get_tenure = [&](const auto& holder) {
    return make_tenure_id(to_worker_id(holder.worker()), acquire.tunnel_index(), holder.epoch());
  };
  TenureId lineage = acquire.lineage();
  if (lineage == 0 && !acquire.predecessors().empty()) {
    lineage = lineages_[get_tenure(acquire.predecessors(0))];
  }
  return lineages_.try_emplace(get_tenure(acquire), lineage != 0 ? lineage : get_tenure(acquire))
      .first->second;
}

void NodeCluster::send_message(const OwnerId& owner, proto::ControlMessage message) {
  if (message.has_tunnel_commands()) {
    for (proto::AcquireCommand& acquire : *message.mutable_tunnel_commands()->mutable_acquires()) {
      acquire = add_lineage(acquire, find_lineage(acquire));
    }
  }
  transport_->send_message(nodes[node_indexes_.at(owner)].get_incarnation(), std::move(message));
}

void NodeCluster::steer_tunnel() {
  for (FakeLinkFrontend& frontend : frontends) {
    frontend.steer_tunnel(command.tunnel_index(), command.epoch(), to_worker_id(command.worker()));
  }
}

bool NodeCluster::has_phase(proto::TunnelPhase phase) {
  const proto::TunnelStatus& status =
      tunnel_statuses[to_worker_id(command.worker())][command.tunnel_index()];
  return status.epoch() == command.epoch() && status.phase() == phase &&
         status.sa_set_version() == command.sa_set().version();
}

void NodeCluster::wait_for_phase(proto::TunnelPhase phase, Duration timeout) {
  wait_until([&] { return has_phase(phase); }, timeout);
}

void NodeCluster::record_activation() {
  for (const proto::CounterSource& source : command.predecessors()) {
    send_discard(to_worker_id(source.worker()), command.epoch());
  }
  command.clear_predecessors();
}

void NodeCluster::place_tunnel(const WorkerId& target) {
  *command.mutable_worker() = to_proto(target);
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  steer_tunnel();
}

void NodeCluster::move_tunnel(const WorkerId& target) {
  commit_acquire(target);
  send_command();
  wait_for_phase(proto::TUNNEL_PHASE_ACQUIRING);
  steer_tunnel();
  wait_for_phase(proto::TUNNEL_PHASE_ACTIVE);
  record_activation();
}

void NodeCluster::add_sa(SaId sa_id) {
  proto::SaSet& sa_set = *command.mutable_sa_set();
  sa_set.set_version(sa_set.version() + 1);
  *sa_set.add_child_sas() = make_test_sa(sa_id, command.epoch());
}

void NodeCluster::send_inbound(esp::SequenceNumber number, SaId sa_id) {
  frontends[0].steer_packet(
      make_esp_record(), make_esp_packet(make_test_sa(sa_id), number, make_inbound_packet(number)));
}

void NodeCluster::send_outbound(PacketId id) {
  frontends[1].steer_packet(make_tenant_record(), make_outbound_packet(id));
}

std::vector<PacketId> NodeCluster::collect_delivered_ids() {
  loop.run_for(settle_time);
  std::vector<PacketId> ids;
  ids.reserve(edge.vtep_datagrams.size());
  for (const RecordedDatagram& datagram : edge.vtep_datagrams) {
    ids.push_back(get_packet_id(datagram.payload));
  }
  return ids;
}

std::vector<DecryptedPacket> NodeCluster::collect_sent_packets() {
  loop.run_for(settle_time);
  std::vector<DecryptedPacket> packets;
  packets.reserve(edge.peer_datagrams.size());
  for (const RecordedDatagram& datagram : edge.peer_datagrams) {
    packets.push_back(decrypt_esp_packet(datagram.payload));
  }
  return packets;
}

}  // namespace ipsecgw
