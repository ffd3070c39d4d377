// BGP's state machine. It knows streams of bytes, and nothing of segments, timers or commits.
#pragma once

#include "control_plane/bgp/route_tables.h"
#include "shared/common/time.h"

namespace ipsecgw::bgp {

struct Event {
  std::string_view kind;
  std::string message;
};

struct RecordChange {
  proto::BgpRecord record;
  std::vector<Event> events;
};

[[nodiscard]] inline bool is_connection_open(const proto::BgpRecord& record) {
  return record.state() != proto::BGP_STATE_IDLE;
}

// Returns why the record's open connection contradicts policy, or nullopt.
[[nodiscard]] std::optional<Notification> find_policy_conflict(const proto::BgpRecord& record,
                                                               const Policy& policy);

// Derives the next record from a given one. What it sends is appended to the connection's output.
class Speaker {
 public:
  static constexpr std::uint16_t hold_time_seconds = 90;
  static constexpr std::uint16_t min_hold_time_seconds = 30;
  // The gateway announces it, and no stale route outlives a new connection by more.
  static constexpr std::uint16_t restart_time_seconds = 120;
  static constexpr int max_rejected_count = 8;
  static constexpr std::size_t max_advertisement_size = 16'384;  // Of one record's output.

  // Who has lost the connection. With graceful restart, the device's routes then stay for a while.
  enum class Loss : std::uint8_t { none, device, gateway };

  // policy must outlive this object.
  Speaker(proto::BgpRecord record, const Policy& policy, WallTime wall_time)
      : record_(std::move(record)), policy_(policy), wall_time_(wall_time) {}

  // Replaces any other connection.
  void open_connection(const proto::BgpConnection& connection);
  // These four require an open connection.
  void send_bytes(ByteSpan bytes);
  void receive_bytes(ByteSpan bytes);
  void send_notification(const Notification& notification);
  void close_connection(std::string reason, Loss loss);
  // Requires a closed connection. Replaces it by one that the device must be told to close.
  void refuse_connection(const proto::BgpConnection& connection);

  void expire_stale_routes();
  // Removes the routes that the peer AS, the filter or the quota no longer admits.
  void apply_import_policy();

  // These require an established session.
  void request_refresh();
  // Returns false if more routes remain for a later record.
  [[nodiscard]] bool advertise_routes();

  [[nodiscard]] proto::BgpRecord& get_record() { return record_; }
  [[nodiscard]] RecordChange take_change();

 private:
  [[nodiscard]] Parsed<void> handle_message(const Message& message);
  [[nodiscard]] Parsed<void> handle_open(ByteSpan body);
  [[nodiscard]] Parsed<void> check_open(const Open& open) const;
  [[nodiscard]] Parsed<void> handle_update(ByteSpan body);
  void add_route(const IpPrefix& prefix, const Path& path);
  void remove_route(const IpPrefix& prefix);
  void reject_route(const IpPrefix& prefix, std::string_view reason);
  void exceed_quota();
  void forget_ignored_routes();
  void remove_stale_routes(FamilySet families);
  void set_stale_deadline(std::uint32_t seconds);
  void set_state(proto::BgpState state);
  // Keeps only the first event of each kind, which bounds what a flood causes.
  void add_event(std::string_view kind, std::string message);
  [[nodiscard]] LearnedRoutes& get_routes();

  proto::BgpRecord record_;
  const Policy& policy_;
  WallTime wall_time_;
  std::optional<LearnedRoutes> routes_;
  bool may_have_stale_routes_ = true;
  std::vector<Event> events_;
};

}  // namespace ipsecgw::bgp
