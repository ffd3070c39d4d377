#include "shared/ledger/entry_table.h"

namespace ipsecgw {

EntryTable::EntryIndex EntryTable::open_entry(const LedgerKey& key) {
  const auto& [tenure, sa_id] = key;
  IPSECGW_CHECK(tenure != 0, "tenure is zero");
  const auto [iterator, is_new] = indexes_.try_emplace(key);
  if (!is_new) return iterator->second;
  if (free_indexes_.empty()) {
    iterator->second = static_cast<EntryIndex>(entries_.size());
    entries_.emplace_back();
    for (IndexList* list : {&changed_, &unsent_}) list->indexes.resize(entries_.size() + 1);
  } else {
    iterator->second = free_indexes_.back();
    free_indexes_.pop_back();
  }
  if (is_sa_entry(sa_id)) ++sa_count_;
  entries_[iterator->second].record = {.tenure = tenure, .sa_id = sa_id};
  mark_changed(iterator->second);
  return iterator->second;
}

SaEntryHandle EntryTable::open_sa_entry(TenureId tenure, SaId sa_id, std::uint64_t serial_number) {
  IPSECGW_CHECK(is_sa_entry(sa_id), "sa_id={:#x} is reserved for another kind of entry", sa_id);
  const EntryIndex index = open_entry({tenure, sa_id});
  raise_serial_number(index, serial_number);
  return SaEntryHandle(index);
}

bool EntryTable::delete_entry(const LedgerKey& key) {
  const auto iterator = indexes_.find(key);
  if (iterator == indexes_.end()) return false;
  LedgerRecord& record = entries_[iterator->second].record;
  if (is_sa_entry(record.sa_id)) --sa_count_;
  // The index may remain in changed_ or unsent_, where it at worst sends its next entry early.
  record = {};
  free_indexes_.push_back(iterator->second);
  indexes_.erase(iterator);
  return true;
}

void EntryTable::raise_serial_number(EntryIndex index, std::uint64_t serial_number) {
  Entry& entry = entries_[index];
  if (serial_number <= entry.record.serial_number) return;
  entry.record.serial_number = serial_number;
  entry.is_serial_number_changed = true;
  mark_changed(index);
}

void EntryTable::name_session_record(TenureId tenure, std::uint64_t version,
                                     std::uint64_t record_id) {
  const EntryIndex index = open_entry({tenure, session_entry_id});
  entries_[index].record.merge_counters(
      {.sa_id = session_entry_id, .inbound_mark = version, .outbound_limit = record_id});
  mark_changed(index);
}

void EntryTable::mark_all_changed() {
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    entries_[index].is_serial_number_changed = true;
    mark_changed(static_cast<EntryIndex>(index));
  }
}

void EntryTable::append_unsent_entries(Bytes& payload, std::size_t max_size) {
  constexpr std::size_t prefetch_distance = 8;
  std::size_t size = payload.size();
  payload.resize(max_size);
  for (std::size_t& count = unsent_.count; count != 0; --count) {
    if (count > prefetch_distance) {
      __builtin_prefetch(&entries_[unsent_.indexes[count - 1 - prefetch_distance]]);
    }
    Entry& entry = entries_[unsent_.indexes[count - 1]];
    if (entry.record.tenure != 0) {
      const std::size_t record_size = write_record(entry.record, entry.is_serial_number_changed,
                                                   std::span(payload).subspan(size));
      if (record_size == 0) break;
      size += record_size;
    }
    entry.is_changed = entry.is_serial_number_changed = false;
  }
  payload.resize(size);
}

}  // namespace ipsecgw
