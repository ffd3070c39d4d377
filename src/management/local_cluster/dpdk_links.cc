#include "management/local_cluster/dpdk_links.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "management/local_cluster/network_namespace.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

// Senders copy each frame into a ring under its lock, so one ring takes under a million a second.
constexpr std::uint64_t steering_thread_count = 6;

// The kernel's ring of frame_count frames stands in for a card's, and covers the time in which the
// process has no core.
nlohmann::ordered_json make_port(int index, const std::string& interface_name,
                                 std::uint64_t queue_count, int frame_count) {
  return {{"interface", interface_name},
          {"device",
           fmt::format("net_af_packet{},iface={},qpairs={},blocksz=65536,framesz=2048,framecnt={}",
                       index, get_device_link(interface_name), queue_count, frame_count)}};
}

}  // namespace

int get_internal_mtu(const LocalClusterOptions& options) {
  const auto mtu = static_cast<int>(parse_count(options.settings.get_text("mtu").value()).value());
  return options.uses_dpdk() ? std::min(mtu, max_local_dpdk_mtu) : mtu;
}

Expected<void> create_port_interface(const std::string& name, std::string_view mac_address,
                                     int mtu) {
  // The device link has another MAC address and no ARP, so its kernel ignores the port's frames.
  const std::string link = get_device_link(name);
  // The kernel may lack IPv6.
  std::ignore = set_network_sysctl(fmt::format("ipv6/conf/{}/disable_ipv6", link), 1);
  return run_ip_commands(
      fmt::format("tuntap add {0} mode tap\n"
                  "link set {0} address {1} mtu {2} txqueuelen 4096\n"
                  "link set {3} address 02:69:67:00:00:03 arp off up\n",
                  name, mac_address, mtu, link));
}

std::pair<std::string, std::string> get_frontend_links(const Manifest& manifest,
                                                       const ProcessRecord& frontend) {
  return {fmt::format("igw{:03x}-front{}", manifest.network.index, frontend.number),
          fmt::format("igw{:03x}-tap{}", manifest.network.index, frontend.number)};
}

void set_dpdk_fields(const Manifest& manifest, const ProcessRecord& process,
                     nlohmann::ordered_json& file) {
  nlohmann::ordered_json ports;
  if (process.role == ProcessRole::node) {
    const std::uint64_t queue_count =
        parse_count(manifest.options.settings.get_text("workers").value_or("1")).value();
    ports = {make_port(0, "internal0", queue_count, 8192),
             make_port(1, "edge0", queue_count, 1024)};
  } else if (process.role == ProcessRole::frontend) {
    const auto [link, interface_name] = get_frontend_links(manifest, process);
    ports.push_back(make_port(0, interface_name, steering_thread_count, 12'288));
    file["steering_threads"] = steering_thread_count;
    ports[0]["redirect_link"] = link;
  } else {
    return;
  }
  file["mtu"] = get_internal_mtu(manifest.options);
  // net_af_packet has no descriptors that hold buffers.
  file["dpdk"] = {
      {"huge_pages", false}, {"ring_size", 64}, {"queue_size", 16'384}, {"ports", ports}};
}

}  // namespace ipsecgw
