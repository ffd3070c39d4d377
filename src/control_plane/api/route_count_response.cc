#include "control_plane/api/route_count_response.h"

#include <algorithm>

namespace ipsecgw {

bool returns_route_count(const ApiOperation& operation) {
  return std::ranges::any_of(operation.result.members,
                             [](const FieldSpec& spec) { return spec.name == "route_count"; });
}

Expected<void> send_route_count(ApiCall& call) {
  const auto* network = call.find_record<proto::NetworkRecord>().value_or(nullptr);
  if (network == nullptr) return call.send_changed_resource();
  HttpResponse response =
      make_json_response(HttpStatus::ok, {{"tenant", network->tenant()},
                                          {"name", network->name()},
                                          {"route_count", network->routes_size()}});
  response.rewritten_byte_count = network->ByteSizeLong();
  call.send_response(std::move(response));
  return {};
}

}  // namespace ipsecgw
