// Redirects the frames that match a rule of their queue to that queue's AF_XDP socket. The kernel
// keeps all others, including ARP, ICMP, fragments, and packets with options or extension headers.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
// libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "../ingress_rules.h"
#include "xdp_filter_maps.h"

enum { ipv4_fragment_mask = 0x3fff };  // More Fragments and the offset.
enum { ip_protocol_udp = 17 };

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, xdp_max_queue_count);
  __type(key, __u32);
  __type(value, struct XdpQueueRules);
} queue_rules SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __uint(max_entries, xdp_max_queue_count);
  __type(key, __u32);
  __type(value, __u32);
} queue_sockets SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, xdp_max_queue_count);
  __type(key, __u32);
  __type(value, struct XdpQueueBinding);
} queue_bindings SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, xdp_max_queue_count);
  __type(key, __u32);
  __type(value, struct IngressRules);
} ingress_rules SEC(".maps");

// Fills destination and returns 1 if the frame holds a whole IP packet.
static __always_inline int parse_destination(const struct ethhdr* ethernet, const void* end,
                                             struct XdpMapRule* destination) {
  if ((const void*)(ethernet + 1) > end) return 0;
  if (ethernet->h_proto == bpf_htons(ETH_P_IP)) {
    const struct iphdr* ip = (const void*)(ethernet + 1);
    const struct udphdr* udp = (const void*)(ip + 1);
    if ((const void*)(udp + 1) > end) return 0;
    *destination = (struct XdpMapRule){{ip->daddr}, udp->dest, 4, ip->protocol};
    return ip->ihl * 4 == sizeof(*ip) && (ip->frag_off & bpf_htons(ipv4_fragment_mask)) == 0;
  }
  const struct ipv6hdr* ip = (const void*)(ethernet + 1);
  const struct udphdr* udp = (const void*)(ip + 1);
  if (ethernet->h_proto != bpf_htons(ETH_P_IPV6) || (const void*)(udp + 1) > end) return 0;
  const __u32* words = ip->daddr.in6_u.u6_addr32;
  *destination =
      (struct XdpMapRule){{words[0], words[1], words[2], words[3]}, udp->dest, 6, ip->nexthdr};
  return 1;
}

static __always_inline int matches_rule(const struct XdpMapRule* destination,
                                        const struct XdpMapRule* rule) {
  __u32 rule_bits = 0;
  __u32 different_bits = 0;
  for (int index = 0; index < 4; ++index) {
    rule_bits |= rule->address[index];
    different_bits |= rule->address[index] ^ destination->address[index];
  }
  return rule->ip_version == destination->ip_version && rule->protocol == destination->protocol &&
         (rule->port == 0 || rule->port == destination->port) &&
         (rule_bits == 0 || different_bits == 0);
}

static __always_inline int is_same_mac_address(const __u16* left, const __u16* right) {
  return left[0] == right[0] && left[1] == right[1] && left[2] == right[2];
}

static __always_inline int passes_ingress_rules(const struct xdp_md* context,
                                                const struct XdpMapRule* destination,
                                                enum IngressSide side) {
  const __u32 queue_index = context->rx_queue_index;
  const struct IngressRules* rules = bpf_map_lookup_elem(&ingress_rules, &queue_index);
  if (!rules || rules->rule_count == 0) return 1;
  const __u8* ip = (const __u8*)(long)context->data + sizeof(struct ethhdr);
  const __u8* end = (const __u8*)(long)context->data_end;
  const __u32 udp_size = destination->protocol == ip_protocol_udp ? sizeof(struct udphdr) : 0;
  struct FlowIds flows;
  if (destination->ip_version == 4) {
    if (ip + sizeof(struct iphdr) > end) return 1;
    const struct IngressDatagram datagram = {side, ip + offsetof(struct iphdr, saddr), sizeof(__be32),
                                             ip + sizeof(struct iphdr) + udp_size, end};
    flows = get_flow_ids(&datagram, rules->seed);
  } else {
    if (ip + sizeof(struct ipv6hdr) > end) return 1;
    const struct IngressDatagram datagram = {side, ip + offsetof(struct ipv6hdr, saddr), sizeof(struct in6_addr),
                                             ip + sizeof(struct ipv6hdr) + udp_size, end};
    flows = get_flow_ids(&datagram, rules->seed);
  }
  return (bpf_get_prandom_u32() & max_pass_limit) <= find_pass_limit(rules, &flows);
}

static __always_inline int redirect_frame(const struct xdp_md* context,
                                          const struct XdpMapRule* destination, int rule_index) {
  const __u32 queue_index = context->rx_queue_index;
  // The kernel removes a closed socket from the map, which ends its ingress rules too.
  if (!bpf_map_lookup_elem(&queue_sockets, &queue_index)) return XDP_PASS;
  const struct XdpQueueBinding* binding = bpf_map_lookup_elem(&queue_bindings, &queue_index);
  if (binding && binding->interface_index != 0) {
    // A bond runs a native program on its members, whose frames a socket on the bond would drop.
    if (binding->interface_index != context->ingress_ifindex) return XDP_PASS;
    if (!passes_ingress_rules(context, destination, binding->rule_sides[rule_index])) return XDP_DROP;
  }
  return (int)bpf_redirect_map(&queue_sockets, queue_index, XDP_PASS);
}

// Without frags, a driver refuses the program on an interface with jumbo frames.
SEC("xdp.frags")
int ipsecgw_filter(struct xdp_md* context) {
  const __u32 queue_index = context->rx_queue_index;
  const struct XdpQueueRules* queue = bpf_map_lookup_elem(&queue_rules, &queue_index);
  const void* frame = (void*)(long)context->data;
  struct XdpMapRule destination;
  if (!queue || bpf_xdp_get_buff_len(context) > xdp_max_frame_size ||
      !parse_destination(frame, (void*)(long)context->data_end, &destination) ||
      !is_same_mac_address(frame, queue->mac_address)) {
    return XDP_PASS;
  }
  for (int index = 0; index < xdp_max_rule_count; ++index) {
    if (matches_rule(&destination, &queue->rules[index])) {
      return redirect_frame(context, &destination, index);
    }
  }
  return XDP_PASS;
}
