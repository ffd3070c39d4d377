#include "control_plane/scheduler/testing/admin_requests.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

template <typename Message>
void set_name(Message& message, const QualifiedName& name) {
  message.set_tenant(name.tenant);
  message.set_name(name.name);
}

void set_commitment(proto::TunnelRecord& tunnel, const Rate& rate) {
  tunnel.mutable_committed_rate()->set_bits_per_second(rate.bits_per_second);
  tunnel.mutable_committed_rate()->set_packets_per_second(rate.packets_per_second);
}

}  // namespace

proto::AdminRequest make_create_tenant(const std::string& name) {
  proto::AdminRequest request;
  request.mutable_create_tenant()->set_name(name);
  return request;
}

proto::AdminRequest make_delete_tenant(const std::string& name) {
  proto::AdminRequest request;
  request.set_delete_tenant(name);
  return request;
}

proto::AdminRequest make_create_network(const QualifiedName& name, Vni vni) {
  proto::AdminRequest request;
  proto::NetworkRecord& network = *request.mutable_create_network();
  set_name(network, name);
  network.set_vni(vni);
  network.set_frontend_group("default");
  *network.add_routes()->mutable_prefix() = to_proto(IpPrefix::parse("192.168.0.0/24").value());
  return request;
}

proto::AdminRequest make_delete_network(const QualifiedName& name) {
  proto::AdminRequest request;
  set_name(*request.mutable_delete_network(), name);
  return request;
}

proto::AdminRequest make_create_tunnel(const TestTunnelOptions& options) {
  const std::uint32_t number = options.number;
  const std::string prefix =
      options.remote_prefix.empty()
          ? fmt::format("10.{}.{}.{}", number / 65536, number / 256 % 256, number % 256)
          : options.remote_prefix;
  proto::AdminRequest request;
  request.mutable_create_tunnel()->set_network(options.network.name);
  proto::TunnelRecord& tunnel = *request.mutable_create_tunnel()->mutable_tunnel();
  set_name(tunnel, {options.network.tenant, fmt::format("t{}", number)});
  tunnel.set_uid(number);
  *tunnel.add_remote_prefixes() = to_proto(IpPrefix::parse(prefix).value());
  set_commitment(tunnel, options.rate);
  return request;
}

proto::AdminRequest make_update_commitment(const QualifiedName& name, const Rate& rate) {
  proto::AdminRequest request;
  request.mutable_update_tunnel()->add_paths("committed_rate");
  proto::TunnelRecord& tunnel = *request.mutable_update_tunnel()->mutable_tunnel();
  set_name(tunnel, name);
  set_commitment(tunnel, rate);
  return request;
}

proto::AdminRequest make_delete_tunnel(const QualifiedName& name) {
  proto::AdminRequest request;
  set_name(*request.mutable_delete_tunnel(), name);
  return request;
}

proto::AdminRequest make_move_tunnel(const QualifiedName& name, const std::string& node) {
  proto::AdminRequest request;
  set_name(*request.mutable_move_tunnel()->mutable_tunnel(), name);
  request.mutable_move_tunnel()->set_node(node);
  return request;
}

proto::AdminRequest make_set_draining(const std::vector<std::string>& nodes, bool is_draining) {
  proto::AdminRequest request;
  request.mutable_set_draining()->mutable_nodes()->Add(nodes.begin(), nodes.end());
  request.mutable_set_draining()->set_is_draining(is_draining);
  return request;
}

}  // namespace ipsecgw
