#include "control_plane/connection_log/log_trimmer.h"

#include <algorithm>

#include "control_plane/store/held_shards.h"

namespace ipsecgw {
namespace {

constexpr std::uint64_t max_deletion_count = Transaction::max_operation_count - 1;

Duration get_age(const ControllerContext& context, std::int64_t unix_milliseconds) {
  return context.loop.get_wall_time() - WallTime(unix_milliseconds * 1ms);
}

}  // namespace

ConnectionLogTrimmer::ConnectionLogTrimmer(ControllerContext& context,
                                           std::uint64_t budget_byte_count)
    : context_(context), budget_byte_count_(budget_byte_count) {
  timer_.start_periodic(check_interval, [this] { select_logs(); });
}

void ConnectionLogTrimmer::select_logs() {
  if (!log_keys_.empty() || !holds_shard(context_, 0) || !context_.is_store_reachable) return;
  max_log_size_ = compute_max_log_size();
  for (const auto& [key, entry] : context_.state.connection_logs.get_entries()) {
    const proto::ConnectionLogRecord& log = entry.record;
    const bool has_expired_chunk =
        log.first_number() < log.end_number() &&
        get_age(context_, log.first_unix_milliseconds()) > connection_log_retention + expiry_delay;
    if (has_expired_chunk || log.byte_count() > max_log_size_ || is_tenant_deleted(log)) {
      log_keys_.push_back(key);
    }
  }
  start_next_log();
}

// It leaves a tenth of the budget free, so that the next check finds little to do.
std::uint64_t ConnectionLogTrimmer::compute_max_log_size() const {
  std::vector<std::uint64_t> sizes;
  std::uint64_t total_size = 0;
  for (const auto& [key, entry] : context_.state.connection_logs.get_entries()) {
    total_size += sizes.emplace_back(entry.record.byte_count());
  }
  if (total_size <= budget_byte_count_) return budget_byte_count_;
  std::ranges::sort(sizes);
  std::uint64_t remaining_size = budget_byte_count_ / 10 * 9;
  std::size_t index = 0;
  while (sizes[index] <= remaining_size / (sizes.size() - index)) remaining_size -= sizes[index++];
  return remaining_size / (sizes.size() - index);
}

bool ConnectionLogTrimmer::is_tenant_deleted(const proto::ConnectionLogRecord& log) const {
  const auto& tenants = context_.state.tenants;
  const proto::TenantRecord* tenant = tenants.find_record(log.tenant());
  return !tenants.get_damaged_keys().contains(log.tenant()) &&
         (tenant == nullptr || tenant->uid() != log.tenant_uid());
}

void ConnectionLogTrimmer::start_next_log() {
  for (; !log_keys_.empty(); log_keys_.pop_front()) {
    if (const auto* log = context_.state.connection_logs.find_record(log_keys_.front())) {
      original_ = trimmed_ = *log;
      return read_next_chunk();
    }
  }
}

void ConnectionLogTrimmer::read_next_chunk() {
  if (trimmed_.first_number() == trimmed_.end_number() ||
      trimmed_.first_number() - original_.first_number() == max_deletion_count) {
    return delete_chunks();
  }
  read_log_chunk(context_.store, log_keys_.front(), trimmed_.first_number(),
                 scope_.bind_callback(std::bind_front(&ConnectionLogTrimmer::handle_chunk, this)));
}

void ConnectionLogTrimmer::handle_chunk(const Expected<StoredLogChunk>& stored) {
  if (!stored) return log_keys_.clear();
  if (stored->chunk) {
    trimmed_.set_first_unix_milliseconds(stored->chunk->unix_milliseconds());
    if (get_age(context_, stored->chunk->unix_milliseconds()) <= connection_log_retention &&
        trimmed_.byte_count() <= max_log_size_ && !is_tenant_deleted(trimmed_)) {
      return delete_chunks();
    }
  }
  trimmed_.set_first_number(trimmed_.first_number() + 1);
  trimmed_.set_byte_count(trimmed_.byte_count() -
                          std::min<std::uint64_t>(stored->byte_count, trimmed_.byte_count()));
  read_next_chunk();
}

// Writers may have appended during the reads, so the change applies to the current record.
void ConnectionLogTrimmer::delete_chunks() {
  const auto& logs = context_.state.connection_logs;
  const std::string& key = log_keys_.front();
  const proto::ConnectionLogRecord* current = logs.find_record(key);
  if (current == nullptr || current->first_number() != original_.first_number()) {
    return log_keys_.clear();  // Another controller trims too.
  }
  proto::ConnectionLogRecord log = *current;
  log.set_first_number(trimmed_.first_number());
  log.set_first_unix_milliseconds(trimmed_.first_unix_milliseconds());
  const bool is_empty = log.first_number() == log.end_number();
  log.set_byte_count(is_empty ? 0
                              : log.byte_count() - original_.byte_count() + trimmed_.byte_count());
  Transaction transaction;
  for (std::uint64_t number = original_.first_number(); number < log.first_number(); ++number) {
    transaction.writes.push_back({get_log_chunk_key(key, number), std::nullopt});
  }
  const bool may_have_more = transaction.writes.size() == max_deletion_count;
  if (is_empty && is_tenant_deleted(log)) {
    logs.add_delete(transaction, key);
  } else {
    logs.add_put(transaction, key, log);
  }
  const auto handle_outcome = [this, may_have_more](CommitOutcome outcome) {
    if (outcome == CommitOutcome::unknown) return log_keys_.clear();
    if (outcome == CommitOutcome::committed && !may_have_more) log_keys_.pop_front();
    start_next_log();
  };
  context_.store.commit_transaction(std::move(transaction), scope_.bind_callback(handle_outcome));
}

}  // namespace ipsecgw
