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
