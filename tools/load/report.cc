#include "load/report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "load/html_report.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

using OrderedJson = nlohmann::ordered_json;

std::string_view get_verdict_name(checker::Verdict verdict) {
  switch (verdict) {
    case checker::Verdict::held:
      return "held";
    case checker::Verdict::violated:
      return "violated";
    case checker::Verdict::not_exercised:
      break;
  }
  return "untested";
}

// Whole numbers become JSON integers, so that counts read as counts.
OrderedJson convert_figure(const std::optional<double>& value) {
  if (!value) return nullptr;
  if (*value == std::floor(*value)) return std::llround(*value);
  return *value;
}

OrderedJson convert_incidents(const checker::IncidentLog& log, TimePoint start_time) {
  OrderedJson examples = OrderedJson::array();
  for (const checker::Incident& incident : log.examples) {
    const bool is_inbound = incident.direction == checker::Direction::inbound;
    examples.push_back({{"time_s", to_seconds(incident.time - start_time)},
                        {"tunnel", incident.tunnel},
                        {"direction", is_inbound ? "inbound" : "outbound"},
                        {"number", incident.number}});
  }
  return {{"count", log.count}, {"first", examples}};
}

OrderedJson convert_diagnostics(const RunRecord& record) {
  const checker::Findings& findings = record.generator.findings;
  const peer::GeneratorStatistics& statistics = record.generator.statistics;
  OrderedJson diagnostics;
  const auto add_incidents = [&](std::string_view name, const checker::IncidentLog& log) {
    if (log.count > 0) diagnostics[std::string(name)] = convert_incidents(log, record.start_time);
  };
  add_incidents("sequence_reuses", findings.sequence_reuses);
  add_incidents("duplicate_deliveries", findings.duplicate_deliveries);
  add_incidents("misdeliveries", findings.misdeliveries);
  add_incidents("renegotiations", findings.renegotiations);
  add_incidents("unreachable_tunnels", findings.unreachable_tunnels);
  add_incidents("fault_losses", findings.fault_losses);
  add_incidents("collateral_losses", findings.collateral_losses);
  add_incidents("move_losses", findings.move_losses);
  add_incidents("other_losses", findings.other_losses);
  add_incidents("slow_move_bins", findings.slow_move_bins);

  const auto add_worst_tunnel = [&](std::string_view name, const auto& worst) {
    if (worst.value) diagnostics["worst_tunnels"][std::string(name)] = worst.tunnel;
  };
  add_worst_tunnel("outage", findings.max_outage);
  add_worst_tunnel("move_loss", findings.max_move_loss_ratio);
  add_worst_tunnel("move_throughput", findings.min_move_throughput_ratio);
  add_worst_tunnel("committed_delivery", findings.min_committed_delivery_ratio);

  diagnostics["peer_drops"] = {{"replay_window", statistics.window_rejection_count},
                               {"uninstalled_spi", statistics.uninstalled_spi_count},
                               {"unmapped_port", statistics.unmapped_port_count}};
  diagnostics["gateway_drops"] = record.gateway_drops;
  return diagnostics;
}

OrderedJson convert_faults(const RunRecord& record) {
  const auto& outages = record.generator.findings.outages;
  const auto& interruptions = record.generator.findings.interruptions;
  OrderedJson faults = OrderedJson::array();
  for (const FaultRecord& fault : record.faults) {
    OrderedJson entry{
        {"time_s", to_seconds(fault.time - record.start_time)},
        {"name", fault.name},
        {"processes", fault.process_names},
        {"peers", fault.peer_names},
        {"duration_s", fault.duration ? OrderedJson(to_seconds(*fault.duration)) : OrderedJson()},
        {"is_overlapping", fault.is_overlapping},
        {"is_exempt", fault.is_exempt}};
    if (const auto outage = outages.find(fault.time); outage != outages.end()) {
      entry["outage_ms"] = to_milliseconds(outage->second.value.value_or(0s));
      entry["worst_tunnel"] = outage->second.tunnel;
    }
    for (const auto& [step, time] : fault.failover_steps) {
      entry["steps_ms"][step] = to_milliseconds(time);
    }
    if (const auto found = interruptions.find(fault.time); found != interruptions.end()) {
      entry["interruption_ms"] = to_milliseconds(found->second.value.value_or(0s));
    }
    faults.push_back(std::move(entry));
  }
  return faults;
}

OrderedJson convert_memory(const MemoryHistory& history) {
  OrderedJson processes = OrderedJson::object();
  for (const auto& [name, samples] : history) {
    for (const MemorySample& sample : samples) {
      processes[name].push_back(
          {{"time_s", to_seconds(sample.time)}, {"pid", sample.pid}, {"bytes", sample.byte_count}});
    }
  }
  return processes;
}

std::string format_losses(const RunRecord& record) {
  const checker::Findings& findings = record.generator.findings;
  std::string text = fmt::format("Lost packets  {} in faults, {} around moves, {} elsewhere\n",
                                 findings.fault_losses.count + findings.exempt_loss_count,
                                 findings.move_losses.count, findings.other_losses.count);
  if (findings.move_losses.count + findings.other_losses.count == 0) return text;
  for (const auto& [reason, count] : record.gateway_drops) {
    text += fmt::format("              gateway counter {} = {}\n", reason, count);
  }
  return text;
}

std::vector<std::string> find_long_interruptions(const scenario::Scenario& scenario,
                                                 const RunRecord& record) {
  std::vector<std::string> messages;
  const auto& interruptions = record.generator.findings.interruptions;
  for (const FaultRecord& fault : record.faults) {
    const auto interruption = interruptions.find(fault.time);
    if (interruption == interruptions.end()) continue;  // The run has no tunnel.
    const Duration duration = interruption->second.value.value_or(0s);
    for (const scenario::Event& event : scenario.events) {
      if (event.name != fault.name || !event.max_interruption ||
          duration <= *event.max_interruption)
        continue;
      messages.push_back(
          fmt::format("interruption_ms of '{}' is {:g}, but its max_interruption is {}", fault.name,
                      to_milliseconds(duration), format_duration(*event.max_interruption)));
    }
  }
  return messages;
}

}  // namespace

Report::Report(const scenario::Scenario& scenario, RunRecord record,
               checker::TimeLimits time_limits)
    : title_(scenario.description.empty() ? "ipsecgw-load" : scenario.description),
      record_(std::move(record)),
      time_limits_(time_limits),
      figures_(compute_figures(record_)),
      promises_(checker::evaluate_promises(record_.generator.findings, time_limits)),
      failures_(find_invalidity_reasons(record_, time_limits)) {
  for (const checker::PromiseResult& promise : promises_) {
    if (promise.verdict != checker::Verdict::violated) continue;
    failures_.push_back(fmt::format("{} is violated: {}", promise.id, promise.evidence));
  }
  for (const auto& [bounds, relation] :
       {std::pair(&scenario.minimums, "at least"), std::pair(&scenario.maximums, "at most")}) {
    for (const scenario::FigureBound& bound : *bounds) {
      const std::optional<double> value = get_figure(bound.figure);
      bounded_figures_ += fmt::format(
          "{:<14}{} = {} ({} {})\n", bounded_figures_.empty() ? "Figures" : "", bound.figure,
          value ? fmt::format("{:.7g}", *value) : "null", relation, bound.value);
    }
  }
  if (!record_.errors.empty()) return;  // The error explains any unmet bound.
  for (std::string& message :
       find_unmet_bounds(figures_, scenario.minimums, scenario.maximums, time_limits)) {
    failures_.push_back(std::move(message));
  }
  if (time_limits == checker::TimeLimits::enforced) {
    std::ranges::move(find_long_interruptions(scenario, record_), std::back_inserter(failures_));
  }
}

std::string Report::format_json() const {
  OrderedJson report{{"has_passed", has_passed()},
                     {"is_valid", find_invalidity_reasons(record_, time_limits_).empty()},
                     {"is_timed", time_limits_ == checker::TimeLimits::enforced},
                     {"failures", failures_},
                     {"seed", record_.seed}};
  for (const Figure& figure : figures_) {
    report[std::string(figure.name)] = convert_figure(figure.value);
  }
  report["unmet_efficiency_conditions"] = find_unmet_efficiency_conditions(record_);
  report["cpu_seconds"] = OrderedJson::object();
  for (const auto& [role, cpu_time] : record_.measured_cpu_times) {
    report["cpu_seconds"][role] = to_seconds(cpu_time);
  }
  for (const checker::PromiseResult& promise : promises_) {
    report["promises"][promise.id] = {{"statement", promise.statement},
                                      {"verdict", get_verdict_name(promise.verdict)},
                                      {"evidence", promise.evidence}};
  }
  report["diagnostics"] = convert_diagnostics(record_);
  report["faults"] = convert_faults(record_);
  report["memory"] = convert_memory(record_.memory);
  return report.dump(2, ' ', /*ensure_ascii=*/false, OrderedJson::error_handler_t::replace) + '\n';
}

std::string Report::format_html() const {
  return render_html_report(record_, title_, format_summary());
}

std::string Report::format_summary() const {
  std::string text = "\n";
  if (record_.generator.findings.measured_offered.packet_count > 0 || record_.errors.empty()) {
    for (const checker::PromiseResult& promise : promises_) {
      text += fmt::format("{}  {:<8}  {}\n              {}\n", promise.id,
                          get_verdict_name(promise.verdict), promise.statement, promise.evidence);
    }
    text += '\n' + format_speed() + format_losses(record_) + bounded_figures_ + '\n';
  }
  text += fmt::format("{}{} (seed {})\n", has_passed() ? "PASSED" : "FAILED",
                      time_limits_ == checker::TimeLimits::ignored ? " without time limits" : "",
                      record_.seed);
  for (const std::string& failure : failures_) text += fmt::format("  {}\n", failure);
  return text;
}

std::optional<double> Report::get_figure(std::string_view name) const {
  return std::ranges::find(figures_, name, &Figure::name)->value;
}

std::string Report::format_speed() const {
  if (record_.generator.findings.measured_delivered.packet_count == 0) return "";
  const auto get_value = [this](std::string_view name) { return get_figure(name).value_or(0); };
  std::string text =
      fmt::format("Delivered     {} and {}, with an added delay of {} us (p50) and {} us (p99)\n",
                  format_packet_rate(std::llround(get_value("delivered_packets_per_second"))),
                  format_bit_rate(std::llround(1e9 * get_value("delivered_gbps"))),
                  get_value("p50_delay_us"), get_value("p99_delay_us"));

  if (record_.measured_cpu_times.empty()) return text;
  std::vector<std::string> core_counts;
  for (const auto& [role, cpu_time] : record_.measured_cpu_times) {
    core_counts.push_back(fmt::format(
        "{} {:.2f}", role, to_seconds(cpu_time) / to_seconds(record_.measurement_duration)));
  }
  text += fmt::format("Cores used    {}\n", fmt::join(core_counts, ", "));

  // The loss of an injected fault rules the figure out by definition.
  if (get_figure("max_outage_ms")) return text;
  text += fmt::format("Efficiency    {:.0f} packets per gateway CPU-second\n",
                      get_value("raw_packets_per_cpu_second"));
  for (const std::string& reason : find_unmet_efficiency_conditions(record_)) {
    text += fmt::format("              does not count, because {}\n", reason);
  }
  return text;
}

}  // namespace ipsecgw::load
