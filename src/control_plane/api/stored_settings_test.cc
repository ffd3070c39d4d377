// Settings that are each valid, but that the store or a later reader cannot take.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

// Release 0.3.0 stored this for an attribute whose OID has over 586 bytes.
const std::string unparsable_identity = "=x";
const std::string tenant_path = "/v1/tenants/acme";

using StoredSettingsTest = ApiServiceTest;

TEST_F(StoredSettingsTest, IdentityWithARareAttributeHasDeviceConfigurations) {
  add_frontend_group(500, 4500);
  const Json tunnel = post_json(tunnels_path, make_tunnel(R"({"peer_id": "countryCode3c=KEN"})"));

  EXPECT_EQ(tunnel["peer_id"], "countryCode3c=KEN");
  EXPECT_EQ(send_request("GET", office_path + "/device-config?device=strongswan").status,
            HttpStatus::ok);
}

TEST_F(StoredSettingsTest, RecordsWithAnUnparsableIdentityGiveErrorsAndAreDeleted) {
  add_frontend_group(500, 4500);
  proto::GatewayAuthorityRecord authority;
  authority.set_certificate("PEM");
  control_plane.put_record(&ClusterState::gateway_authority, "", authority);
  post_json(endpoints_path, make_endpoint());
  proto::AdminRequest creation;
  proto::UserRecord& user = *set_resource_name(creation.mutable_create_user(), {"acme", "alice"});
  user.add_networks("lan");
  user.set_certificate_id(unparsable_identity);
  ASSERT_TRUE(run_request(creation));
  post_json(tunnels_path, make_tunnel(R"({"authentication": "certificate"})"));
  proto::AdminRequest update;
  set_resource_name(update.mutable_update_tunnel()->mutable_tunnel(), {"acme", "office"})
      ->set_peer_id(unparsable_identity);
  update.mutable_update_tunnel()->add_paths("peer_id");
  ASSERT_TRUE(run_request(update));
  const std::string user_path = tenant_path + "/users/alice";

  EXPECT_EQ(get_json(user_path + "/device-config?device=strongswan")["field"], "certificate_id");
  for (const char* device : {"strongswan", "libreswan"}) {
    EXPECT_EQ(get_json(office_path + "/device-config?device=" + device)["field"], "peer_id");
  }
  for (const std::string& path : {user_path, office_path}) {
    EXPECT_EQ(send_request("DELETE", path).status, HttpStatus::no_content);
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
  for (int index = 0; index < 700; ++index) {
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
