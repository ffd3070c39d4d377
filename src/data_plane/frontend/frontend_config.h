// The configuration file of a front end.
#pragma once

#include <filesystem>

#include "data_plane/dpdk/dpdk_config.h"
#include "data_plane/edge_probes/outside_interfaces.h"
#include "data_plane/edge_probes/responders.h"
#include "data_plane/packet_io/data_path.h"
#include "data_plane/packet_io/link/link_port.h"
#include "data_plane/packet_io/packet_thread.h"
#include "shared/capacity/capacity_override.h"
#include "shared/packet/mtu_limits.h"
#include "shared/rpc/member_config.h"

namespace ipsecgw {

// The front ends of one group have the same endpoints.
struct EdgeConfig {
  Endpoint ike_endpoint;
  Endpoint nat_t_endpoint;
  Endpoint vxlan_endpoint;
  // virtual_addresses: lets the front end start and send while another machine holds the addresses.
  // It is off because it needs CAP_NET_RAW and hides a mistyped address. Turn it on with
  // keepalived. See journal/front-end-loss.md.
  bool has_virtual_addresses = false;
  // raw_esp: lets a peer that is not behind a NAT send ESP without UDP. It needs CAP_NET_RAW.
  bool accepts_raw_esp = false;
  // Where each side's packets arrive. If empty, on the interface that has the side's address.
  OutsideInterfaces interface_names;
  Responders responders;

  [[nodiscard]] const Endpoint& get_endpoint(std::size_t side_index) const {
    return side_index == peer_side_index ? nat_t_endpoint : vxlan_endpoint;
  }
};

struct FrontendConfig {
  MemberConfig member;
  IpAddress address;  // On the internal network. The port is ephemeral.
  // Where it serves its table to a sibling that starts without controllers, and where it asks.
  std::optional<Endpoint> control_endpoint;
  std::vector<Endpoint> siblings;
  std::string group;  // In lower case.
  DataPath data_path = DataPath::relay;
  // xdp_steering: steers single packets before the kernel allocates a socket buffer. It is off
  // because XDP precedes GRO, so bulk traffic costs more, and an interface takes only one front
  // end. Turn it on for small packets on a card with native XDP. See journal/kernel-steering.md.
  bool uses_xdp_steering = false;
  Duration batch_interval = default_batch_interval;
  std::optional<int> forwarder_core;   // The only core on which the packet thread runs.
  std::size_t mtu = default_link_mtu;  // Of the internal network.
  std::size_t underlay_mtu = ethernet_mtu;
  EdgeConfig edge;
  CapacityOverride capacity;
  LinkSettings link;
  // The group's addresses, if a NAT or a load balancer translates them to those of edge. The front
  // ends of the group then share only these and the ports.
  std::optional<IpAddress> advertised_gateway_address;
  std::optional<IpAddress> advertised_vxlan_address;
  DpdkConfig dpdk;
  // steering_threads: on DPDK, each has a queue of every port. The first is the forwarder's.
  std::uint32_t steering_thread_count = 1;
  std::vector<int> steering_cores;        // Empty, or the only core of each thread after the first.
  std::filesystem::path state_directory;  // Front ends with different names may share it.
};

// `address`, the three endpoints and the required fields of MemberConfig have no default.
[[nodiscard]] Expected<FrontendConfig> read_frontend_config(FieldReader& reader);

}  // namespace ipsecgw
