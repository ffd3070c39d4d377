// Settings that are each valid, but that the store or a later reader cannot take.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

const std::string tenant_path = "/v1/tenants/acme";

using StoredSettingsTest = ApiServiceTest;

TEST_F(StoredSettingsTest, IdentityWithARareAttributeHasDeviceConfigurations) {
  add_frontend_group(500, 4500);
  const Json tunnel = post_json(tunnels_path, make_tunnel(R"({"peer_id": "countryCode3c=KEN"})"));

  EXPECT_EQ(tunnel["peer_id"], "countryCode3c=KEN");
  EXPECT_EQ(send_request("GET", office_path + "/device-config?device=strongswan").status,
            HttpStatus::ok);
}

TEST_F(StoredSettingsTest, ApplyRemovesAPpkThatIsNotText) {
  post_json(tunnels_path, make_tunnel());
  send_request("PATCH", office_path, {{"ppk_hex", std::string(64, 'f')}});
  const Json file =
      Json::parse(R"({"tunnels": [{"tenant": "acme", "name": "office", "ppk": ""}]})");

  EXPECT_EQ(post_json("/v1/apply", file)["results"][0]["action"], "update");

  EXPECT_EQ(get_json(office_path)["has_ppk"], false);
  EXPECT_EQ(post_json("/v1/apply", file)["results"][0]["action"], "none");
}

TEST_F(StoredSettingsTest, TunnelFromAnExportWithoutSecretsKeepsOrGetsAPpk) {
  post_json(tunnels_path, make_tunnel());
  send_request("PATCH", office_path, {{"ppk", std::string(32, 'x')}});
  const auto export_ppk = [&] {
    return get_json("/v1/export/tunnels?secrets=true")["items"][0].value("ppk", "");
  };
  const Json file{{"tunnels", get_json("/v1/export/tunnels")["items"]}};
  EXPECT_EQ(post_json("/v1/apply", file)["results"][0]["action"], "none");
  EXPECT_EQ(export_ppk(), std::string(32, 'x'));
  EXPECT_EQ(send_request("PATCH", office_path, {{"ppk", ""}, {"has_ppk", true}}).status,
            HttpStatus::bad_request);
  send_request("PATCH", office_path, {{"has_ppk", false}});
  ASSERT_EQ(export_ppk(), "");
  Json copy = file;
  copy["tunnels"][0].update(Json{{"name", "copy"}, {"remote_prefixes", {"10.3.0.0/24"}}});
  copy["tunnels"][0].erase("gateway_id");

  EXPECT_EQ(post_json("/v1/apply", copy)["results"][0]["action"], "create");

  EXPECT_EQ(get_json(tunnels_path + "/copy")["has_ppk"], true);
}

TEST_F(StoredSettingsTest, GeneratedKeyNeverStartsWithZero) {
  post_json(tunnels_path, make_tunnel());
  for (int count = 0; count < 100; ++count) {
    for (const bool has_ppk : {false, true})
      send_request("PATCH", office_path, {{"has_ppk", has_ppk}});
    const Json tunnel = get_json("/v1/export/tunnels?secrets=true")["items"][0];
    ASSERT_THAT(tunnel.value("ppk", ""), testing::MatchesRegex("[1-9a-f][0-9a-f]{63}"));
  }
}

TEST_F(StoredSettingsTest, NumberWithAFractionIsNotTakenForText) {
  const auto send_text = [&](const std::string& target, const char* body) {
    return Json::parse(send_request({.method = "POST", .target = target, .body = body}).body);
  };

  EXPECT_EQ(send_text("/v1/tenants", R"({"name": 1.10})")["field"], "name");
  EXPECT_EQ(send_text("/v1/apply", R"({"tenants": [{"name": 1e3}]})")["results"][0]["action"],
            "fail");
  EXPECT_EQ(send_text(tenant_path + "/users", R"({"name": "a", "networks": [1.10]})")["field"],
            "networks[0]");
  EXPECT_EQ(send_text("/v1/tenants", R"({"name": 7, "peak_rate": 1.5e6})")["name"], "7");
}

TEST_F(StoredSettingsTest, TenantAboveTheSizeOfATransactionIsRefused) {
  Json identities;
  for (int index = 0; index < 1000; ++index) {
    identities.push_back(fmt::format("description={}{}", index, std::string(250, '!')));
  }
  const Json body{{"name", "large"}, {"verified_identities", identities}};

  const Json problem = post_json("/v1/tenants", body);

  EXPECT_EQ(problem["status"], 400);
  EXPECT_THAT(problem.value("detail", ""), HasSubstr("verified_identities"));
  EXPECT_EQ(send_request("PATCH", tenant_path, {{"verified_identities", identities}}).status,
            HttpStatus::bad_request);
}

TEST_F(StoredSettingsTest, SchedulerRefusesTheUpdateThatMakesATenantTooLarge) {
  std::vector<proto::AdminRequest> requests(2);
  for (proto::AdminRequest& request : requests) {
    request.mutable_update_tenant()->mutable_tenant()->set_name("acme");
  }
  const std::string content(Transaction::max_byte_count / 2, 'x');
  proto::UpdateTenantRequest& first = *requests[0].mutable_update_tenant();
  first.add_paths("verified_identities");
  first.mutable_tenant()->mutable_verified_identities()->add_lookup_keys(content);
  proto::UpdateTenantRequest& second = *requests[1].mutable_update_tenant();
  second.add_paths("revocation_lists");
  second.mutable_tenant()->mutable_revocation_lists()->add_lists(content);

  EXPECT_EQ(count_successes(run_requests(requests)), 1);
}

}  // namespace
}  // namespace ipsecgw
