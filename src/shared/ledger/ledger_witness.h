// The witness's side of the counter ledger: the ledgers that one process holds for other owners.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <vector>

#include "proto/membership.pb.h"
#include "shared/common/liveness_monitor.h"
#include "shared/ledger/ledger_message.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {
namespace proto {
class Claim;
class ClaimResponse;
}  // namespace proto

// Sans-I/O and not thread-safe. One object lasts as long as the process's IncarnationId.
class LedgerWitness {
 public:
  LedgerWitness(Duration failure_timeout, TimePoint current_time);

  // message has the kind ledger_authority. The first one of an owner creates its ledger.
  Expected<void, DropReason> handle_notice(const NodeMessage& message);
  // message has the kind ledger_update.
  Expected<void, DropReason> handle_update(const NodeMessage& message, TimePoint current_time);
  // Answers each worker that has sent since the last call with one datagram, and flushes channel.
  // Call it after each batch of updates, and after detect_silent_owners().
  void send_acknowledgements(NodeChannel& channel);

  // Refuses every later update of owner. Returns whether this process holds such a ledger.
  bool seal_ledger(const OwnerId& owner);
  // Seals the ledger, and names the claimant unless the tenure has a successor. Returns the parts
  // of the answer, each of which fits a datagram.
  [[nodiscard]] std::vector<proto::ClaimResponse> handle_claim(const proto::Claim& claim);

  // Takes one of the obsolete_owners of a NodeDirective, with that directive's revision. Seals the
  // ledger as well. Spares the ledger of an owner that joined after that revision.
  void free_ledger(const OwnerId& owner, Revision revision);

  // Returns whether get_silent_owners() changed. Does nothing before get_deadline().
  bool detect_silent_owners(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const { return detection_time_; }

  // Both are sorted. An owner is silent if any one of its workers is, for failure_timeout or,
  // if it is steady, for steady_timeout.
  [[nodiscard]] const std::vector<OwnerId>& get_silent_owners() const { return silent_owners_; }
  [[nodiscard]] std::vector<OwnerId> get_witnessed_owners() const;
  // False once the owner has retired this witness.
  [[nodiscard]] bool has_ledger(const OwnerId& owner) const;
  [[nodiscard]] bool is_sealed(const OwnerId& owner) const {
    return sealed_owners_.contains(owner);
  }
  // Returns the latest sets that the owner's workers have named, by ascending generation.
  [[nodiscard]] std::vector<proto::WitnessSet> list_witness_sets(const OwnerId& owner) const;
  // Returns the sealed owners of which this process holds a ledger.
  [[nodiscard]] std::vector<OwnerId> list_sealed_owners() const;
  // Counts the entries of SAs.
  [[nodiscard]] std::size_t get_entry_count() const;

 private:
  struct Entry {
    LedgerRecord record;
    LedgerRound round = 0;  // The latest that carried it.
  };
  struct SealedEntries {
    TenureId successor = 0;
    std::string takeover;  // The serialized Takeover of the claim that named successor.
    std::vector<const Entry*> entries;
  };
  struct WorkerLedger {
    absl::flat_hash_map<LedgerKey, Entry> entries;
    absl::flat_hash_map<TenureId, SealedEntries> sealed_tenures;  // Filled by the first claim.
    std::size_t sa_count = 0;
    // A retirement keeps these, so that a claimant can follow the owner's moves.
    LedgerAuthority authority;
    std::vector<proto::WitnessSet> sets;
    NodeAddress address;
    std::uint64_t retired_plan_version = 0;  // Updates at or below it are refused.

    std::uint64_t plan_version = 0;  // The highest in any update since the retirement, or zero.
    LedgerRound checkpoint_round = 0;
    UpdateSet received;
    Duration last_receive_time{};
    Duration last_gap_time{};  // See LivenessTimings::steady_duration.
  };
  struct Ledger {
    Revision join_revision = 0;
    std::map<WorkerIndex, WorkerLedger> workers;
  };
  struct PendingAcknowledgement {
    NodeAddress recipient;
    Acknowledgement acknowledgement;
  };

  [[nodiscard]] WorkerLedger* find_ledger(const WorkerId& worker);
  [[nodiscard]] static Entry& open_entry(const LedgerRecord& record, WorkerLedger& ledger);
  void apply_update(const UpdateHeader& header, WorkerLedger& ledger);
  void queue_acknowledgement(const NodeAddress& recipient, const Acknowledgement& acknowledgement);

  LivenessMonitor liveness_;
  TimePoint detection_time_;
  std::map<OwnerId, Ledger> ledgers_;
  std::set<OwnerId> sealed_owners_;
  std::vector<OwnerId> silent_owners_;
  std::vector<LedgerRecord> parsed_records_;
  std::vector<Entry*> found_entries_;  // Of parsed_records_.
  std::vector<PendingAcknowledgement> pending_acknowledgements_;
};

}  // namespace ipsecgw
