#include "control_plane/store_admin/backup_file.h"

#include "control_plane/migration/backup_migration.h"
#include "shared/common/file.h"
#include "shared/common/text.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

constexpr std::string_view signature = "ipsecgw backup ";
constexpr std::string_view version = "2";
constexpr std::size_t header_size = signature.size() + version.size() + 1;
constexpr std::size_t checksum_size = 32;
constexpr std::size_t max_file_size = std::size_t{1} << 30U;

std::string compute_checksum(std::string_view content) {
  return copy_to_string(
      crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(content)}));
}

}  // namespace

Expected<void> write_backup_file(const std::filesystem::path& path, const proto::Backup& backup) {
  const std::string content =
      fmt::format("{}{}\n{}", signature, version, backup.SerializeAsString());
  RETURN_IF_ERROR(write_file_atomically(path, content + compute_checksum(content)));
  return rename_durably(path, path);  // Syncs the directory entry.
}

Expected<proto::Backup> read_backup_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string file, read_binary_file(path, max_file_size));
  if (!file.starts_with(signature) || file.size() < header_size + checksum_size) {
    return make_error(ErrorCode::invalid_argument, "{} is not a file of `ipsecgw store backup`",
                      path.string());
  }
  const std::string_view content(file.data(), file.size() - checksum_size);
  const std::string_view file_version =
      content.substr(0, content.find('\n')).substr(signature.size());
  const bool needs_migration = file_version == migration::legacy_backup_version;
  if (file_version != version && !needs_migration) {
    return make_error(ErrorCode::invalid_argument, "{} has backup version {}, expected {}",
                      path.string(), quote_text(file_version), version);
  }
  proto::Backup backup;
  const std::string_view message = content.substr(header_size);
  if (!file.ends_with(compute_checksum(content)) ||
      !backup.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return make_error(ErrorCode::invalid_argument, "{} is truncated or corrupt", path.string());
  }
  if (needs_migration) migration::migrate_backup(backup);
  return backup;
}

}  // namespace ipsecgw
