#include "control_plane/store/snapshot_loader.h"

#include <algorithm>

#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr std::size_t max_comparison_round_count = 3;
constexpr Duration page_retry_delay = 20ms;

std::ptrdiff_t count_damaged_records(const etcd::RangeResponse& page) {
  return std::ranges::count_if(page.kvs(), [](const etcd::KeyValue& entry) {
    return has_invalid_checksum(entry.key(), entry.value());
  });
}

}  // namespace

StoreEvent to_store_event(etcd::KeyValue& entry, bool is_deleted) {
  StoreEvent event{std::move(*entry.mutable_key()), std::nullopt, entry.create_revision(),
                   entry.mod_revision()};
  if (!is_deleted) event.value = std::move(*entry.mutable_value());
  return event;
}

SnapshotLoader::SnapshotLoader(EventLoop& loop, EtcdConnection& connection,
                               std::size_t& member_index, std::size_t member_count,
                               std::vector<std::string> boundary_keys, Callback callback)
    : loop_(loop),
      connection_(connection),
      member_index_(member_index),
      member_count_(member_count),
      boundary_keys_(std::move(boundary_keys)),
      callback_(std::move(callback)) {
  restart_load();
}

void SnapshotLoader::restart_load() {
  revision_ = 0;
  read_count_ = 0;
  pages_.clear();
  waiting_ranges_ = {{zero_key, std::string(first_unmirrored_key)}};
  for (const std::string& key : boundary_keys_) {
    waiting_ranges_.push_back({key, std::exchange(waiting_ranges_.back().end_key, key)});
  }
  start_reads();
}

// The first response selects the revision, so no other call may accompany its request.
void SnapshotLoader::start_reads() {
  while (!waiting_ranges_.empty() && read_count_ < (revision_ == 0 ? 1 : max_call_count)) {
    const auto read =
        std::make_shared<PageRead>(PageRead{std::move(waiting_ranges_.back()), member_index_});
    waiting_ranges_.pop_back();
    ++read_count_;
    request_page(read);
  }
}

void SnapshotLoader::request_page(const std::shared_ptr<PageRead>& read) {
  etcd::RangeRequest request;
  request.set_key(read->range.first_key);
  request.set_range_end(read->range.end_key);
  request.set_limit(page_size_.get_key_count());
  request.set_revision(revision_);
  const auto handle_response = [this, read](Expected<etcd::RangeResponse> response) {
    if (!response && response.error().code == ErrorCode::not_found) {
      log_warning("revision {revision} was compacted while it was loaded", revision_);
      scope_.cancel_callbacks();
      member_index_ = read->member_index + 1;
      loop_.post_delayed_task(page_retry_delay, scope_.bind_callback([this] { restart_load(); }));
    } else if (response || read->best_page) {
      select_intact_page(read, std::move(response));
    } else {
      page_size_.record_failure();
      retry_page(read);
    }
  };
  connection_.call_range(read->member_index, request, scope_.bind_callback(handle_response));
}

void SnapshotLoader::retry_page(const std::shared_ptr<PageRead>& read) {
  member_index_ = ++read->member_index;
  loop_.post_delayed_task(page_retry_delay,
                          scope_.bind_callback([this, read] { request_page(read); }));
}

// Damage may be on one member's disk only. A controller that accepted it would replace the record
// on every member, so it first asks a majority, or every member that it can reach.
void SnapshotLoader::select_intact_page(const std::shared_ptr<PageRead>& read,
                                        Expected<etcd::RangeResponse> response) {
  if (response) {
    if (revision_ == 0) revision_ = response->header().revision();
    if (!read->best_page) {
      read->best_page = std::move(*response);
    } else if (count_damaged_records(*response) < count_damaged_records(*read->best_page)) {
      log_warning("a store member has returned damaged records; see `ipsecgw store status`");
      read->best_page = std::move(*response);
    }
    read->answered_indexes.insert(read->member_index % member_count_);
  }
  if (read->answered_indexes.size() <= member_count_ / 2 &&
      ++read->comparison_count < max_comparison_round_count * member_count_ &&
      count_damaged_records(*read->best_page) > 0) {
    return retry_page(read);
  }
  accept_page(read->range, *read->best_page);
}

void SnapshotLoader::accept_page(const KeyRange& range, etcd::RangeResponse& page) {
  page_size_.record_success();
  std::ranges::move(split_remaining_range(range, page), std::back_inserter(waiting_ranges_));
  std::vector<StoreEvent>& page_events = pages_[range.first_key];
  page_events.reserve(page.kvs_size());
  for (etcd::KeyValue& entry : *page.mutable_kvs()) {
    page_events.push_back(to_store_event(entry, /*is_deleted=*/false));
  }
  if (--read_count_ > 0 || !waiting_ranges_.empty()) return start_reads();

  StoreUpdate snapshot{revision_};
  for (auto& [first_key, events] : std::exchange(pages_, {})) {
    std::ranges::move(std::exchange(events, {}), std::back_inserter(snapshot.events));
  }
  std::exchange(callback_, {})(std::move(snapshot));
}

}  // namespace ipsecgw
