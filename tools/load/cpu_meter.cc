#include "load/cpu_meter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <sstream>

#include "shared/common/field_reader.h"
#include "shared/common/file.h"

namespace ipsecgw::load {
namespace {

Duration convert_ticks(std::int64_t tick_count) {
  return tick_count * (Duration(1s) / sysconf(_SC_CLK_TCK));
}

Duration read_softirq_time() {
  constexpr int softirq_column = 7;  // proc(5).
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::int64_t tick_count = 0;
  for (int column = 1; column <= softirq_column; ++column) file >> tick_count;
  return convert_ticks(tick_count);
}

}  // namespace

ThreadTimes read_thread_times(pid_t pid) {
  constexpr int user_time_column =
      14;  // proc(5). The name is the second, and system time the next.
  ThreadTimes times;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", pid), error), end;
       entry != end; entry.increment(error)) {
    const std::string text = read_text_file(entry->path() / "stat").value_or("");
    const std::size_t name_end = text.rfind(')');
    if (name_end == std::string::npos) continue;
    std::istringstream columns(text.substr(name_end + 1));
    std::string skipped_column;
    for (int column = 3; column < user_time_column; ++column) columns >> skipped_column;
    std::int64_t user_ticks = 0;
    std::int64_t system_ticks = 0;
    columns >> user_ticks >> system_ticks;
    times[entry->path().filename()] = {text.substr(0, name_end).substr(text.find('(') + 1),
                                       convert_ticks(user_ticks + system_ticks)};
  }
  return times;
}

CpuMeter::CpuMeter(std::span<const LocalProcess> processes) {
  if (std::ranges::any_of(processes,
                          [](const auto& process) { return process.machine.has_value(); })) {
    last_softirq_time_ = read_softirq_time();
    return;
  }
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const Expected<pid_t> pid = IntegerParser<pid_t>()(entry.path().filename().native());
    if (pid && read_text_file(entry.path() / "comm").value_or("").starts_with("ksoftirqd/")) {
      ksoftirqd_pids_.push_back(*pid);
    }
  }
}

void CpuMeter::sample_processes(std::span<const LocalProcess> processes) {
  for (const LocalProcess& process : processes) {
    if (process.pid) sample_process(*process.pid, get_process_role_name(process.role));
  }
  for (const pid_t pid : ksoftirqd_pids_) sample_process(pid, "ksoftirqd");
  if (!last_softirq_time_) return;
  const Duration softirq_time = read_softirq_time();
  cpu_times_["softirq"] += softirq_time - *std::exchange(last_softirq_time_, softirq_time);
}

void CpuMeter::sample_process(pid_t pid, std::string_view role) {
  clockid_t clock = 0;
  timespec value{};
  const bool has_exited =
      clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &value) != 0;
  if (has_exited) return;
  const Duration sample = std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
  const Duration last_sample = std::exchange(last_samples_[pid], sample);
  const bool is_pid_reused = sample < last_sample;
  cpu_times_[std::string(role)] += is_pid_reused ? sample : sample - last_sample;
}

}  // namespace ipsecgw::load
