#include "data_plane/packet_io/routing/network_interface.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <memory>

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
  ethtool_cmd settings{.cmd = ETHTOOL_GSET};
  if (!query_interface(name, SIOCETHTOOL, &settings)) return std::nullopt;
  const std::uint32_t megabits = ethtool_cmd_speed(&settings);
  if (megabits == 0 || megabits == static_cast<std::uint32_t>(SPEED_UNKNOWN)) return std::nullopt;
  return std::uint64_t{megabits} * 1'000'000;
}

unsigned count_receive_queues(const std::string& name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  if (!query_interface(name, SIOCETHTOOL, &channels)) return 1;
  return std::max(channels.combined_count + channels.rx_count, 1U);
}

}  // namespace ipsecgw
