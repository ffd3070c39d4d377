#include "control_plane/shard/handshake_sources.h"

#include "shared/packet/source_prefix.h"

namespace ipsecgw {

void HandshakeSources::add_entry(const IpAddress& address, EntryId id) {
  const IpAddress source = get_source_prefix(address);
  auto& entries = entries_by_source_[source];
  const Round round = std::max(current_round_, entries.empty() ? 0 : entries.rbegin()->second) + 1;
  sources_by_entry_count_.erase({entries.size(), source});
  entries.emplace(id, round);
  sources_by_entry_count_.emplace(entries.size(), source);
  waiting_entries_.emplace(round, id);
}

void HandshakeSources::remove_entry(const IpAddress& address, EntryId id) {
  const IpAddress source = get_source_prefix(address);
  auto& entries = entries_by_source_.at(source);
  waiting_entries_.erase({entries.at(id), id});
  sources_by_entry_count_.erase({entries.size(), source});
  entries.erase(id);
  if (entries.empty()) {
    entries_by_source_.erase(source);
  } else {
    sources_by_entry_count_.emplace(entries.size(), source);
  }
}

std::size_t HandshakeSources::count_entries(const IpAddress& address) const {
  const auto iterator = entries_by_source_.find(get_source_prefix(address));
  return iterator == entries_by_source_.end() ? 0 : iterator->second.size();
}

std::optional<HandshakeSources::EntryId> HandshakeSources::take_waiting_entry() {
  if (waiting_entries_.empty()) return std::nullopt;
  const auto [round, id] = *waiting_entries_.begin();
  waiting_entries_.erase(waiting_entries_.begin());
  current_round_ = round;
  return id;
}

std::optional<HandshakeSources::EntryId> HandshakeSources::find_evictable_entry(
    const IpAddress& address) const {
  if (sources_by_entry_count_.empty()) return std::nullopt;
  const auto& [entry_count, source] = *sources_by_entry_count_.rbegin();
  if (entry_count <= count_entries(address) + 1) return std::nullopt;
  return entries_by_source_.at(source).begin()->first;
}

}  // namespace ipsecgw
