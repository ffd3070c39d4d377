// Turns a received frame into a steered datagram, without copying its payload.
#pragma once

#include "../../packet_io/direct/steered_header.h"
#include "steering_tables.bpf.h"

struct Frame {
  __u32 interface_index;
  __u32 is_ipv4;
  __u32 ip_size;
  __u32 segment_size;  // Zero unless it is an aggregate.
  __u32 has_udp_checksum;
  __u32 is_for_ike_port;

  __u32 packet_count;
  __u32 wire_size;           // Of the IP packet of one segment.
  __u32 is_inner_aggregate;  // It is one VXLAN datagram with many TCP segments.

  __u32 path;
  __u32 output_index;
  __u32 counter;
  __u32 is_excess;
};

static __always_inline __u64 sum_words(const __u32* words, int word_count) {
  __u64 sum = 0;
  for (int index = 0; index < word_count; ++index) sum += words[index];
  return sum;
}

static __always_inline __u16 fold_checksum(__u64 sum) {
  for (int round = 0; round < 3; ++round) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

static __always_inline __u32 get_encapsulation_size(int is_link_ipv4) {
  return (is_link_ipv4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr)) + sizeof(struct udphdr) +
         sizeof(struct SteeredHeader);
}

enum HeaderRoom {
  header_room_added,
  header_room_refused,  // The frame is unchanged.
  header_room_malformed,
};

// Clears has_udp_checksum unless segmentation will compute the checksum of the new UDP header.
static __always_inline enum HeaderRoom add_header_room(const struct SteeringContext* context,
                                                       struct Frame* frame) {
  const int size = get_encapsulation_size(config.is_link_ipv4);
  if (context->is_xdp) {
    frame->has_udp_checksum = 0;
    return bpf_xdp_adjust_head(context->buffer, -size) == 0 ? header_room_added
                                                            : header_room_refused;
  }
  const __u64 tunnel_flags =
      (config.is_link_ipv4 ? BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 : BPF_F_ADJ_ROOM_ENCAP_L3_IPV6) |
      BPF_F_ADJ_ROOM_ENCAP_L4_UDP | BPF_F_ADJ_ROOM_ENCAP_L2(sizeof(struct SteeredHeader));
  const long status = bpf_skb_adjust_room(context->buffer, size, BPF_ADJ_ROOM_MAC,
                                          BPF_F_ADJ_ROOM_FIXED_GSO | tunnel_flags);
  frame->has_udp_checksum &= frame->is_inner_aggregate;
  // A tenant writes the inner length, so only the kernel's knowledge that a VXLAN device made the
  // frame tells an inner aggregate from datagrams of several tenants.
  if (status == 0) return frame->is_inner_aggregate ? header_room_malformed : header_room_added;
  // The kernel tracks one tunnel per frame, whose header then grows and must keep its IP version.
  if (status != -EALREADY || frame->is_ipv4 != config.is_link_ipv4 ||
      (frame->segment_size != 0 && !frame->is_inner_aggregate) ||
      bpf_skb_adjust_room(context->buffer, size, BPF_ADJ_ROOM_MAC, BPF_F_ADJ_ROOM_FIXED_GSO) != 0) {
    return header_room_refused;
  }
  return header_room_added;
}

static __always_inline int write_headers(const struct SteeringContext* context,
                                         const struct Frame* frame,
                                         const struct SteeredHeader* steered,
                                         const struct WorkerEntry* worker, int is_ipv4) {
  enum { hop_limit = 64, dont_fragment_flag = 0x4000 };
  struct {
    __u16 padding;
    __u16 mac_addresses[ETH_ALEN];
    __be16 ether_type;
    __be32 words[18];
  } headers;
  __builtin_memcpy(headers.mac_addresses, worker->mac_addresses, sizeof(headers.mac_addresses));
  headers.ether_type = bpf_htons(is_ipv4 ? ETH_P_IP : ETH_P_IPV6);

  const __u32 udp_size = sizeof(struct udphdr) + sizeof(*steered) + frame->ip_size;
  const int address_word_count = is_ipv4 ? 1 : 4;
  __be32* addresses = &headers.words[is_ipv4 ? 3 : 2];
  for (int index = 0; index < address_word_count; ++index) {
    addresses[index] = config.link_address[index];
    addresses[address_word_count + index] = worker->address[index];
  }
  if (is_ipv4) {
    // The lengths of an aggregate can overflow. Its segmentation replaces them.
    headers.words[0] = bpf_htonl(0x45 << 24 | (__u16)(sizeof(struct iphdr) + udp_size));
    headers.words[1] = bpf_htonl(dont_fragment_flag);
    headers.words[2] = bpf_htonl(hop_limit << 24 | IPPROTO_UDP << 16);
    const __u16 checksum = ~fold_checksum(sum_words(headers.words, 5));
    headers.words[2] |= bpf_htonl(bpf_ntohs(checksum));
  } else {
    headers.words[0] = bpf_htonl(6 << 28);
    headers.words[1] = bpf_htonl(udp_size << 16 | IPPROTO_UDP << 8 | hop_limit);
  }

  __be32* udp = addresses + 2 * address_word_count;
  __u16 pseudo_header_sum = 0;
  if (frame->has_udp_checksum) {
    pseudo_header_sum = fold_checksum(sum_words(addresses, 2 * address_word_count) +
                                      bpf_htonl(udp_size + IPPROTO_UDP));
  }
  udp[0] = bpf_htonl((__u32)bpf_ntohs(config.link_port) << 16 | bpf_ntohs(worker->port));
  udp[1] = bpf_htonl(udp_size << 16 | bpf_ntohs(pseudo_header_sum));
  __builtin_memcpy(&udp[2], steered, sizeof(*steered));

  const __u32 size = ETH_HLEN + get_encapsulation_size(is_ipv4);
  return (context->is_xdp
              ? bpf_xdp_store_bytes(context->buffer, 0, headers.mac_addresses, size)
              : bpf_skb_store_bytes(context->buffer, 0, headers.mac_addresses, size, 0)) == 0;
}

// Call it after add_header_room(). Returns zero on failure.
static __always_inline int write_encapsulation(const struct SteeringContext* context,
                                               const struct Frame* frame,
                                               const struct SteeringPacket* packet,
                                               const struct WorkerEntry* worker) {
  const __u8 tenant_kind =
      frame->segment_size != 0 ? steered_kind_tenant_aggregate : steered_kind_tenant;
  const __u32 index = packet->tunnel_index;
  const struct SteeredHeader steered = {
      .kind = packet->is_from_tenant ? tenant_kind : steered_kind_esp,
      .tunnel_index = {index >> 16 | (frame->is_excess ? steered_excess_flag : 0), index >> 8,
                       index},
      .counter = bpf_htonl(frame->counter),
      .link_id = worker->link_id,
      .network_uid = bpf_cpu_to_be64(packet->network_uid)};
  return config.is_link_ipv4 ? write_headers(context, frame, &steered, worker, 1)
                             : write_headers(context, frame, &steered, worker, 0);
}
