// The EdgeOutput of a worker on the direct path (journal/direct-egress.md).
#pragma once

#include "data_plane/packet_io/direct/interface_sender.h"
#include "data_plane/packet_io/direct/routed_output.h"

namespace ipsecgw {

// Sends through packet sockets and AF_XDP.
class EthernetOutput final : public RoutedOutput {
 public:
  // Needs CAP_NET_RAW and CAP_NET_ADMIN. Another thread calls request_flush when flush_datagrams()
  // may be able to send datagrams that wait for a next hop. drops must outlive the result.
  [[nodiscard]] static Expected<std::unique_ptr<EthernetOutput>> open(
      bool allows_xdp, std::function<void()> request_flush, DropCounters& drops);

  EthernetOutput(bool allows_xdp, NextHopTable next_hops, DropCounters& drops)
      : RoutedOutput(std::move(next_hops), drops), allows_xdp_(allows_xdp) {}

 private:
  // Selects the mechanism of each interface.
  void start_flush(TimePoint current_time) override;
  bool queue_run(const DatagramRun& run, int interface_index, const EthernetLink& link,
                 std::uint32_t& packet_id) override;
  void discard_queued_frames(DropReason reason) override;
  bool flush_frames() override;
  InterfaceSender* find_sender(int interface_index);

  const bool allows_xdp_;
  std::ptrdiff_t xdp_advantage_ = 0;        // Over recent batches.
  std::map<int, InterfaceSender> senders_;  // By interface index.
};

}  // namespace ipsecgw
