// The packet path of one worker. It takes no lock and allocates nothing per packet.
//
//   inbound:   SPI -> replay check -> decrypt into the delivery queue -> replay check -> raise the
//              mark -> selectors -> route -> (the mark commits) -> link to the egress front end
//   outbound:  VNI -> selectors -> number below the committed limit -> encrypt into the link
//
// The RateEnforcer admits each packet first. A packet that cannot be processed yet waits in its
// tunnel, and one that arrives after the tunnel's release returns to a front end.
//
// In each direction the worker is one router hop: it decrements the hop limit, clamps the MSS, and
// fragments or rejects what exceeds the tunnel's MTU.
//
// AES-CBC and its HMAC are fast only on several packets at once, so that work is queued and runs
// before each public method returns.
#pragma once

#include <absl/container/btree_map.h>

#include "data_plane/node/delivery_queue.h"
#include "data_plane/node/path_mtu_table.h"
#include "data_plane/node/tunnel_table.h"
#include "data_plane/node/wait_queue.h"
#include "data_plane/node/worker_counters.h"
#include "data_plane/rate_control/rate_enforcer.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// No acquire has this epoch.
inline constexpr Epoch egress_switch_epoch = 0;

// The limits on waiting packets. While a tunnel holds what its commitment explains, only the first
// applies, which is for the whole worker.
inline constexpr std::size_t max_committed_buffer_size = std::size_t{512} << 20U;
inline constexpr std::size_t max_tunnel_buffer_size = std::size_t{16} << 20U;
inline constexpr std::size_t max_worker_buffer_size = std::size_t{64} << 20U;

class PacketPath {
 public:
  // Every argument must outlive this object.
  PacketPath(TunnelTable& tunnels, LedgerReplicator& ledger, LinkPort& link, RateEnforcer& enforcer,
             WorkerCounters& counters)
      : tunnels_(tunnels), ledger_(ledger), link_(link), enforcer_(enforcer), counters_(counters) {}
  PacketPath(const PacketPath&) = delete;
  PacketPath& operator=(const PacketPath&) = delete;
  // Counts the packets that still wait as dropped.
  ~PacketPath();

  // Processes the ESP and tenant packets among records, and the path MTU reports in probe
  // responses. Skips the other types.
  void process_packets(std::span<const ReceivedRecord> records, TimePoint current_time);
  // Returns the acquiring tunnels whose first packet has arrived since the last call.
  [[nodiscard]] std::vector<TunnelIndex> take_paused_tunnels() {
    return std::exchange(paused_tunnels_, {});
  }

  // When a tunnel's egress changes, its outbound packets wait until the previous front end has
  // echoed a request with egress_switch_epoch. Otherwise they could overtake those that it still
  // holds.
  void finish_egress_switch(TunnelIndex index);
  // Finishes the switches whose echo is overdue, and returns when to call it again.
  [[nodiscard]] TimePoint expire_egress_switches(TimePoint current_time);

  // Sends what waited for the rounds that have committed. Call it before any further packet is
  // processed, or that packet could overtake them.
  void handle_commit();

  // Processes the waiting packets of tunnel again, after a change of its phase or SA set. All
  // but the first slice become its backlog, which later packets join.
  void resume_packets(HostedTunnel& tunnel);
  // Call it in each iteration, and by get_backlog_deadline(), which may be in the past.
  void drain_backlogs(TimePoint current_time);
  [[nodiscard]] TimePoint get_backlog_deadline() const;
  [[nodiscard]] bool has_backlog(const HostedTunnel& tunnel) const {
    return !backlogs_.empty() && backlogs_.contains(tunnel.index);
  }
  // Call it before erasing tunnel.
  void drop_waiting_packets(HostedTunnel& tunnel);
  // Sends an echo request to the egress front end, behind every packet processed so far.
  void send_echo_request(HostedTunnel& tunnel);

 private:
  // Starts the switch if one is due.
  [[nodiscard]] bool is_switching_egress(HostedTunnel& tunnel);

  // The size of the inner packet, or 0 if its decryption is deferred.
  using Result = Expected<std::size_t, DropReason>;

  struct ClassifiedPacket {
    const ReceivedRecord* record;
    HostedTunnel* tunnel;
  };

  // Processing a large one at once would stall the other tunnels and overflow the receive buffers
  // of this worker and of the front end. See journal/node-transfer.md.
  struct Backlog {
    PacketQueue packets;
    std::size_t max_byte_count = 0;  // At the end of an iteration. It falls by one slice per token.
    RateLimiter slice_limiter{1ms, /*burst_size=*/32};  // 8 MiB, and then 2 Gbit/s.
  };

  // An admitted inbound CBC packet that waits for its ICV.
  struct UnverifiedPacket {
    ReceivedRecord record;
    HostedTunnel* tunnel = nullptr;
    LinkMemberId egress{};
    esp::ExpectedIcv icv;
  };
  // Twice the lanes of AVX-512. A tunnel can exceed its budgets by this many packets, because they
  // are charged after their verification.
  static constexpr std::size_t max_unverified_count = 32;

  void classify_packet(const ReceivedRecord& record);
  void process_packet(HostedTunnel& tunnel, const ReceivedRecord& record);
  void count_drop(HostedTunnel& tunnel, DropReason reason, std::size_t packet_count = 1);
  void charge_result(HostedTunnel& tunnel, const ReceivedRecord& record,
                     proto::TrafficClass traffic_class, const Result& result);
  // Runs cbc_jobs_ and finishes the unverified packets.
  void finish_cbc_packets(bool charges_tunnels);
  [[nodiscard]] Result dispatch_packet(HostedTunnel& tunnel, const ReceivedRecord& record);
  [[nodiscard]] Result decrypt_packet(HostedTunnel& tunnel, const ReceivedRecord& record,
                                      LinkMemberId egress, const esp::ExpectedIcv* icv = nullptr);
  [[nodiscard]] Result encrypt_packet(HostedTunnel& tunnel, const ReceivedRecord& record,
                                      LinkMemberId egress);
  // datagram is the reserved space of the delivery queue, with an IP packet after its VXLAN
  // headers.
  [[nodiscard]] Expected<void, DropReason> commit_delivery(const HostedTunnel& tunnel,
                                                           MutableByteSpan datagram,
                                                           const IpAddress& destination,
                                                           LinkMemberId egress);
  [[nodiscard]] Result buffer_packet(HostedTunnel& tunnel, const ReceivedRecord& record);
  [[nodiscard]] Result forward_late_packet(const HostedTunnel& tunnel,
                                           const ReceivedRecord& record);
  [[nodiscard]] Result enqueue_packet(const HostedTunnel& tunnel, PacketQueue& queue,
                                      const ReceivedRecord& record);
  [[nodiscard]] PacketBuffer dequeue_slice(PacketQueue& queue);
  void process_slice(HostedTunnel& tunnel, PacketQueue& queue);

  // Each returns nullopt if the packet is to be forwarded whole, and otherwise disposes of it.
  [[nodiscard]] std::optional<Result> enforce_outbound_limits(HostedTunnel& tunnel,
                                                              const InstalledSa& sa,
                                                              const ReceivedRecord& record,
                                                              const IpPacketInfo& info,
                                                              LinkMemberId egress);
  [[nodiscard]] std::optional<Result> enforce_inbound_limits(HostedTunnel& tunnel,
                                                             const esp::InnerPacket& packet,
                                                             LinkMemberId egress);
  // Returns false if cause permits no ICMP error, or if no SA carries it.
  bool send_error_to_peer(HostedTunnel& tunnel, const IcmpError& error,
                          const esp::InnerPacket& cause, LinkMemberId egress);
  void encrypt_generated_packet(HostedTunnel& tunnel, MutableByteSpan packet, LinkMemberId egress);
  void deliver_copy(HostedTunnel& tunnel, ByteSpan packet, const IpAddress& destination,
                    LinkMemberId egress);

  TunnelTable& tunnels_;
  LedgerReplicator& ledger_;
  LinkPort& link_;
  RateEnforcer& enforcer_;
  WorkerCounters& counters_;

  std::vector<ClassifiedPacket> batch_;
  DeliveryQueue delivery_queue_;
  WaitQueue<LedgerRound> reservation_waiters_;
  std::vector<TunnelIndex> paused_tunnels_;
  absl::btree_set<TunnelIndex> switching_tunnels_;
  TimePoint switch_deadline_ = TimePoint::max();
  absl::btree_map<TunnelIndex, Backlog> backlogs_;
  std::size_t waiting_byte_count_ = 0;  // This and the next include backlogs_.
  std::size_t waiting_packet_count_ = 0;
  TimePoint current_time_;  // Of the latest batch.
  PathMtuTable path_mtus_;
  PacketBuffer spare_buffer_;  // Empty. Its memory holds the fragments of one oversized packet.
  esp::JobBatch cbc_jobs_;
  std::size_t unverified_count_ = 0;
  std::array<UnverifiedPacket, max_unverified_count> unverified_packets_;
};

}  // namespace ipsecgw
