// The invariant of the ledger: whichever witnesses answer whichever claimants, all results name one
// successor, and each counter is at least every value that the owner committed, before or after.
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <numeric>

#include "shared/ledger/quorum.h"
#include "shared/ledger/testing/ledger_pool.h"

namespace ipsecgw {
namespace {

// Plays the traffic, the network and the selector, whose messages are also late and reordered.
class RandomRun : public LedgerPool {
 public:
  explicit RandomRun(std::uint64_t seed) : engine_(seed), loss_percent_(draw_below(30)) {
    network.set_delivery_policy([this](const auto&) { return draw_delays(); });
    owner.start_replicator(worker, {.checkpoint_delay = 1ms * draw_below(1000)});
    std::iota(sa_ids_.begin(), sa_ids_.end(), 1);
    propose_set(max_witness_count);
  }

  void run_steps(std::size_t step_count) {
    for (std::size_t step = 0; step < step_count; ++step) {
      change_entries();
      if (draw_below(30) == 0) witnesses[draw_below(witness_count)]->set_paused(draw_below(2) == 0);
      if (draw_below(25) == 0) propose_set(draw_below(3) == 0 ? 1 + draw_below(2) : 3);
      if (draw_below(4) == 0) send_control_messages();
      loop.run_for(draw_below(30) == 0 ? 400ms : 1us * draw_below(1500));
      record_commits();
    }
  }

  // Returns the number of counters that it checked. Only rivals can split the witnesses' votes.
  std::size_t seal_and_check_recovery(bool has_rivals) {
    is_failed_ = true;
    std::vector<SealedTenure> results;
    for (TenureId claimant = 2; claimant < 8; ++claimant) {
      const Indices indices =
          draw_indices(claimant == 7 ? witness_count : 2 + draw_below(witness_count - 1));
      if (auto result = claim_tenure(indices, has_rivals ? claimant : 2)) {
        results.push_back(std::move(*result));
      }
      run_steps(draw_below(5));
    }
    run_steps(30);
    for (const auto& witness : witnesses) witness->set_paused(false);
    if (auto result = search_and_claim_tenure(sets.front())) results.push_back(std::move(*result));
    if (!has_rivals && !committed_values_.empty()) {
      EXPECT_TRUE(claim_tenure(draw_indices(witness_count)).has_value());
    }
    for (SealedTenure& result : results) {
      EXPECT_EQ(result.successor, results.front().successor);
      for (const auto& [sa_id, entry] : result.entries) {
        EXPECT_GE(entry.inbound_mark, final_values_[sa_id]) << "deleted sa_id=" << sa_id;
      }
      for (const auto& [sa_id, value] : committed_values_) {
        EXPECT_GE(result.entries[sa_id].inbound_mark, value) << "sa_id=" << sa_id;
        EXPECT_GE(result.entries[sa_id].outbound_limit, 2 * value) << "sa_id=" << sa_id;
      }
    }
    return results.empty() ? 0 : committed_values_.size();
  }

  void stop_faults_and_check_convergence() {
    loss_percent_ = 0;
    for (const auto& witness : witnesses) witness->set_paused(false);
    for (int second = 0; second < 15; ++second) {
      send_control_messages();
      loop.run_for(1s);
    }
    EXPECT_EQ(owner.get_replicator().get_settled_generation(), plan_.target().generation());
    EXPECT_TRUE(wait_for_commit(0s));
    for (std::size_t index = 0; index < witness_count; ++index) {
      if (std::ranges::count(target_indices_, index) == 0) {
        EXPECT_EQ(witnesses[index]->get_witness().get_entry_count(), 0);
      }
    }
    EXPECT_EQ(seal_witnesses(target_indices_).size(), owner.get_replicator().get_entry_count());
  }

  std::size_t draw_below(std::size_t limit) { return engine_() % limit; }

 private:
  struct Change {
    LedgerRound round = 0;
    SaId sa_id = 0;
    std::uint64_t value = 0;
  };

  std::vector<Duration> draw_delays() {
    std::vector<Duration> delays(draw_below(100) < loss_percent_ ? 0 : 1 + draw_below(10) / 9);
    for (Duration& delay : delays) delay = 1us * draw_below(draw_below(20) == 0 ? 900'000 : 900);
    return delays;
  }

  Indices draw_indices(std::size_t count) {
    Indices indices(witness_count);
    std::iota(indices.begin(), indices.end(), 0);
    std::shuffle(indices.begin(), indices.end(), engine_);
    indices.resize(count);
    return indices;
  }

  void deliver_later(const Task& task) {
    for (const Duration delay : draw_delays()) loop.post_delayed_task(delay, task);
  }

  void change_entries() {
    LedgerReplicator& replicator = owner.modify_replicator();
    for (std::size_t count = draw_below(draw_below(20) == 0 ? 200 : 4); count > 0; --count) {
      SaId& sa_id = sa_ids_[draw_below(sa_ids_.size())];
      const std::uint64_t value = ++last_value_;
      if (draw_below(10) == 0) {
        replicator.delete_entry({test_tenure, sa_id});
        final_values_[sa_id] = committed_values_[sa_id];
        committed_values_.erase(sa_id);
        std::erase_if(changes_, [&](const Change& change) { return change.sa_id == sa_id; });
        sa_id += sa_ids_.size();  // No key is used again.
        continue;
      }
      const SaEntryHandle handle = replicator.open_sa_entry(test_tenure, sa_id);
      replicator.raise_inbound_mark(handle, value, {});
      replicator.raise_outbound_limit(handle, 2 * value);
      changes_.push_back({replicator.get_required_round(), sa_id, value});
    }
    record_commits();
  }

  void record_commits() {
    const LedgerRound committed_round = owner.get_replicator().get_committed_round();
    for (; !changes_.empty() && changes_.front().round <= committed_round; changes_.pop_front()) {
      committed_values_[changes_.front().sa_id] = changes_.front().value;
    }
  }

  void propose_set(std::size_t member_count) {
    if (is_failed_) return;
    target_indices_ = draw_indices(member_count);
    plan_ = make_plan(make_set(sets.size() + 1, target_indices_));
  }

  void send_control_messages() {
    deliver_later([this, plan = plan_] { owner.modify_replicator().set_witness_plan(plan); });
  }

  std::mt19937_64 engine_;
  std::size_t loss_percent_;
  std::uint64_t last_value_ = 0;
  std::deque<Change> changes_;
  std::array<SaId, 300> sa_ids_{};
  std::map<SaId, std::uint64_t> committed_values_;
  std::map<SaId, std::uint64_t> final_values_;  // Committed before the entry was deleted.

  bool is_failed_ = false;
  proto::WitnessPlan plan_;
  Indices target_indices_;
};

TEST(LedgerPropertyTest, SealedLedgerCoversEveryCommittedValue) {
  constexpr std::uint64_t seed_count = 100;
  std::size_t checked_count = 0;
  for (std::uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomRun run(seed);
    run.run_steps(run.draw_below(seed % 4 == 0 ? 800 : 200));
    checked_count += run.seal_and_check_recovery(/*has_rivals=*/true);
  }
  EXPECT_GT(checked_count, 50 * seed_count);
}

TEST(LedgerPropertyTest, SoleClaimantRecoversEveryLedger) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomRun run(seed);
    run.run_steps(run.draw_below(seed % 4 == 0 ? 800 : 200));
    run.seal_and_check_recovery(/*has_rivals=*/false);
  }
}

TEST(LedgerPropertyTest, ConvergesWithoutLeakedEntriesOnceFaultsStop) {
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    RandomRun run(seed);
    run.run_steps(run.draw_below(600));
    run.stop_faults_and_check_convergence();
  }
}

}  // namespace
}  // namespace ipsecgw
