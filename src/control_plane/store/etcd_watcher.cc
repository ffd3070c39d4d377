#include "control_plane/store/etcd_watcher.h"

#include <algorithm>
#include <utility>

#include "control_plane/store/record_key.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// Two of five members may be down, which must not lengthen the timeout.
constexpr int max_failed_member_count = 2;
constexpr int max_timeout_exponent = 7;
constexpr Duration watch_retry_delay = 20ms;

}  // namespace

EtcdWatcher::EtcdWatcher(EventLoop& loop, EtcdConnection& connection, std::size_t member_index,
                         Handler handler, std::size_t member_count,
                         std::vector<std::string> boundary_keys)
    : loop_(loop),
      connection_(connection),
      member_index_(member_index),
      member_count_(member_count),
      boundary_keys_(std::move(boundary_keys)),
      handler_(std::move(handler)),
      retry_timer_(loop) {
  load_snapshot();
}

void EtcdWatcher::adopt_mirror(const StoreUpdate& mirror) {
  IPSECGW_CHECK(revision_ == 0, "the watch is already at revision {}", revision_);
  continue_from_snapshot(mirror);
}

void EtcdWatcher::replace_silent_member(Duration timeout) {
  timeout *=
      1 << std::clamp(stalled_stream_count_ - max_failed_member_count, 0, max_timeout_exponent);
  if (loader_ || loop_.get_time() - last_progress_time_ < timeout) return;
  if (std::exchange(is_store_ahead_, false)) ++stalled_stream_count_;
  ++member_index_;
  start_stream();
}

void EtcdWatcher::reload_snapshot(std::string_view reason) {
  if (loader_) return;
  log_warning("reloading the store after revision {revision}: {reason}", revision_, reason);
  connection_.cancel_watch();
  retry_timer_.cancel();
  load_snapshot();
}

void EtcdWatcher::load_snapshot() {
  loader_.emplace(loop_, connection_, member_index_, member_count_, boundary_keys_,
                  [this](StoreUpdate snapshot) {
                    continue_from_snapshot(compute_difference(std::move(snapshot)));
                  });
}

void EtcdWatcher::continue_from_snapshot(const StoreUpdate& update) {
  loader_.reset();
  verified_revision_ = update.revision;
  deliver_update(update, /*is_snapshot=*/true);
  start_stream();
}

StoreUpdate EtcdWatcher::compute_difference(StoreUpdate snapshot) const {
  KeyRevisions deleted_keys = mod_revisions_;
  std::erase_if(snapshot.events, [&](const StoreEvent& event) {
    const Revision known_revision = deleted_keys.remove_key(event.key);
    return known_revision != 0 && known_revision == event.mod_revision;
  });
  for (const std::string& key : deleted_keys.list_keys()) {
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
  if (loader_) return;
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
                                key_count = mod_revisions_.count_keys()](const auto& response) {
    if (!response) return;
    if (revision > verified_revision_ && std::cmp_not_equal(response->count(), key_count)) {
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
    if (event.value && event.mod_revision != 0 && event.key < first_unmirrored_key) {
      mod_revisions_.set_revision(event.key, event.mod_revision);
    } else {
      mod_revisions_.remove_key(event.key);
    }
  }
  revision_ = update.revision;
  stalled_stream_count_ = 0;
  handler_(update, is_snapshot);
  last_progress_time_ = loop_.get_time();
}

}  // namespace ipsecgw
