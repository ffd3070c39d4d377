#include "control_plane/radius/disconnect_server.h"

#include <absl/algorithm/container.h>

#include "control_plane/store/held_shards.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::radius {
namespace {

// True if request has no attribute of that type.
bool matches_attribute(const Packet& request, AttributeType type, std::string_view expected) {
  return std::ranges::all_of(request.list_values(type),
                             [&](ByteSpan value) { return as_string_view(value) == expected; });
}

bool matches_session(const Packet& request, const proto::RemoteEndpointRecord& endpoint,
                     const proto::TunnelRecord& session) {
  const proto::RemoteSession& details = session.remote_session();
  const auto is_lease = [&](ByteSpan address) {
    return absl::c_any_of(session.remote_prefixes(), [&](const proto::IpPrefix& lease) {
      return lease.address() == as_string_view(address);
    });
  };
  const auto is_user = [&](ByteSpan name) {
    return normalize_user_name(endpoint, as_string_view(name)) == details.user();
  };
  return matches_attribute(request, AttributeType::acct_session_id, session.name()) &&
         matches_attribute(request, AttributeType::calling_station_id,
                           to_ip_address(details.source_address()).to_string()) &&
         std::ranges::all_of(request.list_values(AttributeType::user_name), is_user) &&
         std::ranges::all_of(request.list_values(AttributeType::framed_ip_address), is_lease) &&
         std::ranges::all_of(request.list_values(AttributeType::framed_ipv6_address), is_lease);
}

}  // namespace

DisconnectServer::DisconnectServer(ControllerContext& context, ServiceChannel& channel,
                                   AdminSubmitter submit_request, EventReporter report_event)
    : context_(context),
      channel_(channel),
      submit_request_(std::move(submit_request)),
      report_event_(std::move(report_event)) {
  subscription_ = context.state.tunnels.watch_entries(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        if (previous != nullptr && is_open_radius_session(previous->record)) {
          sessions_by_user_.erase(
              {previous->record.vni(), previous->record.remote_session().user(), index});
        }
        if (current != nullptr && is_open_radius_session(current->record)) {
          sessions_by_user_.emplace(current->record.vni(), current->record.remote_session().user(),
                                    index);
        }
      });
}

void DisconnectServer::handle_request(const ServiceChannel::Input& input) {
  const auto& [endpoint, datagram] = input;
  if (!holds_shard(context_, endpoint.vni())) return;
  const Expected<Packet> request = authenticate_request(input);
  if (!request) {
    return report_event_(endpoint, "radius_request_discarded",
                         fmt::format("a request of {} was discarded because {}",
                                     datagram.source.address.to_string(), request.error().message));
  }
  if (const auto entry = deletions_.find({endpoint.uid(), datagram.source, request->authenticator});
      entry != deletions_.end()) {
    if (entry->second.pending_count != 0) return;
    return send_response(endpoint, datagram.source, *request, entry->second.cause);
  }
  const Expected<Sessions, ErrorCause> sessions = find_sessions(endpoint, *request);
  if (!sessions) return send_response(endpoint, datagram.source, *request, sessions.error());
  delete_sessions(input, *request, *sessions);
}

Expected<Packet> DisconnectServer::authenticate_request(const ServiceChannel::Input& input) const {
  ASSIGN_OR_RETURN(Packet request, parse_packet(input.datagram.payload));
  if (request.code != Code::disconnect_request && request.code != Code::coa_request) {
    return make_error(ErrorCode::invalid_argument, "it has code {}, expected 40",
                      static_cast<int>(request.code));
  }
  ASSIGN_OR_RETURN(const SecretBytes secret,
                   decrypt_radius_secret(context_.master_key, input.endpoint));
  RETURN_IF_ERROR(verify_request(request, secret));
  const auto unix_seconds = request.find_integer(AttributeType::event_timestamp);
  if (unix_seconds && std::chrono::abs(context_.loop.get_wall_time() -
                                       WallTime(*unix_seconds * 1s)) > max_timestamp_error) {
    return make_error(ErrorCode::invalid_argument,
                      "its Event-Timestamp is over {} s from the gateway's time",
                      max_timestamp_error / 1s);
  }
  return request;
}

Expected<DisconnectServer::Sessions, DisconnectServer::ErrorCause> DisconnectServer::find_sessions(
    const proto::RemoteEndpointRecord& endpoint, const Packet& request) const {
  if (request.code == Code::coa_request) return make_unexpected(ErrorCause::unsupported_extension);
  if (!matches_attribute(request, AttributeType::nas_ip_address, endpoint.service_address()) ||
      !matches_attribute(request, AttributeType::nas_identifier, endpoint.gateway_id())) {
    return make_unexpected(ErrorCause::nas_identification_mismatch);
  }
  const ClusterState& state = context_.state;
  std::string user;
  if (const auto name = request.find_value(AttributeType::acct_session_id)) {
    const auto entry = state.get_tunnels_by_name().find({endpoint.tenant(), copy_to_string(*name)});
    if (entry != state.get_tunnels_by_name().end()) {
      user = state.tunnels.find_record(entry->second)->remote_session().user();
    }
  } else if (const auto user_name = request.find_value(AttributeType::user_name)) {
    user = normalize_user_name(endpoint, as_string_view(*user_name));
  } else {
    return make_unexpected(ErrorCause::missing_attribute);
  }
  Sessions sessions;
  const auto end = sessions_by_user_.upper_bound({endpoint.vni(), user, max_tunnel_index});
  for (auto entry = sessions_by_user_.lower_bound({endpoint.vni(), user, 0}); entry != end;
       ++entry) {
    const proto::TunnelRecord* session = state.tunnels.find_record(std::get<2>(*entry));
    if (matches_session(request, endpoint, *session)) sessions.push_back(session);
  }
  if (sessions.empty()) return make_unexpected(ErrorCause::session_context_not_found);
  return sessions;
}

void DisconnectServer::delete_sessions(const ServiceChannel::Input& input, const Packet& request,
                                       const Sessions& sessions) {
  const RequestKey key{input.endpoint.uid(), input.datagram.source, request.authenticator};
  deletions_[key].pending_count = sessions.size();
  const auto handle_outcome = [this, key, request, endpoint = input.endpoint,
                               server = input.datagram.source](const Expected<void>& outcome) {
    Deletion& deletion = deletions_.at(key);
    if (!outcome && outcome.error().code != ErrorCode::not_found) {
      deletion.cause = ErrorCause::resources_unavailable;
    }
    if (--deletion.pending_count != 0) return;
    send_response(endpoint, server, request, deletion.cause);
    context_.loop.post_delayed_task(response_lifetime,
                                    scope_.bind_callback([this, key] { deletions_.erase(key); }));
  };
  for (const proto::TunnelRecord* session : sessions) {
    report_event_(
        input.endpoint, "radius_disconnect",
        fmt::format("RADIUS server {} ends a session (user {})",
                    input.datagram.source.address.to_string(), session->remote_session().user()));
    proto::AdminRequest deletion;
    deletion.mutable_request_id()->set_high(context_.random.generate_integer<std::uint64_t>());
    deletion.mutable_request_id()->set_low(context_.random.generate_integer<std::uint64_t>());
    deletion.mutable_delete_tunnel()->set_tenant(session->tenant());
    deletion.mutable_delete_tunnel()->set_name(session->name());
    deletion.mutable_deletion_scope()->set_is_session(true);
    submit_request_(std::move(deletion), scope_.bind_callback(handle_outcome));
  }
}

void DisconnectServer::send_response(const proto::RemoteEndpointRecord& endpoint,
                                     const Endpoint& destination, const Packet& request,
                                     ErrorCause cause) {
  Packet response{.code = Code::disconnect_ack};
  if (cause != ErrorCause::none) {
    response.code = request.code == Code::coa_request ? Code::coa_nak : Code::disconnect_nak;
    response.add_integer(AttributeType::error_cause, static_cast<std::uint32_t>(cause));
  }
  Expected<Bytes> bytes =
      decrypt_radius_secret(context_.master_key, endpoint).and_then([&](const SecretBytes& secret) {
        return encode_response(response, request, secret);
      });
  if (!bytes) return;  // The request's Proxy-State leaves no room.
  channel_.send_datagram(endpoint, disconnect_port, destination, std::move(*bytes),
                         ++response_count_);
}

}  // namespace ipsecgw::radius
