// The UDP payload of VXLAN (RFC 7348): an 8-byte header and an Ethernet frame.
#pragma once

#include "shared/common/address.h"
#include "shared/common/identifiers.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

// The VXLAN header and the Ethernet header.
inline constexpr std::size_t vxlan_headers_size = 22;

// The "I" flag. RFC 7348, section 5, has a receiver ignore all other flags and reserved fields.
inline constexpr std::uint32_t vxlan_valid_vni_flag = 0x0800'0000;
inline constexpr std::size_t vxlan_vni_offset = 4;
inline constexpr std::size_t vxlan_destination_mac_offset = 8;
inline constexpr std::size_t vxlan_source_mac_offset = 14;
inline constexpr std::size_t vxlan_ether_type_offset = 20;

// RFC 7348, section 5, recommends a hash of the inner packet within the dynamic ports.
inline constexpr std::uint16_t vxlan_source_port_prefix = 0xc000;

// A parsed value may be any other number too.
enum class EtherType : std::uint16_t { ipv4 = 0x0800, arp = 0x0806, ipv6 = 0x86dd };

[[nodiscard]] constexpr EtherType get_ether_type(AddressFamily family) {
  return family == AddressFamily::ipv4 ? EtherType::ipv4 : EtherType::ipv6;
}

// The caller checks the bounds.
[[nodiscard]] inline MacAddress read_mac_address(const std::uint8_t* source) {
  MacAddress address;
  std::copy_n(source, address.bytes.size(), address.bytes.begin());
  return address;
}

// Writes 14 bytes.
inline void write_ethernet_header(std::uint8_t* header, const MacAddress& destination,
                                  const MacAddress& source, EtherType ether_type) {
  std::memcpy(header, &destination, sizeof(MacAddress));
  std::memcpy(header + sizeof(MacAddress), &source, sizeof(MacAddress));
  write_big_endian(header + 2 * sizeof(MacAddress), static_cast<std::uint16_t>(ether_type));
}

// True for broadcast and multicast.
[[nodiscard]] inline bool is_group_address(const MacAddress& address) {
  return (address.bytes[0] & 1U) != 0;
}

struct VxlanHeaders {
  Vni vni = 0;
  MacAddress destination_mac;
  MacAddress source_mac;
  EtherType ether_type = EtherType::ipv4;

  bool operator==(const VxlanHeaders&) const = default;
};

[[nodiscard]] inline bool has_vxlan_headers(ByteSpan datagram) {
  return datagram.size() >= vxlan_headers_size &&
         (read_big_endian<std::uint32_t>(datagram.data()) & vxlan_valid_vni_flag) != 0;
}
// Requires has_vxlan_headers().
[[nodiscard]] inline Vni read_vni(ByteSpan datagram) {
  return read_big_endian<std::uint32_t>(&datagram[vxlan_vni_offset]) >> 8U;
}
// Whether parse_routed_packet() accepts the headers of datagram with a valid IPv4 packet.
[[nodiscard]] inline bool has_routed_ipv4_frame(ByteSpan datagram) {
  return has_vxlan_headers(datagram) &&
         EtherType{read_big_endian<std::uint16_t>(&datagram[vxlan_ether_type_offset])} ==
             EtherType::ipv4 &&
         !is_group_address(MacAddress{{datagram[vxlan_destination_mac_offset]}});
}

// The inner packet is datagram.subspan(vxlan_headers_size). The only error is malformed_vxlan.
[[nodiscard]] Expected<VxlanHeaders, DropReason> parse_vxlan_headers(ByteSpan datagram);

// Parses the payload of a frame that a router may forward: IP, to a unicast MAC address.
[[nodiscard]] Expected<IpPacketInfo, DropReason> parse_routed_packet(const VxlanHeaders& headers,
                                                                     ByteSpan frame_payload);

// Writes the first vxlan_headers_size bytes of datagram.
void write_vxlan_headers(MutableByteSpan datagram, const VxlanHeaders& headers);

}  // namespace ipsecgw
