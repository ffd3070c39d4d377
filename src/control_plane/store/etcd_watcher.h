// Turns etcd's ranges and watch streams into one gapless sequence of StoreUpdates.
#pragma once

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/key_revisions.h"
#include "control_plane/store/snapshot_loader.h"

namespace ipsecgw {

// Watches the whole key space, so every revision of the store arrives as an update. etcd can omit
// events from a slow stream during a compaction without reporting it, so the watcher checks for
// omissions, and then loads a snapshot. See journal/watch-gaps.md.
class EtcdWatcher {
 public:
  // is_snapshot: update may span many revisions, because it is the first or follows lost events.
  using Handler = std::function<void(const StoreUpdate& update, bool is_snapshot)>;

  // boundary_keys is as for SnapshotLoader.
  EtcdWatcher(EventLoop& loop, EtcdConnection& connection, std::size_t member_index,
              Handler handler, std::size_t member_count = 1,
              std::vector<std::string> boundary_keys = {});

  // Delivers mirror as the first update, and watches from its revision. There must have been none.
  void adopt_mirror(const StoreUpdate& mirror);

  // Zero until the first update.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] std::size_t get_member_index() const { return member_index_; }

  // Moves to the next member if the current one has delivered nothing for timeout. Call it while an
  // update is overdue. etcd sends up to 1,000 revisions as one response of any size, so the timeout
  // doubles while streams stay silent although the store is known to be ahead.
  void replace_silent_member(Duration timeout);
  // Takes the result of a linearizable read.
  void record_store_revision(Revision revision) { is_store_ahead_ = revision > revision_; }

  // The updates up to this revision lack no event.
  [[nodiscard]] Revision get_verified_revision() const { return verified_revision_; }
  // Raises get_verified_revision() to at least the current get_revision(), and calls on_success. If
  // an event was omitted, it loads a snapshot instead. If a call fails, it does nothing.
  void verify_events(std::size_t member_index, Task on_success);

 private:
  void load_snapshot();
  void reload_snapshot(std::string_view reason);
  void continue_from_snapshot(const StoreUpdate& update);
  [[nodiscard]] StoreUpdate compute_difference(StoreUpdate snapshot) const;
  void start_stream();
  void handle_watch_response(proto::etcd::WatchResponse& response);
  void compare_key_count(std::size_t member_index, Task on_success);
  void deliver_update(const StoreUpdate& update, bool is_snapshot);

  EventLoop& loop_;
  EtcdConnection& connection_;
  std::size_t member_index_;
  std::size_t member_count_;
  std::vector<std::string> boundary_keys_;
  Handler handler_;
  Revision revision_ = 0;
  KeyRevisions mod_revisions_;  // Of every mirrored key at revision_.
  std::optional<SnapshotLoader> loader_;
  bool is_store_ahead_ = false;   // By a read since the stream started.
  int stalled_stream_count_ = 0;  // Replaced while the store was ahead, since the last update.
  TimePoint last_progress_time_;
  Revision verified_revision_ = 0;
  Timer retry_timer_;
};

}  // namespace ipsecgw
