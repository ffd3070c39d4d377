// Keeps a flood out of a worker's receive queue. Its state is per tunnel and per worker, so the
// number of flows does not matter. See journal/kernel-steering.md.
#pragma once

#include "steering_tables.bpf.h"

// It exceeds the step of the coarse clock.
enum { worker_burst_nanoseconds = 20000000 };
// An aggregate passes whole, and the worker keeps only a burst of it. If the gap after it were
// longer than that burst, the tunnel would get less than its limit.
enum { max_aggregate_nanoseconds = steering_burst_nanoseconds / 8 };

// Returns null if the kernel has no memory for it.
static __always_inline struct SteeringAccount* open_account(__u32 key) {
  static const struct SteeringAccount empty_account;
  struct SteeringAccount* account = bpf_map_lookup_elem(&accounts, &key);
  if (account) return account;
  bpf_map_update_elem(&accounts, &key, &empty_account, BPF_NOEXIST);
  return bpf_map_lookup_elem(&accounts, &key);
}

static __always_inline int charge_commitment(__u32 account_key, __u32 side_index, __u32 interval,
                                             struct MeterCharge charge) {
  if (interval == 0) return 0;
  struct SteeringAccount* account = open_account(account_key);
  const struct MeterCost cost = {interval, 0};
  return !account || charge_meter(&account->commitment_meters[side_index], cost,
                                  steering_burst_nanoseconds, charge);
}

// Anyone can send ESP with a tunnel's SPI, so only that from its peer's address counts.
static __always_inline int is_committed(const struct SteeringPacket* packet,
                                        struct MeterCharge charge) {
  charge.time = bpf_ktime_get_ns();
  const __u32 tunnel_index = packet->tunnel_index;
  const __u32 side_index = packet->is_from_tenant & 1;
  const struct CommitmentEntry* entry = bpf_map_lookup_elem(&commitments, &tunnel_index);
  return entry &&
         get_steering_class(packet, entry->peer_address) != steering_class_from_other_address &&
         (charge_commitment(tunnel_index, side_index, entry->own_intervals[side_index], charge) ||
          charge_commitment(network_account_offset + entry->vni, side_index, entry->shared_interval,
                            charge));
}

// In both functions, charge has the coarse time.
static __always_inline enum SteeringVerdict apply_worker_limits(const struct WorkerEntry* worker,
                                                                const struct SteeringPacket* packet,
                                                                struct MeterCharge charge) {
  if (charge.time >= worker->limit_expiry_time) return verdict_accepted;
  const __u32 tunnel_index = packet->tunnel_index;
  const struct TunnelLimits* entry = bpf_map_lookup_elem(&limits, &tunnel_index);
  if (!entry) return verdict_accepted;
  struct SteeringAccount* account = open_account(tunnel_index);
  if (!account) return verdict_accepted;
  charge.time = bpf_ktime_get_ns();
  if (charge.packet_count > 1) charge.max_nanoseconds = max_aggregate_nanoseconds;
  return apply_tunnel_limits(entry, account->limit_meters, packet, charge);
}

// Returns the credit, in which next_counter is for this packet. Traffic within the worker's budget
// is too little to fill its queue, and so needs no call of is_committed().
static __always_inline struct LinkCredit* charge_link(struct WorkerEntry* worker, __u32 worker_slot,
                                                      struct MeterCharge charge) {
  enum { max_packet_count = 32 };
  const __u32 index = worker_slot % link_credit_count;
  struct LinkCredit* credit = bpf_map_lookup_elem(&link_credits, &index);
  if (!credit) return 0;
  if (credit->worker_slot == worker_slot) {
    credit->packet_count += charge.packet_count;
    credit->byte_count += charge.byte_count;
    if (credit->time == charge.time && credit->packet_count < max_packet_count) return credit;
    charge.packet_count = credit->packet_count;
    charge.byte_count = credit->byte_count;
  }
  *credit =
      (struct LinkCredit){.time = charge.time,
                          .worker_slot = worker_slot,
                          .next_counter = __sync_fetch_and_add(&worker->counter, max_packet_count),
                          .is_within_budget = charge_meter(&worker->meter, config.worker_cost,
                                                           worker_burst_nanoseconds, charge)};
  return credit;
}
