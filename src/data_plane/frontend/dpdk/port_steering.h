// The packet path of a front end on DPDK. See journal/dpdk-ports.md.
#pragma once

#include "data_plane/dpdk/frame_parser.h"
#include "data_plane/frontend/dpdk/port_steering_table.h"
#include "data_plane/frontend/frontend_config.h"
#include "data_plane/steering/packet_router.h"

namespace ipsecgw {

// Does what the steering program does on the direct path: it wraps each packet of a tunnel in place
// for its worker. The PacketRouter gets the other datagrams for the front end's endpoints, and the
// kernel all other frames. Not thread-safe.
class PortSteering {
 public:
  // Whether a port takes the packets of each side.
  using PortSides = std::vector<PerEdgeSide<bool>>;

  static constexpr std::size_t batch_size = 64;
  static constexpr std::size_t max_batch_count = 32;  // For each port and poll.
  // After working this long without emptying its rings, it drops excess packets until they are
  // empty. Otherwise the rings would overflow, at the cost of all tenants.
  static constexpr Duration max_backlog_time = 4ms;
  // It still passes this many of each tunnel, so that a burst costs light tunnels nothing.
  static constexpr std::uint16_t backlog_excess_allowance = 256;
  // A longer round of the ports counts as this, because the thread may have had no core.
  static constexpr Duration max_round_time = 500us;

  // Every reference must outlive this object. next_hops has only routes through the internal port.
  PortSteering(const FrontendConfig& config, PortSides port_sides, LinkMemberId frontend,
               UdpSocket& link_socket, NextHopTable next_hops, PortQueue& queue,
               PacketCounters& counters, std::function<TimePoint()> read_time = Clock::now);

  [[nodiscard]] SteeringMirror& get_mirror() { return table_; }
  // End markers must leave through it, behind the steered packets.
  [[nodiscard]] DatagramOutput& get_link_output() { return link_output_; }

  // While the edge is closed, the kernel gets its packets, for other front ends' sockets.
  void set_edge_open(bool is_open) { is_edge_open_ = is_open; }
  // As a PacketThread::Poller.
  PacketThread::InputState poll_frames(PacketRouter& router, TimePoint current_time, bool is_stale);
  // Call it at the end of each iteration. Returns when to call it again.
  [[nodiscard]] TimePoint finish_iteration(TimePoint current_time);
  // Returns whether it has steered or dropped a packet since the last call.
  [[nodiscard]] bool take_traffic_flag() { return std::exchange(has_traffic_, false); }

 private:
  // The recipient of a frame. The PacketRouter's come first.
  enum Recipient : std::uint8_t { ike, nat_t, vxlan, link, kernel };

  struct Candidate {
    PlainPacket plain;
    FrameBuffer* buffer = nullptr;
    SteeringPacket packet{};
    SteeringVerdict verdict = verdict_accepted;
  };

  void handle_batch(std::size_t port, std::span<const Frame> frames, PacketRouter& router,
                    TimePoint current_time);
  [[nodiscard]] Recipient find_recipient(const PlainPacket& packet, PerEdgeSide<bool> sides) const;
  // Returns whether it has written output. Otherwise the frame is dropped or left to the router.
  bool steer_packet(Candidate& candidate, PacketRouter& router, TimePoint current_time,
                    Frame& output);
  // Charges the packet to its tunnel's commitment, or else to its tenant's.
  [[nodiscard]] bool charge_commitment(const SteeringPacket& packet, std::int64_t time);
  [[nodiscard]] bool take_backlog_allowance(TunnelIndex tunnel_index);
  void drop_packet(const Candidate& candidate, SteeringVerdict verdict, PacketRouter& router);
  void defer_datagram(Recipient recipient, const PlainPacket& packet, FrameBuffer* buffer);
  void deliver_datagrams(PacketRouter& router, TimePoint current_time);

  const std::function<TimePoint()> read_time_;
  const EdgeConfig edge_;
  const Endpoint link_endpoint_;
  const PortSides port_sides_;
  PortQueue& queue_;
  PacketCounters& counters_;
  NextHopTable next_hops_;
  TimePoint path_refresh_time_;
  PortDatagramOutput link_output_;
  PortSteeringTable table_;
  bool is_edge_open_ = false;
  bool has_traffic_ = false;
  Duration backlog_time_{};
  std::uint8_t backlog_number_ = 0;
  // A relayed packet has no excess flag, so beyond this rate only commitments pass.
  RateLimiter relay_limiter_{10us, /*burst_size=*/4096};

  // Of one batch.
  std::array<Candidate, batch_size> candidates_;
  std::array<Frame, batch_size> output_frames_;
  std::array<std::vector<ReceivedDatagram>, kernel> datagrams_;  // By Recipient.
  std::vector<Frame> finished_frames_;
};

}  // namespace ipsecgw
