#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "shared/ledger/quorum.h"
#include "shared/ledger/testing/ledger_pool.h"

namespace ipsecgw {
namespace {

class LedgerReplicatorTest : public testing::Test, public LedgerPool {
 protected:
  void set_witnesses(const proto::WitnessSet& target) {
    owner.modify_replicator().set_witness_plan(make_plan(target));
  }

  // Raises the marks of the SAs 1 to sa_count.
  void raise_marks(std::uint64_t mark, SaId sa_count = 1) {
    LedgerReplicator& replicator = owner.modify_replicator();
    for (SaId sa_id = 1; sa_id <= sa_count; ++sa_id) {
      replicator.raise_inbound_mark(replicator.open_sa_entry(test_tenure, sa_id), mark, {});
    }
  }

  void set_paused(const Indices& indices, bool is_paused) {
    for (const std::size_t index : indices) witnesses[index]->set_paused(is_paused);
  }

  bool wait_until_settled(std::uint64_t generation) {
    return loop.run_until(
        [&] { return owner.get_replicator().get_settled_generation() == generation; }, 1s);
  }
};

TEST(QuorumTest, WriteAndSealQuorumsIntersect) {
  for (std::size_t count = 0; count <= max_witness_count; ++count) {
    EXPECT_GT(get_write_quorum(count) + get_seal_quorum(count), count);
  }
}

TEST_F(LedgerReplicatorTest, CommitsNothingWithoutASet) {
  raise_marks(1);
  EXPECT_FALSE(wait_for_commit(1s));
  set_witnesses(make_set(1, {0, 1, 2}));
  ASSERT_TRUE(wait_until_settled(1));
  EXPECT_TRUE(owner.get_replicator().has_quorum()) << "a joining owner must answer probes";
  EXPECT_EQ(seal_witnesses({0, 1}).at(1).inbound_mark, 1);
}

TEST_F(LedgerReplicatorTest, CommitsInOneRoundTripWithOneDeadWitness) {
  set_witnesses(make_set(1, {0, 1, 2}));
  set_paused({1}, true);
  loop.run_for(1s);
  raise_marks(1);
  EXPECT_TRUE(wait_for_commit(100us));
  EXPECT_TRUE(owner.get_replicator().has_quorum());
  EXPECT_THAT(owner.get_replicator().get_silent_witnesses(),
              testing::ElementsAre(witnesses[1]->get_address().incarnation));
  loop.run_for(1s);
  EXPECT_EQ(owner.get_counters().resent_datagrams.get_value(), 0);
}

TEST_F(LedgerReplicatorTest, StallsWithoutQuorumAndIsNotReportedByRemainingWitness) {
  set_witnesses(make_set(1, {0, 1, 2}));
  set_paused({1, 2}, true);
  raise_marks(1, 5000);
  EXPECT_FALSE(wait_for_commit(2s));
  EXPECT_FALSE(owner.get_replicator().has_quorum());
  EXPECT_THAT(witnesses[0]->get_witness().get_silent_owners(), testing::IsEmpty());

  set_paused({2}, false);
  EXPECT_TRUE(wait_for_commit(100ms));
  EXPECT_EQ(seal_witnesses({0, 2}).size(), 5000);
}

TEST_F(LedgerReplicatorTest, SmallSetsUseTheirOwnWriteQuorums) {
  set_paused({0}, true);
  set_witnesses(make_set(1, {0, 1}));
  raise_marks(1);
  EXPECT_TRUE(wait_for_commit(1ms));

  set_paused({0}, false);
  set_witnesses(make_set(2, {0}));
  ASSERT_TRUE(wait_until_settled(2));
  set_paused({0}, true);
  raise_marks(2);
  EXPECT_FALSE(wait_for_commit(1s));

  set_paused({0}, false);
  ASSERT_TRUE(wait_for_commit(100ms));
  set_witnesses(make_set(3, {}));
  ASSERT_TRUE(wait_until_settled(3));
  set_witnesses(make_set(3, {}));
  set_paused({0}, true);
  raise_marks(3, 5000);
  EXPECT_TRUE(wait_for_commit(1ms));
}

TEST_F(LedgerReplicatorTest, TieBreakerGetsFewRoundsUntilTheOtherWitnessFails) {
  proto::WitnessSet set = make_set(1, {0, 1});
  set.mutable_witnesses(1)->set_is_tie_breaker(true);
  set_witnesses(set);
  for (std::uint64_t mark = 1; mark <= 1000; ++mark) {
    raise_marks(mark);
    loop.run_for(1ms);
  }
  EXPECT_LT(owner.get_counters().sent_datagrams.get_value(), 1050);
  EXPECT_THAT(owner.get_replicator().get_silent_witnesses(), testing::IsEmpty());

  set_paused({0}, true);
  raise_marks(1001);
  EXPECT_TRUE(wait_for_commit(3ms));
  loop.run_for(200ms);
  raise_marks(1002);
  EXPECT_TRUE(wait_for_commit(100us));
  EXPECT_EQ(seal_witnesses({0, 1}).at(1).inbound_mark, 1002);
}

TEST_F(LedgerReplicatorTest, CapsRoundRateUnlessExpedited) {
  set_witnesses(make_set(1, {0, 1, 2}));
  for (std::uint64_t mark = 1; mark <= 1000; ++mark) {
    raise_marks(mark, 30);
    loop.run_for(10us);
  }
  EXPECT_EQ(owner.get_counters().rounds.get_value(), 21);
  EXPECT_EQ(owner.get_counters().sent_datagrams.get_value(), 21 * 3);

  raise_marks(1001);
  owner.modify_replicator().expedite_round();
  EXPECT_TRUE(wait_for_commit(100us));
}

TEST_F(LedgerReplicatorTest, SendsFewerRoundsWhileInputIsBacklogged) {
  set_witnesses(make_set(1, {0, 1, 2}));
  std::uint64_t mark = 0;
  const auto count_rounds = [&](Duration input_delay) {
    owner.modify_replicator().set_input_delay(input_delay);
    const std::uint64_t initial_count = owner.get_counters().rounds.get_value();
    for (int count = 0; count < 200; ++count) {
      raise_marks(++mark);
      loop.run_for(100us);
    }
    return owner.get_counters().rounds.get_value() - initial_count;
  };
  EXPECT_THAT(count_rounds(1s), testing::AllOf(testing::Ge(10), testing::Le(11)));
  EXPECT_GE(count_rounds(100us), 36);
}

TEST_F(LedgerReplicatorTest, PipelinesRoundsAndAdaptsToLongRoundTrip) {
  network.set_delivery_policy([](const auto&) { return std::vector<Duration>{5ms}; });
  set_witnesses(make_set(1, {0, 1, 2}));
  std::uint64_t initial_resend_count = 0;
  for (std::uint64_t mark = 1; mark <= 1000; ++mark) {
    raise_marks(mark);
    loop.run_for(1ms);
    if (mark == 100) initial_resend_count = owner.get_counters().resent_datagrams.get_value();
  }
  EXPECT_GE(owner.get_replicator().get_committed_round(), 990);
  EXPECT_EQ(owner.get_counters().resent_datagrams.get_value(), initial_resend_count);
}

TEST_F(LedgerReplicatorTest, PeerChangesOnlyWithHigherMark) {
  const Endpoint expected_peer = Endpoint::parse("[2001:db8::7]:4500").value();
  set_witnesses(make_set(1, {0, 1, 2}));
  LedgerReplicator& replicator = owner.modify_replicator();
  const SaEntryHandle handle = replicator.open_sa_entry(test_tenure, 7);
  replicator.raise_inbound_mark(handle, 10, expected_peer);
  replicator.raise_inbound_mark(handle, 10, Endpoint::parse("192.0.2.9:1").value());
  replicator.raise_outbound_limit(handle, 1ULL << 40U);
  replicator.raise_outbound_limit(handle, 5);
  ASSERT_TRUE(wait_for_commit(1ms));

  const LedgerRecord entry = seal_witnesses({0, 2}).at(7);
  EXPECT_EQ(entry.inbound_mark, 10);
  EXPECT_EQ(entry.outbound_limit, 1ULL << 40U);
  EXPECT_EQ(entry.peer, expected_peer);
}

TEST_F(LedgerReplicatorTest, CommitsNothingAfterSealQuorum) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1);
  ASSERT_TRUE(wait_for_commit(1ms));
  seal_witnesses({0, 1});
  raise_marks(2);
  EXPECT_FALSE(wait_for_commit(1s));
  EXPECT_TRUE(owner.get_replicator().is_sealed());
}

TEST_F(LedgerReplicatorTest, ClaimOmitsADeletedEntryOfWhichOneWitnessHasAnOutdatedValue) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1, 2);
  ASSERT_TRUE(wait_for_commit(1ms));
  set_paused({2}, true);
  raise_marks(9, 2);
  ASSERT_TRUE(wait_for_commit(1ms));
  owner.modify_replicator().delete_entry({test_tenure, 1});
  loop.run_for(ReplicatorOptions().checkpoint_delay + 1s);

  const auto entries = seal_witnesses({0, 2});
  ASSERT_THAT(entries, testing::ElementsAre(testing::Key(2)));
  EXPECT_EQ(entries.at(2).inbound_mark, 9);
}

TEST_F(LedgerReplicatorTest, EveryClaimantLearnsTheFirstThatGotASealQuorum) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1);
  ASSERT_TRUE(wait_for_commit(1ms));
  EXPECT_FALSE(claim_tenure({0}, /*claimant=*/10).has_value());
  EXPECT_FALSE(claim_tenure({0, 1}, /*claimant=*/20).has_value());
  EXPECT_EQ(claim_tenure({1, 2}, /*claimant=*/20).value().successor, 20);
  EXPECT_EQ(claim_tenure({0, 1, 2}, /*claimant=*/10).value().successor, 20);
}

TEST_F(LedgerReplicatorTest, ThreeClaimantsWithOneVoteEachAgreeOnceTheyHearEveryWitness) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1);
  ASSERT_TRUE(wait_for_commit(1ms));
  for (const std::size_t index : {0, 1, 2}) {
    EXPECT_FALSE(claim_tenure({index}, /*claimant=*/10 + index).has_value());
  }
  EXPECT_FALSE(claim_tenure({0, 1}, /*claimant=*/10).has_value());
  for (const TenureId claimant : {10, 11, 12, 13}) {
    EXPECT_EQ(claim_tenure({0, 1, 2}, claimant).value().successor, 10);
  }
}

TEST_F(LedgerReplicatorTest, TwoClaimantsThatSplitASetOfTwoAgree) {
  set_witnesses(make_set(1, {0, 1}));
  raise_marks(1);
  loop.run_for(1ms);
  EXPECT_FALSE(claim_tenure({1}, /*claimant=*/11).has_value());
  EXPECT_FALSE(claim_tenure({0}, /*claimant=*/10).has_value());
  for (const TenureId claimant : {10, 11}) {
    EXPECT_EQ(claim_tenure({0, 1}, claimant).value().successor, 10);
  }
}

TEST_F(LedgerReplicatorTest, SuccessorThatTheOwnerHasCommittedToOneOfTwoWitnessesWinsASplit) {
  set_witnesses(make_set(1, {0, 1}));
  ASSERT_TRUE(wait_until_settled(1));
  set_paused({0}, true);
  LedgerReplicator& replicator = owner.modify_replicator();
  replicator.name_successor(replicator.open_tenure_entry(test_tenure), 30);
  ASSERT_TRUE(wait_for_commit(1ms));
  EXPECT_EQ(claim_tenure({0, 1}, /*claimant=*/10).value().successor, 30);
}

TEST_F(LedgerReplicatorTest, ClaimDoesNotReplaceTheSuccessorThatTheOwnerHasNamed) {
  set_witnesses(make_set(1, {0, 1, 2}));
  LedgerReplicator& replicator = owner.modify_replicator();
  replicator.name_successor(replicator.open_tenure_entry(test_tenure), 30);
  ASSERT_TRUE(wait_for_commit(1ms));
  EXPECT_EQ(claim_tenure({0, 1}, /*claimant=*/10).value().successor, 30);
}

TEST_F(LedgerReplicatorTest, ClaimantFindsTheLatestSetThroughRetiredWitnesses) {
  for (std::size_t index = 0; index < 3; ++index) {
    set_witnesses(make_set(index + 1, {2 * index, 2 * index + 1}));
    ASSERT_TRUE(wait_until_settled(index + 1));
    raise_marks(index + 1);
    ASSERT_TRUE(wait_for_commit(1ms));
  }
  loop.run_for(1s);
  for (const std::size_t index : {0, 1, 2, 3}) {
    EXPECT_EQ(witnesses[index]->get_witness().get_entry_count(), 0);
    EXPECT_THAT(witnesses[index]->get_witness().get_silent_owners(), testing::IsEmpty());
  }
  set_paused({0, 3}, true);

  EXPECT_EQ(search_and_claim_tenure(sets.front()).value().entries.at(1).inbound_mark, 3);
}

TEST_F(LedgerReplicatorTest, RepeatsALostRetirementWhenTheWitnessReturns) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1);
  ASSERT_TRUE(wait_for_commit(1ms));
  set_paused({0}, true);
  set_witnesses(make_set(2, {1, 2, 3}));
  ASSERT_TRUE(wait_until_settled(2));
  loop.run_for(1s);
  ASSERT_EQ(witnesses[0]->get_witness().get_entry_count(), 1);

  set_paused({0}, false);
  loop.run_for(1s);

  EXPECT_EQ(witnesses[0]->get_witness().get_entry_count(), 0);
  EXPECT_THAT(witnesses[0]->get_witness().get_silent_owners(), testing::IsEmpty());
}

TEST_F(LedgerReplicatorTest, DeadProposedSetStallsNothing) {
  set_paused({3}, true);
  set_witnesses(make_set(1, {0, 1, 2}));
  set_witnesses(make_set(2, {3, 4, 5}));
  EXPECT_FALSE(wait_until_settled(2));
  raise_marks(1);
  EXPECT_TRUE(wait_for_commit(1ms));
}

TEST_F(LedgerReplicatorTest, CopiesALargeLedgerAndRetiresTheOldSet) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1, 10'000);
  ASSERT_TRUE(wait_for_commit(20ms));
  set_witnesses(make_set(2, {3, 4, 5}));
  ASSERT_TRUE(wait_until_settled(2));
  set_paused({0, 1, 2}, true);
  raise_marks(2, 5000);
  ASSERT_TRUE(wait_for_commit(20ms));

  EXPECT_FALSE(claim_tenure({0, 1, 2}).has_value());
  const auto entries = seal_witnesses({3, 5});
  EXPECT_EQ(entries.size(), 10'000);
  EXPECT_EQ(entries.at(5000).inbound_mark, 2);
}

TEST_F(LedgerReplicatorTest, ClaimDuringTheCopyNeedsBothSets) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1, 10'000);
  ASSERT_TRUE(wait_for_commit(20ms));
  set_witnesses(make_set(2, {3, 4, 5}));
  ASSERT_TRUE(
      loop.run_until([&] { return witnesses[5]->get_witness().get_entry_count() > 0; }, 1s));

  EXPECT_FALSE(claim_tenure({3, 4, 5}).has_value());
  EXPECT_FALSE(claim_tenure({0, 1, 2}).has_value());
  EXPECT_EQ(seal_witnesses({0, 1, 3, 4}).size(), 10'000);
}

TEST_F(LedgerReplicatorTest, KnownIssueTwoClaimantsDuringTheCopyGetNoCounters) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1, 10'000);
  ASSERT_TRUE(wait_for_commit(20ms));
  set_witnesses(make_set(2, {3, 4, 5}));
  ASSERT_TRUE(
      loop.run_until([&] { return witnesses[5]->get_witness().get_entry_count() > 0; }, 1s));
  ASSERT_FALSE(claim_tenure({0, 1, 2}, /*claimant=*/10).has_value());

  const bool has_result = claim_tenure({0, 1, 2, 3, 4, 5}, /*claimant=*/11).has_value() ||
                          claim_tenure({0, 1, 2, 3, 4, 5}, /*claimant=*/10).has_value();

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_result), "has_result");
}

TEST_F(LedgerReplicatorTest, GivesUpItsCountersOnceASetThatItCannotRetireIsEvicted) {
  set_witnesses(make_set(1, {0, 1, 2}));
  raise_marks(1);
  ASSERT_TRUE(wait_for_commit(1ms));
  set_paused({0, 1}, true);
  raise_marks(2);
  proto::WitnessPlan plan = make_plan(make_set(2, {3, 4, 5}));
  for (const std::size_t index : {0, 1}) {
    EXPECT_FALSE(owner.get_replicator().is_sealed());
    plan.set_version(plan.version() + 1);
    *plan.add_evicted_witnesses() = to_proto(witnesses[index]->get_address().incarnation);
    owner.modify_replicator().set_witness_plan(plan);
    EXPECT_FALSE(wait_for_commit(1s));
  }
  EXPECT_TRUE(owner.get_replicator().is_sealed());
  EXPECT_FALSE(claim_tenure({3, 4, 5}).has_value());
}

TEST_F(LedgerReplicatorTest, UnusedLedgerLeavesADeadSet) {
  set_witnesses(make_set(1, {0, 1, 2}));
  set_paused({0, 1, 2}, true);
  set_witnesses(make_set(2, {3, 4, 5}));
  loop.run_for(1s);
  raise_marks(1);
  EXPECT_TRUE(wait_for_commit(1ms));
  EXPECT_EQ(seal_witnesses({3, 4}).size(), 1);
}

}  // namespace
}  // namespace ipsecgw
