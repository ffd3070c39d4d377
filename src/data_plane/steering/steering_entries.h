// The table entries that steering_function.h reads. This header is both C, for BPF, and C++. No
// structure has implicit padding, because the kernel compares keys as bytes.
#pragma once

#include <linux/types.h>

#define IPSECGW_STEERING_INLINE static inline __attribute__((always_inline))

// In host byte order. An IPv4 address is mapped into ::ffff:0:0/96, and so are its prefix lengths.
struct SteeringAddress {
  __u64 high_bits;
  __u64 low_bits;
};

enum {
  mapped_ipv4_prefix_length = 96,
  // A network has one level of buckets for each route_stride prefix lengths. Lengths 17 to 20, for
  // example, are in the buckets of length 16.
  route_stride = 4,
  route_level_count = 32,
  route_slot_count = 16,
  inline_route_count = 2,
  // A route is zero for none, a tunnel index, or this flag and the prefix length of a tunnel group.
  route_group_flag = 0x40000000,
  service_route = 0x20000000,  // The route of a network's service address.
  discard_route = 0x10000000,  // That of an address pool, whose leases have longer prefixes.

  // A tunnel's target is the slot of its worker, above which is that of its standby. Zero is none.
  worker_slot_bits = 16,
  worker_slot_count = 0x10000,
};

enum NetworkKeyKind {
  network_key_bucket,  // The value has the route for each value of the next route_stride bits.
  network_key_group,   // The value has the tunnels that share the prefix, and then zeros.
  network_key_vtep,    // The value is unused.
};

struct NetworkKey {
  struct SteeringAddress address;
  __u32 vni;
  __u16 prefix_length;
  __u8 is_ipv4;
  __u8 kind;
};

struct NetworkValue {
  __u32 slots[route_slot_count];
};

struct InlineRoute {
  struct SteeringAddress address;
  __u32 route;
  __u16 prefix_length;
  __u16 is_ipv4;
};

// Most networks have one VTEP and one or two prefixes, and so need no NetworkKey.
struct NetworkEntry {
  struct SteeringAddress first_vtep;
  __u64 uid;
  __u32 level_masks[2];  // Indexed by is_ipv4. Each has a bit for every level with a bucket.
  struct InlineRoute inline_routes[inline_route_count];  // Longest first.
};

// The time for which traffic uses up a rate. Zero is unlimited.
struct MeterCost {
  __u64 nanoseconds_per_packet;
  __u64 nanoseconds_per_kibibyte;
};

// Token buckets, as the times until which they are used up.
struct MeterState {
  __s64 packets_charged_until;
  __s64 bytes_charged_until;
};

// As proto::TrafficClass.
enum SteeringClass {
  steering_class_outbound,
  steering_class_from_peer,
  steering_class_from_other_address,
  steering_class_count,
};

struct ClassLimit {
  struct MeterCost cost;
  __s64 expiry_time;
};

// What the worker in worker_slot has asked front ends to let through for a tunnel.
struct TunnelLimits {
  struct SteeringAddress peer_address;
  __u64 worker_slot;
  struct ClassLimit classes[steering_class_count];
};

// Each is also a DropReason.
#define IPSECGW_FOR_EACH_STEERING_DROP(X) \
  X(malformed_esp)                        \
  X(malformed_vxlan)                      \
  X(malformed_ip_packet)                  \
  X(unsupported_ether_type)               \
  X(unknown_vni)                          \
  X(unknown_vtep)                         \
  X(no_route)                             \
  X(unknown_tunnel)                       \
  X(ike_overload)                         \
  X(no_worker)                            \
  X(above_fair_share)                     \
  X(worker_rate_limit)

#define IPSECGW_DECLARE_VERDICT(name) verdict_##name,
enum SteeringVerdict {
  verdict_accepted,
  IPSECGW_FOR_EACH_STEERING_DROP(IPSECGW_DECLARE_VERDICT) verdict_count
};
#undef IPSECGW_DECLARE_VERDICT

// One ESP packet or VXLAN payload. The caller sets the first fields, and each stage adds its own.
struct SteeringPacket {
  struct SteeringAddress source;
  __u32 offset;  // For read_packet_bytes().
  __u32 size;
  __u32 is_from_tenant;

  __u32 vni;
  __u32 tunnel_index;  // Zero in an accepted packet from a tenant: it is for the service address.
  __u32 payload_size;  // Of the ESP packet or the inner IP packet.
  // It is from a VTEP of the network, and may be ARP or a neighbor solicitation.
  __u32 may_be_neighbor_request;
  __u32 worker_slot;
  __u64 network_uid;  // Of the VNI, or for ESP of the tunnel.
};

IPSECGW_STEERING_INLINE struct SteeringAddress map_ipv4_address(__u32 address) {
  const struct SteeringAddress result = {0, 0xffff00000000ULL | address};
  return result;
}

IPSECGW_STEERING_INLINE int is_same_address(struct SteeringAddress left,
                                            struct SteeringAddress right) {
  return ((left.high_bits ^ right.high_bits) | (left.low_bits ^ right.low_bits)) == 0;
}

IPSECGW_STEERING_INLINE struct SteeringAddress truncate_address(struct SteeringAddress address,
                                                                __u32 prefix_length) {
  const __u64 mask = ~(~0ULL >> (prefix_length % 64));
  if (prefix_length < 64) {
    address.high_bits &= mask;
    address.low_bits = 0;
  } else if (prefix_length < 128) {
    address.low_bits &= mask;
  }
  return address;
}

IPSECGW_STEERING_INLINE __u32 get_route_slot(struct SteeringAddress address, __u32 level) {
  const __u64 bits = level * route_stride < 64 ? address.high_bits : address.low_bits;
  return (__u32)(bits >> (64 - route_stride - level * route_stride % 64)) % route_slot_count;
}
