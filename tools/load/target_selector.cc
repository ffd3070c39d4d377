#include "load/target_selector.h"

#include "load/process_metrics.h"
#include "shared/common/text.h"

namespace ipsecgw::load {
namespace {

using scenario::Selection;

constexpr Duration rate_measurement_time = 250ms;

bool is_node(const LocalProcess& process) { return process.role == ProcessRole::node; }

bool is_in_control_plane(const LocalProcess& process) {
  return process.role == ProcessRole::controller || process.role == ProcessRole::store;
}

std::size_t count_role(std::span<const LocalProcess> processes, ProcessRole role) {
  return std::ranges::count(processes, role, &LocalProcess::role);
}

bool may_end_api(std::span<const LocalProcess> targets, std::size_t controller_count) {
  return std::ranges::count_if(targets, is_in_control_plane) > 1 &&
         (count_role(targets, ProcessRole::store) > 0 ||
          2 * count_role(targets, ProcessRole::controller) > controller_count);
}

std::size_t compute_store_quorum_size(std::span<const LocalProcess> processes) {
  return count_role(processes, ProcessRole::store) / 2 + 1;
}

template <typename T>
Expected<void> keep_first(std::vector<T>& candidates, std::size_t count, std::string_view kind) {
  if (candidates.size() < count) {
    return make_error(ErrorCode::failed_precondition,
                      "expected {} {} to which the action applies, found {}", count, kind,
                      candidates.size());
  }
  candidates.resize(count);
  return {};
}

}  // namespace

std::map<std::string, double> sum_node_packet_rates(const scenario::Plan& plan,
                                                    std::span<const TunnelId> ids,
                                                    std::span<const std::string> tunnel_nodes) {
  std::map<std::string, double> packet_rates;
  for (const TunnelId id : ids)
    packet_rates[tunnel_nodes[id]] += plan.tunnels[id].get_packet_rate();
  return packet_rates;
}

std::vector<std::string> Targets::get_process_names() const {
  std::vector<std::string> names(processes.size());
  std::ranges::transform(processes, names.begin(), &LocalProcess::name);
  return names;
}

bool Targets::has_process(const std::string& name) const {
  return std::ranges::count(processes, name, &LocalProcess::name) > 0;
}

Expected<TunnelIds> TargetSelector::select_tunnels(const scenario::TunnelSelector& selector,
                                                   const TunnelFilter& is_eligible) {
  TunnelIds ids = selector.selection == Selection::previous ? previous_targets_.tunnel_ids
                                                            : context_.all_tunnel_ids;
  std::erase_if(ids, [&](TunnelId id) {
    return selector.group_index && context_.plan.tunnels[id].group_index != selector.group_index;
  });
  if (selector.selection == Selection::busiest) {
    sort_by_packet_rate(ids);
    std::ranges::reverse(ids);
  } else {
    std::ranges::shuffle(ids, engine_);
  }
  // The filter runs on the threads that send packets, so it visits as few tunnels as it can.
  const std::size_t count = selector.count.value_or(ids.size());
  TunnelIds selected_ids;
  for (std::span<const TunnelId> rest = ids; !rest.empty() && selected_ids.size() < count;) {
    const std::size_t visit_count =
        std::min(rest.size(), std::max(count, ids.size() - rest.size()));
    std::ranges::copy(context_.generator.filter_tunnels(rest.first(visit_count), is_eligible),
                      std::back_inserter(selected_ids));
    rest = rest.subspan(visit_count);
  }
  if (!selector.count) return selected_ids;
  RETURN_IF_ERROR(keep_first(selected_ids, count, "tunnels"));
  return selected_ids;
}

Expected<Targets> TargetSelector::select_processes(const scenario::ProcessSelector& selector,
                                                   const ProcessFilter& is_eligible) {
  Targets targets{.selection_time = Clock::now()};
  TunnelIds ids = context_.generator.filter_tunnels(context_.all_tunnel_ids,
                                                    &peer::SimulatedTunnel::is_acknowledged);
  sort_by_packet_rate(ids);
  Placement placement{.tunnel_nodes = std::vector<std::string>(context_.plan.tunnels.size())};
  std::map<std::string, double> packet_rates;
  if (selector.selection == Selection::busiest) {
    ASSIGN_OR_RETURN(placement, find_placement({}));
    ASSIGN_OR_RETURN(packet_rates,
                     placement.is_cached
                         ? measure_node_packet_rates()
                         : sum_node_packet_rates(context_.plan, ids, placement.tunnel_nodes));
  }
  ASSIGN_OR_RETURN(targets.processes, choose_processes(selector, is_eligible, packet_rates));
  Targets nodes = targets;
  std::erase_if(nodes.processes, std::not_fn(is_node));
  // A list of every tunnel delays the action by seconds in a large run, so it is made only before
  // a fault that may end the API.
  if (may_end_api(targets.processes, context_.scenario.cluster.controller_count)) {
    ASSIGN_OR_RETURN(placement, find_placement({}));
  } else if (selector.selection != Selection::busiest && !nodes.processes.empty()) {
    std::vector<std::string> names = nodes.get_process_names();
    if (selector.witnessed_node) names.push_back(*selector.witnessed_node);
    ASSIGN_OR_RETURN(placement, find_placement(names));
  }
  const bool has_only_nodes = nodes.processes.size() == targets.processes.size();
  for (const TunnelId id : ids) {
    const std::string& node_name = placement.tunnel_nodes[id];
    const bool is_hosted = nodes.has_process(node_name);
    const bool is_unlocated = placement.is_cached && node_name.empty() && !nodes.processes.empty();
    if (is_hosted) targets.hosted_tunnel_ids.push_back(id);
    if (is_unlocated) targets.unlocated_tunnel_ids.push_back(id);
    if (is_hosted || is_unlocated || node_name == selector.witnessed_node || !has_only_nodes) {
      targets.tunnel_ids.push_back(id);
    } else {
      targets.independent_tunnel_ids.push_back(id);
    }
  }
  return targets;
}

Expected<TargetSelector::Placement> TargetSelector::find_placement(
    const std::vector<std::string>& node_names) {
  // A request would delay the action until it has timed out.
  ASSIGN_OR_RETURN(const bool is_down, is_control_plane_down());
  if (!is_down) {
    Expected<std::vector<std::string>> tunnel_nodes = context_.api.list_tunnel_nodes(node_names);
    if (tunnel_nodes) {
      context_.placements.update_tunnel_nodes(node_names, *tunnel_nodes);
      return Placement{std::move(*tunnel_nodes)};
    }
    if (tunnel_nodes.error().code != ErrorCode::unavailable || !context_.cluster.is_local()) {
      return make_unexpected(tunnel_nodes.error());
    }
  }
  return Placement{context_.placements.get_tunnel_nodes(context_.plan.tunnels.size()),
                   /*is_cached=*/true};
}

Expected<bool> TargetSelector::is_control_plane_down() {
  if (!context_.cluster.is_local()) return false;
  ASSIGN_OR_RETURN(std::vector<LocalProcess> processes, context_.cluster.list_processes());
  const std::size_t quorum_size = compute_store_quorum_size(processes);
  const ProcessChanges changes = changes_.copy_value();
  std::erase_if(processes, [&](const auto& process) {
    return changes.is_stopped(process.name) || changes.with_slow_disk.contains(process.name);
  });
  return count_role(processes, ProcessRole::controller) == 0 ||
         count_role(processes, ProcessRole::store) < quorum_size;
}

Expected<std::map<std::string, double>> TargetSelector::measure_node_packet_rates() {
  ASSIGN_OR_RETURN(std::vector<LocalProcess> nodes, context_.cluster.list_processes());
  const ProcessChanges changes = changes_.copy_value();
  std::erase_if(nodes, [&](const LocalProcess& process) {
    return !is_node(process) || changes.is_stopped(process.name);
  });
  std::map<std::string, double> rates;
  for (const LocalProcess& node : nodes) rates[node.name] = fetch_packet_count(node);
  RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now() + rate_measurement_time));
  for (const LocalProcess& node : nodes) {
    rates[node.name] =
        (fetch_packet_count(node) - rates[node.name]) / to_seconds(rate_measurement_time);
  }
  return rates;
}

Expected<void> TargetSelector::keep_witnesses(std::vector<LocalProcess>& candidates,
                                              const std::string& node_name) {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> owners,
                   choose_processes({node_name}, [](auto& /*process*/) { return true; }));
  const std::set<std::string> names = fetch_witness_names(owners.front());
  if (names.empty()) {
    return make_error(ErrorCode::unavailable, "the metrics of {} name no witness", node_name);
  }
  const std::set<std::string> first_names =
      context_.placements.get_first_witnesses(node_name, names);
  std::erase_if(candidates, [&](const LocalProcess& node) { return !names.contains(node.name); });
  std::stable_partition(candidates.begin(), candidates.end(),
                        [&](const LocalProcess& node) { return first_names.contains(node.name); });
  return {};
}

Expected<std::vector<LocalProcess>> TargetSelector::choose_processes(
    const scenario::ProcessSelector& selector, const ProcessFilter& is_eligible,
    std::map<std::string, double> packet_rates) {
  ASSIGN_OR_RETURN(std::vector<LocalProcess> eligible, context_.cluster.list_processes());
  const std::size_t default_count =
      selector.selection == Selection::quorum ? compute_store_quorum_size(eligible) : 1;
  std::erase_if(eligible, std::not_fn(is_eligible));
  std::vector<LocalProcess> selected = eligible;
  std::erase_if(selected,
                [&](const auto& process) { return !matches_selector(selector, process); });
  std::ranges::shuffle(selected, engine_);
  if (selector.selection == Selection::busiest) {
    std::ranges::stable_sort(selected, std::greater(),
                             [&](const LocalProcess& node) { return packet_rates[node.name]; });
  }
  if (selector.witnessed_node) RETURN_IF_ERROR(keep_witnesses(selected, *selector.witnessed_node));
  const bool selects_all = selector.selection == Selection::previous ||
                           selector.selection == Selection::all ||
                           selector.selection == Selection::stopped;
  if (selector.count || !selects_all) {
    RETURN_IF_ERROR(keep_first(selected, selector.count.value_or(default_count), "processes"));
  }
  if (!selector.includes_failure_domain) return selected;
  std::erase_if(eligible, [&](const LocalProcess& process) {
    return std::ranges::count(selected, process.failure_domain, &LocalProcess::failure_domain) == 0;
  });
  return eligible;
}

bool TargetSelector::matches_selector(const scenario::ProcessSelector& selector,
                                      const LocalProcess& process) const {
  if (selector.name) return equals_ignoring_case(*selector.name, process.name);
  if (selector.selection == Selection::previous) return previous_targets_.has_process(process.name);
  if (selector.role && process.role != selector.role) return false;
  if (selector.selection == Selection::stopped) {
    return changes_.access_value(
        [&](const auto& changes) { return changes.is_stopped(process.name); });
  }
  return selector.selection != Selection::leader || is_leader(process);
}

void TargetSelector::sort_by_packet_rate(TunnelIds& ids) {
  std::ranges::shuffle(ids, engine_);
  std::ranges::stable_sort(
      ids, {}, [this](TunnelId id) { return context_.plan.tunnels[id].get_packet_rate(); });
}

}  // namespace ipsecgw::load
