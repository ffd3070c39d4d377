#pragma once

#include <deque>
#include <map>
#include <string>

#include "shared/common/low_priority_queue.h"

namespace ipsecgw {

// Runs the work that a tenant's change fans out to. Each tenant has its own FIFO, which runs behind
// the other work of the event loop and takes a bounded share of its time. See
// journal/products-of-limits.md.
template <typename Key>
class TenantPacedQueue {
 public:
  // Returns the least time that the tenant waits for it, for work that it causes elsewhere.
  using PacedTask = std::function<Duration()>;

  // After a task, its tenant waits at least this multiple of the task's running time.
  static constexpr int wait_factor = 4;
  // Tasks run together until their waits add up to this, so that they share messages.
  static constexpr Duration min_wait_time = 4ms;

  // on_batch_end is called after each series of tasks.
  explicit TenantPacedQueue(
      EventLoop& loop, Task on_batch_end = [] {})
      : loop_(loop), on_batch_end_(std::move(on_batch_end)), batches_(loop) {}

  // If a task of tenant with key is waiting, task replaces it and keeps its position.
  void add_task(const std::string& tenant, const Key& key, PacedTask task) {
    const auto [backlog, is_new] = backlogs_.try_emplace(tenant);
    auto& [keys, tasks] = backlog->second;
    if (tasks.insert_or_assign(key, std::move(task)).second) keys.push_back(key);
    if (is_new) post_batch(backlog);
  }

 private:
  struct Backlog {
    std::deque<Key> keys;
    std::map<Key, PacedTask> tasks;
  };
  using BacklogIterator = typename std::map<std::string, Backlog>::iterator;

  void post_batch(BacklogIterator backlog) {
    if (backlog->second.keys.empty()) {
      backlogs_.erase(backlog);
    } else {
      batches_.post_task([this, backlog] { run_batch(backlog); });
    }
  }

  void run_batch(BacklogIterator backlog) {
    auto& [keys, tasks] = backlog->second;
    Duration wait_time{};
    while (!keys.empty() && wait_time < min_wait_time) {
      const auto entry = tasks.extract(keys.front());
      keys.pop_front();
      const TimePoint start_time = loop_.get_time();
      const Duration task_wait_time = entry.mapped()();
      wait_time += std::max(task_wait_time, wait_factor * (loop_.get_time() - start_time));
    }
    on_batch_end_();
    loop_.post_delayed_task(wait_time,
                            scope_.bind_callback([this, backlog] { post_batch(backlog); }));
  }

  EventLoop& loop_;
  Task on_batch_end_;
  LowPriorityQueue batches_;
  std::map<std::string, Backlog> backlogs_;  // Each has a posted batch or a running wait.
  CallbackScope scope_;
};

}  // namespace ipsecgw
