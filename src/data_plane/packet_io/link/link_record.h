// What front ends and node workers send each other.
#pragma once

#include "data_plane/packet_io/link/link_member_id.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Above a jumbo frame with its encapsulation.
inline constexpr std::size_t max_link_payload_size = 16'384;
// The largest payload that a front end steers. It leaves room for a worker to add ESP or VXLAN.
inline constexpr std::size_t max_steered_packet_size = max_link_payload_size - 256;

// Each comment names the fields of LinkRecord that the type carries. The numbers are on the wire.
enum class LinkRecordType : std::uint8_t {
  // From a front end to a worker. A worker that has released the tunnel may return either to a
  // front end with is_forwarded set, and that front end steers it again unless it would go back.
  esp_packet = 1,     // endpoint (the peer), network_uid, payload (from the SPI on), is_forwarded.
  tenant_packet = 2,  // tunnel_index, vni, network_uid, payload (one IP packet), is_forwarded.

  // From a worker to a front end: endpoint (the destination), payload (the whole UDP payload).
  peer_datagram = 3,  // Leaves by the NAT-T socket, or as raw ESP to raw_esp_port.
  vtep_datagram = 4,  // Leaves by the VXLAN socket.

  // tunnel_index, epoch.
  end_marker = 5,     // To the old worker: the front end now steers elsewhere, at epoch.
  echo_request = 6,   // To a front end.
  echo_response = 7,  // Its copy, sent once every earlier datagram of the link has left the edge.

  // In both directions, with no fields. A front end answers only while its edge is open, and a
  // worker only while it can deliver packets. The payload of a request is an OverloadFeedback,
  // and that of a front end's response is a list of PathMtuReport.
  probe_request = 8,
  probe_response = 9,

  // payload. A worker returns it unchanged. Only a worker whose probe_response has a payload, which
  // is a ProbeResponseKind, knows this type.
  loss_probe = 16,

  // From a worker to a front end, which steers it like a VTEP's datagram: tunnel_index (the tunnel
  // that it came from), network_uid, payload (a VXLAN payload).
  transit_datagram = 17,
  // To a worker that knows loss_probe: tunnel_index, network_uid, payload (see drop_report.h).
  drop_report = 18,
  // To the worker whose probe a device has answered: payload (the SPI, see mtu_probe_format.h).
  mtu_probe_reply = 19,

  // payload: a FailurePoll to a worker, or a FailureReport to a front end.
  failover_message = 32,
};

// How a worker receives steered datagrams.
enum class ProbeResponseKind : std::uint8_t { reads_socket = 1, reads_ring = 2 };

struct LinkRecord {
  LinkRecordType type = LinkRecordType::probe_request;
  bool is_forwarded = false;  // A worker never returns such a packet again.
  Endpoint endpoint;
  TunnelIndex tunnel_index = 0;
  Vni vni = 0;
  NetworkUid network_uid = 0;  // Of the network to which the sender attributes the payload.
  Epoch epoch = 0;
  // DSCP and ECN of the outer header of an esp_packet, peer_datagram or vtep_datagram.
  std::uint8_t ds_field = 0;
  // The front end cut this tenant_packet from a TCP aggregate, so its size is not its sender's.
  bool is_from_aggregate = false;
  bool is_transit = false;  // This tenant_packet came from another tunnel.
  // The outer IPv4 header of this peer_datagram or vtep_datagram has no DF.
  bool allows_fragmentation = false;
  bool uses_ike_port = false;  // This peer_datagram leaves by the IKE socket.

  bool operator==(const LinkRecord&) const = default;
};

struct ReceivedRecord : LinkRecord {
  LinkMemberId sender{};
  MutableByteSpan payload;  // The receiver may overwrite it, for example to decrypt in place.
};

// What a front end's steering program has sent. See direct/steered_header.h.
struct SteeredPacket {
  LinkMemberId sender{};
  bool is_esp = false;  // Otherwise it is VXLAN.
  TunnelIndex tunnel_index = 0;
  NetworkUid network_uid = 0;
  ByteSpan ip_packet;
  std::size_t segment_size = 0;  // As in ReceivedDatagram.
};

}  // namespace ipsecgw
