#include "control_plane/controller/failure_announcer.h"

#include "control_plane/membership/node_records.h"
#include "control_plane/shard/node_commands.h"

namespace ipsecgw {

FailureAnnouncer::FailureAnnouncer(ControllerContext& context)
    : context_(context), timer_(context.loop) {
  subscription_ = context.state.nodes.add_listener(
      [this](const OwnerId& owner, const auto* previous, const auto* current) {
        if (previous == nullptr || !is_live(previous->record) || current == nullptr ||
            is_live(current->record)) {
          return;
        }
        proto::FailedOwner& failure =
            *pending_message_.mutable_tunnel_commands()->add_failed_owners();
        *failure.mutable_owner() = to_proto(owner);
        *failure.mutable_witness_sets() = list_witness_sets(current->record).sets();
        if (!timer_.is_pending()) timer_.start_once(0s, [this] { announce_failures(); });
      });
}

void FailureAnnouncer::announce_failures() {
  const proto::ControlMessage message = std::exchange(pending_message_, {});
  for (const auto& [owner, entry] : context_.state.nodes.get_entries()) {
    if (entry.record.state() != proto::OWNER_STATE_ACTIVE) continue;
    context_.transport.send_message(get_incarnation(entry.record), message);
  }
}

void FailureAnnouncer::handle_subscription(const proto::SteeringSubscription& subscription) {
  for (const proto::Id128& id : subscription.failed_owners()) {
    const OwnerId owner = to_owner_id(id);
    if (!context_.state.is_owner_active(owner)) continue;
    proto::NodeRecord record = *context_.state.nodes.find_record(owner);
    record.set_state(proto::OWNER_STATE_FAILED);
    context_.state.nodes.apply_unstored(owner, record);
  }
}

}  // namespace ipsecgw
