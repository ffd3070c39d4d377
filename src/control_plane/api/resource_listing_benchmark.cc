// One page of each kind of list in a RegionalHarness.
#include <benchmark/benchmark.h>

#include "control_plane/api/api_service.h"
#include "control_plane/scheduler/testing/regional_harness.h"

namespace ipsecgw {
namespace {

void measure_page(benchmark::State& state, const std::string& target) {
  RegionalHarness& harness = RegionalHarness::get_instance();
  TestControlPlane::Controller& controller = harness.control_plane.get_controller(2);
  static auto* const service = new ApiService(controller.context, controller.client);
  for ([[maybe_unused]] const auto iteration : state) {
    std::optional<HttpResponse> response;
    service->handle_request({.method = "GET", .target = target},
                            [&](HttpResponse result) { response = std::move(result); });
    if (!harness.loop.run_until([&] { return response.has_value(); }, 1min) ||
        response->status != HttpStatus::ok) {
      return state.SkipWithError("the request failed");
    }
    state.counters["byte_count"] = static_cast<double>(response->body.size());
  }
}

const bool are_pages_registered = [] {
  for (const char* target :
       {"/v1/tunnels", "/v1/tunnels?state=up", "/v1/tunnels?state=down&count=true",
        "/v1/tunnels?node=n7", "/v1/tunnels?peer_id=absent.example", "/v1/tunnels?network=absent",
        "/v1/tunnels?search=absent", "/v1/tunnels?authentication=certificate",
        "/v1/sessions?user=user-99999", "/v1/sessions?count=true&page_token=tenant-99",
        "/v1/sessions?coverage=partial", "/v1/sessions?search=absent", "/v1/users?search=absent",
        "/v1/users?count=true", "/v1/networks?vni=23000", "/v1/tenants?count=true"}) {
    benchmark::RegisterBenchmark(target, measure_page, target)
        ->Iterations(3)
        ->Unit(benchmark::kMillisecond);
  }
  return true;
}();

}  // namespace
}  // namespace ipsecgw
