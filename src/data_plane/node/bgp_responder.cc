#include "data_plane/node/bgp_responder.h"

#include "shared/packet/tcp_segment.h"

namespace ipsecgw {
void BgpResponder::set_position(const proto::BgpPosition& position) {
  receive_sequence_ = position.receive_sequence();
  send_sequence_ = position.send_sequence();
  peer_port_ = position.peer_port();
}

Bytes BgpResponder::answer_packet(ByteSpan packet, TimePoint current_time) {
  if (peer_port_ == 0) return {};
  const Expected<TcpSegment> segment = parse_tcp_packet(packet);
  if (!segment || segment->source.port != peer_port_ || segment->is_syn || segment->is_fin ||
      segment->is_reset || segment->payload.empty() ||
      count_leading_keepalive_bytes(segment->payload) != segment->payload.size()) {
    return {};
  }
  const std::uint32_t echo_byte_count = segment->sequence - receive_sequence_;
  if (segment->acknowledgement != send_sequence_ + echo_byte_count ||
      echo_byte_count % bgp_keepalive.size() != 0 || echo_byte_count >= max_bgp_echo_byte_count ||
      segment->window < segment->payload.size()) {
    return {};
  }
  unanswered_time_ = std::min(unanswered_time_, current_time);
  if (current_time - unanswered_time_ < controller_timeout) return {};

  TcpSegment echo{.source = segment->destination,
                  .destination = segment->source,
                  .sequence = *segment->acknowledgement,
                  .acknowledgement = advance_sequence(segment->sequence, segment->payload.size()),
                  .window = bgp_window_size,
                  .payload = segment->payload};
  // The controller's last timestamp is valid for 24 days, and never above that of the next one.
  if (segment->timestamps)
    echo.timestamps = {segment->timestamps->echo, segment->timestamps->value};
  return build_tcp_packet(echo);
}

}  // namespace ipsecgw
