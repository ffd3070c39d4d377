// Keeps a flood out of the agent's receive queues. See journal/flood-policing.md.
#pragma once

#include "steering_policing.bpf.h"

enum { source_bucket_bits = 16 };

// Each field is the state of the PacketBudget of that name.
struct SourceBuckets {
  __s64 reserved;
  __s64 source;
};

struct SharedBuckets {
  __s64 sides[steering_side_count];
  __s64 relayed;
};

IPSECGW_DEFINE_ARRAY(source_buckets, struct SourceBuckets, 1 << source_bucket_bits);
IPSECGW_DEFINE_ARRAY(shared_buckets, struct SharedBuckets, 1);

// Returns whether the bucket has any credit, and if so charges it.
static __always_inline int charge_budget(__s64* full_time, const struct PacketBudget* budget,
                                         __u32 packet_count, __s64 time) {
  if (*full_time - time > budget->nanoseconds_per_packet * (budget->burst_packet_count - 1))
    return 0;
  add_meter_charge(full_time, time, budget->nanoseconds_per_packet * packet_count, ~0ULL);
  return 1;
}

// The prefix is that of get_source_prefix(). Each network of a VTEP counts as a source.
static __always_inline __u32 hash_source_prefix(const struct SteeringPacket* packet, int is_ipv4) {
  const __u64 multiplier = 0x9e3779b97f4a7c15ULL;
  const __u64 prefix = is_ipv4 || packet->is_from_tenant
                           ? packet->source.high_bits * multiplier + packet->source.low_bits
                           : packet->source.high_bits >> 16;
  __u64 hash = (prefix ^ config.agent_budgets.hash_seed) * multiplier;
  hash = (hash ^ (hash >> 32) ^ ((__u64)packet->vni << 1 | packet->is_from_tenant)) * multiplier;
  return hash >> (64 - source_bucket_bits);
}

// For IKE, keepalives, probes, neighbor requests and whatever is malformed.
static __always_inline int admit_control_packet(const struct SteeringPacket* packet, int is_ipv4,
                                                __u32 packet_count, __s64 time) {
  const struct AgentBudgets* budgets = &config.agent_budgets;
  const __u32 source_index = hash_source_prefix(packet, is_ipv4);
  const __u32 shared_index = 0;
  struct SourceBuckets* source = bpf_map_lookup_elem(&source_buckets, &source_index);
  struct SharedBuckets* shared = bpf_map_lookup_elem(&shared_buckets, &shared_index);
  if (!source || !shared) return 1;
  __s64* side = packet->is_from_tenant ? &shared->sides[1] : &shared->sides[0];
  return charge_budget(&source->reserved, &budgets->reserved, packet_count, time) ||
         (charge_budget(&source->source, &budgets->source, packet_count, time) &&
          charge_budget(side, &budgets->side, packet_count, time));
}

// For a tunnel's packet that the program cannot send to its worker. An aggregate costs the agent
// about as much as one packet.
static __always_inline int admit_relayed_packet(const struct SteeringPacket* packet,
                                                struct MeterCharge charge) {
  const __u32 shared_index = 0;
  struct SharedBuckets* shared = bpf_map_lookup_elem(&shared_buckets, &shared_index);
  return !shared ||
         charge_budget(&shared->relayed, &config.agent_budgets.relayed, 1, charge.time) ||
         is_committed(packet, charge);
}
