#include "control_plane/radius/accounting.h"

#include "control_plane/store/held_shards.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/traffic_records.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw::radius {
namespace {

constexpr std::string_view accounting_event = "radius_accounting_failed";
// Above the time that a controller which resumes from a pause needs to update its mirror.
constexpr Duration start_state_retention = 1min;

}  // namespace

Accounting::Accounting(ControllerContext& context, const ServiceChannel& channel, Client& client,
                       EventReporter report_event)
    : context_(context),
      channel_(channel),
      client_(client),
      report_event_(std::move(report_event)) {
  subscription_ = context.state.tunnels.watch_entries(
      [this](TunnelIndex /*index*/, const auto* previous, const auto* current) {
        handle_tunnel_change(previous, current);
      });
  is_started_ = true;
}

void Accounting::handle_tunnel_change(const Stored<proto::TunnelRecord>* previous,
                                      const Stored<proto::TunnelRecord>* current) {
  const bool was_open = previous != nullptr && is_open_radius_session(previous->record);
  const bool is_open = current != nullptr && is_open_radius_session(current->record);
  if (was_open && is_open && previous->record.uid() == current->record.uid()) return;
  if (was_open) {
    const TunnelIndex index = previous->record.index();
    update_order_.erase({update_times_.extract(index).mapped(), index});
    send_stop(previous->record);
  }
  if (!is_open) return;
  schedule_update(current->record);
  if (is_started_) send_start(current->record);
}

// The updates are at multiples of the interval from the session's start, so that a controller that
// starts does not send them all at once.
void Accounting::schedule_update(const proto::TunnelRecord& session) {
  const proto::RemoteSession& details = session.remote_session();
  const Duration interval =
      details.accounting_interval_seconds() == 0
          ? default_update_interval
          : std::max<Duration>(details.accounting_interval_seconds() * 1s, min_update_interval);
  const Duration age = std::max<Duration>(
      context_.loop.get_wall_time() - WallTime(details.start_unix_milliseconds() * 1ms), 0s);
  const TimePoint time = context_.loop.get_time() + interval - age % interval;
  update_times_[session.index()] = time;
  update_order_.emplace(time, session.index());
  if (!update_timer_.is_pending()) update_timer_.start_periodic(1s, [this] { send_due_updates(); });
}

void Accounting::send_due_updates() {
  while (!update_order_.empty() && update_order_.begin()->first <= context_.loop.get_time()) {
    const TunnelIndex index = update_order_.extract(update_order_.begin()).value().second;
    const proto::TunnelRecord& session = *context_.state.tunnels.find_record(index);
    schedule_update(session);
    if (!holds_shard(context_, index)) continue;
    if (std::optional<Request> request = create_request(session, Status::update)) {
      start_request(session.tenant(), std::move(*request));
    }
  }
  if (update_order_.empty()) update_timer_.cancel();
}

void Accounting::send_start(const proto::TunnelRecord& session) {
  std::optional<Request> request = create_request(session, Status::start);
  if (!request) return;
  const auto state = std::make_shared<StartState>();
  request->is_sender = [state, is_sender = std::move(request->is_sender)] {
    state->is_sent = state->is_sent || is_sender();
    return state->is_sent;
  };
  const auto handle_end = [this, state] {
    state->is_finished = true;
    if (state->send_stop) state->send_stop();
    context_.loop.post_delayed_task(start_state_retention, [state] {});
  };
  if (start_request(session.tenant(), std::move(*request), handle_end)) {
    starts_[session.index()] = state;
  }
}

void Accounting::send_stop(const proto::TunnelRecord& session) {
  const auto entry = starts_.extract(session.index());
  const std::shared_ptr<StartState> start = entry ? entry.mapped().lock() : nullptr;
  std::optional<Request> request = create_request(session, Status::stop);
  if (!request) return;
  if (start) {
    auto send_own_stop = [this, tenant = session.tenant(), stop = *request]() mutable {
      stop.is_sender = [] { return true; };
      start_request(tenant, std::move(stop));
    };
    if (start->is_finished) return send_own_stop();
    start->send_stop = std::move(send_own_stop);
    if (start->is_sent) return;
  }
  start_request(session.tenant(), std::move(*request));
}

std::optional<Request> Accounting::create_request(const proto::TunnelRecord& session,
                                                  Status status) const {
  const proto::RemoteEndpointRecord* endpoint = channel_.find_accounting_endpoint(session.vni());
  if (endpoint == nullptr || endpoint->tenant() != session.tenant() ||
      endpoint->disables_radius_accounting()) {
    return std::nullopt;
  }
  const proto::RemoteSession& details = session.remote_session();
  const auto unix_seconds =
      static_cast<std::uint32_t>(context_.loop.get_wall_time().time_since_epoch() / 1s);
  Request request = Request::create(
      *endpoint, Code::accounting_request,
      mix_bits(session.uid() +
               (status == Status::update ? unix_seconds : static_cast<std::uint32_t>(status))));
  // A later holder of the shard may have started after this change, and so lack the request.
  const auto get_holder = [this, shard_index = get_shard_index(session.index())] {
    return context_.state.shard_holders.get_holder(shard_index);
  };
  request.is_sender = [this, get_holder, first_holder = get_holder(), index = session.index()] {
    return holds_shard(context_, index) || get_holder() != first_holder;
  };
  Packet& packet = request.packet;
  packet.add_integer(AttributeType::acct_status_type, static_cast<std::uint32_t>(status));
  packet.add_text(AttributeType::acct_session_id, session.name());
  packet.add_text(AttributeType::user_name, details.radius_user_name());
  packet.add_integer(AttributeType::event_timestamp, unix_seconds);
  if (!details.source_address().empty()) {
    packet.add_text(AttributeType::calling_station_id,
                    to_ip_address(details.source_address()).to_string());
  }
  for (const proto::IpPrefix& lease : session.remote_prefixes()) {
    packet.add_text(lease.address().size() == IpAddress::ipv4_size
                        ? AttributeType::framed_ip_address
                        : AttributeType::framed_ipv6_address,
                    lease.address());
  }
  for (const std::string& value : details.radius_classes()) {
    packet.add_text(AttributeType::class_value, value);
  }
  if (status != Status::start) add_usage(session, packet);
  return request;
}

bool Accounting::start_request(const std::string& tenant, Request request,
                               std::function<void()> handle_end) {
  const auto report_failure = [this, vni = request.vni,
                               uid = request.endpoint_uid](const std::string& message) {
    const proto::RemoteEndpointRecord* endpoint = context_.state.endpoints.find_record(vni);
    if (endpoint != nullptr && endpoint->uid() == uid) {
      report_event_(*endpoint, accounting_event, message);
    }
  };
  const auto handle_outcome = [report_failure,
                               handle_end = std::move(handle_end)](const Expected<Reply>& reply) {
    if (!reply) report_failure(reply.error().message);
    if (handle_end) handle_end();
  };
  const bool is_sender = request.is_sender();
  if (client_.start_request(tenant, std::move(request), scope_.bind_callback(handle_outcome))) {
    return true;
  }
  if (is_sender) {
    report_failure(fmt::format("a request was dropped, because {} wait for an answer",
                               Client::max_accounting_request_count));
  }
  return false;
}

void Accounting::add_usage(const proto::TunnelRecord& session, Packet& packet) const {
  using enum AttributeType;
  const Duration age = context_.loop.get_wall_time() -
                       WallTime(session.remote_session().start_unix_milliseconds() * 1ms);
  const proto::TunnelTraffic& totals = get_traffic_totals(context_.state, session);
  const std::initializer_list<std::pair<AttributeType, std::uint64_t>> values{
      {acct_session_time, static_cast<std::uint64_t>(std::max<Duration>(age, 0s) / 1s)},
      {acct_input_octets, totals.inbound_bytes()},
      {acct_input_gigawords, totals.inbound_bytes() >> 32U},
      {acct_input_packets, totals.inbound_packets()},
      {acct_output_octets, totals.outbound_bytes()},
      {acct_output_gigawords, totals.outbound_bytes() >> 32U},
      {acct_output_packets, totals.outbound_packets()}};
  for (const auto& [type, value] : values) {
    packet.add_integer(type, static_cast<std::uint32_t>(value));
  }
}

}  // namespace ipsecgw::radius
