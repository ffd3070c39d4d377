#include "load/generator.h"

#include <algorithm>
#include <numeric>

#include "load/concurrency.h"
#include "load/pipelined_transport.h"
#include "shared/capacity/cpu_quota.h"

namespace ipsecgw::load {
namespace {

// A thread needs spare time to catch up after a stall.
constexpr double target_thread_utilization = 0.4;

// Returns the approximate share of a core that it takes to play tunnel. Nearly all of it is the
// kernel's cost per datagram, which segmentation offload divides between the packets of a run.
double estimate_utilization(const scenario::PlannedTunnel& tunnel) {
  constexpr double background_packets_per_second = 5;  // Stands for IKE and probes.
  const Duration packet_cost = tunnel.config.shape.max_run_length > 1 ? 2us : 11us;
  return (tunnel.get_packet_rate() + background_packets_per_second) * to_seconds(packet_cost);
}

// Returns the utilization of each network at the scenario's highest load.
std::vector<double> estimate_network_loads(const scenario::Scenario& scenario,
                                           const scenario::Plan& plan) {
  double max_load_factor = 1;
  for (const scenario::Event& event : scenario.events) {
    if (const auto* const set_load = std::get_if<scenario::SetLoad>(&event.action)) {
      max_load_factor = std::max(max_load_factor, set_load->factor);
    }
  }
  std::vector<double> loads(plan.networks.size());
  for (const scenario::PlannedTunnel& tunnel : plan.tunnels) {
    loads[tunnel.network_index] += max_load_factor * estimate_utilization(tunnel);
  }
  return loads;
}

std::size_t choose_thread_count(const std::vector<double>& network_loads, std::size_t core_count) {
  const double utilization = std::reduce(network_loads.begin(), network_loads.end());
  const std::size_t required_count =
      std::lround(std::ceil(utilization / target_thread_utilization));
  return std::min({required_count, (core_count + 1) / 2, network_loads.size()});
}

}  // namespace

Expected<std::unique_ptr<Generator>> Generator::start(
    const scenario::Scenario& scenario, const scenario::Plan& plan,
    const peer::GatewayEndpoints& gateway, std::uint64_t seed, const CoreIndexes& cores,
    const HostTransportFactory& create_transport) {
  std::unique_ptr<Generator> generator(new Generator(plan));
  peer::RandomEngine engine(seed);
  const std::uint64_t salt = engine();
  const std::vector<double> network_loads = estimate_network_loads(scenario, plan);
  const std::size_t thread_count = scenario.generator_thread_count.value_or(
      choose_thread_count(network_loads, cores.empty() ? count_available_cores() : cores.size()));
  generator->assign_networks_to_threads(network_loads, thread_count);
  std::vector<bool> needs_pipeline(thread_count);
  for (std::size_t index = 0; index < network_loads.size(); ++index) {
    if (network_loads[index] > 1 && !scenario.generator_thread_count) {
      needs_pipeline[generator->get_thread_index(index)] = true;
    }
  }
  const std::size_t nat_size =
      std::ranges::max_element(scenario.groups, {}, &scenario::TunnelGroup::peers_per_address)
          ->peers_per_address;
  for (std::size_t index = 0; index < thread_count; ++index) {
    const ScopedCoreAffinity affinity(cores);
    ASSIGN_OR_RETURN(
        std::unique_ptr<HostTransport> transport,
        needs_pipeline[index] ? create_pipelined_transport(create_transport) : create_transport());
    generator->threads_.push_back(
        std::make_unique<GeneratorThread>(std::move(transport), gateway, salt, engine()));
    RETURN_IF_ERROR(generator->threads_.back()->start(index, nat_size));
    const auto configure_checks = [&](peer::TunnelSet& /*tunnels*/,
                                      peer::Environment& environment) {
      environment.findings.is_overload_expected = scenario.is_overload_expected;
      environment.findings.machine_stalls = generator->stalls_;
    };
    generator->threads_.back()->post_task(configure_checks).get();
  }
  // A run without moves or faults has no use for the monitor, whose wake-ups could alter its speed.
  const auto is_rekey = [](const scenario::Event& event) {
    return std::holds_alternative<scenario::RekeyTunnels>(event.action);
  };
  if (!std::ranges::all_of(scenario.events, is_rekey)) {
    generator->stall_monitor_.emplace(generator->stalls_);
  }
  return generator;
}

// Gives the most expensive remaining network to the least loaded thread.
void Generator::assign_networks_to_threads(const std::vector<double>& network_loads,
                                           std::size_t thread_count) {
  std::vector<std::size_t> network_indices(plan_.networks.size());
  std::iota(network_indices.begin(), network_indices.end(), 0);
  std::ranges::stable_sort(network_indices, std::greater(),
                           [&](std::size_t index) { return network_loads[index]; });

  thread_indices_.resize(plan_.networks.size());
  std::vector<double> thread_loads(thread_count);
  for (const std::size_t network_index : network_indices) {
    const auto lowest_load = std::ranges::min_element(thread_loads);
    *lowest_load += network_loads[network_index];
    thread_indices_[network_index] = lowest_load - thread_loads.begin();
  }
}

Endpoint Generator::get_vtep_endpoint(std::size_t network_index) const {
  const scenario::PlannedNetwork& network = plan_.networks[network_index];
  const peer::TunnelConfig& config = plan_.tunnels[network.tunnel_ids.front()].config;
  return {network.network.vtep_address,
          threads_[thread_indices_[network_index]]->get_ports(config).vtep.number};
}

void Generator::add_network(std::size_t network_index, const MacAddress& gateway_mac) {
  GeneratorThread& thread = *threads_[thread_indices_[network_index]];
  const auto add_tunnels = [&](peer::TunnelSet& tunnels, peer::Environment& /*environment*/) {
    for (const TunnelId id : plan_.networks[network_index].tunnel_ids) {
      peer::TunnelConfig config = plan_.tunnels[id].config;
      config.network.gateway_mac = gateway_mac;
      tunnels.add_tunnel(config, thread.get_ports(config));
    }
  };
  thread.post_task(add_tunnels).get();
}

void Generator::apply_command(std::span<const TunnelId> ids, const peer::TunnelCommand& command) {
  visit_tunnels(ids, [&](peer::TunnelSet& tunnels, std::size_t index) {
    tunnels.apply_command(Clock::now(), ids[index], command);
  });
}

TunnelIds Generator::filter_tunnels(
    std::span<const TunnelId> ids,
    const std::function<bool(const peer::SimulatedTunnel&)>& predicate) {
  std::vector<std::atomic<bool>> matches(ids.size());
  visit_tunnels(ids, [&](peer::TunnelSet& tunnels, std::size_t index) {
    matches[index] = predicate(tunnels.get_tunnel(ids[index]));
  });
  TunnelIds matching_ids;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (matches[index]) matching_ids.push_back(ids[index]);
  }
  return matching_ids;
}

void Generator::set_measurement_window(const checker::TimeRange& window, bool is_baseline) {
  const auto set_window = [&](peer::TunnelSet& /*tunnels*/, peer::Environment& environment) {
    environment.findings.measurement_window = window;
    if (is_baseline) environment.findings.baseline.emplace();
  };
  for (const auto& thread : threads_) thread->post_task(set_window).get();
}

GeneratorResults Generator::collect_results() {
  std::vector<GeneratorResults> thread_results(threads_.size());
  std::vector<std::future<void>> completions(threads_.size());
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    completions[index] = threads_[index]->copy_results(thread_results[index]);
  }
  GeneratorResults results;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    completions[index].get();
    results.merge(thread_results[index]);
  }
  results.machine_stall_time = stalls_->get_max_stall_time();
  return results;
}

void Generator::reset_results() {
  for (const auto& thread : threads_) thread->reset_results().get();
}

void Generator::visit_tunnels(
    std::span<const TunnelId> ids,
    const std::function<void(peer::TunnelSet&, std::size_t index)>& visit) {
  std::map<std::size_t, std::vector<std::size_t>> indices_by_thread;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    indices_by_thread[thread_indices_[plan_.tunnels[ids[index]].network_index]].push_back(index);
  }
  std::vector<std::future<void>> completions;
  completions.reserve(indices_by_thread.size());
  for (const auto& entry : indices_by_thread) {
    completions.push_back(threads_[entry.first]->post_task(
        [&](peer::TunnelSet& tunnels, peer::Environment& /*environment*/) {
          for (const std::size_t index : entry.second) visit(tunnels, index);
        }));
  }
  for (std::future<void>& completion : completions) completion.get();
}

}  // namespace ipsecgw::load
