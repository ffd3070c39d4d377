// How commands find a cluster.
#pragma once

#include "control_plane/api/client.h"
#include "management/cli/command.h"

namespace ipsecgw::cli {

// Returns the global parameters that the functions below read.
[[nodiscard]] std::vector<Parameter> get_connection_parameters();

[[nodiscard]] Expected<std::filesystem::path> read_state_directory(FieldReader& arguments);

// Each also fails if an earlier read from arguments failed. The client refuses stale data.
[[nodiscard]] Expected<ApiClientConfig> read_client_config(FieldReader& arguments);
[[nodiscard]] Expected<std::unique_ptr<ApiClient>> create_api_client(FieldReader& arguments);
// For a command that shows status, which an operator needs during an outage of the store. The
// client accepts stale data, and warns of it once on standard error.
[[nodiscard]] Expected<std::unique_ptr<ApiClient>> create_status_client(FieldReader& arguments);

}  // namespace ipsecgw::cli
