#include "shared/ledger/ledger_witness.h"

#include "shared/common/proto_conversion.h"
#include "shared/ledger/reserved_entries.h"
#include "shared/ledger/sealed_ledger.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {

LedgerWitness::LedgerWitness(Duration failure_timeout, TimePoint current_time)
    : liveness_(failure_timeout, current_time), detection_time_(current_time) {}

Expected<void, DropReason> LedgerWitness::handle_update(const NodeMessage& message,
                                                        TimePoint current_time) {
  const std::optional<UpdateHeader> header = parse_update(message.payload, parsed_records_);
  if (!header) return make_unexpected(DropReason::malformed_node_message);
  const OwnerId& owner = header->worker.owner;
  if (sealed_owners_.contains(owner)) {
    queue_acknowledgement(message.sender, {.worker = header->worker, .is_sealed = true});
    return {};
  }
  const auto freed = freed_revisions_.find(owner);
  if (freed != freed_revisions_.end() && header->revision <= freed->second) return {};

  Ledger& ledger = ledgers_[owner];
  ledger.revision = std::max(ledger.revision, header->revision);
  WorkerLedger& worker_ledger = ledger.workers[header->worker.index];
  apply_update(*header, worker_ledger);
  liveness_.advance_time(current_time);
  const Duration time = liveness_.get_observed_time();
  if (time - std::exchange(worker_ledger.last_receive_time, time) >
      liveness_.get_timings().steady_max_gap) {
    worker_ledger.last_gap_time = time;
  }
  // A detection that is due soon runs now, which saves it a wake-up of its own.
  if (detection_time_ - current_time < liveness_.get_timings().heartbeat_interval * 3 / 4) {
    detection_time_ = current_time;
  }
  queue_acknowledgement(
      message.sender,
      {.worker = header->worker, .revision = ledger.revision, .received = worker_ledger.received});
  return {};
}

void LedgerWitness::apply_update(const UpdateHeader& header, WorkerLedger& ledger) const {
  if (header.checkpoint_round > ledger.checkpoint_round) {
    ledger.checkpoint_round = header.checkpoint_round;
    absl::erase_if(ledger.entries,
                   [&](const auto& entry) { return entry.second.round < ledger.checkpoint_round; });
  }
  if (header.number == 0 || header.round < ledger.checkpoint_round) return;
  for (const LedgerRecord& record : parsed_records_) {
    prefetch_table_entry(ledger.entries, record.sa_id);
  }
  for (const LedgerRecord& record : parsed_records_) {
    Entry& entry = ledger.entries[record.sa_id];
    entry.record.sa_id = record.sa_id;
    entry.record.merge_counters(record);
    entry.round = std::max(entry.round, header.round);
  }
  ledger.received.merge_numbers({.highest = header.number, .bitmap = 1});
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

proto::SealResponse LedgerWitness::seal_ledger(const OwnerId& owner) {
  sealed_owners_.insert(owner);
  proto::SealResponse response;
  *response.mutable_owner() = to_proto(owner);
  const auto iterator = ledgers_.find(owner);
  if (iterator == ledgers_.end()) {
    response.set_is_unknown(true);
    return response;
  }
  SealedLedger merged;  // An SA that moved between the owner's workers has several entries.
  for (const auto& [worker_index, worker_ledger] : iterator->second.workers) {
    for (const auto& [sa_id, entry] : worker_ledger.entries) merged.merge_record(entry.record);
  }
  *response.mutable_entries() = merged.export_entries();
  return response;
}

void LedgerWitness::free_ledger(const OwnerId& owner, Revision revision) {
  const auto iterator = ledgers_.find(owner);
  if (iterator == ledgers_.end() || iterator->second.revision > revision) return;
  ledgers_.erase(iterator);
  freed_revisions_[owner] = revision;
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
      const bool is_steady =
          worker_ledger.last_receive_time - worker_ledger.last_gap_time >= timings.steady_duration;
      const Duration timeout = is_steady ? timings.steady_timeout : timings.failure_timeout;
      remaining_time = std::min(remaining_time,
                                timeout - liveness_.get_silence(worker_ledger.last_receive_time));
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

std::size_t LedgerWitness::get_entry_count() const {
  std::size_t entry_count = 0;
  for (const auto& [owner, ledger] : ledgers_) {
    for (const auto& [worker_index, worker] : ledger.workers) {
      entry_count += worker.entries.size() - worker.entries.count(deletion_watermark_id);
    }
  }
  return entry_count;
}

}  // namespace ipsecgw
