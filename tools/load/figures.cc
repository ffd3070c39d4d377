#include "load/figures.h"

#include <numeric>

namespace ipsecgw::load {
namespace {

constexpr std::uint64_t kibibyte = 1024;
constexpr double min_sent_share = 0.99;
constexpr double max_efficient_loss_ratio = 0.0001;
constexpr double max_efficient_p99_delay_us = 2000;

using Value = std::optional<double>;

Value to_value(const std::optional<std::uint64_t>& count) {
  return count ? Value(static_cast<double>(*count)) : std::nullopt;
}

Value to_millisecond_value(const std::optional<Duration>& duration) {
  return duration ? Value(to_milliseconds(*duration)) : std::nullopt;
}

Value compute_quotient(std::uint64_t numerator, double denominator) {
  return denominator > 0 ? Value(static_cast<double>(numerator) / denominator) : std::nullopt;
}

Value compute_handshake_rate(const HandshakeTotals& totals) {
  return compute_quotient(totals.count, to_seconds(totals.time));
}

Value get_delay_us(const checker::Findings& findings, double quantile) {
  const auto delay = findings.measured_delays.get_quantile(quantile);
  return delay ? Value(delay->count()) : std::nullopt;
}

Value compute_loss_ratio(const checker::Findings& findings) {
  const std::uint64_t offered_count = findings.measured_offered.packet_count;
  return compute_quotient(offered_count - findings.measured_delivered.packet_count,
                          static_cast<double>(offered_count));
}

Value compute_sent_share(const peer::GeneratorStatistics& statistics) {
  return compute_quotient(statistics.planned_packet_count - statistics.skipped_packet_count,
                          static_cast<double>(statistics.planned_packet_count));
}

Value compute_raw_efficiency(const RunRecord& record) {
  Duration total_cpu_time{};
  for (const auto& [role, cpu_time] : record.measured_cpu_times) total_cpu_time += cpu_time;
  return compute_quotient(record.generator.findings.measured_delivered.packet_count,
                          to_seconds(total_cpu_time));
}

Value find_max_recovery_ms(const RunRecord& record, std::optional<Duration> FaultRecord::*time) {
  std::optional<Duration> max_time;
  for (const FaultRecord& fault : record.faults) max_time = std::max(max_time, fault.*time);
  return to_millisecond_value(max_time);
}

// Counts the evictions of processes that no fault involved.
Value count_false_evictions(const RunRecord& record) {
  if (!record.initial_controller_counts || !record.final_controller_counts) return std::nullopt;
  auto initial_counts = record.initial_controller_counts->eviction_counts;
  auto counts = record.final_controller_counts->eviction_counts;
  for (const FaultRecord& fault : record.faults) {
    for (const std::string& name : fault.process_names) counts.erase(name);
    for (const std::string& name : fault.peer_names) counts.erase(name);
  }
  std::uint64_t total = 0;
  for (const auto& [name, count] : counts) total += count - std::min(count, initial_counts[name]);
  return to_value(total);
}

Value count_overlapping_rekeys(const RunRecord& record) {
  if (!record.initial_controller_counts || !record.final_controller_counts) return std::nullopt;
  const std::uint64_t count = record.final_controller_counts->overlapping_rekey_count;
  return to_value(count -
                  std::min(count, record.initial_controller_counts->overlapping_rekey_count));
}

Value divide_peak_memory(const MemoryHistory& history, ProcessRole role, std::uint64_t divisor) {
  const std::vector<std::uint64_t> peaks = list_peak_memory(history, role);
  return peaks.empty() ? std::nullopt
                       : compute_quotient(peaks.back(), static_cast<double>(divisor));
}

// Considers the first sample_count samples of each node.
Value compute_node_memory_growth(const RunRecord& record, std::size_t sample_count) {
  const auto sum_peaks = [sample_count](MemoryHistory history) {
    for (auto& entry : history) entry.second.resize(std::min(entry.second.size(), sample_count));
    const std::vector<std::uint64_t> peaks = list_peak_memory(history, ProcessRole::node);
    return std::reduce(peaks.begin(), peaks.end());
  };
  const std::uint64_t total = sum_peaks(record.memory);
  const std::uint64_t idle_total = sum_peaks(record.idle_memory);
  if (total <= idle_total) return std::nullopt;
  return compute_quotient(total - idle_total, static_cast<double>(kibibyte * record.tunnel_count));
}

std::vector<Figure> compute_promise_figures(const RunRecord& record) {
  const checker::Findings& findings = record.generator.findings;
  return {
      {"tenant_count", to_value(record.tenant_count)},
      {"tunnel_count", to_value(record.tunnel_count)},
      {"max_node_count", to_value(record.max_node_count)},
      {"final_node_count", to_value(record.final_node_count)},
      {"min_node_count", to_value(record.min_node_count)},
      {"setups_per_second", compute_handshake_rate(record.setups)},

      {"sequence_reuse_count", to_value(findings.sequence_reuses.count)},
      {"duplicate_delivery_count", to_value(findings.duplicate_deliveries.count)},
      {"misdelivery_count", to_value(findings.misdeliveries.count)},
      {"replayed_packet_count", to_value(findings.replayed_packet_count)},

      {"fault_count", to_value(record.faults.size())},
      {"overlapping_fault_count",
       to_value(std::ranges::count_if(record.faults, &FaultRecord::is_overlapping))},
      {"failed_leader_count", to_value(record.failed_leader_count)},
      {"failed_over_tunnel_count", to_value(record.failed_over_tunnel_count)},
      {"failed_node_packets_per_second", to_value(record.failed_node_packets_per_second)},
      {"max_outage_ms", to_millisecond_value(findings.max_outage.value)},
      {"max_redundancy_ms", find_max_recovery_ms(record, &FaultRecord::redundancy_time)},
      {"max_takeover_ms", find_max_recovery_ms(record, &FaultRecord::takeover_time)},
      {"false_eviction_count", count_false_evictions(record)},
      {"renegotiation_count", to_value(findings.renegotiations.count)},
      {"exempt_renegotiation_count", to_value(findings.exempt_renegotiation_count)},
      {"exempt_lost_packet_count", to_value(findings.exempt_loss_count)},
      {"non_fault_lost_packet_count",
       to_value(findings.move_losses.count + findings.other_losses.count)},
      {"collateral_lost_packet_count", to_value(findings.collateral_losses.count)},
      {"unreachable_tunnel_count", to_value(findings.unreachable_tunnels.count)},

      {"move_count", to_value(record.move_count)},
      {"rekey_count", to_value(findings.rekey_count)},
      {"move_lost_packet_count",
       record.move_count > 0 ? to_value(findings.move_losses.count) : std::nullopt},
      {"max_move_loss_ratio", findings.max_move_loss_ratio.value},
      {"min_move_throughput_ratio", findings.min_move_throughput_ratio.value},
      {"p99_move_pause_ms", to_millisecond_value(findings.move_pauses.get_quantile(0.99))},
      {"overlapping_rekey_count", count_overlapping_rekeys(record)},
      {"max_drain_ms", to_millisecond_value(record.max_drain_time)},

      {"refused_tunnel_count", to_value(record.refused_tunnel_count)},
      {"min_committed_delivery_ratio", findings.min_committed_delivery_ratio.value},
      {"min_tenant_delivery_ratio", findings.compute_min_tenant_delivery_ratio()},
      {"committed_capacity_ratio", record.committed_capacity_ratio},
      {"min_node_packets_per_second", record.min_node_packets_per_second},
      {"forged_packet_count", to_value(record.generator.statistics.forged_packet_count)},
      {"node_seconds", record.node_seconds},
      {"lower_bound_node_seconds", record.lower_bound_node_seconds},
      {"node_seconds_ratio",
       record.lower_bound_node_seconds > 0
           ? std::optional(record.node_seconds / record.lower_bound_node_seconds)
           : std::nullopt},
  };
}

std::vector<Figure> compute_resource_figures(const RunRecord& record) {
  const checker::Findings& findings = record.generator.findings;
  const double measured_seconds = to_seconds(record.measurement_duration);
  const Value raw_efficiency = compute_raw_efficiency(record);
  return {
      {"packets_per_cpu_second",
       find_unmet_efficiency_conditions(record).empty() ? raw_efficiency : std::nullopt},
      {"raw_packets_per_cpu_second", raw_efficiency},
      {"delivered_packet_count", to_value(findings.delivered.packet_count)},
      {"delivered_packets_per_second",
       compute_quotient(findings.measured_delivered.packet_count, measured_seconds)},
      {"delivered_gbps",
       compute_quotient(8 * findings.measured_delivered.byte_count, 1e9 * measured_seconds)},
      {"loss_ratio", compute_loss_ratio(findings)},
      {"p50_delay_us", get_delay_us(findings, 0.5)},
      {"p99_delay_us", get_delay_us(findings, 0.99)},
      {"p999_delay_us", get_delay_us(findings, 0.999)},
      {"max_delay_us", get_delay_us(findings, 1)},
      {"idle_node_mib",
       divide_peak_memory(record.idle_memory, ProcessRole::node, kibibyte * kibibyte)},
      {"node_kib_per_tunnel", compute_node_memory_growth(record, 1)},
      {"peak_node_kib_per_tunnel", compute_node_memory_growth(record, SIZE_MAX)},
      {"controller_kib_per_tunnel",
       divide_peak_memory(record.memory, ProcessRole::controller, kibibyte * record.tunnel_count)},
      {"store_mib",
       record.store_sizes.empty()
           ? std::nullopt
           : compute_quotient(record.store_sizes.back().byte_count, kibibyte * kibibyte)},
      {"store_growth_ratio", compute_growth(record.store_sizes)},
      {"max_memory_growth_ratio", compute_max_memory_growth(record.memory)},

      {"generator_thread_count", to_value(record.generator.thread_count)},
      {"generator_sent_ratio", compute_sent_share(record.generator.statistics)},
      {"generator_dropped_packet_count", to_value(record.generator.dropped_packet_count)},
      {"baseline_delay_ms",
       to_millisecond_value(findings.baseline ? findings.baseline->delay : std::nullopt)},
      {"machine_stall_ms", to_millisecond_value(record.generator.machine_stall_time)},
      {"generator_max_lag_ms", to_millisecond_value(record.generator.statistics.max_lag)},
  };
}

bool is_duration(std::string_view name) {
  return name.ends_with("_seconds") || name.ends_with("_ms") || name.ends_with("_us");
}

bool is_rate(std::string_view name) { return name.ends_with("_second") || name.ends_with("_gbps"); }

std::vector<Figure> compute_flood_figures(const RunRecord& record) {
  const FloodTotals& floods = record.floods;
  return {
      {"flood_packets_per_second", compute_quotient(floods.sent_count, floods.seconds)},
      {"flood_read_ratio", compute_quotient(floods.sent_count, floods.readable_count)},
      {"flood_commitment_ratio",
       compute_quotient(record.generator.statistics.delivered_flood_count, floods.committed_count)},
  };
}

std::vector<Figure> compute_outage_figures(const RunRecord& record) {
  const std::optional<UsageComparison>& usage = record.usage;
  return {
      {"refused_change_count", to_value(record.refused_tenant_names.size())},
      {"max_refusal_ms", to_millisecond_value(record.max_refusal_time)},
      {"max_convergence_ms", to_millisecond_value(record.max_convergence_time)},
      {"usage_ratio",
       usage ? compute_quotient(usage->reported_count, static_cast<double>(usage->delivered_count))
             : std::nullopt},
      {"missing_usage_packet_count", usage ? to_value(usage->missing_count) : std::nullopt},
      {"excess_usage_packet_count", usage ? to_value(usage->excess_count) : std::nullopt},
  };
}

std::vector<Figure> compute_control_plane_figures(const RunRecord& record) {
  const auto get_restart_ms = [&](ProcessRole role) {
    const auto entry = record.max_restart_times.find(role);
    return entry == record.max_restart_times.end() ? Value() : to_milliseconds(entry->second);
  };
  return {
      {"sign_in_count", to_value(record.sign_ins.count)},
      {"sign_ins_per_second", compute_handshake_rate(record.sign_ins)},
      {"p99_sign_in_ms", to_millisecond_value(record.sign_in_delays.get_quantile(0.99))},
      {"reconnection_count", to_value(record.reconnections.count)},
      {"reconnections_per_second", compute_handshake_rate(record.reconnections)},
      {"change_count", to_value(record.changes.count)},
      {"max_change_ms", to_millisecond_value(record.changes.max_time)},
      {"list_page_count", to_value(record.list_pages.count)},
      {"max_list_page_ms", to_millisecond_value(record.list_pages.max_time)},
      {"max_controller_restart_ms", get_restart_ms(ProcessRole::controller)},
      {"max_frontend_restart_ms", get_restart_ms(ProcessRole::frontend)},
      {"max_crash_recovery_ms", to_millisecond_value(record.max_crash_recovery_time)},
      {"written_record_count", to_value(record.written_record_count)},
  };
}

std::vector<Figure> compute_bgp_figures(const RunRecord& record) {
  const peer::GeneratorStatistics& statistics = record.generator.statistics;
  return {
      {"bgp_session_count", to_value(record.bgp_session_count)},
      {"bgp_prefix_count", to_value(record.bgp_prefix_count)},
      {"bgp_reset_count", to_value(statistics.bgp_reset_count)},
      {"route_change_count", to_value(statistics.route_change_count)},
      {"p99_route_change_ms",
       to_millisecond_value(statistics.route_change_delays.get_quantile(0.99))},
  };
}

// The ratios compare the first measurement with the one that had the fewest controllers.
std::vector<Figure> compute_controller_figures(const RunRecord& record) {
  const std::vector<ControllerUsage>& usages = record.controller_usages;
  const ControllerUsage first = usages.empty() ? ControllerUsage() : usages.front();
  const ControllerUsage fewest =
      usages.empty() ? first : std::ranges::min(usages, {}, &ControllerUsage::controller_count);
  const bool is_measured = !usages.empty();
  const bool is_compared = fewest.controller_count < first.controller_count &&
                           fewest.max_core_count > 0 && fewest.max_byte_count > 0;
  return {
      {"max_controller_thread_utilization", is_measured ? first.max_thread_utilization : Value()},
      {"controller_cores", is_measured ? first.max_core_count : Value()},
      {"controller_mib",
       is_measured ? compute_quotient(first.max_byte_count, kibibyte * kibibyte) : Value()},
      {"controller_cpu_ratio",
       is_compared ? first.max_core_count / fewest.max_core_count : Value()},
      {"controller_memory_ratio",
       is_compared ? checker::compute_ratio(first.max_byte_count, fewest.max_byte_count) : Value()},
  };
}

}  // namespace

std::vector<Figure> compute_figures(const RunRecord& record) {
  std::vector<Figure> figures = compute_promise_figures(record);
  std::ranges::copy(compute_resource_figures(record), std::back_inserter(figures));
  std::ranges::copy(compute_flood_figures(record), std::back_inserter(figures));
  std::ranges::copy(compute_outage_figures(record), std::back_inserter(figures));
  std::ranges::copy(compute_control_plane_figures(record), std::back_inserter(figures));
  std::ranges::copy(compute_bgp_figures(record), std::back_inserter(figures));
  std::ranges::copy(compute_controller_figures(record), std::back_inserter(figures));
  return figures;
}

std::vector<std::string_view> get_figure_names() {
  std::vector<std::string_view> names;
  for (const Figure& figure : compute_figures({})) names.push_back(figure.name);
  return names;
}

std::vector<std::string> find_unmet_efficiency_conditions(const RunRecord& record) {
  const checker::Findings& findings = record.generator.findings;
  std::vector<std::string> reasons;
  if (!find_invalidity_reasons(record, checker::TimeLimits::enforced).empty()) {
    reasons.emplace_back("the run is invalid");
  }
  for (const checker::PromiseResult& promise : checker::evaluate_promises(findings)) {
    if (promise.verdict == checker::Verdict::violated)
      reasons.push_back(promise.id + " is violated");
  }
  if (const Value loss = compute_loss_ratio(findings); loss > max_efficient_loss_ratio) {
    reasons.push_back(fmt::format("loss_ratio {:.2g} exceeds {}", *loss, max_efficient_loss_ratio));
  }
  if (findings.starved_tunnel_count > 0) {
    reasons.push_back(fmt::format("{} tunnels starved", findings.starved_tunnel_count));
  }
  if (const Value delay = get_delay_us(findings, 0.99); delay > max_efficient_p99_delay_us) {
    reasons.push_back(
        fmt::format("p99_delay_us {} exceeds {}", *delay, max_efficient_p99_delay_us));
  }
  return reasons;
}

std::vector<std::string> find_invalidity_reasons(const RunRecord& record,
                                                 checker::TimeLimits time_limits) {
  const GeneratorResults& generator = record.generator;
  std::vector<std::string> reasons = record.errors;
  if (reasons.empty() && generator.findings.delivered.packet_count == 0) {
    reasons.emplace_back("no packet was delivered");
  }
  if (const Value share = compute_sent_share(generator.statistics);
      time_limits == checker::TimeLimits::enforced && share && *share < min_sent_share) {
    reasons.push_back(fmt::format("the generator sent {:.2f}% of the planned packets, under {}%",
                                  100 * *share, 100 * min_sent_share));
  }
  if (generator.dropped_packet_count > 0) {
    reasons.push_back(fmt::format(
        "the generator's own sockets dropped {} packets (net.core.rmem_max limits their buffers)",
        generator.dropped_packet_count));
  }
  return reasons;
}

std::vector<std::string> find_unmet_bounds(const std::vector<Figure>& figures,
                                           std::span<const scenario::FigureBound> minimums,
                                           std::span<const scenario::FigureBound> maximums,
                                           checker::TimeLimits time_limits) {
  std::vector<std::string> messages;
  const auto check_bounds = [&](auto bounds, auto is_within, auto is_time_limit,
                                std::string_view kind) {
    for (const scenario::FigureBound& bound : bounds) {
      if (time_limits == checker::TimeLimits::ignored && is_time_limit(bound.figure)) continue;
      const auto figure = std::ranges::find(figures, bound.figure, &Figure::name);
      IPSECGW_CHECK(figure != figures.end(), "unknown figure {}", bound.figure);
      if (figure->value && is_within(*figure->value, bound.value)) continue;
      messages.push_back(fmt::format("{} is {}, but the scenario's {} is {}", bound.figure,
                                     figure->value ? fmt::format("{:.8g}", *figure->value) : "null",
                                     kind, bound.value));
    }
  };
  // A minimum of loss shows that the run had overload, which needs the generator's whole rate.
  const auto needs_speed = [&](std::string_view name) {
    return is_rate(name) ||
           (name == "loss_ratio" &&
            std::ranges::find(figures, "generator_sent_ratio", &Figure::name)->value <
                min_sent_share);
  };
  check_bounds(minimums, std::greater_equal(), needs_speed, "minimum");
  check_bounds(maximums, std::less_equal(), is_duration, "maximum");
  return messages;
}

}  // namespace ipsecgw::load
