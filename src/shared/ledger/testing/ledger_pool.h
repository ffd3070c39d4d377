#pragma once

#include <map>

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/ledger/sealed_ledger.h"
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

  [[nodiscard]] proto::WitnessSet make_set(std::uint64_t generation, const Indices& indices) const {
    proto::WitnessSet set;
    set.set_generation(generation);
    for (const std::size_t index : indices) {
      proto::Witness& witness = *set.add_witnesses();
      *witness.mutable_incarnation() = to_proto(witnesses[index]->get_address().incarnation);
      *witness.mutable_endpoint() = to_proto(witnesses[index]->get_address().endpoint);
    }
    return set;
  }

  // Seals the given witnesses, and returns the merge of their entries.
  std::map<SaId, proto::LedgerEntry> seal_witnesses(const Indices& indices) {
    SealedLedger merged;
    for (const std::size_t index : indices) {
      merged.merge_entries(witnesses[index]->get_witness().seal_ledger(worker.owner).entries());
    }
    std::map<SaId, proto::LedgerEntry> entries;
    for (const proto::LedgerEntry& entry : merged.export_entries()) entries[entry.sa_id()] = entry;
    return entries;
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
};

}  // namespace ipsecgw
