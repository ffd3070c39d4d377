#include "control_plane/store_admin/start_plan.h"

#include <gmock/gmock.h>

#include "control_plane/store_admin/raft_log.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using Members = std::vector<MemberObservation>;
using enum StartAction;

const MemberObservation absent_member;
const MemberObservation lost_member{.presence = MemberPresence::lost};
const MemberObservation running_member{.presence = MemberPresence::running};
const MemberObservation empty_member{.presence = MemberPresence::standby};
const MemberObservation bootstrapping_member{.presence = MemberPresence::standby,
                                             .is_bootstrapping = true};

// Its membership is unknown, and so matches any.
MemberObservation make_member(LogPosition position, bool is_disk_full = false) {
  MemberObservation member{.presence = MemberPresence::standby, .is_disk_full = is_disk_full};
  member.disk.set_log_term(position.term);
  member.disk.set_log_index(position.index);
  return member;
}

MemberObservation make_voter(std::uint64_t member_id, LogPosition position,
                             const std::vector<std::uint64_t>& voters = {1, 2, 3},
                             std::uint64_t cluster_id = 100) {
  MemberObservation member = make_member(position);
  member.disk.set_cluster_id(cluster_id);
  member.disk.set_member_id(member_id);
  member.disk.set_commit_index(position.index);
  member.disk.mutable_committed_voters()->Add(voters.begin(), voters.end());
  *member.disk.mutable_latest_voters() = member.disk.committed_voters();
  return member;
}

// Returns the action of each member that is in standby.
std::vector<StartAction> plan_actions(Members members) {
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index].name = std::to_string(index);
  }
  std::vector<StartAction> actions;
  for (const MemberObservation& local : members) {
    if (local.presence != MemberPresence::standby) continue;
    Members others = members;
    std::erase_if(others, [&](const auto& member) { return member.name == local.name; });
    actions.push_back(plan_start(local, others).action);
  }
  return actions;
}

TEST(StartPlanTest, StartsBareMajorityWithNewestLogs) {
  EXPECT_THAT(plan_actions({make_member({2, 90}), make_member({3, 50}), make_member({3, 40})}),
              ElementsAre(StartAction::wait, start, start));
  EXPECT_THAT(plan_actions(Members(5, make_member({1, 1}))),
              ElementsAre(start, start, start, StartAction::wait, StartAction::wait));
  EXPECT_THAT(plan_actions({make_member({2, 10}), running_member, make_member({2, 11})}),
              ElementsAre(StartAction::wait, start));
  EXPECT_THAT(plan_actions({make_member({2, 10}), running_member, running_member}),
              ElementsAre(StartAction::wait));
}

MemberObservation make_running_voter(std::uint64_t member_id, LogPosition position) {
  MemberObservation member = make_voter(member_id, position);
  member.presence = MemberPresence::running;
  return member;
}

bool may_start_further(const MemberObservation& local, const Members& others) {
  return plan_further_start(local, others).value_or(StartPlan()).action == start;
}

TEST(StartPlanTest, FurtherMemberStartsOnlyIfEveryMajorityHasTheNewestLog) {
  for (const std::uint64_t first : {10, 11}) {
    for (const std::uint64_t second : {10, 11}) {
      for (const std::uint64_t third : {10, 11}) {
        EXPECT_EQ(may_start_further(make_voter(1, {2, first}), {make_running_voter(2, {2, second}),
                                                                make_running_voter(3, {2, third})}),
                  first + second + third != 31);
      }
    }
  }
}

TEST(StartPlanTest, FurtherMemberNeedsAnIntactDiskAndTheSameHistory) {
  const MemberObservation local = make_voter(1, {2, 10});
  const MemberObservation second = make_running_voter(2, {2, 10});
  const MemberObservation third = make_running_voter(3, {2, 10});
  MemberObservation damaged = local;
  damaged.disk.set_damaged_record_count(1);
  MemberObservation repaired = third;
  repaired.disk.mutable_generation()->set_number(1);
  MemberObservation reconfigured = third;
  reconfigured.disk.add_latest_voters(4);

  EXPECT_FALSE(may_start_further(damaged, {second, third}));
  EXPECT_FALSE(may_start_further(make_voter(9, {2, 10}, {2, 3, 9}), {second, third}));
  for (const MemberObservation& other :
       {running_member, absent_member, lost_member, empty_member, repaired, reconfigured}) {
    EXPECT_FALSE(may_start_further(local, {second, other}));
  }
}

TEST(StartPlanTest, WaitsForAbsentMemberUnlessItIsLost) {
  EXPECT_THAT(plan_actions({make_member({2, 10}), running_member, absent_member}),
              ElementsAre(StartAction::wait));
  EXPECT_THAT(plan_actions({make_member({2, 10}), running_member, lost_member}),
              ElementsAre(start));
}

TEST(StartPlanTest, EmptyMajorityNeverOutvotesSurvivor) {
  EXPECT_THAT(plan_actions({empty_member, empty_member, absent_member}),
              ElementsAre(StartAction::wait, StartAction::wait));
  EXPECT_THAT(plan_actions({empty_member, empty_member, make_member({2, 10})}),
              ElementsAre(wait_for_operator, wait_for_operator, wait_for_operator));
  EXPECT_THAT(plan_actions({empty_member, empty_member, running_member}),
              ElementsAre(wait_for_operator, wait_for_operator));
  EXPECT_THAT(plan_actions({lost_member, lost_member, make_member({2, 10})}),
              ElementsAre(start_alone));
}

TEST(StartPlanTest, BootstrapsOnceEveryMemberHasSeenEveryDiskEmpty) {
  EXPECT_THAT(plan_actions({bootstrapping_member, bootstrapping_member, empty_member}),
              ElementsAre(announce_bootstrap, announce_bootstrap, announce_bootstrap));
  EXPECT_THAT(plan_actions({bootstrapping_member, bootstrapping_member, running_member}),
              ElementsAre(start, start));
}

TEST(StartPlanTest, AbandonsBootstrapBeforeMembersWithDataStart) {
  EXPECT_THAT(plan_actions({bootstrapping_member, make_member({2, 10}), make_member({2, 10})}),
              ElementsAre(StartAction::wait, StartAction::wait, StartAction::wait));
}

TEST(StartPlanTest, SkipsFullDiskUnlessItAloneHasNewestLog) {
  const MemberObservation full_member = make_member({2, 10}, /*is_disk_full=*/true);
  EXPECT_THAT(plan_actions({full_member, make_member({2, 10}), make_member({2, 9})}),
              ElementsAre(StartAction::wait, start, start));
  EXPECT_THAT(plan_actions({full_member, make_member({2, 9}), make_member({2, 9})}),
              ElementsAre(wait_for_operator, wait_for_operator, wait_for_operator));
}

TEST(StartPlanTest, RepairedStoreOutranksNewerLogsOfClusterThatItReplaced) {
  MemberObservation repaired_member = make_voter(7, {2, 5}, {7}, /*cluster_id=*/200);
  Members members{make_voter(1, {9, 90}), make_voter(2, {9, 90}), repaired_member};
  EXPECT_THAT(plan_actions(members), testing::Each(wait_for_operator));
  members[2].disk.mutable_generation()->set_store_id(100);
  members[2].disk.mutable_generation()->set_number(1);
  EXPECT_THAT(plan_actions(members), ElementsAre(StartAction::wait, StartAction::wait, start));
}

TEST(StartPlanTest, RepairedMajorityOutranksNewerLogOfLostMember) {
  Members members{make_voter(1, {9, 90}), make_voter(2, {3, 40}), make_voter(3, {3, 40})};
  for (MemberObservation& member : members) member.disk.mutable_generation()->set_store_id(100);
  EXPECT_THAT(plan_actions(members), ElementsAre(start, start, StartAction::wait));
  for (const int index : {1, 2}) members[index].disk.mutable_generation()->set_number(1);
  EXPECT_THAT(plan_actions(members), ElementsAre(StartAction::wait, start, start));
}

TEST(StartPlanTest, OperatorChoosesBetweenUnrelatedClusters) {
  Members members{make_voter(1, {9, 90}, {1, 2, 3}, /*cluster_id=*/200), make_voter(2, {2, 5}),
                  make_voter(3, {2, 5})};
  EXPECT_THAT(plan_actions(members), testing::Each(wait_for_operator));
  members[0].presence = MemberPresence::lost;
  EXPECT_THAT(plan_actions(members), ElementsAre(start, start));
}

TEST(StartPlanTest, ForcedLogOfInterruptedRepairDoesNotStart) {
  MemberObservation forced_member = make_voter(1, {3, 12}, {1});
  forced_member.disk.set_is_forced(true);
  EXPECT_THAT(plan_actions({forced_member, make_voter(2, {2, 11}), make_voter(3, {2, 11})}),
              ElementsAre(StartAction::wait, start, start));
  EXPECT_THAT(plan_actions({forced_member, lost_member, lost_member}), ElementsAre(start_alone));
}

TEST(StartPlanTest, DamagedDiskStartsOnlyIfMajorityNeedsItsRecords) {
  Members members{make_voter(1, {2, 10}), make_voter(2, {2, 10}), make_voter(3, {2, 10})};
  members[0].disk.set_damaged_record_count(1);
  EXPECT_THAT(plan_actions(members), ElementsAre(StartAction::wait, start, start));
  EXPECT_THAT(plan_actions({members[0], members[1], lost_member}), ElementsAre(start, start));
  members[0].disk.set_damage("truncated");
  EXPECT_THAT(plan_actions({members[0], members[1], lost_member}),
              testing::Each(wait_for_operator));
}

TEST(StartPlanTest, OutvotedDiskAnnouncesThatBeforeOthersStart) {
  Members members{make_voter(1, {2, 10}), make_voter(2, {2, 10}), make_voter(3, {2, 10})};
  for (MemberObservation& member : members) {
    (*member.disk.mutable_state_hashes())[8] = member.disk.member_id() == 1 ? 5 : 6;
  }
  EXPECT_THAT(plan_actions(members),
              ElementsAre(announce_damage, StartAction::wait, StartAction::wait));
  members[0].disk.set_is_suspect(true);
  EXPECT_THAT(plan_actions(members), ElementsAre(StartAction::wait, start, start));
  members[1] = running_member;
  EXPECT_THAT(plan_actions(members), ElementsAre(StartAction::wait, start));
}

TEST(StartPlanTest, QuorumComesFromLogAndNotFromConfiguration) {
  EXPECT_THAT(plan_actions({make_voter(1, {2, 10}, {1, 2, 3, 4}), running_member, running_member}),
              ElementsAre(start));
  EXPECT_THAT(plan_actions({make_voter(1, {2, 10}), make_voter(2, {2, 10}), make_voter(3, {2, 10}),
                            empty_member}),
              ElementsAre(start, start, StartAction::wait, StartAction::wait));
}

TEST(StartPlanTest, DiskOfReplacedMemberIdHasNoVote) {
  EXPECT_THAT(plan_actions({make_voter(1, {2, 20}, {1, 3, 4}), make_voter(2, {2, 15}),
                            make_voter(3, {2, 10})}),
              ElementsAre(start, StartAction::wait, start));
}

}  // namespace
}  // namespace ipsecgw
