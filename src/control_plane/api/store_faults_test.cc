// The API while the store or the scheduler has a fault.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

class StoreFaultTest : public ApiServiceTest {
 protected:
  StoreFaultTest() {
    add_frontend_group(500, 4500);
    post_json(tunnels_path, make_tunnel());
    initial_entry_count_ = count_audit_entries();
  }

  void read_secrets(HttpStatus expected_status) {
    for (const std::string& path : {office_path + "/device-config?device=strongswan",
                                    std::string("/v1/export/tunnels?secrets=true")}) {
      EXPECT_EQ(send_request("GET", path).status, expected_status) << path;
    }
  }

  [[nodiscard]] std::size_t count_audit_entries() const {
    std::size_t entry_count = 0;
    for (const auto& [key, stored] : state.audit_log.get_entries()) {
      entry_count += stored.record.entries_size();
    }
    return entry_count;
  }

  std::size_t initial_entry_count_ = 0;
};

TEST_F(StoreFaultTest, SecretIsSentOnlyAfterItsAuditEntryIsStored) {
  control_plane.get_controller(0).service.reset();
  read_secrets(HttpStatus::service_unavailable);
  ASSERT_EQ(count_audit_entries(), initial_entry_count_);

  control_plane.elect_scheduler(0);
  read_secrets(HttpStatus::ok);
  EXPECT_EQ(count_audit_entries(), initial_entry_count_ + 2);
  loop.run_for(1min);
  EXPECT_EQ(count_audit_entries(), initial_entry_count_ + 2);
}

TEST_F(StoreFaultTest, DenialIsSentOnlyAfterItsAuditEntryIsStored) {
  post_json("/v1/tenants/acme/tokens", {{"name", "ci"}});
  ASSERT_EQ(state.tokens.get_entries().size(), 1);
  const auto read_nodes_as_tenant = [this] {
    std::optional<HttpStatus> status;
    service_.handle_request(
        {"GET", "/v1/nodes"}, [&](const HttpResponse& response) { status = response.status; },
        state.tokens.get_entries().begin()->second.record.digest());
    EXPECT_TRUE(loop.run_until([&] { return status.has_value(); }, 1min));
    return status;
  };
  const std::size_t entry_count = count_audit_entries();

  controller_.store.set_diagnosis({.is_full = true, .cause = "the store is full"});
  EXPECT_EQ(read_nodes_as_tenant(), HttpStatus::service_unavailable);
  controller_.store.set_diagnosis({});
  EXPECT_EQ(read_nodes_as_tenant(), HttpStatus::forbidden);
  EXPECT_EQ(count_audit_entries(), entry_count + 1);
}

TEST_F(StoreFaultTest, NearlyFullStoreRefusesToAddARouteButRemovesOne) {
  ApiService service(controller_.context, controller_.client, [] { return true; });
  const auto change_routes = [&](const char* action, const nlohmann::json& body) {
    std::optional<HttpStatus> status;
    service.handle_request(
        {.method = "POST", .target = networks_path + "/lan/" + action, .body = body.dump()},
        [&](const HttpResponse& response) { status = response.status; });
    EXPECT_TRUE(loop.run_until([&] { return status.has_value(); }, 1min));
    return status;
  };
  nlohmann::json addition = {{"routes", make_network()["routes"]}};
  addition["routes"][0]["prefix"] = "10.3.0.0/24";
  post_json(networks_path + "/lan/add-route", addition);

  EXPECT_EQ(change_routes("remove-route", {{"prefixes", {"10.3.0.0/24"}}}), HttpStatus::ok);
  EXPECT_EQ(change_routes("add-route", addition), HttpStatus::service_unavailable);
  EXPECT_EQ(state.networks.find_record(100)->routes_size(), 1);
}

TEST_F(StoreFaultTest, FullStoreRefusesOnlyReadsThatNeedAnAuditEntry) {
  controller_.store.set_diagnosis({.is_full = true, .cause = "the store is full"});

  read_secrets(HttpStatus::service_unavailable);

  EXPECT_EQ(send_request("GET", "/v1/export/tunnels").status, HttpStatus::ok);
  EXPECT_EQ(send_request("GET", tunnels_path + "/absent/device-config?device=strongswan").status,
            HttpStatus::not_found);
  EXPECT_EQ(count_audit_entries(), initial_entry_count_);

  controller_.store.set_diagnosis({});
  read_secrets(HttpStatus::ok);
  EXPECT_EQ(count_audit_entries(), initial_entry_count_ + 2);
}

}  // namespace
}  // namespace ipsecgw
