#pragma once

#include "peer/bgp_device.h"
#include "peer/environment.h"
#include "peer/tunnel_config.h"

namespace ipsecgw::peer {

// Every BGP tunnel has this inside address, and its device the next one.
inline constexpr std::string_view gateway_inside_address = "169.254.10.1";
inline constexpr std::uint32_t device_as_number = 65'010;

// The routes of a tunnel's BGP device, their churn, and what the run measures of its session. It
// always announces the peer prefix, which carries the traffic. Sans-I/O.
class BgpRouter {
 public:
  // Both arguments outlive this object.
  BgpRouter(const TunnelConfig& config, Environment& environment);

  // Withdraws the oldest route other than the peer prefix, and announces another.
  void replace_route(TimePoint time);
  // Forgets the session without telling the gateway.
  void restart_speaker();

  // Whether packet, an inner one from the gateway, is for handle_packet().
  [[nodiscard]] bool is_addressed(ByteSpan packet) const;
  void handle_packet(TimePoint time, ByteSpan packet);
  // Returns the inner packets to send. Call it after each other method, and by get_deadline().
  [[nodiscard]] std::vector<Bytes> poll_packets(TimePoint time);
  [[nodiscard]] TimePoint get_deadline() const { return device_.get_deadline(); }

  // Returns when the gateway first had all routes since the latest restart.
  [[nodiscard]] std::optional<TimePoint> get_convergence_time() const { return convergence_time_; }
  [[nodiscard]] const BgpDevice& get_device() const { return device_; }

 private:
  // The other routes take turns in as many slots as the device has routes, so one slot is free.
  [[nodiscard]] IpPrefix get_slot_prefix(std::size_t slot_number) const;

  const TunnelConfig& config_;
  Environment& environment_;
  const IpAddress address_;
  BgpDevice device_;
  std::size_t oldest_slot_number_ = 0;
  std::uint64_t counted_reset_count_ = 0;
  std::optional<TimePoint> convergence_time_;
  std::optional<TimePoint> change_time_;  // Of the oldest change that is not acknowledged.
};

}  // namespace ipsecgw::peer
