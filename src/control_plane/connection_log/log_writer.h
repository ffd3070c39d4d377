// Appends entries to the tenants' connection logs, in batches.
#pragma once

#include <deque>

#include "control_plane/connection_log/log_chunks.h"
#include "control_plane/connection_log/stored_changes.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Every controller has each entry until it has read that entry's change in the log. It appends only
// directly after the last chunk that it has read, so no change is stored twice.
// Its writes have a fixed rate, and tenants take turns. Under load, the chunks grow instead.
class ConnectionLogWriter {
 public:
  static constexpr Duration write_interval = 1s;
  static constexpr std::size_t max_chunks_per_interval = 64;
  static constexpr std::size_t max_queues_per_interval = 512;
  static constexpr std::size_t max_chunk_entry_count = 2'048;
  // Of the entries that wait, as during an outage of the store. Further ones are dropped. The
  // copies of other controllers' entries have the same limits.
  static constexpr std::size_t max_tenant_entry_count = 50'000;
  static constexpr std::size_t max_entry_count = 200'000;
  // After this many intervals with a store, a copy is written without holding its tunnel's shard.
  static constexpr std::uint64_t copy_timeout_interval_count = 30;

  explicit ConnectionLogWriter(ControllerContext& context);

  // The entry is a copy unless this controller holds the shard of tunnel_index.
  void add_entry(const std::string& tenant, std::uint64_t tenant_uid, TunnelIndex tunnel_index,
                 proto::ConnectionLogEntry entry);
  [[nodiscard]] std::uint64_t get_dropped_entry_count() const { return dropped_entry_count_; }

 private:
  struct PendingEntry {
    proto::ConnectionLogEntry entry;
    TunnelIndex tunnel_index = 0;
    bool is_copy = false;
    std::uint64_t interval_number = 0;  // Of its addition.
  };
  struct EntryCounts {
    std::size_t& get_count(bool is_copy) { return is_copy ? copy_count : own_count; }

    std::size_t own_count = 0;
    std::size_t copy_count = 0;
  };
  struct Queue {
    std::string tenant;
    std::uint64_t tenant_uid = 0;
    std::deque<PendingEntry> entries;
    EntryCounts counts;
    bool may_write = false;  // The running turn counts toward max_chunks_per_interval.
  };

  void handle_log_change(const std::string& log_key, const Stored<proto::ConnectionLogRecord>* log);
  void schedule_queue(const std::string& log_key);
  void start_turns();
  // Reads the chunks that are new, and then writes the entries that are due.
  void continue_turn(const std::string& log_key);
  void handle_chunk(const std::string& log_key, std::uint64_t number,
                    const Expected<StoredLogChunk>& stored);
  void finish_turn(const std::string& log_key);
  void remove_stored_entries(Queue& queue);
  [[nodiscard]] bool is_due(const PendingEntry& pending) const;
  [[nodiscard]] proto::ConnectionLogEntries select_entries(const Queue& queue) const;
  [[nodiscard]] Transaction prepare_write(const std::string& log_key, const Queue& queue,
                                          const proto::ConnectionLogEntries& entries) const;

  ControllerContext& context_;
  std::map<std::string, Queue> queues_;                  // By log key.
  std::deque<std::string> order_;                        // The queues that have no running request.
  std::map<std::string, std::uint64_t> unread_numbers_;  // Of each log's first unread chunk.
  // Of the chunks that were read in the current and the previous retention period.
  StoredChanges recent_changes_;
  StoredChanges earlier_changes_;
  std::uint64_t interval_number_ = 0;  // Counts only the intervals in which it could write.
  EntryCounts counts_;
  std::uint64_t dropped_entry_count_ = 0;
  Timer timer_{context_.loop};
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
