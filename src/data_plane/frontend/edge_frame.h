// The Ethernet frames in which the AF_XDP back end exchanges UDP datagrams and raw ESP.
#pragma once

#include "shared/packet/datagram.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

inline constexpr std::size_t ethernet_header_size = 14;

// Sets the endpoints and the payload of datagram, which then aliases frame. The UDP checksum is
// verified only for vxlan_endpoint, because ESP and IKE authenticate their contents.
[[nodiscard]] Expected<void, DropReason> parse_edge_frame(MutableByteSpan frame,
                                                          const Endpoint& vxlan_endpoint,
                                                          ReceivedDatagram& datagram);

// Writes the frames of one source, which is raw ESP if its port is raw_esp_port.
class EdgeFrameWriter {
 public:
  EdgeFrameWriter(const MacAddress& source_mac, const Endpoint& source);

  [[nodiscard]] std::size_t get_frame_size(const OutgoingDatagram& datagram) const {
    return headers_size_ + datagram.get_size();
  }

  // frame has get_frame_size() bytes, and the destination is of the source's family. Over IPv4 the
  // UDP checksum is zero, as RFC 3948, section 2.1, and RFC 7348, section 5, recommend.
  // fragment_id identifies an IPv4 packet that allows fragmentation.
  void write_frame(const MacAddress& destination_mac, const OutgoingDatagram& datagram,
                   MutableByteSpan frame, std::uint16_t fragment_id = 0) const;

 private:
  MacAddress source_mac_;
  Endpoint source_;
  std::size_t headers_size_;
};

}  // namespace ipsecgw
