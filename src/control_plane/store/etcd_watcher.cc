#include "control_plane/store/etcd_watcher.h"

#include <algorithm>

#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// Two of five members may be down, which must not lengthen the timeout.
constexpr int max_failed_member_count = 2;
constexpr int max_timeout_exponent = 7;
constexpr std::size_t max_comparison_round_count = 3;
constexpr Duration watch_retry_delay = 20ms;

// As a first key it precedes every key, and as a range end it means no upper bound.
const std::string zero_key(1, '\0');

StoreEvent to_store_event(etcd::KeyValue& entry, bool is_deleted) {
  StoreEvent event{std::move(*entry.mutable_key()), std::nullopt, entry.create_revision(),
                   entry.mod_revision()};
  if (!is_deleted) event.value = std::move(*entry.mutable_value());
  return event;
}

std::ptrdiff_t count_damaged_records(const etcd::RangeResponse& page) {
  return std::ranges::count_if(page.kvs(), [](const etcd::KeyValue& entry) {
    return has_invalid_checksum(entry.key(), entry.value());
  });
}

}  // namespace

EtcdWatcher::EtcdWatcher(EventLoop& loop, EtcdConnection& connection, std::size_t member_index,
                         Handler handler, std::size_t member_count)
    : loop_(loop),
      connection_(connection),
      member_index_(member_index),
      member_count_(member_count),
      handler_(std::move(handler)),
      retry_timer_(loop) {
  request_snapshot_page(zero_key);
}

void EtcdWatcher::replace_silent_member(Duration timeout) {
  timeout *=
      1 << std::clamp(stalled_stream_count_ - max_failed_member_count, 0, max_timeout_exponent);
  if (partial_snapshot_ || loop_.get_time() - last_progress_time_ < timeout) return;
  if (std::exchange(is_store_ahead_, false)) ++stalled_stream_count_;
  ++member_index_;
  start_stream();
}

void EtcdWatcher::reload_snapshot(std::string_view reason) {
  if (partial_snapshot_) return;
  log_warning("reloading the store after revision {revision}: {reason}", revision_, reason);
  connection_.cancel_watch();
  retry_timer_.cancel();
  request_snapshot_page(zero_key);
}

void EtcdWatcher::request_snapshot_page(const std::string& first_key) {
  if (first_key == zero_key && !page_comparison_) partial_snapshot_.emplace();
  etcd::RangeRequest request;
  request.set_key(first_key);
  request.set_range_end(std::string(first_unmirrored_key));
  request.set_limit(page_size_.get_key_count());
  request.set_revision(partial_snapshot_->revision);
  connection_.call_range(member_index_, request,
                         [this, first_key](Expected<etcd::RangeResponse> response) {
                           if (!response && response.error().code == ErrorCode::not_found) {
                             page_comparison_.reset();  // The revision is compacted.
                             return retry_snapshot_page(zero_key);
                           }
                           if (response || page_comparison_) {
                             return select_intact_page(first_key, std::move(response));
                           }
                           page_size_.record_failure();
                           retry_snapshot_page(first_key);
                         });
}

// Damage may be on one member's disk only. A controller that accepted it would replace the record
// on every member, so it first asks a majority, or every member that it can reach.
void EtcdWatcher::select_intact_page(const std::string& first_key,
                                     Expected<etcd::RangeResponse> response) {
  if (response) {
    if (partial_snapshot_->revision == 0) {
      partial_snapshot_->revision = response->header().revision();
    }
    if (!page_comparison_) {
      page_comparison_ = PageComparison{.best_page = std::move(*response)};
    } else if (count_damaged_records(*response) <
               count_damaged_records(page_comparison_->best_page)) {
      log_warning("a store member has returned damaged records; see `ipsecgw store status`");
      page_comparison_->best_page = std::move(*response);
    }
    page_comparison_->answered_indexes.insert(member_index_ % member_count_);
  }
  if (page_comparison_->answered_indexes.size() <= member_count_ / 2 &&
      ++page_comparison_->call_count < max_comparison_round_count * member_count_ &&
      count_damaged_records(page_comparison_->best_page) > 0) {
    return retry_snapshot_page(first_key);
  }
  etcd::RangeResponse page = std::move(page_comparison_->best_page);
  page_comparison_.reset();
  handle_snapshot_page(page);
}

void EtcdWatcher::retry_snapshot_page(const std::string& first_key) {
  ++member_index_;
  retry_timer_.start_once(watch_retry_delay,
                          [this, first_key] { request_snapshot_page(first_key); });
}

void EtcdWatcher::handle_snapshot_page(etcd::RangeResponse& response) {
  StoreUpdate& snapshot = *partial_snapshot_;
  for (etcd::KeyValue& entry : *response.mutable_kvs()) {
    snapshot.events.push_back(to_store_event(entry, /*is_deleted=*/false));
  }
  page_size_.record_success();
  if (response.more()) return request_snapshot_page(snapshot.events.back().key + '\0');

  const StoreUpdate update = compute_difference(std::move(snapshot));
  partial_snapshot_.reset();
  verified_revision_ = update.revision;
  deliver_update(update, /*is_snapshot=*/true);
  start_stream();
}

StoreUpdate EtcdWatcher::compute_difference(StoreUpdate snapshot) const {
  auto deleted_keys = mod_revisions_;
  std::erase_if(snapshot.events, [&](const StoreEvent& event) {
    const auto known = deleted_keys.extract(event.key);
    return !known.empty() && known.mapped() == event.mod_revision;
  });
  for (const auto& [key, mod_revision] : deleted_keys) {
    snapshot.events.push_back({.key = key, .mod_revision = snapshot.revision});
  }
  return snapshot;
}

void EtcdWatcher::start_stream() {
  retry_timer_.cancel();
  last_progress_time_ = loop_.get_time();
  etcd::WatchRequest request;
  request.mutable_create_request()->set_key(zero_key);
  request.mutable_create_request()->set_range_end(zero_key);
  // Compaction at revision_ + 1 discards that revision's deletions, yet a watch may start there.
  // Starting one revision earlier turns this case into a compaction error.
  request.mutable_create_request()->set_start_revision(revision_);
  connection_.start_watch(member_index_, request, [this](Expected<etcd::WatchResponse> response) {
    if (response && !response->canceled()) return handle_watch_response(*response);
    if (response && response->compact_revision() != 0) return reload_snapshot("it is compacted");
    connection_.cancel_watch();
    ++member_index_;
    retry_timer_.start_once(watch_retry_delay, [this] { start_stream(); });
  });
}

// etcd orders events by revision and never splits one revision between responses. Each revision
// has at least one event, so revisions are consecutive. If the omitted ones are the last, the
// stream is silent, and the one that replaces it starts at a compacted revision.
void EtcdWatcher::handle_watch_response(etcd::WatchResponse& response) {
  std::vector<StoreUpdate> updates;
  for (etcd::Event& event : *response.mutable_events()) {
    const Revision revision = event.kv().mod_revision();
    if (revision <= revision_) continue;
    if (updates.empty() || updates.back().revision != revision) updates.push_back({revision});
    updates.back().events.push_back(
        to_store_event(*event.mutable_kv(), event.type() == etcd::Event::DELETE));
  }
  for (const StoreUpdate& update : updates) {
    if (update.revision != revision_ + 1) {
      return reload_snapshot(fmt::format("the watch continued at revision {}", update.revision));
    }
    deliver_update(update, /*is_snapshot=*/false);
  }
}

// A stream whose next revision is exactly the compacted one continues without that revision's
// deletions. While verified_revision_ is readable, no later revision has been compacted.
void EtcdWatcher::verify_events(std::size_t member_index, Task on_success) {
  if (partial_snapshot_) return;
  etcd::RangeRequest request;
  request.set_key(zero_key);
  request.set_revision(verified_revision_);
  const auto handle_response = [this, member_index, on_success = std::move(on_success),
                                revision = revision_](const auto& response) {
    if (response) {
      verified_revision_ = std::max(verified_revision_, revision);
      on_success();
    } else if (response.error().code == ErrorCode::not_found) {
      compare_key_count(member_index, on_success);
    }
  };
  connection_.call_range(member_index, request, handle_response);
}

// etcd visits every key to count them, so this runs only if a deletion may have been omitted.
void EtcdWatcher::compare_key_count(std::size_t member_index, Task on_success) {
  etcd::RangeRequest request;
  request.set_key(zero_key);
  request.set_range_end(std::string(first_unmirrored_key));
  request.set_revision(revision_);
  request.set_count_only(true);
  const auto handle_response = [this, on_success = std::move(on_success), revision = revision_,
                                key_count = std::ssize(mod_revisions_)](const auto& response) {
    if (!response) return;
    if (revision > verified_revision_ && response->count() != key_count) {
      return reload_snapshot(
          fmt::format("the store has {} keys, expected {}", response->count(), key_count));
    }
    verified_revision_ = std::max(verified_revision_, revision);
    on_success();
  };
  connection_.call_range(member_index, request, handle_response);
}

void EtcdWatcher::deliver_update(const StoreUpdate& update, bool is_snapshot) {
  for (const StoreEvent& event : update.events) {
    if (event.value && event.key < first_unmirrored_key) {
      mod_revisions_[event.key] = event.mod_revision;
    } else {
      mod_revisions_.erase(event.key);
    }
  }
  revision_ = update.revision;
  stalled_stream_count_ = 0;
  handler_(update, is_snapshot);
  last_progress_time_ = loop_.get_time();
}

}  // namespace ipsecgw
