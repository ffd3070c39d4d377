#pragma once

#include "data_plane/edge_probes/edge_prober.h"
#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/steering/congestion_notifier.h"
#include "data_plane/steering/device_prober.h"
#include "data_plane/steering/drop_accounts.h"
#include "data_plane/steering/ike_queue.h"
#include "data_plane/steering/node_links.h"
#include "data_plane/steering/path_mtu_log.h"
#include "data_plane/steering/service_queue.h"
#include "data_plane/steering/soft_policers.h"
#include "data_plane/steering/vtep_prober.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/neighbor_discovery.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

// Written by the packet thread. Each counts datagrams.
struct PacketCounters {
  Counter received_from_peers;
  Counter received_from_tenants;
  Counter received_bytes;  // Without those that the kernel has dropped.
  // The part of those received that the kernel has sent to workers.
  Counter steered_from_peers;
  Counter steered_from_tenants;
  Counter sent_to_peers;
  Counter sent_to_tenants;
  DropCounters drops;
};

// Where datagrams leave for peers and tenant networks.
struct EdgeOutputs {
  DatagramOutput& ike;
  DatagramOutput& nat_t;
  DatagramOutput& vxlan;
  DatagramOutput* raw_esp = nullptr;  // Null unless the front end accepts raw ESP.
};

// The per-packet work of a front end. Records for nodes wait in the LinkPort for its next flush,
// and datagrams for the edge leave before the method returns. Forwarding allocates no memory.
class PacketRouter {
 public:
  // Every reference must outlive this object.
  PacketRouter(const SteeringTable& table, LinkPort& port, NodeLinks& node_links,
               IkeQueue& ike_queue, EdgeInput& edge_input, BusyTimeReader read_busy_time,
               std::size_t underlay_mtu, PacketCounters& counters);

  // Until this call, only handle_link_segments() and send_ike_datagram() may be called.
  void open_edge(const EdgeOutputs& outputs) { edge_.emplace(outputs); }
  void close_edge() { edge_.reset(); }
  // It then ignores the nodes' probes, so that they select another egress, but still forwards every
  // packet.
  void set_egress_declined(bool is_declined) { is_egress_declined_ = is_declined; }

  void handle_ike_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  // Takes raw ESP too.
  void handle_nat_t_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  void handle_vxlan_datagrams(std::span<const ReceivedDatagram> datagrams);
  // Each payload starts at the ICMP or ICMPv6 header.
  void handle_icmp_messages(std::span<const ReceivedDatagram> messages, TimePoint current_time);
  void handle_link_segments(std::span<const ReceivedDatagram> datagrams);

  void send_ike_datagram(const proto::IkeDatagram& message);
  void send_edge_probe(const EdgeProbe& probe);
  // Routes a packet from a network's service address to one of its service peers.
  void send_service_packet(const proto::HostPacket& message);
  [[nodiscard]] std::vector<proto::HostPacket> take_service_packets() {
    return service_queue_.take_packets();
  }

  // Returns nullopt for a request that only starts probes.
  [[nodiscard]] std::optional<proto::PathCheckResponse> check_path(
      const proto::PathCheckRequest& request);
  // Erases what path checks would show of the network, because its VNI may pass to another tenant.
  void remove_network(Vni vni);
  [[nodiscard]] DropAccounts& get_drop_accounts() { return drop_accounts_; }

  void finish_iteration(TimePoint current_time);

 private:
  using Verdict = Expected<void, DropReason>;

  template <typename Handler>
  void handle_edge_batch(std::span<const ReceivedDatagram> datagrams, Handler handle_datagram);
  Verdict handle_nat_t_datagram(const ReceivedDatagram& datagram, TimePoint current_time);
  Verdict handle_vxlan_datagram(const ReceivedDatagram& datagram);
  Verdict handle_link_record(const ReceivedRecord& record);
  // message starts at the IKE header. Returns whether it is such a reply.
  bool handle_mtu_probe_reply(ByteSpan message, TimePoint current_time);

  Verdict queue_edge_datagram(const ReceivedRecord& record);
  Verdict steer_esp_packet(ReceivedRecord record);
  Verdict steer_tenant_packet(SteeringPacket& packet, MutableByteSpan bytes, std::uint8_t ds_field);
  Verdict steer_transit_datagram(const ReceivedRecord& record);
  Verdict route_service_packet(const proto::HostPacket& message);
  Verdict queue_service_packet(const SteeringPacket& packet, ByteSpan bytes);
  Verdict steer_record(SteeringPacket& packet, const ReceivedRecord& record);
  // Charges a drop to the tunnel or network of packet.
  Verdict check_verdict(const SteeringPacket& packet, SteeringVerdict verdict);
  // Returns the live worker of the packet's tunnel, unless it has asked to be spared this packet.
  [[nodiscard]] Expected<LinkMemberId, DropReason> admit_packet(SteeringPacket& packet);

  // Returns nullopt unless datagram, which is from a VTEP of its network, is a request.
  std::optional<Verdict> answer_neighbor_request(const ReceivedDatagram& datagram);

  const SteeringTable& table_;
  LinkPort& port_;
  NodeLinks& node_links_;
  IkeQueue& ike_queue_;
  EdgeInput& edge_input_;
  PacketCounters& counters_;
  SoftPolicers policers_;
  CongestionNotifier congestion_;
  PathMtuLog path_mtus_;
  DropAccounts drop_accounts_{table_, port_, node_links_};
  ServiceQueue service_queue_;
  VtepProber vtep_prober_;
  DeviceProber device_prober_;
  // Anyone can forge such replies, and no tunnel's policer counts them.
  RateLimiter mtu_probe_reply_limiter_{20us, /*burst_size=*/4096};
  std::optional<EdgeOutputs> edge_;
  bool is_egress_declined_ = false;
  // They alias the records of one handle_link_segments() call.
  std::vector<OutgoingDatagram> peer_datagrams_;
  std::vector<OutgoingDatagram> raw_esp_packets_;
  std::vector<OutgoingDatagram> vtep_datagrams_;
};

}  // namespace ipsecgw
