#pragma once

#include "data_plane/node/node_agent.h"
#include "data_plane/node/testing/memory_edge_output.h"
#include "shared/packet/testing/memory_datagram_network.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {

struct MemoryNodeConfig {
  IpAddress address;
  std::size_t worker_count = 1;
  // The node sets the incarnation of both, and the endpoints of the descriptor.
  proto::NodeDescriptor descriptor;
  NodeOptions options;
  std::shared_ptr<MemoryEdgeInterface> edge_interface;  // Null on the relay.
};

// The production cores of one data node process, on one event loop and on simulated networks.
// Destroying it models a crash.
class MemoryNode {
 public:
  static constexpr std::uint16_t witness_port = 1000;
  static constexpr std::uint16_t first_link_port = 2000;
  static constexpr std::uint16_t first_ledger_port = 3000;

  // Every reference must outlive this object.
  MemoryNode(EventLoop& loop, MemoryNetwork& control_network, MemoryDatagramNetwork& network,
             RandomSource& random, const MemoryNodeConfig& config);

  [[nodiscard]] const proto::NodeDescriptor& get_descriptor() const { return descriptor_; }
  [[nodiscard]] const IncarnationId& get_incarnation() const { return options_.incarnation; }
  [[nodiscard]] const OwnerId& get_owner_id() const { return agent_->get_owner_id(); }
  [[nodiscard]] const WorkerCounters& get_counters(WorkerIndex index) const {
    return threads_[index].counters;
  }
  [[nodiscard]] const proto::WitnessSet& get_witness_set() const {
    return agent_->get_witness_set();
  }
  [[nodiscard]] const WitnessHost& get_witness() const { return *witness_; }
  // Passes datagram to the first worker. Unlike the network, it can carry an aggregate.
  void receive_link_datagram(const ReceivedDatagram& datagram) {
    handle_link_datagrams(threads_.front(), {&datagram, 1});
  }
  [[nodiscard]] std::size_t get_standby_copy_count() const {
    return agent_->get_standby_copy_count();
  }

 private:
  struct Thread {
    explicit Thread(EventLoop& loop) : timer(loop) {}

    WorkerCounters counters;
    std::unique_ptr<DatagramOutput> link_socket;
    std::unique_ptr<DatagramOutput> ledger_socket;
    std::unique_ptr<MemoryEdgeOutput> edge_output;
    bool lends_buffers = false;
    std::unique_ptr<WorkerHost> host;
    Timer timer;
    TimePoint deadline;
  };

  void add_thread(MemoryDatagramNetwork& network, RandomSource& random,
                  const MemoryNodeConfig& config);
  [[nodiscard]] std::function<void(Task)> bind_thread(Thread& thread);
  void handle_link_datagrams(Thread& thread, std::span<const ReceivedDatagram> datagrams);
  void run_iteration(Thread& thread);

  EventLoop& loop_;
  NodeOptions options_;
  proto::NodeDescriptor descriptor_;
  std::deque<Thread> threads_;
  std::unique_ptr<DatagramOutput> witness_socket_;
  std::unique_ptr<WitnessHost> witness_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<NodeAgent> agent_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
