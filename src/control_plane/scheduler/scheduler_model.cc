#include "control_plane/scheduler/scheduler_model.h"

#include "control_plane/scheduler/table_follower.h"

namespace ipsecgw {
namespace {

// A tunnel's records change several times within it, and are loaded once.
constexpr Duration load_delay = 100ms;

tl::unexpected<Error> make_drain_conflict_error() {
  return make_error(ErrorCode::resource_exhausted, "a running drain needs the capacity");
}

}  // namespace

SchedulerModel::SchedulerModel(const ModelContext& context, const PoolOptions& options)
    : state_(context.state),
      resources_(context, options, make_resource_callbacks()),
      reservations_(state_, options,
                    {.on_node_change = [this] { callbacks_.on_node_change(); },
                     .on_move_completion = [this] { callbacks_.on_capacity_release(); }}),
      planner_(state_, reservations_, context.random.generate_integer<std::uint64_t>()),
      load_job_(context.loop),
      load_timer_(context.loop) {
  follow_table(state_.tokens);
  follow_table(state_.tenants);
  follow_table(state_.networks);
  follow_table(state_.endpoints);
  follow_table(state_.users);
  follow_table(state_.tunnels);
  follow_reservations();
  schedule_loading();
}

template <typename Key, typename Record>
void SchedulerModel::follow_table(const Table<Key, Record>& table) {
  const auto follower = std::make_shared<TableFollower<Key, Record>>(
      table, [this](const Record& record) { resources_.load_record(record); },
      [this](const Record& record) { resources_.unload_record(record); },
      [this] { schedule_loading(); });
  followers_.emplace_back([follower] { return follower->load_next_record(); });
}

// A reservation also depends on records other than its tunnel's.
void SchedulerModel::follow_reservations() {
  const auto mark_outdated = [this](TunnelIndex index, const auto*... /*entries*/) {
    outdated_reservations_.insert(index);
    schedule_loading();
  };
  const auto handle_network = [this, mark_outdated](Vni /*vni*/, const auto* previous,
                                                    const auto* current) {
    if (previous == nullptr || current == nullptr ||
        (previous->record.frontend_group() == current->record.frontend_group() &&
         previous->record.allows_transit() == current->record.allows_transit())) {
      return;
    }
    // A damaged record names no tenant.
    const std::string& tenant = std::max(previous->record.tenant(), current->record.tenant());
    for (const TunnelIndex index : reservations_.get_tenant_tunnels(tenant)) mark_outdated(index);
  };
  const auto handle_settings = [this](const std::string& name, const auto*... /*entries*/) {
    reservations_.set_draining(name, state_.is_node_draining(name));
  };
  subscriptions_ = {state_.assignments.add_listener(mark_outdated),
                    state_.placements.add_listener(mark_outdated),
                    state_.networks.add_listener(handle_network),
                    state_.node_settings.add_listener(handle_settings)};
  followers_.emplace_back([this] {
    if (outdated_reservations_.empty()) return false;
    const TunnelIndex index = *outdated_reservations_.begin();
    outdated_reservations_.erase(outdated_reservations_.begin());
    if (reservations_.find_tunnel(index) == nullptr) return true;
    reservations_.extract_tunnel(index);
    reservations_.load_tunnel(*state_.tunnels.find_record(index));
    return true;
  });
}

void SchedulerModel::schedule_loading() {
  if (load_job_.is_running() || load_timer_.is_pending()) return;
  load_timer_.start_once(load_delay, [this] {
    load_job_.start_phases({[this] { return load_next_record(); }}, [] {});
  });
}

bool SchedulerModel::load_next_record() {
  if (std::ranges::any_of(followers_, [](const auto& load_next) { return load_next(); }))
    return true;
  has_caught_up_ = true;
  return false;
}

void SchedulerModel::take_over(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  std::vector<IncrementalJob::Phase> phases = resources_.list_final_load_phases();
  phases.insert(phases.begin(), [this] {
    if (load_next_record()) return true;
    stop_following();
    return false;
  });
  load_timer_.cancel();
  load_job_.start_phases(std::move(phases), [this] {
    is_loaded_ = true;
    callbacks_.on_loaded();
  });
}

void SchedulerModel::stop_following() {
  followers_.clear();
  subscriptions_.clear();
  load_timer_.cancel();
}

void SchedulerModel::stop() {
  stop_following();
  load_job_.cancel();
  callbacks_ = {};
  drain_ = nullptr;
}

bool SchedulerModel::unload_next_record() { return resources_.unload_any_record(); }

ResourceModel::Callbacks SchedulerModel::make_resource_callbacks() {
  return {.on_tunnel_load =
              [this](const proto::TunnelRecord& tunnel) {
                if (!tunnel.is_deleted()) reservations_.load_tunnel(tunnel);
                outdated_reservations_.erase(tunnel.index());
              },
          .set_shared_commitment =
              std::bind_front(&ReservationTable::set_shared_commitment, &reservations_),
          .reserve_capacity = std::bind_front(&SchedulerModel::reserve_capacity, this),
          .reserve_shared_capacity =
              [this](const std::string& tenant, const SharedCommitment& commitment) {
                return admit_shared_commitment(reservations_, tenant, commitment,
                                               callbacks_.handle_shortage);
              },
          .change_frontend_group = std::bind_front(change_frontend_group, std::ref(reservations_)),
          .release_capacity =
              [this](TunnelIndex index) {
                reservations_.extract_tunnel(index);
                callbacks_.on_capacity_release();
              },
          .on_implied_change =
              [this](Change change) { callbacks_.on_implied_change(std::move(change)); }};
}

template <typename Function>
auto SchedulerModel::change_beside_drain(TunnelIndex index, Function change_reservation)
    -> decltype(change_reservation()) {
  if (drain_ == nullptr) return change_reservation();
  std::optional<TunnelReservation> previous;
  if (const TunnelReservation* tunnel = reservations_.find_tunnel(index)) {
    if (drain_->is_affected(*tunnel)) return make_drain_conflict_error();
    previous = *tunnel;
    previous->load = reservations_.get_load(*tunnel);
  }
  auto result = change_reservation();
  if (!result ||
      drain_->admit_change(previous ? &*previous : nullptr, *reservations_.find_tunnel(index))) {
    return result;
  }
  reservations_.extract_tunnel(index);
  if (previous) reservations_.insert_tunnel(index, std::move(*previous));
  return make_drain_conflict_error();
}

Expected<proto::AssignmentRecord> SchedulerModel::reserve_capacity(
    const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints) {
  const TunnelReservation* previous = reservations_.find_tunnel(tunnel.index());
  const bool is_update = previous != nullptr;
  if (is_update && previous->rate == get_reserved_rate(tunnel))
    return make_assignment_record(*previous);
  auto assignment = change_beside_drain(tunnel.index(), [&] {
    return admit_commitment(reservations_, planner_, tunnel, constraints,
                            callbacks_.handle_shortage);
  });
  if (assignment && is_update) callbacks_.on_capacity_release();
  return assignment;
}

Expected<Change> SchedulerModel::move_tunnel(TunnelIndex index, const std::string& node_name) {
  return change_beside_drain(index, [&] { return planner_.move_tunnel(index, node_name); });
}

}  // namespace ipsecgw
