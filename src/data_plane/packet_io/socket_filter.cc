#include "data_plane/packet_io/socket_filter.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <cerrno>
#include <map>

#include "shared/common/identifiers.h"
#include "shared/packet/datagram.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

static_assert(flow_spi_shift == spi_slot_bits);

// Scratch memory. The slots below flow_kind_count hold the hashes of the datagram's flows.
constexpr std::uint32_t payload_offset_slot = flow_kind_count;
constexpr std::uint32_t payload_size_slot = flow_kind_count + 1;
constexpr std::uint32_t whole_datagram = UINT32_MAX;

// Emits get_flow_ids() and find_pass_limit() of ingress_rules.h.
class FilterCompiler {
 public:
  void emit_flow_hashes(std::uint32_t seed, IngressSide side, const Endpoint& local_endpoint) {
    emit_payload_bounds(local_endpoint);
    if (side == ingress_side_peer) {
      emit_source_hash(flow_kind_peer_and_tunnel, seed, local_endpoint.address);
      emit_payload_mix(flow_kind_peer_and_tunnel, flow_kind_peer_and_tunnel, 0, flow_spi_shift);
      emit_any_peer_hash();
      return;
    }
    emit_source_hash(flow_kind_vtep, seed, local_endpoint.address);
    emit_payload_mix(flow_kind_vtep, flow_kind_vtep_and_vni, flow_vni_offset, flow_vni_shift);
    emit_seed(flow_kind_vni, seed);
    emit_payload_mix(flow_kind_vni, flow_kind_vni, flow_vni_offset, flow_vni_shift);
    emit_destination_hash();
  }

  // Takes one instruction per hash, because net.core.optmem_max limits a program's size.
  void emit_rules(std::uint32_t kind, std::uint32_t pass_limit,
                  std::span<const std::uint32_t> hashes) {
    emit_instruction(BPF_LD | BPF_MEM, kind);
    emit_instruction(BPF_LDX | BPF_IMM, pass_limit);
    while (!hashes.empty()) {
      const auto chunk = hashes.first(std::min<std::size_t>(hashes.size(), UINT8_MAX));
      auto remaining_count = static_cast<std::uint8_t>(chunk.size());
      for (const std::uint32_t hash : chunk) {
        emit_instruction(BPF_JMP | BPF_JEQ, hash, --remaining_count);
      }
      program_.back().jf = 1;
      match_jumps_.push_back(emit_jump());
      hashes = hashes.subspan(chunk.size());
    }
  }

  SocketFilter finish_program() {
    emit_instruction(BPF_RET, whole_datagram);
    for (const std::size_t jump_index : match_jumps_) resolve_jump(jump_index);
    emit_instruction(BPF_LD | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM);
    emit_instruction(BPF_ALU | BPF_AND, max_pass_limit);
    emit_instruction(BPF_JMP | BPF_JGT | BPF_X, 0, /*true_offset=*/1);
    emit_instruction(BPF_RET, whole_datagram);
    emit_instruction(BPF_RET, 0);
    return std::move(program_);
  }

 private:
  void emit_instruction(std::uint16_t code, std::uint32_t operand = 0,
                        std::uint8_t true_offset = 0) {
    program_.push_back({.code = code, .jt = true_offset, .k = operand});
  }

  std::size_t emit_jump() {
    emit_instruction(BPF_JMP | BPF_JA);
    return program_.size() - 1;
  }

  // Makes the next instruction the target of the jump.
  void resolve_jump(std::size_t jump_index) {
    program_[jump_index].k = static_cast<std::uint32_t>(program_.size() - jump_index - 1);
  }

  // A filter's data starts at the UDP header, at the IP header on a raw IPv4 socket, and at the
  // payload on a raw IPv6 socket.
  void emit_payload_bounds(const Endpoint& local_endpoint) {
    const bool is_raw = local_endpoint.port == raw_esp_port;
    if (is_raw && local_endpoint.address.is_ipv4()) {
      emit_instruction(BPF_LDX | BPF_B | BPF_MSH);
    } else {
      emit_instruction(BPF_LDX | BPF_IMM, is_raw ? 0 : udp_header_size);
    }
    emit_instruction(BPF_STX, payload_offset_slot);
    emit_instruction(BPF_LD | BPF_LEN);
    emit_instruction(BPF_ALU | BPF_SUB | BPF_X);
    emit_instruction(BPF_ST, payload_size_slot);
  }

  // A load past the end would drop the datagram.
  void emit_payload_word(std::uint32_t offset) {
    emit_instruction(BPF_LD | BPF_MEM, payload_size_slot);
    emit_instruction(BPF_JMP | BPF_JGE, offset + 4, /*true_offset=*/2);
    emit_instruction(BPF_LD, 0);
    const std::size_t end_jump = emit_jump();
    emit_instruction(BPF_LDX | BPF_MEM, payload_offset_slot);
    emit_instruction(BPF_LD | BPF_IND, offset);
    resolve_jump(end_jump);
  }

  void emit_seed(FlowKind slot, std::uint32_t seed) {
    emit_instruction(BPF_LD, seed);
    emit_instruction(BPF_ST, slot);
  }

  // Stores mix_flow_hash() of input_slot and the accumulator in output_slot.
  void emit_mix(FlowKind input_slot, FlowKind output_slot) {
    emit_instruction(BPF_LDX | BPF_MEM, input_slot);
    emit_instruction(BPF_ALU | BPF_XOR | BPF_X);
    emit_instruction(BPF_ALU | BPF_MUL, flow_hash_multiplier);
    emit_instruction(BPF_MISC | BPF_TAX);
    emit_instruction(BPF_ALU | BPF_RSH, flow_hash_shift);
    emit_instruction(BPF_ALU | BPF_XOR | BPF_X);
    emit_instruction(BPF_ALU | BPF_AND, flow_hash_mask);
    emit_instruction(BPF_ST, output_slot);
  }

  void emit_payload_mix(FlowKind input_slot, FlowKind output_slot, std::uint32_t offset,
                        std::uint32_t shift = 0) {
    emit_payload_word(offset);
    emit_instruction(BPF_ALU | BPF_RSH, shift);
    emit_mix(input_slot, output_slot);
  }

  // Also stores the hash of flow_kind_peer.
  void emit_source_hash(FlowKind slot, std::uint32_t seed, const IpAddress& local_address) {
    const std::uint32_t start =
        local_address.is_ipv4() ? offsetof(iphdr, saddr) : offsetof(ip6_hdr, ip6_src);
    emit_seed(slot, seed);
    for (std::uint32_t offset = 0; offset < local_address.get_bytes().size(); offset += 4) {
      emit_instruction(BPF_LD | BPF_ABS, SKF_NET_OFF + start + offset);
      emit_mix(slot, slot);
      if (offset < flow_peer_prefix_size) emit_instruction(BPF_ST, flow_kind_peer);
    }
  }

  void emit_any_peer_hash() {
    emit_seed(flow_kind_any_peer, 0);
    for (const std::uint32_t offset : {flow_ike_word_offset, flow_marked_ike_word_offset}) {
      emit_payload_word(offset);
      emit_instruction(BPF_ALU | BPF_AND, flow_ike_word_mask);
      emit_instruction(BPF_JMP | BPF_JEQ, flow_ike_word_value, /*true_offset=*/1);
      const std::size_t mismatch_jump = emit_jump();
      emit_seed(flow_kind_any_peer, 1);
      resolve_jump(mismatch_jump);
    }
  }

  void emit_destination_hash() {
    constexpr FlowKind slot = flow_kind_vni_and_destination;
    emit_payload_word(flow_ether_type_word_offset);
    emit_instruction(BPF_ALU | BPF_AND, UINT16_MAX);
    emit_instruction(BPF_JMP | BPF_JEQ, flow_ipv6_ether_type, /*true_offset=*/1);
    const std::size_t ipv4_jump = emit_jump();
    for (std::uint32_t offset = 0; offset < IpAddress::ipv6_size; offset += 4) {
      emit_payload_mix(offset == 0 ? flow_kind_vni : slot, slot,
                       flow_ipv6_destination_offset + offset);
    }
    const std::size_t end_jump = emit_jump();
    resolve_jump(ipv4_jump);
    emit_payload_mix(flow_kind_vni, slot, flow_ipv4_destination_offset);
    resolve_jump(end_jump);
  }

  SocketFilter program_;
  std::vector<std::size_t> match_jumps_;  // Each is taken with the pass limit in register X.
};

}  // namespace

SocketFilter compile_ingress_rules(const IngressRules& rules, IngressSide side,
                                   const Endpoint& local_endpoint) {
  // By kind and pass limit.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<std::uint32_t>> hashes;
  for (const std::uint64_t rule : std::span(rules.rules, rules.rule_count)) {
    const std::uint32_t kind = get_flow_kind(rule);
    if ((kind >= flow_kind_vtep_and_vni) == (side == ingress_side_tenant)) {
      hashes[{kind, rule & max_pass_limit}].push_back(get_flow_hash(rule));
    }
  }
  if (hashes.empty()) return {};
  FilterCompiler compiler;
  compiler.emit_flow_hashes(rules.seed, side, local_endpoint);
  for (const auto& [key, group] : hashes) compiler.emit_rules(key.first, key.second, group);
  return compiler.finish_program();
}

Expected<void> attach_filter(int descriptor, const SocketFilter& filter) {
  const sock_fprog program{.len = static_cast<std::uint16_t>(filter.size()),
                           .filter = const_cast<sock_filter*>(filter.data())};
  const int option = filter.empty() ? SO_DETACH_FILTER : SO_ATTACH_FILTER;
  // ENOENT means that there was no program to remove.
  if (setsockopt(descriptor, SOL_SOCKET, option, &program, sizeof(program)) != 0 &&
      errno != ENOENT) {
    return make_system_error(fmt::format("set a socket filter of {} instructions", filter.size()));
  }
  return {};
}

Expected<void> discard_input(int descriptor) {
  return attach_filter(descriptor, {{.code = BPF_RET, .k = 0}});
}

}  // namespace ipsecgw
