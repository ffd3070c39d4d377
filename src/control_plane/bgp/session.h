// A tunnel's BGP session on one controller. It does no I/O, and any controller can continue it from
// the committed record. The caller commits each proposal by compare-and-swap.
#pragma once

#include "control_plane/bgp/connection.h"
#include "control_plane/bgp/listener.h"
#include "control_plane/bgp/speaker.h"

namespace ipsecgw::bgp {

struct Effects {
  std::vector<Bytes> packets;  // Inner IP packets for the device.
  std::vector<Event> events;
};

struct StepContext {
  const proto::BgpRecord& record;  // The newest committed one that the caller knows.
  const Policy& policy;
  // While it is unchanged, no committed record has been lost. Zero means that it is unknown.
  std::uint64_t lineage;
  TimePoint current_time;
  WallTime wall_time;
  RandomSource& random;
  Effects& effects;
};

class Session {
 public:
  static constexpr Duration min_export_interval = 500ms;
  static constexpr Duration min_refresh_interval = 5s;
  // A process that hears the device has this long to prevent the hold timer's expiry.
  static constexpr Duration silence_notice = 8s;
  // Below the interval of a device's KEEPALIVE messages, and the time after which a node echoes.
  static constexpr Duration max_position_age = 3s;
  static constexpr Duration closing_timeout = 90s;

  // packet has passed the node after one that a controller sent at min_send_time. Its arrival says
  // nothing of its age, because it may have waited for a paused controller. Call send_segments()
  // afterwards.
  void handle_packet(const StepContext& context, ByteSpan packet, WallTime min_send_time);
  // Call it whenever the record or the policy may have changed. Returns when to call it again.
  [[nodiscard]] TimePoint send_segments(const StepContext& context);

  // Follows send_segments(). Returns when propose_record() has work, which it need not get at once.
  [[nodiscard]] TimePoint get_proposal_time(const StepContext& context) const;
  // May find that nothing changes. Otherwise the proposal stays until context.record is replaced.
  // Returns false if it must first hear the device. Call send_segments() afterwards.
  bool propose_record(const StepContext& context);
  [[nodiscard]] const proto::BgpRecord* find_proposal() const {
    return proposal_ ? &proposal_->change.record : nullptr;
  }
  // For a record that replaces a lost one. Only its author may continue it.
  void distrust_record() { is_record_distrusted_ = true; }

 private:
  struct Proposal {
    RecordChange change;
    bool has_position = false;  // It is at the present position of the streams.
    bool opens_connection = false;
  };

  void track_record(const StepContext& context);
  void handle_closed_segment(const StepContext& context, const TcpSegment& segment);
  void track_timestamps(const StepContext& context, const TcpSegment& segment);
  [[nodiscard]] std::uint32_t get_timestamp(const StepContext& context) const;

  [[nodiscard]] bool is_record_outdated(const StepContext& context) const;
  [[nodiscard]] TimePoint get_hold_deadline(const StepContext& context) const;
  [[nodiscard]] TimePoint get_keepalive_time(const StepContext& context) const;
  [[nodiscard]] TimePoint get_export_time(const proto::BgpRecord& record,
                                          const Policy& policy) const;
  [[nodiscard]] bool needs_stream_commit(const StepContext& context) const;
  [[nodiscard]] TimePoint get_stream_proposal_time(const StepContext& context) const;
  [[nodiscard]] bool may_add_output(const StepContext& context) const;
  // Each returns whether the record must be committed.
  [[nodiscard]] bool advance_streams(const StepContext& context, Speaker& speaker);
  [[nodiscard]] bool close_failed_connection(const StepContext& context, Speaker& speaker,
                                             bool has_position);

  std::uint64_t record_id_ = 0;
  std::unique_ptr<Proposal> proposal_;
  std::optional<Connection> connection_;  // Of the record, whether that is open or closed.
  WallTime position_time_;                // The connection's position is no older.
  Listener listener_;
  std::unique_ptr<proto::BgpConnection> unknown_connection_;
  std::uint32_t peer_timestamp_ = 0;
  std::uint32_t timestamp_offset_ = 0;
  bool is_record_distrusted_ = false;
  std::optional<TimePoint> silence_report_time_;  // When this controller's report was committed.
  // The versions of the policy that the record is known to reflect.
  std::uint64_t import_version_ = 0;
  std::optional<std::uint64_t> export_version_;
  TimePoint next_export_time_;
  TimePoint next_refresh_time_;
};

}  // namespace ipsecgw::bgp
