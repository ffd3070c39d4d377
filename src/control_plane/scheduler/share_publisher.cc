#include "control_plane/scheduler/share_publisher.h"

#include "control_plane/placement/share_division.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

// parts maps workers to a Part. Returns their shares of total, in its order.
std::vector<TwoWayRate> divide_rate(const TwoWayRate& total, const auto& parts,
                                    bool Demand::*is_limited) {
  std::vector<TwoWayRate> rates(parts.size());
  std::vector<ShareClaim> claims;
  for (std::size_t dimension = 0; dimension < TwoWayRate::dimension_count; ++dimension) {
    if (total[dimension] <= 0) continue;
    claims.clear();
    for (const auto& [worker, part] : parts) {
      claims.push_back({part.demand.excess[dimension], part.demand.*is_limited,
                        static_cast<double>(part.excesses.size())});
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

// A debt takes nothing from the shared commitment.
void subtract_repayment(TrafficRate& peak, const PeakDebt& debt, const TrafficRate& shared_rate) {
  peak.bits_per_second -= std::clamp(peak.bits_per_second - shared_rate.bits_per_second, 0.0,
                                     debt.get_repayment_rate());
}

}  // namespace

SharePublisher::SharePublisher(ControllerContext& context, ReservationTable& reservations)
    : context_(context), reservations_(reservations), pool_(reservations.get_pool()) {
  assignment_subscription_ = context.state.assignments.add_listener(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        if (previous != nullptr && current != nullptr && demands_.has_demand(index) &&
            to_worker_id(previous->record.worker()) != to_worker_id(current->record.worker())) {
          start_division([] {});
        }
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
  forwarded_traffic_ = demands_.take_forwarded_traffic();
  collect_inherited_rates();
  auto divide_next = [this, last_tenant = std::string()]() mutable {
    const auto entry = pool_.get_shared_commitments().upper_bound(last_tenant);
    if (entry == pool_.get_shared_commitments().end()) return false;
    last_tenant = entry->first;
    divide_commitment(entry->first, entry->second);
    return true;
  };
  const auto send_next = [this] {
    if (recipients_.empty()) return false;
    send_shares(recipients_.extract(recipients_.begin()).value());
    return true;
  };
  job_.start_phases({divide_next, send_next}, [this, on_completion = std::move(on_completion)] {
    demands_.finish_division(pool_);
    std::erase_if(bursts_, [this](const auto& entry) {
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
    }
  }
}

void SharePublisher::divide_commitment(const std::string& tenant,
                                       const SharedCommitment& commitment) {
  std::map<WorkerId, Part> parts;
  struct Departure {
    WorkerId source;
    const Part* target;
    TwoWayRate excess;
  };
  std::vector<Departure> departures;
  for (const TunnelIndex index : reservations_.get_tenant_tunnels(tenant)) {
    const TunnelReservation& tunnel = *reservations_.find_tunnel(index);
    const bool has_failed = pool_.find_node(tunnel.worker.owner) == nullptr;
    const Demand demand = demands_.update_demand(
        index, tunnel, has_failed || !tunnel.sources.empty(), context_.loop.get_time());
    Part& part = parts[has_failed ? tunnel.fallback : tunnel.worker];
    part.tier = std::max(part.tier, tunnel.rate.get_tier());
    part.demand.excess += demand.excess;
    part.demand.is_shed |= demand.is_shed;
    part.demand.is_capped |= demand.is_capped;
    part.excesses.emplace_back(index, demand.excess);
    if (demand.is_arriving) part.arriving_indexes.push_back(index);
    for (const WorkerId& source : tunnel.sources)
      departures.push_back({source, &part, demand.excess});
  }

  const WallTime wall_time = context_.loop.get_wall_time();
  const double peak_bits = commitment.get_peak_bits_per_second(wall_time);
  TwoWayRate peak_of_excess{{peak_bits}, {peak_bits}};
  TwoWayRate total_demand;
  for (const auto& [worker, part] : parts) {
    const TwoWayRate committed_traffic = demands_.get_committed_traffic(worker, tenant);
    peak_of_excess += committed_traffic * -1;
    total_demand += committed_traffic + part.demand.excess;
  }
  const proto::TenantTotals totals = update_totals(tenant, commitment, total_demand);
  const TwoWayRate shared_rate = commitment.get_rate(wall_time, wall_time);
  subtract_repayment(peak_of_excess.inbound, bursts_[tenant].inbound_debt, shared_rate.inbound);
  subtract_repayment(peak_of_excess.outbound, bursts_[tenant].outbound_debt, shared_rate.outbound);
  const auto committed_shares = divide_rate(shared_rate, parts, &Demand::is_shed);
  const auto peak_shares = divide_rate(peak_of_excess, parts, &Demand::is_capped);
  for (std::size_t index = 0; auto& [worker, part] : parts) {
    part.committed = committed_shares[index];
    part.peak = peak_shares[index++];
    update_tunnel_shares(part);
  }
  // A moving tunnel runs on only one of its workers at a time.
  std::map<WorkerId, TwoWayRate> departing_peaks;
  for (const auto& [source, target, excess] : departures) {
    departing_peaks[source] += scale_by_ratio(*target->peak, excess, target->demand.excess);
    parts[source].committed += excess;
  }
  for (const auto& [source, peak] : departing_peaks) {
    parts[source].peak = parts[source].peak.value_or(TwoWayRate{}) + peak;
  }
  for (auto& [worker, part] : parts) {
    part.tenant = tenant;
    part.totals = totals;
    if (peak_bits == 0) part.peak.reset();
    plans_[worker].parts.push_back(std::move(part));
    recipients_.insert(worker.owner);
  }
}

proto::TenantTotals SharePublisher::update_totals(const std::string& tenant,
                                                  const SharedCommitment& commitment,
                                                  const TwoWayRate& demand) {
  const WallTime wall_time = context_.loop.get_wall_time();
  const double peak_bits = commitment.get_peak_bits_per_second(wall_time);
  auto& [inbound, outbound, inbound_debt, outbound_debt] = bursts_[tenant];
  inbound.record_demand(demand.inbound.bits_per_second, peak_bits, context_.loop.get_time());
  outbound.record_demand(demand.outbound.bits_per_second, peak_bits, context_.loop.get_time());
  const TwoWayRate forwarded = forwarded_traffic_[tenant];
  const auto update_debt = [&](PeakDebt& debt, TrafficRate TwoWayRate::*direction) {
    debt.record_traffic((forwarded.*direction).bits_per_second * to_seconds(share_interval),
                        (demand.*direction).bits_per_second, peak_bits, context_.loop.get_time());
    return debt.get_repayment_rate() > 0;
  };
  proto::TenantTotals totals;
  totals.set_has_inbound_debt(update_debt(inbound_debt, &TwoWayRate::inbound));
  totals.set_has_outbound_debt(update_debt(outbound_debt, &TwoWayRate::outbound));
  *totals.mutable_committed() = to_proto(commitment.get_rate(wall_time, wall_time));
  totals.set_peak_bits_per_second(static_cast<float>(peak_bits));
  totals.set_is_inbound_burst_exhausted(inbound.is_exhausted());
  totals.set_is_outbound_burst_exhausted(outbound.is_exhausted());
  for (const WallTime time : {commitment.extra_start_time, commitment.extra_end_time}) {
    if (time <= wall_time) continue;
    proto::TotalsChange& change = *totals.add_changes();
    change.set_delay_milliseconds((time - wall_time) / 1ms);
    *change.mutable_committed() = to_proto(commitment.get_rate(time, time));
    change.set_peak_bits_per_second(static_cast<float>(commitment.get_peak_bits_per_second(time)));
  }
  return totals;
}

// The tunnels of a part draw on one bucket, so each gets the same fraction of its demand.
void SharePublisher::update_tunnel_shares(const Part& part) {
  const TwoWayRate served = get_minimum(part.committed, part.demand.excess);
  for (const auto& [index, excess] : part.excesses) {
    const TwoWayRate share = scale_by_ratio(served, excess, part.demand.excess);
    reservations_.set_share(index, Rate::create_in_tier(part.tier, share));
  }
}

// Tunnels' own commitments go first. If the shares exceed the rest of the worker, each is limited
// to the same multiple of its demand.
proto::WorkerShares SharePublisher::make_worker_shares(const WorkerId& worker) {
  constexpr double max_multiple = 8;
  constexpr double precision = 0.001;
  const WorkerPlan& plan = plans_[worker];
  const WorkerReservation& reservation = *pool_.find_worker(worker);
  const auto get_share = [](const Part& part, std::optional<double> multiple) {
    return multiple ? get_minimum(part.committed, part.demand.excess * *multiple) : part.committed;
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
    if (pool_.get_shared_commitment(part.tenant).get_max_rate(pool_.get_wall_time()) != Rate{}) {
      *share.mutable_committed() = to_proto(get_share(part, multiple));
    }
    if (part.peak) *share.mutable_peak() = to_proto(*part.peak);
    *share.mutable_totals() = part.totals;
    share.mutable_arriving_tunnel_indexes()->Add(part.arriving_indexes.begin(),
                                                 part.arriving_indexes.end());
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
    if (plans_[worker].parts.empty()) demands_.remove_report(worker);
  }
  const proto::NodeDescriptor& descriptor = context_.state.nodes.find_record(owner)->node();
  context_.transport.send_message(to_incarnation_id(descriptor.incarnation()), std::move(message));
}

}  // namespace ipsecgw
