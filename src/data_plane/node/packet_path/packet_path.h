// The packet path of one worker. It takes no lock, allocates nothing per packet, and knows neither
// data path. Most packets take the fast path (FastDecryption and FastEncryption), which makes
// passes over a vector of packets and works in their buffers. It leaves to these stages the packets
// that must wait, return, be fragmented or be rejected, and those of AES-CBC:
//
//                                          +-> DecryptionStage -> DeliveryStage -+
//   classify -> admit -> dispatch ---------+                                     +-> PacketOutput
//                         |    ^           +-> EncryptionStage ------------------+
//                         v    |
//                      TunnelQueues
//
// Classification finds the tunnel, the RateEnforcer admits the packet and later charges it, and the
// dispatch follows the tunnel's phase: a packet that arrives before the activation waits, and one
// that arrives after the release returns to a front end.
//
// In each direction the worker is one router hop: it decrements the hop limit, clamps the MSS, and
// fragments or rejects what exceeds the tunnel's MTU.
#pragma once

#include "data_plane/node/node_options.h"
#include "data_plane/node/packet_path/fast_decryption.h"
#include "data_plane/node/packet_path/fast_encryption.h"
#include "proto/host_packet.pb.h"

namespace ipsecgw {

class PacketPath {
 public:
  // Every reference must outlive this object.
  PacketPath(TunnelTable& tunnels, LedgerReplicator& ledger, PacketOutput& output,
             RateEnforcer& enforcer, WorkerCounters& counters, const NodeOptions& options)
      : tunnels_(tunnels),
        enforcer_(enforcer),
        uses_fast_path_(options.uses_fast_path),
        context_{ledger, output, enforcer, counters, PathMtuTable(options.underlay_mtu)} {}
  PacketPath(const PacketPath&) = delete;
  PacketPath& operator=(const PacketPath&) = delete;
  // Counts the packets that still wait as dropped.
  ~PacketPath();

  // Keeps no reference to packets or their bytes, but may take their buffers.
  void process_packets(std::span<Packet> packets, TimePoint current_time);
  // Returns the acquiring tunnels whose first packet has arrived since the last call.
  [[nodiscard]] std::vector<TunnelIndex> take_paused_tunnels() {
    return std::exchange(paused_tunnels_, {});
  }
  // Encrypts a packet from the tunnel's shard.
  void send_host_packet(const proto::HostPacket& packet, TimePoint current_time);
  // Returns the packets for shards whose marks have committed since the last call.
  [[nodiscard]] std::vector<proto::HostPacket> take_host_packets() {
    return std::exchange(host_packets_, {});
  }
  // reports is a list of PathMtuReport.
  void add_path_mtu_reports(ByteSpan reports) { context_.path_mtus.add_reports(reports); }

  // Encrypts what waited for sequence numbers or marks that have committed. Call it before any
  // further packet is processed, or that packet could overtake them.
  void handle_commit();
  // Sends all output but the plaintext whose marks have yet to commit.
  [[nodiscard]] PacketOutput::FlushResult flush_output();
  // A barrier with egress_switch_epoch has completed.
  void finish_egress_switch(TunnelIndex index);
  // Call it in each iteration, and by get_deadline(), which may be in the past.
  void run_timers(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const {
    return std::min(context_.queues.get_deadline(), egress_switches_.get_deadline());
  }

  // Processes the waiting packets of a tunnel again, after a change of its phase or SA set.
  void resume_packets(TunnelIndex index);
  [[nodiscard]] const TunnelQueues& get_queues() const { return context_.queues; }
  // Call it before erasing tunnel.
  void drop_waiting_packets(HostedTunnel& tunnel);
  // Writes a barrier with the tunnel's epoch behind every packet processed so far.
  void write_barrier(HostedTunnel& tunnel);

 private:
  struct ClassifiedPacket {
    Packet* packet;
    HostedTunnel* tunnel;
    bool starts_run;  // The previous packet has another tunnel or direction.
  };

  void run_fast_path(std::span<Packet> packets);
  void run_stages();
  void classify_packets();
  void admit_packet(HostedTunnel& tunnel, Packet& packet);
  void readmit_packets(TunnelIndex index, std::span<const Packet> packets);
  void send_generated_packet(HostedTunnel& tunnel, ByteSpan bytes, bool is_bgp);
  [[nodiscard]] PacketResult dispatch_packet(HostedTunnel& tunnel, Packet& packet);
  [[nodiscard]] PacketResult pause_packet(HostedTunnel& tunnel, const Packet& packet);
  [[nodiscard]] PacketResult return_late_packet(const HostedTunnel& tunnel, const Packet& packet);
  void finish_cbc_packets();
  void resume_unless_acquiring(TunnelIndex index);

  TunnelTable& tunnels_;
  RateEnforcer& enforcer_;
  const bool uses_fast_path_;
  StageContext context_;
  PacketAccounting accounting_{context_, enforcer_};
  EgressSwitches egress_switches_{context_.output};
  DeliveryStage delivery_{context_};
  EncryptionStage encryption_{context_, delivery_, egress_switches_};
  DecryptionStage decryption_{context_, delivery_};
  RecordCache records_{tunnels_, context_, egress_switches_};
  FastDecryption fast_decryption_{context_, records_, accounting_, decryption_, delivery_};
  FastEncryption fast_encryption_{context_, records_, accounting_, encryption_};
  std::vector<Packet*> exceptions_;  // The input of the stages.
  std::vector<ClassifiedPacket> batch_;
  std::vector<TunnelIndex> paused_tunnels_;
  std::vector<proto::HostPacket> host_packets_;
};

}  // namespace ipsecgw
