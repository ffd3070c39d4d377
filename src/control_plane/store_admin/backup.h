// A backup has no SA: its counters move on, so using it again would repeat sequence numbers.
#pragma once

#include <functional>

#include "control_plane/store_admin/store_client.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// Takes consecutive records of a backup. An error ends the pass.
using BackupChunkVisitor = std::function<Expected<void>(proto::Backup chunk)>;

// A backup that need not fit in memory.
struct BackupStream {
  proto::Backup header;  // Without records.
  // Each call passes all records, in order. Tunnels are sorted by age.
  std::function<Expected<void>(const BackupChunkVisitor&)> visit_chunks;
};

// Returns the configuration and history at one revision, with their secrets still encrypted.
// endpoint is that of a member with a quorum. client must outlive the result.
[[nodiscard]] Expected<BackupStream> create_backup(StoreClient& client, const Endpoint& endpoint);

// The result has one chunk.
[[nodiscard]] BackupStream make_backup_stream(proto::Backup backup);

}  // namespace ipsecgw
