#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/store/traffic_records.h"

namespace ipsecgw {
namespace {

// No front end runs, so neither the device nor the VTEP answers a probe.
class TunnelDiagnosisTest : public ApiServiceTest {
 protected:
  TunnelDiagnosisTest() {
    post_json(tunnels_path, make_tunnel());
    loop.run_for(1s);
  }

  [[nodiscard]] const proto::TunnelRecord& get_tunnel(const std::string& name) const {
    return *state.tunnels.find_record(state.get_tunnels_by_name().at({"acme", name}));
  }

  void store_totals(const std::string& name, std::uint64_t inbound_count,
                    std::uint64_t outbound_count) {
    const proto::TunnelRecord& tunnel = get_tunnel(name);
    proto::TunnelTraffic& totals = totals_[tunnel.index()];
    totals.set_tunnel_index(tunnel.index());
    totals.set_tunnel_uid(tunnel.uid());
    totals.set_inbound_packets(inbound_count);
    totals.set_outbound_packets(outbound_count);
    totals.set_unix_milliseconds(loop.get_wall_time().time_since_epoch() / 1ms);
    proto::TrafficRecord record;
    for (const auto& [index, other] : totals_) *record.add_tunnels() = other;
    control_plane.put_record(&ClusterState::traffic, tunnel.index() / traffic_chunk_size, record);
  }

  nlohmann::json diagnose_leg(const std::string& leg) {
    const nlohmann::json checks = get_json(office_path + "/diagnose")["checks"];
    return *std::ranges::find_if(checks, [&](const auto& check) { return check["leg"] == leg; });
  }

  std::map<TunnelIndex, proto::TunnelTraffic> totals_;
};

TEST_F(TunnelDiagnosisTest, SilentDeviceIsOkOnlyWhileItSends) {
  proto::SessionRecord session;
  session.set_child_sa_count(1);
  control_plane.put_record(&ClusterState::sessions, get_tunnel("office").index(), session);
  store_totals("office", /*inbound_count=*/3, /*outbound_count=*/3);
  EXPECT_EQ(diagnose_leg("device")["status"], "ok");

  loop.run_for(1min);

  EXPECT_EQ(diagnose_leg("device")["status"], "unknown");
}

TEST_F(TunnelDiagnosisTest, SilentVtepFailsOnlyIfItHasSentToNoTunnel) {
  post_json(tunnels_path, make_tunnel(R"({"name": "shop", "peer_id": "shop.acme.example",
      "remote_prefixes": ["10.1.1.0/24"]})"));
  store_totals("office", /*inbound_count=*/3, /*outbound_count=*/0);
  EXPECT_EQ(diagnose_leg("vtep")["status"], "failed");

  store_totals("shop", /*inbound_count=*/1, /*outbound_count=*/1);

  EXPECT_EQ(diagnose_leg("vtep")["status"], "unknown");
}

TEST_F(TunnelDiagnosisTest, DeviceLegNamesWhatTheDeviceHasRequested) {
  proto::TunnelEventsRecord record;
  record.set_tunnel_uid(get_tunnel("office").uid());
  for (const char* message : {"TS_UNACCEPTABLE: 192.168.1.0/24",
                              "TS_UNACCEPTABLE: the peer refused a child with 10.1.0.0/24"}) {
    proto::TunnelEvent& event = *record.add_events();
    event.set_kind("negotiation_failed");
    event.set_message(message);
  }
  control_plane.put_record(&ClusterState::tunnel_events, get_tunnel("office").index(), record);

  EXPECT_THAT(diagnose_leg("device").value("detail", ""), testing::HasSubstr("192.168.1.0/24"));
}

}  // namespace
}  // namespace ipsecgw
