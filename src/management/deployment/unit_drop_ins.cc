#include "management/deployment/unit_drop_ins.h"

#include "data_plane/dpdk/dpdk_config.h"
#include "data_plane/packet_io/packet_settings.h"

namespace ipsecgw {
namespace {

// CAP_BPF loads a program, CAP_PERFMON lets it use variable offsets, and CAP_NET_ADMIN attaches it.
constexpr std::string_view bpf_privileges =
    "AmbientCapabilities=CAP_BPF CAP_PERFMON CAP_NET_ADMIN\n"
    "CapabilityBoundingSet=CAP_BPF CAP_PERFMON CAP_NET_ADMIN\n"
    "SystemCallFilter=bpf\n";
// An AF_XDP socket locks its frames in memory.
constexpr std::string_view packet_socket_privileges =
    "AmbientCapabilities=CAP_NET_RAW CAP_IPC_LOCK\n"
    "CapabilityBoundingSet=CAP_NET_RAW CAP_IPC_LOCK\n"
    "RestrictAddressFamilies=AF_PACKET AF_XDP\n";
// CAP_NET_ADMIN attaches to the TAP interfaces, and CAP_IPC_LOCK lets VFIO pin the buffers.
constexpr std::string_view dpdk_privileges =
    "AmbientCapabilities=CAP_NET_ADMIN CAP_NET_RAW CAP_IPC_LOCK\n"
    "CapabilityBoundingSet=CAP_NET_ADMIN CAP_NET_RAW CAP_IPC_LOCK\n"
    "RestrictAddressFamilies=AF_PACKET\n"
    "PrivateDevices=no\n"
    "DevicePolicy=closed\n"
    "DeviceAllow=/dev/net/tun rw\n"
    "DeviceAllow=/dev/vfio/vfio rw\n"
    "DeviceAllow=char-vfio rw\n";

bool has_redirect_link(FieldReader& reader) {
  return std::ranges::any_of(
      read_dpdk_config(reader, DataPath::dpdk).ports,
      [](const DpdkPortConfig& port) { return !port.redirect_link.empty(); });
}

std::pair<std::filesystem::path, std::string> make_drop_in(std::string_view unit,
                                                           std::string_view directives) {
  return {fmt::format("ipsecgw-{}.service.d/50-inventory.conf", unit),
          fmt::format("# Generated. Make changes in the inventory.\n[Service]\n{}", directives)};
}

}  // namespace

std::map<std::filesystem::path, std::string> make_unit_drop_ins(
    const InventoryMachine& machine, ProcessRole role, const nlohmann::ordered_json& role_file) {
  if (role != ProcessRole::frontend && role != ProcessRole::node) return {};
  FieldReader reader(role_file);
  const DataPath data_path = settings::data_path.read_value(reader);
  const bool is_direct = data_path == DataPath::direct;
  const bool is_dpdk = data_path == DataPath::dpdk;
  std::string directives(is_direct || (is_dpdk && has_redirect_link(reader)) ? bpf_privileges : "");
  if (is_dpdk) directives += dpdk_privileges;
  if (role == ProcessRole::node) {
    if (is_direct) directives += packet_socket_privileges;
    return {make_drop_in("node", directives)};
  }
  const InventoryGroup& group = machine.frontend_group.value();
  if (group.addressing == EdgeAddressing::bgp) {
    for (const IpAddress& address : {group.gateway_address, group.vxlan_address}) {
      directives +=
          fmt::format("ExecStartPre=+ip address replace {} dev lo\n", address.to_string());
    }
  }
  const Endpoint metrics_endpoint =
      reader.read_optional("metrics_endpoint", Endpoint::parse).value_or(Endpoint());
  return {make_drop_in("frontend", directives), make_drop_in("frontend@", directives),
          make_drop_in("announce", fmt::format("Environment=METRICS_ENDPOINTS={}\n",
                                               metrics_endpoint.to_string()))};
}

}  // namespace ipsecgw
