// A worker's own copy of its ledger, and the division of its changes into rounds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "shared/ledger/ledger_message.h"

namespace ipsecgw {

enum class EntryKind : std::uint8_t { sa, tenure };

// Refers to an entry of an EntryTable until that entry is deleted. It has no default value, so only
// a caller that has opened an entry can change it. The kind says what the entry's numbers mean.
template <EntryKind Kind>
class LedgerHandle {
  friend class EntryTable;
  explicit LedgerHandle(std::uint32_t index) : index_(index) {}

  std::uint32_t index_;
};

using SaEntryHandle = LedgerHandle<EntryKind::sa>;
using TenureEntryHandle = LedgerHandle<EntryKind::tenure>;

// LedgerReplicator documents the methods that it forwards.
class EntryTable {
 public:
  [[nodiscard]] SaEntryHandle open_sa_entry(TenureId tenure, SaId sa_id,
                                            std::uint64_t serial_number);
  [[nodiscard]] TenureEntryHandle open_tenure_entry(TenureId tenure) {
    return TenureEntryHandle(open_entry({tenure, 0}));
  }
  // Returns whether an entry was deleted.
  bool delete_entry(const LedgerKey& key);

  void prefetch_entry(SaEntryHandle handle) const { __builtin_prefetch(&entries_[handle.index_]); }
  [[gnu::always_inline]] void raise_inbound_mark(SaEntryHandle handle, std::uint64_t mark,
                                                 const Endpoint& peer) {
    LedgerRecord& record = entries_[handle.index_].record;
    if (mark <= record.inbound_mark) return;
    record.inbound_mark = mark;
    record.peer = peer;
    mark_changed(handle.index_);
  }
  void clear_peer(SaEntryHandle handle) {
    if (std::exchange(entries_[handle.index_].record.peer, {}).port != 0) {
      mark_changed(handle.index_);
    }
  }
  void raise_outbound_limit(SaEntryHandle handle, std::uint64_t limit) {
    raise_number(handle.index_, &LedgerRecord::outbound_limit, limit);
  }

  void name_lineage(TenureEntryHandle handle, TenureId lineage) {
    raise_number(handle.index_, &LedgerRecord::inbound_mark, lineage);
  }
  void name_successor(TenureEntryHandle handle, TenureId successor) {
    raise_number(handle.index_, &LedgerRecord::outbound_limit, successor);
  }
  void raise_deletion_watermark(TenureEntryHandle handle, std::uint64_t watermark) {
    raise_serial_number(handle.index_, watermark);
  }
  void name_session_record(TenureId tenure, std::uint64_t version, std::uint64_t record_id);

  // Counts the entries of SAs.
  [[nodiscard]] std::size_t get_entry_count() const { return sa_count_; }
  [[nodiscard]] bool has_had_entries() const { return !entries_.empty(); }
  [[nodiscard]] bool has_changes() const { return changed_.count != 0; }
  void mark_all_changed();

  // Makes the changed entries the unsent ones. Requires that none is unsent.
  void close_round() { std::swap(changed_, unsent_); }
  [[nodiscard]] bool has_unsent_entries() const { return unsent_.count != 0; }
  // Appends the present values of as many unsent entries as keep payload within max_size.
  void append_unsent_entries(Bytes& payload, std::size_t max_size);

 private:
  using EntryIndex = std::uint32_t;

  struct alignas(64) Entry {
    [[no_unique_address]] LedgerRecord record;  // tenure is zero in a free entry.
    bool is_changed = false;                    // Its index is in changed_ or unsent_.
    bool is_serial_number_changed = false;      // Otherwise a round omits it.
  };
  // It has room for every entry and one more, so that mark_changed() needs no branch.
  struct IndexList {
    std::vector<EntryIndex> indexes;
    std::size_t count = 0;
  };

  [[nodiscard]] EntryIndex open_entry(const LedgerKey& key);
  void raise_number(EntryIndex index, std::uint64_t LedgerRecord::*field, std::uint64_t value) {
    std::uint64_t& number = entries_[index].record.*field;
    if (value <= number) return;
    number = value;
    mark_changed(index);
  }
  void raise_serial_number(EntryIndex index, std::uint64_t serial_number);
  void mark_changed(EntryIndex index) {
    changed_.indexes[changed_.count] = index;
    changed_.count += std::exchange(entries_[index].is_changed, true) ? 0 : 1;
  }

  std::vector<Entry> entries_;
  absl::flat_hash_map<LedgerKey, EntryIndex> indexes_;
  std::vector<EntryIndex> free_indexes_;
  IndexList changed_;
  IndexList unsent_;
  std::size_t sa_count_ = 0;
};

}  // namespace ipsecgw
