// Redirects the whole UDP and ESP packets for the gateway's endpoints to the link of a DPDK port.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/pkt_cls.h>
// libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "redirect_config.h"

// Of each segment of an aggregate: IPv6, UDP, VXLAN, IPv6 and TCP with options.
enum { max_segment_headers_size = 170 };

struct RedirectConfig config SEC(".data.config");

struct Destination {
  struct SteeringAddress address;
  __be16 port;
  __u8 protocol;
};

// Returns zero for a fragment or a packet with options.
static __always_inline int read_destination(struct __sk_buff* buffer, int is_ipv4,
                                            struct Destination* destination) {
  union {
    __u8 bytes[48];
    __be16 halves[24];
    __be32 words[12];
    __be64 double_words[6];
  } ip;
  if (is_ipv4) {
    if (bpf_skb_load_bytes(buffer, ETH_HLEN, &ip, 28) != 0) return 0;
    *destination = (struct Destination){map_ipv4_address(bpf_ntohl(ip.words[4])), ip.halves[11], ip.bytes[9]};
    return ip.bytes[0] == 0x45 && (ip.halves[3] & bpf_htons(0x3fff)) == 0;
  }
  if (bpf_skb_load_bytes(buffer, ETH_HLEN, &ip, 48) != 0) return 0;
  *destination = (struct Destination){
      {bpf_be64_to_cpu(ip.double_words[3]), bpf_be64_to_cpu(ip.double_words[4])}, ip.halves[21], ip.bytes[6]};
  return 1;
}

static __always_inline int is_for_side(const struct SteeringSide* side, const struct Destination* destination,
                                       int is_ipv4, __u32 interface_index) {
  return side->is_ipv4 == is_ipv4 && is_same_address(side->address, destination->address) &&
         (destination->protocol == IPPROTO_UDP
              ? destination->port == side->port || destination->port == side->ike_port
              : destination->protocol == IPPROTO_ESP && side->accepts_raw_esp) &&
         is_side_interface(side, interface_index);
}

SEC("tc")
int ipsecgw_redirect(struct __sk_buff* buffer) {
  const int is_ipv4 = buffer->protocol == bpf_htons(ETH_P_IP);
  const __u32 size = buffer->gso_size != 0 ? buffer->gso_size + max_segment_headers_size : buffer->len - ETH_HLEN;
  struct Destination destination;
  if ((!is_ipv4 && buffer->protocol != bpf_htons(ETH_P_IPV6)) || buffer->vlan_present ||
      buffer->pkt_type != PACKET_HOST || size > config.max_packet_size ||
      (__s64)bpf_ktime_get_coarse_ns() >= config.lease_expiry_time ||
      !read_destination(buffer, is_ipv4, &destination) ||
      !(is_for_side(&config.sides[0], &destination, is_ipv4, buffer->ifindex) ||
        is_for_side(&config.sides[1], &destination, is_ipv4, buffer->ifindex)) ||
      bpf_skb_store_bytes(buffer, 0, config.mac_address, ETH_ALEN, 0) != 0) {
    return TC_ACT_UNSPEC;
  }
  return bpf_redirect(config.link_index, 0);
}
