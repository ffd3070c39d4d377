// What the state machines of a tunnel act on.
#pragma once

#include "control_plane/shard/bgp_policies.h"
#include "control_plane/shard/command_outbox.h"
#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/shard/initiation_limiter.h"
#include "control_plane/shard/large_write_limiter.h"
#include "control_plane/shard/lifetime_clock.h"
#include "control_plane/shard/move_limiter.h"
#include "control_plane/shard/network_index.h"
#include "control_plane/shard/pacing.h"
#include "control_plane/shard/placement_index.h"
#include "control_plane/shard/quorum_waiters.h"
#include "control_plane/shard/record_replicator.h"
#include "control_plane/shard/shard_telemetry.h"
#include "control_plane/shard/timeout_pacer.h"
#include "control_plane/shard/tunnel_records.h"
#include "control_plane/shard/work_queue.h"
#include "control_plane/shard/worker_selector.h"
#include "control_plane/store/controller_context.h"
#include "control_plane/store/peer_address_filter.h"

namespace ipsecgw {

// Shared by all the tunnels of one controller.
struct ShardServices {
  // Every exchange that the gateway starts begins in an IKE timeout. When all are due at once, as
  // after a loss of counters or a long outage, this interval leaves the store room for failovers.
  static constexpr Duration ike_timeout_interval = 500us;
  static constexpr Duration liveness_check_interval = 2ms;
  static constexpr Duration deferred_write_interval = 200us;

  ShardServices(ControllerContext& context, WorkQueue::Handler reconcile_tunnel,
                NetworkIndex::NestedChangeHandler handle_nested_change)
      : controller(context),
        index(context.state),
        networks(context.state, handle_nested_change),
        bgp_policies(context.state, context.loop, std::move(handle_nested_change)),
        outbox(context.transport, context.store),
        work_queue(context.loop, std::bind_front(&ShardServices::get_tenant_name, this),
                   std::move(reconcile_tunnel), [this] { outbox.flush_messages(); }),
        telemetry(context) {}

  // Returns an empty name if the tunnel does not exist.
  [[nodiscard]] std::string_view get_tenant_name(TunnelIndex tunnel_index) const {
    const proto::TunnelRecord* tunnel = controller.state.tunnels.find_record(tunnel_index);
    return tunnel != nullptr ? std::string_view(tunnel->tenant()) : std::string_view();
  }

  ControllerContext& controller;
  LifetimeClock lifetime_clock{controller};
  PlacementIndex index;
  WorkerSelector worker_selector{controller.state};
  NetworkIndex networks;
  BgpPolicies bgp_policies;
  CommandOutbox outbox;
  WorkQueue work_queue;
  QuorumWaiters commit_waiters{controller.commit_quorum_time, work_queue};
  QuorumWaiters recovery_waiters{controller.recovery_quorum_time, work_queue};
  MoveLimiter move_limiter{controller.loop, work_queue};
  TimeoutPacer ike_timeout_pacer{controller.loop, work_queue, ike_timeout_interval};
  Pacer liveness_pacer{liveness_check_interval};
  Pacer deferred_write_pacer{deferred_write_interval};
  InitiationLimiter initiation_limiter{controller.loop};
  LargeWriteLimiter large_write_limiter;
  PeerAddressFilter peer_address_filter{controller.state, controller.peer_address_rules};
  ShardTelemetry telemetry;
  GatewayCredentials gateway_credentials{controller};
  RecordReplicator<proto::PlacementRecord> placements{controller, controller.state.placements,
                                                      telemetry};
  RecordReplicator<proto::SessionRecord> sessions{controller, controller.state.sessions, telemetry};
};

// Valid for one call, so that a tunnel keeps no reference and no copy of a record.
struct TunnelContext : TunnelRecords {
  // The result fails if the tunnel is changed, deleted or replaced.
  [[nodiscard]] Transaction create_transaction() const {
    return {.conditions = {state.tunnels.get_condition(index)}};
  }

  ShardServices& services;
  TimePoint current_time;
};

}  // namespace ipsecgw
