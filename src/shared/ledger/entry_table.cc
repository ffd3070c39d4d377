#include "shared/ledger/entry_table.h"

#include "shared/ledger/reserved_entries.h"

namespace ipsecgw {

LedgerHandle EntryTable::open_entry(SaId sa_id, Epoch epoch) {
  IPSECGW_CHECK(sa_id != 0, "sa_id is zero");
  has_watermark_ |= sa_id == deletion_watermark_id;
  const auto [iterator, is_new] = handles_.try_emplace(sa_id);
  if (is_new && free_handles_.empty()) {
    iterator->second = static_cast<LedgerHandle>(entries_.size());
    entries_.emplace_back();
  } else if (is_new) {
    iterator->second = free_handles_.back();
    free_handles_.pop_back();
  }
  Entry& entry = get_entry(iterator->second);
  entry.record.sa_id = sa_id;
  entry.epoch = std::max(entry.epoch, epoch);
  return iterator->second;
}

bool EntryTable::delete_entry(SaId sa_id, Epoch epoch) {
  const auto iterator = handles_.find(sa_id);
  if (iterator == handles_.end() || sa_id == deletion_watermark_id) return false;
  Entry& entry = get_entry(iterator->second);
  if (entry.epoch > epoch) return false;
  // The handle may remain in changed_ or unsent_, where it at worst sends its next entry early.
  entry = {.is_changed = entry.is_changed};
  free_handles_.push_back(iterator->second);
  handles_.erase(iterator);
  return true;
}

void EntryTable::mark_all_changed() {
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    mark_changed(static_cast<LedgerHandle>(index));
  }
}

void EntryTable::append_unsent_entries(Bytes& payload, std::size_t max_size) {
  for (; !unsent_.empty(); unsent_.pop_back()) {
    Entry& entry = get_entry(unsent_.back());
    if (entry.record.sa_id != 0) {
      if (payload.size() + entry.record.get_encoded_size() > max_size) return;
      append_record(entry.record, payload);
    }
    entry.is_changed = false;
  }
}

}  // namespace ipsecgw
