// Reads the database of an etcd that is not running. etcd itself serves no read without a quorum.
#pragma once

#include <filesystem>
#include <functional>

#include "proto/etcd.pb.h"
#include "shared/common/error.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

using KeyVersionVisitor = std::function<void(const proto::etcd::KeyValue&)>;

struct DatabaseMetadata {
  std::uint64_t applied_index = 0;    // Of the last log entry that the database reflects.
  Revision compacted_revision = 0;    // The versions before it may be incomplete.
  bool has_wrong_branch_key = false;  // A search then misses entries, although all are present.
};

// Visits every stored version of every key, the oldest first. Fails if the file's structure is
// damaged.
[[nodiscard]] Expected<DatabaseMetadata> read_database_file(const std::filesystem::path& path,
                                                            const KeyVersionVisitor& visit_version);

// A deletion has only a key and a mod_revision.
[[nodiscard]] inline bool is_deletion(const proto::etcd::KeyValue& version) {
  return version.create_revision() == 0;
}

}  // namespace ipsecgw
