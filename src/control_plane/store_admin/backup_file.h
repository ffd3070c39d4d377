// A backup file is the line "ipsecgw backup VERSION", a Backup message, and the SHA-256 of both.
// The message may exceed protobuf's limit of 2 GiB, so it is written and read as a concatenation of
// smaller ones, which is the same encoding.
#pragma once

#include <filesystem>

#include "control_plane/store_admin/backup.h"

namespace ipsecgw {

struct BackupSummary {
  std::int64_t revision = 0;
  std::size_t tenant_count = 0;
  std::size_t network_count = 0;
  std::size_t tunnel_count = 0;
};

struct BackupFile {
  BackupStream stream;
  BackupSummary summary;
};

// Replaces path atomically. Only its owner can read it.
[[nodiscard]] Expected<BackupSummary> write_backup_file(const std::filesystem::path& path,
                                                        const BackupStream& backup);

// Converts the backup of an earlier release, in memory. Fails if the file is no backup, has a later
// version, or is truncated or corrupt. path may be a pipe, which is copied to a temporary file.
[[nodiscard]] Expected<BackupFile> open_backup_file(const std::filesystem::path& path);

}  // namespace ipsecgw
