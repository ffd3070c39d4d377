// Copies each UDP datagram for a port that has a ring into that ring, and frees the packet. The
// kernel keeps all others, including fragments and packets with options or extension headers.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "receive_ring_layout.h"
#include "steered_header.h"

enum { ipv4_fragment_mask = 0x3fff };  // More Fragments and the offset.
enum { cache_line_size = 64 };
enum { record_overhead = BPF_RINGBUF_HDR_SZ + sizeof(struct ReceiveRingRecord) };

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct ReceiveRingDirectory);
} ring_directory SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, max_receive_ring_count);
  __type(key, __u32);
  __array(
      values, struct {
        __uint(type, BPF_MAP_TYPE_RINGBUF);
        __uint(max_entries, 1 << 16);  // Each ring has its own size.
      });
} rings SEC(".maps");

// Each fills udp and the source address of record, and returns the offset of the payload, or zero
// unless the packet is a whole UDP datagram for address.
static __always_inline __u32 parse_ipv4_datagram(struct __sk_buff* packet, const __u32* address,
                                                 struct udphdr* udp,
                                                 struct ReceiveRingRecord* record) {
  struct {
    struct iphdr ip;
    struct udphdr udp;
  } headers;
  if (bpf_skb_load_bytes(packet, ETH_HLEN, &headers, sizeof(headers)) != 0 ||
      headers.ip.ihl * 4 != sizeof(headers.ip) || headers.ip.protocol != IPPROTO_UDP ||
      (headers.ip.frag_off & bpf_htons(ipv4_fragment_mask)) != 0 ||
      ((headers.ip.daddr ^ address[0]) | address[1] | address[2] | address[3]) != 0) {
    return 0;
  }
  *udp = headers.udp;
  record->source_address[0] = headers.ip.saddr;
  return ETH_HLEN + sizeof(headers);
}

static __always_inline __u32 parse_ipv6_datagram(struct __sk_buff* packet, const __u32* address,
                                                 struct udphdr* udp,
                                                 struct ReceiveRingRecord* record) {
  struct {
    struct ipv6hdr ip;
    struct udphdr udp;
  } headers;
  if (bpf_skb_load_bytes(packet, ETH_HLEN, &headers, sizeof(headers)) != 0 ||
      headers.ip.nexthdr != IPPROTO_UDP) {
    return 0;
  }
  for (int index = 0; index < 4; ++index) {
    if (headers.ip.daddr.in6_u.u6_addr32[index] != address[index]) return 0;
    record->source_address[index] = headers.ip.saddr.in6_u.u6_addr32[index];
  }
  *udp = headers.udp;
  return ETH_HLEN + sizeof(headers);
}

// Returns zero if the ring is full.
static __always_inline int append_record(void* ring, struct ReceiveRingState* state,
                                         const struct ReceiveRingRecord* header,
                                         struct __sk_buff* packet, __u32 offset, __u64 size) {
  // The verifier requires a constant size, which it knows separately for each exit of this loop.
  __u64 capacity = 3 * cache_line_size - record_overhead;
  while (capacity < size) capacity += (capacity / 4 + cache_line_size) & -cache_line_size;
  struct ReceiveRingRecord* record = bpf_ringbuf_reserve(ring, sizeof(*record) + capacity, 0);
  if (!record) return 0;
  *record = *header;
  bpf_skb_load_bytes(packet, offset, record + 1, size);
  // The exchange is a barrier: a reader that sets the flag after it will see the reservation.
  const __u32 needs_wake_up = __sync_lock_test_and_set(&state->needs_wake_up, 0);
  bpf_ringbuf_submit(record, needs_wake_up ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP);
  return 1;
}

static __always_inline int is_excess_without_room(void* ring, struct __sk_buff* packet,
                                                  __u32 offset) {
  __u8 header[2];
  return bpf_skb_load_bytes(packet, offset, header, sizeof(header)) == 0 &&
         header[0] >= steered_kind_esp && header[0] <= steered_kind_tenant_aggregate &&
         (header[1] & steered_excess_flag) != 0 &&
         2 * bpf_ringbuf_query(ring, BPF_RB_AVAIL_DATA) > bpf_ringbuf_query(ring, BPF_RB_RING_SIZE);
}

// bpf_skb_adjust_room() clears gso_segs, so an aggregate that was steered on this machine has none.
static __always_inline __u32 count_segments(const struct __sk_buff* packet, __u32 size) {
  if (packet->gso_size == 0 || size <= max_steered_headers_size) return 1;
  if (packet->gso_segs != 0) return packet->gso_segs;
  return (size - max_steered_headers_size - 1) / packet->gso_size + 1;
}

SEC("tc")
int ipsecgw_receive(struct __sk_buff* packet) {
  const __u32 zero = 0;
  struct ReceiveRingDirectory* directory = bpf_map_lookup_elem(&ring_directory, &zero);
  if (!directory) return TC_ACT_UNSPEC;
  struct ReceiveRingRecord record = {.segment_size = packet->gso_size};
  struct udphdr udp = {0};
  __u32 offset = 0;
  if (packet->protocol == bpf_htons(ETH_P_IP)) {
    offset = parse_ipv4_datagram(packet, directory->address, &udp, &record);
  } else if (packet->protocol == bpf_htons(ETH_P_IPV6)) {
    offset = parse_ipv6_datagram(packet, directory->address, &udp, &record);
  }
  // A tagged frame belongs to another network, whose VLAN interface is above this one.
  if (offset == 0 || packet->vlan_present) return TC_ACT_UNSPEC;

  __u64 ring_index = (__u64)directory->ring_numbers[bpf_ntohs(udp.dest)] - 1;
  // A short frame has padding, and only the length field of an aggregate may be out of date.
  __u64 size = record.segment_size != 0 ? packet->len - offset : bpf_ntohs(udp.len) - sizeof(udp);
  barrier_var(ring_index);  // Otherwise the compiler checks copies, whose bounds the verifier loses.
  barrier_var(size);
  if (ring_index >= max_receive_ring_count || size > max_ring_payload_size) return TC_ACT_UNSPEC;
  barrier_var(size);
  if (size < 1 || offset + size > packet->len) return TC_ACT_UNSPEC;
  struct ReceiveRingState* state = &directory->states[ring_index];
  const __u32 key = ring_index;
  void* ring = bpf_map_lookup_elem(&rings, &key);
  if (!ring) return TC_ACT_UNSPEC;

  record.receive_nanoseconds = bpf_ktime_get_ns();
  record.source_port = bpf_ntohs(udp.source);
  record.payload_size = size;
  if (is_excess_without_room(ring, packet, offset)) {
    __sync_fetch_and_add(&state->excess_drop_count, count_segments(packet, size));
  } else if (!append_record(ring, state, &record, packet, offset, size)) {
    __sync_fetch_and_add(&state->drop_count, count_segments(packet, size));
  }
  return TC_ACT_SHOT;
}
