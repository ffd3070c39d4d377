// The maps of steering_program.bpf.c, and what steering_function.h needs to read them.
#pragma once

#include "../../steering/steering_function.h"
#include "steering_program_maps.h"

// The agent reads and writes these in place.
#define IPSECGW_DEFINE_ARRAY(name, Value, entry_count) \
  struct {                                             \
    __uint(type, BPF_MAP_TYPE_ARRAY);                  \
    __uint(map_flags, BPF_F_MMAPABLE);                 \
    __uint(max_entries, entry_count);                  \
    __type(key, __u32);                                \
    __type(value, Value);                              \
  } name SEC(".maps")

// An absent entry takes 16 bytes.
#define IPSECGW_DEFINE_HASH(name, Key, Value, entry_count) \
  struct {                                                 \
    __uint(type, BPF_MAP_TYPE_HASH);                       \
    __uint(map_flags, BPF_F_NO_PREALLOC);                  \
    __uint(max_entries, entry_count);                      \
    __type(key, Key);                                      \
    __type(value, Value);                                  \
  } name SEC(".maps")

struct SteeringProgramConfig config SEC(".data.config");

// What a CPU may send to a worker without writing to the worker's entry, which all CPUs share.
struct LinkCredit {
  __s64 time;  // It holds for one step of the coarse clock, so its counters are never old.
  __u32 worker_slot;
  __u32 next_counter;
  __u32 packet_count;  // Sent so far.
  __u32 byte_count;
  __u32 is_within_budget;
};

enum { link_credit_count = 256 };

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, link_credit_count);
  __type(key, __u32);
  __type(value, struct LinkCredit);
} link_credits SEC(".maps");

// The kernel pads an array's values to 8 bytes.
struct TargetPair {
  __u32 targets[2];
};

IPSECGW_DEFINE_ARRAY(targets, struct TargetPair, (1 << (32 - steering_spi_slot_bits)) / 2);
IPSECGW_DEFINE_ARRAY(workers, struct WorkerEntry, worker_slot_count);
IPSECGW_DEFINE_ARRAY(cpu_states, struct SteeringCpuState, 1);  // The agent sets its size.
IPSECGW_DEFINE_HASH(networks, __u32, struct NetworkEntry, 1 << 18);
// A prefix takes at most one bucket and one group.
IPSECGW_DEFINE_HASH(network_values, struct NetworkKey, struct NetworkValue, 1 << 21);
// The networks of which network_values lacks an entry. The value is unused.
IPSECGW_DEFINE_HASH(relayed_networks, __u32, __u32, 1 << 18);
IPSECGW_DEFINE_HASH(commitments, __u32, struct CommitmentEntry, 1 << 19);
IPSECGW_DEFINE_HASH(limits, __u32, struct TunnelLimits, 1 << 19);
IPSECGW_DEFINE_HASH(accounts, __u32, struct SteeringAccount, 1 << 19);

struct SteeringContext {
  void* buffer;
  int is_xdp;  // A constant, so that each program has only its own helpers.
};

IPSECGW_STEERING_INLINE int read_packet_bytes(const struct SteeringContext* context, __u32 offset,
                                              void* output, __u32 size) {
  return (context->is_xdp ? bpf_xdp_load_bytes(context->buffer, offset, output, size)
                          : bpf_skb_load_bytes(context->buffer, offset, output, size)) == 0;
}

IPSECGW_STEERING_INLINE const struct NetworkEntry* find_network_entry(
    __attribute__((unused)) struct SteeringContext* context, __u32 vni) {
  return bpf_map_lookup_elem(&networks, &vni);
}

IPSECGW_STEERING_INLINE const struct NetworkValue* find_network_value(
    __attribute__((unused)) const struct SteeringContext* context, const struct NetworkKey* key) {
  return bpf_map_lookup_elem(&network_values, key);
}

IPSECGW_STEERING_INLINE __u32 get_tunnel_target(__attribute__((unused))
                                                const struct SteeringContext* context,
                                                __u32 tunnel_index) {
  const __u32 pair_index = tunnel_index / 2;
  const volatile struct TargetPair* pair = bpf_map_lookup_elem(&targets, &pair_index);
  return pair ? pair->targets[tunnel_index % 2] : 0;
}

IPSECGW_STEERING_INLINE __u64 get_tunnel_network_uid(__attribute__((unused))
                                                     const struct SteeringContext* context,
                                                     __u32 tunnel_index) {
  const struct CommitmentEntry* entry = bpf_map_lookup_elem(&commitments, &tunnel_index);
  return entry ? entry->network_uid : 0;
}

static __always_inline struct WorkerEntry* find_worker_entry(__u32 slot) {
  return bpf_map_lookup_elem(&workers, &slot);
}

IPSECGW_STEERING_INLINE int is_worker_live(__attribute__((unused))
                                           const struct SteeringContext* context,
                                           __u32 slot) {
  const struct WorkerEntry* worker = find_worker_entry(slot);
  return worker && worker->path != worker_path_absent;
}
