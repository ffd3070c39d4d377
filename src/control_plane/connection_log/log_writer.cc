#include "control_plane/connection_log/log_writer.h"

#include "control_plane/store/compressed_message.h"
#include "control_plane/store/held_shards.h"

namespace ipsecgw {
namespace {

// A session record reaches a controller by another way than the log does, so it can come later.
constexpr std::uint64_t change_retention_interval_count = 60;
// For the same reason, a controller that starts reads this many earlier chunks of a log.
constexpr std::uint64_t initial_chunk_count = 8;
// While it catches up with a log, it compares its entries after this many chunks.
constexpr std::uint64_t chunks_per_comparison = 64;

}  // namespace

ConnectionLogWriter::ConnectionLogWriter(ControllerContext& context) : context_(context) {
  for (const auto& [log_key, log] : context.state.connection_logs.get_entries()) {
    const std::uint64_t end_number = log.record.end_number();
    unread_numbers_[log_key] = end_number - std::min(end_number, initial_chunk_count);
  }
  subscription_ = context.state.connection_logs.add_listener(
      [this](const std::string& log_key, const auto* /*previous*/, const auto* current) {
        handle_log_change(log_key, current);
      });
}

void ConnectionLogWriter::handle_log_change(const std::string& log_key,
                                            const Stored<proto::ConnectionLogRecord>* log) {
  const auto number = unread_numbers_.find(log_key);
  if (number != unread_numbers_.end() &&
      (log == nullptr || log->record.end_number() < number->second)) {
    unread_numbers_.erase(number);
  }
}

void ConnectionLogWriter::add_entry(const std::string& tenant, std::uint64_t tenant_uid,
                                    TunnelIndex tunnel_index, proto::ConnectionLogEntry entry) {
  const std::string log_key = get_connection_log_key(tenant, tenant_uid);
  const bool is_copy = !holds_shard(context_, tunnel_index);
  auto queue = queues_.find(log_key);
  if (counts_.get_count(is_copy) == max_entry_count ||
      (queue != queues_.end() &&
       queue->second.counts.get_count(is_copy) == max_tenant_entry_count)) {
    if (!is_copy) ++dropped_entry_count_;
    return;
  }
  if (recent_changes_.contains_change(entry) || earlier_changes_.contains_change(entry)) return;
  if (queue == queues_.end()) {
    queue = queues_.emplace(log_key, Queue{tenant, tenant_uid}).first;
    schedule_queue(log_key);
  }
  queue->second.entries.push_back({std::move(entry), tunnel_index, is_copy, interval_number_});
  ++queue->second.counts.get_count(is_copy);
  ++counts_.get_count(is_copy);
}

void ConnectionLogWriter::schedule_queue(const std::string& log_key) {
  order_.push_back(log_key);
  if (!timer_.is_pending()) timer_.start_once(write_interval, [this] { start_turns(); });
}

void ConnectionLogWriter::start_turns() {
  if (context_.is_store_reachable && !context_.store.get_diagnosis().is_full) {
    if (++interval_number_ % change_retention_interval_count == 0) {
      earlier_changes_ = std::exchange(recent_changes_, {});
    }
    std::size_t chunk_count = 0;
    for (std::size_t count = std::min(order_.size(), max_queues_per_interval);
         count > 0 && chunk_count < max_chunks_per_interval; --count) {
      const std::string log_key = std::move(order_.front());
      order_.pop_front();
      Queue& queue = queues_.at(log_key);
      queue.may_write =
          std::ranges::any_of(queue.entries, std::bind_front(&ConnectionLogWriter::is_due, this));
      if (queue.may_write) ++chunk_count;
      continue_turn(log_key);
    }
  }
  if (!order_.empty() && !timer_.is_pending()) {
    timer_.start_once(write_interval, [this] { start_turns(); });
  }
}

void ConnectionLogWriter::continue_turn(const std::string& log_key) {
  if (const auto* log = context_.state.connection_logs.find_record(log_key)) {
    const std::uint64_t number = std::max(unread_numbers_[log_key], log->first_number());
    if (number < log->end_number()) {
      return read_log_chunk(context_.store, log_key, number,
                            scope_.bind_callback(std::bind_front(&ConnectionLogWriter::handle_chunk,
                                                                 this, log_key, number)));
    }
  }
  Queue& queue = queues_.at(log_key);
  remove_stored_entries(queue);
  const proto::ConnectionLogEntries entries =
      queue.may_write ? select_entries(queue) : proto::ConnectionLogEntries();
  if (entries.entries().empty()) return finish_turn(log_key);
  // The entries stay until they are read, so an unknown outcome needs no other handling.
  const auto handle_outcome = [this, log_key](CommitOutcome outcome) {
    if (outcome == CommitOutcome::unknown) return finish_turn(log_key);
    // After a conflict and write_interval, the other controller would append first again.
    if (outcome == CommitOutcome::committed) queues_.at(log_key).may_write = false;
    continue_turn(log_key);
  };
  context_.store.commit_transaction(prepare_write(log_key, queue, entries),
                                    scope_.bind_callback(handle_outcome));
}

void ConnectionLogWriter::handle_chunk(const std::string& log_key, std::uint64_t number,
                                       const Expected<StoredLogChunk>& stored) {
  if (!stored) return finish_turn(log_key);
  proto::ConnectionLogEntries entries;
  if (stored->chunk && decompress_message(stored->chunk->compressed_entries(), entries)) {
    for (const proto::ConnectionLogEntry& entry : entries.entries()) {
      recent_changes_.add_entry(entry);
    }
  }
  // The log may have been deleted during the read.
  if (const auto unread = unread_numbers_.find(log_key); unread != unread_numbers_.end()) {
    unread->second = number + 1;
  }
  if ((number + 1) % chunks_per_comparison == 0) remove_stored_entries(queues_.at(log_key));
  continue_turn(log_key);
}

void ConnectionLogWriter::finish_turn(const std::string& log_key) {
  Queue& queue = queues_.at(log_key);
  remove_stored_entries(queue);
  if (queue.entries.empty()) {
    queues_.erase(log_key);
  } else {
    schedule_queue(log_key);
  }
}

void ConnectionLogWriter::remove_stored_entries(Queue& queue) {
  std::erase_if(queue.entries, [&](const PendingEntry& pending) {
    if (!recent_changes_.contains_change(pending.entry) &&
        !earlier_changes_.contains_change(pending.entry)) {
      return false;
    }
    --queue.counts.get_count(pending.is_copy);
    --counts_.get_count(pending.is_copy);
    return true;
  });
}

// The shard's holder goes first, because only it knows the reason of a disconnection.
bool ConnectionLogWriter::is_due(const PendingEntry& pending) const {
  return !pending.is_copy || holds_shard(context_, pending.tunnel_index) ||
         interval_number_ - pending.interval_number >= copy_timeout_interval_count;
}

proto::ConnectionLogEntries ConnectionLogWriter::select_entries(const Queue& queue) const {
  proto::ConnectionLogEntries entries;
  StoredChanges selected_changes;
  for (const PendingEntry& pending : queue.entries) {
    if (std::cmp_equal(entries.entries_size(), max_chunk_entry_count)) break;
    if (!is_due(pending) || selected_changes.contains_change(pending.entry)) continue;
    selected_changes.add_entry(pending.entry);
    *entries.add_entries() = pending.entry;
  }
  return entries;
}

Transaction ConnectionLogWriter::prepare_write(const std::string& log_key, const Queue& queue,
                                               const proto::ConnectionLogEntries& entries) const {
  proto::ConnectionLogChunk chunk;
  chunk.set_tag(context_.random.generate_integer<std::uint32_t>());
  chunk.set_unix_milliseconds(entries.entries().rbegin()->unix_milliseconds());
  chunk.set_compressed_entries(compress_message(entries));

  const auto& logs = context_.state.connection_logs;
  proto::ConnectionLogRecord log;
  if (const proto::ConnectionLogRecord* stored = logs.find_record(log_key)) log = *stored;
  Transaction transaction;
  const std::string key = get_log_chunk_key(log_key, log.end_number());
  transaction.writes.push_back({key, encode_record(key, chunk)});
  log.set_tenant(queue.tenant);
  log.set_tenant_uid(queue.tenant_uid);
  if (log.first_number() == log.end_number()) {
    log.set_first_unix_milliseconds(chunk.unix_milliseconds());
  }
  log.set_end_number(log.end_number() + 1);
  log.set_byte_count(log.byte_count() + get_stored_size(transaction.writes.back()));
  logs.add_put(transaction, log_key, log);
  return transaction;
}

}  // namespace ipsecgw
