// The children of a session converge to its policy, with a peer that has Linux's policy rules.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/ike/limits.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/linux_policies.h"
#include "control_plane/ike/testing/session_pair.h"
#include "proto/ike.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::ike {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

std::optional<std::uint32_t> find_highest_specificity(const auto& selectors,
                                                      const IpAddress& address) {
  std::optional<std::uint32_t> specificity;
  for (const proto::TrafficSelector& selector : selectors) {
    if (to_ip_address(selector.first_address()) <= address &&
        address <= to_ip_address(selector.last_address())) {
      specificity = std::max(specificity.value_or(0), selector.specificity());
    }
  }
  return specificity;
}

std::vector<IpPrefix> make_prefixes(std::string_view format, int count) {
  std::vector<IpPrefix> prefixes;
  prefixes.reserve(count);
  for (int index = 0; index < count; ++index)
    prefixes.push_back(IpPrefix::parse(fmt::format(fmt::runtime(format), 2 * index)).value());
  return prefixes;
}

class ChildRequestsTest : public testing::Test, public SessionPair {
 protected:
  ChildRequestsTest() { gateway.policy.requests_missing_children = true; }

  void change_prefixes(std::initializer_list<std::string_view> remote_prefixes) {
    gateway.policy.remote_prefixes = parse_prefixes(remote_prefixes);
    gateway.fail_over();
    gateway.run_step(&Session::apply_policy);
  }
  void set_peer_prefixes(std::initializer_list<std::string_view> prefixes) {
    peer.policy.local_prefixes = parse_prefixes(prefixes);
  }
  // A restored request is retransmitted at once, and never times out.
  void disable_failovers() {
    peer.fails_over_before_each_message = gateway.fails_over_before_each_message = false;
  }
  void connect_gateway() {
    gateway.policy.initiates_handshakes = true;
    start_handshake(gateway);
    run_until_idle();
  }
  // The peer narrows IKE_AUTH to the first of its prefixes, and then accepts each of them.
  void connect_gateway_with_narrowing() {
    const std::vector<IpPrefix> prefixes = peer.policy.local_prefixes;
    peer.policy.local_prefixes.resize(1);
    gateway.policy.initiates_handshakes = true;
    start_handshake(gateway);
    for (SessionHost* sender : {&gateway, &peer, &gateway}) deliver_from(*sender);
    peer.policy.local_prefixes = prefixes;
  }
  // Adds an IKE SA whose peer port differs from that of the existing one, as behind a NAT.
  void connect_peer_from_another_port() {
    gateway.run_step(&Session::set_peer_endpoint, Endpoint{peer.address, 61'000},
                     gateway.session.get_children().at(0).sa_id());
    connect_peer();
  }
  // Returns the selectors that the gateway offers next, and leaves the request queued.
  [[nodiscard]] ChildSelectors read_next_request() {
    while (gateway.output_queue.empty()) {
      advance_clocks(find_next_deadline(peer.current_time + 1h) - peer.current_time);
      if (!gateway.run_due_timeout() && !peer.run_due_timeout()) return {};
    }
    const Payloads request =
        parse_payloads(decrypt_message(get_peer_keys(), gateway.output_queue[0].payload).value())
            .value();
    return {request.initiator_selectors.value(), request.responder_selectors.value()};
  }
  // Delivers the gateway's request, and the peer's response after edit has changed it.
  void edit_next_response(const std::function<void(Payloads&)>& edit) {
    std::ignore = read_next_request();
    deliver_from(gateway);
    Datagram response = take_datagram(peer);
    const IkeSaKeys keys = gateway.half_open_sas.back().get_keys();
    Payloads payloads = parse_payloads(decrypt_message(keys, response.payload).value()).value();
    edit(payloads);
    const Header header = parse_header(response.payload).value();
    response.payload =
        encrypt_message(get_peer_keys(), header, encode_payloads(payloads, header.exchange_type),
                        header.message_id, peer.random);
    gateway.receive_datagram(response);
  }
  // As OpenIKED does, whatever the request has.
  void answer_with_prefixes(std::initializer_list<std::string_view> prefixes) {
    edit_next_response([&](Payloads& response) {
      response.responder_selectors =
          ChildSelectors::from_prefixes({}, parse_prefixes(prefixes)).remote;
    });
  }

  // Whether packets pass in both directions between office_host and cloud_host.
  [[nodiscard]] bool can_reach(std::string_view office_host,
                               std::string_view cloud_host = "10.2.0.1") const {
    const IpAddress office = IpAddress::parse(office_host).value();
    const IpAddress cloud = IpAddress::parse(cloud_host).value();
    const LinuxPolicies policies(peer.session.get_children());
    const proto::ChildSaParameters* peer_child = policies.find_outbound_child(office, cloud);
    bool is_received = false;
    Spi outbound_spi = 0;
    std::pair<std::uint32_t, std::uint32_t> best_preference;
    for (const auto& child : gateway.session.get_children(&gateway.policy)) {
      const auto local = find_highest_specificity(child.local_selectors(), cloud);
      const auto remote = find_highest_specificity(child.remote_selectors(), office);
      if (!local || !remote) continue;
      is_received |= peer_child != nullptr && peer_child->outbound_spi() == child.inbound_spi();
      const std::pair preference(child.outbound_rank(), *local + *remote);
      if (!child.is_outbound_enabled() || preference < best_preference) continue;
      best_preference = preference;
      outbound_spi = child.outbound_spi();
    }
    return is_received && policies.accepts_inbound(outbound_spi, office, cloud);
  }
  // Checks the hosts, and again after each child's rekey by either end.
  void expect_reachable(std::initializer_list<std::string_view> office_hosts) {
    const auto check_hosts = [&](std::string_view stage) {
      for (const std::string_view host : office_hosts)
        EXPECT_TRUE(can_reach(host)) << host << ' ' << stage;
    };
    check_hosts("before any rekey");
    for (SessionHost* host : {&gateway, &peer}) {
      for (const auto& child : host->session.get_children()) {
        host->run_step(&Session::rekey_child, child.sa_id());
        run_until_idle();
        check_hosts("after a rekey");
        run_for(10s);
      }
    }
  }
  [[nodiscard]] std::vector<std::string> list_missing_selectors() const {
    const MissingSelectors missing = gateway.session.find_missing_selectors(gateway.policy);
    std::vector<std::string> texts;
    for (const auto* list : {&missing.whole_pairs, &missing.remainders}) {
      for (const ChildSelectors& selectors : *list) texts.push_back(selectors.to_string());
    }
    return texts;
  }
  [[nodiscard]] std::size_t count_children() const { return gateway.session.get_children().size(); }

 private:
  [[nodiscard]] IkeSaKeys get_peer_keys() const {
    IkeSaKeys keys = gateway.half_open_sas.back().get_keys();
    keys.local_role = Role::initiator;
    return keys;
  }
};

TEST_F(ChildRequestsTest, ChildThatIsNarrowedToOnePortLeavesItsPrefixMissing) {
  set_peer_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24"});
  connect_peer();
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});

  edit_next_response([](Payloads& response) {
    TrafficSelector& selector = response.responder_selectors.value().at(0);
    selector.ip_protocol = 6;
    selector.first_port = selector.last_port = 443;
  });

  ASSERT_EQ(count_children(), 2U);
  EXPECT_THAT(list_missing_selectors(), ElementsAre("local 10.2.0.0/24, remote 10.1.4.0/24"));
}

TEST_F(ChildRequestsTest, WideningRequestsOnlyTheDifferenceAndDeletesNothing) {
  set_peer_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  EXPECT_THAT(list_missing_selectors(), ElementsAre("local 10.2.0.0/24, remote 10.1.1.0/24"));
  EXPECT_EQ(read_next_request().to_string(), "local 10.2.0.0/24, remote 10.1.1.0/24");
  run_for(1min);

  EXPECT_EQ(count_children(), 2U);
  EXPECT_EQ(peer.count_events(EventKind::child_deleted), 0U);
  EXPECT_THAT(list_missing_selectors(), IsEmpty());
  EXPECT_EQ(gateway.session.get_next_deadline(gateway.current_time, gateway.wall_time),
            std::nullopt);
  expect_reachable({"10.1.0.1", "10.1.1.1", "10.1.4.1"});
}

TEST_F(ChildRequestsTest, TwoWideningsInQuickSuccessionLeaveNoOverlap) {
  set_peer_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  std::ignore = read_next_request();
  gateway.output_queue.clear();
  change_prefixes({"10.1.0.0/23", "10.1.4.0/23"});
  run_for(10s);

  EXPECT_EQ(count_children(), 3U);
  expect_reachable({"10.1.0.1", "10.1.1.1", "10.1.4.1", "10.1.5.1"});
}

TEST_F(ChildRequestsTest, WideningsAddNoDuplicateForANarrowPeer) {
  connect_peer();

  for (const std::string_view prefix : {"10.1.0.0/23", "10.1.0.0/22"}) {
    change_prefixes({prefix});
    run_for(5min);
  }

  EXPECT_EQ(count_children(), 1U);
  EXPECT_THAT(list_missing_selectors(),
              ElementsAre("local 10.2.0.0/24, remote 10.1.1.0/24 10.1.2.0/23"));
  EXPECT_THAT(gateway.get_event_reason(EventKind::negotiation_failed), HasSubstr("10.1.2.0/23"));
  set_peer_prefixes({"10.1.0.0/22"});
  run_for(1min);
  EXPECT_EQ(count_children(), 2U);
  expect_reachable({"10.1.0.1", "10.1.1.1", "10.1.3.1"});
}

TEST_F(ChildRequestsTest, RepeatsTheRequestForAWidenedPrefixAfterANewHandshake) {
  connect_gateway();
  for (const std::string_view prefix : {"10.1.0.0/23", "10.1.0.0/22"}) {
    // The second change comes while there is no IKE SA.
    if (prefix.ends_with("/23")) change_prefixes({prefix});
    run_for(1s);
    peer.run_step(&Session::delete_all_sas);
    run_for(1min);
    change_prefixes({prefix});
    connect_gateway();
    run_for(5min);
    ASSERT_TRUE(can_carry_traffic(1));

    set_peer_prefixes({prefix});
    run_for(1min);

    EXPECT_TRUE(can_carry_traffic(2)) << prefix;
  }
}

TEST_F(ChildRequestsTest, RefusalsBackOffUntilThePolicyIsApplied) {
  gateway.policy.remote_prefixes = parse_prefixes({"10.1.0.0/16"});
  connect_peer();
  const auto count_requests_within = [&](Duration duration) {
    peer.events.clear();
    run_for(duration);
    return peer.count_events(EventKind::negotiation_failed);
  };

  EXPECT_THAT(count_requests_within(9min), testing::AllOf(testing::Ge(10U), testing::Le(29U)));
  run_for(1h);
  EXPECT_THAT(count_requests_within(160min), testing::AllOf(testing::Ge(10U), testing::Le(30U)));
  set_peer_prefixes({"10.1.0.0/16"});
  gateway.run_step(&Session::apply_policy);
  run_until_idle();

  EXPECT_TRUE(can_reach("10.1.200.1"));
}

TEST_F(ChildRequestsTest, WidenedPrefixStaysWholeInTheRequestsForOtherPairs) {
  gateway.policy.local_prefixes = parse_prefixes({"10.2.0.0/24", "10.3.0.0/24"});
  change_prefixes({"10.1.0.0/23"});
  connect_peer();

  EXPECT_EQ(read_next_request().to_string(), "local 10.3.0.0/24, remote 10.1.0.0/23");
  for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
  EXPECT_EQ(read_next_request().to_string(), "local 10.2.0.0/24, remote 10.1.1.0/24");
}

TEST_F(ChildRequestsTest, RequestsARemainderThatNeedsSeveralPayloads) {
  peer.policy.local_prefixes = gateway.policy.remote_prefixes = make_prefixes("10.{}.0.0/24", 40);
  connect_peer();
  change_prefixes({"10.0.0.0/8"});
  run_for(10s);

  set_peer_prefixes({"10.0.0.0/8"});
  run_for(2min);

  EXPECT_THAT(list_missing_selectors(), IsEmpty());
  EXPECT_TRUE(can_reach("10.255.0.1"));
}

TEST_F(ChildRequestsTest, PeerThatReadsFewSelectorsGetsEachPrefixFirstInAShortList) {
  connect_peer();
  gateway.policy.remote_prefixes = make_prefixes("10.1.{}.0/24", 18);
  gateway.run_step(&Session::apply_policy);

  std::set<std::string> leading_selectors;
  for (int request_count = 0; request_count < 50; ++request_count) {
    const SelectorList offered = read_next_request().remote;
    if (offered.size() <= 15) leading_selectors.insert(offered.at(0).to_string());
    for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
  }

  EXPECT_THAT(leading_selectors, SizeIs(17));
}

TEST_F(ChildRequestsTest, PrefixBeyondTheChildLimitIsReportedAndGetsAChildAfterAHandshake) {
  set_peer_prefixes({"10.1.0.0/16"});
  peer.policy.esp.groups = {DhGroup::none};
  disable_failovers();
  connect_peer();
  run_for(5s);

  for (int count = 2; std::cmp_less_equal(count, max_established_child_count + 1); ++count) {
    gateway.policy.remote_prefixes = make_prefixes("10.1.{}.0/24", count);
    gateway.run_step(&Session::apply_policy);
    run_until_idle();
  }

  EXPECT_TRUE(can_carry_traffic(max_established_child_count));
  EXPECT_THAT(list_missing_selectors(), ElementsAre("local 10.2.0.0/24, remote 10.1.200.0/24"));
  EXPECT_THAT(gateway.get_event_reason(EventKind::negotiation_failed),
              HasSubstr("NO_ADDITIONAL_SAS"));
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);
  peer.session = {};
  connect_peer();
  EXPECT_TRUE(can_reach("10.1.200.1"));
}

TEST_F(ChildRequestsTest, ResponderReplacesAChildThatThePeerDeletesDuringTheBackoffOfAnother) {
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24"});
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  peer.policy.creates_child_per_prefix_pair = false;
  run_for(2h);

  peer.start_child_deletion(peer.session.get_children().at(1).sa_id());
  run_until_idle();
  EXPECT_THAT(list_missing_selectors(), ElementsAre(HasSubstr("10.1.2.0/24 10.1.4.0/24")));
  run_for(3s);

  EXPECT_THAT(list_missing_selectors(), ElementsAre("local 10.2.0.0/24, remote 10.1.4.0/24"));
  run_for(5s);
  expect_reachable({"10.1.0.1", "10.1.2.1"});
}

TEST_F(ChildRequestsTest, RequestsNothingWhileThePeerStillCreatesChildren) {
  peer.policy.local_prefixes = gateway.policy.remote_prefixes = make_prefixes("10.1.{}.0/24", 4);
  peer.policy.creates_child_per_prefix_pair = true;
  peer.fails_over_before_each_message = false;

  start_handshake(peer);
  while (!peer.output_queue.empty()) {
    advance_clocks(3s);
    while (gateway.run_due_timeout()) ASSERT_THAT(gateway.output_queue, IsEmpty());
    deliver_from(peer);
    deliver_from(gateway);
    peer.run_due_timeout();
  }

  EXPECT_TRUE(can_carry_traffic(4));
}

TEST_F(ChildRequestsTest, RequestsTheExactSubnetOfAFormerChildWithinAWidePrefix) {
  change_prefixes({"10.1.0.0/16"});
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  peer.policy.creates_child_per_prefix_pair = false;
  peer.run_step(&Session::delete_all_sas);
  run_for(1min);

  set_peer_prefixes({"10.1.0.0/24"});
  connect_peer();
  const TimePoint handshake_time = peer.current_time;

  EXPECT_EQ(read_next_request().to_string(), "local 10.2.0.0/24, remote 10.1.2.0/24");
  EXPECT_EQ(peer.current_time - handshake_time, 5s);
  for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
  EXPECT_THAT(read_next_request().to_string(), HasSubstr("10.1.1.0/24 10.1.3.0/24 10.1.4.0/22"));
}

TEST_F(ChildRequestsTest, ReauthenticationRenewsEachChildWithinAWidePrefixWithoutAGap) {
  gateway.policy.authentication_lifetime = 1h;
  change_prefixes({"10.1.0.0/16"});
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  connect_gateway_with_narrowing();
  while (!gateway.session.needs_handshake()) run_for(1s);

  connect_gateway_with_narrowing();
  while (!gateway.output_queue.empty() || !peer.output_queue.empty()) {
    deliver_from(gateway.output_queue.empty() ? peer : gateway);
    gateway.run_due_timeout();
    ASSERT_TRUE(can_carry_traffic(2));
  }

  EXPECT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
}

TEST_F(ChildRequestsTest, ReauthenticationRestoresAChildThatIsAbsentOrBeingRequested) {
  gateway.policy.authentication_lifetime = 1h;
  change_prefixes({"10.1.0.0/16"});
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  disable_failovers();
  connect_gateway_with_narrowing();
  for (const bool is_requested : {false, true}) {
    while (!gateway.session.needs_handshake()) run_for(1s);
    peer.start_child_deletion(peer.session.get_children().at(1).sa_id());
    run_until_idle();
    ASSERT_TRUE(can_carry_traffic(1));
    if (is_requested) {
      advance_clocks(3s);
      gateway.run_due_timeout();
      ASSERT_THAT(gateway.session.get_pending_inbound_spis(), SizeIs(1));
      gateway.output_queue.clear();
    }

    connect_gateway_with_narrowing();
    run_for(10min);

    ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
    EXPECT_EQ(count_children(), 2U);
    EXPECT_TRUE(can_carry_traffic(2));
  }
}

TEST_F(ChildRequestsTest, OlderIkeSaThatReplacesTheActiveOneGetsItsChildrenFirst) {
  gateway.policy.authentication_lifetime = 10h;
  peer.policy.sends_initial_contact = false;
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  connect_gateway();
  gateway.policy.authentication_lifetime.reset();
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  connect_peer();
  // Only the newer IKE SA is due.
  proto::ike::Session stored;
  ASSERT_TRUE(stored.ParseFromString(copy_to_string(gateway.session.serialize_state())));
  stored.mutable_ike_sas(1)->set_reauthentication_time(0);
  stored.mutable_ike_sas(1)->set_authentication_lifetime_nanoseconds(Duration(1h).count());
  gateway.session = Session::restore_state(as_byte_span(stored.SerializeAsString())).value();

  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    ASSERT_THAT(list_missing_selectors(), IsEmpty());
  }

  EXPECT_EQ(gateway.get_event_reason(EventKind::ike_sa_deleted), "a reauthentication replaced it");
  expect_reachable({"10.1.0.1", "10.1.2.1"});
}

TEST_F(ChildRequestsTest, RequestThatEndedAnIkeSaIsNotMadeAgainUntilThePolicyIsApplied) {
  change_prefixes({"10.1.0.0/16"});
  connect_peer();
  edit_next_response(
      [](Payloads& response) { response = {.notifies = {{NotifyType::invalid_syntax}}}; });
  ASSERT_FALSE(gateway.session.is_established());
  peer.session = {};
  peer.events.clear();

  connect_peer();
  run_for(1h);
  EXPECT_TRUE(can_carry_traffic());
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);

  set_peer_prefixes({"10.1.0.0/16"});
  gateway.run_step(&Session::apply_policy);
  run_until_idle();
  EXPECT_TRUE(can_reach("10.1.9.1"));
}

TEST_F(ChildRequestsTest, ChildThatThePeerAnswersWithMoreSelectorsReplacesTheOldOne) {
  connect_peer();
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  set_peer_prefixes({"10.1.0.0/16"});

  answer_with_prefixes({"10.1.0.0/16"});
  run_for(10s);

  ASSERT_EQ(count_children(), 1U);
  EXPECT_THAT(list_missing_selectors(), IsEmpty());
}

TEST_F(ChildRequestsTest, AnswerThatAddsNoAddressIsARefusalWhoseChildStillReceives) {
  connect_peer();
  const SaId old_id = gateway.session.get_children().at(0).sa_id();
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  set_peer_prefixes({"10.1.0.0/16"});

  answer_with_prefixes({"10.1.0.0/24"});

  ASSERT_EQ(count_children(), 2U);
  EXPECT_EQ(gateway.get_outbound_children().at(0).sa_id(), old_id);
  EXPECT_THAT(gateway.get_event_reason(EventKind::negotiation_failed),
              HasSubstr("the peer answered a request for"));
  run_until_idle();
  EXPECT_EQ(peer.count_events(EventKind::child_deleted), 1U);
  EXPECT_EQ(peer.count_events(EventKind::child_created), 2U) << "the next request must wait";
}

TEST_F(ChildRequestsTest, PeerWithOneChildGetsARequestOnlyIfItHasNone) {
  gateway.policy.peer_has_one_child = true;
  change_prefixes({"10.1.0.0/16"});
  connect_peer();
  run_for(10min);
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);

  peer.start_child_deletion(peer.session.get_children().at(0).sa_id());
  run_for(3s);

  EXPECT_TRUE(can_carry_traffic());
}

TEST_F(ChildRequestsTest, AcceptedPartialCoverageCausesARequestOnlyForALostChild) {
  gateway.policy.accepts_partial_coverage = true;
  change_prefixes({"0.0.0.0/0"});
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  peer.policy.creates_child_per_prefix_pair = true;
  connect_peer();
  peer.policy.creates_child_per_prefix_pair = false;
  run_for(10min);
  EXPECT_EQ(peer.count_events(EventKind::negotiation_failed), 0U);
  ASSERT_EQ(count_children(), 2U);

  peer.start_child_deletion(peer.session.get_children().at(0).sa_id());
  run_for(3s);

  EXPECT_TRUE(can_reach("10.1.0.1") && can_reach("10.1.2.1"));
  run_for(1min);
  EXPECT_EQ(count_children(), 2U);
}

TEST_F(ChildRequestsTest, PacketsTakeTheNarrowerOfTwoNestedChildrenInEitherOrder) {
  change_prefixes({"10.1.0.0/23"});
  for (const auto& [first, second] :
       {std::pair{"10.1.0.0/24", "10.1.0.0/23"}, std::pair{"10.1.0.0/23", "10.1.0.0/24"}}) {
    peer.session = {};
    set_peer_prefixes({first});
    connect_peer();
    set_peer_prefixes({second});
    peer.start_child_creation();
    set_peer_prefixes({"10.1.0.0/23"});
    run_for(1min);

    EXPECT_THAT(gateway.get_outbound_children(), SizeIs(2));
    expect_reachable({"10.1.0.1", "10.1.1.1"});
  }
}

TEST_F(ChildRequestsTest, AddressesThatTwoChildrenMatchEquallyGetAChildOfTheirOwn) {
  gateway.policy.local_prefixes = peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/23"});
  change_prefixes({"10.1.0.0/23"});
  connect_peer();
  set_peer_prefixes({"10.1.0.0/23"});
  peer.policy.remote_prefixes = parse_prefixes({"10.2.0.0/24"});
  peer.start_child_creation();
  run_until_idle();
  EXPECT_THAT(list_missing_selectors(), testing::Contains("local 10.2.0.0/24, remote 10.1.0.0/24"));

  run_for(1min);

  EXPECT_EQ(count_children(), 3U);
  EXPECT_THAT(list_missing_selectors(), ElementsAre("local 10.2.1.0/24, remote 10.1.1.0/24"));
  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, NegotiatedSelectorsDecideAfterThePolicyHasMadeTwoChildrenEqual) {
  change_prefixes({"10.1.0.0/23"});
  connect_peer();
  set_peer_prefixes({"10.1.0.0/23"});
  peer.start_child_creation();
  run_for(1min);

  change_prefixes({"10.1.0.0/24"});

  expect_reachable({"10.1.0.1"});
}

TEST_F(ChildRequestsTest, BothEndsAgreeOnTheNewestChildAfterCrossedCreations) {
  connect_peer();
  run_for(10s);
  disable_failovers();
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  change_prefixes({"10.1.0.0/24", "10.1.2.0/23"});  // Only the narrowed children share a pair.

  gateway.run_due_timeout();
  peer.start_child_creation();
  for (SessionHost* sender : {&peer, &gateway, &gateway, &peer}) deliver_from(*sender);
  run_for(10s);

  EXPECT_EQ(count_children(), 3U);
  expect_reachable({"10.1.0.1", "10.1.2.1"});
}

TEST_F(ChildRequestsTest, TwoChangesReachADeviceWithTwoIkeSas) {
  set_peer_prefixes({"10.1.0.0/16"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  connect_peer_from_another_port();

  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  run_for(10s);
  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(10s);

  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(2));
  expect_reachable({"10.1.0.1", "10.1.1.1", "10.1.4.1"});
}

TEST_F(ChildRequestsTest, TwoChangesReachADeviceWithTwoIkeSasOnOnePort) {
  set_peer_prefixes({"10.1.0.0/16"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  connect_peer();

  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  run_for(10s);
  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(10s);

  expect_reachable({"10.1.0.1", "10.1.1.1", "10.1.4.1"});
}

TEST_F(ChildRequestsTest, UnconfirmedWiderChildOnAnOlderIkeSaStopsNoPrefix) {
  set_peer_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = peer.fails_over_before_each_message = false;
  connect_peer();
  const Session older_session = peer.session;
  connect_peer();
  run_for(1s);
  change_prefixes({"10.1.0.0/23"});
  const Session session_with_both_sas = std::exchange(peer.session, older_session);
  peer.start_child_creation();
  deliver_from(peer);
  gateway.output_queue.pop_front();
  peer.session = session_with_both_sas;

  run_for(1min);

  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, WidenedPrefixReachesADeviceWithAnIkeSaOnAnotherPort) {
  set_peer_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  connect_peer_from_another_port();

  change_prefixes({"10.1.0.0/23"});
  run_for(10s);

  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(2));
  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, WiderChildOnAnOlderIkeSaOfTheDeviceStopsNoPrefix) {
  set_peer_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  run_for(10s);
  gateway.policy.remote_prefixes = peer.policy.local_prefixes;
  gateway.policy.requests_missing_children = false;
  peer.start_child_creation();
  run_until_idle();
  set_peer_prefixes({"10.1.0.0/24"});
  connect_peer();
  set_peer_prefixes({"10.1.0.0/23"});
  gateway.policy.requests_missing_children = true;
  peer.run_step(&Session::rekey_ike_sa);

  run_for(1min);

  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, NarrowChildOnAnOlderIkeSaOfTheDeviceKeepsItsPackets) {
  set_peer_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = false;
  connect_peer();
  gateway.policy.remote_prefixes = peer.policy.local_prefixes;

  connect_peer();
  run_for(10s);

  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, RequestLeavesAStaleIkeSaBeforeItTimesOut) {
  set_peer_prefixes({"10.1.0.0/23"});
  peer.policy.sends_initial_contact = false;
  disable_failovers();
  connect_peer();
  const Session older_session = peer.session;
  connect_peer_from_another_port();
  run_for(10s);
  peer.session = older_session;
  // The copy has answered no request, so the gateway's message IDs are ahead of it.
  change_prefixes({"10.1.0.0/23"});

  run_for(10s);

  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(2));
  EXPECT_TRUE(can_reach("10.1.0.1") && can_reach("10.1.1.1"));
  run_for(10min);
  ASSERT_THAT(gateway.session.get_local_ike_spis(), SizeIs(1));
  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, WideningThatCrossesAnExchangeOfThePeerLeavesBothWithTheSameChildren) {
  for (const bool is_rekey : {false, true}) {
    SCOPED_TRACE(is_rekey);
    peer.session = {};
    set_peer_prefixes({"10.1.0.0/24"});
    change_prefixes({"10.1.0.0/24"});
    connect_peer();
    run_for(10s);
    disable_failovers();
    if (is_rekey) {
      peer.start_child_rekey();
    } else {
      set_peer_prefixes({"10.1.0.0/25"});
      peer.start_child_creation();
    }
    deliver_from(peer);
    const Datagram delayed_response = take_datagram(gateway);
    set_peer_prefixes({"10.1.0.0/23"});

    change_prefixes({"10.1.0.0/23"});
    run_until_idle();
    peer.receive_datagram(delayed_response);
    run_for(20s);

    EXPECT_EQ(count_children(), is_rekey ? 2U : 3U);
    EXPECT_EQ(peer.session.get_children().size(), count_children());
    expect_reachable({"10.1.0.1", "10.1.0.129", "10.1.1.1"});
  }
}

TEST_F(ChildRequestsTest, WideningWhileTheDeleteOfARekeyIsLostLeavesNoOverlap) {
  set_peer_prefixes({"10.1.0.0/16"});
  change_prefixes({"10.1.0.0/24", "10.1.4.0/24"});
  connect_peer();
  run_for(10s);
  disable_failovers();
  peer.start_child_rekey();
  for (SessionHost* sender : {&peer, &gateway}) deliver_from(*sender);
  ASSERT_THAT(peer.output_queue, SizeIs(1)) << "expected the DELETE of the predecessor";
  peer.output_queue.clear();

  change_prefixes({"10.1.0.0/23", "10.1.4.0/24"});
  run_for(1min);

  EXPECT_EQ(count_children(), 2U);
  expect_reachable({"10.1.0.1", "10.1.1.1", "10.1.4.1"});
}

TEST_F(ChildRequestsTest, PeerNeverGetsAChildThatWasDeletedWhileItsResponseWasLost) {
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  connect_peer();
  disable_failovers();
  set_peer_prefixes({"10.1.2.0/25"});
  peer.start_child_creation();
  set_peer_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  deliver_from(peer);
  gateway.output_queue.clear();
  is_partitioned = true;
  run_for(10s);
  is_partitioned = false;

  change_prefixes({"10.1.0.0/24"});
  run_for(20s);
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  run_for(10s);

  EXPECT_THAT(peer.session.get_children(), SizeIs(1));
  expect_reachable({"10.1.0.1", "10.1.2.1"});
}

TEST_F(ChildRequestsTest, PeerKeepsNoChildWhoseSuccessorWasDeletedWhileItsResponseWasLost) {
  connect_peer();
  disable_failovers();
  const Spi old_spi = peer.session.get_children().at(0).inbound_spi();
  peer.start_child_rekey();
  deliver_from(peer);
  gateway.output_queue.clear();
  is_partitioned = true;
  run_for(10s);
  is_partitioned = false;

  change_prefixes({"10.1.2.0/24"});
  run_for(30s);

  for (const auto& child : peer.session.get_children()) EXPECT_NE(child.inbound_spi(), old_spi);
}

TEST_F(ChildRequestsTest, DeleteOfAnExcludedChildDoesNotOvertakeTheResponseThatCreatedIt) {
  connect_peer();
  disable_failovers();
  peer.start_child_rekey();
  deliver_from(peer);
  const Datagram delayed_response = take_datagram(gateway);

  change_prefixes({"10.1.2.0/24"});
  run_until_idle();
  peer.receive_datagram(delayed_response);
  run_for(20s);

  EXPECT_THAT(peer.session.get_children(), IsEmpty());
}

TEST_F(ChildRequestsTest, ResponseIsRepeatedUnchangedAfterThePeerAcceptedARekeyOfItsChild) {
  connect_peer();
  disable_failovers();
  peer.start_child_rekey();
  const Datagram request = take_datagram(peer);
  gateway.receive_datagram(request);
  const Datagram response = take_datagram(gateway);
  peer.receive_datagram(response);
  peer.output_queue.clear();  // Its DELETE would acknowledge the response.

  gateway.run_step(&Session::rekey_child, gateway.session.get_children().back().sa_id());
  run_until_idle();
  ASSERT_EQ(gateway.count_events(EventKind::child_rekeyed), 2U);
  gateway.receive_datagram(request);

  EXPECT_EQ(take_datagram(gateway).payload, response.payload);
}

TEST_F(ChildRequestsTest, SuccessorThatThePeerDiscardedInARekeyCollisionIsReplaced) {
  connect_peer();
  const Session session_before_rekey = peer.session;
  peer.start_child_rekey();
  deliver_from(peer);
  gateway.output_queue.clear();
  peer.session = session_before_rekey;
  peer.fails_over_before_each_message = false;
  gateway.events.clear();

  gateway.run_step(&Session::rekey_child, gateway.session.get_children().back().sa_id());
  run_for(1min);

  ASSERT_THAT(gateway.get_event_reason(EventKind::rekey_postponed), testing::Not(IsEmpty()));
  EXPECT_EQ(gateway.count_events(EventKind::child_created), 1U);
  expect_reachable({"10.1.0.1"});
}

TEST_F(ChildRequestsTest, SuccessorThatThePeerDiscardedIsReplaced) {
  connect_peer();
  disable_failovers();
  const Session session_before_rekey = peer.session;
  peer.start_child_rekey();
  deliver_from(peer);
  gateway.output_queue.clear();
  peer.session = session_before_rekey;
  gateway.events.clear();

  run_for(29s);
  EXPECT_EQ(gateway.count_events(EventKind::child_deleted), 0U);
  run_for(1s);

  EXPECT_EQ(gateway.count_events(EventKind::child_created), 1U);
  run_for(5min);
  EXPECT_EQ(count_children(), 1U);
  expect_reachable({"10.1.0.1"});
}

TEST_F(ChildRequestsTest, StateWithoutRequestsAndWithReservedFieldsGetsItsMissingChildren) {
  change_prefixes({"10.1.0.0/23"});
  connect_peer();
  proto::ike::Session stored;
  ASSERT_TRUE(stored.ParseFromString(copy_to_string(gateway.session.serialize_state())));
  stored.clear_child_requests();
  stored.mutable_ike_sas(0)->clear_last_response_child_id();
  auto& reserved_fields = *stored.GetReflection()->MutableUnknownFields(&stored);
  reserved_fields.AddLengthDelimited(4, stored.children(0).SerializeAsString());
  reserved_fields.AddVarint(82, 1);
  gateway.session = Session::restore_state(as_byte_span(stored.SerializeAsString())).value();
  set_peer_prefixes({"10.1.0.0/23"});

  EXPECT_TRUE(gateway.run_step(&Session::apply_policy).must_store);
  run_for(5s);

  expect_reachable({"10.1.0.1", "10.1.1.1"});
}

TEST_F(ChildRequestsTest, UnansweredIkeAuthEndsAfterFifteenSeconds) {
  gateway.policy.initiates_handshakes = true;
  disable_failovers();
  start_handshake(gateway);
  for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
  is_partitioned = true;  // As if the peer had deleted its half-open IKE SA.

  run_for(15s - 1ms);
  EXPECT_FALSE(gateway.session.needs_handshake());
  run_for(1ms);
  EXPECT_TRUE(gateway.session.needs_handshake());
}

// Libreswan answers INVALID_SYNTAX if it selects a group other than that of the key share.
TEST_F(ChildRequestsTest, RequestForAnAddedPrefixOffersOnlyTheGroupOfItsKeyShare) {
  set_peer_prefixes({"10.1.0.0/16"});
  connect_peer();
  run_for(5s);
  IkeSaKeys peer_keys = gateway.half_open_sas.at(0).get_keys();
  peer_keys.local_role = Role::initiator;
  const auto count_requests = [&] {
    std::size_t request_count = 0;
    for (gateway.run_due_timeout(); !gateway.output_queue.empty(); ++request_count) {
      const Payloads request =
          parse_payloads(decrypt_message(peer_keys, gateway.output_queue.front().payload).value())
              .value();
      for (const Proposal& proposal : request.proposals)
        EXPECT_THAT(proposal.groups, testing::Each(request.key_exchange.group));
      for (SessionHost* sender : {&gateway, &peer}) deliver_from(*sender);
    }
    return request_count;
  };
  gateway.policy.esp.groups = {DhGroup::p_384, DhGroup::x25519, DhGroup::p_256};
  peer.policy.esp.groups = {DhGroup::p_384};

  change_prefixes({"10.1.0.0/24", "10.1.2.0/24"});
  EXPECT_EQ(count_requests(), 3U);
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24"});
  EXPECT_EQ(count_requests(), 1U);
  EXPECT_TRUE(can_carry_traffic(3));
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 0U);

  peer.policy.esp.groups = {DhGroup::modp_2048};
  change_prefixes({"10.1.0.0/24", "10.1.2.0/24", "10.1.4.0/24", "10.1.6.0/24"});
  EXPECT_EQ(count_requests(), 3U);
  EXPECT_EQ(gateway.count_events(EventKind::negotiation_failed), 1U);
}

}  // namespace
}  // namespace ipsecgw::ike
