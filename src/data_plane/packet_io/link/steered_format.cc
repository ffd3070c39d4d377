#include "data_plane/packet_io/link/steered_format.h"

#include "shared/packet/copy_bytes.h"
#include "shared/packet/datagram.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {

Bytes make_steered_datagram(const SteeredFields& fields, ByteSpan payload) {
  const auto& [kind, tunnel_index, counter, link_id, source, destination, ds_field, network_uid] =
      fields;
  const bool is_udp = source.port != raw_esp_port;
  Bytes datagram(sizeof(SteeredHeader) + get_ip_header_size(source.address.get_family()) +
                 (is_udp ? udp_header_size : 0) + payload.size());
  write_big_endian(datagram.data(), static_cast<std::uint32_t>(kind) << 24U | tunnel_index);
  write_big_endian(&datagram[offsetof(SteeredHeader, counter)], counter);
  write_big_endian(&datagram[offsetof(SteeredHeader, link_id)], link_id);
  write_big_endian(&datagram[offsetof(SteeredHeader, network_uid)], network_uid);
  const MutableByteSpan packet = MutableByteSpan(datagram).subspan(sizeof(SteeredHeader));
  copy_bytes(payload, packet.last(payload.size()));
  if (is_udp) {
    write_udp_packet_headers(packet, source, destination, /*has_udp_checksum=*/false, ds_field);
  } else {
    write_ip_header(packet, {.source = source.address,
                             .destination = destination.address,
                             .protocol = ip_protocol_esp,
                             .ds_field = ds_field});
  }
  return datagram;
}

}  // namespace ipsecgw
