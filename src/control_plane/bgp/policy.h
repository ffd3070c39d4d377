// What a tunnel's configuration means for its BGP session.
#pragma once

#include <functional>

#include "control_plane/bgp/update.h"
#include "shared/common/inside_address.h"

namespace ipsecgw::bgp {

struct ExportedRoute {
  IpPrefix prefix;
  std::vector<std::uint32_t> as_path;  // Without the gateway's AS.

  bool operator==(const ExportedRoute&) const = default;
};

// It is built for each packet, so the costly parts are functions.
struct Policy {
  std::uint32_t local_as = 0;
  std::uint32_t peer_as = 0;  // Zero refuses every connection.
  // The session has the address families of these, and they are its next hops.
  std::vector<InsideAddress> inside_addresses;

  std::uint32_t max_prefix_count = 0;
  // Returns why the device may not announce prefix, or an empty text.
  std::function<std::string_view(const IpPrefix& prefix)> find_rejection;
  // Differs after each change of peer_as or the two above, and is the same on every controller.
  std::uint64_t import_version = 0;

  std::uint32_t exported_med = 0;
  std::function<std::vector<ExportedRoute>()> list_exported_routes;  // Has no prefix twice.
  std::uint64_t export_version = 0;  // Differs after each change of the two above.
};

}  // namespace ipsecgw::bgp
