#pragma once

#include "control_plane/store/table.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Runs long work as many short tasks. The event loop also sends heartbeats and runs failovers, so a
// task over 60,000 tunnels would make the controller look dead.
class IncrementalJob {
 public:
  // Each call does one unit of work and returns true, or returns false if none is left.
  using Phase = std::function<bool()>;

  explicit IncrementalJob(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Runs phases in order, and then on_completion, which may destroy this object. Nothing runs
  // before this call returns.
  void start_phases(std::vector<Phase> phases, Task on_completion);

  void cancel() { timer_.cancel(); }
  [[nodiscard]] bool is_running() const { return timer_.is_pending(); }

 private:
  void schedule_task();
  void run_task(Duration wait_time);

  std::vector<Phase> phases_;
  Task on_completion_;
  EventLoop& loop_;
  Timer timer_;
};

// Returns a phase that visits records in the order of their keys. table may change meanwhile.
template <typename Key, typename Record, typename Visitor>
IncrementalJob::Phase make_table_scan(const Table<Key, Record>& table, Visitor visit_record) {
  return [&entries = table.get_entries(), visit_record, last_key = std::optional<Key>()]() mutable {
    const auto entry = last_key ? entries.upper_bound(*last_key) : entries.begin();
    if (entry == entries.end()) return false;
    last_key = entry->first;
    visit_record(entry->second.record);
    return true;
  };
}

}  // namespace ipsecgw
