// The Transport of a real process: gRPC streams under mutual TLS.
#pragma once

#include <functional>
#include <memory>

#include "shared/common/event_loop.h"
#include "shared/rpc/member_config.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Restarts the process, which then joins the current cluster generation with none of its old state.
[[noreturn]] void leave_generation();

struct GrpcTransportOptions {
  Role role = Role::node;
  IncarnationId incarnation;
  MemberConfig member;
  std::optional<Endpoint> listen_endpoint;  // Of a controller, or of a front end for its siblings.
  // Controllers only. Other roles adopt the generation of the first peer that they connect to.
  std::uint64_t cluster_generation = 0;
  // Called on each refusal of a controller of another generation. A node or front end gets the call
  // for an earlier generation only if that is of another store, and only while it reaches no
  // controller of its own. An earlier one of its own store has lost writes, and is never joined.
  Task on_other_generation = leave_generation;
  // Sent to each peer. Other roles than controllers adopt it together with cluster_generation.
  proto::GenerationReport generations;
  // Called for each authenticated peer, also if its generation is then refused.
  std::function<void(const proto::Hello&)> on_hello = [](const proto::Hello&) {};
  std::vector<Endpoint> siblings;  // The listen_endpoint of other front ends.
};

// Connects to every controller in the background, and reconnects until it is destroyed.
// loop must outlive the result.
[[nodiscard]] Expected<std::unique_ptr<Transport>> create_grpc_transport(
    EventLoop& loop, const GrpcTransportOptions& options);

}  // namespace ipsecgw
