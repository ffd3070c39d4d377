#include "data_plane/transfer/record_collector.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

TenureId get_source_tenure(const proto::AcquireCommand& command,
                           const proto::CounterSource& source) {
  return make_tenure_id(to_worker_id(source.worker()), command.tunnel_index(), source.epoch());
}

TenureRecord to_tenure_record(const SealedTenure& sealed) {
  // The tenure was never named by a predecessor, or has been discarded.
  if (!sealed.entries.contains(0)) return {};
  const LedgerRecord& own_entry = sealed.entries.at(0);
  if (own_entry.serial_number == discard_watermark) return {};
  TenureRecord record{.successor = sealed.successor,
                      .lineage = own_entry.inbound_mark,
                      .deletion_watermark = own_entry.serial_number};
  for (const auto& [sa_id, entry] : sealed.entries) {
    if (sa_id == session_entry_id) record.session = {entry.inbound_mark, entry.outbound_limit};
    if (!is_sa_entry(sa_id)) continue;
    TenureRecord::Sa& sa = record.sas[sa_id];
    sa.serial_number = entry.serial_number;
    sa.counters.merge_sealed_entry(entry);
  }
  return record;
}

}  // namespace

RecordCollector::RecordCollector(const proto::AcquireCommand& command) {
  for (const proto::CounterSource& source : command.predecessors()) {
    pending_[get_source_tenure(command, source)].worker = to_worker_id(source.worker());
  }
}

void RecordCollector::apply_command(const proto::AcquireCommand& command) {
  // A command that reports a loss names the target's own tenure, and an earlier one may follow it.
  const TenureId heir =
      make_tenure_id(to_worker_id(command.worker()), command.tunnel_index(), command.epoch());
  if (lineage_ != heir) lineage_ = command.lineage();
  for (const proto::CounterSource& source : command.predecessors()) {
    const auto pending = pending_.find(get_source_tenure(command, source));
    if (pending == pending_.end()) continue;
    Predecessor& predecessor = pending->second;
    if (source.is_lost()) {
      add_record(pending->first, {});
    } else if (source.has_witnesses() && predecessor.tally) {
      for (const proto::WitnessSet& set : source.witnesses().sets())
        predecessor.tally->add_set(set);
    } else if (source.has_witnesses()) {
      const auto& sets = source.witnesses().sets();
      predecessor.tally.emplace(std::vector(sets.begin(), sets.end()));
      predecessor.address.reset();
    } else if (source.has_live() && !predecessor.tally) {
      predecessor.address = {to_incarnation_id(source.incarnation()),
                             to_endpoint(source.live().ledger())};
    }
  }
}

void RecordCollector::apply_failures(const FailedOwners& failed_owners) {
  for (auto& [tenure, predecessor] : pending_) {
    const proto::FailedOwner* failure = failed_owners.find_owner(predecessor.worker.owner);
    if (failure == nullptr) continue;
    if (!predecessor.tally) predecessor.tally.emplace(std::vector<proto::WitnessSet>());
    for (const proto::WitnessSet& set : failure->witness_sets()) predecessor.tally->add_set(set);
    predecessor.address.reset();
  }
}

std::optional<TenureId> RecordCollector::add_next_rival(TunnelIndex index, TimePoint current_time) {
  for (const proto::Takeover& rival : rivals_) {
    const WorkerId worker = to_worker_id(rival.worker());
    const TenureId tenure = make_tenure_id(worker, index, rival.epoch());
    const auto names_rival = [&](const auto& entry) { return entry.second.successor == tenure; };
    if (pending_.contains(tenure) || records_.contains(tenure) ||
        std::ranges::none_of(records_, names_rival)) {
      continue;
    }
    pending_[tenure] = {.worker = worker,
                        .address = NodeAddress{to_incarnation_id(rival.incarnation()),
                                               to_endpoint(rival.ledger_endpoint())},
                        .first_request_time = current_time};
    return tenure;
  }
  return std::nullopt;
}

bool RecordCollector::has_live_predecessor() const {
  return std::ranges::any_of(pending_,
                             [](const auto& entry) { return entry.second.address.has_value(); });
}

void RecordCollector::add_release(const proto::ReleaseResponse& response) {
  const auto pending = pending_.find(response.tenure());
  if (pending == pending_.end()) return;
  TenureRecord& record = pending->second.partial_record;
  record.successor = response.successor();
  record.lineage = response.lineage();
  record.deletion_watermark = response.deletion_watermark();
  record.session = {response.session_version(), response.session_record_id()};
  if (response.has_counters()) {
    TenureRecord::Sa& sa = record.sas[response.counters().sa_id()];
    sa.serial_number = response.counters().serial_number();
    sa.counters.merge_release(response.counters());
  }
  if (record.sas.size() >= response.sa_count()) add_record(response.tenure(), std::move(record));
}

void RecordCollector::add_claim_response(const IncarnationId& witness,
                                         const proto::ClaimResponse& response) {
  const auto pending = pending_.find(response.tenure());
  if (pending == pending_.end()) return;
  std::optional<ClaimTally>& tally = pending->second.tally;
  if (!tally) return;
  tally->add_response(witness, response);
  if (response.has_rival()) rivals_.push_back(response.rival());
  if (const std::optional<SealedTenure> result = tally->find_result()) {
    add_record(response.tenure(), to_tenure_record(*result));
  } else if (tally->list_missing_witnesses().empty()) {
    add_record(response.tenure(), {});
  }
}

void RecordCollector::add_record(TenureId tenure, TenureRecord record) {
  if (pending_.erase(tenure) != 0) records_[tenure] = std::move(record);
}

TenureRecord RecordCollector::get_inheritance(TenureId heir) const {
  std::optional<TenureRecord> inheritance = inherit_lineage(records_, lineage_, heir);
  return inheritance ? std::move(*inheritance) : TenureRecord{.lineage = heir};
}

}  // namespace ipsecgw
