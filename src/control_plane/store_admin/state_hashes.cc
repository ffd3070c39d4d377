#include "control_plane/store_admin/state_hashes.h"

#include <algorithm>
#include <map>

#include "control_plane/store_admin/database_file.h"

namespace ipsecgw {

void StateHasher::add_version(const proto::etcd::KeyValue& version) {
  const std::uint64_t hash =
      is_deletion(version) ? 0 : std::hash<std::string>()(version.SerializeAsString());
  const std::uint64_t previous_hash = std::exchange(record_hashes_[version.key()], hash);
  sums_.emplace_back(version.mod_revision(),
                     (sums_.empty() ? 0 : sums_.back().second) - previous_hash + hash);
}

void StateHasher::write_hashes(Revision compacted_revision, proto::StoreDisk& disk) const {
  for (Revision step = 1; step <= get_revision() / 2; step *= 2) {
    const Revision last_multiple = get_revision() / step * step;
    for (const Revision revision : {last_multiple, last_multiple - step}) {
      const auto end =
          std::ranges::upper_bound(sums_, revision, {}, [](const auto& sum) { return sum.first; });
      if (revision < compacted_revision || end == sums_.begin()) continue;
      (*disk.mutable_state_hashes())[revision] = std::prev(end)->second;
    }
  }
}

bool is_outvoted(const proto::StoreDisk& disk, const std::vector<const proto::StoreDisk*>& disks) {
  return std::ranges::any_of(disk.state_hashes(), [&](const auto& state) {
    std::map<std::uint64_t, int> vote_counts;
    for (const proto::StoreDisk* other : disks) {
      const auto other_state = other->state_hashes().find(state.first);
      if (other->cluster_id() == disk.cluster_id() && other_state != other->state_hashes().end()) {
        ++vote_counts[other_state->second];
      }
    }
    const int own_count = vote_counts[state.second];
    return std::ranges::any_of(vote_counts,
                               [&](const auto& votes) { return votes.second > own_count; });
  });
}

}  // namespace ipsecgw
