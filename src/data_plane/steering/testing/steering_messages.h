// Builders of steering messages, for tests.
#pragma once

#include "proto/steering.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {

inline constexpr MacAddress test_gateway_mac{{2, 0, 0, 0, 0, 1}};
inline constexpr MacAddress test_router_mac{{2, 0, 0, 0, 0, 2}};

// The network is in the group "default", and has the prefix 10.2.0.0/24.
[[nodiscard]] inline proto::NetworkRecord make_network_record(Vni vni, std::string_view vtep) {
  proto::NetworkRecord network;
  network.set_vni(vni);
  network.set_name(fmt::format("network-{}", vni));
  network.set_frontend_group("default");
  network.set_gateway_mac(to_proto(test_gateway_mac));
  proto::VxlanRoute& route = *network.add_routes();
  *route.mutable_prefix() = to_proto(make_prefix("10.2.0.0/24"));
  *route.mutable_vtep() = to_proto(make_endpoint(vtep));
  route.set_router_mac(to_proto(test_router_mac));
  return network;
}

[[nodiscard]] inline proto::TunnelTarget make_tunnel_target(TunnelIndex index, Epoch epoch,
                                                            const WorkerId& worker,
                                                            std::uint64_t uid = 1) {
  proto::TunnelTarget target;
  target.set_tunnel_index(index);
  target.set_tunnel_uid(uid);
  target.set_epoch(epoch);
  *target.mutable_worker() = to_proto(worker);
  return target;
}

// Returns an IKE header that is zero apart from its SPIs.
[[nodiscard]] inline Bytes make_ike_header(std::uint64_t initiator_spi,
                                           std::uint64_t responder_spi) {
  Bytes header(28);
  write_big_endian(&header[0], initiator_spi);
  write_big_endian(&header[8], responder_spi);
  return header;
}

}  // namespace ipsecgw
