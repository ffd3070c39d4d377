// What a steering thread leaves to the PacketRouter, which only the forwarder's thread may call.
#pragma once

#include "data_plane/dpdk/port_queue.h"
#include "data_plane/steering/packet_router.h"

namespace ipsecgw {

// The recipient of a frame. The PacketRouter's come first.
enum class FrameRecipient : std::uint8_t { ike, nat_t, vxlan, link, kernel };

// It owns the buffers of its datagrams. Not thread-safe.
class SteeringExceptions {
 public:
  static constexpr std::size_t recipient_count = static_cast<std::size_t>(FrameRecipient::kernel);
  // take_exceptions() keeps this many for each recipient, so a flood of IKE displaces no probe.
  static constexpr std::size_t max_datagram_count = 1024;

  [[nodiscard]] bool is_empty() const { return is_empty_; }

  // recipient is not FrameRecipient::kernel.
  void add_datagram(FrameRecipient recipient, const ReceivedDatagram& datagram,
                    FrameBuffer* buffer);
  // For the drop accounts of the packet's tunnel or network.
  void add_drop(const SteeringPacket& packet, SteeringVerdict verdict,
                std::uint64_t packet_count = 1);

  // Empties source. The datagrams that exceed max_datagram_count are dropped through queue.
  void take_exceptions(SteeringExceptions& source, PortQueue& queue);
  // Empties this object, and frees the buffers through queue. Unless is_edge_open, only link
  // segments reach router.
  void deliver_exceptions(PacketRouter& router, bool is_edge_open, PortQueue& queue,
                          TimePoint current_time);

 private:
  struct DatagramList {
    std::vector<ReceivedDatagram> datagrams;
    std::vector<Frame> frames;  // One for each datagram.
  };
  struct DropRun {
    SteeringPacket packet;
    SteeringVerdict verdict;
    std::uint64_t packet_count;
  };

  void clear_exceptions();

  std::array<DatagramList, recipient_count> lists_;
  std::vector<DropRun> drops_;
  bool is_empty_ = true;
};

}  // namespace ipsecgw
