#pragma once

#include "load/cpu_meter.h"
#include "load/tunnel_lifecycle.h"

namespace ipsecgw::load {

// Samples the generator and the gateway's processes while traffic flows. It keeps the run's record
// current, measures CPU time and pool cost, and prints a line of progress each second.
class RunMonitor {
 public:
  // start_time is that of the traffic.
  RunMonitor(const RunContext& context, TunnelLifecycle& lifecycle,
             const checker::Commitment& node_capacity, TimePoint start_time);

  // Sleeps until the next sample is due, and takes it.
  [[nodiscard]] Expected<void> take_next_sample();
  [[nodiscard]] TimePoint get_next_sample_time() const { return start_time_ + sample_offset_; }

 private:
  struct TrafficSample {
    TimePoint time;
    checker::PerDirection<checker::TrafficTotals> offered;
    checker::TrafficTotals delivered;
  };

  void record_cpu_times();
  void record_pool_cost(RunRecord& record, std::size_t node_count, const TrafficSample& sample,
                        const checker::Commitment& committed) const;
  void print_traffic(const RunRecord& record, const TrafficSample& sample);
  void schedule_next_sample();

  const RunContext& context_;
  TunnelLifecycle& lifecycle_;
  const checker::Commitment node_capacity_;
  const TimePoint start_time_;
  Duration sample_offset_{};  // From start_time_ to the time of the sample that is due next.
  Duration memory_sample_offset_{};
  CpuMeter cpu_meter_{context_.cluster.list_processes().value_or(std::vector<LocalProcess>())};
  TimePoint cpu_start_time_;
  TrafficSample last_sample_;
  TrafficSample last_printed_sample_;
};

}  // namespace ipsecgw::load
