// The front end process.
#pragma once

#include "data_plane/frontend/frontend_config.h"

namespace ipsecgw {

// Returns on SIGINT or SIGTERM, or when a socket cannot be opened. The edge sockets are opened only
// once the front end can forward, because the kernel gives them a share of the traffic at once.
[[nodiscard]] Expected<void> run_frontend(const FrontendConfig& config);

}  // namespace ipsecgw
