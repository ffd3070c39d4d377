#pragma once

#include "data_plane/packet_io/link/link_member_id.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"
#include "shared/common/time.h"
#include "shared/packet/frame_port.h"

namespace ipsecgw {

// The largest ESP or tenant packet that a worker processes. It is above a jumbo frame.
inline constexpr std::size_t max_worker_packet_size = 16'128;

inline constexpr std::size_t max_packet_prefetch_size = 1500;

// A packet that has reached a worker, by either data path.
struct Packet {
  // From the SPI on if is_esp. Otherwise a tenant's IP packet with complete checksums.
  ByteSpan bytes;
  // As in ReceivedDatagram. If set, bytes are writable. Only the fast path uses it.
  FrameBuffer** buffer_handle = nullptr;
  FrontendId ingress{};
  TimePoint arrival_time;        // Set by the PacketPath.
  TunnelIndex tunnel_index = 0;  // For ESP, the classification takes it from the SPI.
  Vni vni = 0;                   // Of a tenant packet.
  NetworkUid network_uid = 0;    // According to its ingress.
  Endpoint source;               // The peer, or a steered tenant packet's VTEP.
  bool is_esp = false;
  bool is_steered = false;         // It has passed no thread of its ingress.
  bool is_from_aggregate = false;  // Cut from a TCP aggregate, so it may be cut again.
  bool is_transit = false;         // Another tunnel has sent it, and no VTEP.
  bool is_forwarded = false;       // The tunnel's previous worker has returned it.
  bool is_expedited = false;       // Set by its admission, and for ESP corrected by its decryption.
  bool is_generated = false;       // The gateway's own, so no front end has sent it.
  bool is_bgp = false;             // The gateway's own segment, which is not the tenant's traffic.
  std::uint8_t outer_ds_field = 0;  // Of ESP. A tenant packet has its ECN merged.
};

}  // namespace ipsecgw
