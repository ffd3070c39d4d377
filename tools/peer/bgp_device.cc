#include "peer/bgp_device.h"

namespace ipsecgw::peer {
namespace {

// The gateway does not use the next hop, so the session's other family gets a link-local one.
IpAddress select_next_hop(const IpAddress& address, AddressFamily family) {
  if (address.get_family() == family) return address;
  return IpAddress::parse(family == AddressFamily::ipv4 ? "169.254.0.2" : "fe80::2").value();
}

}  // namespace

void BgpDevice::announce_route(const IpPrefix& prefix, std::size_t as_path_length,
                               std::uint32_t med) {
  announced_routes_[prefix] = {std::vector(as_path_length, config_.as_number), med};
  if (is_established()) changed_prefixes_.insert(prefix);
}

void BgpDevice::withdraw_route(const IpPrefix& prefix) {
  if (announced_routes_.erase(prefix) != 0 && is_established()) changed_prefixes_.insert(prefix);
}

void BgpDevice::send_bytes(ByteSpan bytes) {
  if (state_ >= State::open_sent) output_.insert(output_.end(), bytes.begin(), bytes.end());
}

void BgpDevice::restart_speaker() {
  state_ = State::idle;
  received_routes_.clear();
  changed_prefixes_.clear();
  output_.clear();
  partial_message_.clear();
}

void BgpDevice::close_connection(std::string error, TimePoint current_time) {
  if (is_established()) ++reset_count_;
  last_error_ = std::move(error);
  restart_speaker();
  connect_time_ = current_time + config_.connect_retry_time;
}

bool BgpDevice::handle_packet(ByteSpan packet, TimePoint current_time) {
  const Expected<TcpSegment> segment = parse_tcp_packet(packet);
  if (!segment || segment->source != Endpoint{config_.gateway_address, bgp_tcp_port} ||
      segment->destination.address != config_.address) {
    return false;
  }
  if (state_ == State::idle || segment->destination.port != port_) {
    if (segment->is_reset || !segment->acknowledgement) return true;
    packets_.push_back(build_tcp_packet({.source = segment->destination,
                                         .destination = segment->source,
                                         .sequence = *segment->acknowledgement,
                                         .is_reset = true}));
  } else if (state_ == State::syn_sent) {
    handle_syn_answer(*segment, current_time);
  } else {
    handle_segment(*segment, current_time);
  }
  return true;
}

void BgpDevice::handle_syn_answer(const TcpSegment& segment, TimePoint current_time) {
  if (segment.acknowledgement != sender_.get_end_sequence() + 1) return;
  if (segment.is_reset) return close_connection("the connection was refused", current_time);
  if (!segment.is_syn) return;
  state_ = State::open_sent;
  sender_.handle_acknowledgement(*segment.acknowledgement, segment.window);
  receiver_ = bgp::TcpReceiver(segment.sequence + 1);
  payload_limit_ = segment.get_payload_limit();
  peer_timestamp_ = segment.timestamps.value_or(TcpTimestamps{}).value;
  hold_time_ = config_.hold_time_seconds * 1s;
  last_receive_time_ = last_message_time_ = current_time;

  constexpr bgp::FamilySet families =
      bgp::get_family_bit(AddressFamily::ipv4) | bgp::get_family_bit(AddressFamily::ipv6);
  bgp::Open open{.as_number = config_.as_number,
                 .hold_time_seconds = config_.hold_time_seconds,
                 .router_id = read_big_endian<std::uint32_t>(config_.address.get_bytes().data()),
                 .families = families,
                 .has_four_byte_as = true,
                 .has_route_refresh = config_.has_route_refresh};
  if (config_.restart_time_seconds != 0) {
    open.graceful_restart = {config_.restart_time_seconds, families, families};
  }
  send_bytes(bgp::encode_open(open));
}

// Like Linux, it answers a segment with an old timestamp or sequence number, and otherwise ignores
// that segment.
void BgpDevice::handle_segment(const TcpSegment& segment, TimePoint current_time) {
  const std::uint32_t expected_sequence = receiver_.get_start_sequence();
  if (segment.is_reset && segment.sequence == expected_sequence) {
    return close_connection("the gateway reset the connection", current_time);
  }
  const std::uint32_t timestamp = segment.timestamps.value_or(TcpTimestamps{}).value;
  const std::uint32_t end_sequence = advance_sequence(segment.sequence, segment.payload.size());
  if (segment.is_reset || segment.is_syn || !segment.acknowledgement ||
      get_sequence_distance(timestamp, peer_timestamp_) < 0 ||
      get_sequence_distance(end_sequence, expected_sequence) < 0 ||
      get_sequence_distance(*segment.acknowledgement, sender_.get_end_sequence()) > 0) {
    needs_acknowledgement_ = true;
    return;
  }
  if (get_sequence_distance(segment.sequence, expected_sequence) <= 0) {
    peer_timestamp_ = timestamp;
  }
  const std::int32_t acknowledged_size =
      get_sequence_distance(*segment.acknowledgement, sender_.get_unacknowledged_sequence());
  output_.erase(output_.begin(), output_.begin() + std::max(acknowledged_size, 0));
  sender_.handle_acknowledgement(*segment.acknowledgement, segment.window);

  needs_acknowledgement_ |= !segment.payload.empty();
  receiver_.add_segment(segment);
  if (const bgp::Parsed<void> result = handle_input(current_time); !result) {
    send_segment({.sequence = sender_.get_end_sequence(), .is_reset = true}, current_time);
    close_connection(result.error().reason, current_time);
  }
}

bgp::Parsed<void> BgpDevice::handle_input(TimePoint current_time) {
  const ByteSpan input = receiver_.get_input();
  partial_message_.insert(partial_message_.end(), input.begin(), input.end());
  receiver_.advance_window(receiver_.get_end_sequence());
  ByteSpan stream = partial_message_;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<bgp::Message> message, bgp::take_message(stream));
    if (!message) break;
    last_receive_time_ = current_time;
    RETURN_IF_ERROR(handle_message(*message));
  }
  partial_message_ = Bytes(stream.begin(), stream.end());
  return {};
}

bgp::Parsed<void> BgpDevice::handle_message(const bgp::Message& message) {
  using enum bgp::MessageType;
  const auto repeat_routes = [this] {
    for (const auto& [prefix, path] : announced_routes_) changed_prefixes_.insert(prefix);
  };
  if (message.type == notification) return make_unexpected(bgp::parse_notification(message.body));
  if (message.type == open && state_ == State::open_sent) {
    ASSIGN_OR_RETURN(const bgp::Open peer, bgp::parse_open(message.body));
    hold_time_ = std::min(peer.hold_time_seconds, config_.hold_time_seconds) * 1s;
    families_ = peer.families;
    state_ = State::open_confirm;
    send_bytes(bgp_keepalive);
  } else if (message.type == keepalive && state_ == State::open_confirm) {
    state_ = State::established;
    repeat_routes();
    append_changed_routes();
    for (const AddressFamily family : bgp::all_families) {
      if (bgp::has_family(families_, family)) send_bytes(bgp::encode_end_of_rib(family));
    }
  } else if (message.type == open || !is_established()) {
    return bgp::make_failure(bgp::Failure::unexpected_message, "unexpected message of type {}",
                             static_cast<int>(message.type));
  } else if (message.type == route_refresh) {
    repeat_routes();
  } else if (message.type == update) {
    ASSIGN_OR_RETURN(const bgp::Update routes, bgp::parse_update(message.body, true));
    for (const IpPrefix& prefix : routes.withdrawn) received_routes_.erase(prefix);
    for (const IpPrefix& prefix : routes.announced) received_routes_[prefix] = routes.path;
  }
  return {};
}

void BgpDevice::append_changed_routes() {
  // The prefixes without a path are withdrawn.
  std::map<std::pair<AddressFamily, std::optional<bgp::Path>>, std::vector<IpPrefix>> groups;
  for (const IpPrefix& prefix : std::exchange(changed_prefixes_, {})) {
    const AddressFamily family = prefix.address.get_family();
    if (!bgp::has_family(families_, family)) continue;
    const auto route = announced_routes_.find(prefix);
    groups[{family, route != announced_routes_.end() ? std::optional(route->second) : std::nullopt}]
        .push_back(prefix);
  }
  for (const auto& [key, prefixes] : groups) {
    const auto& [family, path] = key;
    if (path) {
      bgp::append_announcements(output_, prefixes, *path, select_next_hop(config_.address, family),
                                /*has_four_byte_as=*/true);
    } else {
      bgp::append_withdrawals(output_, prefixes);
    }
  }
}

std::vector<Bytes> BgpDevice::poll_packets(TimePoint current_time) {
  if (state_ >= State::open_sent && current_time >= last_receive_time_ + hold_time_) {
    close_connection("the hold timer expired", current_time);
  }
  if (state_ == State::idle && current_time >= connect_time_) {
    constexpr std::uint16_t first_ephemeral_port = 0x8000;
    state_ = State::syn_sent;
    port_ = random_->generate_integer<std::uint16_t>() | first_ephemeral_port;
    sender_ = bgp::TcpSender(random_->generate_integer<std::uint32_t>());
  }
  if (state_ == State::syn_sent && sender_.start_attempt(current_time)) {
    send_segment(
        {.sequence = sender_.get_end_sequence(), .is_syn = true, .mss = max_tcp_segment_size},
        current_time);
  }
  if (state_ >= State::open_sent) send_output(current_time);
  return std::exchange(packets_, {});
}

void BgpDevice::send_output(TimePoint current_time) {
  const std::size_t previous_size = output_.size();
  append_changed_routes();
  if (current_time >= get_keepalive_time()) send_bytes(bgp_keepalive);
  if (output_.size() != previous_size) last_message_time_ = current_time;
  const bool has_sent = sender_.send_segments(
      output_, payload_limit_, current_time, [&](std::uint32_t sequence, ByteSpan payload) {
        send_segment({.sequence = sequence, .payload = payload}, current_time);
      });
  if (std::exchange(needs_acknowledgement_, false) && !has_sent) {
    send_segment({.sequence = sender_.get_end_sequence()}, current_time);
  }
}

void BgpDevice::send_segment(TcpSegment segment, TimePoint current_time) {
  segment.source = {config_.address, port_};
  segment.destination = {config_.gateway_address, bgp_tcp_port};
  if (!segment.is_syn) segment.acknowledgement = receiver_.get_start_sequence();
  segment.window = bgp::TcpReceiver::window_size;
  segment.timestamps = {static_cast<std::uint32_t>(current_time.time_since_epoch() / 1ms),
                        segment.is_syn ? 0 : peer_timestamp_};
  packets_.push_back(build_tcp_packet(segment));
}

TimePoint BgpDevice::get_keepalive_time() const {
  return state_ >= State::open_confirm ? last_message_time_ + hold_time_ / 3 : TimePoint::max();
}

TimePoint BgpDevice::get_deadline() const {
  if (state_ == State::idle) return connect_time_;
  if (state_ == State::syn_sent) return sender_.get_deadline();
  return std::min({sender_.get_deadline(), get_keepalive_time(), last_receive_time_ + hold_time_});
}

}  // namespace ipsecgw::peer
