#include "control_plane/connection_log/log_writer.h"

#include "control_plane/store/compressed_message.h"

namespace ipsecgw {

void ConnectionLogWriter::add_entry(const std::string& tenant, std::uint64_t tenant_uid,
                                    proto::ConnectionLogEntry entry) {
  const std::string log_key = get_connection_log_key(tenant, tenant_uid);
  auto queue = queues_.find(log_key);
  if (entry_count_ == max_entry_count ||
      (queue != queues_.end() && queue->second.entries.size() == max_tenant_entry_count)) {
    ++dropped_entry_count_;
    return;
  }
  if (queue == queues_.end()) {
    queue = queues_.emplace(log_key, Queue{tenant, tenant_uid}).first;
    schedule_queue(log_key);
  }
  queue->second.entries.push_back(std::move(entry));
  ++entry_count_;
}

void ConnectionLogWriter::schedule_queue(const std::string& log_key) {
  order_.push_back(log_key);
  if (!timer_.is_pending()) timer_.start_once(write_interval, [this] { write_chunks(); });
}

void ConnectionLogWriter::write_chunks() {
  const bool can_write = context_.is_store_reachable && !context_.store.get_diagnosis().is_full;
  for (std::size_t count = 0; can_write && count < max_chunks_per_interval && !order_.empty();
       ++count) {
    start_write(order_.front());
    order_.pop_front();
  }
  if (!order_.empty()) timer_.start_once(write_interval, [this] { write_chunks(); });
}

void ConnectionLogWriter::start_write(const std::string& log_key) {
  Queue& queue = queues_.at(log_key);
  if (!queue.write) queue.write = prepare_write(log_key, queue);
  context_.store.commit_transaction(
      queue.write->transaction,
      scope_.bind_callback(std::bind_front(&ConnectionLogWriter::handle_outcome, this, log_key)));
}

ConnectionLogWriter::ChunkWrite ConnectionLogWriter::prepare_write(const std::string& log_key,
                                                                   const Queue& queue) const {
  proto::ConnectionLogEntries entries;
  for (const proto::ConnectionLogEntry& entry : queue.entries) {
    if (std::cmp_equal(entries.entries_size(), max_chunk_entry_count)) break;
    *entries.add_entries() = entry;
  }
  proto::ConnectionLogChunk chunk;
  chunk.set_tag(context_.random.generate_integer<std::uint32_t>());
  chunk.set_unix_milliseconds(entries.entries().rbegin()->unix_milliseconds());
  chunk.set_compressed_entries(compress_message(entries));

  const auto& logs = context_.state.connection_logs;
  proto::ConnectionLogRecord log;
  if (const proto::ConnectionLogRecord* stored = logs.find_record(log_key)) log = *stored;
  ChunkWrite write{.number = log.end_number(),
                   .tag = chunk.tag(),
                   .entry_count = static_cast<std::size_t>(entries.entries_size())};
  const std::string key = get_log_chunk_key(log_key, write.number);
  write.transaction.writes.push_back({key, encode_record(key, chunk)});
  log.set_tenant(queue.tenant);
  log.set_tenant_uid(queue.tenant_uid);
  if (log.first_number() == log.end_number()) {
    log.set_first_unix_milliseconds(chunk.unix_milliseconds());
  }
  log.set_end_number(write.number + 1);
  log.set_byte_count(log.byte_count() + get_stored_size(write.transaction.writes.back()));
  logs.add_put(write.transaction, log_key, log);
  return write;
}

void ConnectionLogWriter::handle_outcome(const std::string& log_key, CommitOutcome outcome) {
  ChunkWrite& write = *queues_.at(log_key).write;
  if (outcome == CommitOutcome::unknown) {
    write.may_be_applied = true;
    return schedule_queue(log_key);
  }
  if (outcome == CommitOutcome::committed) return finish_write(log_key, /*is_applied=*/true);
  // Another controller has appended. After write_interval, it would do so again.
  if (!write.may_be_applied) {
    queues_.at(log_key).write.reset();
    return start_write(log_key);
  }
  // The conflict may be with the earlier attempt.
  const auto handle_chunk = [this, log_key,
                             tag = write.tag](const Expected<StoredLogChunk>& stored) {
    if (!stored) return schedule_queue(log_key);
    finish_write(log_key, stored->chunk && stored->chunk->tag() == tag);
  };
  read_log_chunk(context_.store, log_key, write.number, scope_.bind_callback(handle_chunk));
}

void ConnectionLogWriter::finish_write(const std::string& log_key, bool is_applied) {
  Queue& queue = queues_.at(log_key);
  const std::size_t count = is_applied ? queue.write->entry_count : 0;
  queue.write.reset();
  queue.entries.erase(queue.entries.begin(),
                      queue.entries.begin() + static_cast<std::ptrdiff_t>(count));
  entry_count_ -= count;
  if (queue.entries.empty()) {
    queues_.erase(log_key);
  } else {
    schedule_queue(log_key);
  }
}

}  // namespace ipsecgw
