#include "control_plane/shard/lifetime_clock.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

LifetimeClock::LifetimeClock(ControllerContext& context)
    : context_(context),
      monotonic_epoch_(context.loop.get_wall_time() - context.loop.get_time().time_since_epoch()) {
  timer_.start_once(0s, [this] { send_query(); });
}

WallTime LifetimeClock::get_time() const {
  return monotonic_epoch_ + context_.loop.get_time().time_since_epoch();
}

void LifetimeClock::handle_message(const IncarnationId& sender,
                                   const proto::LifetimeClockMessage& message) {
  if (!message.has_lifetime_unix_nanoseconds()) {
    if (!is_synchronized_) return;
    proto::ControlMessage answer;
    proto::LifetimeClockMessage& body = *answer.mutable_shard_message()->mutable_lifetime_clock();
    body = message;
    body.set_lifetime_unix_nanoseconds(get_time().time_since_epoch() / 1ns);
    return context_.transport.send_message(sender, std::move(answer));
  }
  const Duration round_trip_time =
      context_.loop.get_time() - TimePoint(Duration(message.query_time_nanoseconds()));
  if (round_trip_time > max_round_trip_time || (is_synchronized_ && !is_reference(sender))) return;
  // The sender's clock is now between its answer and one round trip later.
  const WallTime answered_time(Duration(message.lifetime_unix_nanoseconds()));
  const WallTime local_time = get_time();
  monotonic_epoch_ +=
      std::clamp<WallTime>(local_time, answered_time, answered_time + round_trip_time) - local_time;
  is_synchronized_ = true;
}

bool LifetimeClock::is_reference(const IncarnationId& controller) const {
  const proto::LeaseRecord* lease = context_.state.leases.find_record(scheduler_lease_index);
  return lease != nullptr && to_incarnation_id(lease->holder()) == controller;
}

void LifetimeClock::send_query() {
  if (!is_synchronized_ && is_reference(context_.transport.get_local_member().incarnation)) {
    is_synchronized_ = ++unanswered_query_count_ > max_unanswered_query_count;
  }
  proto::ControlMessage query;
  query.mutable_shard_message()->mutable_lifetime_clock()->set_query_time_nanoseconds(
      context_.loop.get_time().time_since_epoch() / 1ns);
  context_.transport.send_to_controllers(query);
  timer_.start_once(is_synchronized_ ? query_interval : initial_query_interval,
                    [this] { send_query(); });
}

}  // namespace ipsecgw
