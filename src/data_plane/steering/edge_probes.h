// The datagrams with which the front ends of a group test each other's outside links.
#pragma once

#include <array>
#include <set>

#include "proto/edge.pb.h"
#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Indexes into EdgeReport.sides and PerEdgeSide.
inline constexpr std::size_t peer_side_index = 0;
inline constexpr std::size_t tenant_side_index = 1;
inline constexpr std::size_t edge_side_count = 2;

template <typename Value>
using PerEdgeSide = std::array<Value, edge_side_count>;

// A probe is this marker, the sender's token and the recipients' tokens, each of 64 bits. The
// marker starts with a reserved SPI (RFC 4303, section 2.1), and lacks the VXLAN header's I flag.
inline constexpr std::uint64_t edge_probe_marker = 0x0000'0001'7072'6f62;

[[nodiscard]] inline bool is_edge_probe(ByteSpan payload) {
  return payload.size() >= sizeof(edge_probe_marker) &&
         read_big_endian<std::uint64_t>(payload.data()) == edge_probe_marker;
}

// An outsider cannot guess it, and so cannot forge a probe.
[[nodiscard]] std::uint64_t make_probe_token(const IncarnationId& frontend);

struct EdgeProbe {
  std::size_t side_index = 0;
  Endpoint destination;
  Bytes payload;
};

[[nodiscard]] EdgeProbe make_edge_probe(std::uint64_t local_token,
                                        const proto::EdgeProbeTarget& target);

// What one side has received in some interval.
struct EdgeInput {
  std::set<std::uint64_t> prober_tokens;
  bool has_traffic = false;
};

class EdgeInputLog {
 public:
  explicit EdgeInputLog(const IncarnationId& frontend) : local_token_(make_probe_token(frontend)) {}

  // Returns true if payload is a probe for this front end.
  bool record_datagram(std::size_t side_index, ByteSpan payload) {
    if (is_edge_probe(payload)) [[unlikely]] {
      return record_probe(side_index, payload.subspan(sizeof(edge_probe_marker)));
    }
    inputs_[side_index].has_traffic = true;
    return false;
  }

  [[nodiscard]] PerEdgeSide<EdgeInput> take_inputs() { return std::exchange(inputs_, {}); }

 private:
  bool record_probe(std::size_t side_index, ByteSpan tokens);

  std::uint64_t local_token_;
  PerEdgeSide<EdgeInput> inputs_;
};

}  // namespace ipsecgw
