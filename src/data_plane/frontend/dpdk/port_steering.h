// The packet path of a front end on DPDK. See journal/dpdk-ports.md.
#pragma once

#include "data_plane/dpdk/frame_parser.h"
#include "data_plane/frontend/dpdk/port_steering_table.h"
#include "data_plane/frontend/dpdk/steering_exceptions.h"
#include "data_plane/frontend/frontend_config.h"

namespace ipsecgw {

// Does what the steering program does on the direct path: it wraps each packet of a tunnel in place
// for its worker. The PacketRouter gets the other datagrams for the front end's endpoints, and the
// kernel all other frames. One thread uses it, for one queue of each port.
class PortSteering {
 public:
  // Whether a port takes the packets of each side.
  using PortSides = std::vector<PerEdgeSide<bool>>;

  struct Options {
    EdgeConfig edge;
    Endpoint link_endpoint;
    PortSides port_sides;
    std::function<TimePoint()> read_time;
  };
  // It empties exceptions.
  using ExceptionHandler =
      std::function<void(SteeringExceptions& exceptions, TimePoint current_time)>;

  static constexpr std::size_t batch_size = 128;
  static constexpr std::size_t max_batch_count = 32;  // For each port and poll.
  // After working this long without emptying its rings, it drops excess packets until they are
  // empty. Otherwise the rings would overflow, at the cost of all tenants.
  static constexpr Duration max_backlog_time = 8ms;
  // It still passes this many of each tunnel, so that a burst costs light tunnels nothing.
  static constexpr std::uint16_t backlog_excess_allowance = 256;
  // A longer round of the ports counts as this, because the thread may have had no core.
  static constexpr Duration max_round_time = 500us;

  // Every reference must outlive this object. The thread of the first queue is the one that changes
  // table.
  PortSteering(const Options& options, PortSteeringTable& table, PortQueue& queue,
               PacketCounters& counters, ExceptionHandler handle_exceptions);

  // As a PacketThread::Poller.
  PacketThread::InputState poll_frames(TimePoint current_time, bool is_stale);
  // Call it at the end of each iteration. Returns when to call it again.
  [[nodiscard]] TimePoint finish_iteration(TimePoint current_time);
  // Returns whether it has steered or dropped a packet since the last call. Thread-safe.
  [[nodiscard]] bool take_traffic_flag() { return has_traffic_.exchange(false); }

 private:
  using Recipient = FrameRecipient;
  using enum FrameRecipient;

  struct Candidate {
    PlainPacket plain;
    FrameBuffer* buffer = nullptr;
    // Of the VNI that a tenant's packet has if its VXLAN header is valid, or null.
    const PortSteeringTable::Network* network = nullptr;
    SteeringPacket packet{};
    SteeringVerdict verdict = verdict_accepted;
  };

  // Takes a batch from each port, and returns the size of the largest.
  std::size_t run_round(TimePoint current_time, bool is_stale);
  bool flush_frames();
  void handle_batch(std::size_t port, std::span<const Frame> frames, TimePoint current_time);
  [[nodiscard]] Recipient find_recipient(const PlainPacket& packet, PerEdgeSide<bool> sides) const;
  // Returns whether it has written output. Otherwise the frame is dropped or left to the router.
  bool steer_packet(Candidate& candidate, TimePoint current_time, Frame& output);
  // Charges the packet to its tunnel's commitment, or else to its tenant's.
  [[nodiscard]] bool charge_commitment(const SteeringPacket& packet, std::int64_t time);
  [[nodiscard]] bool take_backlog_allowance(TunnelIndex tunnel_index);
  void drop_packet(const Candidate& candidate, SteeringVerdict verdict);
  void defer_datagram(Recipient recipient, const PlainPacket& packet, FrameBuffer* buffer);

  const std::function<TimePoint()> read_time_;
  const EdgeConfig edge_;
  const Endpoint link_endpoint_;
  const PortSides port_sides_;
  PortSteeringTable& table_;
  PortQueue& queue_;
  PacketCounters& counters_;
  const ExceptionHandler handle_exceptions_;
  std::atomic<bool>* unsent_flag_;  // Null for the first queue, which end markers follow.
  std::vector<PortSteeringTable::CounterRange> counter_ranges_;  // By worker slot.
  std::atomic<bool> has_traffic_ = false;
  Duration backlog_time_{};
  // A relayed packet has no excess flag, so beyond this rate only commitments pass.
  RateLimiter relay_limiter_{10us, /*burst_size=*/4096};

  // Of one batch.
  std::array<Candidate, batch_size> candidates_;
  std::array<Frame, batch_size> output_frames_;
  SteeringExceptions exceptions_;
  std::vector<Frame> dropped_frames_;
};

}  // namespace ipsecgw
