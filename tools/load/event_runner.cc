#include "load/event_runner.h"

#include <fmt/format.h>

#include "load/figures.h"
#include "load/progress.h"
#include "shared/common/text.h"

namespace ipsecgw::load {
namespace {

// A repeating event prints at most one line in this time.
constexpr Duration min_print_interval = 1s;
constexpr Duration background_print_interval = 1min;  // For one that has `until`.

std::string describe_targets(const Targets& targets) {
  const TunnelIds& ids = targets.tunnel_ids;
  if (ids.empty() && targets.processes.empty()) return "done";
  std::string tunnels = ids.size() == 1 ? fmt::format("tunnel-{}", ids.front())
                                        : fmt::format("{} tunnels", ids.size());
  if (targets.processes.empty()) return tunnels;
  return fmt::format("{}{}", fmt::join(targets.get_process_names(), ", "),
                     ids.empty() ? "" : " with " + tunnels);
}

}  // namespace

EventRunner::EventRunner(const RunContext& context, TunnelLifecycle& lifecycle,
                         Synchronized<ProcessChanges>& changes, TimePoint start_time,
                         std::uint64_t seed)
    : context_(context),
      lifecycle_(lifecycle),
      changes_(changes),
      start_time_(start_time),
      end_time_(start_time + context.scenario.duration),
      finished_flags_(context.scenario.events.size()) {
  const auto run_and_record = [this](std::size_t index, const Completion& previous_completion,
                                     std::uint64_t event_seed) {
    const scenario::Event& event = context_.scenario.events[index];
    Expected<Targets> result = run_event(index, previous_completion, event_seed);
    if (!result && !context_.stop_token.stop_requested()) {
      const std::string error = fmt::format("events[{}] {} failed: {}", index,
                                            quote_text(event.name), result.error().to_string());
      print_timed_progress(Clock::now() - start_time_, error);
      context_.record.access_value([&](RunRecord& record) { record.errors.push_back(error); });
    }
    finished_flags_[index] = true;
    return result;
  };
  peer::RandomEngine engine(seed);
  for (const scenario::Event& event : context.scenario.events) {
    const std::optional<std::size_t>& previous_index = event.trigger.previous_event_index;
    completions_.emplace_back(
        std::async(std::launch::async, run_and_record, completions_.size(),
                   previous_index ? completions_.at(*previous_index) : Completion(), engine()));
  }
}

EventRunner::~EventRunner() {
  for (const Completion& completion : completions_) completion.wait();
}

bool EventRunner::is_finished() const {
  return std::ranges::all_of(completions_, [](const Completion& completion) {
    return completion.wait_for(0s) == std::future_status::ready;
  });
}

Expected<Targets> EventRunner::run_event(std::size_t index, const Completion& previous_completion,
                                         std::uint64_t seed) {
  const scenario::Event& event = context_.scenario.events[index];
  Expected<Targets> targets = previous_completion.valid() ? previous_completion.get() : Targets();
  if (!targets) return make_error(ErrorCode::failed_precondition, "its triggering event failed");
  if (event.is_skipped) return targets;
  ASSIGN_OR_RETURN(TimePoint time, wait_for_trigger(event.trigger));

  ActionExecutor executor(context_, lifecycle_, changes_, {context_, changes_, seed, *targets},
                          index);
  TimePoint next_print_time = time;
  std::uint32_t repeat_count = 0;
  const auto is_repeated = [&] {
    if (event.ending_event_index) return !finished_flags_[*event.ending_event_index];
    return event.repeat_count ? ++repeat_count < *event.repeat_count : time < end_time_;
  };
  do {
    RETURN_IF_ERROR(sleep_until(context_.stop_token, time));
    targets = std::visit([&](const auto& action) { return executor.execute_action(action); },
                         event.action);
    if (!targets) break;
    if (time >= next_print_time) {
      const EventRecord entry{event.name, describe_targets(*targets), {time, Clock::now()}};
      print_timed_progress(entry.period.end - start_time_, entry.name + ": " + entry.targets);
      context_.record.access_value([&](RunRecord& record) { record.events.push_back(entry); });
      next_print_time =
          time + (event.ending_event_index ? background_print_interval : min_print_interval);
    }
    time = std::max(time + event.repeat_interval, Clock::now());
  } while (is_repeated());
  return targets;
}

Expected<TimePoint> EventRunner::wait_for_trigger(const scenario::Trigger& trigger) {
  if (!trigger.previous_event_index && trigger.minimums.empty()) return start_time_ + trigger.delay;
  std::vector<std::string> unmet_bounds;
  const auto are_minimums_reached = [&] {
    unmet_bounds = find_unmet_bounds(context_.record.access_value(compute_figures),
                                     trigger.minimums, {}, checker::TimeLimits::enforced);
    return unmet_bounds.empty();
  };
  ASSIGN_OR_RETURN(const bool is_triggered,
                   wait_until(context_.stop_token, end_time_, are_minimums_reached));
  if (is_triggered) return Clock::now() + trigger.delay;
  return make_error(ErrorCode::failed_precondition, "it was never triggered: {}",
                    unmet_bounds.front());
}

}  // namespace ipsecgw::load
