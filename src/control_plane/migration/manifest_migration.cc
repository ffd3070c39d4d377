#include "control_plane/migration/manifest_migration.h"

#include <nlohmann/json.hpp>

namespace ipsecgw::migration {

void migrate_manifest(nlohmann::json& manifest) {
  if (manifest["version"] != 1 || !manifest["options"].is_object()) return;
  manifest["version"] = 2;
  nlohmann::json& options = manifest["options"];
  nlohmann::json settings = nlohmann::json::object();
  // Release 0.2.0 wrote the autoscaler's settings under "pool".
  for (const char* section : {"settings", "pool"}) {
    if (options[section].is_object()) settings.update(options[section]);
    options.erase(section);
  }
  for (const char* removed_setting : {"edge", "ledger_hedging", "vxlan_gro"}) {
    options.erase(removed_setting);
    settings.erase(removed_setting);
  }
  options["settings"] = settings;
}

}  // namespace ipsecgw::migration
