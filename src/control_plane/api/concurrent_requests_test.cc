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
