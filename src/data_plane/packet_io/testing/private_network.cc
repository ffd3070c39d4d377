#include "data_plane/packet_io/testing/private_network.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <net/route.h>
#include <sched.h>

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "shared/common/error.h"

namespace ipsecgw {
namespace {

// Returns a global IPv6 address of the calling thread's namespace that has no local route yet.
std::optional<std::string> find_pending_ipv6_address() {
  std::set<std::string> local_addresses;
  std::ifstream routes("/proc/thread-self/net/ipv6_route");
  for (std::string line; std::getline(routes, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if ((std::stoul(fields.at(8), nullptr, 16) & RTF_LOCAL) != 0) local_addresses.insert(fields[0]);
  }
  std::ifstream addresses("/proc/thread-self/net/if_inet6");
  for (std::string address, index, length, scope, rest;
       std::getline(addresses >> address >> index >> length >> scope, rest);) {
    if (scope == "00" && !local_addresses.contains(address)) return address;
  }
  return std::nullopt;
}

// Even without duplicate address detection, the kernel enables an address from a work queue after
// `ip address add` has returned. Until then it cannot be bound, or receives nothing.
void wait_for_ipv6_addresses() {
  using namespace std::chrono_literals;
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (const std::optional<std::string> address = find_pending_ipv6_address()) {
    IPSECGW_CHECK(std::chrono::steady_clock::now() < deadline, "address={} has no local route",
                  *address);
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace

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
  wait_for_ipv6_addresses();
}

}  // namespace ipsecgw
