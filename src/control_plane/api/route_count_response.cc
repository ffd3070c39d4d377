#include "control_plane/api/route_count_response.h"

#include <algorithm>

namespace ipsecgw {

bool returns_route_count(const ApiOperation& operation) {
  return std::ranges::any_of(operation.result.members,
                             [](const FieldSpec& spec) { return spec.name == "route_count"; });
}

Expected<void> send_route_count(ApiCall& call) {
  const ClusterState& state = call.backend.context.state;
  const auto vni = state.get_networks_by_name().find(call.resource);
  if (vni == state.get_networks_by_name().end()) return call.send_changed_resource();
  const proto::NetworkRecord& network = *state.networks.find_record(vni->second);
  const Stored<proto::RouteEditsRecord>* edits = state.route_edits.find_entry(vni->second);
  const std::int64_t route_count =
      edits != nullptr ? edits->record.route_count() : network.routes_size();
  HttpResponse response = make_json_response(
      HttpStatus::ok,
      {{"tenant", network.tenant()}, {"name", network.name()}, {"route_count", route_count}});
  // Only the first of several edits causes another write of the network.
  if (edits == nullptr || edits->create_revision == edits->mod_revision)
    response.rewritten_byte_count = network.ByteSizeLong();
  call.send_response(std::move(response));
  return {};
}

}  // namespace ipsecgw
