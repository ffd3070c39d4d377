#include "control_plane/store_admin/start_plan.h"

#include <gmock/gmock.h>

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

MemberObservation make_member(LogPosition position, bool is_disk_full = false) {
  return {
      .presence = MemberPresence::standby, .log_position = position, .is_disk_full = is_disk_full};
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

}  // namespace
}  // namespace ipsecgw
