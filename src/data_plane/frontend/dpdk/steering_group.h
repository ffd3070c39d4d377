// The steering of all queues of a front end on DPDK. See journal/dpdk-ports.md.
#pragma once

#include <mutex>

#include "data_plane/frontend/dpdk/port_steering.h"

namespace ipsecgw {

// The forwarder's thread steers the first queue, changes the one table, and handles the exceptions
// of all queues. It calls every method.
class SteeringGroup {
 public:
  // Every reference must outlive this object. next_hops has only routes through the internal port.
  SteeringGroup(const FrontendConfig& config, PortSteering::PortSides port_sides,
                LinkMemberId frontend, UdpSocket& link_socket, NextHopTable next_hops,
                PortQueue& queue, PacketCounters& counters,
                std::function<TimePoint()> read_time = Clock::now);

  // Returns the steering of a further queue, for another thread. Call it before any thread runs.
  // Both arguments must outlive this object.
  [[nodiscard]] PortSteering& add_queue(PortQueue& queue, PacketCounters& counters);

  [[nodiscard]] SteeringMirror& get_mirror() { return table_; }
  // End markers must leave through it, behind the steered packets.
  [[nodiscard]] DatagramOutput& get_link_output() { return link_output_; }

  // While the edge is closed, the kernel gets its packets, for other front ends' sockets.
  void set_edge_open(bool is_open) { table_.set_edge_open(is_open); }
  // As a PacketThread::Poller.
  PacketThread::InputState poll_frames(PacketRouter& router, TimePoint current_time, bool is_stale);
  // Call it at the end of each iteration. Returns when to call it again.
  [[nodiscard]] TimePoint finish_iteration(TimePoint current_time);
  // Adds the further queues' counts to the first one's. Returns whether any queue has steered or
  // dropped a packet since the last call.
  [[nodiscard]] bool collect_counts();

 private:
  struct FurtherQueue {
    FurtherQueue(SteeringGroup& group, PortQueue& queue, PacketCounters& queue_counters);

    const PacketCounters& counters;
    PacketCounters collected_counts;
    PortSteering steering;
  };

  void deliver_exceptions(SteeringExceptions& exceptions, TimePoint current_time);

  const PortSteering::Options options_;
  PortQueue& queue_;
  PacketCounters& counters_;
  NextHopTable next_hops_;
  TimePoint path_refresh_time_;
  PortDatagramOutput link_output_;
  PortSteeringTable table_;
  PacketRouter* router_ = nullptr;  // That of the latest poll.
  PortSteering first_steering_;
  std::deque<FurtherQueue> further_queues_;

  std::mutex inbox_mutex_;
  SteeringExceptions inbox_;  // Guarded by inbox_mutex_.
  SteeringExceptions taken_inbox_;
};

}  // namespace ipsecgw
