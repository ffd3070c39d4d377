// Liveness, message IDs, the peer's address, deletion, timers and the stored form.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"
#include "proto/ike.pb.h"

namespace ipsecgw::ike {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class SessionTest : public testing::Test, public SessionPair {
 protected:
  // Returns a new liveness check of the peer as it arrives from source.
  Datagram make_liveness_check(const Endpoint& source) {
    peer.run_step(&Session::check_liveness);
    Datagram request = take_datagram(peer);
    request.path.remote = source;
    return request;
  }
  [[nodiscard]] Endpoint get_peer_endpoint() const { return gateway.session.get_path()->remote; }

  const Endpoint first_endpoint_{peer.address, 4500};
  const Endpoint second_endpoint_ = Endpoint::parse("198.51.100.9:61000").value();
};

TEST_F(SessionTest, SuccessorContinuesAfterHundredsOfUnstoredLivenessChecks) {
  peer.policy.liveness_interval = 10s;
  gateway.fails_over_before_each_message = false;
  connect_peer();
  const Revision peer_revision = peer.store_revision;
  run_for(1h);
  EXPECT_EQ(peer.store_revision, peer_revision + 2 * 360);
  EXPECT_EQ(gateway.store_revision, 1);

  gateway.fail_over();
  peer.start_child_rekey();
  run_until_idle();
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(SessionTest, LivenessResponseDoesNotWaitForInstallation) {
  connect_peer();
  const Effects effects = gateway.receive_datagram(make_liveness_check(first_endpoint_));
  EXPECT_THAT(effects.datagrams, SizeIs(1));
  EXPECT_FALSE(effects.must_install);
}

TEST_F(SessionTest, ReplayedRequestIsNeitherExecutedNorFollowed) {
  connect_peer();
  peer.start_child_rekey();
  Datagram request = take_datagram(peer);
  const Bytes response = gateway.receive_datagram(request).datagrams.at(0).payload;
  request.path.remote = second_endpoint_;
  EXPECT_EQ(gateway.receive_datagram(request).datagrams.at(0).payload, response);
  run_until_idle();

  EXPECT_THAT(gateway.receive_datagram(request).datagrams, IsEmpty());
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
  EXPECT_EQ(get_peer_endpoint(), first_endpoint_);
}

TEST_F(SessionTest, FollowsAStoredRequestToANewPortAtOnce) {
  connect_peer();
  peer.start_child_rekey();
  peer.output_queue.front().path.local.port = 61'000;
  deliver_from(peer);
  EXPECT_EQ(get_peer_endpoint(), (Endpoint{peer.address, 61'000}));
}

TEST_F(SessionTest, FollowsAStoredRequestToANewAddressOnlyAfterAProbe) {
  connect_peer();
  peer.start_child_deletion(peer.session.get_children().at(0).sa_id());
  peer.output_queue.front().path.local = second_endpoint_;
  deliver_from(peer);
  EXPECT_EQ(get_peer_endpoint(), first_endpoint_);
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), second_endpoint_);
}

TEST_F(SessionTest, FollowsALivenessCheckToANewEndpointOnlyAfterAProbe) {
  connect_peer();
  const Effects effects = gateway.receive_datagram(make_liveness_check(second_endpoint_));
  ASSERT_THAT(effects.datagrams, SizeIs(2));
  EXPECT_EQ(effects.datagrams[1].path.remote, second_endpoint_);
  EXPECT_EQ(get_peer_endpoint(), first_endpoint_);
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), second_endpoint_);
}

TEST_F(SessionTest, LivenessCheckReplayedToASuccessorDoesNotRedirectTheTunnel) {
  connect_peer();
  Datagram request = make_liveness_check(first_endpoint_);
  gateway.receive_datagram(request);
  run_until_idle();

  request.path.remote = second_endpoint_;
  gateway.receive_datagram(request);
  advance_clocks(gateway.policy.retransmission_timeout);
  gateway.run_due_timeout();
  std::erase_if(gateway.output_queue,
                [&](const Datagram& datagram) { return datagram.path.remote == second_endpoint_; });
  run_until_idle();
  EXPECT_EQ(get_peer_endpoint(), first_endpoint_);
  EXPECT_EQ(find_next_deadline(TimePoint::max()), TimePoint::max()) << "the probe must be answered";
}

TEST_F(SessionTest, SendsRequestsToTheEndpointThatEspReported) {
  connect_peer();
  gateway.run_step(&Session::set_peer_endpoint, second_endpoint_, SaId{0});
  run_until_idle();
  gateway.fail_over();
  EXPECT_EQ(gateway.run_step(&Session::check_liveness).datagrams.at(0).path.remote,
            second_endpoint_);
}

TEST_F(SessionTest, RetransmitsWithoutStoringAndThenRemovesAnUnresponsivePeer) {
  connect_peer();
  is_partitioned = true;
  gateway.run_step(&Session::check_liveness);
  const Revision revision = gateway.store_revision;
  run_for(142s);
  EXPECT_EQ(gateway.store_revision, revision);
  EXPECT_TRUE(gateway.session.is_established());
  run_for(1s);
  EXPECT_THAT(gateway.get_event_reason(EventKind::peer_unresponsive),
              HasSubstr("12 transmissions"));
  EXPECT_TRUE(gateway.session.is_empty());
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
}

TEST_F(SessionTest, SuccessorRetransmitsTheStoredRequestAtOnce) {
  connect_peer();
  gateway.start_child_rekey();
  const Bytes request = take_datagram(gateway).payload;
  gateway.fail_over();
  ASSERT_TRUE(gateway.run_due_timeout());
  EXPECT_EQ(take_datagram(gateway).payload, request);
}

TEST_F(SessionTest, AnswersARetransmittedDeleteAndThenForgetsTheSa) {
  connect_peer();
  peer.run_step(&Session::delete_all_sas);
  EXPECT_THAT(peer.session.get_children(), IsEmpty());
  deliver_from(peer);
  EXPECT_THAT(gateway.session.get_children(), IsEmpty());
  gateway.output_queue.clear();
  run_for(1s);
  EXPECT_TRUE(peer.session.is_empty());
  run_for(30s);
  EXPECT_THAT(gateway.session.get_local_ike_spis(), IsEmpty());
}

TEST_F(SessionTest, CrossingDeletesRemoveTheSasAtBothEnds) {
  connect_peer();
  for (SessionHost* host : {&peer, &gateway}) {
    host->start_child_deletion(host->session.get_children().at(0).sa_id());
  }
  run_for(5s);
  for (SessionHost* host : {&peer, &gateway}) {
    EXPECT_THAT(host->session.get_children(), IsEmpty());
    host->run_step(&Session::delete_all_sas);
  }
  run_until_idle();
  EXPECT_TRUE(peer.session.is_empty());
  EXPECT_TRUE(gateway.session.is_empty());
}

TEST_F(SessionTest, SpreadsRekeysOverTheLastTenthOfTheLifetime) {
  std::vector<Duration> delays;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SessionPair pair(seed);
    pair.gateway.policy.child_lifetime = 60min;
    pair.connect_peer();
    delays.push_back(pair.find_next_deadline(TimePoint::max()) - pair.gateway.current_time);
  }
  const auto [min_delay, max_delay] = std::ranges::minmax(delays);
  EXPECT_GE(min_delay, 54min);
  EXPECT_LE(max_delay, 60min);
  EXPECT_GE(max_delay - min_delay, 3min);
}

TEST_F(SessionTest, ForwardClockJumpDuringALostRequestCausesOnlyRekeys) {
  gateway.policy.child_lifetime = 1h;
  gateway.policy.ike_lifetime = 4h;
  connect_peer();
  gateway.run_step(&Session::check_liveness);
  gateway.output_queue.clear();
  advance_clocks(std::chrono::years(1));
  run_until_idle();
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
  EXPECT_EQ(gateway.count_events(EventKind::ike_sa_rekeyed), 1);
}

TEST_F(SessionTest, BackwardClockJumpDoesNotPostponeTimers) {
  gateway.policy.child_lifetime = 1h;
  connect_peer();
  gateway.wall_time -= std::chrono::years(1);
  gateway.fail_over();
  run_for(53min);
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 0);
  run_for(7min);
  EXPECT_EQ(gateway.count_events(EventKind::child_rekeyed), 1);
}

TEST_F(SessionTest, RefusesSerializedStateWithUnknownCipherOrInvalidAddress) {
  connect_peer();
  proto::ike::Session message;
  ASSERT_TRUE(message.ParseFromString(copy_to_string(gateway.session.serialize_state())));
  message.mutable_children(0)->set_cipher(999);
  EXPECT_THAT(Session::restore_state(as_byte_span(message.SerializeAsString())).error().message,
              HasSubstr("unknown suite encr999"));
  message.mutable_ike_sas(0)->mutable_path()->mutable_remote()->set_address("abc");
  EXPECT_THAT(Session::restore_state(as_byte_span(message.SerializeAsString())).error().message,
              HasSubstr("malformed"));
}

TEST_F(SessionTest, RefusesSerializedStateThatIsMalformedOrOfAnotherVersion) {
  connect_peer();
  SecretBytes state = gateway.session.serialize_state();
  EXPECT_FALSE(Session::restore_state(ByteSpan(state).first(state.size() - 1)).has_value());
  state.at(1) = 2;  // The value of field 1.
  EXPECT_THAT(Session::restore_state(state).error().message, HasSubstr("version 2, expected 1"));
}

}  // namespace
}  // namespace ipsecgw::ike
