#include "control_plane/shard/tunnel_event_log.h"

#include <absl/algorithm/container.h>

namespace ipsecgw {
namespace {

using EventList = google::protobuf::RepeatedPtrField<proto::TunnelEvent>;

void merge_event(proto::TunnelEvent event, int max_count, EventList& events) {
  const auto repeated = absl::c_find_if(events, [&](const proto::TunnelEvent& other) {
    return other.kind() == event.kind() && other.message() == event.message();
  });
  if (repeated != events.end()) {
    event.set_count(event.count() + repeated->count());
    event.set_first_unix_milliseconds(
        std::min(event.first_unix_milliseconds(), repeated->first_unix_milliseconds()));
    event.set_last_unix_milliseconds(
        std::max(event.last_unix_milliseconds(), repeated->last_unix_milliseconds()));
    events.erase(repeated);
  }
  const auto shares_limit = [&](const proto::TunnelEvent& other) {
    return other.is_authenticated() == event.is_authenticated();
  };
  if (absl::c_count_if(events, shares_limit) >= max_count) {
    events.erase(absl::c_find_if(events, shares_limit));
  }
  events.Add(std::move(event));
  std::stable_sort(events.pointer_begin(), events.pointer_end(),
                   [](const auto* left, const auto* right) {
                     return left->last_unix_milliseconds() < right->last_unix_milliseconds();
                   });
}

void merge_record(const proto::TunnelEventsRecord& additions, int max_count,
                  proto::TunnelEventsRecord& record) {
  if (record.tunnel_uid() != additions.tunnel_uid()) record.Clear();
  record.set_tunnel_uid(additions.tunnel_uid());
  for (const proto::TunnelEvent& event : additions.events()) {
    merge_event(event, max_count, *record.mutable_events());
  }
}

bool contains_events(const proto::TunnelEventsRecord& record,
                     const proto::TunnelEventsRecord& additions) {
  return absl::c_all_of(additions.events(), [&](const proto::TunnelEvent& event) {
    return absl::c_any_of(record.events(), [&](const proto::TunnelEvent& stored) {
      return stored.kind() == event.kind() && stored.message() == event.message() &&
             stored.first_unix_milliseconds() <= event.first_unix_milliseconds() &&
             stored.last_unix_milliseconds() >= event.last_unix_milliseconds();
    });
  });
}

}  // namespace

TunnelEventLog::TunnelEventLog(ControllerContext& context, Subject subject)
    : context_(context),
      subject_(subject),
      records_(subject == Subject::tunnel ? context.state.tunnel_events
                                          : context.state.endpoint_events),
      timer_(context.loop) {
  if (subject == Subject::tunnel) return;
  authenticated_.limits.event_count *= endpoint_event_count_factor;
  unauthenticated_.limits.event_count *= endpoint_event_count_factor;
}

void TunnelEventLog::record_event(const proto::TunnelRecord& tunnel, std::string_view kind,
                                  std::string_view message, bool is_authenticated) {
  record_event(tunnel.index(), tunnel.uid(), kind, message, is_authenticated);
}

void TunnelEventLog::record_event(std::uint32_t key, std::uint64_t uid, std::string_view kind,
                                  std::string_view message, bool is_authenticated) {
  proto::TunnelEventsRecord additions;
  additions.set_tunnel_uid(uid);
  proto::TunnelEvent& event = *additions.add_events();
  event.set_kind(std::string(kind));
  event.set_message(std::string(message.substr(0, max_message_size)));
  event.set_is_authenticated(is_authenticated);
  event.set_count(1);
  event.set_first_unix_milliseconds(context_.loop.get_wall_time().time_since_epoch() / 1ms);
  event.set_last_unix_milliseconds(event.first_unix_milliseconds());
  queue_additions(is_authenticated ? authenticated_ : unauthenticated_, key, additions);
}

bool TunnelEventLog::has_events(TunnelIndex index) const {
  return records_.find_record(index) != nullptr || authenticated_.additions.contains(index) ||
         unauthenticated_.additions.contains(index);
}

void TunnelEventLog::queue_additions(WriteQueue& queue, TunnelIndex index,
                                     const proto::TunnelEventsRecord& additions) {
  if (!queue.additions.contains(index)) {
    if (queue.order.size() == max_waiting_tunnel_count) return;
    queue.order.push_back(index);
  }
  merge_record(additions, queue.limits.event_count, queue.additions[index]);
  schedule_writes();
}

void TunnelEventLog::schedule_writes() {
  if (timer_.is_pending()) return;
  timer_.start_periodic(write_interval, [this] {
    if (!context_.is_store_reachable) return;
    for (WriteQueue* queue : {&authenticated_, &unauthenticated_}) {
      const std::size_t write_count = std::min(
          queue->count_writes(), std::exchange(queue->next_write_count, queue->limits.write_count));
      for (std::size_t count = 0; count < write_count; ++count) write_oldest_additions(*queue);
    }
    if (authenticated_.count_writes() + unauthenticated_.count_writes() == 0) timer_.cancel();
  });
}

void TunnelEventLog::write_oldest_additions(WriteQueue& queue) {
  if (!queue.unconfirmed_additions.empty()) {
    const auto [index, additions] = std::move(queue.unconfirmed_additions.front());
    queue.unconfirmed_additions.pop_front();
    return write_additions(queue, index, additions, /*may_be_stored=*/true);
  }
  const TunnelIndex index = queue.order.front();
  queue.order.pop_front();
  write_additions(queue, index, queue.additions.extract(index).mapped(), /*may_be_stored=*/false);
}

void TunnelEventLog::write_additions(WriteQueue& queue, TunnelIndex index,
                                     const proto::TunnelEventsRecord& additions,
                                     bool may_be_stored) {
  const auto condition = find_subject_condition(index, additions.tunnel_uid());
  if (!condition) return;

  proto::TunnelEventsRecord record;
  if (const auto* stored = records_.find_record(index)) record = *stored;
  if (may_be_stored && contains_events(record, additions)) return;
  merge_record(additions, queue.limits.event_count, record);
  Transaction transaction{.conditions = {*condition}};
  records_.add_put(transaction, index, record);
  context_.store.commit_transaction(
      std::move(transaction),
      scope_.bind_callback([this, &queue, index, additions, may_be_stored](CommitOutcome outcome) {
        if (outcome == CommitOutcome::committed) return;
        if (outcome == CommitOutcome::conflict && !may_be_stored)
          return queue_additions(queue, index, additions);
        queue.unconfirmed_additions.emplace_back(index, additions);
        schedule_writes();
      }));
}

std::optional<StoreCondition> TunnelEventLog::find_subject_condition(std::uint32_t key,
                                                                     std::uint64_t uid) const {
  const ClusterState& state = context_.state;
  if (subject_ == Subject::endpoint) {
    const proto::RemoteEndpointRecord* endpoint = state.endpoints.find_record(key);
    if (endpoint == nullptr || endpoint->uid() != uid) return std::nullopt;
    return state.endpoints.get_condition(key);
  }
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(key);
  if (tunnel == nullptr || tunnel->uid() != uid || tunnel->is_deleted()) return std::nullopt;
  return state.tunnels.get_condition(key);
}

}  // namespace ipsecgw
