#include "shared/ledger/witness_rule.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <deque>

namespace ipsecgw {
namespace {

// A name is a failure domain, a rack or "-" for none, and a digit. A controller's ends with "*".
template <typename Message>
void set_location(const std::string& name, Message& message) {
  message.set_failure_domain(name.substr(0, 1));
  if (name[1] != '-') message.set_rack(name.substr(1, 1));
}

TEST(WitnessRuleTest, SurvivesTheLargestUnitThatTheCandidatesAllow) {
  using enum FaultTolerance;
  struct Case {
    std::string owner, candidates, expected_members;
    FaultTolerance expected_tolerance;
  };
  for (const Case& test_case :
       std::vector<Case>{{"a-1", "a-1 b-1*", "", none},
                         {"a-1", "b-1", "b-1", none},
                         {"a-1", "a-2 b-1 b-2 b-1 c-1 d-1 e-1", "b-1 c-1 d-1", failure_domain},
                         {"a-1", "d-1* a-2 b-1 c-1 c-2", "b-1 c-1", failure_domain},
                         {"a-1", "a-1* b-1* c-1* a-2 b-1 b-2", "b-1 c-1*", failure_domain},
                         {"a-1", "a-1* b-1* a-2 b-1 b-2 b-3 b-4", "b-1 b-2 b-3", process},
                         {"a-1", "a-2 b-1 b-2", "b-1 b-2", process},
                         {"a-1", "a-1* b-1* b-1", "b-1 b-1*", process},
                         {"a-1", "a-2 a-3 a-4 a-5 b-1*", "a-2 a-3 a-4", process},
                         {"ax1", "ax2 ay1 bx1 by1 cx1", "bx1 cx1 ay1", failure_domain},
                         {"ax1", "ay1 bx1 bx2 by1 bz1", "bx1 by1 bz1", rack},
                         {"ax1", "ax2 ay1 bx1 bx2", "bx1 ay1", rack},
                         {"ax1", "a-1* ax2 ay1 ay2", "ay1 ay2", process}}) {
    SCOPED_TRACE(test_case.owner + " with " + test_case.candidates);
    proto::NodeDescriptor owner;
    owner.set_name(test_case.owner);
    set_location(test_case.owner, owner);
    std::deque<proto::WitnessCandidate> messages;
    WitnessCandidates candidates;
    for (const absl::string_view name : absl::StrSplit(test_case.candidates, ' ')) {
      proto::WitnessCandidate& candidate = messages.emplace_back();
      candidate.mutable_witness()->set_name(std::string(name));
      candidate.mutable_witness()->set_is_tie_breaker(name.back() == '*');
      set_location(candidate.witness().name(), candidate);
      candidates.push_back(&candidate);
    }

    const WitnessSelection selection = select_witnesses(owner, candidates);

    std::vector<std::string> names;
    for (const auto* member : selection.members) names.push_back(member->witness().name());
    EXPECT_EQ(absl::StrJoin(names, " "), test_case.expected_members);
    EXPECT_EQ(selection.tolerance, test_case.expected_tolerance);
  }
}

}  // namespace
}  // namespace ipsecgw
