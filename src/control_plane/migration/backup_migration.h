// Converts the backup of an earlier release, in memory.
#pragma once

#include <string_view>

#include "proto/store_admin.pb.h"

namespace ipsecgw::migration {

// The version in the first line of the backup files of releases 0.2.0 to 0.4.0.
inline constexpr std::string_view legacy_backup_version = "1";

// The records keep their order, and new ones follow them.
void migrate_backup(proto::Backup& backup);

}  // namespace ipsecgw::migration
