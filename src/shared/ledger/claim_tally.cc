#include "shared/ledger/claim_tally.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"
#include "shared/ledger/witness_tracker.h"

namespace ipsecgw {

void ClaimTally::add_set(const proto::WitnessSet& set) {
  if (find_set(get_witness_set_id(set)) == nullptr) sets_.push_back(set);
}

void ClaimTally::add_response(const IncarnationId& witness, const proto::ClaimResponse& response) {
  for (const proto::WitnessSet& set : response.sets()) add_set(set);
  // A witness that has freed the ledger between two answers says so, but its first one stays true.
  const auto [iterator, is_first] = answers_.try_emplace(witness);
  Answer& answer = iterator->second;
  if (is_first || (response.successor() == 0 && !answer.is_complete()) || answer.successor == 0) {
    answer = {.successor = response.successor(),
              .authority = {response.authority_version(), response.current_set_id(),
                            response.next_set_id()},
              .checkpoint_round = response.checkpoint_round(),
              .entry_count = response.entry_count()};
  }
  for (const proto::LedgerEntry& entry : response.entries()) {
    answer.entries[entry.sa_id()] = {{.sa_id = entry.sa_id(),
                                      .inbound_mark = entry.inbound_mark(),
                                      .outbound_limit = entry.outbound_limit(),
                                      .serial_number = entry.serial_number(),
                                      .peer = to_endpoint(entry.peer())},
                                     entry.round()};
  }
}

bool ClaimTally::needs_sets() const {
  const LedgerAuthority authority = get_latest_authority();
  return absl::c_any_of(std::array{authority.current_set_id, authority.next_set_id},
                        [this](std::uint64_t id) { return id != 0 && find_set(id) == nullptr; });
}

std::vector<NodeAddress> ClaimTally::list_missing_witnesses() const {
  const bool is_set_unknown = needs_sets();
  std::vector<NodeAddress> addresses;
  for (const proto::WitnessSet& set : sets_) {
    for (const proto::Witness& witness : set.witnesses()) {
      const NodeAddress address{to_incarnation_id(witness.incarnation()),
                                to_endpoint(witness.endpoint())};
      if ((is_set_unknown || find_answer(witness) == nullptr) &&
          !absl::c_linear_search(addresses, address)) {
        addresses.push_back(address);
      }
    }
  }
  return addresses;
}

LedgerAuthority ClaimTally::get_latest_authority() const {
  LedgerAuthority authority;
  for (const auto& [witness, answer] : answers_) {
    if (answer.authority.version > authority.version) authority = answer.authority;
  }
  return authority;
}

const proto::WitnessSet* ClaimTally::find_set(std::uint64_t set_id) const {
  const auto set = std::ranges::find(sets_, set_id, get_witness_set_id);
  return set_id != 0 && set != sets_.end() ? &*set : nullptr;
}

std::optional<SealedTenure> ClaimTally::find_result() const {
  const LedgerAuthority authority = get_latest_authority();
  for (const auto& [witness, answer] : answers_) {
    if (answer.successor != 0 && has_seal_quorum(authority.current_set_id, answer.successor) &&
        (authority.next_set_id == 0 || has_seal_quorum(authority.next_set_id, answer.successor))) {
      return SealedTenure{answer.successor, merge_entries()};
    }
  }
  const TenureId successor =
      authority.next_set_id == 0 ? resolve_split(authority.current_set_id) : 0;
  if (successor == 0) return std::nullopt;
  return SealedTenure{successor, merge_entries()};
}

// If every member has voted and no successor has a seal quorum, no claimant has won, and every one
// that hears all members makes the same choice. The owner may have committed its own.
TenureId ClaimTally::resolve_split(std::uint64_t set_id) const {
  const proto::WitnessSet* set = find_set(set_id);
  if (set == nullptr) return 0;
  TenureId successor = 0;
  for (const proto::Witness& witness : set->witnesses()) {
    const Answer* answer = find_answer(witness);
    if (answer == nullptr || answer->successor == 0) return 0;
    const auto own_entry = answer->entries.find(0);
    const bool is_named_by_owner =
        own_entry != answer->entries.end() && own_entry->second.first.outbound_limit != 0;
    if (successor == 0 || is_named_by_owner) successor = answer->successor;
  }
  return successor;
}

const ClaimTally::Answer* ClaimTally::find_answer(const proto::Witness& witness) const {
  const auto answer = answers_.find(to_incarnation_id(witness.incarnation()));
  return answer != answers_.end() && answer->second.is_complete() ? &answer->second : nullptr;
}

bool ClaimTally::has_seal_quorum(std::uint64_t set_id, TenureId successor) const {
  const proto::WitnessSet* members = find_set(set_id);
  if (members == nullptr) return false;
  const auto vote_count =
      absl::c_count_if(members->witnesses(), [&](const proto::Witness& witness) {
        const Answer* answer = find_answer(witness);
        return answer != nullptr && answer->successor == successor;
      });
  return std::cmp_greater_equal(vote_count, get_seal_quorum(members->witnesses_size()));
}

// A witness that has missed a checkpoint may hold an outdated value of an entry that the others
// have deleted.
std::map<SaId, LedgerRecord> ClaimTally::merge_entries() const {
  LedgerRound checkpoint_round = 0;
  for (const auto& [witness, answer] : answers_) {
    checkpoint_round = std::max(checkpoint_round, answer.checkpoint_round);
  }
  std::map<SaId, LedgerRecord> entries;
  for (const auto& [witness, answer] : answers_) {
    for (const auto& [sa_id, entry] : answer.entries) {
      const auto& [record, round] = entry;
      if (round >= checkpoint_round) entries[sa_id].merge_counters(record);
    }
  }
  return entries;
}

}  // namespace ipsecgw
