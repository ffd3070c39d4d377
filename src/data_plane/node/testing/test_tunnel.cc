#include "data_plane/node/testing/test_tunnel.h"

#include "data_plane/esp/transform.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

proto::TrafficSelector make_selector(std::string_view prefix_text) {
  const IpPrefix prefix = make_prefix(prefix_text);
  proto::TrafficSelector selector;
  selector.set_first_address(to_proto(prefix.address));
  selector.set_last_address(to_proto(prefix.get_last_address()));
  selector.set_last_port(65'535);
  return selector;
}

Bytes make_key(SaId sa_id, bool is_inbound) {
  Bytes key(esp::get_keying_material_size(proto::ESP_CIPHER_AES_128_GCM), is_inbound ? 1 : 2);
  write_big_endian(key.data(), sa_id);
  return key;
}

}  // namespace

proto::ChildSa make_test_sa(SaId sa_id, Epoch first_epoch, TunnelIndex tunnel_index) {
  proto::ChildSa sa;
  sa.set_first_epoch(first_epoch);
  *sa.mutable_peer() = to_proto(make_endpoint(test_peer));
  proto::ChildSaParameters& parameters = *sa.mutable_parameters();
  parameters.set_sa_id(sa_id);
  parameters.set_inbound_spi(make_inbound_spi(tunnel_index, static_cast<std::uint32_t>(sa_id)));
  parameters.set_outbound_spi(static_cast<Spi>(sa_id));
  parameters.set_cipher(proto::ESP_CIPHER_AES_128_GCM);
  parameters.set_inbound_key(copy_to_string(make_key(sa_id, /*is_inbound=*/true)));
  parameters.set_outbound_key(copy_to_string(make_key(sa_id, /*is_inbound=*/false)));
  *parameters.add_remote_selectors() = make_selector("10.1.0.0/24");
  *parameters.add_local_selectors() = make_selector("10.2.0.0/24");
  parameters.set_is_outbound_enabled(true);
  return sa;
}

proto::AcquireCommand make_test_command() {
  proto::AcquireCommand command;
  command.set_tunnel_index(test_tunnel_index);
  command.set_epoch(test_first_epoch);
  command.mutable_sa_set()->set_version(1);
  *command.mutable_sa_set()->add_child_sas() = make_test_sa(1);

  proto::TunnelSpec& spec = *command.mutable_spec();
  spec.set_revision(1);
  spec.set_tunnel_uid(1);
  proto::NetworkRecord& network = *spec.mutable_network();
  network.set_vni(test_vni);
  network.set_frontend_group("default");
  network.set_gateway_mac(to_proto(MacAddress{{2, 0, 0, 0, 0, 1}}));
  proto::VxlanRoute& route = *network.add_routes();
  *route.mutable_prefix() = to_proto(make_prefix("10.2.0.0/25"));
  *route.mutable_vtep() = to_proto(make_endpoint(test_vtep));
  route.set_router_mac(to_proto(MacAddress{{2, 0, 0, 0, 0, 2}}));
  return command;
}

proto::AcquireCommand add_lineage(proto::AcquireCommand command, TenureId lineage) {
  command.set_lineage(lineage != 0 ? lineage
                                   : make_tenure_id(to_worker_id(command.worker()),
                                                    command.tunnel_index(), command.epoch()));
  const auto add_origins = [&](proto::SaSet& sa_set) {
    for (proto::ChildSa& child : *sa_set.mutable_child_sas()) {
      proto::ChildSaParameters& parameters = *child.mutable_parameters();
      if (parameters.has_origin()) continue;
      parameters.mutable_origin()->set_lineage(command.lineage());
      parameters.mutable_origin()->set_serial_number(parameters.sa_id());
    }
  };
  if (command.has_sa_set()) add_origins(*command.mutable_sa_set());
  for (proto::SaSet& sa_set : *command.mutable_proposed_sa_sets()) add_origins(sa_set);
  return command;
}

Bytes make_inner_packet(PacketId id, std::string_view source_address,
                        std::string_view destination_address) {
  std::array<std::uint8_t, sizeof(id)> payload{};
  write_big_endian(payload.data(), id);
  return make_ip_packet(
      {make_address(source_address), make_address(destination_address), ip_protocol_udp}, payload);
}

Bytes make_inbound_packet(PacketId id) { return make_inner_packet(id, "10.1.0.1", "10.2.0.1"); }

Bytes make_outbound_packet(PacketId id) { return make_inner_packet(id, "10.2.0.1", "10.1.0.1"); }

PacketId get_packet_id(ByteSpan bytes) {
  return read_big_endian<PacketId>(bytes.last(sizeof(PacketId)).data());
}

LinkRecord make_esp_record(std::string_view peer) {
  return {.type = LinkRecordType::esp_packet, .endpoint = make_endpoint(peer)};
}

LinkRecord make_tenant_record(Vni vni) {
  return {.type = LinkRecordType::tenant_packet, .tunnel_index = test_tunnel_index, .vni = vni};
}

Bytes make_esp_packet(const proto::ChildSa& sa, esp::SequenceNumber number, ByteSpan inner_packet) {
  const esp::Transform transform = esp::Transform::create_inbound(sa.parameters());
  Bytes packet(transform.get_packet_size(inner_packet.size()));
  transform.encrypt_packet(number, /*iv=*/number, inner_packet, packet);
  return packet;
}

DecryptedPacket decrypt_esp_packet(ByteSpan packet, std::optional<std::uint64_t> high_bits) {
  const esp::Header header = esp::parse_header(packet).value();
  const esp::SequenceNumber number = high_bits.value_or(0) << 32U | header.low_sequence_number;
  const esp::Transform transform(proto::ESP_CIPHER_AES_128_GCM,
                                 make_key(header.spi, /*is_inbound=*/false), header.spi,
                                 high_bits.has_value());
  Bytes output(packet.size());
  const auto inner_packet = transform.decrypt_packet(number, packet, output);
  IPSECGW_CHECK(inner_packet.has_value(), "sequence_number={} of spi={} does not decrypt", number,
                header.spi);
  return {.sa_id = header.spi,
          .number = number,
          .iv = read_big_endian<std::uint64_t>(packet.data() + esp::Header::size),
          .id = get_packet_id(inner_packet->bytes)};
}

}  // namespace ipsecgw
