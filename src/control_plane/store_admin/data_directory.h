// A store member's data directory. etcd's files are in the subdirectory "member". A replacement for
// them is built in a staging directory, so that a crash at any step leaves one whole copy.
#pragma once

#include <filesystem>

#include "control_plane/store_admin/database_file.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

class DataDirectory {
 public:
  explicit DataDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // Each is a data directory for a temporary etcd.
  [[nodiscard]] std::filesystem::path get_join_path() const { return path_ / "join"; }
  [[nodiscard]] std::filesystem::path get_database_path() const {
    return get_member_path() / "snap/db";
  }
  [[nodiscard]] std::filesystem::path get_rebuild_path() const { return path_ / "rebuild"; }

  // Installs a copy that commit_join() has accepted, and deletes every other staged one. No etcd
  // may be running.
  [[nodiscard]] Expected<void> resolve_staged_copies() const;
  // Deletes what an etcd that ended during a defragmentation has left. No etcd may be running.
  [[nodiscard]] Expected<void> delete_defragmentation_copies() const;
  [[nodiscard]] proto::StoreDisk inspect_disk() const;
  // The same without the database, so etcd may be running.
  [[nodiscard]] proto::StoreDisk inspect_log() const;
  [[nodiscard]] Expected<void> read_key_versions(const KeyVersionVisitor& visit_version) const;
  // Fails unless the file system has room for an etcd whose database has database_size bytes.
  [[nodiscard]] Expected<void> check_free_space(std::uint64_t database_size = 0) const;
  // Deletes etcd's files in one step. There must be no staged copy.
  [[nodiscard]] Expected<void> discard_data() const;

  // Whether a join may have removed this member from etcd's membership without adding it again.
  [[nodiscard]] bool has_unfinished_join() const;
  [[nodiscard]] Expected<void> set_unfinished_join(bool is_unfinished) const;
  // Accepts the copy in get_join_path(). The present data is then deleted, or moved to a
  // subdirectory.
  [[nodiscard]] Expected<void> commit_join(bool keeps_present_data) const;

  // Copies the data to get_rebuild_path().
  [[nodiscard]] Expected<void> copy_for_rebuild() const;
  // Exchanges the data with that in get_rebuild_path().
  [[nodiscard]] Expected<void> commit_rebuild() const;

 private:
  [[nodiscard]] std::filesystem::path get_member_path() const { return path_ / "member"; }

  std::filesystem::path path_;
};

}  // namespace ipsecgw
