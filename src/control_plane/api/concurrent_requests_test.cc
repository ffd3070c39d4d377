// The API under races, lagging mirrors and takeovers, which an end-to-end test cannot arrange.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/catalog/audit_trimmer.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

class ConcurrentRequestsTest : public ApiServiceTest {
 protected:
  // Starts request without running the event loop.
  void start_request(const HttpRequest& request, const std::string& token = "") {
    const std::size_t index = statuses_.size();
    statuses_.emplace_back();
    service_.handle_request(
        request,
        [this, index](const HttpResponse& response) { statuses_[index] = response.status; },
        token.empty() ? "" : compute_token_digest(token));
  }

  std::vector<std::optional<HttpStatus>> wait_for_statuses() {
    EXPECT_TRUE(loop.run_until(
        [&] { return std::count(statuses_.begin(), statuses_.end(), std::nullopt) == 0; }, 1min));
    return std::exchange(statuses_, {});
  }

  std::string create_tenant_token() {
    return post_json("/v1/tenants/acme/tokens", {{"name", "admin"}}).at("token");
  }

  // Returns the audit entries of 403s, newest first.
  std::vector<std::string> list_refusals() {
    loop.run_for(1s);
    std::vector<std::string> lines;
    const Json page = get_json("/v1/audit");
    for (const Json& entry : page["items"]) {
      if (entry["outcome"] != "permission_denied") continue;
      std::string& line = lines.emplace_back(entry["operation"]);
      for (const char* name : {"resource", "details"}) {
        if (entry[name].is_string()) line += " " + entry[name].get<std::string>();
      }
    }
    return lines;
  }

  [[nodiscard]] std::size_t count_audit_entries() const {
    std::size_t count = 0;
    for (const auto& [key, entry] : state.audit_log.get_entries()) {
      count += entry.record.entries_size();
    }
    return count;
  }

  std::vector<std::optional<HttpStatus>> statuses_;
};

TEST_F(ConcurrentRequestsTest, OneOfTwoUpdatesWithTheSameEntityTagSucceeds) {
  const std::string entity_tag = send_request("POST", tunnels_path, make_tunnel()).entity_tag;
  loop.run_for(1s);  // The tunnel's status changes, which If-Match ignores.

  for (const char* body : {R"({"committed_rate": "1M"})", R"({"committed_rate": "2M"})"}) {
    start_request({.method = "PATCH", .target = office_path, .body = body, .if_match = entity_tag});
  }

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok, HttpStatus::precondition_failed));
  EXPECT_EQ(get_json(office_path)["committed_rate"], 1'000'000);
}

TEST_F(ConcurrentRequestsTest, TenantCannotRestoreAVtepThatAnOperatorIsRemoving) {
  const std::string token = create_tenant_token();
  Json body{{"routes", make_network()["routes"]}};
  const std::string tenant_body = body.dump();
  body["routes"][0]["vtep"] = "198.51.100.3:4789";

  start_request({.method = "PATCH", .target = networks_path + "/lan", .body = body.dump()});
  start_request({.method = "PATCH", .target = networks_path + "/lan", .body = tenant_body}, token);

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok, HttpStatus::conflict));
  EXPECT_EQ(get_json(networks_path + "/lan")["routes"], body["routes"]);
}

TEST_F(ConcurrentRequestsTest, TenantCannotDeleteWhatAnOperatorIsLimiting) {
  const std::string token = create_tenant_token();
  post_json(tunnels_path, make_tunnel());
  post_json(endpoints_path, make_endpoint());

  for (const std::string& path : {office_path, endpoints_path + "/lan"}) {
    start_request({.method = "PATCH", .target = path, .body = R"({"peak_rate": "30mbit"})"});
    start_request({.method = "DELETE", .target = path}, token);

    EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok, HttpStatus::forbidden)) << path;
  }
  EXPECT_EQ(list_refusals().size(), 2);
}

TEST_F(ConcurrentRequestsTest, TenantCannotDeleteALimitedTunnelThatIsBeingCreated) {
  const std::string token = create_tenant_token();

  start_request({.method = "POST",
                 .target = tunnels_path,
                 .body = make_tunnel(R"({"peak_rate": "30mbit"})").dump()});
  start_request({.method = "DELETE", .target = office_path}, token);

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::created, HttpStatus::forbidden));
}

TEST_F(ConcurrentRequestsTest, DeletionOfASessionKeepsATunnelOfThatName) {
  post_json(tunnels_path, make_tunnel(R"({"name": "session-0000000000000001"})"));

  EXPECT_EQ(send_request("DELETE", "/v1/tenants/acme/sessions/session-0000000000000001").status,
            HttpStatus::not_found);
  EXPECT_EQ(get_json(tunnels_path)["items"].size(), 1);
}

TEST_F(ConcurrentRequestsTest, MaxPeakRateIsCheckedAgainstAnUnstoredEndpointUpdate) {
  post_json(endpoints_path, make_endpoint(R"({"peak_rate": "10mbit"})"));

  start_request(
      {.method = "PATCH", .target = endpoints_path + "/lan", .body = R"({"peak_rate": "1gbit"})"});
  start_request(
      {.method = "PATCH", .target = "/v1/tenants/acme", .body = R"({"max_peak_rate": "10mbit"})"});

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok, HttpStatus::conflict));
}

TEST_F(ConcurrentRequestsTest, OperatorLocksAPeakRateThatTheTenantIsSetting) {
  const std::string token = create_tenant_token();
  post_json(tunnels_path, make_tunnel());

  for (const std::string& sender : {token, std::string()}) {
    start_request({.method = "PATCH", .target = office_path, .body = R"({"peak_rate": "30mbit"})"},
                  sender);
  }

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok, HttpStatus::ok));
  EXPECT_EQ(get_json(office_path)["is_peak_rate_locked"], true);
}

TEST_F(ConcurrentRequestsTest, RefusalsWithinApplyAreAudited) {
  const std::string token = create_tenant_token();
  const Json file{{"tenants", Json::array({{{"name", "acme"}, {"max_tunnels", 5000}}})},
                  {"networks", Json::array({make_network(R"({"tenant": "acme", "name": "b"})")})}};

  for (const char* target : {"/v1/apply", "/v1/apply?dry_run=true&fields_only=true"}) {
    start_request({.method = "POST", .target = target, .body = file.dump()}, token);
    EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok));
  }

  EXPECT_THAT(list_refusals(),
              ElementsAre("create_network acme/b", "update_tenant acme max_tunnels",
                          "create_network acme/b", "update_tenant acme max_tunnels"));
}

TEST_F(ConcurrentRequestsTest, OnlyAChangeOfThePeakRateInApplyLocksIt) {
  start_request({.method = "POST",
                 .target = tunnels_path,
                 .body = make_tunnel(R"({"peak_rate": "30mbit"})").dump()},
                create_tenant_token());
  wait_for_statuses();
  const auto apply_rate = [&](const char* peak_rate) {
    const Json tunnel{
        {"tenant", "acme"}, {"name", "office"}, {"mtu", 1400}, {"peak_rate", peak_rate}};
    post_json("/v1/apply", {{"tunnels", Json::array({tunnel})}});
    return get_json(office_path)["is_peak_rate_locked"];
  };

  EXPECT_EQ(apply_rate("30mbit"), false);
  EXPECT_EQ(apply_rate("40mbit"), true);
}

TEST_F(ConcurrentRequestsTest, RepeatOfAnAppliedChangeSucceedsAfterADeletion) {
  const std::vector<HttpRequest> requests{
      {"POST", networks_path, "", "1", make_network(R"({"name": "b", "vni": 7})").dump()},
      {"PATCH", networks_path + "/b", "", "2", R"({"selectors": ["10.2.0.0/16"]})"},
      {"POST", networks_path + "/b/add-route", "", "3",
       Json{{"routes", make_network()["routes"]}}.dump()}};
  for (const HttpRequest& request : requests) {
    const HttpResponse response = send_request(request);
    ASSERT_FALSE(response.is_error()) << response.body;
  }
  send_request("DELETE", networks_path + "/b");

  for (const HttpRequest& request : requests) {
    EXPECT_EQ(send_request(request).status, HttpStatus::no_content) << request.target;
  }
  EXPECT_EQ(send_request("GET", networks_path + "/b").status, HttpStatus::not_found);
}

TEST_F(ConcurrentRequestsTest, RepeatOfAnAppliedChangeSucceedsAfterAnOperatorsLock) {
  const std::string token = create_tenant_token();
  post_json(tunnels_path, make_tunnel());
  const HttpRequest update{"PATCH", office_path, "", "1", R"({"peak_rate": "50mbit"})"};
  start_request(update, token);
  wait_for_statuses();
  send_request("PATCH", office_path, {{"peak_rate", "30mbit"}});

  start_request(update, token);

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok));
  EXPECT_EQ(get_json(office_path)["peak_rate"], 30'000'000);
}

TEST_F(ConcurrentRequestsTest, RepeatOfAnApplyMarksWhatTheFirstAttemptChanged) {
  const HttpRequest request{"POST", "/v1/apply", "", "1",
                            R"({"tenants": [{"name": "new"}, {"name": "acme"}]})"};
  send_request(request);

  EXPECT_EQ(Json::parse(send_request(request).body)["results"],
            Json::parse(R"([{"action": "none", "was_applied": true}, {"action": "none"}])"));
}

TEST_F(ConcurrentRequestsTest, RepeatShowsTheResourceAfterItsTokenBecameReadOnly) {
  const std::string token = create_tenant_token();
  const std::vector<HttpRequest> requests{{"POST", tunnels_path, "", "1", make_tunnel().dump()},
                                          {"POST", networks_path + "/lan/add-route", "", "2",
                                           Json{{"routes", make_network()["routes"]}}.dump()}};
  const auto send_requests = [&] {
    for (const HttpRequest& request : requests) start_request(request, token);
    return wait_for_statuses();
  };
  ASSERT_THAT(send_requests(), ElementsAre(HttpStatus::created, HttpStatus::ok));

  send_request("PATCH", "/v1/tenants/acme/tokens/admin", {{"is_read_only", true}});

  EXPECT_THAT(send_requests(), ElementsAre(HttpStatus::created, HttpStatus::ok));
}

TEST_F(ConcurrentRequestsTest, RepeatOfAnApplyChangesNothingAfterItsTokenBecameReadOnly) {
  const std::string token = create_tenant_token();
  const Json tunnels{make_tunnel(R"({"tenant": "acme", "name": "later", "network": "later",
                                     "peer_id": "later.acme.example"})"),
                     make_tunnel(R"({"tenant": "acme"})")};
  HttpRequest request{"POST", "/v1/apply", "", "1", Json{{"tunnels", tunnels}}.dump()};
  start_request(request, token);
  ASSERT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok));
  post_json(networks_path, make_network(R"({"name": "later", "vni": 200})"));
  send_request("PATCH", "/v1/tenants/acme/tokens/admin", {{"is_read_only", true}});

  start_request(request, token);
  request.idempotency_key = "2";
  start_request(request, token);

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::ok, HttpStatus::forbidden));
  EXPECT_EQ(send_request("GET", tunnels_path + "/later").status, HttpStatus::not_found);
  EXPECT_THAT(list_refusals(), testing::Contains("create_tunnel acme/later"));
}

TEST_F(ConcurrentRequestsTest, RepeatOfAMoveSucceedsAfterALaterMove) {
  post_json(tunnels_path, make_tunnel());
  post_json(office_path + "/move", {{"to", "n0"}});
  const HttpRequest request{"POST", office_path + "/move", "", "1", R"({"to": "n1"})"};
  ASSERT_EQ(send_request(request).status, HttpStatus::ok);
  post_json(office_path + "/move", {{"to", "n0"}});

  EXPECT_EQ(send_request(request).status, HttpStatus::ok);
  EXPECT_EQ(get_json(office_path)["node"], "n0");
}

TEST_F(ConcurrentRequestsTest, RequestIdDoesNotDependOnIfNoneMatch) {
  HttpRequest request{"POST", tunnels_path, "", "1", make_tunnel().dump()};
  ASSERT_EQ(send_request(request).status, HttpStatus::created);

  request.if_none_match = "*";

  EXPECT_EQ(send_request(request).status, HttpStatus::created);
}

TEST_F(ConcurrentRequestsTest, IfNoneMatchDoesNotFailForAnAbsentResource) {
  EXPECT_EQ(send_request({.method = "DELETE", .target = office_path, .if_none_match = "*"}).status,
            HttpStatus::not_found);
}

TEST_F(ConcurrentRequestsTest, MatchingIfNoneMatchRefusesAChange) {
  const std::string path = networks_path + "/lan";
  const std::string entity_tag = send_request("GET", path).entity_tag;
  HttpRequest request{.target = path, .body = R"({"selectors": ["10.2.0.0/16"]})"};

  for (const std::string& header : {entity_tag, "W/" + entity_tag, std::string("*")}) {
    request.method = "PATCH";
    request.if_none_match = header;
    EXPECT_EQ(send_request(request).status, HttpStatus::precondition_failed) << header;
    EXPECT_EQ(send_request({.method = "DELETE", .target = path, .if_none_match = header}).status,
              HttpStatus::precondition_failed);
  }
  request.if_none_match = R"("other")";
  EXPECT_EQ(send_request(request).status, HttpStatus::ok);
}

TEST_F(ConcurrentRequestsTest, AuditEntryOfARouteChangeNamesItsField) {
  post_json(networks_path + "/lan/add-route", {{"routes", make_network()["routes"]}});

  EXPECT_EQ(get_json("/v1/audit")["items"][0]["details"], "routes");
}

TEST_F(ConcurrentRequestsTest, PskOfADeletedTunnelIsNotStoredInItsReplacement) {
  post_json(tunnels_path, make_tunnel());

  start_request({.method = "DELETE", .target = office_path});
  start_request({.method = "POST",
                 .target = tunnels_path,
                 .body = make_tunnel(R"({"psk": "key of the creation"})").dump()});
  start_request(
      {.method = "PATCH", .target = office_path, .body = R"({"psk": "key of the update"})"});

  EXPECT_THAT(wait_for_statuses(),
              ElementsAre(HttpStatus::no_content, HttpStatus::created, HttpStatus::conflict));
  EXPECT_EQ(get_json("/v1/export/tunnels?secrets=true")["items"][0]["psk"], "key of the creation");
}

TEST_F(ConcurrentRequestsTest, RevocationAppliesAtOnceOnAControllerWhoseMirrorLags) {
  const std::string token = create_tenant_token();
  controller_.store.set_watch_delay(1s);
  proto::AdminRequest revocation;
  set_resource_name(revocation.mutable_delete_token(), {"acme", "admin"});
  ASSERT_TRUE(run_request(revocation));
  ASSERT_TRUE(service_.get_tokens().find_principal(compute_token_digest(token)));

  start_request({.method = "POST", .target = tunnels_path, .body = make_tunnel().dump()}, token);

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::unauthorized));
}

TEST_F(ConcurrentRequestsTest, RevocableTokenReadsNothingWhileTheStoreIsUnreachable) {
  const std::string token = create_tenant_token();
  controller_.store.set_call_policy(
      [] { return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 500ms}; });

  start_request({.method = "GET", .target = tunnels_path}, token);

  EXPECT_THAT(wait_for_statuses(), ElementsAre(HttpStatus::service_unavailable));
}

TEST_F(ConcurrentRequestsTest, ShortReadDoesNotWaitForALongListing) {
  ASSERT_EQ(create_tunnels(200, {.rate = {1000, 1}}), 200);
  std::vector<std::string> completed_targets;

  for (const char* target : {"/v1/tunnels", "/v1/tenants"}) {
    service_.handle_request({.method = "GET", .target = target},
                            [&, target](const auto&) { completed_targets.emplace_back(target); });
  }
  loop.run_for(1s);

  EXPECT_THAT(completed_targets, ElementsAre("/v1/tenants", "/v1/tunnels"));
}

TEST_F(ConcurrentRequestsTest, RepeatAfterATakeoverAddsNoAuditEntry) {
  const HttpRequest request{.method = "POST",
                            .target = "/v1/tenants",
                            .idempotency_key = "1",
                            .body = R"({"name": "a"})"};
  send_request(request);
  control_plane.elect_scheduler(1);

  EXPECT_EQ(send_request(request).status, HttpStatus::created);
  post_json("/v1/tenants", {{"name", "b"}});

  std::vector<std::string> resources;
  const Json page = get_json("/v1/audit");
  for (const Json& entry : page["items"]) resources.push_back(entry["resource"]);
  EXPECT_THAT(resources, ElementsAre("b", "a", "acme/lan"));
}

TEST_F(ConcurrentRequestsTest, TenantSeesNoEntryOfAnotherTenantWithItsNameInAnyOrder) {
  const std::string token = create_tenant_token();
  proto::AuditRecord record;
  proto::AuditEntry& entry = *record.add_entries();
  entry.set_tenant("acme");
  entry.set_tenant_uid(state.tenants.find_record("acme")->uid() + 1);
  entry.set_operation("create_user");
  control_plane.put_record(&ClusterState::audit_log, 1000, record);
  loop.run_for(1s);
  std::string body;

  service_.handle_request(
      {.method = "GET", .target = "/v1/audit"},
      [&](const HttpResponse& response) { body = response.body; }, compute_token_digest(token));
  loop.run_for(1s);

  EXPECT_NE(body.find("create_token"), std::string::npos);
  EXPECT_EQ(body.find("create_user"), std::string::npos);
}

TEST_F(ConcurrentRequestsTest, AuditLogDropsItsOldestEntries) {
  constexpr std::size_t record_size = AuditTrimmer::slack_entry_count;
  proto::AuditRecord record;
  for (std::size_t index = 0; index < record_size; ++index) {
    record.add_entries()->set_is_operator(true);
  }
  const auto last_key =
      static_cast<std::uint32_t>(AuditTrimmer::retained_entry_count / record_size + 10);

  for (std::uint32_t key = 2; key <= last_key; ++key) {
    control_plane.put_record(&ClusterState::audit_log, key, record);
  }
  loop.run_for(1s);

  EXPECT_GE(count_audit_entries(), AuditTrimmer::retained_entry_count);
  EXPECT_LE(count_audit_entries(), AuditTrimmer::retained_entry_count + record_size);
  EXPECT_EQ(state.audit_log.find_record(1), nullptr);
  EXPECT_NE(state.audit_log.find_record(last_key), nullptr);
}

TEST_F(ConcurrentRequestsTest, TenantThatFillsTheAuditLogDisplacesOnlyItsOwnEntries) {
  constexpr std::uint32_t record_count = 150;
  proto::AuditRecord record;
  record.add_entries()->set_tenant("globex");
  while (record.entries_size() < 1000) record.add_entries()->set_tenant("acme");
  record.mutable_entries(1)->set_is_operator(true);

  for (std::uint32_t key = 1; key <= record_count; ++key) {
    control_plane.put_record(&ClusterState::audit_log, key, record);
  }
  loop.run_for(1s);

  EXPECT_LE(count_audit_entries(),
            AuditTrimmer::retained_entry_count + AuditTrimmer::slack_entry_count);
  const proto::AuditRecord* oldest = state.audit_log.find_record(1);
  ASSERT_NE(oldest, nullptr);
  ASSERT_EQ(oldest->entries_size(), 2);
  EXPECT_EQ(oldest->entries(0).tenant(), "globex");
  EXPECT_TRUE(oldest->entries(1).is_operator());
}

}  // namespace
}  // namespace ipsecgw
