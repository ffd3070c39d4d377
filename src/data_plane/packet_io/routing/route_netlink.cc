#include "data_plane/packet_io/routing/route_netlink.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <cerrno>

#include "data_plane/packet_io/routing/netlink_attributes.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

// A request whose fixed part is a Header.
template <typename Header>
class Request {
 public:
  Request(std::uint16_t type, const Header& header, std::uint16_t flags = 0) {
    message_->nlmsg_type = type;
    message_->nlmsg_flags = flags | NLM_F_REQUEST;
    *static_cast<Header*>(mnl_nlmsg_put_extra_header(message_, sizeof(Header))) = header;
  }
  Request(const Request&) = delete;

  void add_address(std::uint16_t type, const IpAddress& address) {
    mnl_attr_put(message_, type, address.get_bytes().size(), address.get_bytes().data());
  }
  void add_integer(std::uint16_t type, std::uint32_t value) {
    mnl_attr_put_u32(message_, type, value);
  }
  const nlmsghdr& get_message() const { return *message_; }

 private:
  alignas(nlmsghdr) std::array<std::uint8_t, 128> buffer_{};
  nlmsghdr* message_ = mnl_nlmsg_put_header(buffer_.data());
};

std::uint8_t get_socket_family(const IpAddress& address) {
  return address.is_ipv4() ? AF_INET : AF_INET6;
}

std::optional<std::uint32_t> find_integer(ByteSpan attributes, std::uint16_t type) {
  const ByteSpan payload = find_attribute(attributes, type);
  if (payload.empty()) return std::nullopt;
  return *reinterpret_cast<const std::uint32_t*>(payload.data());
}

IpAddress read_next_hop(ByteSpan attributes, const IpAddress& destination) {
  // RTA_VIA holds a gateway of the other family.
  const ByteSpan via = find_attribute(attributes, RTA_VIA);
  const ByteSpan gateway =
      via.empty() ? find_attribute(attributes, RTA_GATEWAY) : via.subspan(sizeof(rtvia));
  return gateway.empty() ? destination : IpAddress::from_bytes(gateway).value();
}

std::optional<KernelRoute> parse_route(const nlmsghdr& message, const IpAddress& destination) {
  const ByteSpan attributes = get_attributes(message, sizeof(rtmsg));
  if (static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&message))->rtm_type != RTN_UNICAST ||
      !find_attribute(attributes, RTA_ENCAP).empty()) {
    return std::nullopt;
  }
  return KernelRoute{
      .interface_index = static_cast<int>(find_integer(attributes, RTA_OIF).value_or(0)),
      .neighbor = read_next_hop(attributes, destination),
      .path_mtu = find_integer(find_attribute(attributes, RTA_METRICS), RTAX_MTU)};
}

const ndmsg& get_neighbor_header(const nlmsghdr& message) {
  return *static_cast<const ndmsg*>(mnl_nlmsg_get_payload(&message));
}

Expected<FileDescriptor> open_socket(std::uint32_t groups) {
  FileDescriptor descriptor(
      socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = groups};
  if (!descriptor.is_open() ||
      bind(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
          0) {
    return make_system_error("open a netlink socket");
  }
  return descriptor;
}

}  // namespace

Expected<RouteNetlink> RouteNetlink::open(bool reports_changes) {
  constexpr std::uint32_t groups = RTMGRP_LINK | RTMGRP_NEIGH | RTMGRP_IPV4_ROUTE |
                                   RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE |
                                   1U << (RTNLGRP_IPV6_RULE - 1) | 1U << (RTNLGRP_NEXTHOP - 1);
  ASSIGN_OR_RETURN(FileDescriptor query_socket, open_socket(0));
  ASSIGN_OR_RETURN(FileDescriptor change_socket, open_socket(reports_changes ? groups : 0));
  return RouteNetlink(std::move(query_socket), std::move(change_socket));
}

void RouteNetlink::query_route(const IpAddress& source, const IpAddress& destination,
                               unsigned flags,
                               absl::FunctionRef<bool(const nlmsghdr&)> handle_route) {
  const auto bit_count = static_cast<std::uint8_t>(destination.get_bit_count());
  // The kernel refuses a query from an IPv4 address that this machine does not hold.
  for (const IpAddress& query_source : {source, source.fill_host_bits(0, false)}) {
    Request request(RTM_GETROUTE, rtmsg{.rtm_family = get_socket_family(destination),
                                        .rtm_dst_len = bit_count,
                                        .rtm_src_len = bit_count,
                                        .rtm_flags = flags});
    request.add_address(RTA_SRC, query_source);
    request.add_address(RTA_DST, destination);
    if (interface_index_ != 0) request.add_integer(RTA_OIF, interface_index_);
    bool is_done = !source.is_ipv4();
    send_request(request.get_message(),
                 [&](const nlmsghdr& response) { is_done |= handle_route(response); });
    if (is_done) break;
  }
}

std::optional<KernelRoute> RouteNetlink::find_route(const IpAddress& source,
                                                    const IpAddress& destination) {
  std::optional<KernelRoute> route;
  query_route(source, destination, /*flags=*/0, [&](const nlmsghdr& response) {
    route = parse_route(response, destination);
    return route.has_value();
  });
  return route;
}

std::vector<NeighborKey> RouteNetlink::list_next_hops(const IpAddress& source,
                                                      const IpAddress& destination) {
  const std::optional<KernelRoute> route = find_route(source, destination);
  if (!route) return {};
  std::vector<NeighborKey> next_hops;
  query_route(source, destination, RTM_F_FIB_MATCH, [&](const nlmsghdr& response) {
    ByteSpan entries = find_attribute(get_attributes(response, sizeof(rtmsg)), RTA_MULTIPATH);
    while (!entries.empty()) {
      const auto& entry = *reinterpret_cast<const rtnexthop*>(entries.data());
      next_hops.emplace_back(
          entry.rtnh_ifindex,
          read_next_hop(entries.first(entry.rtnh_len).subspan(sizeof(entry)), destination));
      entries = entries.subspan(MNL_ALIGN(entry.rtnh_len));
    }
    return true;
  });
  if (next_hops.empty()) next_hops.emplace_back(route->interface_index, route->neighbor);
  return next_hops;
}

std::optional<MacAddress> RouteNetlink::find_neighbor(int interface_index,
                                                      const IpAddress& address) {
  ndmsg header{.ndm_family = get_socket_family(address), .ndm_ifindex = interface_index};
  Request request(RTM_GETNEIGH, header);
  request.add_address(NDA_DST, address);
  std::optional<MacAddress> mac_address;
  std::uint16_t state = NUD_NONE;
  send_request(request.get_message(), [&](const nlmsghdr& response) {
    // The kernel includes the address only in the states in which it would use it.
    const ByteSpan bytes = find_attribute(get_attributes(response, sizeof(ndmsg)), NDA_LLADDR);
    if (bytes.size() == sizeof(MacAddress)) mac_address = read_mac_address(bytes.data());
    state = get_neighbor_header(response).ndm_state;
  });
  if (state == NUD_NONE || state == NUD_STALE || state == NUD_FAILED) {
    header.ndm_flags = NTF_USE;
    Request probe(RTM_NEWNEIGH, header, NLM_F_CREATE | NLM_F_ACK);
    probe.add_address(NDA_DST, address);
    send_request(probe.get_message(), [](const nlmsghdr&) {});
  }
  return mac_address;
}

NetworkChanges RouteNetlink::consume_changes() {
  NetworkChanges changes;
  alignas(nlmsghdr) std::array<std::uint8_t, 1024> buffer;  // It truncates no neighbor message.
  const auto& message = *reinterpret_cast<const nlmsghdr*>(buffer.data());
  while (true) {
    const auto size = recv(change_socket_.get_value(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) return changes;
    // ENOBUFS reports that notifications were lost.
    if (size < 0 || message.nlmsg_type == RTM_NEWLINK || message.nlmsg_type == RTM_DELLINK) {
      changes.have_interfaces_changed = changes.have_routes_changed = true;
    } else if (message.nlmsg_type != RTM_NEWNEIGH && message.nlmsg_type != RTM_DELNEIGH) {
      changes.have_routes_changed = true;
    } else if (const auto address = IpAddress::from_bytes(
                   find_attribute(get_attributes(message, sizeof(ndmsg)), NDA_DST))) {
      changes.neighbors.emplace_back(get_neighbor_header(message).ndm_ifindex, *address);
    }
  }
}

void RouteNetlink::send_request(const nlmsghdr& request,
                                absl::FunctionRef<void(const nlmsghdr&)> handle_response) {
  // The kernel queues its one response before send() returns.
  send(query_socket_.get_value(), &request, request.nlmsg_len, 0);
  alignas(nlmsghdr) std::array<std::uint8_t, 4096> buffer;  // It fits a route with 128 next hops.
  const auto size = recv(query_socket_.get_value(), buffer.data(), buffer.size(), 0);
  const auto* response = reinterpret_cast<const nlmsghdr*>(buffer.data());
  if (mnl_nlmsg_ok(response, static_cast<int>(size)) && response->nlmsg_type != NLMSG_ERROR) {
    handle_response(*response);
  }
}

}  // namespace ipsecgw
