// Requests for missing children, against peers that ignore, refuse or undo them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/limits.h"
#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;
using testing::SizeIs;

// The peer connects with the first prefix, and then accepts each one.
class RequestLossTest : public testing::Test, public SessionPair {
 protected:
  RequestLossTest() {
    gateway.policy.requests_missing_children = true;
    gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
    peer.fails_over_before_each_message = gateway.fails_over_before_each_message = false;
    set_behavior([](const Payloads& /*request*/) { return true; });
  }

  void set_behavior(const std::function<bool(const Payloads&)>& filter_request) {
    filter_gateway_request = [this, filter_request](const Payloads& request) {
      ++request_count_;
      return filter_request(request);
    };
  }
  void connect_with_first_prefix() {
    peer.session = {};
    peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/24"});
    connect_peer();
    peer.policy.local_prefixes = parse_prefixes({"10.1.0.0/16"});
    gateway.fail_over();
  }
  // Calls act each second. The peer reconnects when it has lost its IKE SA. Returns how often.
  unsigned run_device(
      Duration duration, const std::function<void()>& act = [] {}) {
    unsigned reconnection_count = 0;
    for (Duration time{}; time < duration; time += 1s) {
      run_for(1s);
      act();
      run_until_idle();
      if (gateway.session.is_established()) continue;
      ++reconnection_count;
      connect_with_first_prefix();
    }
    return reconnection_count;
  }
  // The peer deletes its oldest child for each one beyond max_count, after delay.
  void run_replacing_device(std::size_t max_count, Duration delay) {
    Duration excess_time{};
    run_device(20min, [&] {
      const auto children = peer.get_outbound_children();
      excess_time = children.size() > max_count ? excess_time + 1s : 0s;
      if (excess_time > delay) peer.start_child_deletion(children.front().sa_id());
    });
  }
  void change_policy() {
    gateway.fail_over();
    gateway.run_step(&Session::apply_policy);
    run_until_idle();
  }
  [[nodiscard]] std::string get_missing_selectors() const {
    const MissingSelectors missing = gateway.session.find_missing_selectors(gateway.policy);
    if (missing.is_empty()) return "";
    return (missing.whole_pairs.empty() ? missing.remainders : missing.whole_pairs)[0].to_string();
  }
  [[nodiscard]] std::size_t count_stop_events() const {
    return std::ranges::count(gateway.events, "child_requests_stopped", &Event::cause);
  }
  // As strongSwan does with close_action = start.
  void reopen_all_selectors() {
    peer.start_child_creation();
    run_for(10s);
  }

  unsigned request_count_ = 0;
};

TEST_F(RequestLossTest, IgnoredRequestCostsOneIkeSaAndAnotherAfterTheFirstChange) {
  set_behavior([](const Payloads& /*request*/) { return false; });
  peer.policy.liveness_interval = 10s;
  connect_with_first_prefix();

  EXPECT_EQ(run_device(20min), 1U);
  EXPECT_EQ(count_stop_events(), 1U);
  for (const unsigned expected_count : {1U, 0U}) {
    change_policy();
    EXPECT_EQ(run_device(20min), expected_count);
  }

  filter_gateway_request = nullptr;
  gateway.run_step(&Session::delete_all_sas);
  run_device(10s);
  EXPECT_EQ(get_missing_selectors(), "");
}

TEST_F(RequestLossTest, IgnoredRequestCostsOneIkeSaOfAPeerWithoutLivenessChecks) {
  set_behavior([](const Payloads& /*request*/) { return false; });
  connect_with_first_prefix();

  EXPECT_EQ(run_device(20min), 1U);
}

TEST_F(RequestLossTest, OutageOfAPeerThatHasAnsweredSuspendsNothing) {
  connect_peer();
  run_for(1min);
  is_partitioned = true;
  run_for(5min);
  ASSERT_FALSE(gateway.session.is_established());
  is_partitioned = false;

  run_device(10s);

  EXPECT_EQ(get_missing_selectors(), "");
}

TEST_F(RequestLossTest, PeerThatDeletesItsIkeSaAfterEachRequestGetsTwo) {
  connect_with_first_prefix();
  unsigned handled_count = 0;

  const unsigned reconnection_count = run_device(20min, [&] {
    if (std::exchange(handled_count, request_count_) != request_count_)
      peer.run_step(&Session::delete_all_sas);
  });

  EXPECT_EQ(reconnection_count, 2U);
}

TEST_F(RequestLossTest, PeerThatKeepsOneChildEndsWithItsOwn) {
  connect_with_first_prefix();

  run_replacing_device(/*max_count=*/1, /*delay=*/0s);
  change_policy();

  EXPECT_EQ(request_count_, 4U);
  EXPECT_EQ(get_missing_selectors(), "local 10.2.0.0/24, remote 10.1.2.0/24");
  EXPECT_EQ(count_stop_events(), 1U);
}

TEST_F(RequestLossTest, PeerThatReplacesItsChildLateEndsWithItsOwn) {
  connect_with_first_prefix();

  run_replacing_device(/*max_count=*/1, /*delay=*/20s);

  EXPECT_EQ(request_count_, 4U);
  EXPECT_EQ(get_missing_selectors(), "local 10.2.0.0/24, remote 10.1.2.0/24");
}

TEST_F(RequestLossTest, PeerThatKeepsTwoChildrenGetsBackOneThatItLoses) {
  connect_with_first_prefix();
  run_for(1min);
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24"});
  change_policy();

  run_replacing_device(/*max_count=*/2, /*delay=*/0s);
  EXPECT_EQ(request_count_, 5U);
  EXPECT_EQ(get_missing_selectors(), "local 10.2.0.0/24, remote 10.1.0.0/24");

  peer.start_child_deletion(peer.get_outbound_children().front().sa_id());
  run_for(3s);
  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(RequestLossTest, OneDeletionJustAfterARequestRestrictsNothing) {
  connect_with_first_prefix();
  for (int count = 0; count < 3; ++count) {
    run_for(6s);
    peer.start_child_deletion(peer.get_outbound_children().front().sa_id());
    run_for(1min);
    ASSERT_EQ(get_missing_selectors(), "");
  }
  EXPECT_EQ(count_stop_events(), 0U);
}

TEST_F(RequestLossTest, TwoDeletionsJustAfterConsecutiveRequestsRestrictNothing) {
  connect_with_first_prefix();
  for (const Duration delay : {6s, 4s}) {
    run_for(delay);
    ASSERT_EQ(get_missing_selectors(), "");
    peer.start_child_deletion(peer.get_outbound_children().front().sa_id());
  }

  run_for(70s);

  EXPECT_EQ(get_missing_selectors(), "");
  EXPECT_EQ(count_stop_events(), 0U);
}

TEST_F(RequestLossTest, ChildIsRequestedAgainIfItsDeleteOvertakesTheResponse) {
  gateway.policy.remote_prefixes.pop_back();
  connect_with_first_prefix();
  run_for(1min);
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  gateway.run_step(&Session::apply_policy);
  gateway.run_due_timeout();
  deliver_from(gateway);
  const Datagram delayed_response = take_datagram(peer);
  peer.start_child_deletion(peer.get_outbound_children().back().sa_id());
  run_until_idle();
  gateway.fail_over();

  gateway.receive_datagram(delayed_response);
  run_for(10s);

  EXPECT_THAT(peer.get_outbound_children(), SizeIs(2));
  EXPECT_TRUE(can_carry_traffic(2));
}

TEST_F(RequestLossTest, RequestsBackOffIfThePeerDeletesEachChildThatItAccepts) {
  connect_with_first_prefix();

  run_device(10min, [&] {
    const auto children = peer.get_outbound_children();
    if (children.size() > 1) peer.start_child_deletion(children.back().sa_id());
  });

  EXPECT_THAT(request_count_, AllOf(Ge(10U), Le(32U)));
  run_for(1min);
  EXPECT_EQ(get_missing_selectors(), "");
}

TEST_F(RequestLossTest, RequestsBackOffIfThePeerLosesEachFollowUpExchange) {
  enable_kem(Kem::ml_kem_768);
  connect_with_first_prefix();

  for (const TimePoint end_time = peer.current_time + 10min; peer.current_time < end_time;) {
    if (gateway.output_queue.empty()) {
      advance_clocks(find_next_deadline(end_time) - peer.current_time);
      peer.run_due_timeout();
      gateway.run_due_timeout();
      continue;
    }
    deliver_from(gateway);
    peer.wall_time += 30s;  // Its incomplete SA expires.
    peer.run_due_timeout();
    peer.wall_time -= 30s;
    while (!peer.output_queue.empty()) deliver_from(peer);
  }

  EXPECT_THAT(gateway.get_event_reason(EventKind::rekey_postponed),
              testing::HasSubstr("STATE_NOT_FOUND"));
  EXPECT_THAT(request_count_, AllOf(Ge(20U), Le(42U)));
}

TEST_F(RequestLossTest, PeerThatAcceptsOnlySinglePairsGetsAllThatItHas) {
  gateway.policy.remote_prefixes =
      parse_prefixes({"10.1.0.0/24", "10.3.0.0/24", "10.1.2.0/24", "fd01::/64"});
  gateway.policy.local_prefixes =
      parse_prefixes({"10.2.0.0/24", "10.2.2.0/24", "10.2.4.0/24", "fd02::/64"});
  gateway.fails_over_before_each_message = true;
  connect_with_first_prefix();
  peer.policy.remote_prefixes = gateway.policy.local_prefixes;
  set_behavior([&](const Payloads& request) {
    const bool is_single =
        request.initiator_selectors->size() + request.responder_selectors->size() == 2;
    peer.policy.local_prefixes = is_single ? parse_prefixes({"10.1.0.0/16", "fd01::/64"})
                                           : parse_prefixes({"192.168.0.0/24"});
    return true;
  });

  run_for(8s);

  EXPECT_TRUE(can_carry_traffic(7));
  EXPECT_EQ(get_missing_selectors(),
            "local 10.2.0.0/24 10.2.2.0/24 10.2.4.0/24, remote 10.3.0.0/24");
}

TEST_F(RequestLossTest, PeerThatGetsItsNewFileLateTakesNoChildForEachPair) {
  for (Duration delay = 10s; delay < 3min; delay += 20s) {
    gateway.policy.local_prefixes = peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/24"});
    gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/24"});
    connect_with_first_prefix();
    gateway.policy.local_prefixes =
        parse_prefixes({"10.2.0.0/24", "10.2.2.0/24", "10.2.4.0/24", "10.2.6.0/24", "10.2.8.0/24"});
    change_policy();
    run_for(delay);

    peer.policy.remote_prefixes = gateway.policy.local_prefixes;
    run_for(1min);

    EXPECT_EQ(get_missing_selectors(), "");
    EXPECT_THAT(gateway.get_outbound_children(), SizeIs(Le(3U)));
  }
}

TEST_F(RequestLossTest, PeerWithOneIkeSaForEachPrefixGetsNoRequestUntilItLosesOne) {
  peer.policy.sends_initial_contact = false;
  connect_peer();
  peer.policy.local_prefixes = parse_prefixes({"10.1.2.0/24"});
  connect_peer();

  run_for(10min);
  EXPECT_EQ(request_count_, 0U);

  peer.start_child_deletion(peer.get_outbound_children().front().sa_id());
  peer.policy.local_prefixes = gateway.policy.remote_prefixes;
  run_for(3s);
  EXPECT_EQ(get_missing_selectors(), "");
}

TEST_F(RequestLossTest, ReopeningOfARemovedPrefixCreatesNoOverlap) {
  connect_with_first_prefix();
  run_for(1min);
  gateway.policy.remote_prefixes.pop_back();
  change_policy();
  gateway.fail_over();

  reopen_all_selectors();

  EXPECT_THAT(gateway.session.get_children(), SizeIs(1));
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 0U);
  reopen_all_selectors();
  EXPECT_THAT(gateway.session.get_children(), SizeIs(2)) << "only one request is a reopening";
}

TEST_F(RequestLossTest, ReopeningOfTheOnlyChildIsAccepted) {
  gateway.policy.remote_prefixes.pop_back();
  connect_peer();
  run_for(1min);
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.2.0/24"});
  change_policy();

  peer.policy.local_prefixes = gateway.policy.remote_prefixes;
  peer.start_child_creation();
  run_until_idle();

  EXPECT_EQ(get_missing_selectors(), "");
}

TEST_F(RequestLossTest, KnownIssueEachAddedPrefixGetsAChildWithoutAHandshake) {
  peer.policy.esp.groups = {DhGroup::none};
  connect_with_first_prefix();
  run_for(5s);

  for (std::size_t count = 2; count <= max_established_child_count; ++count) {
    gateway.policy.remote_prefixes.push_back(
        IpPrefix::parse(fmt::format("10.1.{}.0/24", 2 * count)).value());
    change_policy();
  }

  ASSERT_NE(get_missing_selectors(), "") << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the last prefix exceeds the limit of children";
}

TEST_F(RequestLossTest, KnownIssueSuccessorThatThePeerDiscardedIsReplacedWithinSeconds) {
  gateway.policy.remote_prefixes.pop_back();
  connect_peer();
  const Session session_before_rekey = peer.session;
  peer.start_child_rekey();
  deliver_from(peer);
  gateway.output_queue.clear();
  peer.session = session_before_rekey;
  gateway.events.clear();

  run_for(10s);

  ASSERT_EQ(gateway.count_events(EventKind::child_created), 0U) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the gateway waits 30 s for the peer's retransmissions";
}

TEST_F(RequestLossTest, KnownIssuePeerThatSleptPastItsSessionNoticesWithinSeconds) {
  gateway.policy.remote_prefixes.pop_back();
  connect_peer();
  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);
  run_for(3min);
  ASSERT_FALSE(gateway.session.is_established());
  is_partitioned = false;

  peer.run_step(&Session::check_liveness);
  run_for(30s);

  ASSERT_TRUE(peer.session.is_established()) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the gateway has no keys with which to tell the peer";
}

}  // namespace
}  // namespace ipsecgw::ike
