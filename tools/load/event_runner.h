#pragma once

#include <future>

#include "load/action_executor.h"

namespace ipsecgw::load {

// Runs each event of a scenario on its own thread, so that a slow one delays no other. An event
// that fails adds its error to the run's record. The destructor waits for every event.
class EventRunner {
 public:
  // start_time is that of the traffic.
  EventRunner(const RunContext& context, TunnelLifecycle& lifecycle,
              Synchronized<ProcessChanges>& changes, TimePoint start_time, std::uint64_t seed);
  ~EventRunner();

  [[nodiscard]] bool is_finished() const;

 private:
  // The targets of an event's last repetition.
  using Completion = std::shared_future<Expected<Targets>>;

  Expected<Targets> run_event(std::size_t index, const Completion& previous_completion,
                              std::uint64_t seed);
  // Returns the time at which the event is to start.
  Expected<TimePoint> wait_for_trigger(const scenario::Trigger& trigger);

  const RunContext& context_;
  TunnelLifecycle& lifecycle_;
  Synchronized<ProcessChanges>& changes_;
  const TimePoint start_time_;
  const TimePoint end_time_;
  std::vector<std::atomic<bool>> finished_flags_;  // By event index.
  std::vector<Completion> completions_;
};

}  // namespace ipsecgw::load
