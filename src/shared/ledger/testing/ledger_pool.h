#pragma once

#include <map>

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/ledger/testing/ledger_process.h"

namespace ipsecgw {

// One owner and six possible witnesses, for tests that play the scheduler themselves.
struct LedgerPool {
  static constexpr std::uint16_t witness_count = 6;
  static constexpr WorkerId worker{.owner = {1, 2}, .index = 0};
  using Indices = std::vector<std::size_t>;

  LedgerPool() {
    owner.start_replicator(worker);
    for (std::uint16_t index = 0; index < witness_count; ++index) {
      witnesses.push_back(std::make_unique<LedgerProcess>(loop, network, index));
    }
  }

  [[nodiscard]] proto::WitnessSet make_set(std::uint64_t generation, const Indices& indices) {
    proto::WitnessSet set;
    set.set_generation(generation);
    for (const std::size_t index : indices) {
      proto::Witness& witness = *set.add_witnesses();
      *witness.mutable_incarnation() = to_proto(witnesses[index]->get_address().incarnation);
      *witness.mutable_endpoint() = to_proto(witnesses[index]->get_address().endpoint);
    }
    return sets.emplace_back(set);
  }

  // Returns a plan that is newer than every earlier one.
  [[nodiscard]] proto::WitnessPlan make_plan(const proto::WitnessSet& target) {
    proto::WitnessPlan plan;
    plan.set_version(++plan_count);
    *plan.mutable_target() = target;
    return plan;
  }

  // Claims test_tenure from the given witnesses, as a store that names every set ever made would.
  std::optional<SealedTenure> claim_tenure(const Indices& indices, TenureId claimant = 2) {
    ClaimTally tally(sets);
    for (const std::size_t index : indices)
      witnesses[index]->claim_test_tenure(worker, tally, claimant);
    return tally.find_result();
  }
  // Claims test_tenure as a worker does that knows only first_set, and reaches the witnesses that
  // are not paused.
  std::optional<SealedTenure> search_and_claim_tenure(const proto::WitnessSet& first_set) {
    ClaimTally tally({first_set});
    for (std::size_t step = 0; step < 2 * sets.size(); ++step) {
      const std::vector<NodeAddress> addresses = tally.list_missing_witnesses();
      for (const auto& witness : witnesses) {
        if (!witness->is_paused() && std::ranges::count(addresses, witness->get_address()) != 0) {
          witness->claim_test_tenure(worker, tally);
        }
      }
    }
    return tally.find_result();
  }
  // Aborts unless the claim has a result.
  std::map<SaId, LedgerRecord> seal_witnesses(const Indices& indices) {
    const std::optional<SealedTenure> result = claim_tenure(indices);
    IPSECGW_CHECK(result.has_value(), "{} witnesses are no seal quorum", indices.size());
    return result->entries;
  }

  // Returns whether every change so far commits within timeout.
  [[nodiscard]] bool wait_for_commit(Duration timeout) {
    const LedgerRound round = owner.get_replicator().get_required_round();
    return loop.run_until([&] { return owner.get_replicator().get_committed_round() >= round; },
                          timeout);
  }

  VirtualEventLoop loop;
  MemoryDatagramNetwork network{loop};
  LedgerProcess owner{loop, network, witness_count};
  std::vector<std::unique_ptr<LedgerProcess>> witnesses;
  std::vector<proto::WitnessSet> sets;
  std::uint64_t plan_count = 0;
};

}  // namespace ipsecgw
