// The probes that members send to the responders beyond their routers, and the replies.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/bytes.h"

namespace ipsecgw {

// The port of a responder that answers ICMP echo requests.
inline constexpr std::uint16_t icmp_responder_port = 0;

// A probe's payload is this marker and a ProbeId, each field of 64 bits. The marker starts with a
// reserved SPI (RFC 4303, section 2.1), and lacks the VXLAN header's I flag.
inline constexpr std::uint64_t edge_probe_marker = 0x0000'0001'7072'6f62;
inline constexpr std::size_t edge_probe_size = 3 * sizeof(std::uint64_t);

struct ProbeId {
  std::uint64_t path_id = 0;
  std::uint64_t sequence_number = 0;

  bool operator==(const ProbeId&) const = default;
};

[[nodiscard]] Bytes make_probe_payload(const ProbeId& id);

// Returns the IP packet of a probe. Both endpoints are of one family.
[[nodiscard]] Bytes build_probe_packet(const Endpoint& source, const Endpoint& responder,
                                       const ProbeId& id);

// Returns the IP packet with which responder answers that probe.
[[nodiscard]] Bytes build_reply_packet(const Endpoint& source, const Endpoint& responder,
                                       const ProbeId& id);

// Returns nullopt unless payload is that of a probe.
[[nodiscard]] inline std::optional<ProbeId> parse_probe_payload(ByteSpan payload) {
  if (payload.size() != edge_probe_size ||
      read_big_endian<std::uint64_t>(payload.data()) != edge_probe_marker) {
    return std::nullopt;
  }
  return ProbeId{read_big_endian<std::uint64_t>(&payload[8]),
                 read_big_endian<std::uint64_t>(&payload[16])};
}

// What a front end has received from outside in some interval.
struct EdgeInput {
  // Bounds the memory that forged replies take. It exceeds what 1,000 nodes cause in one round.
  static constexpr std::size_t max_reply_count = 32'768;

  std::vector<ProbeId> replies;
  bool has_traffic = false;  // Any other datagram.

  // Returns whether payload is a reply.
  bool record_datagram(ByteSpan payload) {
    const std::optional<ProbeId> reply = parse_probe_payload(payload);
    has_traffic |= !reply;
    if (reply && replies.size() < max_reply_count) replies.push_back(*reply);
    return reply.has_value();
  }
};

}  // namespace ipsecgw
