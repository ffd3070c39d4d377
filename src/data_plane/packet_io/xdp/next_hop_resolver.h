// Resolves next hops for a packet thread that writes its own Ethernet headers.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "data_plane/packet_io/xdp/network_interface.h"
#include "data_plane/packet_io/xdp/route_netlink.h"

namespace ipsecgw {

struct EthernetNextHop {
  MacAddress mac_address;
  std::uint16_t mtu = 0;  // Of the path.
};

// Asks the kernel on a thread of its own, so no method blocks. Thread-safe.
class NextHopResolver {
 public:
  struct Answer {
    IpAddress destination;
    // nullopt if the route uses another interface, or if the neighbor is unresolved. Sending a
    // packet through the kernel resolves it.
    std::optional<EthernetNextHop> next_hop;
  };

  // Resolves the routes from source that leave by interface.
  NextHopResolver(RouteNetlink netlink, NetworkInterface interface, const IpAddress& source);

  // Each call leads to one answer.
  void request_next_hop(const IpAddress& destination);
  // Takes no lock if there is no answer.
  [[nodiscard]] std::vector<Answer> take_answers();

  // Changes within a second after an earlier answer may have become wrong, except for its path MTU,
  // of which the kernel gives no notice.
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }

 private:
  void run_until_stopped(const std::stop_token& stop_token);
  std::optional<EthernetNextHop> resolve_next_hop(const IpAddress& destination);
  void detect_changes();

  // Used only by thread_.
  RouteNetlink netlink_;
  NetworkInterface interface_;
  const IpAddress source_;
  std::map<IpAddress, MacAddress> neighbors_;  // Those that answers have used.

  std::mutex mutex_;
  std::condition_variable_any request_condition_;
  std::vector<IpAddress> requests_;  // Guarded by mutex_.
  std::vector<Answer> answers_;      // Guarded by mutex_.
  std::atomic<bool> has_answers_ = false;
  std::atomic<std::uint32_t> generation_ = 0;
  std::jthread thread_;
};

}  // namespace ipsecgw
