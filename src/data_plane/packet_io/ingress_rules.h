// The rules by which the kernel samples a flood before it reaches a front end's queues.
// socket_filter.cc has the same logic in classic BPF.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "shared/common/bytes.h"

namespace ipsecgw {

enum IngressSide { ingress_side_peer, ingress_side_tenant };

// A datagram belongs to one flow of each kind of its side. The first that has a rule decides.
enum FlowKind {
  flow_kind_peer_and_tunnel,  // The source, and the tunnel index in the SPI.
  flow_kind_peer,
  flow_kind_any_peer,      // Its hash is 1 for IKE, and otherwise 0.
  flow_kind_vtep_and_vni,  // The tenant side starts here.
  flow_kind_vni_and_destination,
  flow_kind_vni,
  flow_kind_vtep,
  flow_kind_count,
};

enum {
  max_ingress_rule_count = 1024,
  // A datagram passes if a random number from 0 to max_pass_limit is at most its rule's limit.
  max_pass_limit = 0xffff,

  flow_hash_multiplier = 0x2c1b3c6d,
  flow_hash_shift = 15,
  flow_hash_mask = 0x7fffffff,  // Comparing a larger constant takes the kernel two instructions.

  // An IPv6 site can send from any address of its /64, so that prefix is one flow_kind_peer.
  flow_peer_prefix_size = 8,
  flow_spi_shift = 12,
  flow_vni_shift = 8,
  // The word of an IKE header with its version (2.0) and exchange type (32 to 47). On the port of
  // NAT traversal, a marker precedes that header. One in 2,048 ESP packets matches too.
  flow_ike_word_offset = 16,
  flow_marked_ike_word_offset = 20,
  flow_ike_word_mask = 0x00fff000,
  flow_ike_word_value = 0x00202000,
  // In the UDP payload of VXLAN.
  flow_vni_offset = 4,
  flow_ether_type_word_offset = 18,
  flow_ipv4_destination_offset = 38,
  flow_ipv6_destination_offset = 46,
  flow_ipv6_ether_type = 0x86dd,
};

// A rule is its flow's kind plus 1 (16 bits), the flow's hash (32) and a pass limit (16).
struct IngressRules {
  std::uint32_t seed;  // Secret, so that no sender can choose the hash of another's flow.
  std::uint32_t rule_count;
  std::uint64_t rules[max_ingress_rule_count];  // Ascending.
};

// By FlowKind. Each is a rule without its pass limit, or zero for a kind of the other side.
struct FlowIds {
  std::uint64_t ids[flow_kind_count];
};

// The datagram of a UDP or raw socket.
struct IngressDatagram {
  IngressSide side;
  const std::uint8_t* source;
  std::uint32_t source_size;
  const std::uint8_t* payload;
  const std::uint8_t* payload_end;
};

inline std::uint32_t mix_flow_hash(std::uint32_t hash, std::uint32_t word) {
  const std::uint32_t product = (hash ^ word) * flow_hash_multiplier;
  return (product ^ (product >> flow_hash_shift)) & flow_hash_mask;
}

inline void set_flow_id(FlowIds* flows, FlowKind kind, std::uint32_t hash) {
  flows->ids[kind] =
      ((static_cast<std::uint64_t>(kind) + 1) << 48U) | (static_cast<std::uint64_t>(hash) << 16U);
}
inline std::uint32_t get_flow_kind(std::uint64_t rule) {
  return static_cast<std::uint32_t>(rule >> 48U) - 1;
}
inline std::uint32_t get_flow_hash(std::uint64_t rule) {
  return static_cast<std::uint32_t>(rule >> 16U);
}

// A word that ends after the payload is zero.
inline std::uint32_t read_payload_word(const IngressDatagram* datagram, std::uint32_t offset) {
  const std::uint8_t* bytes = datagram->payload + offset;
  return bytes + 4 <= datagram->payload_end ? read_big_endian<std::uint32_t>(bytes) : 0;
}

inline std::uint32_t mix_inner_destination(std::uint32_t hash, const IngressDatagram* datagram) {
  if (static_cast<std::uint16_t>(read_payload_word(datagram, flow_ether_type_word_offset)) !=
      flow_ipv6_ether_type) {
    return mix_flow_hash(hash, read_payload_word(datagram, flow_ipv4_destination_offset));
  }
  for (std::uint32_t offset = 0; offset < 16; offset += 4) {
    hash = mix_flow_hash(hash, read_payload_word(datagram, flow_ipv6_destination_offset + offset));
  }
  return hash;
}

inline bool has_ike_header(const IngressDatagram* datagram) {
  const auto has_ike_word = [datagram](std::uint32_t offset) {
    return (read_payload_word(datagram, offset) & flow_ike_word_mask) == flow_ike_word_value;
  };
  return has_ike_word(flow_ike_word_offset) || has_ike_word(flow_marked_ike_word_offset);
}

inline FlowIds get_flow_ids(const IngressDatagram* datagram, std::uint32_t seed) {
  std::uint32_t source = seed;
  std::uint32_t source_prefix = seed;
  for (std::uint32_t offset = 0; offset < datagram->source_size; offset += 4) {
    source = mix_flow_hash(source, read_big_endian<std::uint32_t>(datagram->source + offset));
    if (offset < flow_peer_prefix_size) source_prefix = source;
  }
  FlowIds flows = {{0}};
  if (datagram->side == ingress_side_peer) {
    const std::uint32_t tunnel_index = read_payload_word(datagram, 0) >> flow_spi_shift;
    set_flow_id(&flows, flow_kind_any_peer, has_ike_header(datagram) ? 1 : 0);
    set_flow_id(&flows, flow_kind_peer, source_prefix);
    set_flow_id(&flows, flow_kind_peer_and_tunnel, mix_flow_hash(source, tunnel_index));
    return flows;
  }
  const std::uint32_t vni = read_payload_word(datagram, flow_vni_offset) >> flow_vni_shift;
  const std::uint32_t network = mix_flow_hash(seed, vni);
  set_flow_id(&flows, flow_kind_vtep, source);
  set_flow_id(&flows, flow_kind_vtep_and_vni, mix_flow_hash(source, vni));
  set_flow_id(&flows, flow_kind_vni, network);
  set_flow_id(&flows, flow_kind_vni_and_destination, mix_inner_destination(network, datagram));
  return flows;
}

inline std::uint32_t find_pass_limit(const IngressRules* rules, const FlowIds* flows) {
  const std::span entries(rules->rules, rules->rule_count);
  for (const std::uint64_t flow_id : flows->ids) {
    if (flow_id == 0) continue;
    const auto rule = std::ranges::lower_bound(entries, flow_id);
    if (rule != entries.end() && *rule - flow_id <= max_pass_limit) return *rule & max_pass_limit;
  }
  return max_pass_limit;
}

}  // namespace ipsecgw
