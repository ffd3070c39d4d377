// Queries of the kernel's routing and neighbor tables (rtnetlink).
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"

struct nlmsghdr;

namespace ipsecgw {

struct KernelRoute {
  int interface_index = 0;
  IpAddress neighbor;                     // The gateway, or the destination if it is on the link.
  std::optional<std::uint32_t> path_mtu;  // If the route sets one, or ICMP reported one.
};

// A query blocks while another process reconfigures interfaces, so no packet thread may make one.
class RouteNetlink {
 public:
  [[nodiscard]] static Expected<RouteNetlink> open();

  // Returns nullopt unless there is a unicast route that adds no encapsulation.
  [[nodiscard]] std::optional<KernelRoute> find_route(const IpAddress& source,
                                                      const IpAddress& destination);

  // Returns nullopt if the kernel has not resolved address. Makes the kernel probe a stale entry,
  // as sending a packet through it would.
  [[nodiscard]] std::optional<MacAddress> find_neighbor(int interface_index,
                                                        const IpAddress& address);

  // Returns whether a route, a routing rule or an interface has changed since the last call.
  [[nodiscard]] bool consume_changes();

 private:
  RouteNetlink(FileDescriptor query_socket, FileDescriptor change_socket)
      : query_socket_(std::move(query_socket)), change_socket_(std::move(change_socket)) {}

  // Calls handle_response unless the response is an error or an acknowledgement.
  void send_request(const nlmsghdr& request,
                    absl::FunctionRef<void(const nlmsghdr&)> handle_response);

  FileDescriptor query_socket_;
  FileDescriptor change_socket_;
};

}  // namespace ipsecgw
