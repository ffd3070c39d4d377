#include "control_plane/scheduler/share_publisher.h"

#include "control_plane/placement/share_division.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// parts maps workers to a Part. Returns their shares of total, in its order.
std::vector<TwoWayRate> divide_rate(const TwoWayRate& total, const auto& parts) {
  constexpr double min_tunnel_count = 0.001;  // For a worker that is only a fallback.
  std::vector<TwoWayRate> rates(parts.size());
  std::vector<ShareClaim> claims;
  for (std::size_t dimension = 0; dimension < TwoWayRate::dimension_count; ++dimension) {
    if (total[dimension] <= 0) continue;
    claims.clear();
    for (const auto& [worker, part] : parts) {
      claims.push_back({part.demand.excess[dimension], part.demand.is_shed,
                        std::max(static_cast<double>(part.tunnel_count), min_tunnel_count)});
    }
    const std::vector<double> shares = divide_total(total[dimension], claims);
    for (std::size_t index = 0; index < rates.size(); ++index)
      rates[index][dimension] = shares[index];
  }
  return rates;
}

TwoWayRate get_minimum(TwoWayRate left, const TwoWayRate& right) {
  for (std::size_t dimension = 0; dimension < TwoWayRate::dimension_count; ++dimension) {
    left[dimension] = std::min(left[dimension], right[dimension]);
  }
  return left;
}

}  // namespace

SharePublisher::SharePublisher(ControllerContext& context, ReservationTable& reservations)
    : context_(context), reservations_(reservations), pool_(reservations.get_pool()) {
  assignment_subscription_ = context.state.assignments.add_listener(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        if (previous == nullptr || current == nullptr) return;
        const WorkerId source = to_worker_id(previous->record.worker());
        const TunnelReservation* tunnel = reservations_.find_tunnel(index);
        if (tunnel == nullptr || source == to_worker_id(current->record.worker()) ||
            demands_.get_reports(tunnel->tenant).empty()) {
          return;
        }
        demands_.track_departure(index, source);
        start_division([] {});
      });
}

void SharePublisher::handle_demand(const proto::NodeDemand& demand) {
  const PoolNode* node = pool_.find_node(to_owner_id(demand.owner()));
  if (node == nullptr) return;
  recipients_.insert(node->owner);
  for (const proto::WorkerDemand& report : demand.workers()) {
    if (report.worker_index() >= node->workers.size()) continue;
    demands_.handle_report({node->owner, static_cast<WorkerIndex>(report.worker_index())}, report);
  }
}

void SharePublisher::start_division(Task on_completion) {
  is_division_requested_ = job_.is_running();
  if (job_.is_running() || (pool_.get_shared_commitments().empty() && recipients_.empty())) return;
  plans_.clear();
  collect_inherited_rates();
  auto divide_next = [this, last_tenant = std::string()]() mutable {
    const auto entry = pool_.get_shared_commitments().upper_bound(last_tenant);
    if (entry == pool_.get_shared_commitments().end()) return false;
    last_tenant = entry->first;
    plan_tenant(entry->first, entry->second);
    return true;
  };
  const auto send_next = [this] {
    if (recipients_.empty()) return false;
    send_shares(recipients_.extract(recipients_.begin()).value());
    return true;
  };
  job_.start_phases({divide_next, send_next}, [this, on_completion = std::move(on_completion)] {
    demands_.remove_stale_entries();
    std::erase_if(controllers_, [this](const auto& entry) {
      return !pool_.get_shared_commitments().contains(entry.first);
    });
    on_completion();
    if (is_division_requested_) start_division([] {});
  });
}

// Tunnels fail over before the RepairLoop has changed their reservations.
void SharePublisher::collect_inherited_rates() {
  for (const auto& [owner, indexes] : reservations_.get_tunnels_by_owner()) {
    if (owner.is_zero() || pool_.find_node(owner) != nullptr) continue;
    for (const TunnelIndex index : reservations_.list_assigned_tunnels(owner)) {
      const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
      plans_[tunnel.fallback].inherited += tunnel.rate;
      demands_.track_departure(index, tunnel.worker);
    }
  }
}

void SharePublisher::plan_tenant(const std::string& tenant, const SharedCommitment& commitment) {
  Parts parts = list_parts(tenant);
  divide_commitment(tenant, commitment, parts);
  const std::optional<proto::FairRates> fair_rates = update_fair_rates(tenant, commitment);
  for (auto& [worker, part] : parts) {
    part.tenant = tenant;
    part.fair_rates = fair_rates;
    if (commitment.get_max_rate(pool_.get_wall_time()) == Rate{}) part.committed.reset();
    plans_[worker].parts.push_back(std::move(part));
    recipients_.insert(worker.owner);
  }
}

// A fallback needs the fair rates for a failover without a scheduler. A worker that the tenant's
// tunnels have left keeps them until it has reported their last traffic.
SharePublisher::Parts SharePublisher::list_parts(const std::string& tenant) const {
  Parts parts;
  for (const auto& [worker, counts] : reservations_.get_tenant_workers(tenant)) {
    if (pool_.find_worker(worker) == nullptr) continue;
    parts[worker].tunnel_count = counts.assigned_count;
  }
  for (const auto& [worker, report] : demands_.get_reports(tenant)) {
    if (pool_.find_worker(worker) == nullptr) continue;
    Part& part = parts[worker];
    part.reported_tunnel_count = report.tunnels_size() + report.unlisted_tunnel_count();
    part.demand = Demand::from_proto(report.unlisted_total());
    part.unlisted_excess = part.demand.excess;
  }
  return parts;
}

void SharePublisher::divide_commitment(const std::string& tenant,
                                       const SharedCommitment& commitment, Parts& parts) {
  std::map<WorkerId, TwoWayRate> departing_excesses;
  for (const auto& [index, tracked] : demands_.update_demands(tenant, context_.loop.get_time())) {
    const auto& [demand, worker, is_listed] = tracked;
    const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
    for (const WorkerId& source : tunnel.sources) departing_excesses[source] += demand.excess;
    if (!parts.contains(worker)) {
      reservations_.set_share(index, {});
      continue;
    }
    Part& part = parts[worker];
    if (worker != tunnel.worker) ++part.tunnel_count;
    part.demand.add_demand(demand);
    part.tracked_excesses.emplace_back(index, demand.excess);
    if (!is_listed) part.arriving_excess += demand.excess;
  }
  for (auto& [worker, part] : parts) {
    // Once a report covers the arriving tunnels, its unlisted total includes them.
    if (part.reported_tunnel_count < part.tunnel_count) continue;
    const TwoWayRate duplicate = get_minimum(part.arriving_excess, part.unlisted_excess);
    part.unlisted_excess += duplicate * -1;
    part.demand.excess += duplicate * -1;
  }
  const WallTime wall_time = context_.loop.get_wall_time();
  const std::vector<TwoWayRate> shares =
      divide_rate(commitment.get_rate(wall_time, wall_time), parts);
  for (std::size_t index = 0; auto& [worker, part] : parts) {
    part.tier = commitment.tier;
    part.committed = shares[index++];
    update_tunnel_shares(worker, part);
    // A moving tunnel runs on only one of its workers at a time.
    *part.committed += departing_excesses[worker];
  }
}

std::optional<proto::FairRates> SharePublisher::update_fair_rates(
    const std::string& tenant, const SharedCommitment& commitment) {
  const WallTime wall_time = context_.loop.get_wall_time();
  const double peak_rate = commitment.get_peak_bits_per_second(wall_time);
  if (peak_rate == 0) {
    controllers_.erase(tenant);
    return std::nullopt;
  }
  PeakTotals inbound;
  PeakTotals outbound;
  for (const auto& [worker, report] : demands_.get_reports(tenant)) {
    inbound.add_report(report.inbound());
    outbound.add_report(report.outbound());
  }
  const auto update_direction = [&](FairRateController& controller, const TrafficRate& shared_rate,
                                    const PeakTotals& totals) {
    const PeakLimits limits{peak_rate, shared_rate.bits_per_second,
                            reservations_.get_tenant_tunnels(tenant).size()};
    return static_cast<float>(
        controller.update_fair_rate(limits, totals, context_.loop.get_time()));
  };
  const TwoWayRate shared_rate = commitment.get_rate(wall_time, wall_time);
  FairRateControllers& controllers = controllers_[tenant];
  proto::FairRates rates;
  rates.set_inbound_bits_per_second(
      update_direction(controllers.inbound, shared_rate.inbound, inbound));
  rates.set_outbound_bits_per_second(
      update_direction(controllers.outbound, shared_rate.outbound, outbound));
  return rates;
}

// The tunnels of a part draw on one bucket, so each gets the same fraction of its demand.
void SharePublisher::update_tunnel_shares(const WorkerId& worker, const Part& part) {
  const TwoWayRate served = get_minimum(*part.committed, part.demand.excess);
  const auto get_share = [&](const TwoWayRate& excess) {
    return Rate::create_in_tier(part.tier, scale_by_ratio(served, excess, part.demand.excess));
  };
  for (const auto& [index, excess] : part.tracked_excesses) {
    reservations_.set_share(index, get_share(excess));
  }
  plans_[worker].unlisted_shares += get_share(part.unlisted_excess);
}

// Tunnels' own commitments go first. If the shares exceed the rest of the worker, each is limited
// to the same multiple of its demand.
proto::WorkerShares SharePublisher::make_worker_shares(const WorkerId& worker) {
  constexpr double max_multiple = 8;
  constexpr double precision = 0.001;
  const WorkerPlan& plan = plans_[worker];
  const WorkerReservation& reservation = *pool_.find_worker(worker);
  const auto get_share = [](const Part& part, std::optional<double> multiple) {
    const TwoWayRate committed = part.committed.value_or(TwoWayRate{});
    return multiple ? get_minimum(committed, part.demand.excess * *multiple) : committed;
  };
  const auto fits_worker = [&](std::optional<double> multiple) {
    Rate total = reservation.get_assigned() + plan.inherited;
    for (const Part& part : plan.parts)
      total += Rate::create_in_tier(part.tier, get_share(part, multiple));
    return total.fits_within(reservation.get_capacity(), pool_.get_options().overcommit_ratio);
  };
  std::optional<double> multiple;
  if (!fits_worker(multiple)) {
    multiple = 0;
    double step = max_multiple;
    while ((step /= 2) > precision) {
      if (fits_worker(*multiple + step)) *multiple += step;
    }
  }
  proto::WorkerShares shares;
  for (const Part& part : plan.parts) {
    proto::TenantShare& share = *shares.add_tenants();
    share.set_tenant(part.tenant);
    if (part.committed) *share.mutable_committed() = to_proto(get_share(part, multiple));
    if (part.fair_rates) *share.mutable_fair_rates() = *part.fair_rates;
  }
  return shares;
}

void SharePublisher::send_shares(const OwnerId& owner) {
  const PoolNode* node = pool_.find_node(owner);
  if (node == nullptr) return;
  proto::ControlMessage message;
  proto::NodeShares& shares = *message.mutable_node_shares();
  *shares.mutable_owner() = to_proto(owner);
  for (WorkerId worker{owner, 0}; worker.index < node->workers.size(); ++worker.index) {
    *shares.add_workers() = make_worker_shares(worker);
    reservations_.set_unlisted_shares(worker, plans_[worker].unlisted_shares);
    if (plans_[worker].parts.empty()) demands_.remove_report(worker);
  }
  const proto::NodeDescriptor& descriptor = context_.state.nodes.find_record(owner)->node();
  context_.transport.send_message(to_incarnation_id(descriptor.incarnation()), std::move(message));
}

}  // namespace ipsecgw
