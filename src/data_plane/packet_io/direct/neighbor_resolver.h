// Follows the kernel's neighbor entries for a thread that writes its own Ethernet headers.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/packet_io/routing/route_netlink.h"
#include "shared/common/time.h"

namespace ipsecgw {

struct EthernetLink {
  MacAddress destination_mac;
  MacAddress source_mac;
  std::uint32_t mtu = 0;
  bool transmits_xdp_frames = false;

  bool operator==(const EthernetLink&) const = default;
};

// Asks the kernel on a thread of its own, so no method blocks. Thread-safe.
class NeighborResolver {
 public:
  static constexpr Duration watch_lifetime = 30s;

  struct Updates {
    // A link is nullopt unless its neighbor is resolved, on a running Ethernet interface.
    std::map<NeighborKey, std::optional<EthernetLink>> links;
    bool have_routes_changed = false;
  };

  // The resolver's thread calls notify_updates when it has new updates.
  [[nodiscard]] static Expected<std::unique_ptr<NeighborResolver>> open(
      std::function<void()> notify_updates);

  // wake_event is an eventfd.
  NeighborResolver(RouteNetlink netlink, FileDescriptor wake_event,
                   std::function<void()> notify_updates);

  // Makes the kernel keep the neighbor resolved, and reports each change of its link. After
  // watch_lifetime without another call, the link is reported as nullopt.
  void watch_neighbor(const NeighborKey& key);

  [[nodiscard]] bool has_updates() const { return has_updates_; }
  [[nodiscard]] Updates take_updates();

 private:
  struct Watch {
    std::optional<EthernetLink> link;
    TimePoint expiry_time;
  };

  void run_until_stopped(const std::stop_token& stop_token);
  Updates collect_updates();
  void refresh_watch(const NeighborKey& key, Updates& updates);
  std::optional<EthernetLink> read_link(const NeighborKey& key);
  void publish_updates(const Updates& updates);

  // Used only by thread_.
  RouteNetlink netlink_;
  const std::function<void()> notify_updates_;
  std::map<NeighborKey, Watch> watches_;
  std::map<int, NetworkInterface> interfaces_;
  TimePoint expiry_check_time_;

  const FileDescriptor wake_event_;
  std::mutex mutex_;
  std::vector<NeighborKey> requests_;  // Guarded by mutex_.
  Updates updates_;                    // Guarded by mutex_.
  std::atomic<bool> has_updates_ = false;
  std::jthread thread_;
};

}  // namespace ipsecgw
