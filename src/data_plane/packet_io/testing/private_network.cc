#include "data_plane/packet_io/testing/private_network.h"

#include <fcntl.h>
#include <sched.h>

#include <cstdlib>

#include "shared/common/error.h"

namespace ipsecgw {

PrivateNetwork::PrivateNetwork()
    : original_namespace_(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)) {
  const int status = unshare(CLONE_NEWNET);
  IPSECGW_CHECK(status == 0, "this test needs root: unshare() failed with errno={}", errno);
  run_commands("ip link set lo up");
}

PrivateNetwork::~PrivateNetwork() { setns(original_namespace_.get_value(), CLONE_NEWNET); }

void PrivateNetwork::run_commands(const std::string& script) {
  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe): each script is a test's own text.
  const int status = std::system(("set -e; " + script).c_str());
  IPSECGW_CHECK(status == 0, "script '{}' ended with status={}", script, status);
}

}  // namespace ipsecgw
