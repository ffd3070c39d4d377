#include "data_plane/frontend/frontend_calibration.h"

#include <unistd.h>

#include "data_plane/frontend/direct/kernel_steering.h"
#include "data_plane/frontend/direct/steering_interfaces.h"
#include "data_plane/packet_io/cpu_throttle.h"
#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/rate_control/calibration.h"
#include "data_plane/steering/forwarder.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr std::size_t worker_count = 8;
// Each is in a network of its own, and has one packet per direction in a batch. A front end that
// keeps up with its commitments has batches of about this size.
constexpr TunnelIndex tunnel_count = 32;
constexpr TimePoint virtual_time{1h};
// The fastest batch depends least on the other load of the machine. Under real traffic, sending
// also wakes threads on other cores, packets are in those cores' caches, and the core's other
// hardware thread is busy. See journal/frontend-admission.md.
constexpr CalibrationPlan relay_plan{.round_count = 64, .quantile = 0, .load_factor = 3};
// The program wakes no thread. See journal/capacity-calibration.md.
constexpr CalibrationPlan direct_plan{.round_count = 64, .quantile = 0, .load_factor = 1};
// The factor covers the driver, and tables that have left the cache. Neither depends on the size.
constexpr CalibrationPlan dpdk_plan{
    .round_count = 64, .quantile = 0.5, .load_factor = 2.5, .byte_load_factor = 1};

// A forwarder between sockets that play its workers, and one that plays the peers and VTEPs.
class Calibration {
 public:
  Expected<void> start_forwarder(const FrontendConfig& config) {
    const IpAddress& address = config.address;
    const std::size_t mtu = config.mtu;
    DropCounters& drops = counters_.drops;
    for (auto* socket : {&remote_socket_, &nat_t_socket_, &vxlan_socket_}) {
      ASSIGN_OR_RETURN(*socket, open_calibration_socket(address, drops, /*uses_gso=*/false));
    }
    ASSIGN_OR_RETURN(link_socket_, open_calibration_socket(address, drops));
    for (Worker& worker : workers_) {
      worker.id = {OwnerId::generate(random_), 0};
      ASSIGN_OR_RETURN(worker.socket, open_calibration_socket(address, drops));
      worker.port.emplace(make_link_member_id(worker.id), mtu, *worker.socket, drops);
      worker.port->add_member(make_link_member_id(incarnation_),
                              link_socket_->get_local_endpoint());
    }
    if (config.data_path == DataPath::direct) RETURN_IF_ERROR(attach_program(mtu));
    forwarder_.emplace(
        ForwarderConfig{.incarnation = incarnation_, .mtu = mtu, .mirror = steering_.get()},
        config.data_path == DataPath::dpdk ? static_cast<DatagramOutput&>(discarding_link_)
                                           : *link_socket_,
        counters_, virtual_time);
    forwarder_->handle_message({}, make_steering_update(), virtual_time);
    forwarder_->get_packet_router().open_edge(
        {.ike = *nat_t_socket_, .nat_t = *nat_t_socket_, .vxlan = *vxlan_socket_});
    if (!steering_) return {};
    for (const Worker& worker : workers_)
      steering_->set_worker_kind(make_link_member_id(worker.id), ProbeResponseKind::reads_socket);
    steering_->set_lease(Clock::now() + 1h);
    return {};
  }

  // The program runs within the send, whose other work stands in for that of two drivers. A
  // thread's CPU time may omit software interrupts, so this reads the clock.
  BatchCost run_steered_batch(std::size_t packet_size) {
    const EdgeBatch batch = make_edge_batch(packet_size);
    const TimePoint start_time = Clock::now();
    remote_socket_->send_batch(batch.datagrams);
    BatchCost cost{Clock::now() - start_time};
    for (const Worker& worker : workers_) {
      drain_input(*worker.socket,
                  [&](auto datagrams) { cost.forwarded_count += datagrams.size(); });
    }
    return cost;
  }

  // The router runs the steering function of the ports, and also copies each packet.
  BatchCost run_memory_batch(std::size_t packet_size) {
    EdgeBatch batch = make_edge_batch(packet_size);
    std::array<std::vector<ReceivedDatagram>, 2> inputs;  // ESP and VXLAN.
    for (std::size_t index = 0; index < batch.payloads.size(); ++index) {
      inputs.at(index % 2).push_back({remote_socket_->get_local_endpoint(),
                                      batch.datagrams[index].destination, batch.payloads[index]});
    }
    std::ranges::for_each(inputs, evict_payloads);
    PacketRouter& router = forwarder_->get_packet_router();
    const std::uint64_t drop_count = counters_.drops.get_total_count();
    const Duration start_time = read_thread_cpu_time();
    router.handle_nat_t_datagrams(inputs[0], virtual_time);
    router.handle_vxlan_datagrams(inputs[1]);
    std::ignore = forwarder_->finish_iteration(virtual_time);
    const Duration cpu_time = read_thread_cpu_time() - start_time;
    return {cpu_time, batch.datagrams.size() - (counters_.drops.get_total_count() - drop_count)};
  }

  BatchCost run_relayed_batch(std::size_t packet_size) {
    send_packets(make_edge_batch(packet_size));
    PacketRouter& router = forwarder_->get_packet_router();
    const BatchCost start{read_thread_cpu_time(), get_forwarded_count()};
    drain_input(*link_socket_, [&](auto batch) { router.handle_link_segments(batch); });
    drain_input(*nat_t_socket_,
                [&](auto batch) { router.handle_nat_t_datagrams(batch, virtual_time); });
    drain_input(*vxlan_socket_, [&](auto batch) { router.handle_vxlan_datagrams(batch); });
    std::ignore = forwarder_->finish_iteration(virtual_time);
    const Duration cpu_time = read_thread_cpu_time() - start.cpu_time;
    drain_input(*remote_socket_, [](auto /*batch*/) {});
    for (const Worker& worker : workers_) drain_input(*worker.socket, [](auto /*batch*/) {});
    return {cpu_time, get_forwarded_count() - start.forwarded_count};
  }

 private:
  struct Worker {
    WorkerId id;
    std::unique_ptr<UdpSocket> socket;
    std::optional<LinkPort> port;
  };

  struct DiscardingLink final : DatagramOutput {
    void send_batch(std::span<const OutgoingDatagram> /*datagrams*/) override {}
  };

  struct EdgeBatch {
    std::vector<Bytes> payloads;
    std::vector<OutgoingDatagram> datagrams;  // ESP and then VXLAN, for each tunnel.
  };

  // It takes only what arrives on loopback for the ports of this object's sockets.
  Expected<void> attach_program(std::size_t mtu) {
    const std::vector<std::string> names{std::string(loopback_interface_name)};
    const FrontendConfig config{.mtu = mtu,
                                .edge = {.nat_t_endpoint = nat_t_socket_->get_local_endpoint(),
                                         .vxlan_endpoint = vxlan_socket_->get_local_endpoint(),
                                         .interface_names = {names, names}}};
    ASSIGN_OR_RETURN(steering_, KernelSteering::attach(config, make_link_member_id(incarnation_),
                                                       link_socket_->get_local_endpoint(), [] {}));
    return {};
  }

  [[nodiscard]] proto::ControlMessage make_steering_update() const {
    const Endpoint& remote = remote_socket_->get_local_endpoint();
    const proto::IpPrefix prefix = to_proto(IpPrefix{remote.address.fill_host_bits(0, false), 0});
    proto::ControlMessage message;
    proto::SteeringUpdate& update = *message.mutable_steering_update();
    for (const Worker& worker : workers_) {
      proto::SteeringNode& node = *update.add_nodes();
      *node.mutable_owner() = to_proto(worker.id.owner);
      *node.add_link_endpoints() = to_proto(worker.socket->get_local_endpoint());
    }
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      proto::NetworkRecord& network = *update.add_networks();
      network.set_vni(index);
      proto::VxlanRoute& route = *network.add_routes();
      *route.mutable_prefix() = prefix;
      *route.mutable_vtep() = to_proto(remote);

      proto::SteeringTunnel& tunnel = *update.add_tunnels();
      tunnel.set_vni(index);
      *tunnel.add_remote_prefixes() = prefix;
      tunnel.mutable_target()->set_tunnel_index(index);
      tunnel.mutable_target()->set_epoch(1);
      *tunnel.mutable_target()->mutable_worker() = to_proto(workers_[index % worker_count].id);
    }
    return message;
  }

  [[nodiscard]] EdgeBatch make_edge_batch(std::size_t packet_size) const {
    const Endpoint& remote = remote_socket_->get_local_endpoint();
    Bytes esp_packet(packet_size);
    Bytes vxlan_packet(vxlan_headers_size + packet_size);
    write_udp_packet_headers(std::span(vxlan_packet).subspan(vxlan_headers_size), remote, remote);
    EdgeBatch batch;
    const auto add_datagram = [&](const UdpSocket& socket, const Bytes& payload) {
      batch.datagrams.push_back({.destination = socket.get_local_endpoint(),
                                 .payload = batch.payloads.emplace_back(payload)});
    };
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      write_big_endian(esp_packet.data(), make_inbound_spi(index, 1));
      write_vxlan_headers(
          vxlan_packet, {.vni = index, .ether_type = get_ether_type(remote.address.get_family())});
      add_datagram(*nat_t_socket_, esp_packet);
      add_datagram(*vxlan_socket_, vxlan_packet);
    }
    return batch;
  }

  // Queues batch in the edge sockets, and as many packets from the workers in the link socket.
  void send_packets(const EdgeBatch& batch) {
    const Endpoint& remote = remote_socket_->get_local_endpoint();
    const LinkMemberId frontend = make_link_member_id(incarnation_);
    remote_socket_->send_batch(batch.datagrams);
    for (std::size_t index = 0; index < tunnel_count; ++index) {
      LinkPort& port = *workers_[index % worker_count].port;
      port.write_record(frontend, {.type = LinkRecordType::peer_datagram, .endpoint = remote},
                        batch.payloads[2 * index]);
      port.write_record(frontend, {.type = LinkRecordType::vtep_datagram, .endpoint = remote},
                        batch.payloads[2 * index + 1]);
      // A worker wakes more often than a loaded front end, so its messages have few packets.
      port.flush_segments();
    }
  }

  [[nodiscard]] std::uint64_t get_forwarded_count() const {
    return counters_.sent_to_peers.get_value() + counters_.sent_to_tenants.get_value();
  }

  SecureRandom random_;
  const IncarnationId incarnation_ = IncarnationId::generate(random_);
  PacketCounters counters_;
  std::unique_ptr<UdpSocket> remote_socket_;
  std::unique_ptr<UdpSocket> nat_t_socket_;
  std::unique_ptr<UdpSocket> vxlan_socket_;
  std::unique_ptr<UdpSocket> link_socket_;
  DiscardingLink discarding_link_;
  std::array<Worker, worker_count> workers_;
  std::unique_ptr<KernelSteering> steering_;
  std::optional<Forwarder> forwarder_;
};

// The program runs on the cores that take the receive queues, or on loopback's senders. The other
// half of the cores are their hardware threads, or run workers.
Expected<unsigned> count_steering_cores(const EdgeConfig& edge) {
  auto core_count = static_cast<unsigned>(std::max(sysconf(_SC_NPROCESSORS_ONLN) / 2, 1L));
  for (std::size_t side_index = 0; side_index < edge_side_count; ++side_index) {
    ASSIGN_OR_RETURN(const auto interfaces, list_steering_interfaces(edge, side_index));
    for (const auto& [name, index] : interfaces) {
      if (name == loopback_interface_name) continue;
      core_count = std::min(core_count, count_receive_queues(name));
    }
  }
  return core_count;
}

}  // namespace

Expected<proto::CostModel> calibrate_frontend(FrontendConfig config, double cpu_share) {
  // net_af_packet passes each frame to the kernel on the packet thread, as the relay does.
  if (config.data_path == DataPath::dpdk && !bypasses_kernel(config.dpdk))
    config.data_path = DataPath::relay;
  CalibrationPlan plan = relay_plan;
  auto run_path_batch = &Calibration::run_relayed_batch;
  if (config.data_path == DataPath::direct) {
    ASSIGN_OR_RETURN(cpu_share, count_steering_cores(config.edge));
    plan = direct_plan;
    run_path_batch = &Calibration::run_steered_batch;
  } else if (config.data_path == DataPath::dpdk) {
    plan = dpdk_plan;
    run_path_batch = &Calibration::run_memory_batch;
  }
  Calibration calibration;
  RETURN_IF_ERROR(calibration.start_forwarder(config));
  proto::CostModel model;
  model.set_cpu_share(static_cast<float>(cpu_share));
  const auto run_batch = [&](std::size_t /*workload_index*/, std::size_t packet_size) {
    return (calibration.*run_path_batch)(packet_size);
  };
  ASSIGN_OR_RETURN(const auto costs, measure_packet_costs(/*workload_count=*/1, plan, run_batch));
  *model.add_costs() = costs.front();
  return model;
}

}  // namespace ipsecgw
