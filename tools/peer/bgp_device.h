// The BGP speaker of a simulated device, with its own TCP. It does no I/O.
#pragma once

#include <map>
#include <set>

#include "control_plane/bgp/tcp_stream.h"
#include "control_plane/bgp/update.h"
#include "shared/common/random.h"

namespace ipsecgw::peer {

// It connects to the gateway, and connects again after each failure. It has no graceful restart
// unless configured, so every failure removes the gateway's routes.
class BgpDevice {
 public:
  using RouteMap = std::map<IpPrefix, bgp::Path>;

  struct Config {
    IpAddress address;          // The device's inside address.
    IpAddress gateway_address;  // The gateway's.
    std::uint32_t as_number = 65'010;
    std::uint16_t hold_time_seconds = 90;
    // If nonzero, it announces graceful restart, so that the gateway keeps its routes.
    std::uint16_t restart_time_seconds = 0;
    bool has_route_refresh = true;
    Duration connect_retry_time = 2s;
  };

  // random must outlive this object.
  BgpDevice(const Config& config, RandomSource& random) : config_(config), random_(&random) {}

  // After any of these, call poll_packets().
  // The AS path is the device's AS, as_path_length times.
  void announce_route(const IpPrefix& prefix, std::size_t as_path_length = 1,
                      std::uint32_t med = 0);
  void withdraw_route(const IpPrefix& prefix);
  // Appends any bytes to the stream of an established session.
  void send_bytes(ByteSpan bytes);
  // Forgets the connection without telling the gateway, as a reboot does.
  void restart_speaker();
  // packet is an inner IP packet from the tunnel. Returns false unless it is BGP for this device.
  bool handle_packet(ByteSpan packet, TimePoint current_time);

  // Returns the inner IP packets to send now. Call it again by get_deadline().
  [[nodiscard]] std::vector<Bytes> poll_packets(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const;

  [[nodiscard]] bool is_established() const { return state_ == State::established; }
  // Whether the gateway has acknowledged, and so committed, every change of a route.
  [[nodiscard]] bool is_converged() const {
    return is_established() && changed_prefixes_.empty() && output_.empty();
  }
  [[nodiscard]] const RouteMap& get_announced_routes() const { return announced_routes_; }
  [[nodiscard]] const RouteMap& get_received_routes() const { return received_routes_; }
  // Returns how often an established session has ended, other than by restart_speaker().
  [[nodiscard]] std::uint64_t get_reset_count() const { return reset_count_; }
  // Returns why the last connection ended.
  [[nodiscard]] const std::string& get_last_error() const { return last_error_; }

 private:
  enum class State : std::uint8_t { idle, syn_sent, open_sent, open_confirm, established };

  void handle_syn_answer(const TcpSegment& segment, TimePoint current_time);
  void handle_segment(const TcpSegment& segment, TimePoint current_time);
  [[nodiscard]] bgp::Parsed<void> handle_input(TimePoint current_time);
  [[nodiscard]] bgp::Parsed<void> handle_message(const bgp::Message& message);
  void append_changed_routes();
  void send_output(TimePoint current_time);
  void send_segment(TcpSegment segment, TimePoint current_time);
  void close_connection(std::string error, TimePoint current_time);
  [[nodiscard]] TimePoint get_keepalive_time() const;

  Config config_;
  RandomSource* random_;
  RouteMap announced_routes_;
  RouteMap received_routes_;
  std::set<IpPrefix> changed_prefixes_;
  std::uint64_t reset_count_ = 0;
  std::string last_error_;

  State state_ = State::idle;
  TimePoint connect_time_;
  std::uint16_t port_ = 0;
  bgp::TcpSender sender_;
  bgp::TcpReceiver receiver_;
  Bytes output_;  // Unacknowledged.
  std::uint16_t payload_limit_ = 0;
  std::uint32_t peer_timestamp_ = 0;
  bool needs_acknowledgement_ = false;
  Bytes partial_message_;
  bgp::FamilySet families_ = 0;
  Duration hold_time_{};
  TimePoint last_receive_time_;
  TimePoint last_message_time_;  // When it last added to output_.
  std::vector<Bytes> packets_;
};

}  // namespace ipsecgw::peer
