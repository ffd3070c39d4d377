#include "control_plane/store_admin/data_directory.h"

#include <fcntl.h>

#include <algorithm>

#include "control_plane/store/record_codec.h"
#include "control_plane/store/store_generation.h"
#include "control_plane/store_admin/raft_log.h"
#include "control_plane/store_admin/state_hashes.h"
#include "shared/common/file.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace fs = std::filesystem;

// One empty file has either name.
constexpr std::string_view joining_marker = "joining";
constexpr std::string_view joined_marker = "joined";
constexpr std::string_view accepted_marker = "accepted";

constexpr std::uint64_t megabyte = 1'000'000;
constexpr std::uint64_t log_megabytes = 128;  // etcd preallocates two segments.
constexpr std::uint64_t min_database_megabytes = 64;

bool is_present(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error);
}

Expected<void> delete_directory(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (!error) return {};
  return make_error(ErrorCode::internal, "cannot delete {}: {}", path.string(), error.message());
}

// Unlike write_file_atomically(), this also syncs the directory entry.
Expected<void> write_file_durably(const fs::path& path, std::string_view content) {
  RETURN_IF_ERROR(write_file_atomically(path, content));
  return rename_durably(path, path);
}

proto::StoreDisk describe_log(const RaftLog& log) {
  proto::StoreDisk disk;
  disk.set_damage(log.damage);
  if (log.position.is_empty()) return disk;
  disk.set_cluster_id(log.cluster_id);
  disk.set_member_id(log.member_id);
  disk.set_log_term(log.position.term);
  disk.set_log_index(log.position.index);
  disk.set_commit_index(log.commit_index);
  disk.mutable_committed_voters()->Add(log.committed_voters.begin(), log.committed_voters.end());
  disk.mutable_latest_voters()->Add(log.latest_voters.begin(), log.latest_voters.end());
  disk.set_is_forced(log.is_forced);
  return disk;
}

Expected<void> inspect_database(const fs::path& member_path, const RaftLog& log,
                                proto::StoreDisk& disk) {
  // etcd installs the database of a received snapshot after it has logged that snapshot.
  const fs::path received_path =
      member_path / fmt::format("snap/{:016x}.snap.db", log.snapshot_index);
  const fs::path path = is_present(received_path) ? received_path : member_path / "snap/db";
  StateHasher hasher;
  ASSIGN_OR_RETURN(const DatabaseMetadata metadata,
                   read_database_file(path, [&](const proto::etcd::KeyValue& version) {
                     hasher.add_version(version);
                     if (version.key() == store_generation_key) {
                       *disk.mutable_generation() =
                           decode_store_generation(log.cluster_id, version.value());
                     }
                     if (!has_invalid_checksum(version.key(), version.value())) return;
                     disk.set_damaged_record_count(disk.damaged_record_count() + 1);
                   }));
  if (metadata.applied_index < log.snapshot_index) {
    return make_error(ErrorCode::internal, "{} ends at log entry {}, before the snapshot at {}",
                      path.string(), metadata.applied_index, log.snapshot_index);
  }
  hasher.write_hashes(metadata.compacted_revision, disk);
  // etcd would skip records, entries or revisions. An intact database can be ahead of its log too.
  disk.set_is_suspect(metadata.has_wrong_branch_key ||
                      metadata.applied_index > log.position.index ||
                      metadata.compacted_revision > std::max<Revision>(hasher.get_revision(), 1));
  return {};
}

}  // namespace

Expected<void> DataDirectory::resolve_staged_copies() const {
  const fs::path joined_path = get_join_path() / "member";
  if (is_present(get_join_path() / accepted_marker) && is_present(joined_path)) {
    RETURN_IF_ERROR(delete_directory(get_member_path()));
    RETURN_IF_ERROR(rename_durably(joined_path, get_member_path()));
  }
  RETURN_IF_ERROR(delete_directory(get_join_path()));
  return delete_directory(get_rebuild_path());
}

Expected<void> DataDirectory::delete_defragmentation_copies() const {
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(get_database_path().parent_path(), error)) {
    if (entry.path().filename().string().starts_with("db.tmp")) {
      RETURN_IF_ERROR(delete_directory(entry.path()));
    }
  }
  return {};
}

proto::StoreDisk DataDirectory::inspect_disk() const {
  const RaftLog log = read_raft_log(get_member_path());
  proto::StoreDisk disk = describe_log(log);
  if (log.position.is_empty()) return disk;
  *disk.mutable_generation() = decode_store_generation(log.cluster_id, "");
  if (const Expected<void> status = inspect_database(get_member_path(), log, disk); !status) {
    disk.set_damage(status.error().message);
  }
  return disk;
}

proto::StoreDisk DataDirectory::inspect_log() const {
  return describe_log(read_raft_log(get_member_path()));
}

Expected<void> DataDirectory::read_key_versions(const KeyVersionVisitor& visit_version) const {
  RETURN_IF_ERROR(read_database_file(get_database_path(), visit_version));
  return {};
}

Expected<void> DataDirectory::check_free_space(std::uint64_t database_size) const {
  std::error_code error;
  const std::uint64_t free_megabytes = fs::space(path_, error).available / megabyte;
  const std::uint64_t required_megabytes =
      log_megabytes + std::max(min_database_megabytes, database_size / megabyte * 9 / 8);
  if (free_megabytes >= required_megabytes) return {};
  return make_error(ErrorCode::resource_exhausted,
                    "its disk is full: {} has {} MB free, and etcd needs {} MB", path_.string(),
                    free_megabytes, required_megabytes);
}

Expected<void> DataDirectory::discard_data() const {
  if (!is_present(get_member_path())) return {};
  RETURN_IF_ERROR(rename_durably(get_member_path(), get_join_path()));
  return delete_directory(get_join_path());
}

bool DataDirectory::has_unfinished_join() const { return is_present(path_ / joining_marker); }

Expected<void> DataDirectory::set_unfinished_join(bool is_unfinished) const {
  if (is_unfinished == has_unfinished_join()) return {};
  return is_unfinished ? write_file_durably(path_ / joining_marker, "")
                       : rename_durably(path_ / joining_marker, path_ / joined_marker);
}

Expected<void> DataDirectory::commit_join(bool keeps_present_data) const {
  if (keeps_present_data) {
    const RaftLog log = read_raft_log(get_member_path());
    const fs::path kept_path = path_ / fmt::format("cluster-{:x}", log.cluster_id);
    log_warning("the data belongs to another etcd cluster, so it is kept in {}",
                kept_path.string());
    RETURN_IF_ERROR(delete_directory(kept_path));
    RETURN_IF_ERROR(rename_durably(get_member_path(), kept_path));
  }
  return write_file_durably(get_join_path() / accepted_marker, "");
}

Expected<void> DataDirectory::copy_for_rebuild() const {
  RETURN_IF_ERROR(create_private_directory(get_rebuild_path()));
  std::error_code error;
  fs::copy(get_member_path(), get_rebuild_path() / "member", fs::copy_options::recursive, error);
  if (!error) return {};
  return make_error(ErrorCode::internal, "cannot copy {} to {}: {}", get_member_path().string(),
                    get_rebuild_path().string(), error.message());
}

Expected<void> DataDirectory::commit_rebuild() const {
  return rename_durably(get_rebuild_path() / "member", get_member_path(), RENAME_EXCHANGE);
}

}  // namespace ipsecgw
