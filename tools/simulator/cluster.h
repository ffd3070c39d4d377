// A whole gateway cluster of production code in one thread, on virtual time.
#pragma once

#include <deque>

#include "data_plane/node/testing/memory_node.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "simulator/controller_program.h"
#include "simulator/frontend_program.h"

namespace ipsecgw::simulator {

struct ClusterOptions {
  std::uint64_t seed = 1;
  bool is_verbose = false;

  std::size_t controller_count = 3;
  std::size_t dedicated_scheduler_tunnel_count = RoleOptions{}.dedicated_scheduler_tunnel_count;
  std::size_t frontend_count = 2;
  bool has_virtual_addresses = false;  // Otherwise the front ends are behind a load balancer.
  std::size_t node_count = 4;
  std::size_t workers_per_node = 1;
  // The probability that a front end or node uses the direct path. Each start samples it again.
  double direct_path_ratio = 0;
  // Each role's processes are in consecutive failure domains, modulo this count.
  std::size_t domain_count = 4;
  // If not empty, it replaces that rule: the domain of each controller, front end and node in turn.
  std::vector<std::string> failure_domains{};
  bool has_zones = false;  // The failure domains are zones, and each node has a rack to itself.
  std::uint64_t node_bits_per_second = 10'000'000'000;
  std::uint64_t node_packets_per_second = 2'000'000;

  // ledger.failure_timeout applies to every role. An idle cluster's cost is inversely proportional
  // to it.
  NodeOptions node;

  Duration link_latency = 200us;
  Duration store_latency = 400us;  // In each direction.
  Duration jitter{};               // The most that is added to either latency.
};

using ControllerProcess = ProgramProcess<ControllerProgram>;
using FrontendProcess = ProgramProcess<FrontendProgram>;
using NodeProcess = ProgramProcess<MemoryNode>;

class Cluster {
 public:
  // Starts every process. They need about a second of loop.run_for() to form the cluster.
  explicit Cluster(const ClusterOptions& cluster_options);

  // Starts one more node.
  NodeProcess& add_node(std::string name, std::string failure_domain);

  // Repeats request through random controllers, under one request ID, until it has an outcome
  // other than ErrorCode::unavailable.
  void submit_request(proto::AdminRequest request, AdminClient::Callback callback);

  [[nodiscard]] const std::vector<Process*>& get_processes() const { return processes_; }
  [[nodiscard]] Process& get_process(const std::string& name) const {
    return *processes_by_name_.at(name);
  }
  // Each returns null if no process has that role now.
  [[nodiscard]] ControllerProcess* find_controller(const IncarnationId& incarnation);
  [[nodiscard]] ControllerProcess* find_scheduler();
  [[nodiscard]] ControllerProcess* find_shard_holder(ShardIndex shard_index);
  // Returns null if the store has no record of the worker's owner.
  [[nodiscard]] Process* find_node(const proto::WorkerId& worker) const;

  const ClusterOptions options;
  MasterKey master_key;
  VirtualEventLoop loop;
  Sampler sampler;
  Trace trace;
  Network network;
  EdgeRouter edge;
  SimulatedStore store;
  std::deque<ControllerProcess> controllers;
  std::deque<FrontendProcess> frontends;
  std::deque<NodeProcess> nodes;

 private:
  struct PendingRequest {
    proto::AdminRequest request;
    AdminClient::Callback callback;  // Null once it has been called.
  };

  template <typename RoleProcess>
  RoleProcess& add_process(std::deque<RoleProcess>& role_processes, std::string name,
                           std::string failure_domain, typename RoleProcess::Factory factory);
  [[nodiscard]] DataPath sample_data_path();
  void send_request(const std::shared_ptr<PendingRequest>& pending);

  std::vector<Process*> processes_;
  std::map<std::string, Process*> processes_by_name_;
};

}  // namespace ipsecgw::simulator
