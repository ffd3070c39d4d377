#include "fault/network_namespace.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include "management/local_cluster/network_namespace.h"

namespace ipsecgw::fault {

Expected<void> enter_network_namespace() {
  if (unshare(CLONE_NEWNET) != 0) {
    return make_system_error(
        "link faults and the direct path require root: create a network namespace");
  }
  return run_ip_commands("link set lo up");
}

Expected<TapDevice> create_tap_device() {
  FileDescriptor descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  if (!descriptor.is_open() || ioctl(descriptor.get_value(), TUNSETIFF, &request) != 0) {
    return make_system_error("create a TAP device");
  }
  RETURN_IF_ERROR(
      run_ip_commands(fmt::format("link set {} mtu 65521 txqueuelen 10000 up", request.ifr_name)));
  return TapDevice{std::move(descriptor), request.ifr_name};
}

}  // namespace ipsecgw::fault
