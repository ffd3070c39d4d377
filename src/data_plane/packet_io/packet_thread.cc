#include "data_plane/packet_io/packet_thread.h"

#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <mutex>
#include <thread>
#include <vector>

#include "data_plane/packet_io/cpu_throttle.h"
#include "data_plane/packet_io/direct/aggregate.h"
#include "data_plane/packet_io/poll_schedule.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/text.h"
#include "shared/common/units.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {
namespace {

// Covers the wake-ups that one request and its response cause on a thread.
constexpr std::int64_t wake_up_burst_size = 8;
// The kernel's default of 50 microseconds would be a large part of each sleep.
constexpr Duration timer_slack = 5us;
// Once the result of ppoll() is older than this, recently active inputs are read regardless of it.
constexpr Duration max_readiness_age = 30us;
constexpr Duration active_input_timeout = 2ms;
// Under load, the thread keeps to its timer until this many iterations in a row have read nothing.
// A wake-up by a sender costs twice as much as one by a timer.
constexpr std::int64_t max_empty_iteration_count = 2;
// An input under a flood is never drained.
constexpr Duration max_discard_duration = 250ms;

class PollingThread final : public PacketThread {
 public:
  PollingThread(FileDescriptor task_event, Duration batch_interval, double cpu_limit)
      : task_event_(std::move(task_event)),
        batch_interval_(batch_interval),
        wake_up_limiter_(batch_interval, wake_up_burst_size),
        descriptors_{{.fd = task_event_.get_value(), .events = POLLIN}} {
    if (cpu_limit < 1) throttle_.emplace(cpu_limit);
  }
  ~PollingThread() override { stop(); }

  void add_input(DatagramInput& input, BatchHandler handler) override {
    inputs_.push_back({&input, std::move(handler)});
    descriptors_.push_back({.fd = input.get_descriptor(), .events = POLLIN});
    summary_.reset();
  }

  void remove_inputs_after(const DatagramInput& input) override {
    while (!inputs_.empty() && inputs_.back().source != &input) {
      inputs_.pop_back();
      descriptors_.pop_back();
    }
    summary_.reset();
  }

  void set_poller(Poller poller) override { poller_ = std::move(poller); }

  void start(std::string name, IterationHandler handler) override {
    thread_ = std::thread([this, name = std::move(name), handler = std::move(handler)] {
      prctl(PR_SET_NAME, name.c_str());
      prctl(PR_SET_TIMERSLACK, timer_slack.count());
      run_iterations(handler);
    });
  }

  void post_task(Task task) override {
    std::unique_lock lock(mutex_);
    const bool is_signaled = !posted_tasks_.empty();
    posted_tasks_.push_back(std::move(task));
    lock.unlock();
    if (!is_signaled) eventfd_write(task_event_.get_value(), 1);
  }

  Expected<void> pin_to_core(int core_index, std::string_view field_name) override {
    cpu_set_t cores{};
    CPU_SET(core_index, &cores);
    if (pthread_setaffinity_np(thread_.native_handle(), sizeof(cores), &cores) == 0) return {};
    return make_field_error(ErrorCode::invalid_argument, field_name,
                            "core {} is not available to this process", core_index);
  }

  void defer_next_iteration(Duration delay) override {
    deferred_wake_up_time_ = iteration_start_time_ + delay;
  }

  void discard_input_after_stall(Duration stall_timeout, DropCounters& drops) override {
    stall_timeout_ = stall_timeout;
    stall_drops_ = &drops;
    progress_time_ = Clock::now();
  }

  void stop() override {
    if (!thread_.joinable()) return;
    post_task([this] { is_stopping_ = true; });
    thread_.join();
  }

 private:
  struct Input {
    DatagramInput* source;
    BatchHandler handler;
    TimePoint receive_time;      // Of its last datagrams.
    TimePoint discard_deadline;  // Reset once it is drained.
  };

  void run_iterations(const IterationHandler& handler) {
    TimePoint deadline;
    InputState input_state = InputState::empty;
    std::int64_t empty_iteration_count = 0;
    while (!is_stopping_) {
      // No descriptor is watched during this sleep, so senders do not pay for a wake-up either.
      if (input_state != InputState::backlogged)
        std::this_thread::sleep_until(plan_sleep(deadline));
      wait_for_events(deadline);
      const TimePoint start_time = Clock::now();
      wake_up_limiter_.take_tokens(start_time);
      if (descriptors_.front().revents != 0) run_tasks();
      input_state = read_inputs(start_time);
      if (poller_) input_state = std::max(input_state, call_poller());
      iteration_start_time_ = start_time;
      deadline = handler(Clock::now());
      empty_iteration_count = input_state == InputState::empty ? empty_iteration_count + 1 : 0;
      if (poller_) {
        deadline = std::min(deadline,
                            start_time + poll_schedule_.advance_schedule(input_state, start_time));
      } else if (empty_iteration_count < max_empty_iteration_count &&
                 wake_up_limiter_.get_available_time() > start_time) {
        deadline = start_time;
      }
      if (throttle_) {
        std::this_thread::sleep_until(
            throttle_->charge_cpu_time(read_thread_cpu_time(), Clock::now()));
      }
    }
  }

  // Returns the end of the sleep in which no descriptor is watched. A poller's deadline follows it
  // closely, and is not worth a second sleep.
  [[nodiscard]] TimePoint plan_sleep(TimePoint deadline) const {
    const TimePoint end_time =
        std::max(wake_up_limiter_.get_available_time(), deferred_wake_up_time_);
    const bool is_deadline_near =
        poller_ && deadline < end_time + batch_interval_ && end_time > Clock::now();
    return is_deadline_near ? std::max(end_time, deadline) : end_time;
  }

  InputState call_poller() {
    const TimePoint current_time = Clock::now();
    detect_stall(current_time);
    const InputState state = poller_(current_time, current_time < poller_discard_deadline_);
    if (state != InputState::backlogged) poller_discard_deadline_ = {};
    return state;
  }

  void wait_for_events(TimePoint deadline) {
    // A longer sleep could count as a stall.
    const Duration max_timeout = std::min<Duration>(stall_timeout_ / 2, 1h);
    const Duration timeout = std::clamp<Duration>(deadline - Clock::now(), 0s, max_timeout);
    const timespec kernel_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    for (const Input& input : inputs_) input.source->release_batch();
    if (timeout > 0s) set_waiting(true);
    // An interruption by a signal only causes an early iteration.
    poll_descriptors(kernel_timeout);
    if (timeout > 0s) set_waiting(false);
  }

  // Beside a poller, the inputs are nearly always empty, and one epoll descriptor shows that for
  // all. Other threads have none, because each sender would pay for its callback.
  void poll_descriptors(timespec timeout) {
    if (poller_ && !summary_) open_summary();
    if (summary_) {
      pollfd summary{.fd = summary_->get_value(), .events = POLLIN};
      if (ppoll(&summary, 1, &timeout, nullptr) <= 0) {
        for (pollfd& descriptor : descriptors_) descriptor.revents = 0;
        return;
      }
      timeout = {};
    }
    ppoll(descriptors_.data(), descriptors_.size(), &timeout, nullptr);
  }

  // summary_ stays empty if the kernel refuses it.
  void open_summary() {
    FileDescriptor summary(epoll_create1(EPOLL_CLOEXEC));
    for (const pollfd& descriptor : descriptors_) {
      epoll_event event{.events = EPOLLIN};
      if (epoll_ctl(summary.get_value(), EPOLL_CTL_ADD, descriptor.fd, &event) != 0) return;
    }
    summary_.emplace(std::move(summary));
  }

  void set_waiting(bool is_waiting) {
    for (const Input& input : inputs_) input.source->set_waiting(is_waiting);
  }

  void run_tasks() {
    eventfd_t signal_count = 0;
    eventfd_read(task_event_.get_value(), &signal_count);
    std::unique_lock lock(mutex_);
    const std::vector<Task> tasks = std::exchange(posted_tasks_, {});
    lock.unlock();
    for (const Task& task : tasks) task();
  }

  void detect_stall(TimePoint current_time) {
    if (current_time - std::exchange(progress_time_, current_time) < stall_timeout_) return;
    for (Input& input : inputs_) input.discard_deadline = current_time + max_discard_duration;
    poller_discard_deadline_ = current_time + max_discard_duration;
  }

  InputState read_inputs(TimePoint start_time) {
    InputState state = InputState::empty;
    TimePoint current_time = start_time;
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      detect_stall(current_time);
      Input& input = inputs_[index];
      const bool is_stale = current_time < input.discard_deadline;
      const bool is_probably_readable = current_time - start_time > max_readiness_age &&
                                        current_time - input.receive_time < active_input_timeout;
      if (descriptors_[index + 1].revents == 0 && !is_probably_readable && !is_stale) continue;
      const ReceivedBatch batch = input.source->receive_batch();
      if (batch.is_full) state = InputState::backlogged;
      if (is_stale) [[unlikely]] {
        stall_drops_->count_drop(DropReason::thread_stalled, count_packets(batch.datagrams));
        if (!batch.is_full) input.discard_deadline = {};
        continue;
      }
      if (batch.datagrams.empty()) continue;
      state = std::max(state, InputState::drained);
      current_time = std::max(current_time, batch.read_time);
      input.receive_time = current_time;
      input.handler(batch.datagrams, current_time);
      current_time = Clock::now();
    }
    return state;
  }

  const FileDescriptor task_event_;
  std::mutex mutex_;
  std::vector<Task> posted_tasks_;  // Guarded by mutex_.
  std::thread thread_;

  // Used only by thread_ once it runs.
  const Duration batch_interval_;
  RateLimiter wake_up_limiter_;
  Poller poller_;
  PollSchedule poll_schedule_{batch_interval_};
  TimePoint poller_discard_deadline_;
  TimePoint iteration_start_time_;
  TimePoint deferred_wake_up_time_;
  Duration stall_timeout_ = Duration::max();
  DropCounters* stall_drops_ = nullptr;
  TimePoint progress_time_;
  std::optional<CpuThrottle> throttle_;
  std::vector<Input> inputs_;
  std::vector<pollfd> descriptors_;        // task_event_, then one per element of inputs_.
  std::optional<FileDescriptor> summary_;  // Readable while any of descriptors_ is.
  bool is_stopping_ = false;
};

}  // namespace

Expected<std::unique_ptr<PacketThread>> PacketThread::create(Duration batch_interval,
                                                             double cpu_limit) {
  FileDescriptor task_event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!task_event.is_open()) return make_system_error("create an eventfd");
  return std::make_unique<PollingThread>(std::move(task_event), batch_interval, cpu_limit);
}

}  // namespace ipsecgw
