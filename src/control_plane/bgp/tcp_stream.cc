#include "control_plane/bgp/tcp_stream.h"

namespace ipsecgw::bgp {

void TcpReceiver::add_segment(const TcpSegment& segment) {
  const std::int64_t offset = get_sequence_distance(segment.sequence, start_sequence_);
  const std::int64_t end_offset = offset + std::ssize(segment.payload);
  if (offset > window_size || end_offset < 0) return;
  if (segment.is_fin) fin_sequence_ = advance_sequence(segment.sequence, segment.payload.size());
  // The segments after a FIN have a sequence number that is one above the last byte's successor.
  if (segment.payload.empty() && fin_sequence_) return;
  const auto end = static_cast<std::size_t>(std::min<std::int64_t>(end_offset, window_size));
  if (end > bytes_.size()) {
    bytes_.resize(end);
    is_received_.resize(end);
  }
  for (std::int64_t index = std::max<std::int64_t>(offset, 0); std::cmp_less(index, end); ++index) {
    if (std::exchange(is_received_[static_cast<std::size_t>(index)], 1) == 0) {
      bytes_[static_cast<std::size_t>(index)] =
          segment.payload[static_cast<std::size_t>(index - offset)];
    }
  }
  extend_input();
}

void TcpReceiver::advance_window(std::uint32_t sequence) {
  const auto size = std::min<std::ptrdiff_t>(sequence - start_sequence_, std::ssize(bytes_));
  start_sequence_ = sequence;
  bytes_ = Bytes(bytes_.begin() + size, bytes_.end());
  is_received_ = Bytes(is_received_.begin() + size, is_received_.end());
  contiguous_size_ = 0;
  extend_input();
}

void TcpReceiver::extend_input() {
  while (contiguous_size_ < bytes_.size() && is_received_[contiguous_size_] != 0) {
    ++contiguous_size_;
  }
}

void TcpSender::handle_acknowledgement(std::uint32_t acknowledgement, std::uint16_t window) {
  const std::int32_t distance = get_sequence_distance(acknowledgement, unacknowledged_sequence_);
  if (distance < 0) return;
  window_ = window;
  if (distance == 0) return;
  unacknowledged_sequence_ = acknowledgement;
  sent_size_ -= std::min(sent_size_, static_cast<std::uint32_t>(distance));
  extend_end(acknowledgement);
  timeout_ = min_timeout;
  deadline_ = TimePoint::max();
}

bool TcpSender::send_segments(ByteSpan output, std::size_t payload_limit, TimePoint current_time,
                              SegmentSink send_segment) {
  if (output.empty()) {
    timeout_ = min_timeout;
    deadline_ = TimePoint::max();
    return false;
  }
  std::size_t limit = std::min<std::size_t>(window_, max_segment_count * payload_limit);
  if (deadline_ <= current_time) {
    rewind_output();
    limit = std::max<std::size_t>(limit, 1);  // Probes a zero window.
  }
  std::ignore = start_attempt(current_time);
  output = output.first(std::min(output.size(), limit));
  const bool has_segment = sent_size_ < output.size();
  while (sent_size_ < output.size()) {
    const ByteSpan payload =
        output.subspan(sent_size_, std::min(payload_limit, output.size() - sent_size_));
    send_segment(unacknowledged_sequence_ + sent_size_, payload);
    sent_size_ += static_cast<std::uint32_t>(payload.size());
  }
  extend_end(unacknowledged_sequence_ + sent_size_);
  return has_segment;
}

bool TcpSender::start_attempt(TimePoint current_time) {
  if (deadline_ != TimePoint::max() && current_time < deadline_) return false;
  deadline_ = current_time + timeout_;
  timeout_ = std::min(2 * timeout_, max_timeout);
  return true;
}

void TcpSender::extend_end(std::uint32_t sequence) {
  if (get_sequence_distance(sequence, end_sequence_) > 0) end_sequence_ = sequence;
}

}  // namespace ipsecgw::bgp
