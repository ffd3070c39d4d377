#pragma once

#include <future>
#include <list>

#include "data_plane/frontend/xdp_interfaces.h"
#include "data_plane/frontend/xdp_receiver.h"
#include "data_plane/frontend/xdp_sender.h"

namespace ipsecgw {

// A front end's AF_XDP sockets on one network interface, one for each of its queues.
class XdpPort {
 public:
  // interface and drops must outlive this object. Its destructor can block for seconds.
  XdpPort(XdpInterface& interface, const EdgeConfig& config, DropCounters& drops);

  // Makes the port receive the packets for endpoint, and returns the output for those from it.
  // Call it before claim_queues(). kernel_output must outlive this object.
  [[nodiscard]] Expected<DatagramOutput*> add_endpoint(const Endpoint& endpoint,
                                                       DatagramOutput& kernel_output);

  // Starts opening a socket on each queue of this front end that no other process has, and returns
  // the inputs of those that have opened since the last call. Never blocks.
  [[nodiscard]] std::vector<DatagramInput*> claim_queues();

  void count_kernel_drops();
  // Each is as in Edge.
  [[nodiscard]] double get_queue_occupancy() const;
  [[nodiscard]] Expected<void> set_ingress_rules(const IngressRules& rules);
  [[nodiscard]] bool retry_output();

 private:
  struct Queue {
    FileDescriptor lock;
    std::unique_ptr<XdpSocket> socket;
    XdpReceiver receiver;
  };

  struct OpeningQueue {
    std::uint32_t index;
    FileDescriptor lock;
    std::future<Expected<std::unique_ptr<XdpSocket>>> socket;
  };

  // Returns false if another process has the queue.
  bool start_opening(std::uint32_t queue_index);
  Expected<DatagramInput*> finish_opening(OpeningQueue& queue);

  const NetworkInterface& interface_;
  XdpFilter& filter_;
  Endpoint vxlan_endpoint_;
  DropCounters& drops_;
  std::vector<XdpRule> rules_;
  std::vector<std::uint32_t> unclaimed_queue_indices_;
  std::uint32_t frames_per_queue_;
  std::list<OpeningQueue> opening_queues_;
  std::list<Queue> queues_;
  std::list<XdpSender> senders_;
};

}  // namespace ipsecgw
