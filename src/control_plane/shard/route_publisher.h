#pragma once

#include "control_plane/shard/network_index.h"
#include "control_plane/shard/tenant_paced_queue.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Answers the nodes' requests for route tables. It needs no shard, and a node repeats its request.
class RoutePublisher {
 public:
  static constexpr Duration time_per_byte = 10ns;  // For all updates of one tenant.

  // Both arguments must outlive this object.
  RoutePublisher(ControllerContext& context, NetworkIndex& networks)
      : context_(context), networks_(networks), requests_(context.loop) {}

  void handle_request(const IncarnationId& node, const proto::RouteTableVersion& known_version);

 private:
  ControllerContext& context_;
  NetworkIndex& networks_;
  TenantPacedQueue<std::tuple<IncarnationId, Vni, proto::RouteTableKind>> requests_;
};

}  // namespace ipsecgw
