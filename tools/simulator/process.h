// Simulated operating-system processes, which share one thread and one virtual time.
#pragma once

#include <optional>

#include "shared/common/address.h"
#include "shared/common/event_loop.h"

namespace ipsecgw::simulator {

struct ProcessConfig {
  std::string name;
  std::string failure_domain;
  IpAddress address;  // On the internal network.
  // Returns how long one background task takes.
  std::function<Duration()> sample_background_delay;
};

// The event loop and the clocks of one role instance, across its restarts.
class Process : public EventLoop {
 public:
  // The process starts out crashed. It must outlive every run of shared_loop.
  Process(EventLoop& shared_loop, ProcessConfig config)
      : shared_loop_(shared_loop), config_(std::move(config)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  [[nodiscard]] const std::string& get_name() const { return config_.name; }
  [[nodiscard]] const std::string& get_failure_domain() const { return config_.failure_domain; }
  [[nodiscard]] const IpAddress& get_address() const { return config_.address; }
  [[nodiscard]] bool is_running() const { return state_ == State::running; }

  // Each of these four does nothing in a state to which it does not apply.
  void start_process();
  // Discards the program and its tasks. Messages that it has sent are still delivered.
  void crash_process();
  // Timers and messages then wait, in the order in which they become due.
  void pause_process();
  void resume_process();

  void shift_wall_clock(Duration offset) { wall_offset_ += offset; }
  // offset is not negative. Pending timers keep their remaining time.
  void advance_monotonic_clock(Duration offset) { monotonic_offset_ += offset; }

  [[nodiscard]] TimePoint get_time() const final {
    return shared_loop_.get_time() + monotonic_offset_;
  }
  [[nodiscard]] WallTime get_wall_time() const final {
    return shared_loop_.get_wall_time() + wall_offset_;
  }
  void post_task(Task task) final { post_delayed_task(0s, std::move(task)); }
  void post_delayed_task(Duration delay, Task task) final;
  void post_background_task(Task work, Task completion) final;

 private:
  enum class State { crashed, running, paused };

  virtual void create_program() = 0;
  virtual void destroy_program() = 0;

  EventLoop& shared_loop_;
  ProcessConfig config_;
  State state_ = State::crashed;
  std::uint64_t start_count_ = 0;
  std::vector<Task> overdue_tasks_;
  Duration wall_offset_{};
  Duration monotonic_offset_{};
};

// A process that runs a new Program after each start.
template <typename Program>
class ProgramProcess final : public Process {
 public:
  using Factory = std::function<std::unique_ptr<Program>(Process&)>;

  ProgramProcess(EventLoop& shared_loop, ProcessConfig config, Factory factory)
      : Process(shared_loop, std::move(config)), factory_(std::move(factory)) {}

  // Returns null while the process is crashed.
  [[nodiscard]] Program* get_program() const { return program_.get(); }

 private:
  void create_program() override { program_ = factory_(*this); }
  void destroy_program() override { program_.reset(); }

  Factory factory_;
  std::unique_ptr<Program> program_;
};

}  // namespace ipsecgw::simulator
