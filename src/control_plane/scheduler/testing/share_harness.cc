#include "control_plane/scheduler/testing/share_harness.h"

#include "shared/capacity/demand_histogram.h"
#include "shared/capacity/share_interval.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

proto::AdminRequest make_update_shared_rates(proto::TenantRecord values) {
  proto::AdminRequest request;
  values.set_name("acme");
  *request.mutable_update_tenant()->mutable_tenant() = std::move(values);
  for (const char* path : {"committed_rate", "peak_bits_per_second", "extra_rate"}) {
    request.mutable_update_tenant()->add_paths(path);
  }
  return request;
}

proto::AdminRequest make_share_commitment(std::uint64_t bits_per_second,
                                          std::uint64_t peak_bits_per_second) {
  proto::TenantRecord values;
  values.mutable_committed_rate()->set_bits_per_second(bits_per_second);
  values.set_peak_bits_per_second(peak_bits_per_second);
  return make_update_shared_rates(values);
}

void ShareHarness::shuffle_demand(double total_rate, double exponent) {
  std::vector<TunnelIndex> indexes;
  for (const auto& [name, index] : state.get_tunnels_by_name()) {
    if (name.tenant == "acme") indexes.push_back(index);
  }
  std::ranges::shuffle(indexes, engine_);
  double total_weight = 0;
  double rank = 0;
  for (const TunnelIndex index : indexes)
    total_weight += demands[index] = std::pow(++rank, -exponent);
  for (auto& [index, demand] : demands) demand *= total_rate / total_weight;
}

double ShareHarness::measure_mean_rate(Duration duration) {
  forwarded_bit_count = 0;
  run_demand(duration);
  return forwarded_bit_count / to_seconds(duration);
}

std::optional<proto::TenantShare> ShareHarness::find_share(const WorkerId& worker) {
  const auto& shares = get_node(worker.owner).shares.workers();
  if (shares.empty() || shares[worker.index].tenants().empty()) return std::nullopt;
  return shares[worker.index].tenants(0);
}

Duration ShareHarness::run_demand(Duration duration) {
  Duration settling_time{};
  for (Duration elapsed = step; elapsed <= duration; elapsed += step) {
    std::map<WorkerId, std::vector<TunnelIndex>> tunnels;
    for (const auto& [owner, entry] : state.nodes.get_entries()) tunnels.try_emplace({owner, 0});
    for (const auto& [index, entry] : state.placements.get_entries()) {
      tunnels[to_worker_id(entry.record.worker())].push_back(index);
    }
    forwarded_rate = 0;
    ++step_count_;
    for (const auto& [worker, indexes] : tunnels) {
      if (!state.is_owner_active(worker.owner)) continue;
      proto::NodeDemand report;
      *report.mutable_owner() = to_proto(worker.owner);
      *report.add_workers() = forward_traffic(worker, indexes);
      if (!find_share(worker)) continue;
      if ((step_count_ + worker.owner.low) % (share_interval / step) != 0) continue;
      // A real report is the mean of an interval, which this delay overstates.
      loop.post_delayed_task(share_interval, [this, report] {
        for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
          if (auto& service = control_plane.get_controller(index).service)
            service->get_pool_manager().handle_demand(report);
        }
      });
    }
    if (step_count_ % (report_interval / step) == 0)
      fleet.report_load([](TunnelIndex /*index*/) { return 0.0; });
    forwarded_bit_count += forwarded_rate * to_seconds(step);
    double total_demand = 0;
    for (const auto& [index, demand] : demands) total_demand += demand;
    if (forwarded_rate < 0.999 * total_demand) settling_time = elapsed;
    loop.run_for(step);
  }
  return settling_time;
}

ShareHarness::Node& ShareHarness::get_node(const OwnerId& owner) {
  Node& node = nodes_[owner];
  if (node.transport) return node;
  node.transport = control_plane.get_network().create_transport(
      loop, {to_incarnation_id(state.nodes.find_record(owner)->node().incarnation())});
  node.transport->set_message_handler(
      [&node](const Member& /*sender*/, const proto::ControlMessage& message) {
        node.shares = message.node_shares();
      });
  return node;
}

proto::WorkerDemand ShareHarness::forward_traffic(const WorkerId& worker,
                                                  const std::vector<TunnelIndex>& indexes) {
  constexpr double tolerance = 0.9999;  // A bucket absorbs the rounding of rates.
  const proto::TenantShare share = find_share(worker).value_or(proto::TenantShare());
  const auto get_own_rate = [this](TunnelIndex index) {
    return static_cast<double>(
        state.tunnels.find_record(index)->committed_rate().bits_per_second());
  };
  std::vector<std::pair<double, TunnelIndex>> uncapped_rates;
  DemandHistogram histogram;
  double uncapped = 0;
  double own_rate = 0;
  double committed = 0;
  for (const TunnelIndex index : indexes) {
    own_rate += get_own_rate(index);
    committed += committed_traffic[index];
    if (!demands.contains(index)) continue;
    double rate = demands[index];
    if (share.has_fair_rates()) {
      const double fair_rate = std::max(1.F, share.fair_rates().inbound_bits_per_second());
      double& fill_seconds = fill_seconds_[{worker, index}];
      const double credit_seconds = to_seconds(rate_burst_duration) - fill_seconds;
      rate = std::min(rate, fair_rate * (1 + credit_seconds / to_seconds(step)));
      fill_seconds = std::max(0.0, fill_seconds + (rate / fair_rate - 1) * to_seconds(step));
    }
    histogram.add_demand(demands[index] * (rate < tolerance * demands[index] ? 2 : 1));
    uncapped_rates.emplace_back(rate, index);
    uncapped += rate;
  }
  const double forwarded =
      is_flooded ? std::min<double>(uncapped, share.committed().inbound_bits_per_second())
                 : uncapped;
  forwarded_rate += forwarded;
  max_worker_rate = std::max(max_worker_rate, own_rate + forwarded);

  proto::WorkerDemand report;
  report.set_worker_index(worker.index);
  if (share.tenant().empty() || uncapped + committed == 0) return report;
  proto::TenantDemand& tenant = *report.add_tenants();
  tenant.set_tenant(share.tenant());
  if (share.has_fair_rates()) {
    tenant.mutable_inbound()->set_committed_bits_per_second(static_cast<float>(committed));
    tenant.mutable_inbound()->set_forwarded_excess_bits_per_second(static_cast<float>(forwarded));
    histogram.write_report(*tenant.mutable_inbound());
    *tenant.mutable_outbound() = tenant.inbound();
  }
  if (!share.has_committed()) return report;
  std::ranges::sort(uncapped_rates, std::greater());
  for (auto [rate, index] : uncapped_rates) {
    const bool is_listed = tenant.tunnels_size() < max_listed_tunnel_count;
    proto::TunnelDemand& tunnel =
        is_listed ? *tenant.add_tunnels() : *tenant.mutable_unlisted_total();
    if (is_listed) tunnel.set_tunnel_index(index);
    tunnel.set_is_shed(forwarded < tolerance * uncapped);
    if (tunnel.is_shed())
      rate = std::min(rate, 2 * rate * forwarded / uncapped + get_own_rate(index));
    *tunnel.mutable_excess() =
        to_proto(to_two_way_rate(tunnel.excess()) + TwoWayRate{{rate}, {rate}});
  }
  tenant.set_unlisted_tunnel_count(static_cast<std::uint32_t>(indexes.size()) -
                                   tenant.tunnels_size());
  return report;
}

}  // namespace ipsecgw
