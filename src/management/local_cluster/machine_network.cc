#include "management/local_cluster/machine_network.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "data_plane/packet_io/routing/network_interface.h"
#include "data_plane/packet_io/socket_address.h"
#include "management/local_cluster/dpdk_links.h"
#include "management/local_cluster/network_namespace.h"
#include "shared/common/file.h"
#include "shared/common/random.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

// The neighbors are permanent, because all namespaces share a limit of 1,024 learned ones.
constexpr std::string_view router_mac = "02:69:67:00:00:01";
constexpr std::string_view machine_mac = "02:69:67:00:00:02";
constexpr int ethernet_mtu = 1500;
constexpr int max_veth_mtu = 65'535;

std::array<IpAddress, 2> get_edge_addresses(const Manifest& manifest) {
  const EdgeEndpoints edge = manifest.get_edge_endpoints();
  return {edge.nat_t.address, edge.vxlan.address};
}

bool has_ipv6_edge(const Manifest& manifest) {
  return !std::ranges::all_of(get_edge_addresses(manifest), &IpAddress::is_ipv4);
}

// Identifies the cluster's links in the router's namespace, so that one request deletes them all.
std::uint32_t get_link_group(const Manifest& manifest) {
  return read_big_endian<std::uint32_t>(manifest.internal_address.get_bytes().data());
}

// Returns the name of the interface that has address. lo has all of 127.0.0.0/8 without an entry.
std::string find_local_interface(const ifaddrs* entries, const IpAddress& address) {
  SocketAddress candidate = SocketAddress::from_endpoint({address});
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != candidate.generic.sa_family) {
      continue;
    }
    std::memcpy(&candidate, entry->ifa_addr, candidate.get_size());
    if (candidate.to_endpoint().address == address) return entry->ifa_name;
  }
  return "lo";
}

// A node then sends packets as large as a front end in the router's namespace would.
Expected<int> find_edge_mtu(const Manifest& manifest) {
  if (manifest.options.frontend_placement == FrontendPlacement::nodes) return ethernet_mtu;
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return make_system_error("cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(entries, freeifaddrs);
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int mtu = 0;
  for (const IpAddress& address : get_edge_addresses(manifest)) {
    ifreq request{};
    find_local_interface(entries, address).copy(request.ifr_name, IFNAMSIZ - 1);
    if (ioctl(control.get_value(), SIOCGIFMTU, &request) != 0) {
      return make_system_error("cannot read the MTU for " + address.to_string());
    }
    mtu = std::max(mtu, request.ifr_mtu);
  }
  return std::min(mtu, manifest.options.uses_dpdk() ? max_local_dpdk_mtu : max_veth_mtu);
}

// Each worker of a machine needs a transmit queue for its AF_XDP socket. Machine 1 has the most.
std::uint64_t count_edge_queues(const Manifest& manifest) {
  constexpr std::uint64_t max_queue_count = 4096;
  const auto node_count = std::ranges::count_if(manifest.processes, [&](const auto& process) {
    return process.role == ProcessRole::node && manifest.get_machine_number(process) == 1U;
  });
  const std::string worker_count = manifest.options.settings.get_text("workers").value_or("1");
  return std::min(node_count * parse_count(worker_count).value(), max_queue_count);
}

Expected<void> set_link_sysctl(std::string_view link, std::string_view name, int value) {
  return set_network_sysctl(fmt::format("ipv4/conf/{}/{}", link, name), value);
}

// peer is the name and the options of the link's other end.
Expected<void> create_router_link(const Manifest& manifest, const std::string& link,
                                  const std::string& peer, std::uint32_t mtu) {
  // The kernel forwards from a link without an address only if rp_filter is off everywhere.
  RETURN_IF_ERROR(run_ip_commands(fmt::format(
      "link add {0} group {1} address {2} mtu {3} type veth peer {4} address {5} mtu {3}\n"
      "address add {6}/32 dev {0}\n"
      "link set {0} up\n",
      link, get_link_group(manifest), router_mac, mtu, peer, machine_mac,
      manifest.internal_address.to_string())));
  if (manifest.options.uses_dpdk()) RETURN_IF_ERROR(disable_transmit_offloads(link));
  RETURN_IF_ERROR(set_link_sysctl(link, "route_localnet", 1));
  return set_link_sysctl(link, "forwarding", 1);
}

// Lets the link receive from the router's own addresses. The greater of two rp_filter values
// applies.
Expected<void> accept_local_sources(const std::string& link) {
  RETURN_IF_ERROR(set_link_sysctl(link, "accept_local", 1));
  const bool is_filtered = read_text_file("/proc/sys/net/ipv4/conf/all/rp_filter") != "0\n";
  return set_link_sysctl(link, "rp_filter", is_filtered ? 2 : 0);
}

// Only the front end's queries, which name its interface, select the route.
Expected<void> create_frontend_port(const Manifest& manifest, const ProcessRecord& frontend) {
  const auto [link, name] = get_frontend_links(manifest, frontend);
  if (if_nametoindex(link.c_str()) != 0) return {};
  RETURN_IF_ERROR(create_router_link(manifest, link, get_device_link(name), max_local_dpdk_mtu));
  RETURN_IF_ERROR(create_port_interface(name, machine_mac, max_local_dpdk_mtu));
  RETURN_IF_ERROR(set_link_sysctl(name, "route_localnet", 1));
  for (const std::string& interface : {link, name})
    RETURN_IF_ERROR(accept_local_sources(interface));
  return run_ip_commands(fmt::format(
      "link set {0} group {1} up\n"
      "address add {2}/32 dev {0} scope global\n"
      "neighbor add 169.254.0.1 lladdr {3} dev {0}\n"
      "route add {4} via 169.254.0.1 dev {0} onlink table local metric {5}\n",
      name, get_link_group(manifest), manifest.get_layout(frontend).data_address.to_string(),
      router_mac, manifest.get_machine_prefix().to_string(), frontend.number));
}

Expected<void> create_router_links(const Manifest& manifest, const LocalMachine& machine,
                                   pid_t holder_pid) {
  const auto format_peer = [&](std::string_view name) {
    return fmt::format("{} netns {}",
                       manifest.options.uses_dpdk() ? get_device_link(name) : std::string(name),
                       holder_pid);
  };
  RETURN_IF_ERROR(create_router_link(manifest, machine.internal_link, format_peer("internal0"),
                                     get_internal_mtu(manifest.options)));
  RETURN_IF_ERROR(create_router_link(
      manifest, machine.edge_link,
      fmt::format("{} numtxqueues {}", format_peer("edge0"), count_edge_queues(manifest)),
      manifest.network.edge_mtu));
  // Nodes send from the group's addresses.
  RETURN_IF_ERROR(accept_local_sources(machine.edge_link));
  if (has_ipv6_edge(manifest) &&
      !set_network_sysctl(fmt::format("ipv6/conf/{}/force_forwarding", machine.edge_link), 1) &&
      read_text_file("/proc/sys/net/ipv6/conf/all/forwarding") == "0\n") {
    return make_field_error(ErrorCode::failed_precondition, "data_path",
                            "with an IPv6 address, a local cluster on the direct path needs "
                            "Linux 6.17 or net.ipv6.conf.all.forwarding=1");
  }
  return {};
}

// Runs in the machine's namespace.
Expected<void> configure_machine_links(const Manifest& manifest) {
  if (manifest.options.uses_dpdk()) {
    RETURN_IF_ERROR(
        create_port_interface("internal0", machine_mac, get_internal_mtu(manifest.options)));
    RETURN_IF_ERROR(
        create_port_interface("edge0", machine_mac, static_cast<int>(manifest.network.edge_mtu)));
  }
  // A new namespace inherits these from the initial one.
  RETURN_IF_ERROR(set_network_sysctl("ipv4/ip_forward", 0));
  for (const std::string_view link : {"all", "internal0", "edge0"}) {
    RETURN_IF_ERROR(set_link_sysctl(link, "rp_filter", 0));
    RETURN_IF_ERROR(set_link_sysctl(link, "route_localnet", 1));
  }
  RETURN_IF_ERROR(disable_vlan_tag_removal("edge0"));  // For xdp_steering.
  const std::string router = manifest.internal_address.to_string();
  std::string commands = fmt::format(
      "link set lo up\n"
      "address delete 127.0.0.1/8 dev lo\n"
      "link set internal0 up\n"
      "link set edge0 up\n"
      "neighbor add {0} lladdr {1} dev internal0\n"
      "neighbor add {0} lladdr {1} dev edge0\n"
      "route add default via {0} dev edge0 onlink\n",
      router, router_mac);
  for (const IpPrefix& prefix : manifest.list_internal_prefixes()) {
    commands +=
        fmt::format("route add {} via {} dev internal0 onlink\n", prefix.to_string(), router);
  }
  if (has_ipv6_edge(manifest)) {
    commands += fmt::format(
        "neighbor add fe80::1 lladdr {} dev edge0\n"
        "route add ::/0 via fe80::1 dev edge0\n",
        router_mac);
  }
  return run_ip_commands(commands);
}

Expected<void> create_machine(Manifest& manifest, std::uint32_t number) {
  // The holder keeps the namespace and its links while the machine's processes restart. A bind
  // mount would end with the mount namespace of `ip netns exec`.
  ProcessIdentity& holder = manifest.network.holders[number];
  RETURN_IF_ERROR(run_in_new_network_namespace([&]() -> Expected<void> {
    ASSIGN_OR_RETURN(holder, spawn_detached_process({"sleep", "infinity"}, {}, "/dev/null"));
    return {};
  }));
  const LocalMachine machine = manifest.get_machine(number);
  Expected<void> status = create_router_links(manifest, machine, holder.pid).and_then([&] {
    return run_in_network_namespace(machine.network_namespace,
                                    [&] { return configure_machine_links(manifest); });
  });
  if (!status) RETURN_IF_ERROR(kill_process(holder, 0s));
  return status;
}

}  // namespace

Expected<void> plan_machine_network(Manifest& manifest) {
  MachineNetwork& network = manifest.network;
  if (geteuid() != 0) {
    return make_field_error(ErrorCode::permission_denied, "data_path",
                            "a local cluster on the direct path requires root");
  }
  if (std::ranges::any_of(network.holders,
                          [](const auto& entry) { return is_running(entry.second); })) {
    return {};
  }
  network = {};
  ASSIGN_OR_RETURN(network.edge_mtu, find_edge_mtu(manifest));
  // The search starts at a random index, because clusters that start together have no links yet.
  const auto first_index = SecureRandom().generate_integer<std::uint16_t>();
  for (std::uint32_t offset = 0; offset < MachineNetwork::index_count; ++offset) {
    network.index = (first_index + offset) % MachineNetwork::index_count;
    if (if_nametoindex(manifest.get_machine(1).internal_link.c_str()) == 0) return {};
  }
  return make_error(ErrorCode::resource_exhausted, "this machine already has {} direct clusters",
                    MachineNetwork::index_count);
}

Expected<void> prepare_machine(Manifest& manifest, const ProcessRecord& process) {
  if (process.role == ProcessRole::frontend && manifest.options.uses_dpdk()) {
    return create_frontend_port(manifest, process);
  }
  const std::optional<std::uint32_t> number = manifest.get_machine_number(process);
  if (!number) return {};
  if (!is_running(manifest.network.holders[*number])) {
    RETURN_IF_ERROR(create_machine(manifest, *number));
  }
  const LocalMachine machine = manifest.get_machine(*number);
  const std::string address = manifest.get_layout(process).data_address.to_string();
  RETURN_IF_ERROR(run_ip_commands(fmt::format(
      "neighbor replace {0} lladdr {1} dev {2}\n"
      "route replace {0} dev {2} src {3} table local",
      address, machine_mac, machine.internal_link, manifest.internal_address.to_string())));
  std::string commands = fmt::format("address replace {} dev internal0 scope global\n", address);
  if (process.role == ProcessRole::frontend) {
    for (const IpAddress& edge_address : get_edge_addresses(manifest)) {
      commands += fmt::format("address replace {} dev edge0 {}\n", edge_address.to_string(),
                              edge_address.is_ipv4() ? "scope global" : "nodad");
    }
  }
  return run_in_network_namespace(machine.network_namespace,
                                  [&] { return run_ip_commands(commands); });
}

Expected<void> route_to_frontend_machines(const Manifest& manifest) {
  if (manifest.options.frontend_placement != FrontendPlacement::nodes) return {};
  std::string commands;
  for (const IpAddress& address : get_edge_addresses(manifest)) {
    const std::string_view next_hop = address.is_ipv4() ? "169.254.0.2" : "fe80::2";
    std::string route = fmt::format("route replace {} table local", address.to_string());
    for (const ProcessRecord& process : manifest.processes) {
      if (process.role != ProcessRole::frontend || process.identity.pid == 0) continue;
      const std::string link = manifest.get_machine(process.number).edge_link;
      commands +=
          fmt::format("neighbor replace {} lladdr {} dev {}\n", next_hop, machine_mac, link);
      route += fmt::format(" nexthop via {} dev {} onlink", next_hop, link);
    }
    commands += route + '\n';
  }
  return run_ip_commands(commands);
}

Expected<void> remove_machines(const Manifest& manifest) {
  if (manifest.network.holders.empty() && !manifest.options.uses_dpdk()) return {};
  // The links would also disappear with the namespaces, but later. This fails if there are none.
  std::ignore = run_ip_commands(fmt::format("link delete group {}", get_link_group(manifest)));
  for (const auto& [number, holder] : manifest.network.holders) {
    RETURN_IF_ERROR(kill_process(holder, 0s));
  }
  return {};
}

}  // namespace ipsecgw
