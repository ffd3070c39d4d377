#include "control_plane/controller/lease_manager.h"

#include <algorithm>

#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

// A controller receives shards from live holders only after being connected for this long.
constexpr Duration handover_delay = 1s;
constexpr int minority_timeout_factor = 4;
constexpr Duration minority_backoff = 10s;

}  // namespace

LeaseManager::LeaseManager(ControllerContext& context, const LeaseOptions& options,
                           Listener& listener)
    : context_(context),
      incarnation_(context.transport.get_local_member().incarnation),
      options_(options),
      listener_(listener),
      monitor_(context, options.failure_timeout),
      tick_timer_(context.loop),
      start_timer_(context.loop) {
  subscription_ = context.state.leases.add_listener(
      [this](std::uint32_t lease_index, const auto* /*previous*/, const auto* /*current*/) {
        if (held_leases_.erase(lease_index) > 0) {
          last_loss_time_ = context_.loop.get_time();
          has_lost_lease_ = true;
          listener_.handle_lease_lost(lease_index);
        }
        if (!start_timer_.is_pending()) {
          start_timer_.start_once(0s, [this] { start_acquired_leases(); });
        }
      });
  tick_timer_.start_periodic(ControllerMonitor::tick_interval, [this] { handle_tick(); });
}

void LeaseManager::handle_message(const Member& sender, const proto::ControlMessage& message) {
  if (message.has_controller_heartbeat()) {
    monitor_.handle_heartbeat(sender.incarnation, message.controller_heartbeat());
  }
}

void LeaseManager::handle_tick() {
  monitor_.handle_tick();
  std::set<IncarnationId> peers;
  for (const auto& [controller, duration] : monitor_.get_connection_durations()) {
    if (controller != incarnation_) peers.insert(controller);
  }
  listener_.handle_peers(peers);
  is_isolated_ = has_lost_lease_ && monitor_.is_store_reachable();
  if (!monitor_.is_store_reachable()) return;
  backoff_.remove_expired_entries(context_.loop.get_time());
  std::vector<IncarnationId> connected;
  std::vector<IncarnationId> stable;
  for (const auto& [controller, duration] : monitor_.get_connection_durations()) {
    backoff_.record_connection(controller);
    connected.push_back(controller);
    if (duration >= handover_delay * backoff_.get_handover_factor(controller)) {
      stable.push_back(controller);
    }
  }
  const std::optional<Duration> takeover_timeout = get_takeover_timeout(connected.size());

  for (std::uint32_t index = 0; index <= scheduler_lease_index; ++index) {
    const proto::LeaseRecord* lease = context_.state.leases.find_record(index);
    // An unheld lease counts as silent since this controller's start, which gives controllers that
    // start together the time to connect.
    const IncarnationId holder = lease ? to_incarnation_id(lease->holder()) : IncarnationId();
    if (is_isolated_ && std::ranges::count(connected, holder) > 0) is_isolated_ = false;
    if (pending_writes_.contains(index)) continue;
    if (holder == incarnation_) {
      const IncarnationId preferred = *select_by_rendezvous_hash(index, stable);
      if (preferred != holder && index != scheduler_lease_index) write_lease(index, preferred);
    } else if (takeover_timeout &&
               monitor_.get_silence_duration(holder) >=
                   std::max(*takeover_timeout,
                            options_.failure_timeout * backoff_.get_timeout_factor(holder))) {
      backoff_.record_silence(holder, context_.loop.get_time());
      if (*select_by_rendezvous_hash(index, connected) == incarnation_) {
        write_lease(index, incarnation_);
      }
    }
  }
}

// A controller without a majority is more likely cut off than the last survivor, so it acts after
// the others would. If they then take leases from it, they are alive, and it backs off.
std::optional<Duration> LeaseManager::get_takeover_timeout(std::size_t connected_count) {
  if (2 * connected_count > options_.controller_count) {
    last_loss_time_.reset();
    return options_.failure_timeout;
  }
  if (last_loss_time_ && context_.loop.get_time() - *last_loss_time_ < minority_backoff) {
    return std::nullopt;
  }
  return options_.failure_timeout * minority_timeout_factor;
}

void LeaseManager::write_lease(std::uint32_t lease_index, const IncarnationId& holder) {
  const proto::LeaseRecord* previous = context_.state.leases.find_record(lease_index);
  proto::LeaseRecord lease;
  *lease.mutable_holder() = to_proto(holder);
  lease.set_epoch(previous ? previous->epoch() + 1 : 1);
  Transaction transaction{.priority = CommitPriority::membership};
  context_.state.leases.add_put(transaction, lease_index, lease);
  pending_writes_.insert(lease_index);
  context_.store.commit_transaction(
      std::move(transaction), scope_.bind_callback([this, lease_index](CommitOutcome /*outcome*/) {
        pending_writes_.erase(lease_index);
      }));
}

void LeaseManager::start_acquired_leases() {
  for (const auto& [index, entry] : context_.state.leases.get_entries()) {
    if (to_incarnation_id(entry.record.holder()) == incarnation_ &&
        held_leases_.insert(index).second) {
      listener_.handle_lease_acquired(
          index, Lease{entry.record.epoch(), context_.state.leases.get_condition(index)});
    }
  }
}

}  // namespace ipsecgw
