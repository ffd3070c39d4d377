#include "control_plane/bgp/session.h"

#include <gmock/gmock.h>

#include "control_plane/bgp/testing/session_rig.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw::bgp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

void announce_routes(SessionRig& rig, std::size_t count) {
  for (std::size_t number = 0; number < count; ++number) {
    rig.device.announce_route(make_numbered_prefix(number));
  }
}

void expect_intact_session(SessionRig& rig) {
  rig.run_for(15s);
  EXPECT_EQ(rig.device.get_reset_count(), 0U)
      << rig.device.get_last_error() << "; " << rig.record.last_error();
  EXPECT_TRUE(rig.device.is_converged());
  EXPECT_EQ(rig.get_learned_routes(), rig.device.get_announced_routes());
  peer::BgpDevice::RouteMap expected_routes;
  for (ExportedRoute& route : rig.policy.list_exported_routes()) {
    route.as_path.insert(route.as_path.begin(), SessionRig::gateway_as);
    expected_routes[route.prefix] = {route.as_path, rig.policy.exported_med};
  }
  EXPECT_EQ(rig.device.get_received_routes(), expected_routes);
}

// The session is established, and two echoes ahead of its record.
class BgpSessionTest : public testing::Test, public SessionRig {
 protected:
  explicit BgpSessionTest(const peer::BgpDevice::Config& config = make_device_config())
      : SessionRig(1, config) {
    announce_routes(*this, 3);
    run_for(25s);
  }

  // Runs until a controller has sent a segment with payload, which is then in flight.
  void run_until_payload() {
    sent_packets.clear();
    while (sent_packets.empty() || parse_tcp_packet(sent_packets.back())->payload.empty()) {
      run_for(step_interval);
    }
  }
};

TEST_F(BgpSessionTest, ExchangesRoutesOfBothFamilies) {
  device.announce_route(make_prefix("2001:db8:1::/48"), /*as_path_length=*/3, /*med=*/7);
  device.withdraw_route(make_numbered_prefix(1));
  policy.exported_med = 20;
  set_exports({{make_prefix("2001:db8:2::/48"), {65'020, 70'000}}, {make_prefix("0.0.0.0/0"), {}}});

  expect_intact_session(*this);
  EXPECT_EQ(record.learned_prefix_count(), 3U);
  EXPECT_EQ(record.advertised_prefix_count(), 2U);
  EXPECT_EQ(count_events("bgp_established"), 1U);
}

TEST_F(BgpSessionTest, IdleSessionCommitsOnlyOnceAfterATakeover) {
  device.withdraw_route(make_numbered_prefix(0));
  run_for(1s);
  commit_count = 0;
  run_for(300s);
  EXPECT_EQ(commit_count, 0U);

  replace_controllers();
  run_for(300s);

  EXPECT_EQ(commit_count, 1U);
  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, DeviceThatSendsOnlyUpdatesGetsKeepalivesThroughTakeovers) {
  for (std::uint32_t second = 1; second < 120; ++second) {
    device.announce_route(make_numbered_prefix(0), /*as_path_length=*/1, /*med=*/second);
    if (second > 40 && second % 8 == 0) replace_controllers();
    run_for(1s);
  }
  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, SuccessorWithAnEarlierClockContinues) {
  replace_controllers();
  controllers.back().clock_offset = -1h;
  set_exports({});

  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, SuccessorsUpdateDoesNotCollideWithAnEchoInFlight) {
  max_delay = 300ms;
  for (std::size_t round = 0; round < 20; ++round) {
    run_for(15s);
    run_until_payload();
    max_delay = 0s;
    replace_controllers();
    set_exports({{make_numbered_prefix(500 + round), {}}});
    run_for(1s);
    max_delay = 300ms;
  }
  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, ProposalOfAPausedControllerLosesAfterItsSuccessorsKeepalives) {
  set_exports({});
  while (controllers[0].session.find_proposal() == nullptr) run_for(step_interval);
  controllers[0].is_paused = true;
  set_exports({{make_prefix("172.16.0.0/16"), {}}});
  add_controller();
  run_for(45s);

  controllers[0].is_paused = false;

  run_for(60s);
  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, DeposedControllerThatGetsNoPacketsDoesNotEndTheSession) {
  add_controller();
  run_for(200s);
  controllers[0].follows_commits = false;
  run_for(200s);

  expect_intact_session(*this);
}

// Without the store, only a failed commit shows the successor that its record is outdated.
TEST_F(BgpSessionTest, SuccessorThatLacksACommittedUpdateFindsItBeforeTheHoldTime) {
  const proto::BgpRecord outdated_record = record;
  device.withdraw_route(make_numbered_prefix(0));
  run_for(1s);

  replace_controllers();
  controllers[0].mirror = outdated_record;
  controllers[0].follows_commits = false;
  run_for(15s);

  EXPECT_EQ(controllers[0].mirror.id(), record.id());
  run_for(30s);
  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, SilentDeviceLosesItsRoutesAfterTheHoldTime) {
  for (const bool has_takeover : {false, true}) {
    loss_percent = 100;
    if (has_takeover) replace_controllers();
    run_for(19s);
    EXPECT_EQ(record.learned_prefix_count(), 3U);
    run_for(12s);
    EXPECT_EQ(record.learned_prefix_count(), 0U);
    EXPECT_THAT(record.last_error(), HasSubstr("hold time of 30 s"));
    loss_percent = 0;
    run_for(10s);
  }
}

TEST_F(BgpSessionTest, OutdatedRecordOfAnotherLineageResetsTheSession) {
  const proto::BgpRecord stored_record = record;
  device.withdraw_route(make_numbered_prefix(0));
  run_for(1s);

  record = stored_record;
  ++lineage;
  replace_controllers();
  run_for(3s);

  EXPECT_EQ(device.get_reset_count(), 1U);
  EXPECT_EQ(get_learned_routes(), device.get_announced_routes());
}

TEST_F(BgpSessionTest, AuthorContinuesInAnotherLineage) {
  ++lineage;
  run_for(1s);
  replace_controllers();

  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, ConnectionWithoutARecordIsReset) {
  record.Clear();
  replace_controllers();
  run_for(13s);

  EXPECT_EQ(device.get_last_error(), "the gateway reset the connection");
  EXPECT_EQ(record.learned_prefix_count(), 3U);
}

TEST_F(BgpSessionTest, RestartedDeviceReplacesItsSession) {
  device.restart_speaker();
  device.withdraw_route(make_numbered_prefix(0));

  expect_intact_session(*this);
  EXPECT_EQ(count_events("bgp_established"), 2U);
}

TEST_F(BgpSessionTest, ConnectionOfAnotherProgramLeavesTheSessionAlone) {
  TcpSegment segment{.source = {make_device_config().address, 1234},
                     .destination = {make_device_config().gateway_address, bgp_tcp_port},
                     .is_syn = true};
  send_to_gateway(build_tcp_packet(segment));
  segment.is_syn = false;
  segment.sequence = 1;
  segment.acknowledgement = parse_tcp_packet(sent_packets.back())->sequence + 1;
  segment.payload = as_byte_span("GET / HTTP/1.0\r\n\r\n");
  send_to_gateway(build_tcp_packet(segment));

  expect_intact_session(*this);
}

TEST_F(BgpSessionTest, RoutesAboveTheQuotaAreIgnoredUntilThereIsRoom) {
  set_import_policy(5, std::nullopt);
  announce_routes(*this, 8);
  run_for(1s);
  EXPECT_EQ(record.learned_prefix_count(), 5U);
  EXPECT_TRUE(record.is_over_quota());

  device.withdraw_route(make_numbered_prefix(0));
  run_for(1s);
  EXPECT_TRUE(get_learned_routes().contains(make_numbered_prefix(5)));
  EXPECT_EQ(count_events("bgp_prefix_limit"), 1U);

  set_import_policy(7, std::nullopt);
  expect_intact_session(*this);
  EXPECT_FALSE(record.is_over_quota());
}

TEST_F(BgpSessionTest, ChangedFilterAppliesToRoutesThatWereAlreadyAnnounced) {
  announce_routes(*this, 20);
  run_for(1s);

  set_import_policy(100, make_numbered_prefix(2));
  run_for(1s);
  EXPECT_THAT(get_learned_routes(), ElementsAre(Key(make_numbered_prefix(2))));
  EXPECT_EQ(record.rejected_size(), Speaker::max_rejected_count);
  EXPECT_TRUE(record.has_more_rejected());

  set_import_policy(100, std::nullopt);
  expect_intact_session(*this);
  EXPECT_THAT(record.rejected(), IsEmpty());
}

TEST_F(BgpSessionTest, MalformedAttributeWithdrawsOnlyItsRoutes) {
  device.send_bytes(
      encode_message(MessageType::update,
                     decode_hex("0000 0014 40010109 4002060201 0000fdf2 400304a9fe0a02 180a0001")));
  run_for(1s);

  EXPECT_THAT(get_learned_routes(),
              ElementsAre(Key(make_numbered_prefix(0)), Key(make_numbered_prefix(2))));
  EXPECT_EQ(count_events("bgp_malformed_update"), 1U);
  EXPECT_EQ(device.get_reset_count(), 0U);
}

TEST_F(BgpSessionTest, FramingErrorIsNotified) {
  device.send_bytes(Bytes(header_size, 0));
  run_for(1s);

  EXPECT_THAT(device.get_last_error(), HasSubstr("code 1, subcode 1"));
  EXPECT_EQ(record.learned_prefix_count(), 0U);
}

TEST_F(BgpSessionTest, ChangedPeerAsEndsTheSessionAndRefusesTheNext) {
  policy.peer_as = 65'011;
  run_for(1s);
  EXPECT_THAT(device.get_last_error(), HasSubstr("configuration change"));

  run_for(2s);
  EXPECT_THAT(device.get_last_error(), HasSubstr("bad peer AS"));
  EXPECT_THAT(record.last_error(), HasSubstr("has AS 65010, but bgp_peer_as is 65011"));
}

TEST_F(BgpSessionTest, TurningBgpOffExceedsNoQuota) {
  policy.peer_as = 0;
  set_import_policy(0, std::nullopt);
  run_for(1s);

  EXPECT_THAT(device.get_last_error(), HasSubstr("de-configured"));
  EXPECT_EQ(record.learned_prefix_count(), 0U);
  EXPECT_EQ(count_events("bgp_prefix_limit"), 0U);
}

TEST_F(BgpSessionTest, RouteRefreshRepeatsTheAdvertisement) {
  device.send_bytes(encode_route_refresh(AddressFamily::ipv4));
  run_until_payload();

  ByteSpan stream = parse_tcp_packet(sent_packets.back())->payload;
  stream = stream.subspan(count_leading_keepalive_bytes(stream));
  EXPECT_THAT(parse_update(take_message(stream).value().value().body, true).value().announced,
              ElementsAre(make_prefix("172.16.0.0/16")));
}

TEST_F(BgpSessionTest, LargeAdvertisementIsSplitAndLeavesNoOutputInTheRecord) {
  std::vector<ExportedRoute> routes;
  for (std::uint32_t number = 0; number < 10'000; ++number) {
    routes.push_back({make_numbered_prefix(number), {1 + number % 500}});
  }
  set_exports(routes);
  for (int step = 0; step < 100; ++step) {
    run_for(step_interval);
    ASSERT_LT(record.connection().output().size(), 2 * Speaker::max_advertisement_size);
  }

  expect_intact_session(*this);
  EXPECT_THAT(record.connection().output(), IsEmpty());
}

TEST(BgpOpenTest, ShortHoldTimeIsRefused) {
  peer::BgpDevice::Config config = SessionRig::make_device_config();
  config.hold_time_seconds = 9;
  SessionRig rig(1, config);
  rig.run_for(1s);

  EXPECT_THAT(rig.device.get_last_error(), HasSubstr("unacceptable hold time"));
  EXPECT_THAT(rig.record.last_error(), HasSubstr("hold time is 9 s, expected at least 30 s"));
}

class BgpGracefulRestartTest : public BgpSessionTest {
 protected:
  BgpGracefulRestartTest() : BgpSessionTest(make_config()) {}

  static peer::BgpDevice::Config make_config() {
    peer::BgpDevice::Config config = make_device_config();
    config.restart_time_seconds = 20;
    return config;
  }

  // The device resets the connection, and is silent afterwards.
  void lose_device() {
    run_until_payload();
    const TcpSegment echo = parse_tcp_packet(sent_packets.back()).value();
    loss_percent = 100;
    send_to_gateway(build_tcp_packet({.source = echo.destination,
                                      .destination = echo.source,
                                      .sequence = *echo.acknowledgement,
                                      .is_reset = true}));
  }
};

TEST_F(BgpGracefulRestartTest, StaleRoutesStayUntilTheEndOfRib) {
  device.restart_speaker();
  device.withdraw_route(make_numbered_prefix(0));

  for (int step = 0; step < 100; ++step) {
    run_for(step_interval);
    ASSERT_GE(record.learned_prefix_count(), 2U);
  }
  EXPECT_EQ(get_learned_routes(), device.get_announced_routes());
}

TEST_F(BgpGracefulRestartTest, StaleRoutesEndWithAChangeOfThePeerAs) {
  lose_device();
  run_for(1s);
  ASSERT_EQ(record.learned_prefix_count(), 3U);

  policy.peer_as = 65'011;
  ++policy.import_version;
  run_for(1s);

  EXPECT_EQ(record.learned_prefix_count(), 0U);
}

TEST_F(BgpGracefulRestartTest, StaleRoutesEndAfterTheRestartTime) {
  lose_device();
  run_for(19s);
  EXPECT_EQ(record.state(), proto::BGP_STATE_IDLE);
  EXPECT_EQ(record.learned_prefix_count(), 3U);

  replace_controllers();
  run_for(2s);
  EXPECT_EQ(record.learned_prefix_count(), 0U);
}

TEST(BgpTakeoverTest, RandomTakeoversUnderLossAndChurnResetNothing) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    SessionRig rig(seed);
    const auto sample = [&](std::uint32_t count) {
      return rig.random.generate_integer<std::uint32_t>() % count;
    };
    rig.run_for(1s);
    rig.loss_percent = 5;
    rig.max_delay = 60ms;
    for (int round = 0; round < 150; ++round) {
      const IpPrefix prefix = make_numbered_prefix(sample(20));
      if (sample(3) == 0) rig.device.announce_route(prefix, 1 + sample(3));
      if (sample(5) == 0) rig.device.withdraw_route(prefix);
      if (sample(5) == 0) rig.set_exports({{make_numbered_prefix(100 + sample(3)), {}}});
      rig.run_for(sample(8) == 0 ? sample(25) * 1s : sample(10) * SessionRig::step_interval);
      if (sample(2) == 0) continue;
      rig.controllers.back().follows_commits = sample(2) == 0;
      rig.add_controller().clock_offset = sample(2000) * 1ms;
      // Otherwise the previous controller keeps running.
      rig.controllers.erase(rig.controllers.begin(), rig.controllers.end() - 1 - sample(2));
    }
    rig.loss_percent = 0;
    expect_intact_session(rig);
  }
}

}  // namespace
}  // namespace ipsecgw::bgp
