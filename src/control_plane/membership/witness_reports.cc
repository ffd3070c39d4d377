#include "control_plane/membership/witness_reports.h"

#include "control_plane/membership/node_records.h"

namespace ipsecgw {

WitnessReports::WitnessReports(const MemberReports& reports) : reports_(reports) {
  // Of a change in progress and its end, which name the same last set, the end is later.
  const auto get_rank = [](const proto::LedgerLocation& location) {
    return std::pair(location.sets().rbegin()->generation(), location.sets(0).generation());
  };
  const auto add_locations = [&](const auto& table) {
    for (const auto& [incarnation, report] : table.get_reports()) {
      for (const proto::LedgerLocation& location : report.status.ledger_locations()) {
        if (location.sets().empty()) continue;
        const proto::LedgerLocation*& latest = locations_[to_owner_id(location.owner())];
        if (latest == nullptr || get_rank(location) > get_rank(*latest)) latest = &location;
      }
    }
  };
  add_locations(reports.nodes);
  add_locations(reports.tie_breakers);
}

std::optional<proto::NodeRecord> WitnessReports::update_record(
    const OwnerId& owner, const proto::NodeRecord& stored) const {
  const proto::WitnessSet* current = &stored.witness_set();
  const proto::WitnessSet* proposed = &stored.proposed_witness_set();
  const auto* report = reports_.nodes.find_report(get_incarnation(stored));
  if (report != nullptr && to_owner_id(report->status.owner()) != owner) report = nullptr;
  const bool is_reporting =
      is_live(stored) && report != nullptr && reports_.nodes.is_recent(*report);
  if (report != nullptr && report->status.has_witness_set()) {
    const std::uint64_t generation = report->status.witness_set().generation();
    if (is_reporting ? generation != current->generation() : generation > current->generation()) {
      current = &report->status.witness_set();
    }
  }
  const auto location = locations_.find(owner);
  if (location != locations_.end() && !is_reporting &&
      stored.state() != proto::OWNER_STATE_JOINING) {
    const proto::WitnessSet& first = location->second->sets(0);
    const proto::WitnessSet& last = *location->second->sets().rbegin();
    if (first.generation() > current->generation()) current = &first;
    if (!is_live(stored) && last.generation() > current->generation() &&
        last.generation() != proposed->generation()) {
      proposed = &last;
    }
  }
  // An owner completes a proposal only once, so one that outlived a change of the set could stay
  // forever. The planner repeats a proposal that is still needed.
  if (is_live(stored) && current != &stored.witness_set()) {
    proposed = &proto::WitnessSet::default_instance();
  }
  if (current == &stored.witness_set() && proposed == &stored.proposed_witness_set()) {
    return std::nullopt;
  }
  proto::NodeRecord record = stored;
  *record.mutable_witness_set() = *current;
  *record.mutable_proposed_witness_set() = *proposed;
  return record;
}

}  // namespace ipsecgw
