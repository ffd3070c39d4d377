// One controller's view of the TCP connection in a record. journal/bgp-tcp.md explains its rules:
//
// 1. A byte is committed before it is sent or acknowledged, unless it is part of an echo.
// 2. An echo is a KEEPALIVE that answers, and alone acknowledges, a lone KEEPALIVE. Both streams
//    are then equally far ahead of the record, so the device's acknowledgement locates both.
// 3. Only the controller that has committed the record, its author, sends echoes. The node does
//    so while no controller answers.
// 4. A commit answers each KEEPALIVE at the start of its input, because an echo may have done so.
// 5. It adds other output only if no unknown echo can exist: the input has another message, or the
//    device has just answered.
#pragma once

#include "control_plane/bgp/tcp_stream.h"
#include "proto/bgp.pb.h"

namespace ipsecgw::bgp {

// Returns what the tunnel's node needs to send echoes, or nullopt if there must be none.
[[nodiscard]] std::optional<proto::BgpPosition> find_echo_position(const proto::BgpRecord& record);

// Each call takes the committed record, which changes only at handle_own_commit().
class Connection {
 public:
  // The position in the streams is unknown until the device sends a segment.
  Connection(const proto::BgpConnection& stored, TimePoint current_time);

  // may_echo is false while the record is being replaced, and unless the session is established.
  // Returns whether the segment has told the position.
  bool handle_segment(const proto::BgpConnection& stored, const TcpSegment& segment, bool may_echo,
                      TimePoint current_time);
  // Sends new output, retransmissions, probes and acknowledgements. Returns when to call it again.
  [[nodiscard]] TimePoint send_segments(const proto::BgpConnection& stored, TimePoint current_time,
                                        absl::FunctionRef<void(TcpSegment)> send_segment);

  // Makes send_segments() ask the device for its position again.
  void start_probing() { is_synchronized_ = false; }
  // Whether a record may take input and add output.
  [[nodiscard]] bool is_position_known() const;
  // Whether segments have arrived, but not the next byte.
  [[nodiscard]] bool has_leading_gap() const;
  // Requires is_position_known(). Moves stored to the present position, without the acknowledged
  // output. get_input() follows it.
  void advance_record(proto::BgpConnection& stored) const;
  // stored was the result of advance_record() or of a handshake, and may have more input and
  // output.
  void handle_own_commit(const proto::BgpConnection& stored, TimePoint current_time);

  [[nodiscard]] bool is_author() const { return is_author_; }
  [[nodiscard]] ByteSpan get_input() const { return receiver_.get_input(); }
  [[nodiscard]] std::size_t get_unacknowledged_size() const {
    return send_end_ - sender_.get_unacknowledged_sequence();
  }
  [[nodiscard]] bool is_closed_by_peer() const { return is_reset_ || receiver_.is_finished(); }
  // Whether the device has acknowledged bytes that neither the record nor echoes explain.
  [[nodiscard]] bool is_record_contradicted() const { return is_contradicted_; }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_send_time_; }

 private:
  // Returns false if the segment must be ignored.
  [[nodiscard]] bool locate_streams(const proto::BgpConnection& stored,
                                    std::uint32_t acknowledgement, bool may_echo,
                                    TimePoint current_time);
  void handle_reset(const proto::BgpConnection& stored, const TcpSegment& segment);
  [[nodiscard]] Bytes get_unacknowledged_output(const proto::BgpConnection& stored) const;

  TcpSender sender_;
  TcpReceiver receiver_;
  std::uint32_t send_end_;  // After the record's output and the echoes.
  bool is_synchronized_ = false;
  bool is_author_ = false;
  bool is_reset_ = false;
  bool is_contradicted_ = false;
  std::uint8_t pending_acknowledgement_count_ = 0;
  TimePoint last_receive_time_;  // Of new bytes.
  TimePoint last_send_time_;     // Of a new message.
};

}  // namespace ipsecgw::bgp
