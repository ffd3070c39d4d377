// Routing, queries and request bodies, through the scheduler to the store. An input is a method, a
// target and a body, separated by spaces. No request may cause an internal error.
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "control_plane/api/api_service.h"
#include "control_plane/scheduler/testing/admin_harness.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

constexpr std::string_view tunnel_request =
    R"(POST /v1/tenants/acme/tunnels {"name": "office", "network": "prod", "peer_id": "a.example",
    "remote_prefixes": ["10.1.0.0/24"], "committed_rate": "1M"})";

class ApiDriver : private AdminHarness {
 public:
  ApiDriver() {
    add_nodes(3);
    const HttpResponse response = send_request(tunnel_request);
    IPSECGW_CHECK(!response.is_error(), "cannot create the tunnel: {}", response.body);
  }

  HttpResponse send_request(std::string_view text) {
    std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits(' ', 2));
    parts.resize(3);
    std::optional<HttpResponse> response;
    service_.handle_request({.method = parts[0], .target = parts[1], .body = parts[2]},
                            [&](HttpResponse result) { response = std::move(result); });
    IPSECGW_CHECK(loop.run_until([&] { return response.has_value(); }, 5min), "no response to {}",
                  text);
    IPSECGW_CHECK(response->status != HttpStatus::internal_server_error &&
                      (response->body.empty() || nlohmann::json::accept(response->body)),
                  "invalid response {}", response->body);
    return *response;
  }

 private:
  TestControlPlane::Controller& controller_ = control_plane.get_controller(0);
  ApiService service_{controller_.context, controller_.client};
};

}  // namespace

std::vector<Bytes> make_seeds() {
  return make_text_seeds(
      {tunnel_request,
       R"(POST /v1/tenants {"name": "Globex"})",
       R"(POST /v1/tenants/acme/networks {"name": "lan", "vni": 100, "routes": [{"prefix":
       "10.2.0.0/24", "vtep": "198.51.100.2:4789", "router_mac": "02:00:00:00:00:02"}]})",
       R"(POST /v1/tenants/acme/tunnels {"name": "shop", "network": "prod", "peer_id": "keyid:#01",
       "remote_prefixes": ["2001:db8::/32"], "committed_rate": 1e6, "committed_packet_rate": "5k",
       "psk": "0123456789abcdefghijklmn", "child_lifetime": "1h", "ike_lifetime": 28800})",
       R"(POST /v1/tenants/acme/tunnels/office/move {"to": "n1"})",
       R"(POST /v1/nodes/drain {"nodes": ["n0"]})",
       "DELETE /v1/tenants/acme/tunnels/office",
       "GET /v1/tenants/acme/tunnels/office/device-config?device=strongswan",
       "GET /v1/tunnels?limit=1",
       "GET /v1/tenants/%61cme/networks/prod",
       "GET /v1/nodes/n0",
       R"(PATCH /v1/tenants/acme/tunnels/office {"psk": "a", "remote_prefixes": "10.7.0.0/16"})",
       R"(POST /v1/tenants/acme/tokens {"name": "a", "is_read_only": true, "description": "b"})",
       R"(POST /v1/apply?dry_run=off {"tenants": [{"name": "b", "max_tunnels": 1}], "tunnels":
       [{"tenant": "acme", "name": "office", "network": "prod", "peak_rate": "2M"}]})",
       "GET /v1/tunnels?state=up,down&search=o&fields=node,vni&page_token=a~b",
       "GET /v1/export/tunnels?secrets=true&tenant=acme",
       "GET /v1/audit?limit=1&page_token=AQ",
       "GET /v1/usage?page_token=1~a~b~2",
       "GET /v1/usage/entries?after=0-0000000000000000-0",
       "GET /v1/cluster"});
}

void run_input(ByteSpan input) {
  // A control plane is slow to start, so it is kept until a request may have changed it.
  static std::unique_ptr<ApiDriver> driver;
  if (!driver) driver = std::make_unique<ApiDriver>();
  const std::string_view text = as_string_view(input);
  if (driver->send_request(text).is_error() || text.starts_with("GET ")) return;
  for (const char* request : {"GET /v1/tenants", "GET /v1/networks", "GET /v1/tunnels"}) {
    IPSECGW_CHECK(!driver->send_request(request).is_error(), "{} fails after {}", request, text);
  }
  driver.reset();
}

}  // namespace ipsecgw::fuzz
