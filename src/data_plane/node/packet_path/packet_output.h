// Where a worker's packets leave. adapters/ has one implementation for each data path.
#pragma once

#include <vector>

#include "data_plane/node/packet_path/packet.h"
#include "shared/packet/drop_reason.h"
#include "shared/packet/frame_template.h"

namespace ipsecgw {

// Where peers and VTEPs reach a group of front ends.
struct GroupEndpoints {
  Endpoint ike;
  Endpoint nat_t;
  Endpoint vxlan;
  bool accepts_raw_esp = false;
};

// How a tunnel's packets leave. It stays valid after the tunnel is erased.
struct Egress {
  const GroupEndpoints* group = nullptr;
  FrontendId frontend{};  // Sends them, on the relay.
};

enum class GatewayPort : std::uint8_t { ike, nat_t, vxlan };

struct OutputHeader {
  Egress egress;
  Endpoint destination;  // With raw_esp_port, source_port is nat_t and no UDP header is sent.
  GatewayPort source_port = GatewayPort::nat_t;
  std::uint8_t ds_field = 0;          // DSCP and ECN.
  bool allows_fragmentation = false;  // Clears DF in an IPv4 header.
  std::uint16_t path_mtu = 0;         // As reported by ICMP or probed, or zero.
  std::uint16_t flow_hash = 0;        // Of the inner packet of VXLAN.
  // If nonzero, the VXLAN payload is from this tunnel, and egress.frontend steers it to another.
  TunnelIndex transit_source = 0;
  NetworkUid network_uid = 0;  // Of transit_source.
};

// A position in a tunnel's output. It completes once everything before it has left the gateway.
struct OutputBarrier {
  TunnelIndex tunnel_index = 0;
  Epoch epoch = 0;
  bool follows_transit = false;  // It also waits until the front end has steered those packets.
};

// Whatever is written for one egress leaves in order. flush_output() sends what has not left.
class PacketOutput {
 public:
  struct FlushResult {
    std::vector<OutputBarrier> completed_barriers;
    bool has_unsent_output = false;  // flush_output() must be called again soon.
  };

  virtual ~PacketOutput() = default;

  // Returns the uninitialized UDP payload, which the caller may write until flush_output().
  [[nodiscard]] virtual Expected<MutableByteSpan, DropReason> reserve_datagram(
      const OutputHeader& header, std::size_t payload_size) = 0;
  // As EdgeOutput::queue_datagram(): the caller keeps payload until flush_output().
  [[nodiscard]] virtual Expected<void, DropReason> queue_datagram(const OutputHeader& header,
                                                                  MutableByteSpan payload,
                                                                  bool has_headroom) = 0;
  // Returns null if the output takes only datagrams.
  [[nodiscard]] virtual FramePort* get_frame_port() { return nullptr; }
  // Returns a template for the frame port, which carries nothing if header needs datagrams.
  [[nodiscard]] virtual FrameTemplate make_template(const OutputHeader& /*header*/) { return {}; }
  // Returns false if egress is gone, in which case barrier will not complete.
  virtual bool write_barrier(const Egress& egress, const OutputBarrier& barrier) = 0;
  // Has frontend steer packet again.
  [[nodiscard]] virtual Expected<void, DropReason> return_packet(FrontendId frontend,
                                                                 const Packet& packet) = 0;
  [[nodiscard]] virtual FlushResult flush_output() = 0;
  // Returns false while nothing can leave.
  [[nodiscard]] virtual bool is_operational() const = 0;
  // Whether datagrams pass the thread of their egress front end.
  [[nodiscard]] virtual bool is_relay() const = 0;
};

}  // namespace ipsecgw
