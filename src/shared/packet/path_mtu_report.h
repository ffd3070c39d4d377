// What a router's "packet too big" says about the path to a peer (RFC 4301, section 8.2).
//
// On a link, each report is: spi (4) | mtu (2) | address size (1) | address
#pragma once

#include <chrono>
#include <optional>

#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// RFC 1191, section 6.3, and RFC 8201, section 4.
inline constexpr std::chrono::minutes path_mtu_report_lifetime{10};

struct PathMtuReport {
  IpAddress peer;
  Spi outbound_spi = 0;   // A sender that is not on the path must guess it.
  std::uint16_t mtu = 0;  // Of outer packets.

  bool operator==(const PathMtuReport&) const = default;
};

// message starts at the ICMP or ICMPv6 header. Returns nullopt unless it is a "packet too big"
// with a plausible MTU that quotes ESP, raw or in UDP, as far as the SPI.
[[nodiscard]] std::optional<PathMtuReport> parse_too_big_message(ByteSpan message,
                                                                 AddressFamily family);
// The same for a message that quotes UDP. Returns the part of the UDP payload that it has.
[[nodiscard]] ByteSpan find_quoted_udp_payload(ByteSpan message, AddressFamily family);

void append_path_mtu_report(const PathMtuReport& report, Bytes& output);
// Removes the first report from input. Returns nullopt if input is empty or malformed.
[[nodiscard]] std::optional<PathMtuReport> read_path_mtu_report(ByteSpan& input);

}  // namespace ipsecgw
