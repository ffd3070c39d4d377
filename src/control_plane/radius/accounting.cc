#include "control_plane/radius/accounting.h"

#include "control_plane/store/held_shards.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/traffic_records.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw::radius {
namespace {

constexpr std::string_view accounting_event = "radius_accounting_failed";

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
    send_status(previous->record, Status::stop);
  }
  if (!is_open) return;
  schedule_update(current->record);
  if (is_started_) send_status(current->record, Status::start);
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
    if (holds_shard(context_, index)) send_status(session, Status::update);
  }
  if (update_order_.empty()) update_timer_.cancel();
}

void Accounting::send_status(const proto::TunnelRecord& session, Status status) {
  const proto::RemoteEndpointRecord* endpoint = channel_.find_accounting_endpoint(session.vni());
  if (endpoint == nullptr || endpoint->tenant() != session.tenant() ||
      endpoint->disables_radius_accounting()) {
    return;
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

  const bool is_sender = request.is_sender();
  const auto handle_outcome = [this, vni = endpoint->vni(),
                               uid = endpoint->uid()](const Expected<Reply>& reply) {
    const proto::RemoteEndpointRecord* current = context_.state.endpoints.find_record(vni);
    if (reply || current == nullptr || current->uid() != uid) return;
    report_event_(*current, accounting_event, reply.error().message);
  };
  if (!client_.start_request(session.tenant(), std::move(request),
                             scope_.bind_callback(handle_outcome)) &&
      is_sender) {
    report_event_(*endpoint, accounting_event,
                  fmt::format("a request was dropped, because {} wait for an answer",
                              Client::max_accounting_request_count));
  }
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
