#include "shared/rpc/completion_queue.h"

#include <absl/synchronization/mutex.h>

namespace ipsecgw {
namespace {

constexpr Duration batch_interval = 10ms;

struct Operation {
  CompletionQueue::Completion completion;
  std::function<bool()> try_finish;
};

void deliver_completions(grpc::CompletionQueue& queue, EventLoop& loop) {
  void* tag = nullptr;
  bool is_ok = false;
  while (queue.Next(&tag, &is_ok)) {
    const std::unique_ptr<Operation> operation(static_cast<Operation*>(tag));
    if (is_ok && operation->try_finish && operation->try_finish()) continue;
    loop.post_task([task = std::move(operation->completion), is_ok] { task(is_ok); });
  }
}

}  // namespace

CompletionQueue::CompletionQueue(EventLoop& loop, std::unique_ptr<grpc::CompletionQueue> queue)
    : loop_(loop),
      queue_(std::move(queue)),
      thread_([this] { deliver_completions(*queue_, loop_); }) {
  // Debian builds Abseil with this check on, so each of gRPC's locks would also take a global one.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

CompletionQueue::~CompletionQueue() { drain_operations(); }

void CompletionQueue::drain_operations() {
  if (!thread_.joinable()) return;
  queue_->Shutdown();
  thread_.join();
}

void CompletionQueue::post_batched_task(Task task) {
  const std::lock_guard lock(batch_mutex_);
  batched_tasks_.push_back(std::move(task));
  if (!std::exchange(is_batch_scheduled_, true)) post_task([this] { run_batched_tasks(); });
}

void CompletionQueue::run_batched_tasks() {
  std::unique_lock lock(batch_mutex_);
  const std::vector<Task> tasks = std::exchange(batched_tasks_, {});
  is_batch_scheduled_ = !tasks.empty();
  lock.unlock();
  if (tasks.empty()) return;
  loop_.post_delayed_task(batch_interval, scope_.bind_callback([this] { run_batched_tasks(); }));
  for (const Task& task : tasks) task();
}

void* CompletionQueue::create_tag(Completion completion, std::function<bool()> try_finish) {
  return new Operation{scope_.bind_callback(std::move(completion)), std::move(try_finish)};
}

}  // namespace ipsecgw
