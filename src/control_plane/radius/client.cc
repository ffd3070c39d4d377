#include "control_plane/radius/client.h"

#include <fmt/format.h>

#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw::radius {
namespace {

Endpoint get_destination(Endpoint server, Code code) {
  if (code == Code::accounting_request) ++server.port;
  return server;
}

}  // namespace

Request Request::create(const proto::RemoteEndpointRecord& endpoint, Code code, std::uint64_t key) {
  constexpr std::uint32_t port_count = 0x8000;  // The upper half of all ports.
  constexpr std::uint32_t virtual_port_type = 5;
  constexpr std::uint32_t framed_service_type = 2;
  Request request{.vni = endpoint.vni(),
                  .endpoint_uid = endpoint.uid(),
                  .source_port = static_cast<std::uint16_t>(port_count + (key >> 8U) % port_count),
                  .packet = {.code = code, .identifier = static_cast<std::uint8_t>(key)}};
  request.packet.add_text(AttributeType::nas_ip_address, endpoint.service_address());
  request.packet.add_text(AttributeType::nas_identifier, endpoint.gateway_id());
  request.packet.add_integer(AttributeType::nas_port_type, virtual_port_type);
  request.packet.add_integer(AttributeType::service_type, framed_service_type);
  return request;
}

bool Client::start_request(const std::string& tenant, Request request, Callback callback) {
  Budget budget = request.packet.code == Code::access_request ? Budget::access : Budget::accounting;
  if (request.is_sender && !request.is_sender()) budget = Budget::standby;
  std::size_t& count = request_counts_[{tenant, budget}];
  if (count == (budget == Budget::access ? max_access_request_count : max_accounting_request_count))
    return false;
  ++count;
  const Key key{request.vni, request.source_port, request.packet.identifier,
                ++last_request_number_};
  PendingRequest& pending = requests_.try_emplace(key, context_.loop).first->second;
  pending.request = std::move(request);
  pending.callback = std::move(callback);
  pending.account = {tenant, budget};
  pending.start_time = context_.loop.get_time();
  pending.timer.start_once(0s, [this, key] { advance_request(key); });
  return true;
}

void Client::handle_response(const ServiceChannel::Input& input) {
  const Bytes& payload = input.datagram.payload;
  if (payload.size() < 2 || match_response(input)) return;
  if (Code{payload[0]} == Code::access_accept) unclaimed_replies_.add_reply(input);
  if (Code{payload[0]} == Code::accounting_response) early_accounting_replies_.add_reply(input);
}

bool Client::match_response(const ServiceChannel::Input& input) {
  const auto& [endpoint, datagram] = input;
  const auto make_key = [&](std::uint64_t number) {
    return Key{input.endpoint.vni(), input.datagram.destination.port, input.datagram.payload[1],
               number};
  };
  const auto end = requests_.upper_bound(make_key(UINT64_MAX));
  for (auto entry = requests_.lower_bound(make_key(0)); entry != end; ++entry) {
    const Key key = entry->first;
    PendingRequest& pending = entry->second;
    const Packet& request = pending.request.packet;
    const bool is_accounting = Code{datagram.payload[0]} == Code::accounting_response;
    if (pending.request.endpoint_uid != endpoint.uid() || is_accounting != pending.is_accounting())
      continue;
    // The sender's counters may differ from this controller's, and so may the authenticator.
    if (is_accounting && pending.account.second == Budget::standby &&
        pending.transmission_count == 0) {
      remove_request(key);
      return true;
    }
    const auto server = std::ranges::find(pending.servers, datagram.source, [&](const auto& other) {
      return get_destination(other, request.code);
    });
    if (server == pending.servers.end()) continue;
    const Expected<void> validity = [&]() -> Expected<void> {
      ASSIGN_OR_RETURN(const Packet response, parse_packet(input.datagram.payload));
      ASSIGN_OR_RETURN(const SecretBytes secret,
                       decrypt_radius_secret(context_.master_key, input.endpoint));
      return verify_response(response, request, secret);
    }();
    if (!validity) {
      pending.discard_reason = validity.error().message;
      continue;
    }
    const Reply reply{*server, datagram.payload};
    remove_request(key)(reply);
    return true;
  }
  return false;
}

std::size_t Client::count_access_requests() const {
  std::size_t total_count = 0;
  for (const auto& [account, count] : request_counts_) {
    if (account.second == Budget::access) total_count += count;
  }
  return total_count;
}

void Client::advance_request(Key key) {
  PendingRequest& pending = requests_.at(key);
  const Request& request = pending.request;
  const proto::RemoteEndpointRecord* endpoint =
      pending.is_accounting() ? channel_.find_accounting_endpoint(request.vni)
                              : context_.state.endpoints.find_record(request.vni);
  if (endpoint == nullptr || endpoint->uid() != request.endpoint_uid ||
      endpoint->radius_servers().empty()) {
    return remove_request(key)(
        make_error(ErrorCode::aborted, "the endpoint no longer has radius_servers"));
  }
  const Duration remaining_time =
      pending.start_time + get_timeout(*endpoint, pending) - context_.loop.get_time();
  if (remaining_time <= 0s) {
    const bool is_standby = pending.is_accounting() && pending.transmission_count == 0;
    const Error error = make_timeout_error(*endpoint, pending);
    const Callback callback = remove_request(key);
    if (!is_standby) callback(make_unexpected(error));
    return;
  }
  if (request.server && pending.transmission_count == 0) {
    pending.servers = list_servers(*endpoint, request);
    for (UdpDatagram& reply : unclaimed_replies_.list_replies(*endpoint, request.source_port)) {
      // If it ends another request with that port, this one continues.
      if (match_response({*endpoint, std::move(reply)}) && !requests_.contains(key)) return;
    }
  }
  if (pending.account.second == Budget::standby && pending.interval == min_interval &&
      std::ranges::any_of(early_accounting_replies_.list_replies(*endpoint, request.source_port),
                          [&](const UdpDatagram& reply) {
                            return reply.payload[1] == request.packet.identifier;
                          })) {
    remove_request(key);
    return;
  }
  if (!request.is_sender || request.is_sender()) {
    if (const Expected<void> status = send_request(*endpoint, pending); !status) {
      return remove_request(key)(make_unexpected(status.error()));
    }
  }
  pending.timer.start_once(std::min(pending.interval, remaining_time),
                           [this, key] { advance_request(key); });
  if (pending.is_accounting()) {
    pending.interval = std::min(2 * pending.interval, max_accounting_interval);
  } else if (request.server) {
    pending.interval = std::min(2 * pending.interval, max_conversation_interval);
  }
}

Expected<void> Client::send_request(const proto::RemoteEndpointRecord& endpoint,
                                    PendingRequest& pending) {
  Request& request = pending.request;
  ASSIGN_OR_RETURN(const SecretBytes secret, decrypt_radius_secret(context_.master_key, endpoint));
  ASSIGN_OR_RETURN(Bytes bytes, encode_request(request.packet, secret));
  if (pending.servers.empty()) pending.servers = list_servers(endpoint, request);
  const std::size_t count = pending.transmission_count++;
  const std::size_t turn = count / transmissions_per_server;
  if (!pending.is_accounting() && count % transmissions_per_server == 0 && turn > 0 &&
      turn < pending.servers.size()) {
    mark_silent_server(endpoint, pending.servers[turn - 1]);
  }
  channel_.send_datagram(
      endpoint, request.source_port,
      get_destination(pending.servers[turn % pending.servers.size()], request.packet.code),
      std::move(bytes), request.source_port + count);
  return {};
}

std::vector<Endpoint> Client::list_servers(const proto::RemoteEndpointRecord& endpoint,
                                           const Request& request) {
  if (request.server) return {*request.server};
  std::vector<Endpoint> servers;
  for (const proto::Endpoint& server : endpoint.radius_servers()) {
    servers.push_back(to_endpoint(server));
  }
  std::stable_partition(servers.begin(), servers.end(), [&](const Endpoint& server) {
    return !silent_servers_.contains({endpoint.uid(), server});
  });
  return servers;
}

void Client::mark_silent_server(const proto::RemoteEndpointRecord& endpoint,
                                const Endpoint& server) {
  const std::pair entry{endpoint.uid(), server};
  if (!silent_servers_.insert(entry).second) return;
  context_.loop.post_delayed_task(silent_server_hold_time, scope_.bind_callback([this, entry] {
    silent_servers_.erase(entry);
  }));
  report_event_(
      endpoint, timeout_event,
      fmt::format("RADIUS server {} did not answer {}, so the next one is tried",
                  server.to_string(), to_ip_address(endpoint.service_address()).to_string()));
}

Duration Client::get_timeout(const proto::RemoteEndpointRecord& endpoint,
                             const PendingRequest& pending) {
  if (pending.is_accounting()) return accounting_timeout;
  if (pending.request.server) return get_radius_timeout(endpoint);
  return std::max<Duration>(
      min_first_request_timeout,
      endpoint.radius_servers_size() * static_cast<int>(transmissions_per_server) * min_interval);
}

Error Client::make_timeout_error(const proto::RemoteEndpointRecord& endpoint,
                                 const PendingRequest& pending) {
  std::vector<std::string> names;
  for (const Endpoint& server : pending.servers) {
    names.push_back(get_destination(server, pending.request.packet.code).to_string());
  }
  std::string message = fmt::format(
      "RADIUS server {} did not answer {} within {} s", fmt::join(names, " or "),
      to_ip_address(endpoint.service_address()).to_string(), get_timeout(endpoint, pending) / 1s);
  if (pending.request.server) message += ", after the sign-in had begun";
  if (!pending.discard_reason.empty()) {
    message += "; a reply was discarded because " + pending.discard_reason;
  }
  return {ErrorCode::unavailable, "", std::move(message)};
}

Client::Callback Client::remove_request(const Key& key) {
  const auto entry = requests_.extract(key);
  const auto count = request_counts_.find(entry.mapped().account);
  if (--count->second == 0) request_counts_.erase(count);
  return std::move(entry.mapped().callback);
}

}  // namespace ipsecgw::radius
