#include "data_plane/transfer/session_replica.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

proto::SaSet make_named_set(std::uint64_t version, std::uint64_t record_id,
                            std::uint64_t parent_record_id = 0) {
  proto::SaSet sa_set;
  sa_set.set_version(version);
  sa_set.set_record_id(record_id);
  sa_set.set_parent_record_id(parent_record_id);
  sa_set.set_encrypted_record(std::to_string(record_id));
  return sa_set;
}

std::vector<std::uint64_t> list_record_ids(const proto::AcquireCommand& command) {
  std::vector<std::uint64_t> record_ids{command.sa_set().record_id()};
  for (const auto& sa_set : command.proposed_sa_sets()) record_ids.push_back(sa_set.record_id());
  return record_ids;
}

TEST(SessionReplicaTest, SelectsTheNewestCandidateWithoutAName) {
  SessionReplica replica;
  EXPECT_TRUE(replica.add_candidate(make_named_set(2, 20)));
  EXPECT_FALSE(replica.add_candidate(make_named_set(3, 10)));
  EXPECT_FALSE(replica.add_candidate(make_named_set(1, 30)));

  EXPECT_EQ(replica.select_record(0).value().record_id(), 10);
  EXPECT_EQ(replica.find_encrypted_record(20), "");
}

TEST(SessionReplicaTest, NextTenureGetsTheChildSasThatAnotherLineageOmitted) {
  SessionReplica replica;
  ASSERT_TRUE(replica.add_candidate(make_named_set(1, 10)));
  ASSERT_FALSE(replica.select_record(0));
  proto::SaSet complete_set = make_named_set(1, 10);
  complete_set.add_child_sas();

  replica.start_tenure();

  EXPECT_TRUE(replica.add_candidate(complete_set));
  EXPECT_FALSE(replica.add_candidate(make_named_set(1, 10)));
}

TEST(SessionReplicaTest, UnfinishedCommitExcludesAnotherAndIsACandidateOfTheNextTenure) {
  SessionReplica replica;
  ASSERT_TRUE(replica.add_candidate(make_named_set(1, 10)));
  ASSERT_FALSE(replica.select_record(10));
  ASSERT_TRUE(replica.accept_proposal(make_named_set(2, 20, 10)));
  EXPECT_FALSE(replica.accept_proposal(make_named_set(3, 30, 10)));
  EXPECT_EQ(replica.find_encrypted_record(10), "10");
  EXPECT_EQ(replica.find_encrypted_record(20), "20");

  replica.start_tenure();

  EXPECT_EQ(replica.select_record(20).value().record_id(), 20);
}

TEST(SessionReplicaTest, StandbyCopyKeepsProposalsUntilACommittedRecordSupersedesThem) {
  proto::AcquireCommand held;
  *held.mutable_sa_set() = make_named_set(2, 20);
  *held.add_proposed_sa_sets() = make_named_set(3, 30);
  proto::AcquireCommand late;
  *late.mutable_sa_set() = make_named_set(1, 10);
  *late.add_proposed_sa_sets() = make_named_set(2, 21);
  *late.add_proposed_sa_sets() = make_named_set(3, 31);
  proto::AcquireCommand next;
  *next.mutable_sa_set() = make_named_set(3, 30);

  merge_sa_sets(held, late);
  merge_sa_sets(late, next);

  EXPECT_THAT(list_record_ids(late), ::testing::ElementsAre(20, 31, 30));
  EXPECT_THAT(list_record_ids(next), ::testing::ElementsAre(30));
}

}  // namespace
}  // namespace ipsecgw
