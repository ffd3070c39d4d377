// The configuration, keys and packets of a tunnel between 10.1.0.0/24 (the peer's side) and
// 10.2.0.0/24 (the tenant's). Each inner packet carries an ID, by which a test follows it.
#pragma once

#include "data_plane/esp/esp_header.h"
#include "data_plane/packet_io/link/link_record.h"
#include "proto/transfer.pb.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

using PacketId = std::uint64_t;

inline constexpr TunnelIndex test_tunnel_index = 7;
inline constexpr Vni test_vni = 100;
inline constexpr Epoch test_first_epoch = 10;
inline constexpr std::string_view test_peer = "192.0.2.9:4500";
inline constexpr std::string_view test_vtep = "198.51.100.2:4789";
inline constexpr std::string_view test_ike_endpoint = "192.0.2.1:500";
inline constexpr std::string_view test_nat_t_endpoint = "192.0.2.1:4500";
inline constexpr std::string_view test_vxlan_endpoint = "198.51.100.1:4789";

// The keys and both SPIs derive from sa_id, and the outbound SPI equals it.
[[nodiscard]] proto::ChildSa make_test_sa(SaId sa_id, Epoch first_epoch = test_first_epoch,
                                          TunnelIndex tunnel_index = test_tunnel_index);
// A first placement with one SA, whose ID is 1. It names no worker.
[[nodiscard]] proto::AcquireCommand make_test_command();
// Gives lineage to command and to each of its SAs that has no origin, with the SA's ID as its
// serial number. The default is the tenure that command starts.
[[nodiscard]] proto::AcquireCommand add_lineage(proto::AcquireCommand command,
                                                TenureId lineage = 0);

[[nodiscard]] Bytes make_inner_packet(PacketId id, std::string_view source_address,
                                      std::string_view destination_address);
[[nodiscard]] Bytes make_inbound_packet(PacketId id);
[[nodiscard]] Bytes make_outbound_packet(PacketId id);
// bytes ends with an inner packet.
[[nodiscard]] PacketId get_packet_id(ByteSpan bytes);

[[nodiscard]] LinkRecord make_esp_record(std::string_view peer = test_peer);
[[nodiscard]] LinkRecord make_tenant_record(Vni vni = test_vni);

// Encrypts as the peer does.
[[nodiscard]] Bytes make_esp_packet(const proto::ChildSa& sa, esp::SequenceNumber number,
                                    ByteSpan inner_packet);

struct DecryptedPacket {
  SaId sa_id = 0;
  esp::SequenceNumber number = 0;
  std::uint64_t iv = 0;
  PacketId id = 0;
};

// Decrypts as the peer does, with the test SA that the SPI names. Aborts unless packet is
// authentic. high_bits is set if the SA uses ESN.
[[nodiscard]] DecryptedPacket decrypt_esp_packet(
    ByteSpan packet, std::optional<std::uint64_t> high_bits = std::nullopt);

}  // namespace ipsecgw
