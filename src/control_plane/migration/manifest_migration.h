// Converts the file cluster.json in the state directory of an earlier release's local cluster.
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace ipsecgw::migration {

// Changes only a manifest of version 1, which releases 0.2.0 to 0.4.0 wrote. manifest is an object.
void migrate_manifest(nlohmann::json& manifest);

}  // namespace ipsecgw::migration
