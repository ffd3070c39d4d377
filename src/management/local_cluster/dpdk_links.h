// The DPDK ports of a local cluster. See machine_network.h and journal/dpdk-ports.md.
//
// Each port is a net_af_packet device on one end of a veth pair, whose other end is the router's.
// On a node's machine, internal0 and edge0 are the ports' TAP interfaces. A front end stays in the
// router's namespace, has one port, and redirects the gateway's packets to it.
#pragma once

#include "management/local_cluster/manifest.h"

namespace ipsecgw {

// Every buffer of a process has the size of its largest frame, so jumbo frames would cost five
// times the memory. It holds a steered packet of 1,500 bytes.
inline constexpr int max_local_dpdk_mtu = 1900;

// Returns the name of the veth end that the port of interface_name reads.
[[nodiscard]] inline std::string get_device_link(std::string_view interface_name) {
  return std::string(interface_name) + "p";
}

// Returns the MTU of the internal network.
[[nodiscard]] int get_internal_mtu(const LocalClusterOptions& options);

// Creates the TAP interface of a port in the calling thread's namespace, which has its device link.
[[nodiscard]] Expected<void> create_port_interface(const std::string& name,
                                                   std::string_view mac_address, int mtu);

// Returns the names of the router's end of a front end's link, and of its TAP interface.
[[nodiscard]] std::pair<std::string, std::string> get_frontend_links(const Manifest& manifest,
                                                                     const ProcessRecord& frontend);

// Adds the section `dpdk` to the role file of a node or a front end.
void set_dpdk_fields(const Manifest& manifest, const ProcessRecord& process,
                     nlohmann::ordered_json& file);

}  // namespace ipsecgw
