#include "simulator/cluster.h"

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

constexpr Duration request_retry_interval = 500ms;

}  // namespace

template <typename RoleProcess>
RoleProcess& Cluster::add_process(std::deque<RoleProcess>& role_processes, std::string name,
                                  std::string failure_domain,
                                  typename RoleProcess::Factory factory) {
  ProcessConfig config{std::move(name), std::move(failure_domain),
                       make_indexed_address("172.16.0.0", processes_.size()),
                       [this] { return network.sample_latency(); }};
  RoleProcess& process = role_processes.emplace_back(loop, std::move(config), std::move(factory));
  processes_.push_back(&process);
  processes_by_name_[process.get_name()] = &process;
  network.add_process(process);
  // Monotonic clocks of different machines are unrelated.
  process.advance_monotonic_clock(sampler.sample_duration(1000h));
  process.start_process();
  return process;
}

Cluster::Cluster(const ClusterOptions& cluster_options)
    : options(cluster_options),
      master_key(SecretBytes(MasterKey::key_size, 0x4d)),
      sampler(options.seed),
      trace(loop, options.is_verbose),
      network(loop, sampler, trace, options.link_latency, options.jitter),
      edge(loop, network, trace, options.has_virtual_addresses),
      store(loop, sampler, trace, options.store_latency, options.jitter) {
  set_log_level(options.is_verbose ? LogLevel::debug : LogLevel::error);
  const Duration failure_timeout = options.node.ledger.failure_timeout;
  network.get_control_network().enable_relays(failure_timeout);
  const auto create_controller = [this, failure_timeout](Process& process) {
    return std::make_unique<ControllerProgram>(
        process, network, store, sampler, master_key,
        RoleOptions{options.controller_count, failure_timeout,
                    options.dedicated_scheduler_tunnel_count});
  };
  const auto create_frontend = [this, failure_timeout](Process& process) {
    const DataPath data_path = sample_data_path();
    return std::make_unique<FrontendProgram>(
        process, network, edge,
        ForwarderConfig{IncarnationId::generate(sampler), options.node.mtu, failure_timeout},
        data_path);
  };
  const auto get_next_domain = [this] {
    if (!options.failure_domains.empty()) return options.failure_domains.at(processes_.size());
    return fmt::format("domain{}", processes_.size() % options.domain_count);
  };
  for (std::size_t index = 0; index < options.controller_count; ++index) {
    add_process(controllers, fmt::format("controller{}", index), get_next_domain(),
                create_controller);
  }
  for (std::size_t index = 0; index < options.frontend_count; ++index) {
    add_process(frontends, fmt::format("frontend{}", index), get_next_domain(), create_frontend);
  }
  for (std::size_t index = 0; index < options.node_count; ++index) {
    add_node(fmt::format("node{}", index), get_next_domain());
  }
}

NodeProcess& Cluster::add_node(std::string name, std::string failure_domain) {
  return add_process(nodes, std::move(name), std::move(failure_domain), [this](Process& process) {
    MemoryNodeConfig config{.address = process.get_address(),
                            .worker_count = options.workers_per_node,
                            .options = options.node};
    if (sample_data_path() == DataPath::direct) {
      config.edge_interface = edge.open_node_interface(process.get_address());
    }
    config.descriptor.set_name(process.get_name());
    config.descriptor.set_failure_domain(process.get_failure_domain());
    if (options.has_zones) config.descriptor.set_rack(process.get_name());
    config.descriptor.mutable_capacity()->set_bits_per_second(options.node_bits_per_second);
    config.descriptor.mutable_capacity()->set_packets_per_second(options.node_packets_per_second);
    return std::make_unique<MemoryNode>(process, network.get_control_network(),
                                        network.get_datagram_network(), sampler, config);
  });
}

DataPath Cluster::sample_data_path() {
  if (options.direct_path_ratio == 0 || !sampler.sample_bool(options.direct_path_ratio)) {
    return DataPath::relay;
  }
  trace.count_event("direct-path processes");
  return DataPath::direct;
}

void Cluster::submit_request(proto::AdminRequest request, AdminClient::Callback callback) {
  *request.mutable_request_id() = to_proto(RequestId::generate(sampler));
  send_request(
      std::make_shared<PendingRequest>(PendingRequest{std::move(request), std::move(callback)}));
}

void Cluster::send_request(const std::shared_ptr<PendingRequest>& pending) {
  if (!pending->callback) return;
  const auto handle_outcome = [this, pending](const Expected<void>& outcome) {
    if (!pending->callback || (!outcome && outcome.error().code == ErrorCode::unavailable)) return;
    loop.post_task(std::bind_front(std::exchange(pending->callback, nullptr), outcome));
  };
  ControllerProcess& process = sampler.sample_element(controllers);
  process.post_task([&process, pending, handle_outcome] {
    if (Controller* controller = process.get_program()->get_controller()) {
      controller->get_admin_client().submit_request(pending->request, handle_outcome);
    }
  });
  loop.post_delayed_task(request_retry_interval, [this, pending] { send_request(pending); });
}

ControllerProcess* Cluster::find_controller(const IncarnationId& incarnation) {
  for (ControllerProcess& process : controllers) {
    const ControllerProgram* program = process.get_program();
    if (program != nullptr && program->get_incarnation() == incarnation) return &process;
  }
  return nullptr;
}

ControllerProcess* Cluster::find_scheduler() {
  const proto::LeaseRecord* lease = store.get_state().leases.find_record(scheduler_lease_index);
  return lease == nullptr ? nullptr : find_controller(to_incarnation_id(lease->holder()));
}

ControllerProcess* Cluster::find_shard_holder(ShardIndex shard_index) {
  ShardTable::Grant highest_grant;
  for (const ControllerProcess& process : controllers) {
    if (const ControllerProgram* program = process.get_program()) {
      highest_grant =
          std::max(highest_grant, program->get_state().shard_holders.get_grant(shard_index));
    }
  }
  return find_controller(highest_grant.holder);
}

Process* Cluster::find_node(const proto::WorkerId& worker) const {
  const auto* record = store.get_state().nodes.find_record(to_owner_id(worker.owner()));
  return record == nullptr ? nullptr : &get_process(record->node().name());
}

}  // namespace ipsecgw::simulator
