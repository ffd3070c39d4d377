// Shares the half-open table and its key exchanges fairly between the sources of handshakes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "shared/common/address.h"

namespace ipsecgw {

// Addresses with the same get_source_prefix() are one source.
class HandshakeSources {
 public:
  using EntryId = std::uint64_t;  // Positive, and in order of arrival.

  void add_entry(const IpAddress& address, EntryId id);
  // The entry must have been added.
  void remove_entry(const IpAddress& address, EntryId id);

  [[nodiscard]] std::size_t count_entries(const IpAddress& address) const;

  // Returns each entry once, in round-robin order of the sources, or nullopt if none waits.
  [[nodiscard]] std::optional<EntryId> take_waiting_entry();

  // Returns the oldest entry of the source that has most, if that source would still have as many
  // as address after the entry is replaced with one of address.
  [[nodiscard]] std::optional<EntryId> find_evictable_entry(const IpAddress& address) const;

 private:
  using Round = std::uint64_t;  // A source has at most one entry in each.

  absl::btree_map<IpAddress, absl::btree_map<EntryId, Round>> entries_by_source_;
  absl::btree_set<std::pair<std::size_t, IpAddress>> sources_by_entry_count_;
  absl::btree_set<std::pair<Round, EntryId>> waiting_entries_;
  Round current_round_ = 0;
};

}  // namespace ipsecgw
