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

#include "data_plane/packet_io/routing/netlink_dump.h"
#include "data_plane/packet_io/routing/xdp_features.h"
#include "data_plane/packet_io/socket_address.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {
namespace {

Expected<ifreq> query_interface(const std::string& name, unsigned command, void* data = nullptr) {
  ifreq request{};
  name.copy(request.ifr_name, IF_NAMESIZE - 1);
  request.ifr_data = static_cast<char*>(data);
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (ioctl(descriptor.get_value(), command, &request) != 0) {
    return make_system_error(fmt::format("query interface '{}'", name));
  }
  return request;
}

std::optional<std::uint64_t> read_link_speed(const std::string& name) {
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  if (!query_interface(name, SIOCETHTOOL, &settings)) return std::nullopt;
  const std::uint32_t megabits = ethtool_cmd_speed(&settings);
  if (megabits == 0 || megabits == static_cast<std::uint32_t>(SPEED_UNKNOWN)) return std::nullopt;
  return std::uint64_t{megabits} * 1'000'000;
}

// Returns zero if the attribute is absent.
template <typename Value>
Value read_attribute(ByteSpan attributes, std::uint16_t type) {
  Value value{};
  const ByteSpan payload = find_attribute(attributes, type);
  if (payload.size() >= sizeof(value)) std::memcpy(&value, payload.data(), sizeof(value));
  return value;
}

// Returns bytes per second, or zero unless the queueing discipline limits all of its traffic.
std::uint64_t get_qdisc_rate(ByteSpan attributes) {
  const ByteSpan kind_bytes = find_attribute(attributes, TCA_KIND);
  const std::string kind(kind_bytes.begin(), std::ranges::find(kind_bytes, 0));
  const ByteSpan options = find_attribute(attributes, TCA_OPTIONS);
  if (kind != "tbf") return 0;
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
  ASSIGN_OR_RETURN(const ifreq flags, query_interface(name, SIOCGIFFLAGS));
  interface.is_running = (flags.ifr_flags & IFF_RUNNING) != 0;
  interface.transmits_xdp_frames = can_transmit_xdp_frames(interface.index);
  return interface;
}

Expected<std::string> find_interface_name(const IpAddress& address) {
  ifaddrs* first_entry = nullptr;
  if (getifaddrs(&first_entry) != 0) return make_system_error("list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first_entry, freeifaddrs);
  SocketAddress candidate = SocketAddress::from_endpoint({address});
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == candidate.generic.sa_family) {
      std::memcpy(&candidate, entry->ifa_addr, candidate.get_size());
      if (candidate.to_endpoint().address == address) return entry->ifa_name;
    }
  }
  return make_error(ErrorCode::not_found, "no interface has address {}", address.to_string());
}

std::optional<std::uint64_t> read_interface_speed(const std::string& name) {
  const std::optional<std::uint64_t> link_speed = read_link_speed(name);
  const std::optional<std::uint64_t> shaper_rate = read_shaper_rate(name);
  if (link_speed && shaper_rate) return std::min(link_speed, shaper_rate);
  return link_speed ? link_speed : shaper_rate;
}

unsigned count_receive_queues(const std::string& name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  if (!query_interface(name, SIOCETHTOOL, &channels)) return 1;
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

}  // namespace ipsecgw
