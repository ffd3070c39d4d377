#pragma once

#include "load/host_transport.h"

namespace ipsecgw::load {

// For a network that is too fast for one thread. The peers' ports and the VTEPs' ports each get a
// transport from create_transport, and a further thread that makes its system calls.
[[nodiscard]] Expected<std::unique_ptr<HostTransport>> create_pipelined_transport(
    const HostTransportFactory& create_transport);

}  // namespace ipsecgw::load
