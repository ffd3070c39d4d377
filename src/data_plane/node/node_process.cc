#include "data_plane/node/node_process.h"

#include <fcntl.h>

#include "data_plane/dpdk/port_edge_output.h"
#include "data_plane/dpdk/port_set.h"
#include "data_plane/dpdk/worker_ports.h"
#include "data_plane/edge_probes/node_edge_monitor.h"
#include "data_plane/node/node_agent.h"
#include "data_plane/node/node_settings.h"
#include "data_plane/node/port_probe.h"
#include "data_plane/node/shared_ledger_port.h"
#include "data_plane/node/worker_calibration.h"
#include "data_plane/packet_io/direct/ethernet_output.h"
#include "data_plane/packet_io/direct/receive_rings.h"
#include "data_plane/packet_io/packet_settings.h"
#include "data_plane/packet_io/packet_thread.h"
#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/packet_io/udp_socket.h"
#include "data_plane/rate_control/link_budget.h"
#include "shared/capacity/cpu_quota.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/blocking_call.h"
#include "shared/common/field_reader.h"
#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/restart_state.h"
#include "shared/rpc/grpc_transport.h"
#include "shared/server/process_monitor.h"

namespace ipsecgw {
namespace {

// Each iteration costs a ledger round and a send per front end, so a backlog is read in few of
// them.
constexpr std::size_t link_messages_per_iteration = 512;
// The time in which idle witnesses answer. A worker that waits this long wakes up once for all.
constexpr Duration acknowledgement_delay = 200us;
// The first holds 25 ms at 10 Gbit/s, and the second every update in flight of many workers.
constexpr std::uint32_t link_ring_size = 32U << 20U;
constexpr std::uint32_t ledger_ring_size = 2U << 20U;
constexpr int min_witness_descriptor = 1023;  // The highest that the default RLIMIT_NOFILE allows.

// No front end's thread delays a packet on the direct path, so a worker can wake up less often.
constexpr Duration direct_batch_interval = 400us;

// Appends addresses that only the default routes match: the dummy ones of RFC 7600 and RFC 9780.
std::vector<IpAddress> add_default_destinations(std::vector<IpAddress> addresses) {
  for (const char* text : {"192.0.0.8", "100:0:0:1::1"}) {
    addresses.push_back(IpAddress::parse(text).value());
  }
  return addresses;
}

// The sockets, the core and the thread of one worker.
struct WorkerThread {
  WorkerCounters counters;
  std::unique_ptr<UdpSocket> link_socket;
  std::unique_ptr<UdpSocket> ledger_socket;
  std::unique_ptr<WorkerPorts> ports;  // On DPDK.
  std::unique_ptr<PacketThread> thread;
  std::unique_ptr<RoutedOutput> edge_output;  // Null on the relay. It posts tasks to thread.
  std::unique_ptr<WorkerHost> host;           // It holds buffers of edge_output.
};

// The packet threads of a node. The witness shares the first worker's thread: under load that
// thread is awake at each batch anyway, and a thread of its own would wake up for every round.
class DataPlane {
 public:
  explicit DataPlane(const NodeOptions& options) : options_(options) {}
  DataPlane(const DataPlane&) = delete;
  DataPlane& operator=(const DataPlane&) = delete;
  ~DataPlane() {
    for (WorkerThread& worker : workers_) {
      if (worker.thread) worker.thread->stop();
    }
  }

  Expected<void> open_sockets(const NodeConfig& config) {
    const UdpSocketOptions socket_options{.local_endpoint = {config.address, 0}};
    UdpSocketOptions link_options = socket_options;
    link_options.kernel_buffer_size = link_kernel_buffer_size;
    link_options.has_receive_timestamps = config.data_path == DataPath::relay;
    link_options.accepts_steered_datagrams = true;
    link_options.accepts_zero_checksum = true;
    link_options.receive_message_count = link_messages_per_iteration;
    if (config.data_path == DataPath::dpdk) RETURN_IF_ERROR(open_ports(config));
    for (WorkerIndex index = 0; index < config.worker_count; ++index) {
      WorkerThread& worker = workers_.emplace_back();
      ASSIGN_OR_RETURN(worker.link_socket, UdpSocket::open(link_options, worker.counters.drops));
      ASSIGN_OR_RETURN(worker.ledger_socket,
                       UdpSocket::open(socket_options, worker.counters.drops));
      ASSIGN_OR_RETURN(worker.thread,
                       PacketThread::create(config.batch_interval, config.cpu_limit));
      if (config.data_path != DataPath::relay) RETURN_IF_ERROR(open_edge_output(config, worker));
      DatagramOutput& link_output =
          worker.ports ? worker.ports->get_link_output() : *worker.link_socket;
      DatagramOutput* ledger_output =
          worker.ports ? &worker.ports->get_ledger_output() : worker.ledger_socket.get();
      if (index == 0) ledger_output = &shared_port_.emplace(*ledger_output);
      worker.host = std::make_unique<WorkerHost>(
          WorkerContext{index, options_, link_output, *ledger_output, random_, worker.counters,
                        worker.edge_output.get()});
    }
    witness_ = std::make_unique<WitnessHost>(options_.get_witness_options(),
                                             shared_port_->get_witness_output(), random_,
                                             workers_.front().counters.drops, Clock::now());
    if (config.data_path == DataPath::direct) RETURN_IF_ERROR(open_rings(config.address));
    return {};
  }

  // A thread reads its inputs in order. Ledger traffic comes last, so that the rounds and answers
  // that arrive while it processes packets do not wait for the next iteration.
  void start_threads(const NodeConfig& config) {
    std::vector<WorkerReceiver*> receivers;
    for (WorkerThread& worker : workers_) {
      const PacketThread::BatchHandler link_handler =
          std::bind_front(&WorkerHost::handle_link_datagrams, worker.host.get());
      const PacketThread::BatchHandler ledger_handler =
          std::bind_front(&DataPlane::handle_ledger_datagrams, this, std::ref(worker));
      add_input(*worker.thread, *worker.link_socket, link_handler);
      add_input(*worker.thread, *worker.ledger_socket, ledger_handler);
      if (!worker.ports) continue;
      WorkerReceiver& receiver = worker.ports->attach_thread(
          *worker.thread,
          {config.address, worker.link_socket->get_local_endpoint().port,
           worker.ledger_socket->get_local_endpoint().port, config.dpdk.queue_size, link_handler,
           ledger_handler},
          worker.counters.drops);
      for (WorkerReceiver* sibling : receivers) {
        sibling->add_sibling(receiver);
        receiver.add_sibling(*sibling);
      }
      receivers.push_back(&receiver);
    }
    for (WorkerIndex index = 0; index < workers_.size(); ++index) {
      workers_[index].thread->start(
          fmt::format("worker-{}", index),
          std::bind_front(&DataPlane::run_iteration, this, std::ref(workers_[index]),
                          config.batch_interval));
    }
  }

  Expected<void> pin_threads(std::span<const int> cores) {
    for (std::size_t index = 0; index < cores.size(); ++index) {
      RETURN_IF_ERROR(workers_[index].thread->pin_to_core(cores[index], "worker_cores"));
    }
    return {};
  }

  void set_egress_operational(bool is_operational) {
    for (WorkerThread& worker : workers_) worker.edge_output->set_operational(is_operational);
  }

  void resolve_routers_toward(const std::vector<IpAddress>& destinations) {
    for (WorkerThread& worker : workers_) {
      worker.thread->post_task([&worker, destinations] {
        worker.edge_output->set_pinned_destinations(add_default_destinations(destinations));
      });
    }
  }

  void add_endpoints(proto::NodeDescriptor& descriptor) const {
    for (const WorkerThread& worker : workers_) {
      proto::WorkerEndpoints& endpoints = *descriptor.add_workers();
      *endpoints.mutable_link() = to_proto(worker.link_socket->get_local_endpoint());
      *endpoints.mutable_ledger() = to_proto(worker.ledger_socket->get_local_endpoint());
    }
    *descriptor.mutable_witness_endpoint() = descriptor.workers(0).ledger();
  }

  [[nodiscard]] std::vector<HostBinding<WorkerHost>> bind_workers() const {
    std::vector<HostBinding<WorkerHost>> bindings;
    bindings.reserve(workers_.size());
    for (const WorkerThread& worker : workers_) bindings.push_back(bind_host(*worker.host, worker));
    return bindings;
  }

  [[nodiscard]] HostBinding<WitnessHost> bind_witness() const {
    return bind_host(*witness_, workers_.front());
  }

  // Thread-safe.
  [[nodiscard]] std::vector<Metric> collect_metrics() const {
    std::vector<const WorkerCounters*> counters;
    counters.reserve(workers_.size());
    for (const WorkerThread& worker : workers_) counters.push_back(&worker.counters);
    std::vector<Metric> metrics = collect_worker_metrics(counters);
    if (ports_) std::ranges::move(ports_->collect_metrics(), std::back_inserter(metrics));
    return metrics;
  }

 private:
  void handle_ledger_datagrams(WorkerThread& worker, std::span<const ReceivedDatagram> datagrams,
                               TimePoint current_time) {
    if (&worker != &workers_.front())
      return worker.host->handle_ledger_datagrams(datagrams, current_time);
    const SharedLedgerPort::Recipients recipients = shared_port_->split_batch(datagrams);
    witness_->handle_datagrams(recipients.witness, current_time);
    worker.host->handle_ledger_datagrams(recipients.worker, current_time);
  }

  TimePoint run_iteration(WorkerThread& worker, Duration batch_interval, TimePoint current_time) {
    const Counter& sent_updates = worker.counters.ledger.sent_datagrams;
    const std::uint64_t previous_update_count = sent_updates.get_value();
    TimePoint deadline = std::min(worker.host->run_iteration(current_time),
                                  current_time + options_.ledger.failure_timeout);
    if (sent_updates.get_value() != previous_update_count) {
      worker.thread->defer_next_iteration(std::min(batch_interval, acknowledgement_delay));
    }
    if (&worker == &workers_.front()) {
      shared_port_->send_batch({});
      deadline = std::min(deadline, witness_->run_iteration(current_time));
    }
    return worker.ports ? std::min(deadline, worker.ports->finish_iteration(current_time))
                        : deadline;
  }

  Expected<void> open_ports(const NodeConfig& config) {
    const std::size_t inbox_count = config.worker_count > 1 ? WorkerReceiver::max_inbox_count : 0;
    ASSIGN_OR_RETURN(ports_, PortSet::open(config.dpdk, config.worker_count,
                                           config.dpdk.queue_size + inbox_count +
                                               PortEdgeOutput::max_held_buffer_count));
    return {};
  }

  Expected<void> open_edge_output(const NodeConfig& config, WorkerThread& worker) {
    DropCounters& drops = worker.counters.drops;
    // Every iteration ends with a flush.
    const auto start_iteration = [&worker] { worker.thread->post_task([] {}); };
    if (ports_) {
      ASSIGN_OR_RETURN(const int interface_index,
                       ports_->find_internal_interface(config.address, config.mtu));
      ASSIGN_OR_RETURN(NextHopTable internal_next_hops, NextHopTable::open([] {}, interface_index));
      ASSIGN_OR_RETURN(NextHopTable edge_next_hops, NextHopTable::open(start_iteration));
      PortQueue& queue = ports_->add_queue(drops);
      worker.ports =
          std::make_unique<WorkerPorts>(queue, std::move(internal_next_hops), *worker.link_socket,
                                        *worker.ledger_socket, config.mtu);
      worker.edge_output =
          std::make_unique<PortEdgeOutput>(std::move(edge_next_hops), queue, drops);
    } else {
      ASSIGN_OR_RETURN(worker.edge_output,
                       EthernetOutput::open(config.uses_af_xdp, start_iteration, drops));
    }
    worker.edge_output->set_pinned_destinations(add_default_destinations({}));
    // After such a pause its tunnels have failed over, and no front end drops what it sends.
    const Duration stall_timeout =
        LivenessTimings(options_.ledger.failure_timeout).watchdog_timeout;
    worker.thread->discard_input_after_stall(stall_timeout, drops);
    worker.edge_output->discard_output_after_stall(stall_timeout);
    return {};
  }

  Expected<void> open_rings(const IpAddress& address) {
    const auto get_port = [](const auto& socket) { return socket->get_local_endpoint().port; };
    std::vector<ReceiveRingOptions> options;
    for (WorkerThread& worker : workers_) {
      options.push_back({get_port(worker.link_socket), link_ring_size, &worker.counters.drops});
      options.push_back({get_port(worker.ledger_socket), ledger_ring_size, &worker.counters.drops});
    }
    ASSIGN_OR_RETURN(ReceiveRings rings, ReceiveRings::open(address, options));
    rings_.emplace(std::move(rings));
    // The kernel releases a dead process's files from the highest descriptor down, and each ring
    // takes tens of milliseconds. Witnesses detect the crash only once this port has closed.
    witness_descriptor_.emplace(fcntl(workers_.front().ledger_socket->get_descriptor(),
                                      F_DUPFD_CLOEXEC, min_witness_descriptor));
    return {};
  }

  void add_input(PacketThread& thread, UdpSocket& socket,
                 const PacketThread::BatchHandler& handler) {
    if (rings_) thread.add_input(rings_->get_input(socket.get_local_endpoint().port), handler);
    thread.add_input(socket, handler);
  }

  template <typename Host>
  static HostBinding<Host> bind_host(Host& host, const WorkerThread& worker) {
    return {&host, std::bind_front(&PacketThread::post_task, worker.thread.get())};
  }

  NodeOptions options_;
  SecureRandom random_;
  std::unique_ptr<PortSet> ports_;  // On DPDK.
  std::deque<WorkerThread> workers_;
  std::optional<SharedLedgerPort> shared_port_;
  std::unique_ptr<WitnessHost> witness_;
  std::optional<ReceiveRings> rings_;                 // On the direct path.
  std::optional<FileDescriptor> witness_descriptor_;  // Likewise.
};

// Both directions of a tunnel enter through the internal interface, and on the relay leave there. A
// front end on the same interfaces sends what a node receives, and receives what it sends.
std::vector<NetworkLoad> list_network_loads(const NodeConfig& config) {
  const std::vector internal_names{find_interface_name(config.address).value_or("")};
  const std::size_t frontend_count = config.link.shares_interfaces ? 1 : 0;
  if (config.data_path == DataPath::relay)
    return {{internal_names, 2 + 2 * frontend_count, 2 + 2 * frontend_count}};
  return {{internal_names, 2, 2 * frontend_count},
          {config.outside_interfaces[peer_side_index], frontend_count, 1},
          {config.outside_interfaces[tenant_side_index], frontend_count, 1}};
}

// net_af_packet passes each frame to the kernel, as the direct path does.
DataPath select_calibrated_path(const NodeConfig& config) {
  return config.data_path == DataPath::dpdk && !bypasses_kernel(config.dpdk) ? DataPath::direct
                                                                             : config.data_path;
}

proto::NodeDescriptor make_descriptor(const NodeConfig& config, const IncarnationId& incarnation,
                                      proto::CostModel cost_model, const DataPlane& data_plane) {
  proto::NodeDescriptor descriptor;
  *descriptor.mutable_incarnation() = to_proto(incarnation);
  descriptor.set_name(config.member.name);
  descriptor.set_failure_domain(config.member.failure_domain);
  descriptor.set_rack(config.member.rack);
  cost_model.set_link_bits_per_second(read_link_budget(list_network_loads(config), config.link));
  warn_of_excessive_override(config.capacity, cost_model, config.worker_count);
  advertise_capacity(cost_model, config.worker_count, config.capacity, descriptor);
  data_plane.add_endpoints(descriptor);
  return descriptor;
}

std::vector<Metric> collect_node_metrics(AsioEventLoop& loop, const DataPlane& data_plane,
                                         const NodeAgent& agent) {
  std::vector<Metric> metrics = data_plane.collect_metrics();
  const auto copy_set = [&](const auto& callback) { callback(agent.get_witness_set()); };
  if (const auto set = call_on_loop<proto::WitnessSet>(loop, copy_set)) {
    Metric& metric = metrics.emplace_back(Metric{
        "ipsecgw_node_witness", "1 for each witness of this node's counters.", MetricType::gauge});
    for (const proto::Witness& witness : set->witnesses()) {
      metric.samples.push_back({{{"name", witness.name()}}, 1});
    }
  }
  return metrics;
}

// A worker on DPDK sends only through ports.
void reject_kernel_interfaces(FieldReader& reader, const NodeConfig& config) {
  for (std::size_t side_index = 0; side_index < edge_side_count; ++side_index) {
    for (const std::string& name : config.outside_interfaces[side_index]) {
      if (std::ranges::count(config.dpdk.ports, name, &DpdkPortConfig::interface_name) > 0)
        continue;
      reader.reject_field(
          interface_field_names[side_index],
          fmt::format("expected an interface of dpdk.ports, got {}", quote_text(name)));
    }
  }
}

void leave_generation_with_counts(const std::string& counts) {
  if (const Expected<void> status = save_restart_state(counts); !status) {
    log_error("unstored traffic counts are lost: {}", status.error().message);
  }
  leave_generation();
}

}  // namespace

Expected<NodeConfig> read_node_config(FieldReader& reader) {
  NodeConfig config;
  ASSIGN_OR_RETURN(config.member, read_member_config(reader));
  config.address = reader.read_required("address", IpAddress::parse);
  if (config.address == config.address.fill_host_bits(0, false)) {
    reader.reject_field("address", "must be an address that other members can reach, not " +
                                       config.address.to_string());
  }
  config.worker_count = settings::workers.read_value(reader);
  config.worker_cores =
      reader.read_optional_list("worker_cores", IntegerParser<int>{0, max_core_index});
  if (!config.worker_cores.empty() && config.worker_cores.size() != config.worker_count) {
    reader.reject_field("worker_cores",
                        fmt::format("expected one core for each of {} workers, got {}",
                                    config.worker_count, config.worker_cores.size()));
  }
  config.data_path = settings::data_path.read_value(reader);
  if (reader.has_field("egress_check_addresses")) {
    reader.reject_field("egress_check_addresses",
                        "was replaced: delete it, add `peer_interfaces` and `tenant_interfaces` in "
                        "its place, and give the front-end group `peer_responders` and "
                        "`tenant_responders`, hosts beyond the routers that answer ping");
  }
  config.outside_interfaces = read_outside_interfaces(
      reader, "node",
      config.data_path == DataPath::relay
          ? ""
          : fmt::format("`data_path: {}`",
                        settings::data_path_type.format_value(config.data_path)));
  config.dpdk = read_dpdk_config(reader, config.data_path);
  if (config.data_path == DataPath::dpdk) reject_kernel_interfaces(reader, config);
  config.uses_af_xdp = settings::af_xdp.read_value(reader);
  config.mtu = settings::node_mtu.read_value(reader);
  config.underlay_mtu = settings::underlay_mtu.read_value(reader);
  config.cpu_limit = settings::cpu_limit.read_value(reader);
  config.batch_interval = settings::batch_interval.read_optional(reader).value_or(
      config.data_path == DataPath::direct ? direct_batch_interval : default_batch_interval);
  config.ledger = {.failure_timeout = config.member.failure_timeout,
                   .min_round_interval = settings::ledger_interval.read_value(reader)};
  config.capacity = read_capacity_override(reader);
  config.link = read_link_settings(reader);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

Expected<void> run_node(const NodeConfig& config) {
  if (config.data_path != DataPath::relay) {
    RETURN_IF_ERROR(check_outside_interfaces(config.outside_interfaces, config.underlay_mtu));
  }
  const double cpu_share = std::min(config.cpu_limit, read_thread_cpu_share(config.worker_count));
  ASSIGN_OR_RETURN(
      const proto::CostModel cost_model,
      calibrate_worker(config.address, config.mtu, cpu_share, select_calibrated_path(config)));
  release_free_memory();
  SecureRandom random;
  AsioEventLoop loop;
  const IncarnationId incarnation = IncarnationId::generate(random);
  DataPlane data_plane({.incarnation = incarnation,
                        .mtu = config.mtu,
                        .ledger = config.ledger,
                        .measured_capacity = CapacityModel(cost_model),
                        .underlay_mtu = config.underlay_mtu});
  RETURN_IF_ERROR(data_plane.open_sockets(config));

  ASSIGN_OR_RETURN(const std::string saved_counts, take_restart_state());
  Task stop_node;
  const GrpcTransportOptions transport_options{.role = Role::node,
                                               .incarnation = incarnation,
                                               .member = config.member,
                                               .on_other_generation = [&] { stop_node(); }};
  ASSIGN_OR_RETURN(const std::unique_ptr<Transport> transport,
                   create_grpc_transport(loop, transport_options));
  NodeAgent agent(
      loop, *transport, random, make_descriptor(config, incarnation, cost_model, data_plane),
      config.member.failure_timeout, data_plane.bind_workers(), data_plane.bind_witness(),
      std::bind_front(probe_udp_port, std::ref(loop), config.address), saved_counts);
  stop_node = [&] { agent.stop_node(leave_generation_with_counts); };
  std::unique_ptr<NodeEdgeMonitor> edge_monitor;
  std::optional<RelayNodeReporter> relay_reporter;
  const auto is_member = [&] { return agent.is_active(); };
  std::string egress_problem;
  if (config.data_path != DataPath::relay) {
    const auto handle_state = [&](const std::string& problem) {
      egress_problem = problem;
      data_plane.set_egress_operational(problem.empty());
      agent.set_can_join(problem.empty());
    };
    ASSIGN_OR_RETURN(edge_monitor,
                     NodeEdgeMonitor::start(
                         loop, *transport, config.outside_interfaces, config.member.failure_timeout,
                         {is_member, handle_state,
                          std::bind_front(&DataPlane::resolve_routers_toward, &data_plane)}));
    transport->set_message_handler([&](const Member& sender, const proto::ControlMessage& message) {
      if (!message.has_edge_directive()) return agent.handle_message(sender, message);
      edge_monitor->handle_directive(message.edge_directive());
    });
  } else {
    relay_reporter.emplace(loop, *transport, is_member);
  }
  if (const auto name = find_interface_name(config.address); name && config.worker_count > 1) {
    warn_of_address_hashing(*name, config.address.get_family());
  }
  data_plane.start_threads(config);
  RETURN_IF_ERROR(data_plane.pin_threads(config.worker_cores));
  log_info("node {node} started as incarnation {incarnation} with {} workers", config.member.name,
           incarnation.to_string(), config.worker_count);
  const auto collect_metrics = [&] { return collect_node_metrics(loop, data_plane, agent); };
  ProcessProbes probes{collect_metrics, [&](const CheckCallback& callback) {
                         if (!egress_problem.empty()) return callback(egress_problem);
                         callback(agent.is_active() ? "" : "the node has not joined the cluster");
                       }};
  for (const auto& worker : data_plane.bind_workers()) probes.threads.push_back(worker.post_task);
  ASSIGN_OR_RETURN(const auto monitor,
                   start_process_monitor(loop, config.member.metrics_endpoint, std::move(probes)));
  loop.run_until_signal();
  return {};
}

}  // namespace ipsecgw
