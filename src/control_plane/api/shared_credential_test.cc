#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/scheduler/dry_run.h"
#include "control_plane/store/tunnel_secrets.h"

namespace ipsecgw {
namespace {

const std::string globex_tunnels_path = "/v1/tenants/globex/tunnels";
const std::string globex_office_path = globex_tunnels_path + "/office";
const std::string first_key = "the first pre-shared key";
const std::string second_key = "the second pre-shared key";

// The tenants acme and globex each have a tunnel with the same peer_id.
class SharedCredentialTest : public ApiServiceTest {
 protected:
  SharedCredentialTest() {
    post_json("/v1/tenants", {{"name", "globex"}});
    post_json("/v1/tenants/globex/networks", make_network(R"({"vni": 200})"));
    EXPECT_EQ(create_tunnel(tunnels_path, first_key), HttpStatus::created);
    EXPECT_EQ(create_tunnel(globex_tunnels_path, second_key), HttpStatus::created);
  }

  HttpStatus create_tunnel(const std::string& path, const std::string& psk,
                           const char* patch = "{}") {
    nlohmann::json tunnel = make_tunnel(patch);
    tunnel["psk"] = psk;
    return send_request("POST", path, tunnel).status;
  }

  HttpStatus set_field(const std::string& path, const char* field, const nlohmann::json& value) {
    return send_request("PATCH", path, {{field, value}}).status;
  }

  proto::TunnelRecord get_office(const std::string& tenant) {
    loop.run_for(100ms);
    return *state.tunnels.find_record(state.get_tunnels_by_name().at({tenant, "office"}));
  }

  // Stores psk without a check, as a migrated store can have it, and starts a new scheduler.
  void store_unchecked_psk(const std::string& tenant, const std::string& psk) {
    proto::TunnelRecord tunnel = get_office(tenant);
    encrypt_psk(controller_.master_key, random, as_byte_span(psk), tunnel);
    control_plane.put_record(&ClusterState::tunnels, tunnel.index(), tunnel);
    control_plane.elect_scheduler(1);
    loop.run_for(1s);
  }
};

TEST_F(SharedCredentialTest, RefusesEveryChangeThatDuplicatesAnotherTenantsCredential) {
  EXPECT_EQ(set_field(globex_office_path, "psk", first_key), HttpStatus::conflict);
  const char* const second_tunnel =
      R"({"name": "second", "peer_id": "keyid:OFFICE.acme.example", "remote_prefixes": ["10.3.0.0/24"]})";
  EXPECT_EQ(create_tunnel(globex_tunnels_path, first_key, second_tunnel), HttpStatus::conflict);
  EXPECT_EQ(create_tunnel(tunnels_path, first_key, second_tunnel), HttpStatus::created);

  EXPECT_EQ(set_field(globex_office_path, "peer_id", "other.example"), HttpStatus::ok);
  EXPECT_EQ(set_field(globex_office_path, "psk", first_key), HttpStatus::ok);
  EXPECT_EQ(set_field(globex_office_path, "peer_id", "office.acme.example"), HttpStatus::conflict);
  EXPECT_EQ(get_office("globex").peer_id().data(), "other.example");
}

TEST_F(SharedCredentialTest, DeletionReleasesTheCredential) {
  send_request("DELETE", office_path);
  EXPECT_EQ(set_field(globex_office_path, "psk", first_key), HttpStatus::ok);
}

TEST_F(SharedCredentialTest, TenantsDryRunTestsNoKeyOfAnotherTenant) {
  proto::AdminRequest request;
  proto::TunnelRecord& tunnel = *request.mutable_update_tunnel()->mutable_tunnel();
  tunnel = get_office("globex");
  encrypt_psk(controller_.master_key, random, as_byte_span(first_key), tunnel);
  request.mutable_update_tunnel()->add_paths("encrypted_psk");
  for (const std::string tenant : {"globex", ""}) {
    DryRun dry_run(controller_.context, {}, tenant);
    while (dry_run.load_next_record()) {
    }
    EXPECT_EQ(dry_run.check_request(request).has_value(), !tenant.empty());
  }
}

TEST_F(SharedCredentialTest, StoredDuplicateStaysMarkedUntilItsOwnKeyChanges) {
  store_unchecked_psk("globex", first_key);
  EXPECT_TRUE(get_office("acme").has_shared_psk());
  EXPECT_EQ(set_field(globex_office_path, "committed_rate", "1mbit"), HttpStatus::ok);

  EXPECT_EQ(set_field(office_path, "psk", second_key), HttpStatus::ok);
  EXPECT_FALSE(get_office("acme").has_shared_psk());
  send_request("DELETE", office_path);
  control_plane.elect_scheduler(0);
  EXPECT_EQ(set_field(globex_office_path, "psk", first_key), HttpStatus::ok);
  EXPECT_TRUE(get_office("globex").has_shared_psk());

  EXPECT_EQ(set_field(globex_office_path, "psk", second_key), HttpStatus::ok);
  EXPECT_FALSE(get_office("globex").has_shared_psk());
}

TEST_F(SharedCredentialTest, RefusesAShortKeyUnlessItIsTheStoredOne) {
  const std::string short_key(15, 'k');
  EXPECT_EQ(set_field(office_path, "psk", short_key), HttpStatus::bad_request);
  EXPECT_EQ(set_field(office_path, "psk_hex", std::string(30, 'a')), HttpStatus::bad_request);
  EXPECT_EQ(set_field(office_path, "psk", short_key + 'k'), HttpStatus::ok);
  store_unchecked_psk("acme", short_key);
  EXPECT_EQ(set_field(office_path, "psk", short_key), HttpStatus::ok);
}

TEST_F(SharedCredentialTest, VerifiedIdentityBelongsToOneTenant) {
  const auto set_identities = [&](const std::string& tenant,
                                  const std::vector<std::string>& texts) {
    return set_field("/v1/tenants/" + tenant, "verified_identities", texts);
  };
  EXPECT_EQ(set_identities("acme", {"vpn.example"}), HttpStatus::ok);
  EXPECT_EQ(set_identities("acme", {"vpn.example", "b.example"}), HttpStatus::ok);
  EXPECT_EQ(set_identities("globex", {"VPN.example."}), HttpStatus::conflict);
  EXPECT_EQ(post_json("/v1/tenants",
                      {{"name", "initech"}, {"verified_identities", {"b.example"}}})["field"],
            "verified_identities");
  EXPECT_EQ(set_identities("acme", {"b.example"}), HttpStatus::ok);
  EXPECT_EQ(set_identities("globex", {"vpn.example"}), HttpStatus::ok);
}

}  // namespace
}  // namespace ipsecgw
