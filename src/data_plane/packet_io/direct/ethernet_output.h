// The EdgeOutput of a worker on the direct path (journal/direct-egress.md).
#pragma once

#include <deque>

#include "data_plane/packet_io/direct/frame_writer.h"
#include "data_plane/packet_io/direct/interface_sender.h"
#include "data_plane/packet_io/direct/next_hop_table.h"

namespace ipsecgw {

// Sends through the Ethernet interfaces that the kernel's routes select. A datagram above the MTU
// of its interface, route or path leaves in fragments, whatever allows_fragmentation says.
// VXLAN is the exception: only its interface limits it, and a larger datagram is dropped.
class EthernetOutput final : public EdgeOutput {
 public:
  // A datagram waits this long for its next hop to be resolved, which allows one lost ARP request.
  static constexpr Duration resolution_timeout = 1200ms;
  // The limit for all waiting datagrams. The next hop that has waited longest loses its own.
  static constexpr std::size_t max_unresolved_size = 32 << 20;

  // Needs CAP_NET_RAW and CAP_NET_ADMIN. Another thread calls request_flush when flush_datagrams()
  // may be able to send datagrams that wait for a next hop. drops must outlive the result.
  [[nodiscard]] static Expected<std::unique_ptr<EthernetOutput>> open(
      bool allows_xdp, std::function<void()> request_flush, DropCounters& drops);

  EthernetOutput(bool allows_xdp, NextHopTable next_hops, DropCounters& drops)
      : allows_xdp_(allows_xdp), next_hops_(std::move(next_hops)), drops_(drops) {}

  MutableByteSpan reserve_datagram(const EdgeHeader& header, std::size_t payload_size) override;
  void queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                      bool has_headroom) override;
  bool flush_datagrams() override;
  // The first packets of a fast tunnel could overflow while the kernel is slow to resolve a router.
  void set_pinned_destinations(std::vector<IpAddress> destinations) {
    next_hops_.set_pinned_destinations(std::move(destinations));
  }

  // A flush that comes stall_timeout after the previous one drops its datagrams.
  void discard_output_after_stall(Duration stall_timeout) {
    stall_timeout_ = stall_timeout;
    flush_time_ = Clock::now();
  }

  bool is_operational() const override { return is_operational_; }
  // Thread-safe. It affects only is_operational().
  void set_operational(bool is_operational) { is_operational_ = is_operational; }

 private:
  struct UnresolvedRun {
    DatagramRun run;
    Bytes storage;  // Of the headroom and payloads of run.
    TimePoint expiry_time;

    [[nodiscard]] std::size_t get_memory_size() const { return sizeof(*this) + storage.size(); }
  };

  void select_mechanisms(TimePoint current_time);
  void prefetch_new_route(const EdgeHeader& header);
  // Queues or drops run, or else returns its unresolved next hop.
  const CachedNeighbor* route_run(const DatagramRun& run);
  InterfaceSender* find_sender(int interface_index);
  void hold_run(const NeighborKey& neighbor, const DatagramRun& run, TimePoint expiry_time);
  void retry_unresolved_runs(TimePoint current_time);

  const bool allows_xdp_;
  std::ptrdiff_t xdp_advantage_ = 0;  // Over recent batches.
  NextHopTable next_hops_;
  DropCounters& drops_;
  std::atomic<bool> is_operational_ = true;
  FrameWriter writer_;
  std::map<int, InterfaceSender> senders_;                            // By interface index.
  std::map<NeighborKey, std::deque<UnresolvedRun>> unresolved_runs_;  // No value is empty.
  std::size_t unresolved_size_ = 0;
  TimePoint retry_time_;
  Duration stall_timeout_ = Duration::max();
  TimePoint flush_time_;
  std::vector<Bytes> resolved_storage_;  // What frames refer to until the flush ends.
};

}  // namespace ipsecgw
