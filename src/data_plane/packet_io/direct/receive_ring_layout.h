// The memory that receive_rings.bpf.c shares with its process. This header is both C and C++.
#pragma once

#include <linux/types.h>

enum {
  max_receive_ring_count = 1024,
  max_steered_headers_size = 72,  // SteeredHeader, IPv6 and UDP.
  // An aggregate that is steered on this machine stays whole even if its headers take it past 64
  // KiB.
  max_ring_payload_size = 0xffff + max_steered_headers_size,
};

// Each has its own cache line.
struct __attribute__((aligned(64))) ReceiveRingState {
  __u64 drop_count;
  __u64 excess_drop_count;
  // Set by a reader that waits for the descriptor. The writer that clears it wakes the reader.
  __u32 needs_wake_up;
};

struct ReceiveRingDirectory {
  __u32 address[4];             // IPv4 is in the first word, and the others are zero.
  __u16 ring_numbers[1 << 16];  // By UDP port: the index of its ring plus 1, or zero.
  struct ReceiveRingState states[max_receive_ring_count];
};

// The UDP payload follows.
struct ReceiveRingRecord {
  __u64 receive_nanoseconds;  // CLOCK_MONOTONIC
  __u32 source_address[4];
  __u16 source_port;
  __u16 segment_size;  // Of a GSO or GRO aggregate, and otherwise zero.
  __u32 payload_size;
};
