// An ApiService on a simulated control plane.
#pragma once

#include <gtest/gtest.h>

#include "control_plane/api/api_service.h"
#include "control_plane/scheduler/testing/admin_harness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

inline const std::string networks_path = "/v1/tenants/acme/networks";
inline const std::string tunnels_path = "/v1/tenants/acme/tunnels";
inline const std::string endpoints_path = "/v1/tenants/acme/endpoints";
inline const std::string office_path = tunnels_path + "/office";

inline nlohmann::json patch_document(const char* document, const char* patch) {
  nlohmann::json result = nlohmann::json::parse(document);
  result.merge_patch(nlohmann::json::parse(patch));
  return result;
}

inline nlohmann::json make_network(const char* patch = "{}") {
  return patch_document(R"({"name": "lan", "vni": 100, "routes": [{"prefix": "10.2.0.0/24",
      "vtep": "198.51.100.2", "router_mac": "02:00:00:00:00:02"}]})",
                        patch);
}

inline nlohmann::json make_tunnel(const char* patch = "{}") {
  return patch_document(R"({"name": "office", "network": "lan", "peer_id": "office.acme.example",
      "remote_prefixes": ["10.1.0.0/24"], "committed_rate": "20mbit"})",
                        patch);
}

inline nlohmann::json make_endpoint(const char* patch = "{}") {
  return patch_document(
      R"({"name": "lan", "address_pools": ["10.9.0.0/24"], "committed_rate": "1mbit"})", patch);
}

class ApiServiceTest : public testing::Test, public AdminHarness {
 protected:
  ApiServiceTest() {
    add_nodes(3);
    EXPECT_EQ(send_request("POST", networks_path, make_network()).status, HttpStatus::created);
  }

  HttpResponse send_request(const HttpRequest& request) {
    std::optional<HttpResponse> result;
    service_.handle_request(request, [&](HttpResponse response) { result = std::move(response); });
    EXPECT_TRUE(loop.run_until([&] { return result.has_value(); }, 1min));
    return result.value_or(HttpResponse{});
  }
  HttpResponse send_request(const std::string& method, const std::string& target,
                            const nlohmann::json& body = {}) {
    return send_request(
        {.method = method, .target = target, .body = body.is_null() ? "" : body.dump()});
  }
  nlohmann::json get_json(const std::string& target) {
    return nlohmann::json::parse(send_request("GET", target).body);
  }
  nlohmann::json post_json(const std::string& target, const nlohmann::json& body = {}) {
    return nlohmann::json::parse(send_request("POST", target, body).body);
  }

  void add_frontend_group(std::uint16_t ike_port, std::uint16_t nat_t_port) {
    const IpAddress address = IpAddress::parse("192.0.2.1").value();
    proto::FrontendGroupRecord group;
    *group.mutable_ike_endpoint() = to_proto(Endpoint{address, ike_port});
    *group.mutable_nat_t_endpoint() = to_proto(Endpoint{address, nat_t_port});
    *group.mutable_vxlan_endpoint() = to_proto(Endpoint::parse("198.51.100.1:4789").value());
    control_plane.put_record(&ClusterState::frontend_groups, "default", group);
  }

  // Does not hold the scheduler lease.
  TestControlPlane::Controller& controller_ = control_plane.get_controller(2);
  ApiService service_{controller_.context, controller_.client};
};

}  // namespace ipsecgw
