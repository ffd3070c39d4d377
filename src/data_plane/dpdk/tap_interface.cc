#include "data_plane/dpdk/tap_interface.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

namespace ipsecgw {
namespace {

ifreq make_request(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IF_NAMESIZE - 1);
  return request;
}

}  // namespace

Expected<TapInterface> TapInterface::open(const std::string& name) {
  // TUNSETIFF would create a missing interface, without addresses or routes.
  if (if_nametoindex(name.c_str()) == 0) {
    return make_error(ErrorCode::not_found,
                      "interface '{0}' does not exist: run `ip tuntap add {0} mode tap`", name);
  }
  FileDescriptor descriptor(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request = make_request(name);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (!descriptor.is_open() || ioctl(descriptor.get_value(), TUNSETIFF, &request) != 0 ||
      ioctl(descriptor.get_value(), TUNSETOFFLOAD, 0) != 0) {
    return make_system_error(fmt::format("attach to '{}' as a TAP interface", name));
  }
  ASSIGN_OR_RETURN(NetworkInterface interface, NetworkInterface::read(name));
  return TapInterface(std::move(descriptor), std::move(interface));
}

std::size_t TapInterface::read_frame(MutableByteSpan output) const {
  return std::max<ssize_t>(read(get_descriptor(), output.data(), output.size()), 0);
}

bool TapInterface::write_frame(ByteSpan frame) const {
  return write(get_descriptor(), frame.data(), frame.size()) >= 0;
}

Expected<void> TapInterface::set_mac_address(const MacAddress& address) {
  if (address == interface_.mac_address) return {};
  ifreq request = make_request(interface_.name);
  request.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  std::memcpy(request.ifr_hwaddr.sa_data, address.bytes.data(), address.bytes.size());
  if (ioctl(get_descriptor(), SIOCSIFHWADDR, &request) != 0) {
    return make_system_error(fmt::format("set the MAC address of '{}'", interface_.name));
  }
  interface_.mac_address = address;
  return {};
}

void TapInterface::set_link(bool has_carrier, std::uint32_t megabits_per_second) const {
  ethtool_cmd settings{.cmd = ETHTOOL_SSET, .duplex = DUPLEX_FULL};
  ethtool_cmd_speed_set(&settings, megabits_per_second != 0 ? megabits_per_second : UINT32_MAX);
  ifreq request = make_request(interface_.name);
  request.ifr_data = reinterpret_cast<char*>(&settings);
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ioctl(control.get_value(), SIOCETHTOOL, &request);
  int carrier = has_carrier ? 1 : 0;
  ioctl(get_descriptor(), TUNSETCARRIER, &carrier);
}

}  // namespace ipsecgw
