#include "replay/replay.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "control_plane/scheduler/testing/load_harness.h"
#include "replay/week_traffic.h"

namespace ipsecgw::replay {
namespace {

constexpr Rate node_capacity{750'000'000, 1'000'000};
constexpr std::size_t nodes_per_rack = 8;
constexpr std::size_t request_batch_size = 2000;
constexpr Duration warm_up_duration = 1h;
constexpr Duration surge_duration = 30min;

PoolOptions make_pool_options(const ReplayOptions& options, const WeekTraffic& traffic) {
  PoolOptions pool = options.pool;
  pool.max_node_count = static_cast<std::uint32_t>(1.4 * traffic.get_peak_load() + nodes_per_rack);
  pool.evaluation_interval = std::min(options.step, options.ramp_step) / 10;
  return pool;
}

class Replay {
 public:
  explicit Replay(const ReplayOptions& options)
      : options_(options),
        traffic_(options.tunnel_count, options.committed_share, options.ramps, options.seed),
        pool_options_(make_pool_options(options, traffic_)),
        harness_(pool_options_) {}

  ReplayResult run_steps() {
    start_all_nodes();
    create_tunnels();
    const std::vector<double> night_rates = traffic_.sample_rates(0s);
    for (Duration time{}; time < warm_up_duration; time += options_.step)
      run_step(0s, options_.step, night_rates);
    harness_.move_count = 0;
    const std::size_t initial_start_count = harness_.fleet.get_start_count();

    ReplayResult result{.tenant_count = harness_.state.tenants.get_entries().size()};
    for (Duration time{}; time < options_.duration; time += result.samples.back().duration) {
      if (time > 0s && result.samples.back().time / 24h < time / 24h) replace_scheduler();
      const Duration step = traffic_.is_rising(time, time + options_.step)
                                ? std::min(options_.step, options_.ramp_step)
                                : options_.step;
      result.samples.push_back(run_step(time, step, sample_rates(time)));
    }
    result.move_count = harness_.move_count;
    result.start_count = harness_.fleet.get_start_count() - initial_start_count;
    result.violation_count = harness_.orphaned_tunnel_count;
    if (pool_options_.overcommit_ratio == 1)
      result.violation_count += harness_.list_violations().size();
    return result;
  }

 private:
  void set_start_delay(Duration delay) {
    harness_.fleet.set_start_policy([delay](const std::string& name) {
      const std::size_t rack = (std::stoul(name.substr(name.find('-') + 1)) - 1) / nodes_per_rack;
      return SimulatedFleet::StartBehavior{
          .delay = delay,
          .node = {.failure_domain = fmt::format("rack-{}", rack), .capacity = node_capacity}};
    });
  }

  // A new scheduler keeps the nodes that it finds for scale_in_delay.
  void start_all_nodes() {
    set_start_delay(0s);
    for (std::uint32_t number = 1; number <= pool_options_.max_node_count; ++number) {
      harness_.fleet.start_node(fmt::format("node-{}", number), [](const auto& /*outcome*/) {});
    }
    replace_scheduler();
    harness_.loop.run_for(1s);
    set_start_delay(options_.start_delay);
  }

  // The retailer is the harness's own tenant. The others have about two tunnels each.
  void create_tunnels() {
    const std::size_t tenant_count = options_.tunnel_count / 2 - 1;
    const auto get_network = [&](std::size_t number) {
      return QualifiedName{fmt::format("tenant-{}", number % tenant_count), "prod"};
    };
    run_requests(tenant_count, [&](std::uint32_t number) {
      return make_create_tenant(get_network(number).tenant);
    });
    run_requests(tenant_count, [&](std::uint32_t number) {
      return make_create_network(get_network(number), number + 2);
    });
    run_requests(options_.tunnel_count, [&](std::uint32_t number) {
      const double bit_rate =
          std::ceil(traffic_.get_commitment(number) * node_capacity.bits_per_second);
      TestTunnelOptions tunnel{.number = number, .rate = {static_cast<std::uint64_t>(bit_rate), 1}};
      if (number >= traffic_.get_retail_tunnel_count()) tunnel.network = get_network(number);
      return make_create_tunnel(tunnel);
    });
    for (const auto& [index, entry] : harness_.state.tunnels.get_entries())
      numbers_[index] = entry.record.uid();
  }

  void run_requests(std::size_t count,
                    absl::FunctionRef<proto::AdminRequest(std::uint32_t)> make_request) {
    for (std::uint32_t number = 0; number < count;) {
      std::vector<proto::AdminRequest> requests;
      while (number < count && requests.size() < request_batch_size)
        requests.push_back(make_request(number++));
      for (const Expected<void>& outcome : harness_.run_requests(requests)) {
        IPSECGW_CHECK(outcome.has_value(), "{}", format_outcome(outcome));
      }
    }
  }

  void replace_scheduler() {
    harness_.control_plane.get_controller(scheduler_index_).service.reset();
    scheduler_index_ = (scheduler_index_ + 1) % TestControlPlane::controller_count;
    harness_.control_plane.elect_scheduler(scheduler_index_);
  }

  std::vector<double> sample_rates(Duration time) {
    std::vector<double> rates = traffic_.sample_rates(time);
    const auto& surge_time = options_.surge_time;
    if (!surge_time || time < *surge_time || time >= *surge_time + surge_duration) return rates;
    for (std::size_t number = 0; number < rates.size(); ++number) {
      rates[number] = std::max(rates[number], traffic_.get_commitment(number));
    }
    return rates;
  }

  // The sample precedes the scheduler's reaction to rates, so it is the step's worst instant.
  Sample run_step(Duration time, Duration step, const std::vector<double>& rates) {
    Sample sample{.time = time, .duration = step};
    const auto get_rate = [&](TunnelIndex index) { return rates[numbers_[index]]; };
    for (const auto& [worker, tunnels] : harness_.fleet.report_load(get_rate)) {
      double load = 0;
      double committed_load = 0;
      for (const auto& [rate, index] : tunnels) {
        load += rate;
        committed_load += std::min(rate, traffic_.get_commitment(numbers_[index]));
      }
      sample.load += load;
      sample.excess_load += std::max(load - 1, 0.0);
      sample.committed_delivery_ratio =
          std::min(sample.committed_delivery_ratio, 1 / std::max(committed_load, 1.0));
    }
    const double committed = options_.committed_share * traffic_.get_peak_load();
    sample.lower_bound_node_count =
        static_cast<std::size_t>(std::ceil(std::max(sample.load, committed))) + nodes_per_rack;
    harness_.loop.run_for(step / 2);
    sample.machine_count = harness_.fleet.get_machine_count();
    harness_.loop.run_for(step / 2);
    return sample;
  }

  const ReplayOptions& options_;
  WeekTraffic traffic_;
  PoolOptions pool_options_;
  LoadHarness harness_;
  std::size_t scheduler_index_ = 0;
  absl::flat_hash_map<TunnelIndex, std::size_t> numbers_;
};

}  // namespace

ReplayResult run_replay(const ReplayOptions& options) { return Replay(options).run_steps(); }

std::map<std::string, double> compute_figures(const ReplayResult& result) {
  Sample total;
  Sample later_total;  // From the second week.
  std::size_t min_count = SIZE_MAX;
  std::size_t max_count = 0;
  std::map<std::string, double> figures;
  for (const Sample& sample : result.samples) {
    double& max_excess =
        figures[sample.time < std::chrono::weeks(1) ? "max_excess_ratio_in_first_week"
                                                    : "max_excess_ratio_in_later_weeks"];
    max_excess = std::max(max_excess, sample.excess_load / sample.load);
    const std::size_t seconds = sample.duration / 1s;
    if (sample.time >= std::chrono::weeks(1)) {
      later_total.machine_count += sample.machine_count * seconds;
      later_total.lower_bound_node_count += sample.lower_bound_node_count * seconds;
    }
    total.duration += sample.duration;
    total.load += sample.load * to_seconds(sample.duration);
    total.excess_load += sample.excess_load * to_seconds(sample.duration);
    total.committed_delivery_ratio =
        std::min(total.committed_delivery_ratio, sample.committed_delivery_ratio);
    total.machine_count += sample.machine_count * seconds;
    total.lower_bound_node_count += sample.lower_bound_node_count * seconds;
    min_count = std::min(min_count, sample.machine_count);
    max_count = std::max(max_count, sample.machine_count);
  }
  const auto compute_ratio = [](auto left, auto right) {
    return static_cast<double>(left) / static_cast<double>(right);
  };
  const double mean_count = compute_ratio(total.machine_count, total.duration / 1s);
  figures.insert(
      {{"min_node_count", min_count},
       {"max_node_count", max_count},
       {"mean_node_count", mean_count},
       {"ratio_to_lower_bound", compute_ratio(total.machine_count, total.lower_bound_node_count)},
       {"saving_against_peak_pool", 1 - compute_ratio(mean_count, max_count)},
       {"saving_against_vm_per_tenant", 1 - compute_ratio(mean_count, result.tenant_count)},
       {"excess_traffic_ratio", total.excess_load / total.load},
       {"min_committed_delivery_ratio", total.committed_delivery_ratio},
       {"move_count", result.move_count},
       {"start_count", result.start_count},
       {"violation_count", result.violation_count}});
  if (later_total.machine_count > 0) {
    figures["ratio_to_lower_bound_in_later_weeks"] =
        compute_ratio(later_total.machine_count, later_total.lower_bound_node_count);
  }
  return figures;
}

}  // namespace ipsecgw::replay
