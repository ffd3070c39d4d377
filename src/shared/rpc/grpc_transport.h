// The Transport of a real process: gRPC streams under mutual TLS.
#pragma once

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
  // Controllers only. Other roles adopt the generation of the first controller that they reach.
  std::optional<Endpoint> listen_endpoint;
  std::uint64_t cluster_generation = 0;
  // Called on each refusal of a controller of another generation. A node or front end gets the call
  // for an earlier generation only while it reaches no controller of its own.
  Task on_other_generation = leave_generation;
};

// Connects to every controller in the background, and reconnects until it is destroyed.
// loop must outlive the result.
[[nodiscard]] Expected<std::unique_ptr<Transport>> create_grpc_transport(
    EventLoop& loop, const GrpcTransportOptions& options);

}  // namespace ipsecgw
