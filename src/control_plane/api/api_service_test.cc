#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

TEST_F(ApiServiceTest, ShowsANetwork) {
  add_frontend_group(500, 4500);

  EXPECT_EQ(get_json(networks_path + "/lan"), Json::parse(R"({
      "tenant": "acme", "name": "lan", "vni": 100, "frontend_group": "default",
      "routes": [{"prefix": "10.2.0.0/24", "vtep": "198.51.100.2:4789",
                  "router_mac": "02:00:00:00:00:02"}],
      "is_suspended": false, "bgp_local_as": 64512,
      "selectors": [], "transit": false, "effective_selectors": ["10.2.0.0/24"],
      "gateway_mac": "02:67:00:00:00:64", "vxlan_address": "198.51.100.1", "vxlan_port": 4789})"));
}

TEST_F(ApiServiceTest, TunnelHasDefaultsAndFollowsItsLifecycle) {
  control_plane.set_shards_paused(true);
  const Json tunnel = post_json(tunnels_path, make_tunnel());
  EXPECT_EQ(tunnel.at("committed_rate"), 20'000'000);
  EXPECT_EQ(tunnel.at("committed_packet_rate"), 5000);
  EXPECT_EQ(tunnel.at("child_lifetime"), 3600);
  EXPECT_EQ(tunnel.at("ike_lifetime"), 28'800);
  EXPECT_EQ(tunnel.at("state"), "pending");

  control_plane.set_shards_paused(false);
  loop.run_for(1s);
  EXPECT_EQ(get_json(office_path)["state"], "down");
  EXPECT_EQ(get_json(office_path)["node"], tunnel.at("target_node"));
  EXPECT_EQ(get_json(office_path)["target_node"], nullptr);

  proto::SessionRecord session;
  session.set_child_sa_count(1);
  control_plane.put_record(&ClusterState::sessions,
                           state.get_tunnels_by_name().at({"acme", "office"}), session);
  EXPECT_EQ(get_json(office_path)["state"], "up");

  control_plane.fail_node(to_owner_id(get_assignment({"acme", "office"}).worker().owner()));
  EXPECT_EQ(get_json(office_path)["state"], "recovering");
  loop.run_for(1s);
  EXPECT_EQ(get_json(office_path)["node"], tunnel.at("fallback_node"));

  EXPECT_EQ(send_request("DELETE", networks_path + "/lan").status, HttpStatus::conflict);
  EXPECT_EQ(send_request("DELETE", office_path).status, HttpStatus::no_content);
  EXPECT_EQ(send_request("GET", office_path).status, HttpStatus::not_found);
  EXPECT_EQ(send_request("DELETE", networks_path + "/lan").status, HttpStatus::no_content);
}

TEST_F(ApiServiceTest, ExportHasThePacketRateOnlyIfItIsNotTheDefault) {
  const auto export_tunnel = [&] { return get_json("/v1/export/tunnels").at("items").at(0); };
  post_json(tunnels_path, make_tunnel(R"({"committed_rate": "163k"})"));
  EXPECT_FALSE(export_tunnel().contains("committed_packet_rate"));

  send_request("PATCH", office_path, {{"committed_packet_rate", 42}});
  EXPECT_EQ(export_tunnel().value("committed_packet_rate", 0), 42);
}

TEST_F(ApiServiceTest, DefaultPacketRateSurvivesAVeryLowBitRate) {
  post_json(tunnels_path, make_tunnel(R"({"committed_rate": "10M"})"));
  for (const char* rate : {"1k", "10M"}) {
    send_request("PATCH", office_path, {{"committed_rate", rate}});
  }
  EXPECT_EQ(get_json(office_path)["committed_packet_rate"], 2500);
}

TEST_F(ApiServiceTest, UpdatesOnlyTheGivenFieldsOfATunnel) {
  post_json(tunnels_path, make_tunnel(R"({"committed_packet_rate": 2000})"));

  send_request("PATCH", office_path, {{"committed_rate", "50 Mbps"}});
  EXPECT_EQ(get_json(office_path)["committed_packet_rate"], 5000);
  send_request("PATCH", office_path, {{"committed_packet_rate", "9k"}});
  loop.run_for(1s);
  const Json tunnel = get_json(office_path);
  EXPECT_EQ(tunnel["committed_rate"], 50'000'000);
  EXPECT_EQ(tunnel["committed_packet_rate"], 9000);
  const Json node = get_json("/v1/nodes/" + tunnel["node"].get<std::string>());
  EXPECT_EQ(node["committed"]["packet_rate"], 9000);

  EXPECT_THAT(send_request("PATCH", office_path, {{"committed_rate", "2G"}}).body,
              HasSubstr("2 Gbit/s exceeds"));
  EXPECT_EQ(send_request("PATCH", office_path, {{"committed_rate", "1M"}, {"vni", 7}}).status,
            HttpStatus::bad_request);
  EXPECT_EQ(get_json(office_path), tunnel);
}

TEST_F(ApiServiceTest, QuotasLimitCreationsAndIncreases) {
  const auto patch_tenant = [&](const Json& body) {
    return send_request("PATCH", "/v1/tenants/acme", body).body;
  };
  const Json second_tunnel = make_tunnel(R"({"name": "shop", "remote_prefixes": "10.3.0.0/24"})");
  patch_tenant({{"max_tunnels", 1}, {"max_committed_rate", "40M"}});
  EXPECT_EQ(send_request("POST", tunnels_path, make_tunnel()).status, HttpStatus::created);
  control_plane.elect_scheduler(1);

  EXPECT_THAT(send_request("POST", tunnels_path, second_tunnel).body,
              HasSubstr("max_tunnels is 1"));
  EXPECT_THAT(send_request("PATCH", office_path, {{"committed_rate", "41M"}}).body,
              HasSubstr("max_committed_rate is 40000000, and the total would be 41000000"));
  EXPECT_THAT(patch_tenant({{"max_committed_packet_rate", 4999}}), HasSubstr("would be 5000"));

  EXPECT_EQ(Json::parse(patch_tenant({{"max_tunnels", "Unlimited"}})), Json::parse(R"({
      "name": "acme", "max_tunnels": null, "max_committed_rate": 40000000,
      "max_committed_packet_rate": null, "ca_certificates": null, "gateway_certificate": null,
      "revocation_lists": null, "revoked_certificate_count": 0, "revocation_update_time": null,
      "has_stale_revocation_list": false, "verified_identities": [], "max_peak_rate": null,
      "committed_rate": null, "committed_packet_rate": null, "outbound_committed_rate": null,
      "outbound_committed_packet_rate": null, "peak_rate": null, "extra_rate": null,
      "extra_rate_from": null, "extra_rate_until": null, "uid": "0000000000000000",
      "enforced_max_tunnels": null, "enforced_max_committed_rate": 40000000,
      "enforced_max_committed_packet_rate": null})"));
  EXPECT_EQ(send_request("POST", tunnels_path, second_tunnel).status, HttpStatus::created);
}

TEST_F(ApiServiceTest, AcceptsValuesAsUsersTypeThem) {
  post_json("/v1/tenants/ACME/tunnels", make_tunnel(R"({"name": " Office", "network": "LAN",
      "committed_rate": "10 Mbps", "committed_packet_rate": "2k", "child_lifetime": 5,
      "ike_lifetime": "1h30m", "remote_prefixes": "10.1.0.0/24"})"));

  const Json tunnel = get_json("/v1/tenants/acme/tunnels/%4Fffice");
  EXPECT_EQ(tunnel.at("committed_rate"), 10'000'000);
  EXPECT_EQ(tunnel.at("committed_packet_rate"), 2000);
  EXPECT_EQ(tunnel.at("child_lifetime"), 5);
  EXPECT_EQ(tunnel.at("ike_lifetime"), 5400);
}

TEST_F(ApiServiceTest, InvalidInputNamesTheFieldAndChangesNothing) {
  const auto patch_route = [](const char* field, const char* value) {
    Json network = make_network();
    network["routes"].push_back(network["routes"][0]);
    network["routes"][1][field] = value;
    return network;
  };
  const std::vector<std::tuple<std::string, Json, std::string>> cases{
      {"/v1/tenants", Json::object(), "name"},
      {"/v1/tenants", {{"name", "a/b"}}, "name"},
      {"/v1/tenants", {{"name", std::string(64, 'a')}}, "name"},
      {"/v1/tenants", {{"name", "other"}, {"color", "red"}}, "color"},
      {"/v1/tenants?dry_run=1", {{"name", "other"}}, "dry_run"},
      {"/v1/tenants/a%0Ab/networks", make_network(), "tenant"},
      {networks_path, make_network(R"({"vni": 16777216})"), "vni"},
      {networks_path, make_network(R"({"routes": []})"), "routes"},
      {networks_path, patch_route("prefix", "10.2.0.0/24"), "routes[1].prefix"},
      {networks_path, patch_route("prefix", "10.3.0.1/24"), "routes[1].prefix"},
      {networks_path, patch_route("vtep", "198.51.100"), "routes[1].vtep"},
      {networks_path, patch_route("vtep", "0.0.0.0"), "routes[1].vtep"},
      {networks_path, patch_route("router_mac", "ff:ff:ff:ff:ff:ff"), "routes[1].router_mac"},
      {tunnels_path, make_tunnel(R"({"peer_id": "a\"\n}"})"), "peer_id"},
      {tunnels_path, make_tunnel(R"({"peer_id": null})"), "peer_id"},
      {tunnels_path, make_tunnel(R"({"committed_rate": "10MB"})"), "committed_rate"},
      {tunnels_path, make_tunnel(R"({"committed_rate": 0})"), "committed_rate"},
      {tunnels_path, make_tunnel(R"({"committed_packet_rate": -1})"), "committed_packet_rate"},
      {tunnels_path, make_tunnel(R"({"child_lifetime": "1s"})"), "child_lifetime"},
      {tunnels_path, make_tunnel(R"({"child_lifetime_bytes": "999 kB"})"), "child_lifetime_bytes"},
      {tunnels_path, make_tunnel(R"({"child_lifetime_bytes": "8 Gbit"})"), "child_lifetime_bytes"},
      {tunnels_path, make_tunnel(R"({"psk_hex": "abc"})"), "psk_hex"},
      {tunnels_path, make_tunnel(R"({"psk": "a", "psk_hex": "ab"})"), "psk_hex"},
      {tunnels_path, make_tunnel(R"({"ike_lifetime": 2.5})"), "ike_lifetime"},
      {tunnels_path, make_tunnel(R"({"psk": ""})"), "psk"},
      {tunnels_path, make_tunnel(R"({"remote_prefixes": ["10.0.0.0/8", "10.1.1.1"]})"),
       "remote_prefixes[1]"},
      {office_path + "/move", {{"to", ""}}, "to"},
      {"/v1/nodes/drain", {{"nodes", std::vector<std::string>(61, "n0")}}, "nodes"},
  };
  const Revision revision = controller_.state.get_revision();
  for (const auto& [path, body, field] : cases) {
    const Json problem = post_json(path, body);
    EXPECT_EQ(problem.value("status", 0), 400) << body;
    EXPECT_EQ(problem.value("field", ""), field) << problem;
  }
  EXPECT_EQ(send_request({.method = "POST", .target = "/v1/tenants", .body = "{"}).status,
            HttpStatus::bad_request);
  EXPECT_EQ(send_request("POST", "/v1/tenants", Json::array({1})).status, HttpStatus::bad_request);
  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(ApiServiceTest, RefusesUnknownPathsAndMethods) {
  EXPECT_EQ(send_request("GET", "/v2/tenants").status, HttpStatus::not_found);
  EXPECT_EQ(send_request("GET", "/v1/tenants/%zz").status, HttpStatus::bad_request);
  const HttpResponse response = send_request("PUT", "/v1/tenants");
  EXPECT_EQ(response.status, HttpStatus::method_not_allowed);
  EXPECT_EQ(response.allowed_methods, "GET, POST");
}

TEST_F(ApiServiceTest, RefusesACommitmentThatDoesNotFit) {
  const Json problem = post_json(tunnels_path, make_tunnel(R"({"committed_rate": "2gbit"})"));

  EXPECT_EQ(problem.at("status"), 409);
  EXPECT_EQ(problem.at("code"), "resource_exhausted");
  EXPECT_EQ(problem.at("field"), "committed_rate");
}

TEST_F(ApiServiceTest, PagesStayWithinTheirTenant) {
  post_json("/v1/tenants", {{"name", "acme2"}});
  post_json("/v1/tenants/acme2/networks", make_network(R"({"vni": 7})"));

  const Json first_page = get_json(networks_path + "?limit=1");
  const Json last_page = get_json(
      networks_path + "?page_token=" + first_page.at("next_page_token").get<std::string>());

  EXPECT_EQ(first_page.at("items").at(0).at("name"), "lan");
  EXPECT_EQ(last_page.at("items").size(), 1U);
  EXPECT_EQ(last_page.at("next_page_token"), nullptr);
  EXPECT_EQ(get_json(networks_path + "?page_token=zzz")["items"], Json::array());
  EXPECT_EQ(get_json("/v1/tenants/acme2/networks?page_token=a")["items"].size(), 1U);
  EXPECT_EQ(get_json("/v1/networks")["items"].size(), 3U);
}

TEST_F(ApiServiceTest, ReadsAChangeThatAnotherControllerAcknowledged) {
  controller_.store.set_watch_delay(1s);
  ASSERT_TRUE(run_request(make_create_tenant("other")));
  ASSERT_EQ(controller_.state.tenants.find_record("other"), nullptr);

  EXPECT_EQ(send_request("GET", "/v1/tenants/other").status, HttpStatus::ok);
}

TEST_F(ApiServiceTest, ServesStaleReadsAndRefusesChangesWhileTheStoreIsDown) {
  controller_.store.set_call_policy(
      [] { return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 3s}; });

  const HttpResponse response = send_request("GET", "/v1/tenants/acme");
  EXPECT_EQ(response.status, HttpStatus::ok);
  EXPECT_TRUE(response.is_stale);
  EXPECT_EQ(post_json("/v1/tenants", {{"name", "other"}})["status"], 503);
  loop.run_for(10s);
  EXPECT_EQ(state.tenants.find_record("other"), nullptr);
}

TEST_F(ApiServiceTest, MoveReturnsOnceCompleteAndIsNotRepeatedUnderOneKey) {
  const Json source = post_json(tunnels_path, make_tunnel())["target_node"];
  loop.run_for(1s);
  control_plane.set_shards_paused(true);
  const HttpRequest move{.method = "POST", .target = office_path + "/move", .idempotency_key = "1"};

  EXPECT_EQ(send_request(move).status, HttpStatus::accepted);
  const Json moving_tunnel = get_json(office_path);
  EXPECT_EQ(moving_tunnel.at("node"), source);

  control_plane.set_shards_paused(false);
  const Json moved_tunnel = Json::parse(send_request(move).body);
  EXPECT_NE(moved_tunnel.at("node"), source);
  EXPECT_EQ(moved_tunnel.at("node"), moving_tunnel.at("target_node"));
}

TEST_F(ApiServiceTest, MoveFailsIfItsTargetDoes) {
  post_json(tunnels_path, make_tunnel());
  ASSERT_EQ(post_json(office_path + "/move", {{"to", "N0"}})["node"], "n0");
  control_plane.set_shards_paused(true);
  loop.post_delayed_task(1s, [this] { control_plane.fail_node(owners[1]); });

  EXPECT_THAT(send_request("POST", office_path + "/move", {{"to", "n1"}}).body,
              HasSubstr("on node 'n0' instead"));
}

TEST_F(ApiServiceTest, NodeIsDrainedOnceItHasNoTunnelsAndIsNoWitness) {
  post_json(tunnels_path, make_tunnel());
  post_json(office_path + "/move", {{"to", "n0"}});
  proto::NodeRecord record = *state.nodes.find_record(owners[1]);
  record.mutable_witness_set()->add_witnesses()->set_name("n0");
  control_plane.put_record(&ClusterState::nodes, owners[1], record);
  control_plane.set_shards_paused(true);

  const Json node = post_json("/v1/nodes/drain", {{"nodes", "n0"}})["items"][0];
  EXPECT_EQ(node.at("is_draining"), true);
  EXPECT_EQ(node.at("tunnel_count"), 1);
  EXPECT_EQ(node.at("committed").at("rate"), 20'000'000);

  control_plane.set_shards_paused(false);
  loop.run_for(1s);
  EXPECT_EQ(get_json("/v1/nodes/n0")["tunnel_count"], 0);
  EXPECT_EQ(get_json("/v1/nodes/n0")["is_drained"], false);

  record.clear_witness_set();
  control_plane.put_record(&ClusterState::nodes, owners[1], record);
  EXPECT_EQ(get_json("/v1/nodes/n0")["is_drained"], true);
  EXPECT_EQ(post_json("/v1/nodes/undrain", {{"nodes", "n0"}})["items"][0]["is_drained"], false);
}

TEST_F(ApiServiceTest, ClusterIsReadyOnlyWhileItsRecordedMembersReport) {
  const Member scheduler = control_plane.get_controller(0).transport->get_local_member();
  std::vector<Member> members{scheduler,
                              {state.frontends.get_entries().begin()->first, Role::frontend}};
  for (ShardIndex index = 0; index < shard_count; ++index) {
    controller_.state.shard_holders.set_holder(index, scheduler.incarnation);
  }
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    members.push_back({to_incarnation_id(entry.record.node().incarnation()), Role::node});
  }
  const auto send_report = [&](const Member& member) {
    proto::ControlMessage message;
    if (member.role == Role::controller) message.mutable_controller_heartbeat();
    if (member.role == Role::frontend) message.mutable_frontend_status();
    if (member.role == Role::node) message.mutable_node_status();
    controller_.client.handle_message(member, message);
  };
  std::ranges::for_each(members, send_report);
  EXPECT_EQ(get_json("/v1/cluster")["unready_reasons"][0],
            "node 'n0' has an incomplete witness set");

  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    proto::NodeRecord record = entry.record;
    for (const auto& [witness_owner, witness] : state.nodes.get_entries()) {
      if (witness_owner == owner) continue;
      *record.mutable_witness_set()->add_witnesses()->mutable_incarnation() =
          witness.record.node().incarnation();
    }
    control_plane.put_record(&ClusterState::nodes, owner, record);
  }
  Json cluster = get_json("/v1/cluster");
  EXPECT_EQ(cluster["is_ready"], true) << cluster;
  EXPECT_EQ(cluster["scheduler"], scheduler.name);
  EXPECT_EQ(cluster["ready_node_count"], 3);

  // A node restarts within the silence timeout, and the others still name its predecessor.
  const OwnerId restarted_owner = state.nodes.get_entries().begin()->first;
  const proto::NodeRecord original_record = state.nodes.get_entries().begin()->second.record;
  proto::NodeRecord successor_record = original_record;
  const Member successor{IncarnationId{77, 77}, Role::node};
  *successor_record.mutable_node()->mutable_incarnation() = to_proto(successor.incarnation);
  send_report(successor);
  control_plane.put_record(&ClusterState::nodes, restarted_owner, successor_record);
  EXPECT_EQ(get_json("/v1/cluster")["ready_node_count"], 1);
  control_plane.put_record(&ClusterState::nodes, restarted_owner, original_record);

  loop.run_for(LivenessTracker::min_silence_timeout);
  // A controller that has lost the store sends no heartbeat, but may send anything else.
  proto::ControlMessage other_message;
  other_message.mutable_shard_message();
  controller_.client.handle_message(scheduler, other_message);
  cluster = get_json("/v1/cluster");
  EXPECT_EQ(cluster["is_ready"], false);
  EXPECT_EQ(cluster["leased_shard_count"], 0);
  EXPECT_EQ(cluster["ready_node_count"], 0);
  EXPECT_EQ(cluster["frontends"], Json::array());
}

TEST_F(ApiServiceTest, OnlyTheDeviceConfigContainsThePsk) {
  const std::string config_path = office_path + "/device-config?device=strongSwan";
  const auto has_no_psk = AllOf(Not(HasSubstr("s3cr")), Not(HasSubstr("73336372")));
  EXPECT_THAT(post_json(tunnels_path, make_tunnel(R"({"psk": "s3cr\"\n}123456789"})")).dump(),
              has_no_psk);
  EXPECT_THAT(get_json("/v1/tunnels").dump(), AllOf(has_no_psk, HasSubstr("office")));
  EXPECT_THAT(state.tunnels.find_record(state.get_tunnels_by_name().at({"acme", "office"}))
                  ->SerializeAsString(),
              has_no_psk);
  EXPECT_EQ(get_json(config_path)["code"], "failed_precondition");

  add_frontend_group(500, 4500);
  EXPECT_THAT(get_json(config_path).value("content", ""),
              AllOf(HasSubstr("secret = 0x73336372220a7d313233343536373839\n"),
                    HasSubstr("remote_addrs = 192.0.2.1\n"), HasSubstr("local_ts = 10.1.0.0/24\n"),
                    HasSubstr("remote_ts = 10.2.0.0/24\n"), Not(HasSubstr("remote_port"))));
  EXPECT_EQ(get_json(office_path + "/device-config?device=other")["field"], "device");
}

TEST_F(ApiServiceTest, DeviceConfigHasAGeneratedPskAndNonstandardPorts) {
  add_frontend_group(30'500, 34'500);
  post_json(tunnels_path, make_tunnel());

  EXPECT_THAT(get_json(office_path + "/device-config?device=strongswan").value("content", ""),
              AllOf(ContainsRegex("secret = 0x[0-9]{128}\n"), HasSubstr("remote_port = 34500\n")));
}

}  // namespace
}  // namespace ipsecgw
