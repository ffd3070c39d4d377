// A deterministic model of the store and of one controller's connection to it.
#pragma once

#include <deque>
#include <map>

#include "control_plane/store/store.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

class MemoryStoreClient;

// The replicated state that every client shares.
class MemoryStore {
 public:
  // Applies transaction at once. Returns false if a condition fails.
  bool apply_transaction(const Transaction& transaction);

  [[nodiscard]] StoreUpdate get_snapshot() const;
  // Returns to snapshot, as a store that starts on old disks does. The clients that exist get no
  // further update, and each of their calls has the outcome `unknown` and no effect.
  void roll_back(const StoreUpdate& snapshot);

 private:
  friend class MemoryStoreClient;

  Revision revision_ = 1;
  std::uint64_t rollback_count_ = 0;
  std::map<std::string, StoreEvent> entries_;
  std::vector<MemoryStoreClient*> watchers_;
};

class MemoryStoreClient final : public Store {
 public:
  // How the store treats one call.
  struct CallBehavior {
    Duration request_delay = 1ms;
    bool is_request_lost = false;
    // If set, the caller gets no answer and learns that after this time. Required for a lost
    // request.
    std::optional<Duration> timeout;
  };

  // store must outlive this client. Requests in flight are applied even after it is destroyed.
  MemoryStoreClient(EventLoop& loop, MemoryStore& store) : MemoryStoreClient(loop, store, loop) {}
  // Requests are applied on store_loop, which runs even while the client's loop is paused.
  MemoryStoreClient(EventLoop& loop, MemoryStore& store, EventLoop& store_loop)
      : loop_(loop), store_(store), store_loop_(store_loop) {}
  ~MemoryStoreClient() override;

  void set_call_policy(std::function<CallBehavior()> policy) { policy_ = std::move(policy); }
  void set_watch_delay(Duration delay) { watch_delay_ = delay; }
  void set_diagnosis(StoreDiagnosis diagnosis) { diagnosis_ = std::move(diagnosis); }
  // It becomes the only mark that verify_history_mark() accepts.
  void set_history_mark(HistoryMark mark) { history_mark_ = std::move(mark); }
  // A stalled watch delivers only the updates that the answer to a call implies.
  void set_watch_stalled(bool is_stalled);
  // Whether updates that are delivered together become one, with only each key's last event.
  void set_watch_coalescing(bool is_coalescing) { is_watch_coalescing_ = is_coalescing; }
  // observer sees each transaction that is applied, even after this client is destroyed.
  void set_commit_observer(std::function<void(const Transaction&)> observer) {
    commit_observer_ = std::move(observer);
  }

  void start_watch(WatchHandler handler) override;
  void commit_transaction(Transaction transaction, CommitCallback callback) override;
  void synchronize_watch(SynchronizeCallback callback) override;
  void read_value(const std::string& key, ReadCallback callback) override;
  [[nodiscard]] HistoryMark get_history_mark() const override { return history_mark_; }
  void verify_history_mark(const HistoryMark& mark, Task on_success) override;
  [[nodiscard]] StoreDiagnosis get_diagnosis() const override { return diagnosis_; }

 private:
  friend class MemoryStore;

  void enqueue_update(const StoreUpdate& update);
  void schedule_delivery(Revision last_revision);
  void deliver_updates(Revision last_revision);

  EventLoop& loop_;
  MemoryStore& store_;
  EventLoop& store_loop_;
  const std::uint64_t rollback_count_ = store_.rollback_count_;
  std::function<void(const Transaction&)> commit_observer_ = [](const auto&) {};
  std::function<CallBehavior()> policy_ = [] { return CallBehavior{}; };
  Duration watch_delay_ = 1ms;
  bool is_watch_stalled_ = false;
  bool is_watch_coalescing_ = false;
  StoreDiagnosis diagnosis_;
  HistoryMark history_mark_;
  WatchHandler handler_;
  std::deque<StoreUpdate> pending_updates_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
