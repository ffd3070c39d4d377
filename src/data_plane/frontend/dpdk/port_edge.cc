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
  // The inbox and the forwarder each hold one list of exceptions.
  const std::size_t thread_count = config.steering_thread_count;
  const std::size_t inbox_count =
      2 * SteeringExceptions::recipient_count * SteeringExceptions::max_datagram_count;
  ASSIGN_OR_RETURN(edge->ports_, PortSet::open(config.dpdk, thread_count,
                                               thread_count > 1 ? inbox_count / thread_count : 0));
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
  while (edge->threads_.size() + 1 < thread_count) {
    SteeringThread& entry = edge->threads_.emplace_back();
    PortQueue& further_queue = edge->ports_->add_queue(entry.counters.drops);
    entry.steering = &edge->steering_->add_queue(further_queue, entry.counters);
    ASSIGN_OR_RETURN(entry.thread, PacketThread::create(config.batch_interval));
    further_queue.attach_thread(*entry.thread);
  }
  return edge;
}

Expected<void> PortEdge::start_threads(const FrontendConfig& config, Duration stall_timeout) {
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    auto& [counters, steering, thread] = threads_[index];
    thread->set_poller(std::bind_front(&PortSteering::poll_frames, steering));
    thread->discard_input_after_stall(stall_timeout, counters.drops);
    thread->start(fmt::format("steering-{}", index + 1),
                  std::bind_front(&PortSteering::finish_iteration, steering));
    if (config.steering_cores.empty()) continue;
    RETURN_IF_ERROR(thread->pin_to_core(config.steering_cores[index], "steering_cores"));
  }
  return {};
}

void PortEdge::stop_threads() {
  for (const SteeringThread& entry : threads_) {
    if (entry.thread) entry.thread->stop();
  }
}

void PortEdge::pass_through_threads(Task task, std::size_t first_index) {
  if (first_index == threads_.size()) return task();
  threads_[first_index].thread->post_task([this, task = std::move(task), first_index]() mutable {
    pass_through_threads(std::move(task), first_index + 1);
  });
}

}  // namespace ipsecgw
