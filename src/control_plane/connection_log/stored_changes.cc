#include "control_plane/connection_log/stored_changes.h"

#include <algorithm>

namespace ipsecgw {

void StoredChanges::add_entry(const proto::ConnectionLogEntry& entry) {
  const proto::ConnectionChange& change = entry.change();
  changes_[change.tunnel_uid()].push_back(
      {entry.kind(), change.previous_version(), change.version(), change.state_id()});
}

bool StoredChanges::contains_change(const proto::ConnectionLogEntry& entry) const {
  using Entry = proto::ConnectionLogEntry;
  const proto::ConnectionChange& change = entry.change();
  const auto tunnel = changes_.find(change.tunnel_uid());
  if (tunnel == changes_.end()) return false;
  return std::ranges::any_of(tunnel->second, [&](const Change& stored) {
    // A controller that has missed a disconnection takes the next connection for a new address.
    const bool has_same_kind =
        stored.kind == entry.kind() ||
        (entry.kind() == Entry::PEER_CHANGED && stored.kind == Entry::CONNECTED);
    // The versions start again after a session record has been discarded.
    const bool has_same_history =
        stored.version != change.version() || stored.state_id == change.state_id();
    return has_same_kind && has_same_history && stored.previous_version < change.version() &&
           change.previous_version() < stored.version;
  });
}

}  // namespace ipsecgw
