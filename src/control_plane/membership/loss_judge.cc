#include "control_plane/membership/loss_judge.h"

#include "control_plane/membership/node_records.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// A front end's ratios are estimates, so loss counts as located only well above the other links'.
bool is_much_higher(float loss_ratio, float reference_ratio) {
  return loss_ratio > 2.5F * reference_ratio;
}

// A joining node counts, so that it is drained before it can get a tunnel.
bool is_live_owner(const ClusterState& state, const OwnerId& owner) {
  const proto::NodeRecord* record = state.nodes.find_record(owner);
  return record != nullptr && is_live(*record);
}

// Returns a loss ratio that more than half of the links of a front end reach.
float find_common_loss(const proto::FrontendStatus& status, std::size_t node_count) {
  std::vector<float> ratios;
  for (const proto::LinkLoss& link : status.link_losses()) ratios.push_back(link.loss_ratio());
  if (ratios.size() <= node_count / 2) return 0;
  std::ranges::sort(ratios, std::greater());
  return ratios[node_count / 2];
}

// Counts the lossy links in status that lose much more than the sibling's link to the same node.
// Loss that both measure is the node's, and so no evidence against either front end.
std::size_t count_worse_links(const proto::FrontendStatus& status,
                              const proto::FrontendStatus& sibling_status) {
  std::map<OwnerId, float> sibling_ratios;
  for (const proto::LinkLoss& link : sibling_status.link_losses()) {
    sibling_ratios[to_owner_id(link.owner())] = link.loss_ratio();
  }
  return std::ranges::count_if(status.link_losses(), [&](const proto::LinkLoss& link) {
    return link.is_lossy() &&
           is_much_higher(link.loss_ratio(), sibling_ratios[to_owner_id(link.owner())]);
  });
}

// Whether most links in status are much worse than those of one member of the same group.
bool has_better_sibling(const ClusterState& state, const MemberReports& reports,
                        const proto::FrontendStatus& status, std::size_t node_count) {
  if (find_common_loss(status, node_count) == 0) return false;
  return std::ranges::any_of(reports.frontends.get_reports(), [&](const auto& entry) {
    const auto& [sibling, report] = entry;
    return reports.frontends.is_recent(report) && state.frontends.find_entry(sibling) != nullptr &&
           report.status.frontend().group().name() == status.frontend().group().name() &&
           count_worse_links(status, report.status) > node_count / 2;
  });
}

}  // namespace

LossJudge::LossJudge(const ClusterState& state, const MemberReports& reports)
    : state_(state), reports_(reports), timings_(reports.liveness.get_timings()) {
  // The front ends have time to reconnect and report.
  for (const auto& [name, entry] : state.node_settings.get_entries()) {
    if (entry.record.is_lossy()) drains_[name].report_time = timings_.reconnection_timeout;
  }
}

void LossJudge::update_verdicts() {
  const auto node_count = static_cast<std::size_t>(std::ranges::count_if(
      state_.nodes.get_entries(),
      [](const auto& entry) { return entry.second.record.state() == proto::OWNER_STATE_ACTIVE; }));
  judge_frontends(node_count);
  const LossyNodes nodes = collect_lossy_nodes(node_count);
  std::erase_if(overloaded_nodes_, [&](const std::string& name) { return !nodes.contains(name); });
  end_drains(nodes);
  start_drains(nodes);
}

std::set<std::string> LossJudge::list_lossy_nodes() const {
  std::set<std::string> names;
  for (const auto& [name, drain] : drains_) names.insert(name);
  return names;
}

void LossJudge::judge_frontends(std::size_t node_count) {
  std::map<IncarnationId, Duration> previous_times = std::exchange(frontend_start_times_, {});
  lossy_frontends_.clear();
  for (const auto& [frontend, report] : reports_.frontends.get_reports()) {
    if (!reports_.frontends.is_recent(report) ||
        !has_better_sibling(state_, reports_, report.status, node_count)) {
      continue;
    }
    frontend_start_times_.insert(previous_times.extract(frontend));
    const Duration start_time =
        frontend_start_times_.try_emplace(frontend, reports_.liveness.get_observed_time())
            .first->second;
    // By then a sibling has measured the loss too, if it is not this front end's own.
    if (reports_.liveness.get_silence(start_time) >= timings_.settle_time) {
      lossy_frontends_.insert(frontend);
    }
  }
}

LossJudge::LossyNodes LossJudge::collect_lossy_nodes(std::size_t node_count) const {
  LossyNodes nodes;
  for (const auto& [frontend, report] : reports_.frontends.get_reports()) {
    if (!reports_.frontends.is_recent(report) || state_.frontends.find_entry(frontend) == nullptr) {
      continue;
    }
    const float common_loss = find_common_loss(report.status, node_count);
    for (const proto::LinkLoss& link : report.status.link_losses()) {
      const OwnerId owner = to_owner_id(link.owner());
      if (!link.is_lossy() || !is_live_owner(state_, owner)) continue;
      const proto::NodeDescriptor& descriptor = state_.nodes.find_record(owner)->node();
      LossyNode& node = nodes[descriptor.name()];
      node.reporter_count += static_cast<int>(is_much_higher(link.loss_ratio(), common_loss));
      node.failure_domain = descriptor.failure_domain();
      node.is_referenced = state_.is_owner_referenced(owner);
      node.owner = owner;
    }
  }
  return nodes;
}

void LossJudge::end_drains(const LossyNodes& nodes) {
  const Duration current_time = reports_.liveness.get_observed_time();
  bool has_loss_moved = false;
  for (auto& [name, drain] : drains_) {
    // A node that rejoins has new links, whose measurement starts again.
    if (!drain.owner.is_zero() && !is_live_owner(state_, drain.owner)) {
      drain.owner = {};
      drain.report_time = current_time + timings_.idle_measurement_time;
    }
    const auto node = nodes.find(name);
    if (node == nodes.end() || node->second.reporter_count == 0) continue;
    drain.report_time = current_time;
    drain.owner = node->second.owner;
    if (node->second.is_referenced) drain.reference_time = current_time;
    drain.failure_domain = node->second.failure_domain;
  }
  std::erase_if(drains_, [&](const auto& entry) {
    const auto& [name, drain] = entry;
    if (current_time - drain.report_time < timings_.settle_time) return false;
    has_loss_moved |= !nodes.contains(name) && !drain.failure_domain.empty() &&
                      drain.report_time - drain.reference_time < timings_.idle_measurement_time;
    return true;
  });
  if (!has_loss_moved) return;
  for (const auto& [name, node] : nodes) {
    if (!drains_.contains(name)) overloaded_nodes_.insert(name);
  }
}

void LossJudge::start_drains(const LossyNodes& nodes) {
  const Duration current_time = reports_.liveness.get_observed_time();
  std::map<std::string, Duration> previous_times = std::exchange(node_start_times_, {});
  for (const auto& [name, node] : nodes) {
    if (node.reporter_count == 0 || drains_.contains(name) || overloaded_nodes_.contains(name)) {
      continue;
    }
    node_start_times_.insert(previous_times.extract(name));
    const Duration start_time = node_start_times_.try_emplace(name, current_time).first->second;
    // A sole reporter first has to measure its other links.
    if (node.reporter_count == 1 && current_time - start_time < 2 * timings_.settle_time) continue;
    const auto blocks_drain = [&, &domain = node.failure_domain](const auto& entry) {
      const Drain& drain = entry.second;
      return drain.failure_domain != domain &&
             drain.report_time - drain.reference_time < timings_.idle_measurement_time;
    };
    if (std::ranges::none_of(drains_, blocks_drain)) {
      drains_[name] = {current_time, current_time, node.failure_domain, node.owner};
    }
  }
}

}  // namespace ipsecgw
