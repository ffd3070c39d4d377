// What steering_program.bpf.c shares with KernelSteering, besides the steering entries. This header
// is both C and C++.
#pragma once

#include "../../steering/steering_entries.h"

enum {
  max_steering_interface_count = 16,  // Of each side.
  steering_side_count = 2,            // Indexed by is_from_tenant.
  // The key of an account is a tunnel index, or a VNI plus this.
  network_account_offset = 0x1000000,
};

struct SteeringSide {
  struct SteeringAddress address;
  __be16 port;
  __u16 accepts_raw_esp;
  __u16 is_ipv4;
  __be16 ike_port;                                        // Zero on the tenant side.
  __u32 interface_indexes[max_steering_interface_count];  // Followed by zeros.
};

IPSECGW_STEERING_INLINE int is_side_interface(const struct SteeringSide* side, __u32 index) {
  for (int position = 0; position < max_steering_interface_count; ++position) {
    if (side->interface_indexes[position] == index) return 1;
  }
  return 0;
}

// The rate and the depth of a bucket of packets. Its state is the time at which it is full again.
struct PacketBudget {
  __s64 nanoseconds_per_packet;
  __s64 burst_packet_count;
};

// What the program passes to the agent's sockets, which all tenants share.
struct AgentBudgets {
  struct PacketBudget reserved;  // Control packets of each source prefix, whatever others send.
  struct PacketBudget source;    // Further ones of each source prefix.
  struct PacketBudget side;      // The sum of those further ones.
  struct PacketBudget relayed;   // Data of any tunnel. Beyond it, only commitments pass.
  __u64 hash_seed;
};

struct SteeringProgramConfig {
  __s64 lease_expiry_time;  // From then on, the program ignores every packet.
  struct MeterCost worker_cost;
  __be32 link_address[4];
  __be16 link_port;
  __u16 is_link_ipv4;
  __u32 has_relayed_networks;
  struct AgentBudgets agent_budgets;
  struct SteeringSide sides[steering_side_count];
};

enum WorkerPath {
  worker_path_absent,                // The worker is not live.
  worker_path_agent,                 // The agent relays its packets.
  worker_path_ethernet,              // It is on another machine.
  worker_path_ethernet_without_xdp,  // The same, but its interface drops frames that XDP redirects.
  worker_path_local_ring,  // It is on this machine, whose receive program takes its packets.
  worker_path_local_socket,
};

struct WorkerEntry {
  __u32 path;
  __u32 interface_index;
  __u8 mac_addresses[12];  // Destination and source.
  __u16 mtu;
  __be16 port;
  __be32 address[4];
  __be64 link_id;
  __s64 limit_expiry_time;  // The latest of all its tunnels.

  // Only the program writes this cache line.
  struct MeterState meter __attribute__((aligned(64)));
  __u32 counter;
};

struct CommitmentEntry {
  struct SteeringAddress peer_address;
  // Nanoseconds per packet, or zero for no commitment.
  __u32 own_intervals[steering_side_count];
  __u32 shared_interval;
  __u32 vni;
  __u64 network_uid;
};

// The program creates one when it first polices or drops a packet of a tunnel or a network.
struct SteeringAccount {
  struct MeterState limit_meters[steering_class_count];
  struct MeterState commitment_meters[steering_side_count];
  __u64 drop_counts[verdict_count];
  struct SteeringAddress unknown_vtep;  // The source of the latest such drop.
};

struct SteeringCpuState {
  __u64 run_sequence;  // Odd while the CPU is steering a packet.
  __u64 steered_byte_count;
  __u64 packet_counts[verdict_count][steering_side_count];
} __attribute__((aligned(64)));
