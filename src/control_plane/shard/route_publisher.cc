#include "control_plane/shard/route_publisher.h"

namespace ipsecgw {

void RoutePublisher::handle_request(const IncarnationId& node,
                                    const proto::RouteTableVersion& known_version) {
  const proto::NetworkRecord* network = context_.state.networks.find_record(known_version.vni());
  if (network == nullptr) return;
  const auto send_update = [this, node, known_version] {
    std::optional<proto::RouteTableUpdate> update = networks_.create_update(known_version);
    if (!update) return Duration();
    const Duration send_time = std::ssize(update->entries()) * time_per_byte;
    proto::ControlMessage message;
    *message.mutable_route_table_update() = std::move(*update);
    context_.transport.send_message(node, std::move(message));
    return send_time;
  };
  requests_.add_task(network->tenant(), {node, known_version.vni(), known_version.kind()},
                     send_update);
}

}  // namespace ipsecgw
