#include "control_plane/bgp/connection.h"

#include "control_plane/bgp/message.h"

namespace ipsecgw::bgp {
namespace {

constexpr std::uint8_t fast_retransmit_count = 3;

std::uint32_t get_output_end(const proto::BgpConnection& stored) {
  return advance_sequence(stored.send_sequence(), stored.output().size());
}

}  // namespace

std::optional<proto::BgpPosition> find_echo_position(const proto::BgpRecord& record) {
  const proto::BgpConnection& stored = record.connection();
  if (record.state() != proto::BGP_STATE_ESTABLISHED || !stored.partial_message().empty()) {
    return std::nullopt;
  }
  proto::BgpPosition position;
  position.set_receive_sequence(stored.receive_sequence());
  position.set_send_sequence(get_output_end(stored));
  position.set_peer_port(stored.peer().port());
  return position;
}

Connection::Connection(const proto::BgpConnection& stored, TimePoint current_time)
    : sender_(stored.send_sequence()),
      receiver_(stored.receive_sequence()),
      send_end_(get_output_end(stored)),
      last_receive_time_(current_time),
      last_send_time_(current_time) {}

bool Connection::handle_segment(const proto::BgpConnection& stored, const TcpSegment& segment,
                                bool may_echo, TimePoint current_time) {
  if (segment.is_reset) handle_reset(stored, segment);
  if (segment.is_reset || !segment.acknowledgement ||
      !locate_streams(stored, *segment.acknowledgement, may_echo, current_time)) {
    return false;
  }
  sender_.handle_acknowledgement(*segment.acknowledgement, segment.window);

  const std::uint32_t input_end = receiver_.get_end_sequence();
  receiver_.add_segment(segment);
  if (receiver_.get_end_sequence() != input_end) {
    last_receive_time_ = current_time;
  } else if (!segment.payload.empty() || get_sequence_distance(segment.sequence, input_end) < 0) {
    if (pending_acknowledgement_count_ < fast_retransmit_count) ++pending_acknowledgement_count_;
  }

  if (may_echo && is_author_ && stored.partial_message().empty() &&
      std::ranges::equal(receiver_.get_input(), bgp_keepalive) && get_unacknowledged_size() == 0 &&
      segment.window >= header_size &&
      send_end_ - get_output_end(stored) < max_bgp_echo_byte_count) {
    receiver_.advance_window(receiver_.get_end_sequence());
    send_end_ = advance_sequence(send_end_, header_size);
    last_send_time_ = current_time;
  }
  return true;
}

bool Connection::locate_streams(const proto::BgpConnection& stored, std::uint32_t acknowledgement,
                                bool may_echo, TimePoint current_time) {
  if (get_sequence_distance(acknowledgement, stored.send_sequence()) < 0) return false;
  if (get_sequence_distance(acknowledgement, send_end_) > 0) {
    // Another process has sent these bytes. If they follow a commit, this one's next commit fails.
    const std::uint32_t byte_count = acknowledgement - get_output_end(stored);
    is_author_ = false;
    is_contradicted_ |= byte_count % header_size != 0 || byte_count > 2 * max_bgp_echo_byte_count;
    if (is_contradicted_ || !may_echo) return false;
    send_end_ = acknowledgement;
    last_receive_time_ = current_time;
    receiver_.advance_window(stored.receive_sequence() + byte_count);
  }
  is_synchronized_ = true;
  return true;
}

// A RST that answers a segment has that segment's acknowledgement number. One that ends the
// device's socket has its next sequence number. Any other one is challenged (RFC 5961).
void Connection::handle_reset(const proto::BgpConnection& stored, const TcpSegment& segment) {
  if (segment.sequence == stored.receive_sequence() ||
      segment.sequence == receiver_.get_start_sequence() ||
      segment.sequence == receiver_.get_end_sequence()) {
    is_reset_ = true;
  } else {
    pending_acknowledgement_count_ = 1;
  }
}

TimePoint Connection::send_segments(const proto::BgpConnection& stored, TimePoint current_time,
                                    absl::FunctionRef<void(TcpSegment)> send_segment) {
  if (is_reset_) return TimePoint::max();
  if (!is_synchronized_) {
    // A segment below the window makes the device send its position (RFC 9293, section 3.10.7.4).
    if (sender_.start_attempt(current_time)) {
      send_segment(
          {.sequence = stored.send_sequence() - 1, .acknowledgement = stored.receive_sequence()});
    }
    return sender_.get_deadline();
  }

  // The position that another controller infers is wrong if its record is outdated.
  const std::uint32_t acknowledgement =
      is_author_ ? receiver_.get_start_sequence() : stored.receive_sequence();
  std::uint8_t count = std::exchange(pending_acknowledgement_count_, 0);
  const bool is_echo_pending =
      get_unacknowledged_size() != 0 && send_end_ != get_output_end(stored);
  if (is_echo_pending && std::exchange(count, 0) != 0) sender_.rewind_output();
  const bool has_sent = sender_.send_segments(
      get_unacknowledged_output(stored), stored.max_segment_size(), current_time,
      [&](std::uint32_t sequence, ByteSpan payload) {
        send_segment(
            {.sequence = sequence, .acknowledgement = acknowledgement, .payload = payload});
      });
  for (int index = has_sent ? 1 : 0; is_author_ && index < count; ++index) {
    send_segment({.sequence = sender_.get_end_sequence(), .acknowledgement = acknowledgement});
  }
  return sender_.get_deadline();
}

Bytes Connection::get_unacknowledged_output(const proto::BgpConnection& stored) const {
  const ByteSpan output =
      send_end_ == get_output_end(stored) ? as_byte_span(stored.output()) : ByteSpan(bgp_keepalive);
  const ByteSpan unacknowledged = output.last(get_unacknowledged_size());
  return {unacknowledged.begin(), unacknowledged.end()};
}

// A gap may be a KEEPALIVE whose echo is in flight. The device would not send it again.
bool Connection::is_position_known() const {
  return is_synchronized_ && !is_contradicted_ && !has_leading_gap();
}

bool Connection::has_leading_gap() const {
  return receiver_.has_gap() && receiver_.get_input().empty();
}

void Connection::advance_record(proto::BgpConnection& stored) const {
  stored.set_output(copy_to_string(get_unacknowledged_output(stored)));
  stored.set_send_sequence(sender_.get_unacknowledged_sequence());
  stored.set_receive_sequence(receiver_.get_start_sequence());
}

void Connection::handle_own_commit(const proto::BgpConnection& stored, TimePoint current_time) {
  is_author_ = is_synchronized_ = true;
  is_contradicted_ = false;  // Another controller may have sent the new output first.
  if (send_end_ != get_output_end(stored)) last_send_time_ = current_time;
  send_end_ = get_output_end(stored);
  receiver_.advance_window(stored.receive_sequence());
  pending_acknowledgement_count_ = 1;
}

}  // namespace ipsecgw::bgp
