#include "checker/test_packet.h"

#include <cstring>

#include "shared/packet/copy_bytes.h"

namespace ipsecgw::checker {
namespace {

constexpr std::size_t ttl_offset = 8;
constexpr std::size_t checksum_offset = 10;
constexpr std::size_t udp_offset = 20;
constexpr std::size_t label_offset = 28;
constexpr std::uint8_t udp_protocol = 17;
constexpr std::uint16_t discard_port = 9;
constexpr unsigned tunnel_id_bits = 24;
constexpr std::uint64_t hash_multiplier = 0x9e3779b97f4a7c15;  // 2^64 / golden ratio.

std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  hash = (hash ^ value) * hash_multiplier;
  return hash ^ (hash >> 32);
}

void write_ttl_and_checksum(std::uint8_t* header, std::uint8_t ttl) {
  // A narrower store would stall the loads below.
  write_big_endian(header + ttl_offset, static_cast<std::uint16_t>(ttl << 8 | udp_protocol));
  std::uint32_t sum = 0;
  for (std::size_t offset = 0; offset < udp_offset; offset += 2) {
    if (offset != checksum_offset) sum += read_big_endian<std::uint16_t>(header + offset);
  }
  sum = (sum & 0xffff) + (sum >> 16);
  write_big_endian(header + checksum_offset, static_cast<std::uint16_t>(~(sum + (sum >> 16))));
}

// Copying and comparing a window of one random text takes a third as long as computing each word.
const std::uint8_t* get_filler(std::uint64_t hash) {
  constexpr std::size_t window_count = 1U << 15;
  static const Bytes text = [] {
    Bytes bytes(window_count + max_test_packet_size);
    std::uint64_t state = 0;
    for (std::uint8_t& byte : bytes)
      byte = static_cast<std::uint8_t>(state = combine_hash(state, 1));
    return bytes;
  }();
  return &text[(hash >> 32) % window_count];
}

// Writes the first min_test_packet_size bytes of a packet of size bytes, and returns the rest.
ByteSpan write_headers(const TunnelIdentity& tunnel, Direction direction, std::uint64_t index,
                       std::size_t size, std::uint8_t* ip) {
  const std::uint32_t flow = static_cast<std::uint32_t>(direction) << tunnel_id_bits | tunnel.id;
  const std::uint64_t hash = combine_hash(combine_hash(tunnel.salt, size << 32 | flow), index);

  write_big_endian<std::uint16_t>(ip, 0x4500);
  write_big_endian(ip + 2, static_cast<std::uint16_t>(size));
  write_big_endian(ip + 4, static_cast<std::uint16_t>(hash));
  write_big_endian<std::uint16_t>(ip + 6, 0);
  const bool is_inbound = direction == Direction::inbound;
  std::memcpy(ip + (is_inbound ? 12 : 16), tunnel.peer_host.get_bytes().data(), 4);
  std::memcpy(ip + (is_inbound ? 16 : 12), tunnel.tenant_host.get_bytes().data(), 4);
  write_ttl_and_checksum(ip, 64);

  std::uint8_t* const udp = ip + udp_offset;
  const std::uint64_t flow_hash = tunnel.is_single_flow ? combine_hash(tunnel.salt, flow) : hash;
  write_big_endian(udp, static_cast<std::uint16_t>(flow_hash >> 16 | 0x8000));
  write_big_endian(udp + 2, discard_port);
  write_big_endian(udp + 4, static_cast<std::uint16_t>(size - udp_offset));
  write_big_endian<std::uint16_t>(udp + 6, 0);  // No checksum (RFC 768).

  write_big_endian(ip + label_offset, flow);
  write_big_endian(ip + label_offset + sizeof(flow), index);
  return {get_filler(hash), size - min_test_packet_size};
}

}  // namespace

void write_test_packet(const TunnelIdentity& tunnel, Direction direction, std::uint64_t index,
                       MutableByteSpan packet) {
  copy_bytes(write_headers(tunnel, direction, index, packet.size(), packet.data()),
             packet.subspan(min_test_packet_size));
}

std::optional<PacketLabel> read_packet_label(ByteSpan packet) {
  if (packet.size() < min_test_packet_size || packet.size() > max_test_packet_size ||
      packet[label_offset] >= all_directions.size()) {
    return std::nullopt;
  }
  const auto flow = read_big_endian<std::uint32_t>(&packet[label_offset]);
  return PacketLabel{.tunnel = flow % (1U << tunnel_id_bits),
                     .direction = Direction{packet[label_offset]},
                     .index = read_big_endian<std::uint64_t>(&packet[label_offset + sizeof(flow)])};
}

bool is_packet_intact(const TunnelIdentity& tunnel, const PacketLabel& label, ByteSpan packet) {
  std::array<std::uint8_t, min_test_packet_size> headers;
  const ByteSpan filler =
      write_headers(tunnel, label.direction, label.index, packet.size(), headers.data());
  write_ttl_and_checksum(headers.data(), packet[ttl_offset]);
  return std::memcmp(filler.data(), packet.data() + headers.size(), filler.size()) == 0 &&
         std::memcmp(headers.data(), packet.data(), headers.size()) == 0;
}

}  // namespace ipsecgw::checker
