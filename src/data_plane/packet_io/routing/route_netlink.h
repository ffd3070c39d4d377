// Queries of the kernel's routing and neighbor tables (rtnetlink).
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"

struct nlmsghdr;

namespace ipsecgw {

// The index of an interface, and an address on its link.
using NeighborKey = std::pair<int, IpAddress>;

struct NetworkChanges {
  bool have_routes_changed = false;  // Or the routing rules, or an interface.
  bool have_interfaces_changed = false;
  std::vector<NeighborKey> neighbors;  // Incomplete if have_interfaces_changed is set.
};

struct KernelRoute {
  int interface_index = 0;
  IpAddress neighbor;                     // The gateway, or the destination if it is on the link.
  std::optional<std::uint32_t> path_mtu;  // If the route sets one, or ICMP reported one.
};

class RouteNetlink {
 public:
  [[nodiscard]] static Expected<RouteNetlink> open(bool reports_changes = true);

  // Later queries consider only the routes through one interface, or all with an index of zero.
  void restrict_routes(int interface_index) { interface_index_ = interface_index; }

  // Returns nullopt unless there is a unicast route that adds no encapsulation. An IPv4 source
  // affects the result only if this machine holds it. The kernel takes no lock for this query.
  [[nodiscard]] std::optional<KernelRoute> find_route(const IpAddress& source,
                                                      const IpAddress& destination);

  // Returns every next hop of the route that find_route() uses.
  [[nodiscard]] std::vector<NeighborKey> list_next_hops(const IpAddress& source,
                                                        const IpAddress& destination);

  // Returns nullopt if the kernel has not resolved address. Makes the kernel resolve or confirm it,
  // as sending a packet to it would. Blocks while another process reconfigures interfaces.
  [[nodiscard]] std::optional<MacAddress> find_neighbor(int interface_index,
                                                        const IpAddress& address);

  // Returns a file descriptor that is readable while consume_changes() has something to report.
  [[nodiscard]] int get_change_descriptor() const { return change_socket_.get_value(); }
  [[nodiscard]] NetworkChanges consume_changes();

 private:
  RouteNetlink(FileDescriptor query_socket, FileDescriptor change_socket)
      : query_socket_(std::move(query_socket)), change_socket_(std::move(change_socket)) {}

  // Calls handle_route until it returns true. flags are those of rtmsg.
  void query_route(const IpAddress& source, const IpAddress& destination, unsigned flags,
                   absl::FunctionRef<bool(const nlmsghdr&)> handle_route);
  // Calls handle_response unless the response is an error or an acknowledgement.
  void send_request(const nlmsghdr& request,
                    absl::FunctionRef<void(const nlmsghdr&)> handle_response);

  FileDescriptor query_socket_;
  FileDescriptor change_socket_;
  int interface_index_ = 0;
};

}  // namespace ipsecgw
