#include "control_plane/scheduler/session_prober.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration resend_interval = 500ms;
// Above the interval at which a controller repeats a request.
constexpr Duration expiry_interval = 2s;

}  // namespace

std::optional<Endpoint> SessionProber::poll_answer(const proto::TunnelRecord& session,
                                                   const proto::SessionProbe& probe) {
  if (!expiry_timer_.is_pending()) {
    expiry_timer_.start_periodic(expiry_interval, [this] { remove_unused_entries(); });
  }
  Entry& entry = entries_[{probe.id(), session.uid()}];
  entry.is_in_use = true;
  const TimePoint current_time = context_.loop.get_time();
  const IncarnationId& holder =
      context_.state.shard_holders.get_holder(get_shard_index(session.index()));
  if (!entry.answer_source && !holder.is_zero() && entry.next_send_time <= current_time) {
    entry.next_send_time = current_time + resend_interval;
    proto::ControlMessage message;
    proto::ShardMessage& body = *message.mutable_shard_message();
    body.set_tunnel_index(session.index());
    body.set_tunnel_uid(session.uid());
    *body.mutable_session_probe() = probe;
    context_.transport.send_message(holder, std::move(message));
  }
  return entry.answer_source;
}

void SessionProber::handle_answer(const proto::SessionProbeAnswer& answer) {
  for (const std::uint64_t probe_id : answer.probe_ids()) {
    const auto entry = entries_.find({probe_id, answer.tunnel_uid()});
    if (entry != entries_.end()) entry->second.answer_source = to_endpoint(answer.source());
  }
}

void SessionProber::remove_unused_entries() {
  absl::erase_if(entries_,
                 [](auto& entry) { return !std::exchange(entry.second.is_in_use, false); });
  if (entries_.empty()) expiry_timer_.cancel();
}

}  // namespace ipsecgw
