#include "data_plane/node/synthetic_frontend.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Vni vni = 1;
constexpr Epoch epoch = 1;
constexpr std::size_t ledger_key_size = 32;

// Serves as every peer, VTEP and host. It appears only inside link records.
Endpoint get_remote_endpoint() {
  constexpr std::array<std::uint8_t, IpAddress::ipv4_size> address{192, 0, 2, 1};
  return {IpAddress::read_ipv4(address.data()), 4500};
}

std::string generate_key(RandomSource& random, std::size_t size) {
  Bytes key(size);
  random.fill_bytes(key);
  return copy_to_string(key);
}

proto::TunnelSpec make_spec() {
  proto::TunnelSpec spec;
  proto::NetworkRecord& network = *spec.mutable_network();
  network.set_vni(vni);
  proto::VxlanRoute& route = *network.add_routes();
  *route.mutable_prefix() = to_proto(IpPrefix{get_remote_endpoint().address, 32});
  *route.mutable_vtep() = to_proto(get_remote_endpoint());
  return spec;
}

proto::ChildSa make_child_sa(TunnelIndex index, proto::EspCipher cipher, RandomSource& random) {
  proto::TrafficSelector selector;
  selector.set_first_address(to_proto(get_remote_endpoint().address));
  selector.set_last_address(selector.first_address());
  selector.set_last_port(65'535);

  proto::ChildSa sa;
  sa.set_first_epoch(epoch);
  *sa.mutable_peer() = to_proto(get_remote_endpoint());
  proto::ChildSaParameters& parameters = *sa.mutable_parameters();
  parameters.set_sa_id(index);
  parameters.set_inbound_spi(make_inbound_spi(index, 1));
  parameters.set_outbound_spi(index);
  parameters.set_cipher(cipher);
  parameters.set_inbound_key(generate_key(random, esp::get_keying_material_size(cipher)));
  parameters.set_outbound_key(generate_key(random, esp::get_keying_material_size(cipher)));
  *parameters.add_remote_selectors() = selector;
  *parameters.add_local_selectors() = selector;
  parameters.set_is_outbound_enabled(true);
  return sa;
}

void write_inner_packet(MutableByteSpan packet) {
  const IpAddress address = get_remote_endpoint().address;
  std::ranges::fill(packet, 0);
  write_ip_header(packet, {address, address, ip_protocol_udp});
}

}  // namespace

SyntheticFrontend::SyntheticFrontend(const Config& config, DatagramOutput& output,
                                     RandomSource& random)
    : random_(random),
      incarnation_(IncarnationId::generate(random)),
      worker_{OwnerId::generate(random), 0},
      link_(make_link_member_id(incarnation_), config.mtu, output, drops_) {
  link_.add_member(make_link_member_id(worker_), config.worker_endpoint);
  directive_.set_revision(1);
  *directive_.mutable_owner() = to_proto(worker_.owner);
  directive_.set_ledger_key(generate_key(random, ledger_key_size));
  directive_.mutable_record()->mutable_witness_set()->set_generation(1);
  proto::FrontendRecord& frontend = *directive_.add_frontends();
  *frontend.mutable_incarnation() = to_proto(incarnation_);
  *frontend.mutable_link_endpoint() = to_proto(config.endpoint);
}

proto::AcquireCommand SyntheticFrontend::add_tunnel(proto::EspCipher cipher) {
  const auto index = static_cast<TunnelIndex>(peers_.size() + 1);
  const proto::ChildSa sa = make_child_sa(index, cipher, random_);
  peers_.push_back({esp::Transform::create_inbound(sa.parameters())});

  proto::AcquireCommand command;
  command.set_tunnel_index(index);
  command.set_epoch(epoch);
  *command.mutable_worker() = to_proto(worker_);
  *command.mutable_spec() = make_spec();
  command.mutable_sa_set()->set_version(1);
  *command.mutable_sa_set()->add_child_sas() = sa;
  return command;
}

void SyntheticFrontend::write_inbound_packet(TunnelIndex index, std::size_t inner_size) {
  auto& [transform, number] = peers_[index - 1];
  const MutableByteSpan packet =
      link_.reserve_record(make_link_member_id(worker_),
                           {.type = LinkRecordType::esp_packet, .endpoint = get_remote_endpoint()},
                           transform.get_packet_size(inner_size));
  const MutableByteSpan inner_packet = packet.subspan(transform.get_payload_offset(), inner_size);
  write_inner_packet(inner_packet);
  ++number;
  transform.encrypt_packet(number, /*iv=*/number, inner_packet, packet);
}

void SyntheticFrontend::write_outbound_packet(TunnelIndex index, std::size_t inner_size) {
  write_inner_packet(link_.reserve_record(
      make_link_member_id(worker_),
      {.type = LinkRecordType::tenant_packet, .tunnel_index = index, .vni = vni}, inner_size));
}

}  // namespace ipsecgw
