#pragma once

#include <fmt/format.h>

#include "proto/configuration.pb.h"
#include "shared/common/inside_address.h"

namespace ipsecgw {

// Returns one comment line for each inside address of tunnel.
[[nodiscard]] inline std::string format_inside_address_notice(const proto::TunnelRecord& tunnel) {
  std::string text;
  for (const auto& [address, subnet] : list_inside_addresses(tunnel)) {
    text += fmt::format("# To ping the gateway at {}, give this device another address of {}.\n",
                        address.to_string(), subnet.to_string());
  }
  return text;
}

}  // namespace ipsecgw
