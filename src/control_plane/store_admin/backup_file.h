// A backup file is the line "ipsecgw backup VERSION", a Backup message, and the SHA-256 of both.
#pragma once

#include <filesystem>

#include "proto/store_admin.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Replaces path atomically. Only its owner can read it.
[[nodiscard]] Expected<void> write_backup_file(const std::filesystem::path& path,
                                               const proto::Backup& backup);

// Converts the backup of an earlier release. Fails if the file is no backup, has a later version,
// or is truncated or corrupt.
[[nodiscard]] Expected<proto::Backup> read_backup_file(const std::filesystem::path& path);

}  // namespace ipsecgw
