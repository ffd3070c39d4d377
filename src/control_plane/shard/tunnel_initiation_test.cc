#include "control_plane/shard/tunnel_initiation.h"

#include <gmock/gmock.h>

#include "control_plane/shard/liveness_schedule.h"
#include "control_plane/shard/testing/shard_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// The peer never answers, and each attempt of tunnel 1 ends after one transmission.
struct TunnelInitiationTest : ::testing::Test, ShardCluster {
  TunnelInitiationTest() {
    set_gateway_address("192.0.2.1");
    network.set_delivery_policy([this](const Member&, const Member&, const auto& message) {
      request_count += message.has_ike_datagram() ? 1 : 0;
      return std::vector<Duration>{100us};
    });
    create_tunnel(1);
    configure_tunnel();
  }

  void set_gateway_address(std::string_view address) {
    proto::FrontendGroupRecord group;
    *group.mutable_ike_endpoint() = to_proto(Endpoint{IpAddress::parse(address).value(), 500});
    put_record(state.frontend_groups, std::string("default"), group);
  }

  void configure_tunnel(TunnelIndex index = 1, const std::string& address = "203.0.113.7") {
    loop.run_for(1ms);
    proto::TunnelRecord tunnel = *state.tunnels.find_record(index);
    tunnel.set_peer_address(to_proto(IpAddress::parse(address).value()));
    if (index == 1) tunnel.set_dpd_timeout_seconds(1);
    put_record(state.tunnels, index, tunnel);
  }

  int count_requests(Duration duration) {
    request_count = 0;
    loop.run_for(duration);
    return request_count;
  }

  int request_count = 0;
};

TEST_F(TunnelInitiationTest, BacksOffUntilTheTunnelChangesOrItsShardMoves) {
  EXPECT_EQ(count_requests(100s), 6);  // After about 1, 3, 7, 15, 31 and 63 s.
  EXPECT_EQ(count_requests(5 * InitiationSchedule::max_interval), 5);

  configure_tunnel();
  EXPECT_EQ(count_requests(100s), 6);
  replace_controller();
  EXPECT_EQ(count_requests(100s), 6);
}

TEST_F(TunnelInitiationTest, StopsWhenThePeerAddressBecomesTheGateways) {
  EXPECT_EQ(count_requests(2s), 1);

  set_gateway_address("203.0.113.7");

  EXPECT_EQ(count_requests(100s), 0);
  EXPECT_THAT(state.tunnel_events.find_record(1)->DebugString(),
              ::testing::HasSubstr("unusable_peer_address"));
}

TEST_F(TunnelInitiationTest, ThousandTunnelsShareTheBudgetOfOneNetwork) {
  controllers.back().reset();
  for (TunnelIndex index = 2; index <= 1000; ++index) {
    create_tunnel(index);
    configure_tunnel(index, fmt::format("203.0.113.{}", 1 + index % 200));
  }
  replace_controller();
  EXPECT_NEAR(count_requests(10s), InitiationLimiter::burst_size + 9, 1);
  EXPECT_NEAR(count_requests(100s), 100, 1);

  create_tunnel(1001, {.tenant = "globex"});
  configure_tunnel(1001);
  loop.run_for(3s);
  EXPECT_NE(state.sessions.find_record(1001), nullptr);
}

TEST(InitiationLimiterTest, SuccessAndCancellationCostNoToken) {
  VirtualEventLoop loop;
  InitiationLimiter limiter(loop);
  const IpAddress address = IpAddress::parse("203.0.113.7").value();
  std::vector<std::shared_ptr<const InitiationLimiter::TokenRequest>> requests(100);
  for (auto& request : requests)
    request = limiter.request_token(address, /*is_proven=*/false, "acme", [] {});
  requests.erase(requests.begin(), requests.end() - 2);
  EXPECT_FALSE(requests.front()->is_granted);
  limiter.refund_token(address);
  EXPECT_TRUE(requests.front()->is_granted);
  EXPECT_FALSE(requests.back()->is_granted);
}

TEST(LivenessScheduleTest, ChecksOnlyAPeerWithoutARecentRequestAndPacesTheChecks) {
  const TimePoint time(1h);
  Pacer pacer(1s);
  LivenessSchedule schedule;
  schedule.record_peer_request(time);
  schedule.record_silence(time + 4s, 10s);
  EXPECT_FALSE(schedule.start_check(time + 4s, pacer));
  schedule.record_peer_request(time + 8s);
  EXPECT_FALSE(schedule.start_check(time + 10s, pacer));

  schedule.record_silence(time + 14s, 10s);
  std::ignore = pacer.reserve_start_time(time + 18s);
  EXPECT_FALSE(schedule.start_check(time + 18s, pacer));
  EXPECT_TRUE(schedule.start_check(time + 19s, pacer));
}

}  // namespace
}  // namespace ipsecgw
