// The measurements of the API's response times and of the controllers' resources.
#include "load/action_executor.h"
#include "load/cpu_meter.h"
#include "load/progress.h"
#include "load/store_writes.h"

namespace ipsecgw::load {

Expected<Targets> ActionExecutor::execute_action(const scenario::ChangeConfiguration& /*action*/) {
  TimePoint start_time = Clock::now();
  const auto record_change = [&] {
    const Duration time = Clock::now() - std::exchange(start_time, Clock::now());
    context_.record.access_value([time](RunRecord& record) { record.changes.add_request(time); });
  };
  ASSIGN_OR_RETURN(const std::string name, context_.api.create_unconnected_tunnel());
  record_change();
  RETURN_IF_ERROR(context_.api.delete_unconnected_tunnel(name));
  record_change();
  return Targets{};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::MeasureLists& /*action*/) {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> nodes, context_.api.list_active_nodes());
  if (nodes.empty()) return make_error(ErrorCode::unavailable, "no node is active");
  std::pair<Duration, std::string> slowest_page;
  for (const std::string& path : context_.api.make_filtered_list_paths(nodes.front().name)) {
    RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now()));
    ASSIGN_OR_RETURN(const std::vector<Duration> times, context_.api.time_list_pages(path));
    slowest_page = std::max(slowest_page, {std::ranges::max(times), path});
    context_.record.access_value([&](RunRecord& record) {
      for (const Duration time : times) record.list_pages.add_request(time);
    });
  }
  print_timed_progress(Clock::now() - get_start_time(),
                       fmt::format("the slowest page took {:.0f} ms, of {}",
                                   to_milliseconds(slowest_page.first), slowest_page.second));
  return Targets{};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::MeasureStoreWrites& action) {
  const LocalCluster& cluster = context_.cluster.get_local();
  ASSIGN_OR_RETURN(const Revision revision, read_store_revision(cluster));
  RETURN_IF_ERROR(sleep_until(context_.stop_token, Clock::now() + action.duration));
  ASSIGN_OR_RETURN(const auto counts, count_written_records(cluster, revision));
  std::uint64_t total = 0;
  for (const auto& [table_name, count] : counts) {
    print_timed_progress(Clock::now() - get_start_time(),
                         fmt::format("{} records of {} were written", count, table_name));
    total += count;
  }
  context_.record.access_value([total](RunRecord& record) {
    record.written_record_count = record.written_record_count.value_or(0) + total;
  });
  return Targets{};
}

Expected<Targets> ActionExecutor::execute_action(const scenario::MeasureControllers& action) {
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> controllers,
                   list_responsive_processes(ProcessRole::controller));
  if (controllers.empty()) return make_error(ErrorCode::unavailable, "no controller is running");
  const TimePoint start_time = Clock::now();
  std::map<std::string, ThreadTimes> initial_times;
  for (const LocalProcess& controller : controllers) {
    initial_times[controller.name] = read_thread_times(controller.pid.value_or(0));
  }
  RETURN_IF_ERROR(sleep_until(context_.stop_token, start_time + action.duration));

  const double seconds = to_seconds(Clock::now() - start_time);
  MemoryHistory memory;
  sample_memory(controllers, 0s, memory);
  if (memory.size() < controllers.size()) {
    return make_error(ErrorCode::internal, "a controller has exited");
  }
  ControllerUsage usage{.controller_count = controllers.size(),
                        .max_byte_count = list_peak_memory(memory, ProcessRole::controller).back()};
  for (const LocalProcess& controller : controllers) {
    double core_count = 0;
    for (const auto& [thread_id, thread] : read_thread_times(controller.pid.value_or(0))) {
      const double utilization =
          to_seconds(thread.cpu_time - initial_times[controller.name][thread_id].cpu_time) /
          seconds;
      core_count += utilization;
      if (utilization < usage.max_thread_utilization) continue;
      usage.max_thread_utilization = utilization;
      usage.busiest_thread = controller.name + '/' + thread.name;
    }
    usage.max_core_count = std::max(usage.max_core_count, core_count);
  }
  print_timed_progress(
      Clock::now() - get_start_time(),
      fmt::format(
          "each of {} controllers uses at most {:.2f} cores and {} MiB, and {} is {:.0f}% busy",
          usage.controller_count, usage.max_core_count, usage.max_byte_count >> 20U,
          usage.busiest_thread, 100 * usage.max_thread_utilization));
  context_.record.access_value(
      [&](RunRecord& record) { record.controller_usages.push_back(usage); });
  return Targets{controllers};
}

}  // namespace ipsecgw::load
