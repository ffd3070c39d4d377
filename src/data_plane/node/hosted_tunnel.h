// What a worker holds for one tunnel, from its first acquire to its discard.
#pragma once

#include <absl/container/inlined_vector.h>

#include "data_plane/node/frontend_directory.h"
#include "data_plane/node/huge_page_pool.h"
#include "data_plane/node/installed_sa.h"
#include "data_plane/node/keepalive_sender.h"
#include "data_plane/node/packet_queue.h"
#include "data_plane/node/tenant_routes.h"
#include "data_plane/node/traffic_increment.h"
#include "data_plane/node/tunnel_mtu.h"
#include "data_plane/rate_control/tunnel_meters.h"
#include "data_plane/transfer/ownership.h"
#include "data_plane/transfer/source_drain.h"

namespace ipsecgw {

struct HostedTunnel {
  struct Child {
    Spi inbound_spi = 0;  // A copy, so that a lookup reads only the SA that it finds.
    HugePagePool::Pointer<InstalledSa> sa;
  };

  // Whether packets are encrypted and decrypted here.
  [[nodiscard]] bool is_forwarding() const {
    return ownership.get_phase() == OwnershipPhase::active && !drain.has_stopped();
  }
  [[nodiscard]] bool is_acquiring() const {
    return ownership.get_phase() == OwnershipPhase::collecting ||
           ownership.get_phase() == OwnershipPhase::registering;
  }

  // Each returns null if no SA matches.
  [[nodiscard]] InstalledSa* find_sa(SaId sa_id) const {
    for (const Child& child : children) {
      if (child.sa->get_id() == sa_id) return child.sa.get();
    }
    return nullptr;
  }
  [[nodiscard]] InstalledSa* find_inbound_sa(Spi spi) const {
    for (const Child& child : children) {
      if (child.inbound_spi == spi) return child.sa.get();
    }
    return nullptr;
  }
  [[nodiscard]] InstalledSa* find_outbound_sa(const IpPacketInfo& packet) const {
    for (const Child& child : children) {
      if (child.sa->can_send(packet)) return child.sa.get();
    }
    return nullptr;
  }

  [[nodiscard]] IpAddress get_peer_address() const {
    return children.empty() ? IpAddress() : children.front().sa->get_peer().address;
  }

  // The members up to drain are contiguous because every packet reads them.
  EgressSelector egress;
  absl::InlinedVector<Child, 2> children;  // Newest first.
  Vni vni = 0;
  MacAddress gateway_mac;
  bool has_sent = false;  // Since the last status scan.
  bool has_received = false;
  TunnelMtu mtu;
  ForwardedCount inbound_count;  // Since the last TunnelTable::collect_traffic().
  ForwardedCount outbound_count;
  TenantRoutes routes;
  Ownership ownership;
  SourceDrain drain;
  TunnelMeters meters;

  TunnelIndex index = 0;
  std::uint64_t uid = 0;
  Revision spec_revision = -1;
  std::uint64_t sa_set_version = 0;
  std::uint64_t registered_sa_set_version = 0;  // The latest whose SAs can all carry packets.
  std::vector<Spi> pending_inbound_spis;
  KeepaliveState keepalive;
  int silent_scan_count = 0;      // Since the last received packet.
  int unanswered_scan_count = 0;  // Since the first sent packet after that.
  bool has_route_priority = false;
  std::uint32_t dpd_delay_seconds = 0;
  std::uint64_t child_lifetime_bytes = 0;
  TunnelIcmpState icmp;
  // Reports of a moved peer since the last command of a controller.
  std::uint32_t unanswered_report_count = 0;
  TunnelDropCounts drop_counts;

  // For load reports.
  proto::EspCipher cipher = proto::ESP_CIPHER_UNSPECIFIED;  // Of the newest child SA.
  TrafficCount reported_inbound_count;
  TrafficCount reported_outbound_count;

  // Packets that wait for the activation, for the keys of a pending SPI or for sequence numbers.
  PacketQueue waiting_packets;
  TimePoint wait_start_time;

  // For release requests.
  bool is_steered = false;  // A front end is known to steer here at the epoch of the acquire.
  TimePoint request_time;
  Duration request_interval{};
};

}  // namespace ipsecgw
