#include "control_plane/bgp/listener.h"

#include "control_plane/bgp/speaker.h"
#include "control_plane/bgp/tcp_stream.h"

namespace ipsecgw::bgp {
namespace {

bool accepts_syn(const TcpSegment& syn, const proto::BgpRecord& record, const Policy& policy) {
  // A device with a session for each address family would replace one by the other for ever.
  if (is_connection_open(record) &&
      syn.source.address != to_ip_address(record.connection().peer().address())) {
    return false;
  }
  return policy.peer_as != 0 &&
         std::ranges::any_of(policy.inside_addresses, [&](const InsideAddress& inside) {
           return inside.address == syn.destination.address &&
                  inside.subnet.contains(syn.source.address) &&
                  inside.address != syn.source.address;
         });
}

bool starts_with_open(ByteSpan stream) {
  const Parsed<std::optional<Message>> message = take_message(stream);
  return message && (*message ? (*message)->type == MessageType::open : stream[0] == 0xff);
}

}  // namespace

bool is_segment_of(const TcpSegment& segment, const proto::BgpConnection& connection) {
  return segment.source == to_endpoint(connection.peer()) &&
         segment.destination.address == to_ip_address(connection.local_address());
}

proto::BgpConnection derive_connection(const TcpSegment& segment) {
  proto::BgpConnection connection;
  connection.set_local_address(to_proto(segment.destination.address));
  *connection.mutable_peer() = to_proto(segment.source);
  connection.set_receive_sequence(segment.sequence);
  connection.set_send_sequence(segment.acknowledgement.value_or(0));
  connection.set_max_segment_size(segment.get_payload_limit());
  connection.set_uses_timestamps(segment.timestamps.has_value());
  return connection;
}

Bytes build_reset(const TcpSegment& segment) {
  return build_tcp_packet(
      {.source = segment.destination,
       .destination = segment.source,
       .sequence = segment.acknowledgement.value_or(0),
       .acknowledgement = segment.is_syn ? std::optional(segment.sequence + 1) : std::nullopt,
       .is_reset = true});
}

Bytes Listener::answer_syn(const TcpSegment& syn, const proto::BgpRecord& record,
                           const Policy& policy, std::uint32_t timestamp, RandomSource& random) {
  if (!accepts_syn(syn, record, policy)) return build_reset(syn);
  if (!handshake_ || !is_segment_of(syn, handshake_->connection) ||
      handshake_->connection.receive_sequence() != syn.sequence + 1) {
    handshake_ = std::make_unique<Handshake>(Handshake{derive_connection(syn)});
    handshake_->connection.set_receive_sequence(syn.sequence + 1);
    handshake_->connection.set_send_sequence(random.generate_integer<std::uint32_t>());
  }
  TcpSegment answer{.source = syn.destination,
                    .destination = syn.source,
                    .sequence = handshake_->connection.send_sequence() - 1,
                    .acknowledgement = syn.sequence + 1,
                    .is_syn = true,
                    .window = TcpReceiver::window_size,
                    .mss = max_tcp_segment_size};
  if (syn.timestamps) answer.timestamps = {timestamp, syn.timestamps->value};
  return build_tcp_packet(answer);
}

bool Listener::handle_segment(const TcpSegment& segment, const proto::BgpRecord& record) {
  if (!handshake_ || !is_segment_of(segment, handshake_->connection) ||
      segment.acknowledgement != handshake_->connection.send_sequence()) {
    return false;
  }
  if (segment.sequence != handshake_->connection.receive_sequence() || segment.payload.empty()) {
    return true;
  }
  // Another program on the device, such as a port scanner, must not end the session.
  if (!is_connection_open(record) || starts_with_open(segment.payload)) {
    handshake_->input.assign(segment.payload.begin(), segment.payload.end());
  }
  return true;
}

}  // namespace ipsecgw::bgp
