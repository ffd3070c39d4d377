#include "data_plane/node/synthetic_frontend.h"

#include "data_plane/packet_io/link/link_format.h"
#include "data_plane/packet_io/link/steered_format.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/tenure.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw {
namespace {

constexpr Vni vni = 1;
constexpr TunnelIndex tunnels_per_tenant = 2;
constexpr Epoch epoch = 1;
constexpr std::size_t ledger_key_size = 32;

// Serves as every peer, VTEP and host. No packet may be sent to it on a real network.
Endpoint get_remote_endpoint() {
  constexpr std::array<std::uint8_t, IpAddress::ipv4_size> address{192, 0, 2, 1};
  return {IpAddress::read_ipv4(address.data()), 4500};
}

std::string generate_key(RandomSource& random, std::size_t size) {
  Bytes key(size);
  random.fill_bytes(key);
  return copy_to_string(key);
}

proto::TunnelSpec make_spec(TunnelIndex index) {
  proto::TunnelSpec spec;
  proto::NetworkRecord& network = *spec.mutable_network();
  network.set_vni(vni);
  network.set_tenant(std::to_string(index / tunnels_per_tenant));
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

}  // namespace

SyntheticFrontend::SyntheticFrontend(const Config& config, DatagramOutput& output,
                                     RandomSource& random)
    : config_(config),
      output_(output),
      random_(random),
      incarnation_(IncarnationId::generate(random)),
      worker_{OwnerId::generate(random), 0},
      link_(make_link_member_id(incarnation_), config.mtu, output, drops_) {
  link_.add_member(make_link_member_id(worker_), config.worker_endpoint);
  directive_.set_revision(1);
  *directive_.mutable_owner() = to_proto(worker_.owner);
  directive_.set_ledger_key(generate_key(random, ledger_key_size));
  directive_.mutable_witness_plan()->set_version(1);
  directive_.mutable_witness_plan()->mutable_target()->set_generation(1);
  proto::FrontendRecord& frontend = *directive_.add_frontends();
  *frontend.mutable_incarnation() = to_proto(incarnation_);
  *frontend.mutable_link_endpoint() = to_proto(config.endpoint);
  *frontend.mutable_group()->mutable_nat_t_endpoint() = to_proto(get_remote_endpoint());
  *frontend.mutable_group()->mutable_vxlan_endpoint() = to_proto(get_remote_endpoint());
}

proto::AcquireCommand SyntheticFrontend::add_tunnel(proto::EspCipher cipher) {
  const auto index = static_cast<TunnelIndex>(peers_.size() + 1);
  proto::ChildSa sa = make_child_sa(index, cipher, random_);
  proto::SaOrigin& origin = *sa.mutable_parameters()->mutable_origin();
  origin.set_lineage(make_tenure_id(worker_, index, epoch));
  origin.set_serial_number(1);
  peers_.push_back({esp::Transform::create_inbound(sa.parameters())});

  proto::AcquireCommand command;
  command.set_tunnel_index(index);
  command.set_epoch(epoch);
  *command.mutable_worker() = to_proto(worker_);
  *command.mutable_spec() = make_spec(index);
  command.mutable_sa_set()->set_version(1);
  *command.mutable_sa_set()->add_child_sas() = sa;
  return command;
}

std::size_t SyntheticFrontend::write_packets(TunnelIndex index, bool is_inbound,
                                             std::size_t inner_size, std::size_t packet_count) {
  const LinkMemberId worker = make_link_member_id(worker_);
  Bytes aggregate;
  for (std::size_t count = 0; count < packet_count; ++count) {
    const Bytes payload = make_edge_payload(index, is_inbound, inner_size);
    if (config_.data_path == DataPath::direct) {
      aggregate.insert(aggregate.end(), payload.begin(), payload.end());
    } else if (is_inbound) {
      link_.write_record(
          worker, {.type = LinkRecordType::esp_packet, .endpoint = get_remote_endpoint()}, payload);
    } else {
      link_.write_record(worker,
                         {.type = LinkRecordType::tenant_packet, .tunnel_index = index, .vni = vni},
                         ByteSpan(payload).subspan(vxlan_headers_size));
    }
  }
  if (!aggregate.empty()) {
    const SteeredKind tenant_kind =
        packet_count > 1 ? steered_kind_tenant_aggregate : steered_kind_tenant;
    const SteeredFields fields{is_inbound ? steered_kind_esp : tenant_kind, index, ++steered_count_,
                               make_link_id(make_link_member_id(incarnation_), worker),
                               get_remote_endpoint()};
    output_.send_datagram(config_.worker_endpoint, make_steered_datagram(fields, aggregate));
  }
  return aggregate.size() / packet_count;
}

Bytes SyntheticFrontend::make_edge_payload(TunnelIndex index, bool is_inbound,
                                           std::size_t inner_size) {
  auto& [transform, number] = peers_[index - 1];
  Bytes payload(is_inbound ? transform.get_packet_size(inner_size)
                           : vxlan_headers_size + inner_size);
  const MutableByteSpan packet = MutableByteSpan(payload).subspan(
      is_inbound ? transform.get_payload_offset() : vxlan_headers_size, inner_size);
  const IpAddress address = get_remote_endpoint().address;
  write_ip_header(packet, {address, address, ip_protocol_udp});
  if (is_inbound) {
    ++number;
    transform.encrypt_packet(number, /*iv=*/number, packet, payload);
  } else {
    write_vxlan_headers(payload, {.vni = vni});
  }
  return payload;
}

}  // namespace ipsecgw
