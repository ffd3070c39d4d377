// The rules by which the kernel samples a flood before it reaches a front end's queues. This header
// is both C, for the XDP program, and C++. socket_filter.cc has the same logic in classic BPF.
#pragma once

#include <linux/types.h>

#define IPSECGW_INGRESS_INLINE static inline __attribute__((always_inline))

enum IngressSide { ingress_side_peer, ingress_side_tenant };

// A datagram belongs to one flow of each kind of its side. The first that has a rule decides.
enum FlowKind {
  flow_kind_peer_and_tunnel,  // The source, and the tunnel index in the SPI.
  flow_kind_peer,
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
  // In the UDP payload of VXLAN.
  flow_vni_offset = 4,
  flow_ether_type_word_offset = 18,
  flow_ipv4_destination_offset = 38,
  flow_ipv6_destination_offset = 46,
  flow_ipv6_ether_type = 0x86dd,
};

// A rule is its flow's kind plus 1 (16 bits), the flow's hash (32) and a pass limit (16).
struct IngressRules {
  __u32 seed;  // Secret, so that no sender can choose the hash of another's flow.
  __u32 rule_count;
  __u64 rules[max_ingress_rule_count];  // Ascending.
};

// By FlowKind. Each is a rule without its pass limit, or zero for a kind of the other side.
struct FlowIds {
  __u64 ids[flow_kind_count];
};

// The datagram of a UDP or raw socket.
struct IngressDatagram {
  enum IngressSide side;
  const __u8* source;
  __u32 source_size;
  const __u8* payload;
  const __u8* payload_end;
};

IPSECGW_INGRESS_INLINE __u32 mix_flow_hash(__u32 hash, __u32 word) {
  const __u32 product = (hash ^ word) * flow_hash_multiplier;
  return (product ^ (product >> flow_hash_shift)) & flow_hash_mask;
}

IPSECGW_INGRESS_INLINE void set_flow_id(struct FlowIds* flows, enum FlowKind kind, __u32 hash) {
  flows->ids[kind] = (((__u64)kind + 1) << 48U) | ((__u64)hash << 16U);
}
IPSECGW_INGRESS_INLINE __u32 get_flow_kind(__u64 rule) { return (__u32)(rule >> 48U) - 1; }
IPSECGW_INGRESS_INLINE __u32 get_flow_hash(__u64 rule) { return (__u32)(rule >> 16U); }

IPSECGW_INGRESS_INLINE __u32 read_flow_word(const __u8* bytes) {
  return (__u32)bytes[0] << 24U | (__u32)bytes[1] << 16U | (__u32)bytes[2] << 8U | bytes[3];
}

// A word that ends after the payload is zero.
IPSECGW_INGRESS_INLINE __u32 read_payload_word(const struct IngressDatagram* datagram,
                                               __u32 offset) {
  const __u8* bytes = datagram->payload + offset;
  return bytes + 4 <= datagram->payload_end ? read_flow_word(bytes) : 0;
}

IPSECGW_INGRESS_INLINE __u32 mix_inner_destination(__u32 hash,
                                                   const struct IngressDatagram* datagram) {
  if ((__u16)read_payload_word(datagram, flow_ether_type_word_offset) != flow_ipv6_ether_type) {
    return mix_flow_hash(hash, read_payload_word(datagram, flow_ipv4_destination_offset));
  }
  for (__u32 offset = 0; offset < 16; offset += 4) {
    hash = mix_flow_hash(hash, read_payload_word(datagram, flow_ipv6_destination_offset + offset));
  }
  return hash;
}

IPSECGW_INGRESS_INLINE struct FlowIds get_flow_ids(const struct IngressDatagram* datagram,
                                                   __u32 seed) {
  __u32 source = seed;
  __u32 source_prefix = seed;
  for (__u32 offset = 0; offset < datagram->source_size; offset += 4) {
    source = mix_flow_hash(source, read_flow_word(datagram->source + offset));
    if (offset < flow_peer_prefix_size) source_prefix = source;
  }
  struct FlowIds flows = {{0}};
  if (datagram->side == ingress_side_peer) {
    const __u32 tunnel_index = read_payload_word(datagram, 0) >> flow_spi_shift;
    set_flow_id(&flows, flow_kind_peer, source_prefix);
    set_flow_id(&flows, flow_kind_peer_and_tunnel, mix_flow_hash(source, tunnel_index));
    return flows;
  }
  const __u32 vni = read_payload_word(datagram, flow_vni_offset) >> flow_vni_shift;
  const __u32 network = mix_flow_hash(seed, vni);
  set_flow_id(&flows, flow_kind_vtep, source);
  set_flow_id(&flows, flow_kind_vtep_and_vni, mix_flow_hash(source, vni));
  set_flow_id(&flows, flow_kind_vni, network);
  set_flow_id(&flows, flow_kind_vni_and_destination, mix_inner_destination(network, datagram));
  return flows;
}

// Returns the greatest rule whose flow is at most flow_id, or else the first. The search has no
// branch on its data, because the BPF verifier would follow each of its paths.
IPSECGW_INGRESS_INLINE __u64 find_nearest_rule(const struct IngressRules* rules, __u64 flow_id) {
  __u64 index = 0;
  for (__u64 step = max_ingress_rule_count / 2; step > 0; step /= 2) {
    const __u64 rule = rules->rules[(index + step) % max_ingress_rule_count];
    const __u64 differences = (index + step - rules->rule_count) &
                              (rule - flow_id - max_pass_limit - 1);  // Negative if both are.
    index += step * (differences >> 63U);
  }
  return rules->rules[index % max_ingress_rule_count];
}

IPSECGW_INGRESS_INLINE __u32 find_pass_limit(const struct IngressRules* rules,
                                             const struct FlowIds* flows) {
  for (int kind = 0; kind < flow_kind_count && rules->rule_count != 0; ++kind) {
    if (flows->ids[kind] == 0) continue;
    const __u64 limit = find_nearest_rule(rules, flows->ids[kind]) - flows->ids[kind];
    if (limit <= max_pass_limit) return (__u32)limit;
  }
  return max_pass_limit;
}
