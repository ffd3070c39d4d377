// Appends one controller's entries to the tenants' connection logs, in batches.
#pragma once

#include <deque>

#include "control_plane/connection_log/log_chunks.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Its writes have a fixed rate, and tenants take turns. Under load, the chunks grow instead.
class ConnectionLogWriter {
 public:
  static constexpr Duration write_interval = 1s;
  static constexpr std::size_t max_chunks_per_interval = 64;
  static constexpr std::size_t max_chunk_entry_count = 2'048;
  // Of the entries that wait, as during an outage of the store. Further ones are dropped.
  static constexpr std::size_t max_tenant_entry_count = 50'000;
  static constexpr std::size_t max_entry_count = 200'000;

  explicit ConnectionLogWriter(ControllerContext& context) : context_(context) {}

  void add_entry(const std::string& tenant, std::uint64_t tenant_uid,
                 proto::ConnectionLogEntry entry);
  [[nodiscard]] std::uint64_t get_dropped_entry_count() const { return dropped_entry_count_; }

 private:
  // The write of a tenant's oldest waiting entries.
  struct ChunkWrite {
    Transaction transaction;
    std::uint64_t number = 0;
    std::uint32_t tag = 0;
    std::size_t entry_count = 0;
    bool may_be_applied = false;  // An attempt had no answer, so only that same one is repeated.
  };
  struct Queue {
    std::string tenant;
    std::uint64_t tenant_uid = 0;
    std::deque<proto::ConnectionLogEntry> entries;
    std::optional<ChunkWrite> write;
  };

  void write_chunks();
  void start_write(const std::string& log_key);
  [[nodiscard]] ChunkWrite prepare_write(const std::string& log_key, const Queue& queue) const;
  void handle_outcome(const std::string& log_key, CommitOutcome outcome);
  void finish_write(const std::string& log_key, bool is_applied);
  void schedule_queue(const std::string& log_key);

  ControllerContext& context_;
  std::map<std::string, Queue> queues_;  // By log key. None is empty.
  std::deque<std::string> order_;        // The queues that have no running request.
  std::size_t entry_count_ = 0;
  std::uint64_t dropped_entry_count_ = 0;
  Timer timer_{context_.loop};
  CallbackScope scope_;
};

}  // namespace ipsecgw
