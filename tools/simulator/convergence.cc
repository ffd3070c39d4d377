#include "simulator/convergence.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw::simulator {
namespace {

struct WorkerLoad {
  std::size_t tunnel_count = 0;
  std::size_t sa_count = 0;
};

template <typename... Args>
Expected<void> check_condition(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (condition) return {};
  return make_error(ErrorCode::failed_precondition, format, std::forward<Args>(args)...);
}

Expected<void> check_count(std::string_view holder, std::string_view noun, std::size_t count,
                           std::size_t expected_count) {
  return check_condition(count == expected_count, "{} has {} {}, expected {}", holder, count, noun,
                         expected_count);
}

Expected<void> check_node_record(const ClusterState& state, const NodeProcess& node,
                                 const std::set<IncarnationId>& running_witnesses) {
  const OwnerId& owner = node.get_program()->get_owner_id();
  RETURN_IF_ERROR(
      check_condition(state.is_owner_active(owner), "{} is not active", node.get_name()));
  const proto::NodeRecord& record = *state.nodes.find_record(owner);
  for (const proto::Witness& witness : record.witness_set().witnesses()) {
    const bool is_usable = running_witnesses.contains(to_incarnation_id(witness.incarnation())) &&
                           !state.is_node_draining(witness.name());
    RETURN_IF_ERROR(check_condition(is_usable, "witness {} of {} has restarted or is draining",
                                    witness.name(), node.get_name()));
  }
  const bool has_other_node =
      std::ranges::any_of(state.nodes.get_entries(), [&](const auto& entry) {
        return entry.first != owner && !state.is_node_draining(entry.second.record.node().name());
      });
  RETURN_IF_ERROR(check_condition(!has_other_node || record.witness_set().witnesses_size() >= 2,
                                  "{} has too few witnesses", node.get_name()));
  return check_condition(record.proposed_witness_set().generation() == 0,
                         "{} is changing its witnesses", node.get_name());
}

Expected<void> check_tunnel(const ClusterState& state, const TunnelFleet& fleet, TunnelId id) {
  const QualifiedName name = TunnelFleet::get_tunnel_name(id);
  RETURN_IF_ERROR(check_count(name.name, "records", state.get_tunnels_by_name().count(name), 1));
  const TunnelIndex index = state.get_tunnels_by_name().at(name);
  const proto::AssignmentRecord& assignment = *state.assignments.find_record(index);
  const proto::PlacementRecord* placement = state.placements.find_record(index);
  const WorkerId worker = to_worker_id(assignment.worker());
  const bool is_placed = placement != nullptr && placement->is_active() &&
                         to_worker_id(placement->worker()) == worker &&
                         state.is_owner_active(worker.owner);
  RETURN_IF_ERROR(check_condition(is_placed, "{} (index {}) is not active on its assigned worker",
                                  name.name, index));
  RETURN_IF_ERROR(
      check_condition(to_worker_id(placement->standby()) == to_worker_id(assignment.fallback()),
                      "the standby of {} is not its fallback", name.name));
  RETURN_IF_ERROR(
      check_condition(fleet.is_acknowledged(id), "the peer of {} is not connected", name.name));
  const proto::SessionRecord* session = state.sessions.find_record(index);
  return check_count(name.name, "sending child SAs",
                     session == nullptr ? 0 : session->child_sa_count(), 1);
}

Expected<void> check_node_memory(const Cluster& cluster) {
  const ClusterState& state = cluster.store.get_state();
  std::map<WorkerId, WorkerLoad> loads;
  std::map<std::string, std::size_t> witnessed_sa_counts;
  std::map<OwnerId, std::size_t> standby_counts;
  for (const auto& [index, placement] : state.placements.get_entries()) {
    const WorkerId worker = to_worker_id(placement.record.worker());
    const std::size_t sa_count = state.sessions.find_record(index)->child_sas_size();
    ++loads[worker].tunnel_count;
    ++standby_counts[to_owner_id(placement.record.standby().owner())];
    loads[worker].sa_count += sa_count;
    for (const auto& witness : state.nodes.find_record(worker.owner)->witness_set().witnesses()) {
      witnessed_sa_counts[witness.name()] += sa_count;
    }
  }
  for (const NodeProcess& process : cluster.nodes) {
    const MemoryNode& node = *process.get_program();
    const std::string& name = process.get_name();
    for (WorkerIndex index = 0; index < cluster.options.workers_per_node; ++index) {
      const WorkerCounters& counters = node.get_counters(index);
      const WorkerLoad& load = loads[{node.get_owner_id(), index}];
      RETURN_IF_ERROR(
          check_count(name, "tunnels on a worker", counters.tunnel_count, load.tunnel_count));
      RETURN_IF_ERROR(check_count(name, "ledger entries on a worker", counters.ledger_entry_count,
                                  load.sa_count));
    }
    RETURN_IF_ERROR(check_count(name, "standby copies", node.get_standby_copy_count(),
                                standby_counts[node.get_owner_id()]));
    RETURN_IF_ERROR(check_count(name, "ledger entries as a witness",
                                node.get_witness().get_entry_count(), witnessed_sa_counts[name]));
  }
  return {};
}

std::size_t count_reservations(Cluster& cluster) {
  ControllerProgram& scheduler = *cluster.find_scheduler()->get_program();
  const std::vector<Metric> metrics = scheduler.get_controller()->collect_metrics();
  const auto metric = std::ranges::find(metrics, "ipsecgw_scheduler_reservations", &Metric::name);
  IPSECGW_CHECK(metric != metrics.end(), "the controller does not report its reservations");
  return static_cast<std::size_t>(metric->samples.at(0).value);
}

}  // namespace

Expected<void> check_membership(Cluster& cluster) {
  const ClusterState& state = cluster.store.get_state();
  RETURN_IF_ERROR(check_count("the store", "node records", state.nodes.get_entries().size(),
                              cluster.nodes.size()));
  RETURN_IF_ERROR(check_count("the store", "front ends", state.frontends.get_entries().size(),
                              cluster.frontends.size()));
  std::set<IncarnationId> running_witnesses;
  for (const NodeProcess& node : cluster.nodes)
    running_witnesses.insert(node.get_program()->get_incarnation());
  for (const ControllerProcess& controller : cluster.controllers)
    running_witnesses.insert(controller.get_program()->get_incarnation());
  for (const NodeProcess& node : cluster.nodes)
    RETURN_IF_ERROR(check_node_record(state, node, running_witnesses));
  for (const FrontendProcess& process : cluster.frontends) {
    const FrontendProgram& frontend = *process.get_program();
    const bool is_member = state.frontends.find_record(frontend.get_incarnation()) != nullptr;
    RETURN_IF_ERROR(check_condition(is_member && frontend.get_forwarder().is_ready(),
                                    "{} is not ready", process.get_name()));
  }
  RETURN_IF_ERROR(check_condition(cluster.find_scheduler() != nullptr, "no scheduler runs"));
  for (ShardIndex index = 0; index < shard_count; ++index) {
    RETURN_IF_ERROR(check_condition(cluster.find_shard_holder(index) != nullptr,
                                    "no running controller holds shard {}", index));
  }
  return {};
}

Expected<void> check_convergence(Cluster& cluster, const TunnelFleet& fleet) {
  const ClusterState& state = cluster.store.get_state();
  const std::size_t tunnel_count = fleet.get_open_tunnels().size();
  RETURN_IF_ERROR(
      check_count("the API", "unanswered changes", fleet.get_pending_change_count(), 0));
  RETURN_IF_ERROR(check_membership(cluster));
  for (const TunnelId id : fleet.get_open_tunnels())
    RETURN_IF_ERROR(check_tunnel(state, fleet, id));
  const auto check_table = [&](const auto& table) {
    return check_count(table.get_prefix(), "records", table.get_entries().size(), tunnel_count);
  };
  RETURN_IF_ERROR(check_table(state.tenants));
  RETURN_IF_ERROR(check_table(state.networks));
  RETURN_IF_ERROR(check_table(state.tunnels));
  RETURN_IF_ERROR(check_table(state.assignments));
  RETURN_IF_ERROR(check_table(state.placements));
  RETURN_IF_ERROR(check_table(state.sessions));
  std::uint64_t target_digest = 0;
  for (const auto& [index, entry] : state.placements.get_entries()) {
    target_digest ^=
        make_tenure_id(to_worker_id(entry.record.worker()), index, entry.record.epoch());
  }
  for (const FrontendProcess& process : cluster.frontends) {
    const SteeringTable& table = process.get_program()->get_forwarder().get_table();
    RETURN_IF_ERROR(
        check_count(process.get_name(), "tunnels", table.get_tunnel_count(), tunnel_count));
    RETURN_IF_ERROR(check_condition(table.get_target_digest() == target_digest,
                                    "{} steers a tunnel to another tenure than its placement's",
                                    process.get_name()));
  }
  RETURN_IF_ERROR(
      check_count("the scheduler", "reservations", count_reservations(cluster), tunnel_count));
  return check_node_memory(cluster);
}

}  // namespace ipsecgw::simulator
