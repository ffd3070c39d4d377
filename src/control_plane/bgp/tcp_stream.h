// The two directions of a TCP connection. Neither allocates memory while it is idle.
#pragma once

#include <absl/functional/function_ref.h>

#include "shared/common/time.h"
#include "shared/packet/bgp_keepalive.h"
#include "shared/packet/tcp_segment.h"

namespace ipsecgw::bgp {

// Puts the segments within the receive window in order.
class TcpReceiver {
 public:
  static constexpr std::uint16_t window_size = bgp_window_size;

  explicit TcpReceiver(std::uint32_t start_sequence = 0) : start_sequence_(start_sequence) {}

  // Ignores the bytes outside the window, and those that it already has.
  void add_segment(const TcpSegment& segment);
  // Drops the bytes before sequence, which is not below the start of the window.
  void advance_window(std::uint32_t sequence);

  [[nodiscard]] std::uint32_t get_start_sequence() const { return start_sequence_; }
  [[nodiscard]] std::uint32_t get_end_sequence() const {
    return advance_sequence(start_sequence_, contiguous_size_);
  }
  // Returns the bytes from the start of the window to the first gap.
  [[nodiscard]] ByteSpan get_input() const { return ByteSpan(bytes_).first(contiguous_size_); }
  // Whether the peer is known to have sent bytes after get_input().
  [[nodiscard]] bool has_gap() const { return contiguous_size_ < bytes_.size(); }
  // Whether a FIN follows get_input().
  [[nodiscard]] bool is_finished() const { return fin_sequence_ == get_end_sequence(); }

 private:
  void extend_input();

  std::uint32_t start_sequence_;
  std::uint32_t contiguous_size_ = 0;
  std::optional<std::uint32_t> fin_sequence_;
  Bytes bytes_;
  Bytes is_received_;  // Has one element for each of bytes_.
};

// Go-back-N with a fixed window, which suits a stream of a few kilobytes.
class TcpSender {
 public:
  static constexpr Duration min_timeout = 400ms;
  static constexpr Duration max_timeout = 3200ms;
  static constexpr std::size_t max_segment_count = 8;  // In flight.

  using SegmentSink = absl::FunctionRef<void(std::uint32_t sequence, ByteSpan payload)>;

  explicit TcpSender(std::uint32_t start_sequence = 0)
      : unacknowledged_sequence_(start_sequence), end_sequence_(start_sequence) {}

  // The caller has checked that acknowledgement is not beyond the stream. Ignores an old one.
  void handle_acknowledgement(std::uint32_t acknowledgement, std::uint16_t window);
  // output starts at get_unacknowledged_sequence(). Returns whether it has sent a segment.
  bool send_segments(ByteSpan output, std::size_t payload_limit, TimePoint current_time,
                     SegmentSink send_segment);
  // Makes send_segments() start again at the first unacknowledged byte.
  void rewind_output() { sent_size_ = 0; }

  // Returns true if the timeout has expired or was not running, and then restarts it with backoff.
  [[nodiscard]] bool start_attempt(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

  [[nodiscard]] std::uint32_t get_unacknowledged_sequence() const {
    return unacknowledged_sequence_;
  }
  // Returns the sequence number of a segment without payload.
  [[nodiscard]] std::uint32_t get_end_sequence() const { return end_sequence_; }

 private:
  void extend_end(std::uint32_t sequence);

  std::uint32_t unacknowledged_sequence_;
  std::uint32_t end_sequence_;  // After the highest byte that was sent.
  std::uint32_t sent_size_ = 0;
  std::uint16_t window_ = max_tcp_segment_size;
  Duration timeout_ = min_timeout;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace ipsecgw::bgp
