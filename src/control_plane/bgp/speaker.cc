#include "control_plane/bgp/speaker.h"

#include <absl/algorithm/container.h>

#include "shared/packet/tcp_segment.h"

namespace ipsecgw::bgp {
namespace {

constexpr FamilySet every_family = ~FamilySet{0};

FamilySet get_inside_families(const Policy& policy) {
  FamilySet families = 0;
  for (const InsideAddress& inside : policy.inside_addresses) {
    families |= get_family_bit(inside.address.get_family());
  }
  return families;
}

std::uint64_t hash_inside_addresses(const Policy& policy) {
  std::uint64_t digest = 0;
  for (const InsideAddress& inside : policy.inside_addresses) {
    digest += hash_bytes(inside.address.get_bytes(), inside.subnet.length);
  }
  return digest;
}

// Returns the IPv4 inside address, or else the end of the IPv6 one.
std::uint32_t get_router_id(const Policy& policy) {
  const InsideAddress inside =
      std::ranges::min(policy.inside_addresses, {}, &InsideAddress::address);
  return std::max(read_big_endian<std::uint32_t>(inside.address.get_bytes().last(4).data()), 1U);
}

}  // namespace

std::optional<Notification> find_policy_conflict(const proto::BgpRecord& record,
                                                 const Policy& policy) {
  const proto::BgpParameters& parameters = record.parameters();
  if (policy.peer_as == 0) return Notification{Failure::peer_deconfigured, "BGP was turned off"};
  if (parameters.local_as() != policy.local_as || parameters.peer_as() != policy.peer_as) {
    return Notification{Failure::configuration_change, "an AS number was changed"};
  }
  if (parameters.address_digest() != hash_inside_addresses(policy)) {
    return Notification{Failure::configuration_change, "an inside address was changed"};
  }
  if (record.needs_refresh() && !parameters.has_route_refresh()) {
    return Notification{Failure::configuration_change,
                        "the filter or quota was changed, and the device has no route refresh"};
  }
  return std::nullopt;
}

void Speaker::open_connection(const proto::BgpConnection& connection) {
  if (is_connection_open(record_)) {
    close_connection("the device opened another connection", Loss::device);
  }
  *record_.mutable_connection() = connection;
  proto::BgpParameters& parameters = *record_.mutable_parameters();
  parameters.set_local_as(policy_.local_as);
  parameters.set_peer_as(policy_.peer_as);
  parameters.set_address_digest(hash_inside_addresses(policy_));
  record_.set_hold_time_seconds(hold_time_seconds);
  set_state(proto::BGP_STATE_CONNECT);
}

void Speaker::receive_bytes(ByteSpan bytes) {
  proto::BgpConnection& connection = *record_.mutable_connection();
  connection.set_receive_sequence(advance_sequence(connection.receive_sequence(), bytes.size()));
  const std::string input = connection.partial_message() + copy_to_string(bytes);
  ByteSpan stream = as_byte_span(input);
  while (is_connection_open(record_)) {
    const Parsed<std::optional<Message>> message = take_message(stream);
    if (!message) return send_notification(message.error());
    if (!*message) return connection.set_partial_message(copy_to_string(stream));
    if (const Parsed<void> result = handle_message(**message); !result) {
      return send_notification(result.error());
    }
  }
}

Parsed<void> Speaker::handle_message(const Message& message) {
  using enum MessageType;
  const proto::BgpState state = record_.state();
  const bool is_established = state == proto::BGP_STATE_ESTABLISHED;
  if (message.type == notification) {
    close_connection("the device ended the session: " + parse_notification(message.body).reason,
                     Loss::none);
  } else if (message.type == open && state == proto::BGP_STATE_CONNECT) {
    return handle_open(message.body);
  } else if (message.type == keepalive && state == proto::BGP_STATE_OPEN_CONFIRM) {
    set_state(proto::BGP_STATE_ESTABLISHED);
    record_.set_needs_end_of_rib(true);
    add_event("bgp_established",
              fmt::format("the BGP session with AS {} is up, with hold time {} s", policy_.peer_as,
                          record_.hold_time_seconds()));
  } else if (message.type == open || !is_established) {
    return make_failure(Failure::unexpected_message, "a message of type {} is unexpected",
                        static_cast<int>(message.type));
  } else if (message.type == update) {
    return handle_update(message.body);
  } else if (message.type == route_refresh) {
    if (const std::optional<AddressFamily> family = parse_route_refresh(message.body)) {
      record_.set_resent_families(record_.resent_families() | get_family_bit(*family));
    }
  }
  return {};
}

Parsed<void> Speaker::check_open(const Open& open) const {
  if (open.as_number != policy_.peer_as) {
    return make_failure(Failure::bad_peer_as, "the device has AS {}, but bgp_peer_as is {}",
                        open.as_number, policy_.peer_as);
  }
  if (open.hold_time_seconds < min_hold_time_seconds) {
    return make_failure(Failure::unacceptable_hold_time,
                        "the device's hold time is {} s, expected at least {} s",
                        open.hold_time_seconds, min_hold_time_seconds);
  }
  if ((open.families & get_inside_families(policy_)) == 0) {
    return make_failure(Failure::unsupported_capability,
                        "the device offers no unicast address family for which the tunnel has an "
                        "inside address");
  }
  return {};
}

Parsed<void> Speaker::handle_open(ByteSpan body) {
  ASSIGN_OR_RETURN(const Open open, parse_open(body));
  RETURN_IF_ERROR(check_open(open));
  const FamilySet local_families = get_inside_families(policy_);
  const FamilySet families = local_families & open.families;
  const GracefulRestart restart = open.graceful_restart.value_or(GracefulRestart{});
  proto::BgpParameters& parameters = *record_.mutable_parameters();
  parameters.set_families(families);
  parameters.set_has_four_byte_as(open.has_four_byte_as);
  parameters.set_has_route_refresh(open.has_route_refresh);
  parameters.set_has_graceful_restart(open.graceful_restart.has_value());
  parameters.set_restart_families(restart.families);
  parameters.set_restart_time_seconds(restart.restart_time_seconds);
  record_.set_peer_router_id(open.router_id);
  record_.set_hold_time_seconds(std::min(open.hold_time_seconds, hold_time_seconds));

  const bool is_helper = record_.is_gateway_restart() && open.graceful_restart;
  remove_stale_routes(~(families & (is_helper ? every_family : restart.forwarding_families)));
  set_stale_deadline(restart_time_seconds);

  // Nodes forward whatever happens to a connection, so the forwarding state is always preserved.
  send_bytes(encode_open({.as_number = policy_.local_as,
                          .hold_time_seconds = hold_time_seconds,
                          .router_id = get_router_id(policy_),
                          .families = local_families,
                          .has_four_byte_as = true,
                          .has_route_refresh = true,
                          .graceful_restart = {{restart_time_seconds, families, families}}}));
  send_bytes(bgp_keepalive);
  set_state(proto::BGP_STATE_OPEN_CONFIRM);
  return {};
}

Parsed<void> Speaker::handle_update(ByteSpan body) {
  ASSIGN_OR_RETURN(Update update, parse_update(body, record_.parameters().has_four_byte_as()));
  const std::vector<std::uint32_t>& as_path = update.path.as_path;
  // A device may send the gateway's own routes back.
  const bool has_loop = absl::c_linear_search(as_path, policy_.local_as);
  if (!update.announced.empty() && !has_loop &&
      (as_path.empty() || as_path[0] != policy_.peer_as)) {
    update.defect = "the AS path does not start with bgp_peer_as";
  }
  if (!update.defect.empty()) {
    add_event("bgp_malformed_update",
              "the routes of an UPDATE count as withdrawn: " + update.defect);
  }
  for (const IpPrefix& prefix : update.withdrawn) remove_route(prefix);
  for (const IpPrefix& prefix : update.announced) {
    if (has_loop || !update.defect.empty()) {
      remove_route(prefix);
    } else if (has_family(record_.parameters().families(), prefix.address.get_family())) {
      add_route(prefix, update.path);
    }
  }
  if (update.end_of_rib) remove_stale_routes(get_family_bit(*update.end_of_rib));
  return {};
}

void Speaker::add_route(const IpPrefix& prefix, const Path& path) {
  if (const std::string_view reason = policy_.find_rejection(prefix); !reason.empty()) {
    return reject_route(prefix, reason);
  }
  LearnedRoutes& routes = get_routes();
  if (routes.size() >= policy_.max_prefix_count && !routes.contains(prefix)) {
    const auto is_stale = [](const auto& entry) { return entry.second.is_stale; };
    const auto stale = may_have_stale_routes_ ? absl::c_find_if(routes, is_stale) : routes.end();
    may_have_stale_routes_ = stale != routes.end();
    if (!may_have_stale_routes_) return exceed_quota();
    routes.erase(stale);
  }
  routes[prefix] = {path};
}

void Speaker::remove_route(const IpPrefix& prefix) {
  if (get_routes().erase(prefix) != 0 && record_.is_over_quota() &&
      record_.parameters().has_route_refresh()) {
    record_.set_needs_refresh(true);
  }
  auto& rejected = *record_.mutable_rejected();
  const auto entry = absl::c_find_if(rejected, [&](const proto::BgpRejectedRoute& route) {
    return to_ip_prefix(route.prefix()) == prefix;
  });
  if (entry != rejected.end()) rejected.erase(entry);
}

void Speaker::reject_route(const IpPrefix& prefix, std::string_view reason) {
  remove_route(prefix);
  if (record_.rejected_size() == max_rejected_count) return record_.set_has_more_rejected(true);
  proto::BgpRejectedRoute& route = *record_.add_rejected();
  *route.mutable_prefix() = to_proto(prefix);
  route.set_reason(std::string(reason));
  add_event("bgp_route_rejected", fmt::format("{} is not used: {}", prefix.to_string(), reason));
}

void Speaker::exceed_quota() {
  record_.set_is_over_quota(true);
  if (record_.has_reported_quota()) return;
  record_.set_has_reported_quota(true);
  add_event("bgp_prefix_limit",
            fmt::format("the device announces more than the quota of {} prefixes, and the rest "
                        "are ignored",
                        policy_.max_prefix_count));
}

void Speaker::apply_import_policy() {
  if (record_.import_version() == policy_.import_version) return;
  record_.set_import_version(policy_.import_version);
  const auto is_admitted = [this](const proto::BgpRejectedRoute& route) {
    return policy_.find_rejection(to_ip_prefix(route.prefix())).empty();
  };
  if ((record_.is_over_quota() && get_routes().size() < policy_.max_prefix_count) ||
      record_.has_more_rejected() || absl::c_any_of(record_.rejected(), is_admitted)) {
    record_.set_needs_refresh(true);
    record_.clear_has_reported_quota();
  }
  LearnedRoutes& routes = get_routes();
  // They may be stale, and then have no session that the change of the AS number ends.
  std::erase_if(routes, [this](const auto& entry) {
    const std::vector<std::uint32_t>& as_path = entry.second.path.as_path;
    return as_path.empty() || as_path[0] != policy_.peer_as;
  });
  for (auto entry = routes.begin(); entry != routes.end();) {
    const IpPrefix prefix = (entry++)->first;
    const std::string_view reason = policy_.find_rejection(prefix);
    if (!reason.empty()) reject_route(prefix, reason);
  }
  while (routes.size() > policy_.max_prefix_count) {
    routes.erase(std::prev(routes.end()));
    exceed_quota();
  }
  if (record_.state() != proto::BGP_STATE_ESTABLISHED) forget_ignored_routes();
}

// The device is about to send all of its routes.
void Speaker::forget_ignored_routes() {
  record_.clear_needs_refresh();
  record_.clear_rejected();
  record_.clear_has_more_rejected();
  record_.clear_is_over_quota();
}

void Speaker::request_refresh() {
  for (const AddressFamily family : all_families) {
    if (has_family(record_.parameters().families(), family)) {
      send_bytes(encode_route_refresh(family));
    }
  }
  forget_ignored_routes();
}

bool Speaker::advertise_routes() {
  Bytes output;
  const bool is_complete = advertise_differences(policy_, max_advertisement_size, record_, output);
  send_bytes(output);
  if (!is_complete || !record_.needs_end_of_rib()) return is_complete;
  record_.clear_needs_end_of_rib();
  for (const AddressFamily family : all_families) {
    if (has_family(record_.parameters().families(), family)) send_bytes(encode_end_of_rib(family));
  }
  return true;
}

void Speaker::send_notification(const Notification& notification) {
  std::string output = record_.connection().output();
  close_connection("the gateway ended the session: " + notification.reason, Loss::none);
  record_.mutable_connection()->set_output(std::move(output));
  send_bytes(encode_notification(notification));
}

void Speaker::close_connection(std::string reason, Loss loss) {
  const proto::BgpParameters parameters = record_.parameters();
  LearnedRoutes& routes = get_routes();
  if (record_.state() == proto::BGP_STATE_ESTABLISHED || loss == Loss::none) {
    const bool is_gateway_restart = loss == Loss::gateway && parameters.has_graceful_restart();
    const FamilySet kept_families = is_gateway_restart     ? every_family
                                    : loss == Loss::device ? parameters.restart_families()
                                                           : 0;
    // Routes that are still stale from the connection before are not kept again (RFC 4724).
    remove_stale_routes(every_family);
    for (auto& [prefix, route] : routes) route.is_stale = true;
    may_have_stale_routes_ = true;
    remove_stale_routes(~kept_families);
    set_stale_deadline(is_gateway_restart ? restart_time_seconds
                                          : parameters.restart_time_seconds());
    record_.set_is_gateway_restart(is_gateway_restart);
  }

  proto::BgpRecord closed;
  closed.set_lineage(record_.lineage());
  closed.set_import_version(record_.import_version());
  closed.set_stale_deadline_unix_milliseconds(record_.stale_deadline_unix_milliseconds());
  closed.set_is_gateway_restart(record_.is_gateway_restart());
  closed.set_last_error(reason);
  *closed.mutable_connection() = record_.connection();
  closed.mutable_connection()->clear_output();
  closed.mutable_connection()->clear_partial_message();
  record_ = std::move(closed);
  set_state(proto::BGP_STATE_IDLE);
  add_event("bgp_closed", std::move(reason));
}

void Speaker::refuse_connection(const proto::BgpConnection& connection) {
  *record_.mutable_connection() = connection;
  set_state(proto::BGP_STATE_IDLE);
}

void Speaker::expire_stale_routes() {
  const std::int64_t deadline = record_.stale_deadline_unix_milliseconds();
  if (deadline != 0 && wall_time_.time_since_epoch() / 1ms >= deadline) {
    remove_stale_routes(every_family);
  }
}

void Speaker::remove_stale_routes(FamilySet families) {
  if (!may_have_stale_routes_) return;
  std::erase_if(get_routes(), [&](const auto& entry) {
    return entry.second.is_stale && has_family(families, entry.first.address.get_family());
  });
  may_have_stale_routes_ =
      absl::c_any_of(get_routes(), [](const auto& entry) { return entry.second.is_stale; });
}

void Speaker::set_stale_deadline(std::uint32_t seconds) {
  record_.set_stale_deadline_unix_milliseconds((wall_time_.time_since_epoch() + seconds * 1s) /
                                               1ms);
}

void Speaker::set_state(proto::BgpState state) {
  record_.set_state(state);
  record_.set_state_change_unix_milliseconds(wall_time_.time_since_epoch() / 1ms);
}

void Speaker::send_bytes(ByteSpan bytes) {
  record_.mutable_connection()->mutable_output()->append(as_string_view(bytes));
}

void Speaker::add_event(std::string_view kind, std::string message) {
  if (std::ranges::find(events_, kind, &Event::kind) == events_.end()) {
    events_.push_back({kind, std::move(message)});
  }
}

LearnedRoutes& Speaker::get_routes() {
  if (!routes_) routes_ = read_learned_routes(record_);
  return *routes_;
}

RecordChange Speaker::take_change() {
  if (routes_) write_learned_routes(*routes_, record_);
  if (absl::c_none_of(record_.learned(), std::mem_fn(&proto::BgpRouteGroup::is_stale))) {
    record_.clear_stale_deadline_unix_milliseconds();
  }
  return {std::move(record_), std::move(events_)};
}

}  // namespace ipsecgw::bgp
