#include "data_plane/steering/failure_poller.h"

#include <gmock/gmock.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Node 0 is the suspect, and nodes 1 to 3 are its witnesses.
class FailurePollerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t node_count = 7;
  static constexpr LivenessTimings timings{300ms};

  FailurePollerTest() {
    for (std::uint64_t index = 0; index < node_count; ++index) poller_.add_node(make_owner(index));
    witness_set_.set_generation(1);
    for (const std::uint64_t index : {1, 2, 3}) {
      *witness_set_.add_witnesses()->mutable_incarnation() = to_proto(IncarnationId{2, index});
    }
    poller_.set_silent(make_owner(0), true);
  }

  static OwnerId make_owner(std::uint64_t index) { return {1, index}; }

  void answer_poll(std::uint64_t index, const proto::FailurePoll& poll) {
    proto::FailureReport report;
    report.set_poll_number(poll.number());
    *report.mutable_witness() = to_proto(IncarnationId{2, index});
    if (index >= 1 && index <= 3) {
      proto::WitnessVote& vote = *report.add_votes();
      *vote.mutable_owner() = to_proto(make_owner(0));
      vote.set_is_silent(!hearing_witnesses_.contains(index));
      *vote.add_witness_sets() = witness_set_;
    }
    for (const proto::FailedOwner& failure : poll.failed_owners()) {
      *report.add_confirmed_owners() = failure.owner();
      informed_nodes_.insert(index);
    }
    poller_.handle_report(make_owner(index), report, time_);
    for (std::uint64_t relayed = 0; index == 1 && relayed < answering_tie_breaker_count_;
         ++relayed) {
      *report.mutable_witness() = to_proto(IncarnationId{3, relayed});
      report.set_tie_breaker_count(3);
      if (relayed > 0) report.clear_votes();
      poller_.handle_report(make_owner(index), report, time_);
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
      for (const auto& [owner, poll] : poller_.take_due_polls(time_)) {
        ++poll_count_;
        if (!unreachable_nodes_.contains(owner.low)) answer_poll(owner.low, poll);
      }
      for (const OwnerId& owner : poller_.take_failed_owners()) {
        failed_owners_.push_back(owner);
        poller_.remove_node(owner);
      }
    }
  }

  FailurePoller poller_{timings};
  TimePoint time_{1h};
  proto::WitnessSet witness_set_;
  std::set<std::uint64_t> unreachable_nodes_{0};
  std::set<std::uint64_t> hearing_witnesses_;
  std::set<std::uint64_t> informed_nodes_;
  std::vector<OwnerId> failed_owners_;
  std::uint64_t answering_tie_breaker_count_ = 0;
  int poll_count_ = 0;
};

TEST_F(FailurePollerTest, FailsADeadOwnerInTheSecondPoll) {
  run_for(timings.heartbeat_interval);
  EXPECT_THAT(failed_owners_, IsEmpty());

  run_for(5ms);

  EXPECT_THAT(failed_owners_, ElementsAre(make_owner(0)));
  EXPECT_THAT(informed_nodes_, ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(FailurePollerTest, RepeatsTheFailureUntilEachNodeHasConfirmedIt) {
  unreachable_nodes_ = {0, 3};
  run_for(1s);
  EXPECT_THAT(informed_nodes_, ElementsAre(1, 2, 4, 5, 6));

  unreachable_nodes_ = {0};
  run_for(1s);

  EXPECT_THAT(informed_nodes_, ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_EQ(poller_.get_deadline(), TimePoint::max());
}

TEST_F(FailurePollerTest, NeedsMostNodes) {
  unreachable_nodes_ = {0, 4, 5, 6};
  run_for(10s);
  EXPECT_THAT(failed_owners_, IsEmpty());
}

// Node 1 and the first of three tie-breakers are the witnesses, and most nodes are unreachable.
TEST_F(FailurePollerTest, TakesMostTieBreakersInPlaceOfMostNodes) {
  witness_set_.mutable_witnesses()->DeleteSubrange(2, 1);
  *witness_set_.mutable_witnesses(1)->mutable_incarnation() = to_proto(IncarnationId{3, 0});
  witness_set_.mutable_witnesses(1)->set_is_tie_breaker(true);
  unreachable_nodes_ = {0, 2, 3, 4, 5};
  answering_tie_breaker_count_ = 1;
  run_for(2s);
  EXPECT_THAT(failed_owners_, IsEmpty());

  answering_tie_breaker_count_ = 2;
  run_for(2s);

  EXPECT_THAT(failed_owners_, ElementsAre(make_owner(0)));
}

TEST_F(FailurePollerTest, NeedsASealQuorum) {
  unreachable_nodes_ = {0, 1, 2};
  run_for(10s);
  EXPECT_THAT(failed_owners_, IsEmpty());
}

TEST_F(FailurePollerTest, SparesAnOwnerThatAnswers) {
  unreachable_nodes_ = {};
  run_for(10s);
  EXPECT_THAT(failed_owners_, IsEmpty());
}

TEST_F(FailurePollerTest, SparesAnOwnerUntilTheWitnessThatHearsItFails) {
  hearing_witnesses_ = {3};
  run_for(10s);
  EXPECT_THAT(failed_owners_, IsEmpty());

  unreachable_nodes_ = {0, 3};
  run_for(3s);

  EXPECT_THAT(failed_owners_, ElementsAre(make_owner(0)));
}

TEST_F(FailurePollerTest, WaitsLongerAfterItWasCutOff) {
  unreachable_nodes_ = {0, 1, 2, 3, 4, 5, 6};
  run_for(2s);

  unreachable_nodes_ = {0};
  run_for(timings.settle_time);
  EXPECT_THAT(failed_owners_, IsEmpty());
  run_for(1s);
  EXPECT_THAT(failed_owners_, ElementsAre(make_owner(0)));
}

TEST_F(FailurePollerTest, SendsNoPollForAFailureThatAControllerConfirms) {
  poller_.set_silent(make_owner(0), false);
  proto::FailureReport report;
  *report.add_failed_owners()->mutable_owner() = to_proto(make_owner(0));

  poller_.handle_report(make_owner(4), report, time_);
  run_for(10ms);
  poller_.cancel_announcement(make_owner(0));
  run_for(1s);

  EXPECT_THAT(failed_owners_, ElementsAre(make_owner(0)));
  EXPECT_EQ(poll_count_, 0);
}

}  // namespace
}  // namespace ipsecgw
