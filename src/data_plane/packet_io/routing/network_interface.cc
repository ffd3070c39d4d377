#include "data_plane/packet_io/routing/network_interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <memory>

#include "data_plane/packet_io/routing/link_topology.h"
#include "data_plane/packet_io/routing/netlink_dump.h"
#include "data_plane/packet_io/routing/xdp_features.h"
#include "data_plane/packet_io/socket_address.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

Expected<ifreq> query_interface(const std::string& name, unsigned command, void* data = nullptr) {
  ifreq request{};
  name.copy(request.ifr_name, IF_NAMESIZE - 1);
  request.ifr_data = static_cast<char*>(data);
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // ETHTOOL_SFEATURES returns positive flags for features that the interface cannot change.
  if (ioctl(descriptor.get_value(), command, &request) < 0) {
    return make_system_error(fmt::format("query interface '{}'", name));
  }
  return request;
}

std::optional<std::uint64_t> read_link_speed(const std::string& name) {
  // A veth pair always reports 10 Gbit/s. It has no wire, and costs only CPU time.
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  if (query_interface(name, SIOCETHTOOL, &driver) && std::string_view(driver.driver) == "veth")
    return std::nullopt;
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  if (!query_interface(name, SIOCETHTOOL, &settings)) return std::nullopt;
  const std::uint32_t megabits = ethtool_cmd_speed(&settings);
  if (megabits == 0 || megabits == static_cast<std::uint32_t>(SPEED_UNKNOWN)) return std::nullopt;
  return std::uint64_t{megabits} * 1'000'000;
}

// Returns bytes per second, or zero unless the queueing discipline limits all of its traffic.
std::uint64_t get_qdisc_rate(ByteSpan attributes) {
  const ByteSpan options = find_attribute(attributes, TCA_OPTIONS);
  if (read_text_attribute(attributes, TCA_KIND) != "tbf") return 0;
  return std::max<std::uint64_t>(read_attribute<tc_tbf_qopt>(options, TCA_TBF_PARMS).rate.rate,
                                 read_attribute<std::uint64_t>(options, TCA_TBF_RATE64));
}

std::optional<std::uint64_t> read_shaper_rate(const std::string& name) {
  const auto index = static_cast<int>(if_nametoindex(name.c_str()));
  std::uint64_t bytes_per_second = 0;
  dump_netlink_table(RTM_GETQDISC, sizeof(tcmsg), [&](const nlmsghdr& qdisc) {
    const auto& header = *static_cast<const tcmsg*>(mnl_nlmsg_get_payload(&qdisc));
    if (header.tcm_ifindex == index && header.tcm_parent == TC_H_ROOT)
      bytes_per_second = get_qdisc_rate(get_attributes(qdisc, sizeof(tcmsg)));
  });
  return bytes_per_second == 0 ? std::nullopt : std::optional(bytes_per_second * 8);
}

// A driver that does not report its channels has one.
unsigned count_port_queues(const std::string& name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  if (!query_interface(name, SIOCETHTOOL, &channels)) return 1;
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

// The index of a name is that of its bit, which differs between kernels. Each request is a struct
// of linux/ethtool.h that ends in an array, and consists of 32-bit words.
Expected<std::vector<std::string>> list_feature_names(const std::string& name) {
  constexpr std::size_t max_feature_count = 1024;
  constexpr std::size_t header_word_count = sizeof(ethtool_gstrings) / sizeof(std::uint32_t);
  constexpr std::size_t name_word_count = ETH_GSTRING_LEN / sizeof(std::uint32_t);
  std::vector<std::uint32_t> request{ETHTOOL_GSTRINGS, ETH_SS_FEATURES};
  request.resize(header_word_count + max_feature_count * name_word_count);
  RETURN_IF_ERROR(query_interface(name, SIOCETHTOOL, request.data()));
  std::vector<std::string> names;
  for (std::size_t index = 0; index < request[header_word_count - 1]; ++index) {
    const auto* text =
        reinterpret_cast<const char*>(&request[header_word_count + index * name_word_count]);
    names.emplace_back(text, strnlen(text, ETH_GSTRING_LEN));
  }
  return names;
}

std::size_t count_feature_blocks(const std::vector<std::string>& names) {
  return (names.size() + 31) / 32;
}

Expected<std::vector<std::string>> list_active_features(const std::string& name) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_feature_names(name));
  const std::size_t block_count = count_feature_blocks(names);
  // An ethtool_gfeatures, and then four words for each block, of which the third is `active`.
  std::vector<std::uint32_t> request{ETHTOOL_GFEATURES, static_cast<std::uint32_t>(block_count)};
  request.resize(2 + 4 * block_count);
  RETURN_IF_ERROR(query_interface(name, SIOCETHTOOL, request.data()));
  std::vector<std::string> features;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (((request[4 + 4 * (index / 32)] >> (index % 32)) & 1U) != 0)
      features.push_back(names[index]);
  }
  return features;
}

bool is_vlan_tag_removal(const std::string& feature) {
  return feature == "rx-vlan-hw-parse" || feature == "rx-vlan-stag-hw-parse";
}

Expected<void> disable_features(const std::string& name, bool (*is_selected)(const std::string&)) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_feature_names(name));
  const std::size_t block_count = count_feature_blocks(names);
  // An ethtool_sfeatures, and then each block's mask of valid bits and their values.
  std::vector<std::uint32_t> request{ETHTOOL_SFEATURES, static_cast<std::uint32_t>(block_count)};
  request.resize(2 + 2 * block_count);
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (is_selected(names[index])) request[2 + 2 * (index / 32)] |= 1U << (index % 32);
  }
  RETURN_IF_ERROR(query_interface(name, SIOCETHTOOL, request.data()));
  return {};
}

}  // namespace

Expected<NetworkInterface> NetworkInterface::read(const std::string& name) {
  NetworkInterface interface {
    .name = name, .index = static_cast<int>(if_nametoindex(name.c_str()))
  };
  if (interface.index == 0) return make_system_error(fmt::format("find interface '{}'", name));
  ASSIGN_OR_RETURN(const ifreq hardware, query_interface(name, SIOCGIFHWADDR));
  if (hardware.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return make_error(ErrorCode::invalid_argument, "'{}' is not an Ethernet interface", name);
  }
  std::memcpy(&interface.mac_address.bytes, hardware.ifr_hwaddr.sa_data, sizeof(MacAddress));
  ASSIGN_OR_RETURN(const ifreq mtu, query_interface(name, SIOCGIFMTU));
  interface.mtu = mtu.ifr_mtu;
  interface.is_running = has_carrier(name);
  interface.transmits_xdp_frames = can_transmit_xdp_frames(interface.index);
  return interface;
}

bool has_carrier(const std::string& name) {
  const Expected<ifreq> flags = query_interface(name, SIOCGIFFLAGS);
  return flags && (flags->ifr_flags & IFF_RUNNING) != 0;
}

Expected<std::vector<InterfaceAddress>> list_interface_addresses() {
  ifaddrs* first_entry = nullptr;
  if (getifaddrs(&first_entry) != 0) return make_system_error("list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first_entry, freeifaddrs);
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    const auto read_address = [family](const sockaddr* source) {
      SocketAddress address{};
      std::memcpy(&address, source, family == AF_INET ? sizeof(address.ipv4) : sizeof(address));
      return address.to_endpoint().address;
    };
    // The name of an IPv4 address is its label, such as "eth0:1".
    const std::string_view label = entry->ifa_name;
    addresses.push_back({std::string(label.substr(0, label.find(':'))),
                         read_address(entry->ifa_addr), read_address(entry->ifa_netmask)});
  }
  return addresses;
}

Expected<std::string> find_interface_name(const IpAddress& address) {
  ASSIGN_OR_RETURN(const std::vector<InterfaceAddress> addresses, list_interface_addresses());
  const auto entry = std::ranges::find(addresses, address, &InterfaceAddress::address);
  if (entry != addresses.end()) return entry->interface_name;
  return make_error(ErrorCode::not_found, "no interface has address {}", address.to_string());
}

std::optional<std::uint64_t> read_interface_speed(const std::string& name) {
  const std::optional<std::uint64_t> link_speed = read_link_speed(name);
  const std::optional<std::uint64_t> shaper_rate = read_shaper_rate(name);
  if (link_speed && shaper_rate) return std::min(link_speed, shaper_rate);
  return link_speed ? link_speed : shaper_rate;
}

unsigned count_receive_queues(const std::string& name) {
  return LinkTopology::read().count_receive_queues(name, count_port_queues);
}

void warn_of_address_hashing(const std::string& name, AddressFamily family) {
  const bool is_ipv4 = family == AddressFamily::ipv4;
  for (const std::string& port : LinkTopology::read().list_ports(name)) {
    ethtool_rxnfc hashing{.cmd = ETHTOOL_GRXFH,
                          .flow_type = static_cast<__u32>(is_ipv4 ? UDP_V4_FLOW : UDP_V6_FLOW)};
    if (count_port_queues(port) > 1 && query_interface(port, SIOCETHTOOL, &hashing) &&
        (hashing.data & (RXH_L4_B_0_1 | RXH_L4_B_2_3)) == 0) {
      log_warning(
          "'{}' receives all UDP from one host on one queue, which admission does not allow for: "
          "run `ethtool -N {} rx-flow-hash {} sdfn`",
          port, port, is_ipv4 ? "udp4" : "udp6");
    }
  }
}

Expected<void> check_vlan_tags_visible(const std::string& name) {
  for (const std::string& port : LinkTopology::read().list_ports(name)) {
    ASSIGN_OR_RETURN(const std::vector<std::string> features, list_active_features(port));
    if (std::ranges::none_of(features, is_vlan_tag_removal)) continue;
    return make_error(ErrorCode::failed_precondition,
                      "'{0}' removes VLAN tags before XDP, so frames of any VLAN would be "
                      "steered: run `ethtool -K {0} rxvlan off rx-vlan-stag-hw-parse off`",
                      port);
  }
  return {};
}

Expected<void> disable_vlan_tag_removal(const std::string& name) {
  return disable_features(name, is_vlan_tag_removal);
}

Expected<void> disable_transmit_offloads(const std::string& name) {
  return disable_features(name, [](const std::string& feature) {
    return feature.starts_with("tx-checksum") || feature.ends_with("segmentation") ||
           feature == "tx-gso-list";
  });
}

}  // namespace ipsecgw
