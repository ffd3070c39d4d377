#include "data_plane/packet_io/link/link_format.h"

#include "shared/packet/ip_forwarding.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

constexpr std::uint16_t link_version = 1;
constexpr std::uint64_t max_counter = (std::uint64_t{1} << 48U) - 1;
constexpr std::size_t record_prefix_size = 4;
constexpr std::uint8_t forwarded_flag = 0x01;
constexpr std::uint8_t ipv6_flag = 0x02;
constexpr unsigned ecn_shift = 2;
constexpr std::uint8_t from_aggregate_flag = 0x10;
constexpr std::uint8_t ike_port_flag = from_aggregate_flag;  // Its meaning in a peer_datagram.
constexpr std::uint8_t has_dscp_flag = 0x20;
constexpr std::uint8_t transit_flag = 0x40;
constexpr std::uint8_t allows_fragmentation_flag = 0x80;

enum class FieldLayout {
  unknown,
  empty,
  endpoint,
  endpoint_and_network,
  tunnel_and_network,
  tunnel_and_epoch
};

FieldLayout get_field_layout(LinkRecordType type) {
  switch (type) {
    case LinkRecordType::esp_packet:
      return FieldLayout::endpoint_and_network;
    case LinkRecordType::peer_datagram:
    case LinkRecordType::vtep_datagram:
      return FieldLayout::endpoint;
    case LinkRecordType::tenant_packet:
    case LinkRecordType::transit_datagram:
    case LinkRecordType::drop_report:
      return FieldLayout::tunnel_and_network;
    case LinkRecordType::end_marker:
    case LinkRecordType::echo_request:
    case LinkRecordType::echo_response:
      return FieldLayout::tunnel_and_epoch;
    case LinkRecordType::failover_message:
    case LinkRecordType::probe_request:
    case LinkRecordType::probe_response:
    case LinkRecordType::loss_probe:
    case LinkRecordType::mtu_probe_reply:
      return FieldLayout::empty;
  }
  return FieldLayout::unknown;
}

// It is then the first field.
bool has_network_uid(FieldLayout layout) {
  return layout == FieldLayout::endpoint_and_network || layout == FieldLayout::tunnel_and_network;
}

}  // namespace

std::uint64_t make_link_id(LinkMemberId sender, LinkMemberId recipient) {
  return mix_bits(static_cast<std::uint64_t>(sender)) ^ static_cast<std::uint64_t>(recipient);
}

void write_segment_header(MutableByteSpan output, const SegmentHeader& header) {
  write_big_endian(&output[0], link_version);
  write_big_endian(&output[2], header.continuation_size);
  write_big_endian(&output[4], header.link_id);
  write_big_endian(&output[12], static_cast<std::uint16_t>(header.counter >> 32U));
  write_big_endian(&output[14], static_cast<std::uint32_t>(header.counter));
}

std::optional<SegmentHeader> parse_segment_header(ByteSpan segment) {
  if (segment.size() <= segment_header_size ||
      read_big_endian<std::uint16_t>(&segment[0]) != link_version) {
    return std::nullopt;
  }
  const SegmentHeader header{.continuation_size = read_big_endian<std::uint16_t>(&segment[2]),
                             .link_id = read_big_endian<std::uint64_t>(&segment[4]),
                             .counter = read_big_endian<std::uint64_t>(&segment[10]) & max_counter};
  if (header.continuation_size > segment.size() - segment_header_size) return std::nullopt;
  return header;
}

std::size_t get_record_header_size(const LinkRecord& record) {
  const FieldLayout layout = get_field_layout(record.type);
  const std::size_t common_size = record_prefix_size +
                                  (has_network_uid(layout) ? sizeof(NetworkUid) : 0) +
                                  (has_dscp(record.ds_field) ? 1 : 0);
  switch (layout) {
    case FieldLayout::endpoint_and_network:
    case FieldLayout::endpoint:
      return common_size + sizeof(Endpoint::port) + record.endpoint.address.get_bytes().size();
    case FieldLayout::tunnel_and_network:
      return common_size + sizeof(TunnelIndex) + sizeof(Vni);
    case FieldLayout::tunnel_and_epoch:
      return common_size + sizeof(TunnelIndex) + sizeof(Epoch);
    default:
      return common_size;
  }
}

void write_record_header(MutableByteSpan output, const LinkRecord& record) {
  write_big_endian(&output[0], static_cast<std::uint16_t>(output.size()));
  output[2] = static_cast<std::uint8_t>(record.type);
  output[3] = static_cast<std::uint8_t>(
      (record.allows_fragmentation ? allows_fragmentation_flag : 0) |
      (record.is_forwarded ? forwarded_flag : 0) | (record.is_transit ? transit_flag : 0) |
      (record.is_from_aggregate ? from_aggregate_flag : 0) |
      ((record.ds_field & ecn_mask) << ecn_shift));
  if (has_dscp(record.ds_field)) [[unlikely]] {
    output[3] |= has_dscp_flag;
    output[get_record_header_size(record) - 1] = record.ds_field;
  }
  if (record.uses_ike_port) output[3] |= ike_port_flag;
  std::uint8_t* fields = output.data() + record_prefix_size;
  const FieldLayout layout = get_field_layout(record.type);
  if (has_network_uid(layout)) {
    write_big_endian(fields, record.network_uid);
    fields += sizeof(NetworkUid);
  }
  switch (layout) {
    case FieldLayout::endpoint_and_network:
    case FieldLayout::endpoint:
      if (!record.endpoint.address.is_ipv4()) output[3] |= ipv6_flag;
      write_big_endian(fields, record.endpoint.port);
      std::ranges::copy(record.endpoint.address.get_bytes(), fields + sizeof(Endpoint::port));
      break;
    case FieldLayout::tunnel_and_network:
      write_big_endian(fields, record.tunnel_index);
      write_big_endian(fields + sizeof(TunnelIndex), record.vni);
      break;
    case FieldLayout::tunnel_and_epoch:
      write_big_endian(fields, record.tunnel_index);
      write_big_endian(fields + sizeof(TunnelIndex), record.epoch);
      break;
    default:
      break;
  }
}

std::optional<std::size_t> find_record_end(ByteSpan stream) {
  if (stream.size() < sizeof(std::uint16_t)) return std::nullopt;
  const std::size_t size = read_big_endian<std::uint16_t>(stream.data());
  return size <= stream.size() ? std::optional(size) : std::nullopt;
}

bool parse_record(MutableByteSpan input, ReceivedRecord& record) {
  if (input.size() < record_prefix_size) return false;
  record.type = LinkRecordType{input[2]};
  record.is_forwarded = (input[3] & forwarded_flag) != 0;
  record.uses_ike_port =
      record.type == LinkRecordType::peer_datagram && (input[3] & ike_port_flag) != 0;
  record.is_from_aggregate = !record.uses_ike_port && (input[3] & from_aggregate_flag) != 0;
  record.is_transit = (input[3] & transit_flag) != 0;
  record.allows_fragmentation = (input[3] & allows_fragmentation_flag) != 0;
  const bool has_ds_field = (input[3] & has_dscp_flag) != 0;
  const FieldLayout layout = get_field_layout(record.type);
  const bool has_endpoint =
      layout == FieldLayout::endpoint || layout == FieldLayout::endpoint_and_network;
  const bool has_ipv6_endpoint = has_endpoint && (input[3] & ipv6_flag) != 0;
  const std::size_t header_size =
      get_record_header_size({.type = record.type}) + (has_ds_field ? 1 : 0) +
      (has_ipv6_endpoint ? IpAddress::ipv6_size - IpAddress::ipv4_size : 0);
  if (input.size() < header_size || input.size() > header_size + max_link_payload_size)
    return false;
  record.payload = input.subspan(header_size);
  record.ds_field = has_ds_field ? input[header_size - 1] : (input[3] >> ecn_shift) & ecn_mask;

  const std::uint8_t* fields = input.data() + record_prefix_size;
  if (has_network_uid(layout)) {
    record.network_uid = read_big_endian<NetworkUid>(fields);
    fields += sizeof(NetworkUid);
  }
  if (has_endpoint) {
    const std::uint8_t* address = fields + sizeof(Endpoint::port);
    record.endpoint = {
        has_ipv6_endpoint ? IpAddress::read_ipv6(address) : IpAddress::read_ipv4(address),
        read_big_endian<std::uint16_t>(fields)};
  } else if (layout == FieldLayout::tunnel_and_network) {
    record.tunnel_index = read_big_endian<TunnelIndex>(fields);
    record.vni = read_big_endian<Vni>(fields + sizeof(TunnelIndex));
  } else if (layout == FieldLayout::tunnel_and_epoch) {
    record.tunnel_index = read_big_endian<TunnelIndex>(fields);
    record.epoch = read_big_endian<Epoch>(fields + sizeof(TunnelIndex));
  }
  return layout != FieldLayout::unknown;
}

}  // namespace ipsecgw
