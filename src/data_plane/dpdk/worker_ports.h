// What one worker's thread has of the ports.
#pragma once

#include "data_plane/dpdk/port_datagram_output.h"
#include "data_plane/dpdk/worker_receiver.h"

namespace ipsecgw {

// The sockets still reserve the worker's UDP ports, and receive what the kernel reassembles.
class WorkerPorts {
 public:
  // Every reference must outlive this object. next_hops has only routes through the internal port,
  // whose MTU is at least mtu.
  WorkerPorts(PortQueue& queue, NextHopTable next_hops, UdpSocket& link_socket,
              UdpSocket& ledger_socket, std::size_t mtu)
      : queue_(queue),
        next_hops_(std::move(next_hops)),
        link_output_(link_socket, next_hops_, queue, mtu),
        ledger_output_(ledger_socket, next_hops_, queue, mtu) {}

  [[nodiscard]] DatagramOutput& get_link_output() { return link_output_; }
  [[nodiscard]] DatagramOutput& get_ledger_output() { return ledger_output_; }

  // Call it once, before thread starts. The result lives as long as this object.
  WorkerReceiver& attach_thread(PacketThread& thread, WorkerReceiver::Options options,
                                DropCounters& drops) {
    queue_.attach_thread(thread);
    receiver_.emplace(std::move(options), queue_, drops);
    thread.set_poller(std::bind_front(&WorkerReceiver::poll_datagrams, &*receiver_));
    return *receiver_;
  }

  // Call it at the end of each iteration. Returns when to call it again.
  [[nodiscard]] TimePoint finish_iteration(TimePoint current_time) {
    const bool is_flushed = queue_.flush_frames();
    receiver_->release_datagrams();
    next_hops_.apply_updates(current_time);
    return is_flushed ? TimePoint::max() : current_time + PortQueue::flush_retry_interval;
  }

 private:
  PortQueue& queue_;
  NextHopTable next_hops_;
  PortDatagramOutput link_output_;
  PortDatagramOutput ledger_output_;
  std::optional<WorkerReceiver> receiver_;
};

}  // namespace ipsecgw
