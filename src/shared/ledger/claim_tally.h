// Combines the witnesses' answers to a claim of one tenure.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "proto/membership.pb.h"
#include "proto/release.pb.h"
#include "shared/ledger/ledger_message.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {

// What a failed owner has committed for one tenure. It may also have some later changes.
struct SealedTenure {
  TenureId successor = 0;  // Every claimant that gets a result gets the same one.
  std::map<SaId, LedgerRecord> entries;
};

class ClaimTally {
 public:
  // sets are where the search starts. The answers name the sets that the owner has moved to.
  explicit ClaimTally(std::vector<proto::WitnessSet> sets) : sets_(std::move(sets)) {}

  // Ignores a set that it knows.
  void add_set(const proto::WitnessSet& set);
  void add_response(const IncarnationId& witness, const proto::ClaimResponse& response);

  // Whether the answers name a set whose members are unknown. Claims must then ask for them.
  [[nodiscard]] bool needs_sets() const;
  // Returns the members of the sets whose answers are incomplete, or lack a set that is needed.
  [[nodiscard]] std::vector<NodeAddress> list_missing_witnesses() const;
  // Returns nullopt until a seal quorum of each set of the latest LedgerAuthority among the answers
  // names one successor, or every member of a single set has voted.
  [[nodiscard]] std::optional<SealedTenure> find_result() const;

 private:
  struct Answer {
    TenureId successor = 0;
    LedgerAuthority authority;
    LedgerRound checkpoint_round = 0;
    std::size_t entry_count = 0;
    std::map<SaId, std::pair<LedgerRecord, LedgerRound>> entries;

    [[nodiscard]] bool is_complete() const { return entries.size() >= entry_count; }
  };

  // Returns null unless the witness's answer is complete.
  [[nodiscard]] const Answer* find_answer(const proto::Witness& witness) const;
  [[nodiscard]] LedgerAuthority get_latest_authority() const;
  [[nodiscard]] const proto::WitnessSet* find_set(std::uint64_t set_id) const;
  [[nodiscard]] bool has_seal_quorum(std::uint64_t set_id, TenureId successor) const;
  // Returns zero unless the votes of the set can never name a successor.
  [[nodiscard]] TenureId resolve_split(std::uint64_t set_id) const;
  [[nodiscard]] std::map<SaId, LedgerRecord> merge_entries() const;

  std::vector<proto::WitnessSet> sets_;
  std::map<IncarnationId, Answer> answers_;
};

}  // namespace ipsecgw
