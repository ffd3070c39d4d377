#include "control_plane/shard/remote_access/stored_password_throttle.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

std::string make_record_key(const ThrottleSubject& subject) {
  return subject.user_uid != 0 ? fmt::format("user-{:016x}", subject.user_uid)
                               : fmt::format("endpoint-{:016x}", subject.endpoint_uid);
}

}  // namespace

StoredPasswordThrottle::StoredPasswordThrottle(ControllerContext& context) : context_(context) {
  subscriptions_ = {context.state.users.watch_entries(
                        [this](const auto& /*name*/, const auto* previous, const auto* current) {
                          handle_user_change(previous != nullptr ? &previous->record : nullptr,
                                             current != nullptr ? &current->record : nullptr);
                        }),
                    context.state.password_throttles.watch_entries(
                        [this](const auto& /*key*/, const auto* /*previous*/, const auto* current) {
                          if (current != nullptr) handle_record(current->record);
                        })};
}

bool StoredPasswordThrottle::is_allowed(const PasswordAttempt& attempt) const {
  return throttle_.is_allowed(attempt, context_.loop.get_time());
}

void StoredPasswordThrottle::record_failure(const PasswordAttempt& attempt, bool is_local) {
  throttle_.record_failure(attempt, context_.loop.get_time());
  if (!is_local) return;
  if (attempt.user_uid != 0) queue_write({.user_uid = attempt.user_uid});
  queue_write({.endpoint_uid = attempt.endpoint_uid});
}

void StoredPasswordThrottle::record_success(std::uint64_t user_uid, const IpAddress& source) {
  if (!throttle_.record_success(user_uid, source)) return;
  std::vector<IpAddress>& sources = unstored_sources_[user_uid];
  std::erase(sources, source);
  if (sources.size() == PasswordThrottle::max_known_sources_per_user)
    sources.erase(sources.begin());
  sources.push_back(source);
  queue_write({.user_uid = user_uid});
}

// A record from the future counts as new, so no clock can prolong a lock beyond its drain time.
TimePoint StoredPasswordThrottle::get_save_time(const proto::PasswordThrottleRecord& record) const {
  const std::int64_t age_milliseconds =
      context_.loop.get_wall_time().time_since_epoch() / 1ms - record.unix_milliseconds();
  return context_.loop.get_time() - std::max<std::int64_t>(age_milliseconds, 0) * 1ms;
}

void StoredPasswordThrottle::handle_user_change(const proto::UserRecord* previous,
                                                const proto::UserRecord* current) {
  if (previous != nullptr && (current == nullptr || current->uid() != previous->uid())) {
    user_uids_.erase(previous->uid());
    throttle_.remove_user(previous->uid());
    unstored_sources_.erase(previous->uid());
  }
  if (current != nullptr) user_uids_.insert(current->uid());
}

void StoredPasswordThrottle::handle_record(const proto::PasswordThrottleRecord& record) {
  throttle_.merge_record(record, get_save_time(record));
  if (const auto unstored = unstored_sources_.find(record.user_uid());
      unstored != unstored_sources_.end()) {
    for (const IpAddress& source : unstored->second)
      throttle_.record_success(record.user_uid(), source);
  }
  if (cleanup_timer_.is_pending()) return;
  cleanup_timer_.start_periodic(cleanup_interval, [this] { queue_obsolete_records(); });
}

void StoredPasswordThrottle::queue_obsolete_records() {
  for (const auto& [key, entry] : context_.state.password_throttles.get_entries()) {
    const proto::PasswordThrottleRecord& record = entry.record;
    const bool is_deleted_user = record.user_uid() != 0 && !user_uids_.contains(record.user_uid());
    if (is_deleted_user) throttle_.remove_user(record.user_uid());
    // The write keeps the buckets of single sources and networks that outlast the first one.
    const bool is_drained =
        !record.buckets().empty() &&
        get_save_time(record) + std::chrono::milliseconds(record.buckets(0).drain_milliseconds()) <=
            context_.loop.get_time();
    if (is_deleted_user || is_drained) queue_write({record.endpoint_uid(), record.user_uid()});
  }
}

void StoredPasswordThrottle::queue_write(const ThrottleSubject& subject) {
  if (queued_subjects_.insert(subject).second) write_order_.push_back(subject);
  if (write_timer_.is_pending()) return;
  write_timer_.start_periodic(write_interval, [this] {
    for (std::size_t byte_count = 0;
         byte_count < write_budget_byte_count && !write_order_.empty();) {
      const ThrottleSubject oldest = write_order_.front();
      write_order_.pop_front();
      queued_subjects_.erase(oldest);
      byte_count += write_subject(oldest);
    }
    if (write_order_.empty()) write_timer_.cancel();
  });
}

std::size_t StoredPasswordThrottle::write_subject(const ThrottleSubject& subject) {
  const auto& table = context_.state.password_throttles;
  const std::string key = make_record_key(subject);
  proto::PasswordThrottleRecord record = throttle_.save_subject(subject, context_.loop.get_time());
  const proto::PasswordThrottleRecord* stored = table.find_record(key);
  Transaction transaction;
  if (record.buckets().empty() && record.known_sources().empty()) {
    if (stored == nullptr) return 0;
    table.add_delete(transaction, key);
  } else {
    record.set_unix_milliseconds(context_.loop.get_wall_time().time_since_epoch() / 1ms);
    table.add_put(transaction, key, record);
  }
  context_.store.commit_transaction(std::move(transaction),
                                    scope_.bind_callback([this, subject](CommitOutcome outcome) {
                                      if (outcome != CommitOutcome::committed)
                                        return queue_write(subject);
                                      // A sign-in since this write has queued another.
                                      if (!queued_subjects_.contains(subject))
                                        unstored_sources_.erase(subject.user_uid);
                                    }));
  return transaction_overhead_byte_count + record.ByteSizeLong();
}

}  // namespace ipsecgw
