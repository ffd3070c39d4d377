#include "data_plane/frontend/router_monitor.h"

#include "data_plane/frontend/frontend_config.h"
#include "data_plane/packet_io/socket_address.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// A datagram makes the kernel resolve router before BIRD runs. rtnetlink would need CAP_NET_ADMIN.
void request_resolution(const IpAddress& router) {
  constexpr std::uint16_t discard_port = 9;
  const SocketAddress address = SocketAddress::from_endpoint({router, discard_port});
  const FileDescriptor descriptor(
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sendto(descriptor.get_value(), "", 0, 0, &address.generic, address.get_size());
}

}  // namespace

bool RouterMonitor::check_routers(TimePoint current_time) {
  next_hops_.apply_updates(current_time);
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    bool has_router = routers_[index].empty();
    for (const IpAddress& router : routers_[index]) has_router |= is_reachable(router);
    if (std::exchange(was_reachable_[index], has_router) && !has_router) {
      log_warning("none of {} is reachable, so nodes send through other front ends",
                  router_field_names[index]);
    }
  }
  return std::ranges::count(was_reachable_, false) == 0;
}

// After the loss of a link's carrier, the default route may lead to the router through another.
bool RouterMonitor::is_reachable(const IpAddress& router) {
  const CachedNeighbor* next_hop =
      next_hops_.find_route(router.fill_host_bits(0, false), router).next_hop;
  if (next_hop == nullptr || next_hop->key.second != router) return false;
  if (!next_hop->link) request_resolution(router);
  return next_hop->link.has_value();
}

}  // namespace ipsecgw
