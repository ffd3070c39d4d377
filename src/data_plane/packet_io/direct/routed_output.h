// What the EdgeOutputs that write their own Ethernet frames share.
#pragma once

#include <deque>

#include "data_plane/packet_io/direct/frame_writer.h"
#include "data_plane/packet_io/direct/next_hop_table.h"
#include "shared/packet/frame_port.h"

namespace ipsecgw {

// Sends through the Ethernet interfaces that the kernel's routes select. A datagram above the MTU
// of its interface, route or path leaves in fragments, whatever allows_fragmentation says.
// VXLAN is the exception: only its interface limits it, and a larger datagram is dropped.
class RoutedOutput : public EdgeOutput {
 public:
  // A datagram waits this long for its next hop to be resolved, which allows one lost ARP request.
  static constexpr Duration resolution_timeout = 1200ms;
  // The limit for all waiting datagrams. The next hop that has waited longest loses its own.
  static constexpr std::size_t max_unresolved_size = 32 << 20;

  MutableByteSpan reserve_datagram(const EdgeHeader& header, std::size_t payload_size) final;
  void queue_datagram(const EdgeHeader& header, MutableByteSpan payload, bool has_headroom) final;
  bool flush_datagrams() final;
  // The first packets of a fast tunnel could overflow while the kernel is slow to resolve a router.
  void set_pinned_destinations(std::vector<IpAddress> destinations) {
    next_hops_.set_pinned_destinations(std::move(destinations));
  }

  // A flush that comes stall_timeout after the previous one drops its datagrams.
  void discard_output_after_stall(Duration stall_timeout) {
    stall_timeout_ = stall_timeout;
    flush_time_ = Clock::now();
  }

  bool is_operational() const final { return is_operational_; }
  // Thread-safe. It affects only is_operational().
  void set_operational(bool is_operational) { is_operational_ = is_operational; }

 protected:
  // drops must outlive this object.
  RoutedOutput(NextHopTable next_hops, DropCounters& drops)
      : drops_(drops), next_hops_(std::move(next_hops)) {}

  // Passes the datagrams that were queued since the last call to queue_run(), or holds them.
  void route_queued_runs();
  // As FramePort::find_route() and get_route_version(). The interface index is the kernel's.
  [[nodiscard]] std::optional<FrameRoute> find_frame_route(const IpAddress& source,
                                                           const IpAddress& destination);
  [[nodiscard]] std::uint32_t get_frame_route_version() const { return route_version_; }

  virtual void start_flush(TimePoint /*current_time*/) {}
  // Queues the frames that writer_ writes for run. Returns false if the interface is unusable.
  virtual bool queue_run(const DatagramRun& run, int interface_index, const EthernetLink& link,
                         std::uint32_t& packet_id) = 0;
  virtual void discard_queued_frames(DropReason reason) = 0;
  // Returns false if a busy interface has left some frames queued.
  virtual bool flush_frames() = 0;

  DropCounters& drops_;
  FrameWriter writer_;

 private:
  struct UnresolvedRun {
    DatagramRun run;
    Bytes storage;  // Of the headroom and payloads of run.
    TimePoint expiry_time;

    [[nodiscard]] std::size_t get_memory_size() const { return sizeof(*this) + storage.size(); }
  };

  void prefetch_new_route(const EdgeHeader& header);
  // Queues or drops run, or else returns its unresolved next hop.
  const CachedNeighbor* route_run(const DatagramRun& run);
  void hold_run(const NeighborKey& neighbor, const DatagramRun& run, TimePoint expiry_time);
  void retry_unresolved_runs(TimePoint current_time);

  NextHopTable next_hops_;
  std::atomic<bool> is_operational_ = true;
  std::map<NeighborKey, std::deque<UnresolvedRun>> unresolved_runs_;  // No value is empty.
  std::size_t unresolved_size_ = 0;
  TimePoint retry_time_;
  Duration stall_timeout_ = Duration::max();
  TimePoint flush_time_;
  std::vector<Bytes> resolved_storage_;  // What frames refer to until the flush ends.
  std::uint32_t route_version_ = 1;
  TimePoint route_version_expiry_time_;
};

}  // namespace ipsecgw
