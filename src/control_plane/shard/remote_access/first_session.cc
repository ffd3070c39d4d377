#include "control_plane/shard/remote_access/first_session.h"

#include "control_plane/shard/remote_access/remote_session.h"
#include "control_plane/shard/session_record.h"
#include "control_plane/shard/tunnel_policy.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

Expected<Transaction> create_first_session_write(ShardServices& services,
                                                 const proto::TunnelRecord& tunnel,
                                                 const proto::AssignmentRecord& assignment,
                                                 const proto::ShardMessage& handshake) {
  ControllerContext& controller = services.controller;
  const ClusterState& state = controller.state;
  // The transaction cannot get an earlier revision.
  const Stored<proto::TunnelRecord> entry{tunnel, /*create_revision=*/state.get_revision() + 1};
  const TunnelContext context{{.state = state,
                               .index = tunnel.index(),
                               .tunnel = entry,
                               .network = *state.networks.find_entry(tunnel.vni()),
                               .session = proto::SessionRecord::default_instance(),
                               .assignment = &assignment,
                               .placement = nullptr},
                              services,
                              controller.loop.get_time()};

  ASSIGN_OR_RETURN(auto half_open_sa,
                   ike::HalfOpenSa::restore_state(as_byte_span(handshake.half_open_sa())));
  ASSIGN_OR_RETURN(const auto accept_sign_in,
                   create_sign_in_step(context, handshake, std::move(half_open_sa)));
  const ike::Policy policy = create_ike_policy(context);
  ike::IvAllocator iv_allocator(controller.random);
  ike::Session session;
  const SaOrigin origin{handshake.child_origin().lineage(),
                        handshake.child_origin().serial_number()};
  const ike::Effects effects = accept_sign_in(
      session, {policy, context.current_time, services.lifetime_clock.get_time(), controller.random,
                iv_allocator, controller.loop.get_wall_time(), origin});
  if (!session.get_path()) {
    return make_error(ErrorCode::invalid_argument, "{}", effects.events.at(0).reason);
  }
  for (const ike::Event& event : effects.events) services.telemetry.report_ike_event(tunnel, event);
  const SessionMetadata metadata{.record_id = controller.random.generate_integer<std::uint64_t>(),
                                 .policy_revision = services.networks.get_policy_revision(context),
                                 .frontend_group = context.network.record.frontend_group(),
                                 .lineage = origin.lineage};
  ASSIGN_OR_RETURN(const SessionUpdate update, create_session_update(context, session, metadata));
  Transaction transaction = context.create_transaction();
  state.sessions.add_put(transaction, tunnel.index(), update.record);
  // The origin of the child SA names the first tenure, so the shard must not choose another epoch.
  state.placements.add_put(transaction, tunnel.index(),
                           context.create_acquire(to_worker_id(assignment.worker())));
  return transaction;
}

}  // namespace ipsecgw
