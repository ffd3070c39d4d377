#include "control_plane/shard/tunnel_reconnection.h"

#include "control_plane/store/reconnections.h"

namespace ipsecgw {

TimePoint TunnelReconnection::reconcile_records(const TunnelContext& context) {
  if (context.state.reconnections.find_entry(context.index) == nullptr) return no_deadline;
  TunnelEventLog& log = context.services.telemetry.get_event_log();
  if (find_reconnection(context.state, context.index) != nullptr) {
    if (deadline_ == no_deadline) {
      deadline_ = context.current_time + timeout;
      log.record_event(context.tunnel.record, "sas_discarded",
                       "the gateway has discarded the tunnel's SAs in a restore or repair",
                       /*is_authenticated=*/true);
    }
    if (context.current_time < deadline_) return deadline_;
    if (!std::exchange(has_timed_out_, true)) {
      log.record_event(context.tunnel.record, "reconnection_timeout",
                       "the tunnel has not reconnected since the gateway discarded its SAs",
                       /*is_authenticated=*/true);
    }
  }
  if (!writer_.is_busy()) {
    Transaction transaction = context.create_transaction();
    context.state.reconnections.add_delete(transaction, context.index);
    writer_.commit_transaction(context, std::move(transaction));
  }
  return no_deadline;
}

}  // namespace ipsecgw
