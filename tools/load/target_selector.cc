#include "load/target_selector.h"

#include "load/process_metrics.h"
#include "shared/common/text.h"

namespace ipsecgw::load {
namespace {

using scenario::Selection;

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
  TunnelIds selected_ids = context_.generator.filter_tunnels(
      std::span(ids).first(std::min(count, ids.size())), is_eligible);
  if (!selector.count || selected_ids.size() == count) return selected_ids;
  selected_ids = context_.generator.filter_tunnels(ids, is_eligible);
  RETURN_IF_ERROR(keep_first(selected_ids, count, "tunnels"));
  return selected_ids;
}

Expected<Targets> TargetSelector::select_processes(const scenario::ProcessSelector& selector,
                                                   const ProcessFilter& is_eligible) {
  TunnelIds ids = context_.generator.filter_tunnels(context_.all_tunnel_ids,
                                                    &peer::SimulatedTunnel::is_acknowledged);
  sort_by_packet_rate(ids);
  // A list of every tunnel would delay the action by seconds in a large run.
  std::vector<std::string> tunnel_nodes(context_.plan.tunnels.size());
  std::map<std::string, double> packet_rates;
  if (selector.selection == Selection::busiest) {
    ASSIGN_OR_RETURN(tunnel_nodes, context_.api.list_tunnel_nodes());
    packet_rates = sum_node_packet_rates(context_.plan, ids, tunnel_nodes);
  }
  Targets targets;
  ASSIGN_OR_RETURN(targets.processes, choose_processes(selector, is_eligible, packet_rates));
  const auto is_node = [](const LocalProcess& process) {
    return process.role == ProcessRole::node;
  };
  if (selector.selection != Selection::busiest && std::ranges::any_of(targets.processes, is_node)) {
    Targets nodes = targets;
    std::erase_if(nodes.processes, std::not_fn(is_node));
    ASSIGN_OR_RETURN(tunnel_nodes, context_.api.list_tunnel_nodes(nodes.get_process_names()));
  }
  std::ranges::copy_if(ids, std::back_inserter(targets.hosted_tunnel_ids),
                       [&](TunnelId id) { return targets.has_process(tunnel_nodes[id]); });
  targets.tunnel_ids =
      std::ranges::all_of(targets.processes, is_node) ? targets.hosted_tunnel_ids : ids;
  return targets;
}

Expected<std::vector<LocalProcess>> TargetSelector::choose_processes(
    const scenario::ProcessSelector& selector, const ProcessFilter& is_eligible,
    std::map<std::string, double> packet_rates) {
  ASSIGN_OR_RETURN(std::vector<LocalProcess> eligible, context_.cluster.list_processes());
  std::erase_if(eligible, std::not_fn(is_eligible));
  std::vector<LocalProcess> selected = eligible;
  std::erase_if(selected,
                [&](const auto& process) { return !matches_selector(selector, process); });
  std::ranges::shuffle(selected, engine_);
  if (selector.selection == Selection::busiest) {
    std::ranges::stable_sort(selected, std::greater(),
                             [&](const LocalProcess& node) { return packet_rates[node.name]; });
  }
  const bool selects_all =
      selector.selection == Selection::previous || selector.selection == Selection::all;
  if (selector.count || !selects_all) {
    RETURN_IF_ERROR(keep_first(selected, selector.count.value_or(1), "processes"));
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
  return selector.selection != Selection::leader || is_leader(process);
}

void TargetSelector::sort_by_packet_rate(TunnelIds& ids) {
  std::ranges::shuffle(ids, engine_);
  std::ranges::stable_sort(
      ids, {}, [this](TunnelId id) { return context_.plan.tunnels[id].get_packet_rate(); });
}

}  // namespace ipsecgw::load
