#include "shared/ledger/claim_tally.h"

#include <absl/algorithm/container.h>

#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"
#include "shared/ledger/witness_tracker.h"

namespace ipsecgw {

void ClaimTally::add_response(const IncarnationId& witness, const proto::ClaimResponse& response) {
  // A witness that has freed the ledger between two answers says so, but its first one stays true.
  const auto [iterator, is_first] = answers_.try_emplace(witness);
  Answer& answer = iterator->second;
  if (is_first || (response.successor() == 0 && !answer.is_complete()) || answer.successor == 0) {
    answer = {.successor = response.successor(),
              .authority =
                  parse_authority(as_byte_span(response.authority())).value_or(LedgerAuthority{}),
              .freed_revision = response.freed_revision(),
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

std::vector<NodeAddress> ClaimTally::list_missing_witnesses() const {
  std::vector<NodeAddress> addresses;
  for (const proto::WitnessSet& set : sets_) {
    for (const proto::Witness& witness : set.witnesses()) {
      const NodeAddress address{to_incarnation_id(witness.incarnation()),
                                to_endpoint(witness.endpoint())};
      if (find_answer(witness) == nullptr && !absl::c_linear_search(addresses, address)) {
        addresses.push_back(address);
      }
    }
  }
  return addresses;
}

std::optional<SealedTenure> ClaimTally::find_result() const {
  LedgerAuthority authority;
  for (const auto& [witness, answer] : answers_) {
    if (answer.authority.version > authority.version) authority = answer.authority;
  }
  for (const auto& [witness, answer] : answers_) {
    if (answer.successor != 0 && has_seal_quorum(authority.current, answer.successor) &&
        (authority.next.id == 0 || has_seal_quorum(authority.next, answer.successor))) {
      return SealedTenure{answer.successor, merge_entries()};
    }
  }
  return std::nullopt;
}

const ClaimTally::Answer* ClaimTally::find_answer(const proto::Witness& witness) const {
  const auto answer = answers_.find(to_incarnation_id(witness.incarnation()));
  return answer != answers_.end() && answer->second.is_complete() ? &answer->second : nullptr;
}

bool ClaimTally::has_seal_quorum(const LedgerAuthority::Set& set, TenureId successor) const {
  const auto members = std::ranges::find(sets_, set.id, get_witness_set_id);
  if (set.id == 0 || members == sets_.end()) return false;
  const auto vote_count =
      absl::c_count_if(members->witnesses(), [&](const proto::Witness& witness) {
        const Answer* answer = find_answer(witness);
        return answer != nullptr && answer->successor == successor &&
               answer->freed_revision < set.start_revision;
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
