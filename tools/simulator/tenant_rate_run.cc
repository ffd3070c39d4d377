#include "simulator/tenant_rate_run.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/capacity/traffic_rate.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::uint32_t rate_test_packet_size = 100;
constexpr double rate_test_packet_rate = 40;
constexpr double rate_test_bit_rate = 8 * rate_test_packet_size * rate_test_packet_rate;

// Returns the delivered bits per second, as the mean of both directions.
double measure_delivered_rate(Simulation& simulation, const Task& run_phase) {
  const TimePoint start_time = simulation.cluster.loop.get_time();
  const std::uint64_t initial_count = simulation.fleet.get_findings().delivered.byte_count;
  run_phase();
  return 8.0 *
         static_cast<double>(simulation.fleet.get_findings().delivered.byte_count - initial_count) /
         2 / to_seconds(simulation.cluster.loop.get_time() - start_time);
}

// Returns the number of moves.
int move_tunnel_until(Simulation& simulation, TunnelId id, TimePoint end_time) {
  int move_count = 0;
  Cluster& cluster = simulation.cluster;
  while (cluster.loop.get_time() < end_time && !cluster.trace.has_violation()) {
    const std::string& node = cluster.sampler.sample_element(cluster.nodes).get_name();
    cluster.submit_request(make_move_tunnel(TunnelFleet::get_tunnel_name(id), node),
                           [](const Expected<void>& /*outcome*/) {});
    simulation.run_for(cluster.sampler.sample_log_uniform(300ms, 5s));
    ++move_count;
  }
  return move_count;
}

}  // namespace

proto::AdminRequest make_tenant_rates_request(TunnelId id, std::uint64_t committed_rate,
                                              std::uint64_t peak_rate) {
  proto::AdminRequest request;
  proto::TenantRecord& tenant = *request.mutable_update_tenant()->mutable_tenant();
  tenant.set_name(TunnelFleet::get_tunnel_name(id).tenant);
  tenant.mutable_committed_rate()->set_bits_per_second(committed_rate);
  tenant.set_peak_bits_per_second(peak_rate);
  request.mutable_update_tenant()->add_paths("committed_rate");
  request.mutable_update_tenant()->add_paths("peak_bits_per_second");
  return request;
}

RunResult run_tenant_rates(Simulation& simulation,
                           const std::function<void(Simulation&)>& inject_fault) {
  Cluster& cluster = simulation.cluster;
  Sampler& sampler = cluster.sampler;
  const double peak_rate = rate_test_bit_rate * sampler.sample_value({0.25, 0.5, 1.1});
  const TunnelId id = simulation.fleet.create_tunnel(
      {.shape = {.sizes = {{rate_test_packet_size, rate_test_packet_size}},
                 .arrivals = peer::Arrivals::periodic},
       .packets_per_second = {rate_test_packet_rate, rate_test_packet_rate},
       .commitment = {.bits_per_second =
                          static_cast<std::uint64_t>(peak_rate * sampler.sample_value({0.1, 0.8})),
                      .packets_per_second = 1000}});
  simulation.wait_for_convergence();
  const double shared_rate = sampler.sample_value({0.0, peak_rate});
  simulation.fleet.apply_change(
      make_tenant_rates_request(id, static_cast<std::uint64_t>(shared_rate),
                                static_cast<std::uint64_t>(peak_rate)),
      [] {});
  simulation.run_for(3s);

  int move_count = 0;
  const auto run_with_moves = [&](Duration duration, bool has_fault) {
    return measure_delivered_rate(simulation, [&] {
      const TimePoint end_time = cluster.loop.get_time() + duration;
      if (has_fault) inject_fault(simulation);
      move_count += move_tunnel_until(simulation, id, end_time);
    });
  };
  const double allowed_rate = std::min(peak_rate, rate_test_bit_rate);
  // Half of the promised minute is stricter, and cheaper.
  const double first_rate = run_with_moves(15s, /*has_fault=*/false);
  const double second_rate = run_with_moves(15s, /*has_fault=*/true);
  // No debt is repaid from a commitment, so the burst of each move then remains. The buckets of the
  // commitment and of the fair rate each pass one packet beyond it.
  const double burst_seconds =
      to_seconds(rate_burst_duration) + 2 * 8 * rate_test_packet_size / peak_rate;
  const double burst_ratio = shared_rate == 0 ? 0 : move_count * burst_seconds / 30;
  cluster.trace.count_event("runs under a tenant's peak rate");
  // A rate is measured in whole packets. At 8 kbit/s, one packet in 15 s is 0.7%.
  const double rate_resolution = 8.0 * rate_test_packet_size / 15;
  if (first_rate + rate_resolution <
          (peak_rate > rate_test_bit_rate ? 0.995 : 0.95) * allowed_rate ||
      (first_rate + second_rate) / 2 > (1.1 + burst_ratio) * allowed_rate) {
    cluster.trace.report_violation(
        "peak rate",
        "delivered {:.0f} and {:.0f} bit/s with peak_rate={}, committed_rate={} and {} moves",
        first_rate, second_rate, peak_rate, shared_rate, move_count);
  }
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
