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
constexpr std::size_t max_tunnels_per_task = 16'384;

// Returns the approximate share of a core that it takes to play tunnel. Nearly all of it is the
// kernel's cost per datagram, which segmentation offload divides between the packets of a run.
double estimate_utilization(const scenario::PlannedTunnel& tunnel) {
  constexpr double background_packets_per_second = 5;  // Stands for IKE and probes.
  const Duration packet_cost = tunnel.config.shape.max_run_length > 1 ? 2us : 11us;
  return (tunnel.get_packet_rate() + background_packets_per_second) * to_seconds(packet_cost);
}

// Returns the utilization of each host at the scenario's highest load.
std::vector<double> estimate_host_loads(const scenario::Scenario& scenario,
                                        const scenario::Plan& plan) {
  double max_load_factor = 1;
  for (const scenario::Event& event : scenario.events) {
    if (const auto* const set_load = std::get_if<scenario::SetLoad>(&event.action)) {
      max_load_factor = std::max(max_load_factor, set_load->factor);
    }
  }
  std::vector<double> loads(plan.hosts.size());
  for (const scenario::PlannedTunnel& tunnel : plan.tunnels) {
    loads[tunnel.host_index] += max_load_factor * estimate_utilization(tunnel);
  }
  return loads;
}

std::size_t choose_thread_count(const std::vector<double>& host_loads, std::size_t core_count) {
  const double utilization = std::reduce(host_loads.begin(), host_loads.end());
  const std::size_t required_count =
      std::lround(std::ceil(utilization / target_thread_utilization));
  return std::min({required_count, (core_count + 1) / 2, host_loads.size()});
}

}  // namespace

Expected<std::unique_ptr<Generator>> Generator::start(
    const scenario::Scenario& scenario, const scenario::Plan& plan,
    const peer::GatewayEndpoints& gateway, std::uint64_t seed, const CoreIndexes& cores,
    const HostTransportFactory& create_transport) {
  std::unique_ptr<Generator> generator(new Generator(plan));
  peer::RandomEngine engine(seed);
  const std::uint64_t salt = engine();
  const std::vector<double> host_loads = estimate_host_loads(scenario, plan);
  const std::size_t thread_count = scenario.generator_thread_count.value_or(
      choose_thread_count(host_loads, cores.empty() ? count_available_cores() : cores.size()));
  generator->assign_hosts_to_threads(host_loads, thread_count);
  std::vector<bool> needs_pipeline(thread_count);
  for (std::size_t index = 0; index < host_loads.size(); ++index) {
    if (host_loads[index] > 1 && !scenario.generator_thread_count) {
      needs_pipeline[generator->thread_indices_[index]] = true;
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

// Gives the most expensive remaining host to the least loaded thread.
void Generator::assign_hosts_to_threads(const std::vector<double>& host_loads,
                                        std::size_t thread_count) {
  std::vector<std::size_t> host_indices(plan_.hosts.size());
  std::iota(host_indices.begin(), host_indices.end(), 0);
  std::ranges::stable_sort(host_indices, std::greater(),
                           [&](std::size_t index) { return host_loads[index]; });

  thread_indices_.resize(plan_.hosts.size());
  std::vector<double> thread_loads(thread_count);
  for (const std::size_t host_index : host_indices) {
    const auto lowest_load = std::ranges::min_element(thread_loads);
    *lowest_load += host_loads[host_index];
    thread_indices_[host_index] = lowest_load - thread_loads.begin();
  }
}

std::vector<Endpoint> Generator::list_vtep_endpoints(std::size_t network_index) const {
  const scenario::PlannedNetwork& network = plan_.networks[network_index];
  const peer::TunnelConfig& config = plan_.tunnels[network.tunnel_ids.front()].config;
  std::vector<Endpoint> endpoints;
  for (const std::size_t host_index : network.host_indices) {
    endpoints.push_back({network.network.vtep_address,
                         threads_[thread_indices_[host_index]]->get_ports(config).vtep.number});
  }
  return endpoints;
}

void Generator::add_network(std::size_t network_index, const MacAddress& gateway_mac) {
  for (const std::size_t host_index : plan_.networks[network_index].host_indices) {
    GeneratorThread& thread = *threads_[thread_indices_[host_index]];
    const auto add_tunnels = [&](peer::TunnelSet& tunnels, peer::Environment& /*environment*/) {
      for (const TunnelId id : plan_.hosts[host_index].tunnel_ids) {
        peer::TunnelConfig config = plan_.tunnels[id].config;
        config.network.gateway_mac = gateway_mac;
        tunnels.add_tunnel(config, thread.get_ports(config));
      }
    };
    thread.post_task(add_tunnels).get();
  }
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
    indices_by_thread[thread_indices_[plan_.tunnels[ids[index]].host_index]].push_back(index);
  }
  // A thread sends and receives between two slices.
  for (std::size_t offset = 0; !indices_by_thread.empty(); offset += max_tunnels_per_task) {
    std::vector<std::future<void>> completions;
    completions.reserve(indices_by_thread.size());
    for (const auto& [thread_index, indices] : indices_by_thread) {
      const auto slice = std::span(indices).subspan(
          offset, std::min(max_tunnels_per_task, indices.size() - offset));
      completions.push_back(threads_[thread_index]->post_task(
          [&visit, slice](peer::TunnelSet& tunnels, peer::Environment& /*environment*/) {
            for (const std::size_t index : slice) visit(tunnels, index);
          }));
    }
    for (std::future<void>& completion : completions) completion.get();
    std::erase_if(indices_by_thread, [offset](const auto& entry) {
      return entry.second.size() <= offset + max_tunnels_per_task;
    });
  }
}

}  // namespace ipsecgw::load
