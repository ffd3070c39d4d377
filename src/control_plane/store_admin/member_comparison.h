// Finds the members whose copy of the data is intact. Raft replicates the log, but nothing in etcd
// notices when one member's database changes afterwards.
#pragma once

#include <functional>
#include <map>

#include "control_plane/store_admin/store_client.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

struct RecordDigest {
  Revision create_revision = 0;
  Revision mod_revision = 0;
  std::size_t value_hash = 0;
  bool is_damaged = false;  // Its checksum is invalid.

  bool operator==(const RecordDigest&) const = default;
};

using StoreDigest = std::map<std::string, RecordDigest>;  // By key.

[[nodiscard]] RecordDigest compute_record_digest(const proto::etcd::KeyValue& entry);

// Returns the revision of a linearizable read.
[[nodiscard]] Expected<Revision> read_revision(StoreClient& client, const Endpoint& endpoint);
// The member may be a learner. It must have reached revision.
[[nodiscard]] Expected<StoreDigest> read_store_digest(StoreClient& client, const Endpoint& endpoint,
                                                      Revision revision);

// Returns an earlier copy of the same store.
using EarlierDigestReader = std::function<StoreDigest()>;

// Returns the indexes of the intact digests, which are equal. They have the fewest damaged records,
// then the most members, and then the most records of the earlier copy. Fails if that is a tie.
[[nodiscard]] Expected<std::vector<std::size_t>> select_intact_digests(
    const std::vector<StoreDigest>& digests, const EarlierDigestReader& read_earlier_digest = {});

struct MemberComparison {
  std::vector<Endpoint> intact_members;  // Not empty.
  std::vector<Endpoint> corrupt_members;
};

// Compares the data of the members that have a quorum, at one revision. Fails unless they are a
// majority of endpoints or of the voters.
[[nodiscard]] Expected<MemberComparison> compare_members(
    StoreClient& client, const std::vector<Endpoint>& endpoints,
    const EarlierDigestReader& read_earlier_digest = {});

// Returns a member from which a command may read, and logs a warning for each corrupt one.
// Fails if the store is not migrated yet.
[[nodiscard]] Expected<Endpoint> find_intact_member(StoreClient& client,
                                                    const std::vector<Endpoint>& endpoints);

inline constexpr std::string_view corrupt_member_message =
    "its data differs from that of the intact members; restart it to replace its data";

}  // namespace ipsecgw
