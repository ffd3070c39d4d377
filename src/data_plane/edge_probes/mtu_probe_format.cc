#include "data_plane/edge_probes/mtu_probe_format.h"

#include <algorithm>
#include <array>

#include "shared/packet/datagram.h"
#include "shared/packet/ike_header.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

// RFC 7296, sections 3.1 and 3.10, and RFC 3948, section 2.2.
constexpr std::size_t version_offset = 17;
constexpr std::size_t length_offset = 24;
constexpr std::size_t notify_type_offset = ike_header_size + 6;
constexpr std::uint16_t invalid_major_version = 5;
constexpr std::size_t non_esp_marker_size = 4;
// A Vendor ID comes first, the version, IKE_SA_INIT, and the Initiator flag.
constexpr std::array<std::uint8_t, 4> probe_fields{43, 0xf0, 34, 0x08};

// The SPI is: tunnel_index (24 bits) | nonce (24) | worker_flag (1) | size (15)
constexpr unsigned tunnel_index_shift = 40;
constexpr unsigned nonce_shift = 16;
constexpr std::uint64_t worker_flag = 0x8000;
static_assert(max_tunnel_index < 1U << 24U);

}  // namespace

std::uint64_t WorkerProbeId::to_spi() const {
  return std::uint64_t{tunnel_index} << tunnel_index_shift | std::uint64_t{nonce} << nonce_shift |
         worker_flag | size;
}

std::optional<WorkerProbeId> WorkerProbeId::from_spi(std::uint64_t spi) {
  if ((spi & worker_flag) == 0) return std::nullopt;
  return WorkerProbeId{static_cast<TunnelIndex>(spi >> tunnel_index_shift),
                       static_cast<std::uint32_t>(spi >> nonce_shift) & nonce_mask,
                       static_cast<std::uint16_t>(spi & (worker_flag - 1))};
}

Bytes make_mtu_probe(std::uint64_t spi, std::uint16_t size, AddressFamily family,
                     bool is_nat_t_port) {
  Bytes payload(get_udp_payload_capacity(family, size));
  const auto message = MutableByteSpan(payload).subspan(is_nat_t_port ? non_esp_marker_size : 0);
  write_big_endian(message.data(), spi);
  std::ranges::copy(probe_fields, &message[first_payload_type_offset]);
  write_big_endian(&message[length_offset], static_cast<std::uint32_t>(message.size()));
  write_big_endian(&message[ike_header_size + 2],
                   static_cast<std::uint16_t>(message.size() - ike_header_size));
  return payload;
}

std::optional<std::uint64_t> parse_mtu_probe_reply(ByteSpan message) {
  if (message.size() < notify_type_offset + sizeof(invalid_major_version) ||
      message[first_payload_type_offset] != notify_payload_type ||
      read_big_endian<std::uint16_t>(&message[notify_type_offset]) != invalid_major_version) {
    return std::nullopt;
  }
  return read_big_endian<std::uint64_t>(message.data());
}

std::optional<std::uint64_t> parse_quoted_mtu_probe(ByteSpan udp_payload) {
  if (udp_payload.size() <= non_esp_marker_size + version_offset) return std::nullopt;
  const bool has_marker = read_big_endian<std::uint32_t>(udp_payload.data()) == 0;
  const ByteSpan message = udp_payload.subspan(has_marker ? non_esp_marker_size : 0);
  if (!std::ranges::equal(message.subspan(first_payload_type_offset, 2),
                          std::span(probe_fields).first(2))) {
    return std::nullopt;
  }
  return read_big_endian<std::uint64_t>(message.data());
}

}  // namespace ipsecgw
