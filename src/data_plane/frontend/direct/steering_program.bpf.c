// Steers ESP and VXLAN packets to workers, in the format of steered_header.h. Every packet that it
// leaves alone goes on to the next program, and then to the agent's sockets.
#include <linux/bpf.h>
#include <linux/errno.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
// libbpf's headers need the kernel's types first.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "steering_agent_policing.bpf.h"
#include "steering_encapsulation.bpf.h"

enum { loopback_index = 1, max_segment_count = 128 };

// What becomes of a frame.
enum Outcome { outcome_ignored, outcome_dropped, outcome_encapsulated };

// Fills the first fields of packet, and returns whether the frame is a whole, plain IP packet for
// one of the gateway's endpoints.
static __always_inline int parse_outer_headers(const struct SteeringContext* context,
                                               struct Frame* frame, int is_ipv4,
                                               struct SteeringPacket* packet) {
  union {
    union IpHeaderBytes ip;
    __u8 bytes[sizeof(struct ipv6hdr) + sizeof(struct udphdr)];
  } headers;
  const __u32 ip_size = is_ipv4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr);
  if (!read_packet_bytes(context, ETH_HLEN, &headers, ip_size + sizeof(struct udphdr))) return 0;
  const union IpHeaderBytes* ip = &headers.ip;
  const struct udphdr* udp = (const void*)&headers.bytes[ip_size];
  const __u32 protocol = ip->bytes[is_ipv4 ? 9 : 6];
  if (protocol != IPPROTO_UDP && protocol != IPPROTO_ESP) return 0;

  const struct SteeringAddress destination =
      get_header_address(ip, is_ipv4, address_field_destination);
  int side_index = 0;
  for (; side_index < steering_side_count; ++side_index) {
    const struct SteeringSide* side = &config.sides[side_index];
    frame->is_for_ike_port =
        protocol == IPPROTO_UDP && side->ike_port != 0 && udp->dest == side->ike_port;
    if ((protocol == IPPROTO_UDP ? udp->dest == side->port || frame->is_for_ike_port
                                 : side->accepts_raw_esp) &&
        side->is_ipv4 == is_ipv4 && is_same_address(side->address, destination) &&
        is_side_interface(side, frame->interface_index)) {
      break;
    }
  }
  if (side_index == steering_side_count || get_total_size(ip, is_ipv4) != frame->ip_size) return 0;
  if (is_ipv4 ? ip->bytes[0] != 0x45 || (ip->halves[3] & bpf_htons(0x3fff)) != 0 ||
                    fold_checksum(sum_words(ip->words, 5)) != 0xffff
              : ip->bytes[0] >> 4 != 6) {
    return 0;
  }
  packet->offset = ETH_HLEN + ip_size;
  if (protocol == IPPROTO_UDP) {
    if (bpf_ntohs(udp->len) != frame->ip_size - ip_size) return 0;
    frame->has_udp_checksum = udp->check != 0;
    packet->offset += sizeof(*udp);
  }
  packet->size = ETH_HLEN + frame->ip_size - packet->offset;
  packet->source = get_header_address(ip, is_ipv4, address_field_source);
  packet->is_from_tenant = side_index;
  return 1;
}

// These are global functions, so that the verifier checks each once.
__noinline int find_tc_tunnel(struct __sk_buff* buffer, struct SteeringPacket* packet) {
  struct SteeringContext context = {buffer, 0};
  return packet ? find_packet_tunnel(&context, packet) : verdict_malformed_esp;
}

__noinline int find_xdp_tunnel(struct xdp_md* buffer, struct SteeringPacket* packet) {
  struct SteeringContext context = {buffer, 1};
  return packet ? find_packet_tunnel(&context, packet) : verdict_malformed_esp;
}

static __always_inline struct SteeringPacket get_segment(const struct SteeringPacket* whole,
                                                         __u32 position, __u32 segment_size) {
  struct SteeringPacket segment = *whole;
  segment.offset += position;
  segment.size -= position;
  if (segment.size > segment_size) segment.size = segment_size;
  return segment;
}

// GRO joins datagrams by their outer addresses and ports alone.
__noinline int is_aggregate_of_one_tunnel(struct __sk_buff* buffer,
                                          const struct SteeringPacket* whole) {
  if (!whole) return 0;
  for (__u32 index = 1; index <= max_segment_count; ++index) {
    const __u32 position = index * buffer->gso_size;
    if (position >= whole->size) return 1;
    struct SteeringPacket segment = get_segment(whole, position, buffer->gso_size);
    if (find_tc_tunnel(buffer, &segment) != verdict_accepted || segment.may_be_neighbor_request ||
        segment.tunnel_index != whole->tunnel_index) {
      break;
    }
  }
  return 0;
}

// A forged inner length in the first datagram can cover valid datagrams of other tenants.
// add_header_room() detects that only after it has changed the frame, which must then be dropped.
__noinline int has_later_datagram(struct __sk_buff* buffer, const struct SteeringPacket* whole) {
  if (!whole) return 0;
  for (__u32 index = 1; index <= max_segment_count; ++index) {
    const __u32 position = index * buffer->gso_size;
    if (position >= whole->size) break;
    struct SteeringPacket segment = get_segment(whole, position, buffer->gso_size);
    // Random TCP data often gets the other verdicts, and a detour through the agent reorders it.
    if (find_tc_tunnel(buffer, &segment) == verdict_accepted) return 1;
  }
  return 0;
}

// Returns the size of the inner IP and TCP headers, or zero unless the packet is plain TCP.
static __always_inline __u32 get_tcp_headers_size(const struct SteeringContext* context,
                                                  const struct SteeringPacket* packet) {
  enum { data_offset_position = 12 };
  const __u32 offset = packet->offset + steering_vxlan_headers_size;
  __u8 ip[10];
  __u8 data_offset = 0;
  if (!read_packet_bytes(context, offset, ip, sizeof(ip))) return 0;
  const int is_ipv4 = ip[0] >> 4 == 4;
  const __u32 ip_size = is_ipv4 ? (ip[0] & 0x0f) * 4 : sizeof(struct ipv6hdr);
  if ((is_ipv4 ? ip[9] : ip[6]) != IPPROTO_TCP ||
      !read_packet_bytes(context, offset + ip_size + data_offset_position, &data_offset, 1)) {
    return 0;
  }
  return ip_size + (data_offset >> 4) * 4;
}

// Sets the fields of frame that depend on its segments. Returns zero if the kernel must split it.
static __always_inline int measure_aggregate(const struct SteeringContext* context,
                                             struct Frame* frame, struct SteeringPacket* packet) {
  const __u32 overhead = packet->is_from_tenant ? steering_vxlan_headers_size : 0;
  __u32 common_size = frame->ip_size - packet->size;
  if (packet->is_from_tenant && overhead + packet->payload_size > frame->segment_size) {
    const __u32 headers_size = get_tcp_headers_size(context, packet);
    if (headers_size == 0 || overhead + packet->payload_size != packet->size ||
        has_later_datagram(context->buffer, packet)) {
      return 0;
    }
    frame->is_inner_aggregate = 1;
    common_size += overhead + headers_size;
  } else if (!is_aggregate_of_one_tunnel(context->buffer, packet)) {
    return 0;
  }
  if (common_size >= frame->ip_size) return 0;
  frame->wire_size = common_size + frame->segment_size;
  frame->packet_count = (frame->ip_size - common_size - 1) / frame->segment_size + 1;
  if (!frame->is_inner_aggregate) {
    packet->payload_size = packet->size - frame->packet_count * overhead;
  }
  return 1;
}

static __always_inline enum Outcome count_verdict(struct SteeringCpuState* cpu,
                                                  const struct Frame* frame,
                                                  const struct SteeringPacket* packet,
                                                  __u64 verdict) {
  barrier_var(verdict);
  if (verdict >= verdict_count) return outcome_dropped;
  cpu->packet_counts[verdict][packet->is_from_tenant & 1] += frame->packet_count;
  if (verdict == verdict_accepted) {
    cpu->steered_byte_count += packet->size;
    return outcome_encapsulated;
  }
  struct SteeringAccount* account = 0;
  if (verdict == verdict_unknown_vtep || verdict == verdict_no_route) {
    account = open_account(network_account_offset + packet->vni);
    if (account && verdict == verdict_unknown_vtep) account->unknown_vtep = packet->source;
  } else if (verdict >= verdict_no_worker) {
    account = open_account(packet->tunnel_index);
  }
  if (account) __sync_fetch_and_add(&account->drop_counts[verdict], frame->packet_count);
  return outcome_dropped;
}

// What XDP ignores reaches the tc program, so only that one calls these two.
static __always_inline enum Outcome police_relayed_packet(struct SteeringCpuState* cpu,
                                                          const struct Frame* frame,
                                                          const struct SteeringPacket* packet,
                                                          struct MeterCharge charge) {
  return admit_relayed_packet(packet, charge)
             ? outcome_ignored
             : count_verdict(cpu, frame, packet, verdict_above_fair_share);
}

static __always_inline enum Outcome police_control_packet(struct SteeringCpuState* cpu,
                                                          struct Frame* frame,
                                                          const struct SteeringPacket* packet,
                                                          __u32 verdict, __s64 time) {
  frame->packet_count = frame->segment_size == 0 ? 1 : (packet->size - 1) / frame->segment_size + 1;
  if (admit_control_packet(packet, frame->is_ipv4, frame->packet_count, time)) return outcome_ignored;
  if (verdict == verdict_accepted) {
    verdict = packet->is_from_tenant ? verdict_no_route : verdict_ike_overload;
  }
  return count_verdict(cpu, frame, packet, verdict);
}

static __always_inline enum Outcome forward_packet(const struct SteeringContext* context,
                                                   struct SteeringCpuState* cpu,
                                                   struct Frame* frame,
                                                   struct SteeringPacket* packet, __s64 time) {
  enum SteeringVerdict verdict = find_packet_worker(context, packet);
  if (verdict != verdict_accepted) return count_verdict(cpu, frame, packet, verdict);
  struct WorkerEntry* worker = find_worker_entry(packet->worker_slot);
  if (!worker) return outcome_ignored;
  frame->path = worker->path;
  frame->output_index = worker->interface_index;
  const struct MeterCharge charge = {time, frame->packet_count, packet->payload_size, ~0ULL};
  if (frame->path <= worker_path_agent || (context->is_xdp && frame->path != worker_path_ethernet) ||
      frame->wire_size + get_encapsulation_size(config.is_link_ipv4) > worker->mtu) {
    return context->is_xdp ? outcome_ignored : police_relayed_packet(cpu, frame, packet, charge);
  }
  verdict = apply_worker_limits(worker, packet, charge);
  if (verdict != verdict_accepted) return count_verdict(cpu, frame, packet, verdict);
  struct LinkCredit* credit = charge_link(worker, packet->worker_slot, charge);
  if (!credit) return outcome_ignored;
  frame->counter = credit->next_counter++;
  frame->is_excess = !credit->is_within_budget && !is_committed(packet, charge);
  const enum HeaderRoom room = add_header_room(context, frame);
  if (room == header_room_refused) return outcome_ignored;
  if (room == header_room_malformed || !write_encapsulation(context, frame, packet, worker)) {
    verdict = verdict_malformed_ip_packet;
  }
  return count_verdict(cpu, frame, packet, verdict);
}

static __always_inline int is_network_relayed(const struct SteeringPacket* packet) {
  return config.has_relayed_networks && packet->is_from_tenant &&
         bpf_map_lookup_elem(&relayed_networks, &packet->vni);
}

static __always_inline enum Outcome steer_frame(const struct SteeringContext* context,
                                                struct Frame* frame) {
  struct SteeringPacket packet = {0};
  if (frame->is_ipv4 ? !parse_outer_headers(context, frame, 1, &packet)
                     : !parse_outer_headers(context, frame, 0, &packet)) {
    return outcome_ignored;
  }
  const __s64 time = bpf_ktime_get_coarse_ns();
  const __u32 cpu_index = bpf_get_smp_processor_id();
  struct SteeringCpuState* cpu = bpf_map_lookup_elem(&cpu_states, &cpu_index);
  if (time >= config.lease_expiry_time || !cpu) return outcome_ignored;

  __u32 verdict = verdict_accepted;
  if (!frame->is_for_ike_port) {
    verdict = context->is_xdp ? find_xdp_tunnel(context->buffer, &packet)
                              : find_tc_tunnel(context->buffer, &packet);
  }
  // IKE has tunnel index zero. Keepalives and edge probes have that too, or are malformed.
  const int is_control_packet =
      packet.may_be_neighbor_request || verdict == verdict_malformed_esp ||
      verdict == verdict_malformed_vxlan || (verdict == verdict_accepted && packet.tunnel_index == 0);
  // The later datagrams of a VTEP's aggregate may be other tenants'.
  const int has_unknown_segments =
      frame->segment_size != 0 &&
      (is_control_packet ? packet.is_from_tenant : verdict != verdict_accepted);
  if (has_unknown_segments || is_network_relayed(&packet)) return outcome_ignored;
  if (is_control_packet) {
    return context->is_xdp ? outcome_ignored
                           : police_control_packet(cpu, frame, &packet, verdict, time);
  }
  frame->packet_count = 1;
  frame->wire_size = frame->ip_size;
  if (verdict != verdict_accepted) return count_verdict(cpu, frame, &packet, verdict);
  if (!context->is_xdp && frame->segment_size != 0 && !measure_aggregate(context, frame, &packet)) {
    return outcome_ignored;
  }

  const __u64 run_sequence = cpu->run_sequence;
  *(volatile __u64*)&cpu->run_sequence = run_sequence + 1;
  const enum Outcome outcome = forward_packet(context, cpu, frame, &packet, time);
  *(volatile __u64*)&cpu->run_sequence = run_sequence + 2;
  return outcome;
}

SEC("tc")
int ipsecgw_steer(struct __sk_buff* buffer) {
  const struct SteeringContext context = {buffer, 0};
  struct Frame frame = {.interface_index = buffer->ifindex,
                        .is_ipv4 = buffer->protocol == bpf_htons(ETH_P_IP),
                        .ip_size = buffer->len - ETH_HLEN,
                        .segment_size = buffer->gso_size};
  // A tagged frame belongs to another network, whose VLAN interface is above this one.
  if ((!frame.is_ipv4 && buffer->protocol != bpf_htons(ETH_P_IPV6)) || buffer->vlan_present ||
      buffer->pkt_type != PACKET_HOST) {
    return TC_ACT_UNSPEC;
  }
  const enum Outcome outcome = steer_frame(&context, &frame);
  if (outcome != outcome_encapsulated) return outcome == outcome_dropped ? TC_ACT_SHOT : TC_ACT_UNSPEC;
  if (frame.path == worker_path_ethernet || frame.path == worker_path_ethernet_without_xdp) {
    return bpf_redirect(frame.output_index, 0);
  }
  // The IP stack accepts a local source address only on a packet that has an output route.
  if (frame.path == worker_path_local_socket) return bpf_redirect_neigh(loopback_index, 0, 0, 0);
  return frame.interface_index == loopback_index ? TC_ACT_UNSPEC
                                                 : bpf_redirect(loopback_index, BPF_F_INGRESS);
}

// Without frags, a driver refuses the program on an interface with jumbo frames.
SEC("xdp.frags")
int ipsecgw_steer_xdp(struct xdp_md* buffer) {
  const struct SteeringContext context = {buffer, 1};
  const struct ethhdr* ethernet = (void*)(long)buffer->data;
  if ((const void*)(ethernet + 1) > (void*)(long)buffer->data_end) return XDP_PASS;
  struct Frame frame = {.interface_index = buffer->ingress_ifindex,
                        .is_ipv4 = ethernet->h_proto == bpf_htons(ETH_P_IP),
                        .ip_size = bpf_xdp_get_buff_len(buffer) - ETH_HLEN};
  if (!frame.is_ipv4 && ethernet->h_proto != bpf_htons(ETH_P_IPV6)) return XDP_PASS;
  const enum Outcome outcome = steer_frame(&context, &frame);
  if (outcome != outcome_encapsulated) return outcome == outcome_dropped ? XDP_DROP : XDP_PASS;
  return frame.output_index == frame.interface_index ? XDP_TX : bpf_redirect(frame.output_index, 0);
}
