// The wire format in which a front end's steering program sends a packet to a worker. This header
// is both C, for BPF, and C++.
//
//   outer IP | UDP | SteeredHeader | the IP packet as it reached the gateway
//
// The outer addresses and ports are those of the link between the two. So steered packets, end
// markers and probes are one flow, which takes one path and one queue.
#pragma once

#include <linux/types.h>

// A link segment starts with a zero byte.
enum SteeredKind {
  steered_kind_esp = 0x51,
  steered_kind_tenant = 0x52,
  // The packet was a GSO aggregate when it was steered, so it may arrive as several datagrams.
  steered_kind_tenant_aggregate = 0x53,
};

// In the first byte of tunnel_index. The packet is above its tunnel's commitment, and so may not
// use the second half of the worker's queue.
enum { steered_excess_flag = 0x80 };

struct SteeredHeader {
  __u8 kind;
  __u8 tunnel_index[3];  // Big-endian, in the lower 20 bits.
  // Unique on this link until it wraps. Each CPU takes ranges of values, and may leave some unused.
  // The segments of a GSO aggregate share one value.
  __be32 counter;
  __be64 link_id;      // make_link_id(front end, worker)
  __be64 network_uid;  // As in LinkRecord.
};
