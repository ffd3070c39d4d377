#pragma once

#include "data_plane/node/adapters/relay_adapter.h"
#include "shared/packet/edge_output.h"

namespace ipsecgw {

// Sends to peers and VTEPs from this machine, with the group's endpoints as the source. A barrier
// completes once the interfaces have taken everything before it. Late packets and transit
// packets still use the link.
class DirectAdapter final : public PacketOutput {
 public:
  // Both arguments must outlive this object.
  DirectAdapter(EdgeOutput& edge, LinkPort& link) : edge_(edge), relay_(link) {}

  Expected<MutableByteSpan, DropReason> reserve_datagram(const OutputHeader& header,
                                                         std::size_t payload_size) override;
  Expected<void, DropReason> queue_datagram(const OutputHeader& header, MutableByteSpan payload,
                                            bool has_headroom) override;
  FramePort* get_frame_port() override { return edge_.get_frame_port(); }
  FrameTemplate make_template(const OutputHeader& header) override;
  bool write_barrier(const Egress& egress, const OutputBarrier& barrier) override;
  Expected<void, DropReason> return_packet(FrontendId frontend, const Packet& packet) override {
    return relay_.return_packet(frontend, packet);
  }
  FlushResult flush_output() override;
  [[nodiscard]] bool is_operational() const override { return edge_.is_operational(); }
  [[nodiscard]] bool is_relay() const override { return false; }

 private:
  EdgeOutput& edge_;
  RelayAdapter relay_;
  std::vector<std::pair<Egress, OutputBarrier>> barriers_;
};

}  // namespace ipsecgw
