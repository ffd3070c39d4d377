#include "control_plane/store/testing/memory_store.h"

#include "shared/common/error.h"

namespace ipsecgw {
namespace {

void merge_update(StoreUpdate& update, StoreUpdate later_update) {
  update.revision = later_update.revision;
  for (StoreEvent& event : later_update.events) {
    std::erase_if(update.events, [&](const StoreEvent& other) { return other.key == event.key; });
    update.events.push_back(std::move(event));
  }
}

}  // namespace

bool MemoryStore::apply_transaction(const Transaction& transaction) {
  check_transaction_limits(transaction);
  for (const StoreCondition& condition : transaction.conditions) {
    const auto iterator = entries_.find(condition.key);
    const Revision mod_revision = iterator == entries_.end() ? 0 : iterator->second.mod_revision;
    if (mod_revision != condition.mod_revision) return false;
  }
  StoreUpdate update{.revision = revision_ + 1};
  for (const StoreWrite& write : transaction.writes) {
    if (write.value) {
      StoreEvent& entry = entries_[write.key];
      const Revision create_revision = entry.value ? entry.create_revision : update.revision;
      entry = {write.key, write.value, create_revision, update.revision};
      update.events.push_back(entry);
    } else if (entries_.erase(write.key) > 0) {
      update.events.push_back({.key = write.key, .mod_revision = update.revision});
    }
  }
  if (update.events.empty()) return true;
  revision_ = update.revision;
  for (MemoryStoreClient* watcher : watchers_) watcher->enqueue_update(update);
  return true;
}

StoreUpdate MemoryStore::get_snapshot() const {
  StoreUpdate snapshot{.revision = revision_};
  for (const auto& [key, entry] : entries_) snapshot.events.push_back(entry);
  return snapshot;
}

void MemoryStore::roll_back(const StoreUpdate& snapshot) {
  ++rollback_count_;
  revision_ = snapshot.revision;
  entries_.clear();
  for (const StoreEvent& entry : snapshot.events) entries_[entry.key] = entry;
  watchers_.clear();
}

MemoryStoreClient::~MemoryStoreClient() { std::erase(store_.watchers_, this); }

void MemoryStoreClient::start_watch(WatchHandler handler) {
  handler_ = std::move(handler);
  store_.watchers_.push_back(this);
  enqueue_update(store_.get_snapshot());
}

void MemoryStoreClient::commit_transaction(Transaction transaction, CommitCallback callback) {
  CallBehavior behavior = policy_();
  if (rollback_count_ != store_.rollback_count_)
    behavior = {.is_request_lost = true, .timeout = 100ms};
  std::function<void(bool)> send_response = [](bool /*is_applied*/) {};
  if (behavior.timeout) {
    loop_.post_delayed_task(*behavior.timeout,
                            scope_.bind_callback([callback] { callback(CommitOutcome::unknown); }));
  } else {
    send_response = scope_.bind_callback([this, callback](bool is_applied) {
      const auto finish_call = [this, callback, is_applied, revision = store_.revision_] {
        deliver_updates(revision);
        callback(is_applied ? CommitOutcome::committed : CommitOutcome::conflict);
      };
      loop_.post_delayed_task(watch_delay_, scope_.bind_callback(finish_call));
    });
  }
  if (behavior.is_request_lost) return;
  auto apply_request = [&store = store_, transaction = std::move(transaction),
                        send_response = std::move(send_response), observer = commit_observer_,
                        rollback_count = rollback_count_] {
    if (rollback_count != store.rollback_count_) return;
    const bool is_applied = store.apply_transaction(transaction);
    if (is_applied) observer(transaction);
    send_response(is_applied);
  };
  store_loop_.post_delayed_task(behavior.request_delay, std::move(apply_request));
}

void MemoryStoreClient::synchronize_watch(SynchronizeCallback callback) {
  commit_transaction({}, [callback = std::move(callback)](CommitOutcome outcome) {
    callback(outcome == CommitOutcome::committed);
  });
}

void MemoryStoreClient::read_value(const std::string& key, ReadCallback callback) {
  synchronize_watch([this, key, callback = std::move(callback)](bool is_synchronized) {
    if (!is_synchronized) {
      return callback(make_error(ErrorCode::unavailable, "the store does not answer"));
    }
    deliver_updates(store_.revision_);
    const auto entry = store_.entries_.find(key);
    callback(entry == store_.entries_.end() ? std::nullopt : entry->second.value);
  });
}

void MemoryStoreClient::verify_history_mark(const HistoryMark& mark, Task on_success) {
  if (mark.value == history_mark_.value) loop_.post_task(scope_.bind_callback(on_success));
}

void MemoryStoreClient::set_watch_stalled(bool is_stalled) {
  if (std::exchange(is_watch_stalled_, is_stalled)) schedule_delivery(store_.revision_);
}

void MemoryStoreClient::enqueue_update(const StoreUpdate& update) {
  pending_updates_.push_back(update);
  schedule_delivery(update.revision);
}

void MemoryStoreClient::schedule_delivery(Revision last_revision) {
  loop_.post_delayed_task(watch_delay_, scope_.bind_callback([this, last_revision] {
    if (!is_watch_stalled_) deliver_updates(last_revision);
  }));
}

void MemoryStoreClient::deliver_updates(Revision last_revision) {
  const auto is_update_due = [&] {
    return !pending_updates_.empty() && pending_updates_.front().revision <= last_revision;
  };
  while (is_update_due()) {
    StoreUpdate update = std::move(pending_updates_.front());
    pending_updates_.pop_front();
    for (; is_watch_coalescing_ && is_update_due(); pending_updates_.pop_front()) {
      merge_update(update, std::move(pending_updates_.front()));
    }
    handler_(update);
  }
}

}  // namespace ipsecgw
