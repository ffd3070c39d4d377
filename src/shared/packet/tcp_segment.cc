#include "shared/packet/tcp_segment.h"

#include "shared/packet/checksum.h"
#include "shared/packet/tcp_header.h"

namespace ipsecgw {
namespace {

constexpr std::uint8_t fin_flag = 0x01;
constexpr std::uint8_t reset_flag = 0x04;
constexpr std::uint8_t push_flag = 0x08;
constexpr std::uint8_t acknowledgement_flag = 0x10;

constexpr std::uint8_t timestamp_option = 8;
constexpr std::size_t timestamp_option_size = 10;
constexpr std::size_t padded_timestamp_option_size = 12;

Expected<void> parse_options(ByteSpan options, TcpSegment& segment) {
  while (!options.empty() && options[0] != tcp_end_of_options) {
    if (options[0] == tcp_no_operation_option) {
      options = options.subspan(1);
      continue;
    }
    const std::size_t size = options.size() < 2 ? 0 : options[1];
    if (size < 2 || size > options.size()) {
      return make_error(ErrorCode::invalid_argument, "TCP option {} has length {} in {} bytes",
                        options[0], size, options.size());
    }
    if (options[0] == tcp_mss_option && size == tcp_mss_option_size) {
      segment.mss = read_big_endian<std::uint16_t>(&options[2]);
    } else if (options[0] == timestamp_option && size == timestamp_option_size) {
      segment.timestamps = {read_big_endian<std::uint32_t>(&options[2]),
                            read_big_endian<std::uint32_t>(&options[6])};
    }
    options = options.subspan(size);
  }
  return {};
}

// Returns the size of the options, which it writes at output.
std::size_t write_options(const TcpSegment& segment, std::uint8_t* output) {
  std::size_t size = 0;
  if (segment.mss) {
    output[0] = tcp_mss_option;
    output[1] = tcp_mss_option_size;
    write_big_endian(&output[2], *segment.mss);
    size = tcp_mss_option_size;
  }
  if (segment.timestamps) {
    output[size] = output[size + 1] = tcp_no_operation_option;
    output[size + 2] = timestamp_option;
    output[size + 3] = timestamp_option_size;
    write_big_endian(&output[size + 4], segment.timestamps->value);
    write_big_endian(&output[size + 8], segment.timestamps->echo);
    size += padded_timestamp_option_size;
  }
  return size;
}

}  // namespace

std::uint16_t TcpSegment::get_payload_limit() const {
  constexpr std::uint16_t default_mss = 536;
  constexpr std::uint16_t min_mss = 128;  // Bounds the number of segments that a peer can cause.
  return static_cast<std::uint16_t>(
      std::clamp(mss.value_or(default_mss), min_mss, max_tcp_segment_size) -
      (timestamps ? padded_timestamp_option_size : 0));
}

Expected<TcpSegment> parse_tcp_packet(ByteSpan packet) {
  const auto info = parse_ip_packet(packet);
  if (!info || info->protocol != ip_protocol_tcp || info->is_fragment) {
    return make_error(ErrorCode::invalid_argument, "the packet is not unfragmented TCP");
  }
  const ByteSpan bytes = packet.first(info->total_size).subspan(info->header_size);
  const std::size_t header_size =
      bytes.size() < min_tcp_header_size ? 0 : get_tcp_header_size(bytes);
  if (header_size < min_tcp_header_size || header_size > bytes.size()) {
    return make_error(ErrorCode::invalid_argument, "the TCP header has length {} in {} bytes",
                      header_size, bytes.size());
  }
  if (sum_words(bytes, sum_pseudo_header(info->source, info->destination, ip_protocol_tcp,
                                         bytes.size())) != 0xffff) {
    return make_error(ErrorCode::invalid_argument, "the TCP checksum is wrong");
  }
  const std::uint8_t flags = bytes[tcp_flags_offset];
  TcpSegment segment{.source = {info->source, info->source_port},
                     .destination = {info->destination, info->destination_port},
                     .sequence = read_big_endian<std::uint32_t>(&bytes[4]),
                     .is_syn = (flags & tcp_syn_flag) != 0,
                     .is_fin = (flags & fin_flag) != 0,
                     .is_reset = (flags & reset_flag) != 0,
                     .window = read_big_endian<std::uint16_t>(&bytes[14]),
                     .payload = bytes.subspan(header_size)};
  if ((flags & acknowledgement_flag) != 0) {
    segment.acknowledgement = read_big_endian<std::uint32_t>(&bytes[8]);
  }
  RETURN_IF_ERROR(parse_options(bytes.first(header_size).subspan(min_tcp_header_size), segment));
  return segment;
}

Bytes build_tcp_packet(const TcpSegment& segment) {
  constexpr std::uint8_t network_control_ds_field = 0xc0;
  const IpAddress& source = segment.source.address;
  const IpAddress& destination = segment.destination.address;
  const std::size_t ip_header_size = get_ip_header_size(source.get_family());

  std::array<std::uint8_t, min_tcp_header_size + tcp_mss_option_size + padded_timestamp_option_size>
      header{};
  const std::size_t header_size =
      min_tcp_header_size + write_options(segment, &header[min_tcp_header_size]);
  write_big_endian(header.data(), segment.source.port);
  write_big_endian(&header[2], segment.destination.port);
  write_big_endian(&header[4], segment.sequence);
  write_big_endian(&header[8], segment.acknowledgement.value_or(0));
  header[12] = static_cast<std::uint8_t>((header_size / 4) << 4U);
  header[tcp_flags_offset] = static_cast<std::uint8_t>(
      (segment.is_fin ? fin_flag : 0) | (segment.is_syn ? tcp_syn_flag : 0) |
      (segment.is_reset ? reset_flag : 0) | (segment.payload.empty() ? 0 : push_flag) |
      (segment.acknowledgement ? acknowledgement_flag : 0));
  write_big_endian(&header[14], segment.window);

  Bytes packet(ip_header_size + header_size + segment.payload.size());
  std::ranges::copy(segment.payload,
                    std::copy_n(header.data(), header_size, &packet[ip_header_size]));
  write_ip_header(packet, {source, destination, ip_protocol_tcp, 255, network_control_ds_field});
  const MutableByteSpan bytes = MutableByteSpan(packet).subspan(ip_header_size);
  write_checksum(bytes, tcp_checksum_offset,
                 sum_pseudo_header(source, destination, ip_protocol_tcp, bytes.size()));
  return packet;
}

}  // namespace ipsecgw
