#include "data_plane/frontend/dpdk/port_edge.h"

#include <fmt/format.h>

#include "data_plane/frontend/direct/steering_interfaces.h"

namespace ipsecgw {
namespace {

Expected<PortSteering::PortSides> list_port_sides(const FrontendConfig& config) {
  PortSteering::PortSides sides(config.dpdk.ports.size());
  for (std::size_t side_index = 0; side_index < edge_side_count; ++side_index) {
    const std::vector<std::string> names = list_side_interfaces(config.edge, side_index);
    bool has_port = false;
    for (std::size_t index = 0; index < sides.size(); ++index) {
      const DpdkPortConfig& port = config.dpdk.ports[index];
      sides[index][side_index] =
          !port.redirect_link.empty() || std::ranges::count(names, port.interface_name) > 0;
      has_port |= sides[index][side_index];
    }
    if (has_port) continue;
    return make_field_error(ErrorCode::failed_precondition, interface_field_names[side_index],
                            "expected an interface of dpdk.ports, got {}", fmt::join(names, ", "));
  }
  return sides;
}

}  // namespace

Expected<std::unique_ptr<PortEdge>> PortEdge::open(const FrontendConfig& config,
                                                   LinkMemberId frontend, UdpSocket& link_socket,
                                                   PacketThread& thread, PacketCounters& counters) {
  auto edge = std::make_unique<PortEdge>();
  ASSIGN_OR_RETURN(PortSteering::PortSides sides, list_port_sides(config));
  ASSIGN_OR_RETURN(edge->ports_,
                   PortSet::open(config.dpdk, /*thread_count=*/1, /*held_buffer_count=*/0));
  ASSIGN_OR_RETURN(const int interface_index,
                   edge->ports_->find_internal_interface(config.address, config.mtu));
  PortQueue& queue = edge->ports_->add_queue(counters.drops);
  for (std::size_t index = 0; index < config.dpdk.ports.size(); ++index) {
    const std::string& link_name = config.dpdk.ports[index].redirect_link;
    if (link_name.empty()) continue;
    ASSIGN_OR_RETURN(EdgeRedirect redirect,
                     EdgeRedirect::attach(config.edge, link_name, queue.get_interface(index)));
    edge->redirects_.push_back(std::move(redirect));
  }
  // The thread polls, so it needs no notice of updates.
  ASSIGN_OR_RETURN(NextHopTable next_hops, NextHopTable::open([] {}, interface_index));
  edge->steering_.emplace(config, std::move(sides), frontend, link_socket, std::move(next_hops),
                          queue, counters);
  queue.attach_thread(thread);
  return edge;
}

}  // namespace ipsecgw
