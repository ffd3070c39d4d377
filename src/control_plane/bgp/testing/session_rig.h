// A device and the controllers of one tunnel on virtual time, with a register as the tunnel's node.
#pragma once

#include <deque>

#include "control_plane/bgp/session.h"
#include "peer/bgp_device.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw::bgp {

[[nodiscard]] inline IpPrefix make_prefix(std::string_view text) {
  return IpPrefix::parse(text).value();
}
// Returns the prefix 10.x.y.0/24 with that number.
[[nodiscard]] IpPrefix make_numbered_prefix(std::size_t number);

class SessionRig {
 public:
  static constexpr Duration step_interval = 10ms;
  static constexpr std::uint32_t gateway_as = 4'200'000'000;

  struct Controller {
    Session session;
    proto::BgpRecord mirror;
    bool is_paused = false;
    bool follows_commits = true;  // Otherwise only a failed commit updates the mirror.
    Duration clock_offset{};
  };

  [[nodiscard]] static peer::BgpDevice::Config make_device_config();

  explicit SessionRig(std::uint64_t seed = 1,
                      const peer::BgpDevice::Config& config = make_device_config());

  void run_for(Duration duration);
  // The new controller gets the device's packets. The earlier ones run until they are removed.
  Controller& add_controller();
  void replace_controllers();
  // Each counts as a change of the policy.
  void set_exports(std::vector<ExportedRoute> routes);
  void set_import_policy(std::uint32_t max_prefix_count, std::optional<IpPrefix> allowed_prefix);
  void send_to_gateway(ByteSpan packet);

  [[nodiscard]] peer::BgpDevice::RouteMap get_learned_routes() const;
  [[nodiscard]] std::size_t count_events(std::string_view kind) const;

  SeededRandom random;
  peer::BgpDevice device;
  Policy policy;
  proto::BgpRecord record;  // The committed one.
  std::uint64_t lineage = 1;
  std::deque<Controller> controllers;
  unsigned loss_percent = 0;
  Duration max_delay{};  // Of a packet, in addition to one step.
  std::size_t commit_count = 0;
  std::vector<Event> events;
  std::vector<Bytes> sent_packets;  // By the controllers.

 private:
  void run_step();
  void run_controller(Controller& controller, absl::FunctionRef<void(const StepContext&)> step);
  void send_packet(Bytes packet, bool is_to_device);

  TimePoint current_time_{1h};
  WallTime last_packet_time_;  // By the clock of the controller that sent it.
  std::multimap<TimePoint, std::pair<Bytes, bool>> packets_in_flight_;
};

}  // namespace ipsecgw::bgp
