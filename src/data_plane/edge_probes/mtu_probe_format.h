// The probes that measure the path MTU to a device, and the replies.
//
// A probe is a padded IKE request of a major version that does not exist, which the device answers
// with INVALID_MAJOR_VERSION (RFC 7296, section 2.5). It belongs to no IKE SA, so it needs no key
// and its loss blocks no other request. The reply repeats only its SPI, and any front end of the
// group may receive that reply, so the SPI says who probed with which size.
#pragma once

#include <optional>

#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// The SPI of a worker's probe. That of a front end's probe ends with a size below 2^15.
struct WorkerProbeId {
  static constexpr std::uint32_t nonce_mask = 0xff'ffff;

  TunnelIndex tunnel_index = 0;
  std::uint32_t nonce = 0;
  std::uint16_t size = 0;  // Of the outer IP packet.

  [[nodiscard]] std::uint64_t to_spi() const;
  // Returns nullopt for the SPI of a front end's probe.
  [[nodiscard]] static std::optional<WorkerProbeId> from_spi(std::uint64_t spi);
};

// Returns the UDP payload of a probe whose IP packet has size bytes, which is at least 576.
[[nodiscard]] Bytes make_mtu_probe(std::uint64_t spi, std::uint16_t size, AddressFamily family,
                                   bool is_nat_t_port);

// Returns the probe's SPI, or nullopt unless message, which starts at the IKE header, is a reply.
[[nodiscard]] std::optional<std::uint64_t> parse_mtu_probe_reply(ByteSpan message);
// The same for the part of a probe's UDP payload that an ICMP error quotes.
[[nodiscard]] std::optional<std::uint64_t> parse_quoted_mtu_probe(ByteSpan udp_payload);

}  // namespace ipsecgw
