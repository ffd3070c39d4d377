#include "control_plane/radius/udp_datagram.h"

#include "shared/packet/checksum.h"
#include "shared/packet/ipv4_fragmentation.h"

namespace ipsecgw::radius {
namespace {

std::optional<UdpDatagram> parse_udp_datagram(const IpPacketInfo& info, ByteSpan bytes) {
  constexpr std::size_t udp_length_offset = 4;
  if (bytes.size() < udp_header_size) return std::nullopt;
  const std::size_t size = read_big_endian<std::uint16_t>(&bytes[udp_length_offset]);
  if (size < udp_header_size || size > bytes.size()) return std::nullopt;
  const ByteSpan payload = bytes.first(size).subspan(udp_header_size);
  return UdpDatagram{{info.source, read_big_endian<std::uint16_t>(bytes.data())},
                     {info.destination, read_big_endian<std::uint16_t>(&bytes[2])},
                     {payload.begin(), payload.end()}};
}

}  // namespace

std::vector<Bytes> encode_ip_packets(const UdpDatagram& datagram, std::uint16_t fragment_id,
                                     std::size_t mtu) {
  constexpr std::size_t identification_offset = 4;
  Bytes packet(ipv4_header_size + udp_header_size);
  packet.insert(packet.end(), datagram.payload.begin(), datagram.payload.end());
  write_udp_packet_headers(packet, datagram.source, datagram.destination);
  write_big_endian(&packet[identification_offset], fragment_id);
  write_big_endian(&packet[ipv4_fragment_field_offset], std::uint16_t{0});
  write_checksum(MutableByteSpan(packet).first(ipv4_header_size), ipv4_checksum_offset);
  if (packet.size() <= mtu) return {packet};
  std::vector<Bytes> fragments;
  fragment_ipv4_packet(packet, parse_ip_packet(packet).value(), mtu, [&](std::size_t size) {
    return MutableByteSpan(fragments.emplace_back(size));
  });
  return fragments;
}

std::optional<UdpDatagram> UdpReassembler::add_packet(Vni vni, ByteSpan packet,
                                                      TimePoint current_time) {
  const auto info = parse_ip_packet(packet);
  if (!info || !info->source.is_ipv4() || info->protocol != ip_protocol_udp) return std::nullopt;
  const ByteSpan data = packet.first(info->total_size).subspan(info->header_size);
  if (info->fragment_offset + data.size() > max_datagram_size) return std::nullopt;
  if (!info->is_fragment) return parse_udp_datagram(*info, data);

  std::vector<Entry>& entries = entries_[vni];
  auto entry = std::ranges::find_if(entries, [&](const Entry& other) {
    return other.source == info->source && other.fragment_id == info->fragment_id &&
           other.expiry_time > current_time;
  });
  if (entry == entries.end()) {
    if (entries.size() == max_network_entry_count) entries.erase(entries.begin());
    entry = entries.insert(entries.end(),
                           {info->source, info->fragment_id, current_time + entry_lifetime});
  }
  const bool is_last = (read_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset]) &
                        ipv4_more_fragments_flag) == 0;
  std::optional<UdpDatagram> datagram;
  if (entry->add_fragment(info->fragment_offset, data, is_last)) {
    if (!entry->has_last_fragment || entry->received_count < entry->bytes.size()) return datagram;
    datagram = parse_udp_datagram(*info, entry->bytes);
  }
  entries.erase(entry);
  if (entries.empty()) entries_.erase(vni);
  return datagram;
}

void UdpReassembler::remove_expired_entries(TimePoint current_time) {
  for (auto& [vni, entries] : entries_) {
    std::erase_if(entries, [&](const Entry& entry) { return entry.expiry_time <= current_time; });
  }
  std::erase_if(entries_, [](const auto& network) { return network.second.empty(); });
}

bool UdpReassembler::Entry::add_fragment(std::size_t offset, ByteSpan data, bool is_last) {
  const std::size_t end = offset + data.size();
  if ((has_last_fragment && end > bytes.size()) || (is_last && end < bytes.size())) return false;
  has_last_fragment = has_last_fragment || is_last;
  bytes.resize(std::max(bytes.size(), end));
  is_received.resize(bytes.size());
  for (std::size_t index = offset; index < end; ++index) {
    if (is_received[index] && bytes[index] != data[index - offset]) return false;
    if (!is_received[index]) ++received_count;
    is_received[index] = true;
    bytes[index] = data[index - offset];
  }
  return true;
}

}  // namespace ipsecgw::radius
