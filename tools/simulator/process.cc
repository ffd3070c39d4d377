#include "simulator/process.h"

namespace ipsecgw::simulator {

void Process::start_process() {
  if (state_ != State::crashed) return;
  state_ = State::running;
  ++start_count_;
  create_program();
}

void Process::crash_process() {
  state_ = State::crashed;
  overdue_tasks_.clear();
  destroy_program();
}

void Process::pause_process() {
  if (state_ == State::running) state_ = State::paused;
}

void Process::resume_process() {
  if (state_ != State::paused) return;
  state_ = State::running;
  for (Task& task : std::exchange(overdue_tasks_, {})) post_task(std::move(task));
}

void Process::post_delayed_task(Duration delay, Task task) {
  auto run_task = [this, start_count = start_count_, task = std::move(task)]() mutable {
    if (start_count != start_count_) return;
    if (state_ == State::running) {
      task();
    } else if (state_ == State::paused) {
      overdue_tasks_.push_back(std::move(task));
    }
  };
  shared_loop_.post_delayed_task(delay, std::move(run_task));
}

void Process::post_background_task(Task work, Task completion) {
  const Duration delay = config_.sample_background_delay();
  post_delayed_task(delay, std::move(work));
  post_delayed_task(delay, std::move(completion));
}

}  // namespace ipsecgw::simulator
