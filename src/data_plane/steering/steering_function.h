// Steering: from a packet to its tunnel, its worker and that worker's rate limit. This header is
// both C, for frontend/steering_program.bpf.c, and C++, for packet_steering.cc and
// port_steering.cc. Each defines SteeringContext and the functions that are only declared here.
#pragma once

#include "steering_entries.h"

struct SteeringContext;

// Returns zero if the bytes end after the packet.
IPSECGW_STEERING_INLINE int read_packet_bytes(const struct SteeringContext* context, __u32 offset,
                                              void* output, __u32 size);
// Each returns null if there is no entry. A key is of the network that was found last.
IPSECGW_STEERING_INLINE const struct NetworkEntry* find_network_entry(
    struct SteeringContext* context, __u32 vni);
IPSECGW_STEERING_INLINE const struct NetworkValue* find_network_value(
    const struct SteeringContext* context, const struct NetworkKey* key);
IPSECGW_STEERING_INLINE __u32 get_tunnel_target(const struct SteeringContext* context,
                                                __u32 tunnel_index);
// Returns zero if the tunnel is unknown.
IPSECGW_STEERING_INLINE __u64 get_tunnel_network_uid(const struct SteeringContext* context,
                                                     __u32 tunnel_index);
IPSECGW_STEERING_INLINE int is_worker_live(const struct SteeringContext* context, __u32 slot);

enum {
  steering_spi_slot_bits = 12,
  steering_esp_header_size = 8,
  steering_vxlan_headers_size = 22,
  steering_ipv4_header_size = 20,
  steering_ipv6_header_size = 40,
  steering_max_extension_count = 4,
  steering_burst_nanoseconds = 250000000,  // As rate_burst_duration.
};

// The fixed part of an IPv4 or IPv6 header, in network byte order.
union IpHeaderBytes {
  __u8 bytes[steering_ipv6_header_size];
  __u16 halves[steering_ipv6_header_size / 2];
  __u32 words[steering_ipv6_header_size / 4];
  __u64 double_words[steering_ipv6_header_size / 8];
};

struct TenantHeaders {
  __u8 padding[2];
  __u8 vxlan[8];
  __u8 ethernet[14];
  union IpHeaderBytes ip;
};

#if __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__
#define IPSECGW_FROM_BIG_ENDIAN(bit_count, value) __builtin_bswap##bit_count(value)
#else
#define IPSECGW_FROM_BIG_ENDIAN(bit_count, value) (value)
#endif

enum AddressField { address_field_source, address_field_destination };

IPSECGW_STEERING_INLINE struct SteeringAddress get_header_address(const union IpHeaderBytes* ip,
                                                                  int is_ipv4,
                                                                  enum AddressField field) {
  if (is_ipv4) return map_ipv4_address(IPSECGW_FROM_BIG_ENDIAN(32, ip->words[3 + field]));
  const struct SteeringAddress address = {
      IPSECGW_FROM_BIG_ENDIAN(64, ip->double_words[1 + 2 * field]),
      IPSECGW_FROM_BIG_ENDIAN(64, ip->double_words[2 + 2 * field])};
  return address;
}

IPSECGW_STEERING_INLINE __u32 get_total_size(const union IpHeaderBytes* ip, int is_ipv4) {
  return is_ipv4 ? IPSECGW_FROM_BIG_ENDIAN(16, ip->halves[1])
                 : IPSECGW_FROM_BIG_ENDIAN(16, ip->halves[2]) + (__u32)steering_ipv6_header_size;
}

struct InnerTransport {
  __u32 protocol;
  __u32 is_fragment;
  __u32 first_word;  // Zero for a fragment, and if the packet ends before it.
};

IPSECGW_STEERING_INLINE struct InnerTransport read_inner_transport(
    const struct SteeringContext* context, const struct SteeringPacket* packet,
    const union IpHeaderBytes* ip, int is_ipv4) {
  enum { hop_by_hop_header = 0, routing_header = 43, fragment_header = 44, options_header = 60 };
  struct InnerTransport transport = {ip->bytes[6], 0, 0};
  __u32 header_size = steering_ipv6_header_size;
  if (is_ipv4) {
    transport.protocol = ip->bytes[9];
    transport.is_fragment = (IPSECGW_FROM_BIG_ENDIAN(16, ip->halves[3]) & 0x3fffU) != 0;
    header_size = (ip->bytes[0] & 0x0fU) * 4;
  }
  for (int count = 0; count <= steering_max_extension_count && !transport.is_fragment; ++count) {
    __u32 word = 0;
    if (header_size + sizeof(word) > packet->payload_size ||
        !read_packet_bytes(context, packet->offset + steering_vxlan_headers_size + header_size,
                           &word, sizeof(word))) {
      break;
    }
    word = IPSECGW_FROM_BIG_ENDIAN(32, word);
    const __u32 type = transport.protocol;
    if (is_ipv4 || (type != hop_by_hop_header && type != routing_header &&
                    type != fragment_header && type != options_header)) {
      transport.first_word = word;
      break;
    }
    transport.protocol = word >> 24U;
    transport.is_fragment = type == fragment_header;
    header_size += 8 * ((word >> 16U & 0xffU) + 1);
  }
  return transport;
}

// As mix_bits().
IPSECGW_STEERING_INLINE __u64 mix_steering_bits(__u64 value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31U);
}

IPSECGW_STEERING_INLINE __u64 mix_address(__u64 hash, struct SteeringAddress address, int is_ipv4) {
  if (!is_ipv4) {
    hash = mix_steering_bits(hash) ^ (address.high_bits >> 32U);
    hash = mix_steering_bits(hash) ^ (__u32)address.high_bits;
    hash = mix_steering_bits(hash) ^ (address.low_bits >> 32U);
  }
  return mix_steering_bits(hash) ^ (__u32)address.low_bits;
}

// Returns both ports, as IpPacketInfo defines them.
IPSECGW_STEERING_INLINE __u32 get_flow_ports(struct InnerTransport transport) {
  enum { icmp = 1, tcp = 6, udp = 17, dccp = 33, icmpv6 = 58, sctp = 132, udp_lite = 136 };
  const __u32 type = transport.protocol;
  if (type == icmp || type == icmpv6) return (transport.first_word >> 16U) * 0x10001U;
  return type == tcp || type == udp || type == dccp || type == sctp || type == udp_lite
             ? transport.first_word
             : 0;
}

// All fragments of a packet have the same hash, because an office may reassemble on each device.
// Front ends of different releases must agree on it.
IPSECGW_STEERING_INLINE __u64 hash_inner_flow(const union IpHeaderBytes* ip, int is_ipv4,
                                              struct InnerTransport transport) {
  __u64 hash = transport.protocol;
  if (!transport.is_fragment) hash = hash << 32U | get_flow_ports(transport);
  hash = mix_address(hash, get_header_address(ip, is_ipv4, address_field_source), is_ipv4);
  hash = mix_address(hash, get_header_address(ip, is_ipv4, address_field_destination), is_ipv4);
  return mix_steering_bits(hash);
}

// By rendezvous hashing, so that withdrawing a tunnel moves only its own flows.
IPSECGW_STEERING_INLINE __u32 select_group_tunnel(const struct NetworkValue* group,
                                                  __u64 flow_hash) {
  __u32 best_index = 0;
  __u64 best_weight = 0;
  for (int slot = 0; slot < route_slot_count && group->slots[slot] != 0; ++slot) {
    const __u64 weight = mix_steering_bits(flow_hash ^ group->slots[slot]);
    if (weight < best_weight) continue;
    best_index = group->slots[slot];
    best_weight = weight;
  }
  return best_index;
}

IPSECGW_STEERING_INLINE const struct NetworkValue* find_prefix_value(
    const struct SteeringContext* context, enum NetworkKeyKind kind, __u32 vni,
    struct SteeringAddress address, int is_ipv4, __u32 prefix_length) {
  const struct NetworkKey key = {truncate_address(address, prefix_length), vni,
                                 (__u16)prefix_length, (__u8)is_ipv4, (__u8)kind};
  return find_network_value(context, &key);
}

// Returns the route of the longest prefix that contains destination.
IPSECGW_STEERING_INLINE __u32 find_longest_route(const struct SteeringContext* context,
                                                 const struct NetworkEntry* network, __u32 vni,
                                                 struct SteeringAddress destination, int is_ipv4) {
  for (int index = 0; index < inline_route_count; ++index) {
    const struct InlineRoute* entry = &network->inline_routes[index];
    if (entry->route != 0 && entry->is_ipv4 == is_ipv4 &&
        is_same_address(truncate_address(destination, entry->prefix_length), entry->address)) {
      return entry->route;
    }
  }
  __u32 level_mask = is_ipv4 ? network->level_masks[1] : network->level_masks[0];
  for (__u32 level = route_level_count; level-- > 0 && level_mask != 0; level_mask <<= 1U) {
    if (level_mask >> (route_level_count - 1U) == 0) continue;
    const struct NetworkValue* bucket = find_prefix_value(
        context, network_key_bucket, vni, destination, is_ipv4, level * route_stride);
    const __u32 route = bucket ? bucket->slots[get_route_slot(destination, level)] : 0;
    if (route != 0) return route;
  }
  return 0;
}

IPSECGW_STEERING_INLINE enum SteeringVerdict route_inner_packet(
    const struct SteeringContext* context, const struct NetworkEntry* network,
    const struct TenantHeaders* headers, int is_ipv4, struct SteeringPacket* packet) {
  enum { tcp = 6, udp = 17, icmpv6 = 58, neighbor_solicitation = 135 };
  const union IpHeaderBytes* ip = &headers->ip;
  packet->payload_size = get_total_size(ip, is_ipv4);
  if (ip->bytes[0] >> 4U != (is_ipv4 ? 4 : 6) || packet->payload_size < steering_ipv4_header_size ||
      packet->payload_size + steering_vxlan_headers_size > packet->size) {
    return verdict_malformed_ip_packet;
  }
  if (!is_ipv4 && ip->bytes[6] != tcp && ip->bytes[6] != udp) {
    const struct InnerTransport transport = read_inner_transport(context, packet, ip, is_ipv4);
    packet->may_be_neighbor_request =
        transport.protocol == icmpv6 && transport.first_word >> 24U == neighbor_solicitation;
  }
  // A router does not forward link-layer broadcasts or multicasts, even by a default route.
  if (headers->ethernet[0] & 1U) return verdict_no_route;

  const struct SteeringAddress destination =
      get_header_address(ip, is_ipv4, address_field_destination);
  __u32 route = find_longest_route(context, network, packet->vni, destination, is_ipv4);
  if (route & route_group_flag) {
    const __u64 flow_hash =
        hash_inner_flow(ip, is_ipv4, read_inner_transport(context, packet, ip, is_ipv4));
    const struct NetworkValue* group = find_prefix_value(
        context, network_key_group, packet->vni, destination, is_ipv4, route - route_group_flag);
    route = group ? select_group_tunnel(group, flow_hash) : 0;
  }
  if (route == discard_route) route = 0;
  packet->tunnel_index = route == service_route ? 0 : route;
  return route != 0 ? verdict_accepted : verdict_no_route;
}

IPSECGW_STEERING_INLINE enum SteeringVerdict find_tenant_tunnel(struct SteeringContext* context,
                                                                struct SteeringPacket* packet) {
  enum { valid_vni_flag = 0x08, ipv4_ether_type = 0x0800, ipv6_ether_type = 0x86dd };
  enum {
    ipv4_size = steering_vxlan_headers_size + steering_ipv4_header_size,
    ipv6_size = steering_vxlan_headers_size + steering_ipv6_header_size,
  };
  // A header that the packet is too short for stays zero, at least in part.
  struct TenantHeaders headers;
  __builtin_memset(&headers, 0, sizeof(headers));
  __u8* bytes = (__u8*)&headers + sizeof(headers.padding);
  if (packet->size >= ipv6_size) {
    read_packet_bytes(context, packet->offset, bytes, ipv6_size);
  } else if (packet->size >= ipv4_size) {
    read_packet_bytes(context, packet->offset, bytes, ipv4_size);
  } else if (packet->size >= steering_vxlan_headers_size) {
    read_packet_bytes(context, packet->offset, bytes, steering_vxlan_headers_size);
  }
  if ((headers.vxlan[0] & valid_vni_flag) == 0) return verdict_malformed_vxlan;

  packet->vni = (__u32)headers.vxlan[4] << 16U | (__u32)headers.vxlan[5] << 8U | headers.vxlan[6];
  const struct NetworkEntry* network = find_network_entry(context, packet->vni);
  if (!network) return verdict_unknown_vni;
  packet->network_uid = network->uid;
  if (!is_same_address(network->first_vtep, packet->source) &&
      !find_prefix_value(context, network_key_vtep, packet->vni, packet->source, 0, 128)) {
    return verdict_unknown_vtep;
  }
  const __u32 ether_type = (__u32)headers.ethernet[12] << 8U | headers.ethernet[13];
  if (ether_type == ipv4_ether_type)
    return route_inner_packet(context, network, &headers, 1, packet);
  if (ether_type == ipv6_ether_type)
    return route_inner_packet(context, network, &headers, 0, packet);
  packet->may_be_neighbor_request = 1;
  return verdict_unsupported_ether_type;
}

// The first stage. It sets tunnel_index, network_uid and payload_size.
IPSECGW_STEERING_INLINE enum SteeringVerdict find_packet_tunnel(struct SteeringContext* context,
                                                                struct SteeringPacket* packet) {
  if (packet->is_from_tenant) return find_tenant_tunnel(context, packet);
  __u32 spi = 0;
  if (packet->size < steering_esp_header_size ||
      !read_packet_bytes(context, packet->offset, &spi, sizeof(spi))) {
    return verdict_malformed_esp;
  }
  packet->tunnel_index = IPSECGW_FROM_BIG_ENDIAN(32, spi) >> steering_spi_slot_bits;
  packet->network_uid = get_tunnel_network_uid(context, packet->tunnel_index);
  packet->payload_size = packet->size;
  return verdict_accepted;
}

// The second stage. It sets worker_slot, which is the standby's if the worker has failed.
IPSECGW_STEERING_INLINE enum SteeringVerdict find_packet_worker(
    const struct SteeringContext* context, struct SteeringPacket* packet) {
  const __u32 target = get_tunnel_target(context, packet->tunnel_index);
  if (target == 0) return verdict_unknown_tunnel;
  packet->worker_slot = target % worker_slot_count;
  if (is_worker_live(context, packet->worker_slot)) return verdict_accepted;
  packet->worker_slot = target >> worker_slot_bits;
  return is_worker_live(context, packet->worker_slot) ? verdict_accepted : verdict_no_worker;
}

// In the kernel, several CPUs may charge one meter.
IPSECGW_STEERING_INLINE void add_meter_charge(__s64* charged_until, __s64 full_time,
                                              __u64 nanoseconds, __u64 max_nanoseconds) {
  if (nanoseconds > max_nanoseconds) nanoseconds = max_nanoseconds;
  if (*charged_until < full_time) {
    *charged_until = full_time + (__s64)nanoseconds;
  } else {
#ifdef __cplusplus
    *charged_until += (__s64)nanoseconds;
#else
    __sync_fetch_and_add(charged_until, nanoseconds);
#endif
  }
}

// What an aggregate or a single packet charges to a meter.
struct MeterCharge {
  __s64 time;
  __u32 packet_count;
  __u32 byte_count;
  __u64 max_nanoseconds;
};

// Returns whether the meter has any credit, and if so charges it.
IPSECGW_STEERING_INLINE int charge_meter(struct MeterState* meter, struct MeterCost cost,
                                         __s64 burst_nanoseconds, struct MeterCharge charge) {
  if (meter->packets_charged_until > charge.time || meter->bytes_charged_until > charge.time) {
    return 0;
  }
  add_meter_charge(&meter->packets_charged_until, charge.time - burst_nanoseconds,
                   cost.nanoseconds_per_packet * charge.packet_count, charge.max_nanoseconds);
  add_meter_charge(&meter->bytes_charged_until, charge.time - burst_nanoseconds,
                   cost.nanoseconds_per_kibibyte * charge.byte_count / 1024,
                   charge.max_nanoseconds);
  return 1;
}

IPSECGW_STEERING_INLINE enum SteeringClass get_steering_class(const struct SteeringPacket* packet,
                                                              struct SteeringAddress peer_address) {
  if (packet->is_from_tenant) return steering_class_outbound;
  return is_same_address(packet->source, peer_address) ? steering_class_from_peer
                                                       : steering_class_from_other_address;
}

// The third stage, for a tunnel that has limits. meters has one element for each class.
IPSECGW_STEERING_INLINE enum SteeringVerdict apply_tunnel_limits(
    const struct TunnelLimits* limits, struct MeterState* meters,
    const struct SteeringPacket* packet, struct MeterCharge charge) {
  const enum SteeringClass traffic_class = get_steering_class(packet, limits->peer_address);
  const struct ClassLimit* limit = &limits->classes[traffic_class];
  if (limits->worker_slot != packet->worker_slot || charge.time >= limit->expiry_time ||
      charge_meter(&meters[traffic_class], limit->cost, steering_burst_nanoseconds, charge)) {
    return verdict_accepted;
  }
  return verdict_worker_rate_limit;
}
