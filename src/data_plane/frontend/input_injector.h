#pragma once

#include <string>

#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/common/error.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// Passes IP packets through this machine's input filters to its own sockets. None leaves the
// machine. See journal/edge-probes.md.
class InputInjector {
 public:
  // destination is a local address, and that of every packet. An IPv4 packet arrives on the
  // interface interface_name, and an IPv6 packet on the loopback interface. It needs CAP_NET_RAW.
  [[nodiscard]] static Expected<InputInjector> open(const IpAddress& destination,
                                                    const std::string& interface_name);

  // Does not block. A failure loses the packet.
  void inject_packet(Bytes packet) const;

 private:
  InputInjector(FileDescriptor descriptor, const IpAddress& route_address)
      : descriptor_(std::move(descriptor)), route_address_(route_address) {}

  FileDescriptor descriptor_;
  IpAddress route_address_;
};

}  // namespace ipsecgw
