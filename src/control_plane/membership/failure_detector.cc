#include "control_plane/membership/failure_detector.h"

#include <fmt/format.h>

#include "shared/ledger/quorum.h"

namespace ipsecgw {
namespace {

constexpr std::size_t scheduler_index = MemberGraph::scheduler_index;
// More failure domains rarely fail at once. More often the observers are overloaded, and each
// eviction would add load, so reports of further domains have to settle.
constexpr std::size_t max_confirmed_domain_count = 2;

}  // namespace

struct FailureDetector::Snapshot : MemberGraph {
  using MemberGraph::MemberGraph;

  [[nodiscard]] bool is_connected(std::size_t index) const {
    return reachability[index] == Reachability::connected;
  }
  template <typename Id>
  [[nodiscard]] bool is_connected(const std::map<Id, std::size_t>& indexes, const Id& id) const {
    const auto iterator = indexes.find(id);
    return iterator != indexes.end() && is_connected(iterator->second);
  }
  [[nodiscard]] std::vector<std::size_t> list_connected_reporters(std::size_t subject) const {
    std::vector<std::size_t> reporters = vertices[subject].reporters;
    std::erase_if(reporters, [this](std::size_t reporter) { return !is_connected(reporter); });
    return reporters;
  }
  [[nodiscard]] bool is_silent(std::size_t index) const {
    return std::ranges::count(vertices[index].reporters, scheduler_index) != 0;
  }
  [[nodiscard]] bool has_connected_frontend(std::string_view group) const {
    for (std::size_t index = 0; index < vertices.size(); ++index) {
      if (is_connected(index) && vertices[index].frontend_group == group) return true;
    }
    return false;
  }
  [[nodiscard]] std::string describe_broken_links(std::size_t index) const {
    std::set<std::string_view> names;
    for (const std::size_t reporter : vertices[index].reporters)
      names.insert(vertices[reporter].name);
    for (const Vertex& subject : vertices) {
      if (std::ranges::count(subject.reporters, index) != 0) names.insert(subject.name);
    }
    return fmt::format("no contact with {}", fmt::join(names, ", "));
  }

  std::vector<Reachability> reachability;
};

FailureDetector::FailureDetector(const ClusterState& state, const MemberReports& reports)
    : state_(state),
      reports_(reports),
      liveness_(reports.liveness),
      timings_(liveness_.get_timings()),
      hold_down_(liveness_) {}

Evictions FailureDetector::select_evictions(const std::set<IncarnationId>& lossy_frontends) {
  hold_down_.remove_expired_entries();
  Snapshot snapshot(state_, reports_);
  mark_degraded_domains(snapshot);
  snapshot.reachability = find_connected_set(snapshot);
  record_report_times(snapshot);
  extend_hold_downs(snapshot);
  hold_down_unheard_owners(snapshot);

  Evictions evictions;
  const std::vector<bool> has_settled = find_settled_members(snapshot);
  for (std::size_t index = scheduler_index + 1; index < snapshot.vertices.size(); ++index) {
    if (snapshot.is_connected(index)) continue;
    if ((has_settled[index] || is_failure_confirmed(snapshot, index)) &&
        is_eviction_useful(snapshot, index)) {
      add_eviction(snapshot, index, evictions);
    }
  }
  exclude_lossy_frontends(snapshot, lossy_frontends, evictions);
  return evictions;
}

// Keeps the later evictions of one partition on the side of the first.
void FailureDetector::mark_degraded_domains(MemberGraph& graph) {
  std::erase_if(domain_eviction_times_, [this](const auto& entry) {
    return liveness_.get_silence(entry.second) >= timings_.settle_time;
  });
  std::set<std::string_view> domains;
  for (const auto& [domain, time] : domain_eviction_times_) domains.insert(domain);
  for (const auto& [incarnation, report] : reports_.nodes.get_reports()) {
    if (hold_down_.is_held_down(incarnation)) domains.insert(report.status.node().failure_domain());
  }
  for (const auto& [incarnation, report] : reports_.frontends.get_reports()) {
    if (hold_down_.is_held_down(incarnation))
      domains.insert(report.status.frontend().failure_domain());
  }
  for (MemberGraph::Vertex& vertex : graph.vertices) {
    vertex.is_domain_degraded = domains.contains(vertex.domain);
  }
}

void FailureDetector::record_report_times(const Snapshot& snapshot) {
  const Duration current_time = liveness_.get_observed_time();
  std::erase_if(cut_off_times_, [this](const auto& entry) {
    return liveness_.get_silence(entry.second) >= timings_.retention_time;
  });
  std::map<Report, Duration> previous_times = std::exchange(report_start_times_, {});
  for (const auto& [owner, subject] : snapshot.indexes_by_owner) {
    for (const std::size_t reporter : snapshot.vertices[subject].reporters) {
      const Report report{snapshot.identities[reporter].incarnation, owner};
      report_start_times_.insert(previous_times.extract(report));
      report_start_times_.try_emplace(report, current_time);
      if (snapshot.reachability[reporter] == Reachability::cut_off)
        cut_off_times_[report.first] = current_time;
    }
  }
  // Nodes ignore a front end that was silent, so it returns with reports of all of them.
  for (const auto& [incarnation, report] : reports_.frontends.get_reports()) {
    if (!snapshot.indexes_by_incarnation.contains(incarnation) &&
        !report.status.silent_owners().empty()) {
      cut_off_times_[incarnation] = current_time;
    }
  }
}

void FailureDetector::exclude_lossy_frontends(const Snapshot& snapshot,
                                              const std::set<IncarnationId>& frontends,
                                              Evictions& evictions) {
  for (const IncarnationId& frontend : frontends) {
    const auto member = snapshot.indexes_by_incarnation.find(frontend);
    if (member == snapshot.indexes_by_incarnation.end()) {
      hold_down_.extend_hold_down(frontend, timings_.settle_time);
      continue;
    }
    const auto can_replace = [&](const auto& entry) {
      const auto& [incarnation, index] = entry;
      return snapshot.is_connected(index) && !frontends.contains(incarnation) &&
             snapshot.vertices[index].frontend_group ==
                 snapshot.vertices[member->second].frontend_group;
    };
    if (std::ranges::none_of(snapshot.indexes_by_incarnation, can_replace)) continue;
    hold_down_.record_eviction(frontend, snapshot.identities[member->second].join_revision,
                               timings_.min_hold_down);
    evictions.frontends.emplace(frontend, "its links to most nodes lose packets");
  }
}

// A process that is not a member stays out while it has a broken link to the connected set.
void FailureDetector::extend_hold_downs(const Snapshot& snapshot) {
  for (const auto& [frontend, report] : reports_.frontends.get_reports()) {
    if (!reports_.frontends.is_recent(report)) continue;
    for (const proto::Id128& id : report.status.silent_owners()) {
      const OwnerId owner = to_owner_id(id);
      const proto::NodeRecord* record = state_.nodes.find_record(owner);
      if (record != nullptr && record->state() == proto::OWNER_STATE_JOINING &&
          snapshot.is_connected(snapshot.indexes_by_incarnation, frontend)) {
        hold_down_.extend_hold_down(get_incarnation(*record), timings_.heartbeat_interval);
      } else if (!snapshot.indexes_by_incarnation.contains(frontend) &&
                 snapshot.is_connected(snapshot.indexes_by_owner, owner)) {
        hold_down_.extend_hold_down(frontend, timings_.heartbeat_interval);
      }
    }
  }
  for (const auto& [node, report] : reports_.nodes.get_reports()) {
    if (!reports_.nodes.is_recent(report)) continue;
    for (const proto::Id128& witness : report.status.silent_witnesses()) {
      if (!snapshot.indexes_by_incarnation.contains(node) &&
          snapshot.is_connected(snapshot.indexes_by_incarnation, to_incarnation_id(witness))) {
        // The witness is replaced at once, and its successor is reported after failure_timeout.
        hold_down_.extend_hold_down(node, timings_.failure_timeout + timings_.status_margin);
      }
    }
  }
}

// A front end reports a new owner only after first_response_timeout. A node that returned sooner
// would get tunnels that the front end across a cut cannot reach, so each one has to confirm it.
void FailureDetector::hold_down_unheard_owners(const Snapshot& snapshot) {
  std::vector<const proto::FrontendStatus*> observers;
  for (const auto& [frontend, report] : reports_.frontends.get_reports()) {
    const auto member = snapshot.indexes_by_incarnation.find(frontend);
    if (member == snapshot.indexes_by_incarnation.end() || !reports_.frontends.is_recent(report) ||
        snapshot.reachability[member->second] == Reachability::cut_off) {
      continue;
    }
    observers.push_back(&report.status);
  }
  // Without an active node, no report can decide between front ends that hear different nodes.
  if (snapshot.indexes_by_owner.empty()) return;
  for (const auto& [node, report] : reports_.nodes.get_reports()) {
    const OwnerId owner = to_owner_id(report.status.owner());
    if (!report.status.has_former_owner() || snapshot.indexes_by_owner.contains(owner)) continue;
    const proto::NodeRecord* record = state_.nodes.find_record(owner);
    const auto hears_owner = [&](const proto::FrontendStatus* status) {
      return std::ranges::count(status->responsive_joining_owners(), owner, to_owner_id) != 0;
    };
    if (record != nullptr && record->state() == proto::OWNER_STATE_JOINING &&
        !std::ranges::all_of(observers, hears_owner)) {
      hold_down_.extend_hold_down(node, timings_.heartbeat_interval);
    }
  }
}

void FailureDetector::add_eviction(const Snapshot& snapshot, std::size_t index,
                                   Evictions& evictions) {
  const MemberGraph::Vertex& vertex = snapshot.vertices[index];
  const MemberGraph::Identity& identity = snapshot.identities[index];
  domain_eviction_times_.emplace(vertex.domain, liveness_.get_observed_time());
  // A link to a front end that has failed by itself may do so again, soon after it passes a probe.
  const std::vector<std::size_t> reporters = snapshot.list_connected_reporters(index);
  const auto is_frontend = [&](std::size_t end) {
    return snapshot.vertices[end].role == Role::frontend;
  };
  const bool needs_probes = (is_frontend(index) || std::ranges::any_of(reporters, is_frontend)) &&
                            !snapshot.is_silent(index) && !snapshot.is_down(index, reporters);
  hold_down_.record_eviction(identity.incarnation, identity.join_revision,
                             needs_probes ? timings_.min_hold_down : 0s);
  if (vertex.role == Role::node) {
    evictions.owners.emplace(identity.owner, snapshot.describe_broken_links(index));
  } else {
    evictions.frontends.emplace(identity.incarnation, snapshot.describe_broken_links(index));
  }
}

bool FailureDetector::is_failure_confirmed(const Snapshot& snapshot, std::size_t index) const {
  std::vector<std::size_t> reporters = snapshot.list_connected_reporters(index);
  // An observer that was just cut off withdraws its reports one by one.
  if (!snapshot.is_down(index, reporters)) {
    std::erase_if(reporters, [&](std::size_t reporter) {
      return get_connected_duration(snapshot.identities[reporter].incarnation) <
             timings_.failure_timeout;
    });
  }
  return snapshot.is_confirmed(index, reporters) &&
         (domain_eviction_times_.size() < max_confirmed_domain_count ||
          domain_eviction_times_.contains(snapshot.vertices[index].domain));
}

// Returns, for each vertex, whether it has a settled broken link to the connected set.
std::vector<bool> FailureDetector::find_settled_members(const Snapshot& snapshot) const {
  std::vector<bool> has_settled(snapshot.vertices.size());
  for (std::size_t subject = 0; subject < snapshot.vertices.size(); ++subject) {
    const MemberGraph::Identity& identity = snapshot.identities[subject];
    for (const std::size_t reporter : snapshot.vertices[subject].reporters) {
      const IncarnationId& observer = snapshot.identities[reporter].incarnation;
      const bool has_link_settled =
          reporter == scheduler_index
              ? has_silence_settled(snapshot, subject)
              : liveness_.get_silence(report_start_times_.at({observer, identity.owner})) >=
                        timings_.settle_time &&
                    (snapshot.reachability[reporter] == Reachability::cut_off ||
                     get_connected_duration(observer) >= timings_.failure_timeout);
      if (has_link_settled && snapshot.is_connected(reporter)) has_settled[subject] = true;
      if (has_link_settled && snapshot.is_connected(subject)) has_settled[reporter] = true;
    }
  }
  return has_settled;
}

bool FailureDetector::has_silence_settled(const Snapshot& snapshot, std::size_t index) const {
  const IncarnationId& member = snapshot.identities[index].incarnation;
  const Role role = snapshot.vertices[index].role;
  const Duration silence = role == Role::node ? reports_.nodes.get_silence(member)
                                              : reports_.frontends.get_silence(member);
  const Duration connected_duration =
      get_connected_duration(reports_.transport.get_local_member().incarnation);
  if (reports_.transport.may_be_reconnecting(member) ||
      connected_duration < std::min(silence, timings_.reconnection_timeout)) {
    return false;
  }
  if (role == Role::node) return silence >= timings_.node_silence_settle_time;
  // Nobody else observes a front end, and connections stall one by one. The scheduler knows that it
  // is not being cut off once it has heard most nodes since the front end's timeout.
  std::ptrdiff_t heard_balance = 0;
  for (const auto& [owner, node] : snapshot.indexes_by_owner) {
    if (!snapshot.is_connected(node)) continue;
    const Duration node_silence = reports_.nodes.get_silence(snapshot.identities[node].incarnation);
    heard_balance += node_silence <= silence - timings_.control_timeout ? 1 : -1;
  }
  return heard_balance >= 0;
}

// A member that may still be forwarding stays if its traffic cannot continue elsewhere: the last
// front end of a group, and an owner whose counters would be lost.
bool FailureDetector::is_eviction_useful(const Snapshot& snapshot, std::size_t index) const {
  const MemberGraph::Vertex& vertex = snapshot.vertices[index];
  if (vertex.role == Role::frontend) {
    if (snapshot.has_connected_frontend(vertex.frontend_group)) {
      if (snapshot.is_silent(index)) return true;
      // After a fault of the whole group, its front ends withdraw their reports at different times.
      return std::ranges::any_of(snapshot.indexes_by_incarnation, [&](const auto& entry) {
        const auto& [incarnation, other] = entry;
        return snapshot.is_connected(other) &&
               snapshot.vertices[other].frontend_group == vertex.frontend_group &&
               get_connected_duration(incarnation) >= timings_.settle_time;
      });
    }
    // Its tunnels continue without control RPC, but not after its eviction.
    return snapshot.is_silent(index) && !reports_.is_group_reachable(vertex.frontend_group);
  }
  if (snapshot.is_silent(index) &&
      snapshot.is_down(index, snapshot.list_connected_reporters(index)))
    return true;
  const auto& witnesses =
      state_.nodes.find_record(snapshot.identities[index].owner)->witness_set().witnesses();
  const std::size_t responsive_count = std::count_if(
      witnesses.begin(), witnesses.end(),
      [this](const proto::Witness& witness) { return reports_.is_witness_responsive(witness); });
  return responsive_count >= get_seal_quorum(witnesses.size());
}

Duration FailureDetector::get_connected_duration(const IncarnationId& observer) const {
  const auto iterator = cut_off_times_.find(observer);
  return iterator == cut_off_times_.end() ? Duration::max()
                                          : liveness_.get_silence(iterator->second);
}

}  // namespace ipsecgw
