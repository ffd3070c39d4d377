// A backup file is the line "ipsecgw backup VERSION", a Backup message, and the SHA-256 of both.
#pragma once

#include <filesystem>

#include "proto/store_admin.pb.h"
#include "shared/common/error.h"

namespace ipsecgw {

// Replaces path atomically. Only its owner can read it.
[[nodiscard]] Expected<void> write_backup_file(const std::filesystem::path& path,
                                               const proto::Backup& backup);

// Fails if the file is no backup, has another version, or is truncated or corrupt.
[[nodiscard]] Expected<proto::Backup> read_backup_file(const std::filesystem::path& path);

}  // namespace ipsecgw
