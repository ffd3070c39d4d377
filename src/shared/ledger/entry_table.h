// A worker's own copy of its ledger, and the division of its changes into rounds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "shared/ledger/ledger_message.h"

namespace ipsecgw {

// An index into an EntryTable. Valid until its entry is deleted.
enum class LedgerHandle : std::uint32_t {};

// LedgerReplicator documents the methods that it forwards.
class EntryTable {
 public:
  [[nodiscard]] LedgerHandle open_entry(const LedgerKey& key);
  // Returns whether an entry was deleted.
  bool delete_entry(const LedgerKey& key);

  void prefetch_entry(LedgerHandle handle) const {
    __builtin_prefetch(&entries_[static_cast<std::size_t>(handle)]);
  }
  [[gnu::always_inline]] void raise_inbound_mark(LedgerHandle handle, std::uint64_t mark,
                                                 const Endpoint& peer) {
    LedgerRecord& record = get_entry(handle).record;
    if (mark <= record.inbound_mark) return;
    record.inbound_mark = mark;
    record.peer = peer;
    mark_changed(handle);
  }
  void clear_peer(LedgerHandle handle) {
    if (std::exchange(get_entry(handle).record.peer, {}).port != 0) mark_changed(handle);
  }
  void raise_outbound_limit(LedgerHandle handle, std::uint64_t limit) {
    LedgerRecord& record = get_entry(handle).record;
    if (limit <= record.outbound_limit) return;
    record.outbound_limit = limit;
    mark_changed(handle);
  }
  void raise_serial_number(LedgerHandle handle, std::uint64_t serial_number);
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
  struct alignas(64) Entry {
    [[no_unique_address]] LedgerRecord record;  // tenure is zero in a free entry.
    bool is_changed = false;                    // Its handle is in changed_ or unsent_.
    bool is_serial_number_changed = false;      // Otherwise a round omits it.
  };
  // It has room for every entry and one more, so that mark_changed() needs no branch.
  struct HandleList {
    std::vector<LedgerHandle> handles;
    std::size_t count = 0;
  };

  [[nodiscard]] Entry& get_entry(LedgerHandle handle) {
    return entries_[static_cast<std::size_t>(handle)];
  }
  void mark_changed(LedgerHandle handle) {
    changed_.handles[changed_.count] = handle;
    changed_.count += std::exchange(get_entry(handle).is_changed, true) ? 0 : 1;
  }

  std::vector<Entry> entries_;
  absl::flat_hash_map<LedgerKey, LedgerHandle> handles_;
  std::vector<LedgerHandle> free_handles_;
  HandleList changed_;
  HandleList unsent_;
  std::size_t sa_count_ = 0;
};

}  // namespace ipsecgw
