#include "data_plane/frontend/xdp_port.h"

#include <sys/prctl.h>

#include <bit>

#include "data_plane/frontend/abstract_socket.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

// At a front end's highest rate, these frames hold more than the delay that signals congestion.
constexpr std::uint32_t total_receive_frame_count = 32'768;
// A driver in zero-copy mode keeps up to a ring of its own filled.
constexpr std::uint32_t min_frames_per_queue = 4096;

Expected<std::unique_ptr<XdpSocket>> open_socket(const XdpSocketOptions& options) {
  prctl(PR_SET_NAME, "xdp_opener");
  return XdpSocket::open(options);
}

}  // namespace

XdpPort::XdpPort(XdpInterface& interface, const EdgeConfig& config, DropCounters& drops)
    : interface_(interface.interface),
      filter_(interface.filter),
      vxlan_endpoint_(config.vxlan_endpoint),
      drops_(drops) {
  for (std::uint32_t index = config.xdp->first_queue % interface_.queue_count;
       index < interface_.queue_count; index += config.xdp->queue_stride) {
    unclaimed_queue_indices_.push_back(index);
  }
  const auto queue_count = static_cast<std::uint32_t>(unclaimed_queue_indices_.size());
  frames_per_queue_ =
      std::max(std::bit_floor(total_receive_frame_count / queue_count), min_frames_per_queue);
}

Expected<DatagramOutput*> XdpPort::add_endpoint(const Endpoint& endpoint,
                                                DatagramOutput& kernel_output) {
  ASSIGN_OR_RETURN(RouteNetlink netlink, RouteNetlink::open());
  rules_.push_back({endpoint, endpoint.port == raw_esp_port ? ip_protocol_esp : ip_protocol_udp,
                    endpoint == vxlan_endpoint_ ? ingress_side_tenant : ingress_side_peer});
  return &senders_.emplace_back(std::move(netlink), interface_, endpoint, kernel_output, drops_);
}

std::vector<DatagramInput*> XdpPort::claim_queues() {
  std::vector<DatagramInput*> inputs;
  opening_queues_.remove_if([&](OpeningQueue& queue) {
    if (queue.socket.wait_for(0s) != std::future_status::ready) return false;
    if (const Expected<DatagramInput*> input = finish_opening(queue)) {
      inputs.push_back(*input);
    } else if (input.error().code == ErrorCode::already_exists) {
      unclaimed_queue_indices_.push_back(queue.index);
    } else {
      log_error("queue {} of {} stays on sockets: {}", queue.index, interface_.name,
                input.error().to_string());
    }
    return true;
  });
  std::erase_if(unclaimed_queue_indices_,
                [this](std::uint32_t index) { return start_opening(index); });
  return inputs;
}

void XdpPort::count_kernel_drops() {
  for (Queue& queue : queues_) queue.receiver.count_kernel_drops();
}

double XdpPort::get_queue_occupancy() const {
  std::uint32_t waiting_count = 0;
  for (const Queue& queue : queues_) {
    waiting_count = std::max(waiting_count, queue.socket->get_waiting_count());
  }
  return static_cast<double>(waiting_count) / frames_per_queue_;
}

Expected<void> XdpPort::set_ingress_rules(const IngressRules& rules) {
  for (const Queue& queue : queues_)
    RETURN_IF_ERROR(filter_.set_ingress_rules(*queue.socket, rules));
  return {};
}

bool XdpPort::retry_output() {
  if (queues_.empty()) return false;
  XdpSocket& socket = *queues_.front().socket;
  socket.flush_frames();
  return socket.has_queued_frames();
}

bool XdpPort::start_opening(std::uint32_t queue_index) {
  // Binding also fails while a sibling has the queue, but only after allocating all the frames.
  auto lock = bind_abstract_socket(fmt::format("ipsecgw-xdp/{}/{}", interface_.index, queue_index));
  if (!lock) return false;
  // Allocating the frames can take longer than the failure timeout.
  opening_queues_.push_back(
      {queue_index, std::move(*lock),
       std::async(std::launch::async, open_socket,
                  XdpSocketOptions{.interface_name = interface_.name,
                                   .queue_index = queue_index,
                                   .interface_mtu = interface_.mtu,
                                   .receive_frame_count = frames_per_queue_})});
  return true;
}

Expected<DatagramInput*> XdpPort::finish_opening(OpeningQueue& queue) {
  ASSIGN_OR_RETURN(std::unique_ptr<XdpSocket> owned_socket, queue.socket.get());
  XdpSocket& socket = *owned_socket;
  RETURN_IF_ERROR(filter_.add_socket(socket, rules_));
  // One queue sends everything, which keeps each tunnel's packets in order.
  if (queues_.empty()) {
    for (XdpSender& sender : senders_) sender.set_socket(socket);
  }
  queues_.push_back(
      {std::move(queue.lock), std::move(owned_socket), {socket, vxlan_endpoint_, drops_}});
  log_info("using AF_XDP on queue {} of {} in {} mode", queue.index, interface_.name,
           socket.is_zero_copy() ? "zero-copy" : "copy");
  return &queues_.back().receiver;
}

}  // namespace ipsecgw
