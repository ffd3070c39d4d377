#include "control_plane/membership/failure_detector.h"

#include <fmt/format.h>

#include "shared/ledger/quorum.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_domains_per_pacing_window = 2;
constexpr int failure_timeouts_per_pacing_window = 5;
// Longer than a front end that is cut off takes to accuse the idle nodes too.
constexpr int failure_timeouts_until_link_is_broken = 3;
// Longer than a front end waits for a new owner's first response.
constexpr int failure_timeouts_per_probation = 7;

}  // namespace

FailureDetector::FailureDetector(const ClusterState& state, const MemberReports& reports,
                                 std::string controller_domain)
    : state_(state), reports_(reports), controller_domain_(std::move(controller_domain)) {}

FailureDetector::Evictions FailureDetector::select_evictions(const OwnersByName& live_owners) {
  Evictions evictions;
  std::map<OwnerId, Accusers> accusations = collect_accusations();
  const std::set<OwnerId> uncontrolled_owners = find_uncontrolled_owners(live_owners);
  for (const OwnerId& owner : uncontrolled_owners) accusations.try_emplace(owner);
  std::erase_if(decisive_accusation_times_, [&](const auto& entry) {
    const auto accusation = accusations.find(entry.first);
    return accusation == accusations.end() || !accusation->second.has_decisive_accuser;
  });
  for (auto& [owner, accusers] : accusations) {
    const proto::NodeRecord& record = *state_.nodes.find_record(owner);
    if (reports_.nodes.is_silent(get_incarnation(record))) {
      accusers.add_accuser("the scheduler", controller_domain_);
    } else if (would_lose_ledger(record, live_owners)) {
      // The owner fails probes because its witnesses are gone. A witness change saves its SAs.
      continue;
    }
    const bool is_confirmed =
        accusers.names.size() >= 2 && accusers.domains.size() >= get_required_domain_count(record);
    if (!has_persistent_accuser(owner, accusers) && !is_confirmed &&
        !uncontrolled_owners.contains(owner)) {
      continue;
    }
    // An owner that is silent to every observer for a whole window is exempt from pacing.
    if (admit_eviction(record) || (is_confirmed && reports_.nodes.get_silence(get_incarnation(
                                                       record)) >= get_pacing_window())) {
      if (!accusers.has_witness && reports_.nodes.is_responsive(get_incarnation(record))) {
        probation_start_times_[get_incarnation(record)] = std::nullopt;
      }
      evictions.emplace(owner, fmt::format("{}", fmt::join(accusers.names, ", ")));
    }
  }
  return evictions;
}

bool FailureDetector::is_on_probation(const OwnerId& owner, const IncarnationId& node) {
  std::erase_if(probation_start_times_,
                [this](const auto& entry) { return !reports_.nodes.find_report(entry.first); });
  const auto probation = probation_start_times_.find(node);
  if (probation == probation_start_times_.end()) return false;
  const Duration current_time = reports_.clock.get_observed_time();
  const Duration start_time = probation->second.emplace(probation->second.value_or(current_time));
  if (current_time - start_time < failure_timeouts_per_probation * reports_.failure_timeout ||
      is_failing_probes(owner)) {
    return true;
  }
  probation_start_times_.erase(probation);
  return false;
}

// Ignores a front end that accuses active owners too, because it may be the one that is cut off.
bool FailureDetector::is_failing_probes(const OwnerId& joining_owner) const {
  return std::ranges::any_of(reports_.frontends.get_reports(), [&](const auto& entry) {
    bool is_accused = false;
    for (const proto::Id128& id : entry.second.status.silent_owners()) {
      if (state_.is_owner_active(to_owner_id(id))) return false;
      is_accused |= to_owner_id(id) == joining_owner;
    }
    return is_accused && reports_.frontends.is_recent(entry.second);
  });
}

std::map<OwnerId, FailureDetector::Accusers> FailureDetector::collect_accusations() const {
  std::map<OwnerId, Accusers> accusations;
  for (const auto& [incarnation, report] : reports_.nodes.get_reports()) {
    if (!reports_.nodes.is_recent(report)) continue;
    const proto::NodeDescriptor& node = report.status.node();
    for (const proto::Id128& id : report.status.silent_owners()) {
      const OwnerId owner = to_owner_id(id);
      // A former witness also stops receiving the owner's rounds.
      if (state_.is_owner_active(owner) &&
          contains_witness(state_.nodes.find_record(owner)->witness_set(), incarnation)) {
        accusations[owner].add_accuser(node.name(), node.failure_domain());
        accusations[owner].has_witness = true;
        // Only this controller could confirm a sole witness, and a late status restarts its
        // timeout.
        accusations[owner].has_decisive_accuser |=
            state_.nodes.find_record(owner)->witness_set().witnesses_size() == 1;
      }
    }
  }
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    if (!reports_.frontends.is_responsive(incarnation)) continue;
    const proto::FrontendStatus& status = reports_.frontends.find_report(incarnation)->status;
    const bool is_selective_frontend = is_selective(status);
    for (const proto::Id128& id : status.silent_owners()) {
      const OwnerId owner = to_owner_id(id);
      if (state_.is_owner_active(owner)) {
        accusations[owner].add_accuser(entry.record.name(), entry.record.failure_domain());
        accusations[owner].has_decisive_accuser |= is_selective_frontend;
      }
    }
  }
  return accusations;
}

bool FailureDetector::is_selective(const proto::FrontendStatus& status) const {
  std::set<std::string_view> domains;
  std::ptrdiff_t accused_count = 0;
  for (const proto::Id128& id : status.silent_owners()) {
    if (!state_.is_owner_active(to_owner_id(id))) continue;
    domains.insert(state_.nodes.find_record(to_owner_id(id))->node().failure_domain());
    ++accused_count;
  }
  const auto is_active = [this](const auto& entry) { return state_.is_owner_active(entry.first); };
  return domains.size() == 1 &&
         accused_count < std::ranges::count_if(state_.nodes.get_entries(), is_active);
}

bool FailureDetector::has_persistent_accuser(const OwnerId& owner, const Accusers& accusers) {
  if (!accusers.has_decisive_accuser) return false;
  const Duration current_time = reports_.clock.get_observed_time();
  const Duration start_time = decisive_accusation_times_.emplace(owner, current_time).first->second;
  return current_time - start_time >=
         failure_timeouts_until_link_is_broken * reports_.failure_timeout;
}

std::set<OwnerId> FailureDetector::find_uncontrolled_owners(const OwnersByName& live_owners) const {
  std::set<OwnerId> owners;
  std::ptrdiff_t responsive_balance = 0;  // Responsive minus other owners.
  for (const auto& [owner, entry] : state_.nodes.get_entries()) {
    if (entry.record.state() != proto::OWNER_STATE_ACTIVE) continue;
    const IncarnationId incarnation = get_incarnation(entry.record);
    responsive_balance += reports_.nodes.is_responsive(incarnation) ? 1 : -1;
    if (reports_.nodes.get_silence(incarnation) >= get_pacing_window() &&
        !reports_.transport.may_be_reconnecting(incarnation)) {
      owners.insert(owner);
    }
  }
  if (responsive_balance <= 0) return {};  // More likely, the scheduler is cut off.
  // Such an owner still forwards, so it is better left running than evicted without its counters.
  std::erase_if(owners, [&](const OwnerId& owner) {
    return would_lose_ledger(*state_.nodes.find_record(owner), live_owners);
  });
  return owners;
}

std::size_t FailureDetector::get_required_domain_count(const proto::NodeRecord& record) const {
  std::set<std::string_view> observer_domains{controller_domain_};
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    observer_domains.insert(entry.record.failure_domain());
  }
  for (const proto::Witness& witness : record.witness_set().witnesses()) {
    const auto* report = reports_.nodes.find_report(to_incarnation_id(witness.incarnation()));
    if (report != nullptr && reports_.nodes.is_recent(*report)) {
      observer_domains.insert(report->status.node().failure_domain());
    }
  }
  observer_domains.erase(record.node().failure_domain());
  return std::min<std::size_t>(observer_domains.size(), 2);
}

bool FailureDetector::would_lose_ledger(const proto::NodeRecord& record,
                                        const OwnersByName& live_owners) const {
  const auto& witnesses = record.witness_set().witnesses();
  // Front ends accuse an owner less than two failure timeouts after its witnesses have died, when
  // those still count as responsive.
  const Duration max_silence = reports_.clock.get_timings().node_status_interval * 3 / 2;
  const std::size_t live_count =
      std::count_if(witnesses.begin(), witnesses.end(), [&](const proto::Witness& witness) {
        const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
        return live_owners.contains(witness.name()) && reports_.nodes.is_responsive(incarnation) &&
               reports_.nodes.get_silence(incarnation) < max_silence;
      });
  return live_count < get_seal_quorum(witnesses.size());
}

// Many domains rarely fail at once. More often the observers are at fault, and each eviction would
// add load.
bool FailureDetector::admit_eviction(const proto::NodeRecord& record) {
  const Duration window = get_pacing_window();
  const Duration current_time = reports_.clock.get_observed_time();
  std::erase_if(domain_eviction_times_,
                [&](const auto& entry) { return current_time - entry.second >= window; });
  const std::string& domain = record.node().failure_domain();
  if (domain_eviction_times_.size() < max_domains_per_pacing_window) {
    domain_eviction_times_.emplace(domain, current_time);
  }
  return domain_eviction_times_.contains(domain);
}

Duration FailureDetector::get_pacing_window() const {
  return failure_timeouts_per_pacing_window * reports_.failure_timeout;
}

}  // namespace ipsecgw
