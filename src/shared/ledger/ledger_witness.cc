#include "shared/ledger/ledger_witness.h"

#include "proto/release.pb.h"
#include "shared/common/message_validation.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/witness_tracker.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

constexpr int max_entries_per_response = 10;

}  // namespace

LedgerWitness::LedgerWitness(Duration failure_timeout, TimePoint current_time)
    : liveness_(failure_timeout, current_time), detection_time_(current_time) {}

Expected<void, DropReason> LedgerWitness::handle_notice(const NodeMessage& message) {
  proto::AuthorityNotice notice;
  if (!notice.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size())) ||
      !has_valid_addresses(notice) || notice.sets().empty() || notice.sets_size() > 2) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  const WorkerId worker = to_worker_id(notice.worker());
  if (sealed_owners_.contains(worker.owner)) return {};
  ledgers_[worker.owner].join_revision = notice.join_revision();
  WorkerLedger& ledger = ledgers_[worker.owner].workers[worker.index];
  ledger.address = message.sender;
  if (notice.version() > ledger.authority.version) {
    ledger.sets.assign(notice.sets().begin(), notice.sets().end());
    ledger.authority = {notice.version(), get_witness_set_id(notice.sets(0)),
                        notice.sets_size() == 2 ? get_witness_set_id(notice.sets(1)) : 0};
  }
  if (notice.retired_plan_version() > ledger.retired_plan_version &&
      notice.retired_plan_version() >= ledger.plan_version) {
    ledger = {.authority = ledger.authority,
              .sets = std::move(ledger.sets),
              .address = ledger.address,
              .retired_plan_version = notice.retired_plan_version()};
  }
  return {};
}

LedgerWitness::WorkerLedger* LedgerWitness::find_ledger(const WorkerId& worker) {
  const auto ledger = ledgers_.find(worker.owner);
  if (ledger == ledgers_.end()) return nullptr;
  const auto worker_ledger = ledger->second.workers.find(worker.index);
  return worker_ledger == ledger->second.workers.end() ? nullptr : &worker_ledger->second;
}

Expected<void, DropReason> LedgerWitness::handle_update(const NodeMessage& message,
                                                        TimePoint current_time) {
  const std::optional<UpdateHeader> header = parse_update(message.payload, parsed_records_);
  if (!header) return make_unexpected(DropReason::malformed_node_message);
  const OwnerId& owner = header->worker.owner;
  if (sealed_owners_.contains(owner)) {
    queue_acknowledgement(message.sender, {header->worker, 0, {}, AcknowledgementKind::sealed});
    return {};
  }
  WorkerLedger* const ledger = find_ledger(header->worker);
  if (ledger != nullptr && header->plan_version <= ledger->retired_plan_version) return {};
  // An update that has overtaken its notice is applied too, because a quorum may not need it again.
  liveness_.advance_time(current_time);
  if (ledger != nullptr) apply_update(*header, *ledger);
  if (ledger == nullptr || ledger->authority.version < header->authority_version) {
    queue_acknowledgement(
        message.sender, {.worker = header->worker, .kind = AcknowledgementKind::unknown_authority});
    return {};
  }
  WorkerLedger& worker_ledger = *ledger;
  if (header->number != 0 && header->round >= worker_ledger.checkpoint_round) {
    worker_ledger.received.merge_numbers({.highest = header->number, .bitmap = 1});
  }
  // A detection that is due soon runs now, which saves it a wake-up of its own.
  if (detection_time_ - current_time < liveness_.get_timings().heartbeat_interval * 3 / 4) {
    detection_time_ = current_time;
  }
  queue_acknowledgement(message.sender, {.worker = header->worker,
                                         .plan_version = worker_ledger.plan_version,
                                         .received = worker_ledger.received});
  return {};
}

LedgerWitness::Entry& LedgerWitness::open_entry(const LedgerRecord& record, WorkerLedger& ledger) {
  const auto [iterator, is_new] = ledger.entries.try_emplace(
      record.get_key(), Entry{{.tenure = record.tenure, .sa_id = record.sa_id}});
  if (is_new && is_sa_entry(record.sa_id)) ++ledger.sa_count;
  return iterator->second;
}

void LedgerWitness::apply_update(const UpdateHeader& header, WorkerLedger& ledger) {
  const Duration time = liveness_.get_observed_time();
  if (!header.is_unanswered && time - std::exchange(ledger.last_receive_time, time) >
                                   liveness_.get_timings().steady_max_gap) {
    ledger.last_gap_time = time;
  }
  ledger.plan_version = std::max(ledger.plan_version, header.plan_version);
  if (header.checkpoint_round > ledger.checkpoint_round) {
    ledger.checkpoint_round = header.checkpoint_round;
    absl::erase_if(ledger.entries, [&](const auto& entry) {
      const bool is_deleted = entry.second.round < ledger.checkpoint_round;
      if (is_deleted && is_sa_entry(entry.second.record.sa_id)) --ledger.sa_count;
      return is_deleted;
    });
  }
  if (header.number == 0 || header.round < ledger.checkpoint_round) return;
  for (const LedgerRecord& record : parsed_records_) {
    prefetch_table_entry(ledger.entries, record.get_key());
  }
  // The lookups do not depend on each other, so their cache misses overlap.
  found_entries_.resize(parsed_records_.size());
  bool has_new_key = false;
  for (std::size_t index = 0; index < parsed_records_.size(); ++index) {
    const auto iterator = ledger.entries.find(parsed_records_[index].get_key());
    if (iterator == ledger.entries.end()) [[unlikely]] {
      has_new_key = true;
      break;
    }
    found_entries_[index] = &iterator->second;
    __builtin_prefetch(&iterator->second.round);
  }
  for (std::size_t index = 0; index < parsed_records_.size(); ++index) {
    const LedgerRecord& record = parsed_records_[index];
    Entry& entry = has_new_key ? open_entry(record, ledger) : *found_entries_[index];
    entry.record.merge_counters(record);
    entry.round = std::max(entry.round, header.round);
  }
}

void LedgerWitness::queue_acknowledgement(const NodeAddress& recipient,
                                          const Acknowledgement& acknowledgement) {
  for (PendingAcknowledgement& pending : pending_acknowledgements_) {
    if (pending.acknowledgement.worker == acknowledgement.worker) {
      pending.acknowledgement = acknowledgement;
      return;
    }
  }
  pending_acknowledgements_.push_back({recipient, acknowledgement});
}

void LedgerWitness::send_acknowledgements(NodeChannel& channel) {
  for (const PendingAcknowledgement& pending : pending_acknowledgements_) {
    channel.queue_message(NodeMessageKind::ledger_acknowledgement, pending.recipient,
                          encode_acknowledgement(pending.acknowledgement));
  }
  pending_acknowledgements_.clear();
  channel.flush_messages();
}

bool LedgerWitness::seal_ledger(const OwnerId& owner) {
  sealed_owners_.insert(owner);
  return ledgers_.contains(owner);
}

std::vector<proto::ClaimResponse> LedgerWitness::handle_claim(const proto::Claim& claim) {
  const WorkerId source = to_worker_id(claim.source());
  proto::ClaimResponse header;
  header.set_tunnel_index(claim.tunnel_index());
  header.set_tenure(claim.tenure());
  seal_ledger(source.owner);
  if (find_ledger(source) == nullptr) return {header};

  WorkerLedger& ledger = *find_ledger(source);
  if (ledger.sealed_tenures.empty()) {
    for (const auto& [key, entry] : ledger.entries) {
      SealedEntries& tenure = ledger.sealed_tenures[entry.record.tenure];
      tenure.entries.push_back(&entry);
      if (entry.record.sa_id == 0) tenure.successor = entry.record.outbound_limit;
    }
  }
  SealedEntries& tenure = ledger.sealed_tenures[claim.tenure()];
  if (tenure.successor == 0) {
    tenure.successor = claim.claimant();
    tenure.takeover = claim.takeover().SerializeAsString();
  }
  std::ranges::sort(tenure.entries, {}, [](const Entry* entry) { return entry->record.sa_id; });

  header.set_successor(tenure.successor);
  header.set_authority_version(ledger.authority.version);
  header.set_current_set_id(ledger.authority.current_set_id);
  header.set_next_set_id(ledger.authority.next_set_id);
  header.set_checkpoint_round(ledger.checkpoint_round);
  header.set_entry_count(static_cast<std::uint32_t>(tenure.entries.size()));
  std::vector<proto::ClaimResponse> parts{header};
  if (tenure.successor != claim.claimant() && !tenure.takeover.empty()) {
    parts.front().mutable_rival()->ParseFromString(tenure.takeover);
  }
  for (const Entry* entry : tenure.entries) {
    if (parts.back().entries_size() == max_entries_per_response) parts.push_back(header);
    proto::LedgerEntry& message = *parts.back().add_entries();
    message.set_sa_id(entry->record.sa_id);
    message.set_inbound_mark(entry->record.inbound_mark);
    message.set_outbound_limit(entry->record.outbound_limit);
    message.set_serial_number(entry->record.serial_number);
    if (entry->record.peer.port != 0) *message.mutable_peer() = to_proto(entry->record.peer);
    message.set_round(entry->round);
  }
  if (claim.needs_sets()) {
    parts.emplace_back(header).mutable_sets()->Add(ledger.sets.begin(), ledger.sets.end());
  }
  return parts;
}

void LedgerWitness::free_ledger(const OwnerId& owner, Revision revision) {
  const auto iterator = ledgers_.find(owner);
  if (iterator == ledgers_.end() || iterator->second.join_revision > revision) return;
  ledgers_.erase(iterator);
  sealed_owners_.insert(owner);
}

bool LedgerWitness::detect_silent_owners(TimePoint current_time) {
  if (current_time < detection_time_) return false;
  liveness_.advance_time(current_time);
  const LivenessTimings& timings = liveness_.get_timings();
  Duration delay = timings.heartbeat_interval;
  std::vector<OwnerId> silent_owners;
  for (const auto& [owner, ledger] : ledgers_) {
    if (sealed_owners_.contains(owner)) continue;
    Duration remaining_time = Duration::max();
    for (const auto& [worker_index, worker_ledger] : ledger.workers) {
      if (worker_ledger.plan_version == 0) continue;
      const bool is_steady =
          worker_ledger.last_receive_time - worker_ledger.last_gap_time >= timings.steady_duration;
      const Duration timeout = is_steady ? timings.steady_timeout : timings.failure_timeout;
      const Duration silence = liveness_.get_silence(worker_ledger.last_receive_time);
      remaining_time = std::min(remaining_time, timeout - silence);
      if (silence < timeout) continue;
      queue_acknowledgement(worker_ledger.address, {.worker = {owner, worker_index},
                                                    .kind = AcknowledgementKind::silent_owner});
    }
    if (remaining_time <= 0s) {
      silent_owners.push_back(owner);
    } else {
      delay = std::min(delay, remaining_time);
    }
  }
  detection_time_ = current_time + delay;
  silent_owners.swap(silent_owners_);
  return silent_owners != silent_owners_;
}

std::vector<OwnerId> LedgerWitness::get_witnessed_owners() const {
  std::vector<OwnerId> owners;
  owners.reserve(ledgers_.size());
  for (const auto& [owner, ledger] : ledgers_) owners.push_back(owner);
  return owners;
}

bool LedgerWitness::has_ledger(const OwnerId& owner) const {
  const auto ledger = ledgers_.find(owner);
  return ledger != ledgers_.end() &&
         std::ranges::any_of(ledger->second.workers,
                             [](const auto& entry) { return entry.second.plan_version != 0; });
}

std::vector<proto::WitnessSet> LedgerWitness::list_witness_sets(const OwnerId& owner) const {
  std::vector<proto::WitnessSet> sets;
  const auto ledger = ledgers_.find(owner);
  if (ledger == ledgers_.end()) return sets;
  for (const auto& [worker_index, worker] : ledger->second.workers) {
    for (const proto::WitnessSet& set : worker.sets) {
      if (std::ranges::count(sets, set.generation(), &proto::WitnessSet::generation) == 0) {
        sets.push_back(set);
      }
    }
  }
  std::ranges::sort(sets, {}, &proto::WitnessSet::generation);
  return sets;
}

std::vector<OwnerId> LedgerWitness::list_sealed_owners() const {
  std::vector<OwnerId> owners = get_witnessed_owners();
  std::erase_if(owners, [this](const OwnerId& owner) { return !sealed_owners_.contains(owner); });
  return owners;
}

std::size_t LedgerWitness::get_entry_count() const {
  std::size_t entry_count = 0;
  for (const auto& [owner, ledger] : ledgers_) {
    for (const auto& [worker_index, worker] : ledger.workers) {
      entry_count += worker.sa_count;
    }
  }
  return entry_count;
}

}  // namespace ipsecgw
