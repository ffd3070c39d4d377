#include "load/run_monitor.h"

#include "load/progress.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

// A sample costs about 0.1 ms of CPU time per node, so a large pool is sampled less often.
constexpr Duration min_sample_interval = 100ms;
constexpr Duration sample_interval_per_node = 2500us;
constexpr Duration print_interval = 1s;
constexpr Duration memory_sample_interval = 5s;

std::uint64_t compute_rate(std::uint64_t count, Duration interval) {
  return std::llround(static_cast<double>(count) / to_seconds(interval));
}

// Returns the number of nodes that rate fills.
double compute_node_share(const checker::Commitment& rate, const checker::Commitment& capacity) {
  return std::max(checker::compute_ratio(rate.bits_per_second, capacity.bits_per_second),
                  checker::compute_ratio(rate.packets_per_second, capacity.packets_per_second));
}

}  // namespace

RunMonitor::RunMonitor(const RunContext& context, TunnelLifecycle& lifecycle,
                       const checker::Commitment& node_capacity, TimePoint start_time)
    : context_(context),
      lifecycle_(lifecycle),
      node_capacity_(node_capacity),
      start_time_(start_time) {}

Expected<void> RunMonitor::take_next_sample() {
  RETURN_IF_ERROR(sleep_until(context_.stop_token, start_time_ + sample_offset_));
  ASSIGN_OR_RETURN(const std::vector<LocalProcess> processes, context_.cluster.list_processes());
  cpu_meter_.sample_processes(processes);
  record_cpu_times();
  const auto node_count = std::ranges::count_if(processes, [this](const LocalProcess& process) {
    return process.role == ProcessRole::node && context_.cluster.is_running(process);
  });
  const checker::Commitment committed = lifecycle_.sum_commitments();
  const GeneratorResults results = context_.generator.collect_results();
  const TrafficSample sample{Clock::now(), results.findings.offered, results.findings.delivered};
  if (sample_offset_ == 0s) last_sample_ = last_printed_sample_ = sample;

  context_.record.access_value([&](RunRecord& record) {
    record.generator = results;
    if (sample_offset_ >= memory_sample_offset_) {
      sample_memory(processes, sample_offset_, record.memory);
      if (context_.cluster.is_local()) {
        sample_store_size(context_.cluster.get_local(), sample_offset_, record.store_sizes);
      }
      memory_sample_offset_ += memory_sample_interval;
    }
    if (sample_offset_ == 0s) return;
    record_pool_cost(record, node_count, sample, committed);
    if ((sample.time - start_time_) / print_interval >
        (last_printed_sample_.time - start_time_) / print_interval) {
      print_traffic(record, sample);
    }
  });
  last_sample_ = sample;
  schedule_next_sample();
  return {};
}

void RunMonitor::record_cpu_times() {
  const scenario::MeasurementWindow& window = context_.scenario.measurement;
  if (sample_offset_ != window.begin && sample_offset_ != window.end) return;
  CpuTimes cpu_times = cpu_meter_.take_cpu_times();
  if (sample_offset_ == window.begin) {
    cpu_start_time_ = Clock::now();
    return;
  }
  // Either sample may have been late.
  const double scale =
      to_seconds(window.end - window.begin) / to_seconds(Clock::now() - cpu_start_time_);
  for (auto& [role, cpu_time] : cpu_times)
    cpu_time = std::chrono::round<Duration>(cpu_time * scale);
  context_.record.access_value([&](RunRecord& record) {
    if (context_.cluster.is_local()) record.measured_cpu_times = cpu_times;
    record.measurement_duration = window.end - window.begin;
  });
}

void RunMonitor::record_pool_cost(RunRecord& record, std::size_t node_count,
                                  const TrafficSample& sample,
                                  const checker::Commitment& committed) const {
  const Duration interval = sample.time - last_sample_.time;
  double node_share = compute_node_share(committed, node_capacity_);
  for (const checker::Direction direction : checker::all_directions) {
    const checker::TrafficTotals& current = sample.offered[direction];
    const checker::TrafficTotals& previous = last_sample_.offered[direction];
    const checker::Commitment demand{
        compute_rate(8 * (current.byte_count - previous.byte_count), interval),
        compute_rate(current.packet_count - previous.packet_count, interval)};
    node_share = std::max(node_share, compute_node_share(demand, node_capacity_));
  }
  const double failure_reserve = context_.scenario.cluster.nodes_per_failure_domain;
  record.lower_bound_node_seconds +=
      (std::ceil(node_share) + failure_reserve) * to_seconds(interval);
  record.node_seconds += to_seconds(node_count * interval);
  record.final_node_count = node_count;
  record.min_node_count = std::min(record.min_node_count.value_or(node_count), node_count);
  record.max_node_count = std::max(record.max_node_count.value_or(node_count), node_count);
}

void RunMonitor::print_traffic(const RunRecord& record, const TrafficSample& sample) {
  const TrafficSample previous = std::exchange(last_printed_sample_, sample);
  const Duration interval = sample.time - previous.time;
  const auto count_offered = [](const TrafficSample& traffic) {
    return traffic.offered.inbound.packet_count + traffic.offered.outbound.packet_count;
  };
  const std::uint64_t offered_count = count_offered(sample) - count_offered(previous);
  const std::uint64_t packet_count =
      sample.delivered.packet_count - previous.delivered.packet_count;
  const std::uint64_t byte_count = sample.delivered.byte_count - previous.delivered.byte_count;
  print_timed_progress(sample.time - start_time_,
                       fmt::format("offered {:>10}, delivered {:>10} ({:>12}), {} moves, {} rekeys",
                                   format_packet_rate(compute_rate(offered_count, interval)),
                                   format_packet_rate(compute_rate(packet_count, interval)),
                                   format_bit_rate(compute_rate(8 * byte_count, interval)),
                                   record.move_count, record.generator.findings.rekey_count));
}

// Skips the samples that are overdue, except those at the bounds of the measurement window.
void RunMonitor::schedule_next_sample() {
  const scenario::MeasurementWindow& window = context_.scenario.measurement;
  const Duration sample_interval =
      std::clamp(context_.scenario.cluster.node_count * sample_interval_per_node,
                 min_sample_interval, print_interval);
  Duration next_offset = ((Clock::now() - start_time_) / sample_interval + 1) * sample_interval;
  for (const Duration bound : {window.begin, window.end}) {
    if (bound > sample_offset_) next_offset = std::min(next_offset, bound);
  }
  sample_offset_ = next_offset;
}

}  // namespace ipsecgw::load
