#pragma once

#include "data_plane/frontend/frontend_config.h"

namespace ipsecgw {

struct XdpInterface {
  NetworkInterface interface;
  XdpFilter filter;
};

// The interfaces of the two sides, which may be the same, with the XDP program attached.
struct XdpInterfaces {
  // config.xdp must be set. It can block for seconds, so no packet thread may call it.
  [[nodiscard]] static Expected<XdpInterfaces> attach(const EdgeConfig& config);

  std::shared_ptr<XdpInterface> peer_side;
  std::shared_ptr<XdpInterface> tenant_side;
};

}  // namespace ipsecgw
