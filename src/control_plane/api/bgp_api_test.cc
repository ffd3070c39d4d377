#include <gmock/gmock.h>

#include "control_plane/api/bgp_diagnosis.h"
#include "control_plane/api/testing/api_service_fixture.h"
#include "shared/common/packed_prefixes.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;

class BgpApiTest : public ApiServiceTest {
 protected:
  static nlohmann::json make_bgp_tunnel(const std::string& name, const char* patch = "{}") {
    nlohmann::json tunnel = make_tunnel(R"({"remote_prefixes": null, "bgp_peer_as": 65010,
        "inside_addresses": ["169.254.10.1/30"], "committed_rate": "1mbit"})");
    tunnel.update({{"name", name}, {"peer_id", name + ".acme.example"}});
    tunnel.merge_patch(nlohmann::json::parse(patch));
    return tunnel;
  }
  void create_tunnel(const std::string& name, const char* patch = "{}") {
    const HttpResponse response = send_request("POST", tunnels_path, make_bgp_tunnel(name, patch));
    ASSERT_EQ(response.status, HttpStatus::created) << response.body;
  }
  std::string get_refusal(const std::string& method, const std::string& path,
                          const nlohmann::json& body) {
    const HttpResponse response = send_request(method, path, body);
    EXPECT_GE(response.status, HttpStatus::bad_request) << body;
    return response.body;
  }
  const proto::TunnelRecord& get_tunnel(const std::string& name) {
    const ClusterState& state = controller_.context.state;
    return *state.tunnels.find_record(state.get_tunnels_by_name().at({"acme", name}));
  }
  // Each route has the tunnel's peer AS as_path_length times.
  static proto::SessionRecord make_session(
      std::initializer_list<std::pair<std::string_view, int>> routes) {
    proto::SessionRecord session;
    session.set_child_sa_count(1);
    proto::BgpRecord& bgp = *session.mutable_bgp();
    bgp.set_state(proto::BGP_STATE_ESTABLISHED);
    bgp.set_learned_prefix_count(static_cast<std::uint32_t>(routes.size()));
    for (const auto& [prefix, as_path_length] : routes) {
      proto::BgpRouteGroup& group = *bgp.add_learned();
      append_packed_prefix(group, IpPrefix::parse(prefix).value());
      group.mutable_as_path()->Resize(as_path_length, 65'010);
    }
    append_packed_prefix(*bgp.add_advertised(), IpPrefix::parse("10.2.0.0/24").value());
    return session;
  }
  void put_session(const std::string& name, proto::SessionRecord session) {
    session.set_sa_set_version(++version_);
    control_plane.put_record(&ClusterState::sessions, get_tunnel(name).index(), session);
    loop.run_for(100ms);
  }

  std::uint64_t version_ = 0;
};

TEST_F(BgpApiTest, ReadsAsNumbersAsRoutersWriteThem) {
  create_tunnel("office");
  for (const auto& [text, number] : std::map<std::string, std::uint32_t>{
           {" AS65001 ", 65'001}, {"1.10", 65'546}, {"4200000000", 4'200'000'000}}) {
    ASSERT_EQ(send_request("PATCH", office_path, {{"bgp_peer_as", text}}).status, HttpStatus::ok);
    EXPECT_EQ(get_json(office_path).at("bgp_peer_as"), number);
  }
  for (const char* text : {"0", "23456", "65535", "4294967295", "4294967296", "-1", "1.65536", "1.",
                           "as", "", "64512"}) {
    EXPECT_THAT(get_refusal("PATCH", office_path, {{"bgp_peer_as", text}}),
                HasSubstr("bgp_peer_as"));
  }
  EXPECT_THAT(get_refusal("PATCH", office_path, {{"bgp_peer_as", 1.10}}),
              HasSubstr("expected a string"));
}

TEST_F(BgpApiTest, RefusesATunnelThatCouldHaveNoRoute) {
  EXPECT_THAT(get_refusal("POST", tunnels_path, make_bgp_tunnel("a", R"({"bgp_peer_as": null})")),
              HasSubstr("remote_prefixes"));
  EXPECT_THAT(
      get_refusal("POST", tunnels_path, make_bgp_tunnel("a", R"({"inside_addresses": null})")),
      HasSubstr("inside_addresses"));
  create_tunnel("office");
  EXPECT_THAT(get_refusal("PATCH", office_path, {{"bgp_peer_as", "none"}}),
              HasSubstr("remote_prefixes"));
  EXPECT_THAT(get_refusal("PATCH", networks_path + "/lan", {{"bgp_local_as", 65'010}}),
              HasSubstr("tunnel 'office'"));
  EXPECT_THAT(get_refusal("DELETE", networks_path + "/lan", {}), HasSubstr("tunnel 'office'"));
}

TEST_F(BgpApiTest, TunnelsReserveTheirPrefixesFromTheNetworksQuota) {
  for (int index = 0; index < 10; ++index) {
    create_tunnel(fmt::format("office-{}", index), R"({"bgp_max_prefixes": 1000})");
  }
  EXPECT_THAT(get_refusal("POST", tunnels_path, make_bgp_tunnel("a")), HasSubstr("10000"));

  ASSERT_EQ(send_request("PATCH", office_path + "-0", {{"bgp_max_prefixes", 900}}).status,
            HttpStatus::ok);
  create_tunnel("a");
  EXPECT_THAT(get_refusal("PATCH", tunnels_path + "/a", {{"bgp_max_prefixes", 101}}),
              HasSubstr("bgp_max_prefixes"));
  ASSERT_LT(send_request("DELETE", office_path + "-1").status, HttpStatus::bad_request);
  create_tunnel("b", R"({"bgp_max_prefixes": 1000})");
}

TEST_F(BgpApiTest, ListsTheRoutesThatFrontEndsSelect) {
  create_tunnel("a");
  create_tunnel("b");
  create_tunnel("c", R"({"bgp_peer_as": null, "remote_prefixes": ["10.5.0.0/24"]})");
  put_session("a", make_session({{"10.1.0.0/24", 1}, {"10.3.0.0/24", 2}, {"10.5.0.0/24", 1}}));
  put_session("b", make_session({{"10.1.0.0/24", 1}, {"10.3.0.0/24", 1}}));
  const auto list_routes = [&](const std::string& query = "") {
    std::vector<std::string> routes;
    const nlohmann::json result = get_json(networks_path + "/lan/routes" + query);
    for (const nlohmann::json& route : result.at("routes")) {
      routes.push_back(fmt::format("{} {} {}", route.value("prefix", ""), route.value("source", ""),
                                   route.at("tunnels").dump()));
    }
    return routes;
  };

  EXPECT_THAT(list_routes(),
              testing::ElementsAre(R"(10.1.0.0/24 bgp ["a","b"])", "10.2.0.0/24 vtep []",
                                   R"(10.3.0.0/24 bgp ["b"])", R"(10.5.0.0/24 static ["c"])"));
  EXPECT_EQ(get_json(tunnels_path + "/a/routes"), nlohmann::json::parse(R"({
      "bgp_state": "established", "remote_prefixes": [], "rejected": [],
      "has_more_rejected": false, "is_over_quota": false,
      "advertised": [{"prefix": "10.2.0.0/24"}],
      "learned": [
        {"prefix": "10.1.0.0/24", "as_path": [65010], "med": 0, "is_stale": false,
         "is_selected": true},
        {"prefix": "10.3.0.0/24", "as_path": [65010, 65010], "med": 0, "is_stale": false,
         "is_selected": false},
        {"prefix": "10.5.0.0/24", "as_path": [65010], "med": 0, "is_stale": false,
         "is_selected": false}]})"));

  proto::SessionRecord down = make_session({{"10.3.0.0/24", 1}});
  down.set_child_sa_count(0);
  put_session("b", down);
  EXPECT_THAT(list_routes("?prefix=10.3.0.9"), testing::ElementsAre(R"(10.3.0.0/24 bgp ["a"])"));
  EXPECT_EQ(get_json(tunnels_path + "/c").at("bgp_state"), nullptr);
}

TEST_F(BgpApiTest, DiagnosisNamesWhatTheDeviceMustChange) {
  create_tunnel("office");
  const auto check_session = [&](const proto::SessionRecord& session) {
    put_session("office", session);
    const Finding finding = check_bgp_session(controller_.context.state, get_tunnel("office"));
    return fmt::format("{}: {}", finding.status, finding.detail);
  };
  proto::SessionRecord session = make_session({{"10.1.0.0/24", 1}});
  EXPECT_THAT(check_session(session), testing::StartsWith("ok"));
  session.mutable_bgp()->set_is_over_quota(true);
  EXPECT_THAT(check_session(session), testing::MatchesRegex("failed.*bgp_max_prefixes."));
  EXPECT_THAT(check_session(make_session({})), testing::MatchesRegex("failed.*announces a route."));
  session.clear_bgp();
  EXPECT_THAT(check_session(session), testing::MatchesRegex("failed.*AS 64512 at 169.254.10.1."));
}

}  // namespace
}  // namespace ipsecgw
