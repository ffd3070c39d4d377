// Delivers the completions of asynchronous gRPC operations to an event loop.
#pragma once

#include <grpcpp/completion_queue.h>

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "shared/common/event_loop.h"

namespace ipsecgw {

class CompletionQueue {
 public:
  using Completion = std::function<void(bool is_ok)>;

  CompletionQueue(EventLoop& loop, std::unique_ptr<grpc::CompletionQueue> queue);
  // Calls drain_operations(). Completions that have not run by now never do.
  ~CompletionQueue();

  // Waits for the operations in progress, so cancel them first. No further one may start.
  void drain_operations();

  [[nodiscard]] grpc::CompletionQueue* get_queue() { return queue_.get(); }

  // Returns the tag of exactly one operation. completion must own the operation's buffers.
  // If set, try_finish runs first after a success, on the queue's thread. If it returns true,
  // completion does not run, which spares the event loop a wake-up.
  [[nodiscard]] void* create_tag(Completion completion, std::function<bool()> try_finish = {});

  // Runs task on the event loop, unless this object is destroyed first.
  void post_task(Task task) { loop_.post_task(scope_.bind_callback(std::move(task))); }
  // As post_task(), but while such tasks keep arriving they run together every few milliseconds,
  // which saves the loop's wake-ups and lets their replies share envelopes. Thread-safe.
  void post_batched_task(Task task);

 private:
  void run_batched_tasks();

  EventLoop& loop_;
  std::unique_ptr<grpc::CompletionQueue> queue_;
  std::mutex batch_mutex_;  // Guards the next two.
  std::vector<Task> batched_tasks_;
  bool is_batch_scheduled_ = false;
  std::thread thread_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
