#include "data_plane/node/transfer_driver.h"

#include "data_plane/transfer/transfer_relay.h"
#include "shared/common/log.h"
#include "shared/common/message_validation.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/reserved_entries.h"

namespace ipsecgw {
namespace {

// Longer than a source that can be reached takes to answer.
constexpr Duration relay_delay = 2 * (end_marker_timeout + barrier_timeout);
constexpr Duration backlog_poll_interval = 200us;

// A longer duration is reduced to 71 minutes, so the result stays a lower bound.
std::uint32_t count_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<Duration::rep>(duration / 1us, 0, UINT32_MAX));
}

// A fast tunnel can fill new pages faster than the kernel supplies them, which prolongs its pause.
// So the target of a planned move takes those page faults before it is steered to.
void prefault_move_buffers(const proto::AcquireCommand& command) {
  constexpr std::uint64_t max_byte_count = 4U << 20U;
  constexpr std::uint64_t pauses_per_second = 32;  // Covers 16 ms in both directions.
  if (command.predecessors().empty() || !command.predecessors(0).has_live()) return;
  const auto bytes_per_second =
      static_cast<std::uint64_t>(get_commitment(command.spec()).get_mean().bits_per_second / 8);
  PacketBuffer<>::prefault_memory(std::min(bytes_per_second / pauses_per_second, max_byte_count));
}

void merge_sealed_entry(HostedTunnel& tunnel, const proto::LedgerEntry& entry,
                        RollbackGuard& guard) {
  if (entry.sa_id() == deletion_watermark_id) {
    guard.merge_source_watermark(static_cast<Revision>(entry.outbound_limit()));
  }
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    if (entry.sa_id() == child.sa->get_id()) {
      child.sa->get_counters().merge_sealed_entry(entry);
    } else if (entry.sa_id() == get_successor_entry_id(child.sa->get_id())) {
      guard.merge_source_successor(entry.outbound_limit());
    }
  }
}

void exhaust_sa_if_unsafe(const HostedTunnel& tunnel, InstalledSa& sa, const RollbackGuard& guard) {
  if (sa.get_registered_epoch() == tunnel.ownership.get_acquired_epoch() ||
      guard.can_use_sa(sa.get_creation_revision(), sa.get_counters().is_known)) {
    return;
  }
  log_warning(
      "child SA {sa_id} of tunnel {tunnel_index} must be replaced: it may have been used by a "
      "worker that the store does not name, as after a rollback of the store",
      sa.get_id(), tunnel.index);
  sa.get_counters().exhaust_numbers();
}

void apply_counter_source(HostedTunnel& tunnel, Epoch epoch, const proto::CounterSource& source,
                          RollbackGuard& guard) {
  const WorkerId predecessor = to_worker_id(source.worker());
  if (!tunnel.ownership.is_pending(epoch, predecessor)) return;
  if (source.has_live()) {
    tunnel.ownership.set_predecessor_address(predecessor, {to_incarnation_id(source.incarnation()),
                                                           to_endpoint(source.live().ledger())});
  } else if (source.has_sealed()) {
    for (const proto::LedgerEntry& entry : source.sealed().entries()) {
      merge_sealed_entry(tunnel, entry, guard);
    }
    tunnel.ownership.record_collection(predecessor);
  }
}

}  // namespace

TransferDriver::TransferDriver(const WorkerId& worker, TunnelTable& tunnels, PacketPath& packets,
                               LedgerReplicator& ledger, NodeChannel& channel,
                               TunnelReporter& reporter, WorkerCounters& counters)
    : worker_(worker),
      tunnels_(tunnels),
      packets_(packets),
      ledger_(ledger),
      reporter_(reporter),
      counters_(counters),
      outbox_(channel) {}

void TransferDriver::handle_acquire(const proto::AcquireCommand& command,
                                    const SharedRoutes& routes, TimePoint current_time) {
  if (to_worker_id(command.worker()) != worker_) return;
  if (command.spec().has_network()) start_acquire(command, current_time);
  HostedTunnel* tunnel = tunnels_.find_tunnel(command.tunnel_index());
  if (tunnel == nullptr || tunnel->uid != command.spec().tunnel_uid()) return;

  if (tunnel->ownership.get_phase() != OwnershipPhase::idle &&
      tunnel->ownership.get_acquired_epoch() == command.epoch()) {
    if (command.is_steered()) tunnel->release_requests.mark_steered();
    tunnel->peer.record_command();
    tunnels_.apply_spec(*tunnel, command.spec(), routes, current_time);
    const bool is_new_sa_set = tunnels_.apply_sa_set(*tunnel, command.sa_set());
    for (const proto::CounterSource& source : command.predecessors()) {
      apply_counter_source(*tunnel, command.epoch(), source,
                           tunnels_.get_rollback_guard(tunnel->index));
    }
    request_releases(*tunnel, current_time);
    advance_registration(*tunnel, current_time);
    // The packets of a pending SPI precede those that arrive after its keys.
    if (is_new_sa_set && tunnel->is_forwarding()) packets_.resume_packets(tunnel->index);
  }
  // No front end waits to learn that a standby buffers, so only its activation is reported.
  if (command.standby_sa_set_version() == 0) reporter_.report_tunnel(*tunnel);
}

void TransferDriver::start_acquire(const proto::AcquireCommand& command, TimePoint current_time) {
  const TunnelIndex index = command.tunnel_index();
  std::vector<WorkerId> predecessors;
  predecessors.reserve(command.predecessors_size());
  for (const proto::CounterSource& source : command.predecessors()) {
    predecessors.push_back(to_worker_id(source.worker()));
  }
  if (!tunnels_.get_ownership(index).start_acquire(command.epoch(), worker_, predecessors)) return;
  // Predecessors are ordered by epoch.
  const Epoch first_epoch = predecessors.empty() ? 0 : command.predecessors(0).epoch();
  std::vector<WorkerId> holders = std::move(predecessors);
  holders.push_back(worker_);
  tunnels_.get_rollback_guard(index).start_acquire(first_epoch, command.epoch(), holders);

  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel != nullptr && tunnel->uid != command.spec().tunnel_uid()) {
    // The index was reused, and the discard of the deleted tunnel has not arrived.
    erase_tunnel(*std::exchange(tunnel, nullptr));
  }
  if (tunnel == nullptr) tunnel = &tunnels_.create_tunnel(index, command.spec());
  prefault_move_buffers(command);
  tunnel->drain = {};
  tunnel->release_requests.start_acquire(packets_.get_queues().has_packets(index), current_time);
}

void TransferDriver::request_releases(HostedTunnel& tunnel, TimePoint current_time) {
  const std::span predecessors = tunnel.ownership.get_pending_predecessors();
  ReleaseRequests& requests = tunnel.release_requests;
  if (predecessors.empty() || current_time < requests.get_request_time()) return;
  for (const PendingPredecessor& predecessor : predecessors) {
    if (!predecessor.address) continue;
    proto::ReleaseRequest request;
    request.set_tunnel_index(tunnel.index);
    request.set_epoch(tunnel.ownership.get_acquired_epoch());
    *request.mutable_source() = to_proto(predecessor.worker);
    request.set_is_steered(requests.is_steered());
    request.set_successor(make_successor(request.epoch(), worker_));
    request.set_microseconds_since_acquire(
        count_microseconds(current_time - requests.get_acquire_time()));
    outbox_.queue_request(*predecessor.address, std::move(request));
    if (!requests.is_steered() || current_time - requests.get_wait_start_time() < relay_delay) {
      continue;
    }
    for (const NodeAddress& relay : relays_) outbox_.add_relay(*predecessor.address, relay);
  }
  requests.record_request(current_time);
  timers_.add_waiter(requests.get_request_time(), tunnel.index);
}

void TransferDriver::handle_pause(TunnelIndex index, TimePoint current_time) {
  HostedTunnel& tunnel = *tunnels_.find_tunnel(index);
  tunnel.release_requests.start_pause(current_time);
  request_releases(tunnel, current_time);
}

Expected<void, DropReason> TransferDriver::handle_message(const NodeMessage& message,
                                                          TimePoint current_time) {
  proto::TransferBatch batch;
  if (!batch.ParseFromArray(message.payload.data(), static_cast<int>(message.payload.size())) ||
      !has_valid_addresses(batch)) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  for (const proto::ReleaseResponse& response : batch.responses()) {
    handle_response(response, current_time);
  }
  for (const proto::ReleaseRequest& request : batch.requests()) {
    handle_request(request, message.sender, current_time);
  }
  return {};
}

// The target repeats its request, so a release that comes later is relayed in answer to that.
Expected<void, DropReason> TransferDriver::handle_relayed_message(const NodeMessage& message,
                                                                  TimePoint current_time) {
  ASSIGN_OR_RETURN(const NodeMessage inner, remove_relay_header(message));
  outbox_.add_relay(inner.sender, message.sender);
  return handle_message(inner, current_time);
}

void TransferDriver::set_relays(const proto::WitnessSet& witnesses) {
  relays_.clear();
  for (const proto::Witness& witness : witnesses.witnesses()) {
    relays_.push_back({to_incarnation_id(witness.incarnation()), to_endpoint(witness.endpoint())});
  }
}

void TransferDriver::handle_response(const proto::ReleaseResponse& response,
                                     TimePoint current_time) {
  HostedTunnel* tunnel = tunnels_.find_tunnel(response.tunnel_index());
  const WorkerId source = to_worker_id(response.source());
  if (tunnel == nullptr || !tunnel->ownership.is_pending(response.epoch(), source)) return;
  RollbackGuard& guard = tunnels_.get_rollback_guard(tunnel->index);
  guard.merge_source_watermark(response.deletion_watermark());
  guard.merge_source_successor(response.previous_successor());
  if (response.has_share()) {
    const TimePoint min_export_time = tunnel->release_requests.get_acquire_time() +
                                      response.share().microseconds_since_acquire() * 1us;
    tunnel->meters.import_share(response.share(), std::min(min_export_time, current_time),
                                current_time);
  }
  if (response.has_counters()) {
    // The source may hold an SA that a later set has removed.
    InstalledSa* sa = tunnel->sas.find_sa(response.counters().sa_id());
    if (sa != nullptr) sa->get_counters().merge_release(response.counters());
    tunnel->ownership.record_released_sa(source, response.counters().sa_id(), response.sa_count());
  } else {
    tunnel->ownership.record_collection(source);
  }
  advance_registration(*tunnel, current_time);
}

void TransferDriver::advance_registration(HostedTunnel& tunnel, TimePoint current_time) {
  Ownership& ownership = tunnel.ownership;
  if (ownership.get_phase() == OwnershipPhase::idle) return;
  if (ownership.get_phase() == OwnershipPhase::collecting && !ownership.start_registration()) {
    return;
  }
  const bool is_activation = ownership.get_phase() == OwnershipPhase::registering;
  if (!is_activation && tunnel.sas.is_registered()) return;

  LedgerRound round = 0;
  const Epoch epoch = ownership.get_acquired_epoch();
  RollbackGuard& guard = tunnels_.get_rollback_guard(tunnel.index);
  for (const InstalledSaSet::Child& child : tunnel.sas.get_children()) {
    exhaust_sa_if_unsafe(tunnel, *child.sa, guard);
    round = std::max(round, child.sa->register_counters(epoch, worker_, ledger_));
    ledger_.delete_entry(get_successor_entry_id(child.sa->get_id()), epoch);
  }
  guard.finish_acquire();
  if (round > ledger_.get_committed_round()) {
    registration_waiters_.add_waiter(round, tunnel.index);
    ledger_.expedite_round();
    return;
  }
  tunnel.sas.mark_registered();
  if (is_activation) activate_tunnel(tunnel, current_time);
  packets_.resume_packets(tunnel.index);
  reporter_.report_tunnel(tunnel);
}

void TransferDriver::activate_tunnel(HostedTunnel& tunnel, TimePoint current_time) {
  tunnel.ownership.activate();
  counters_.activations.increment();
  if (!packets_.get_queues().has_packets(tunnel.index)) return;
  counters_.pauses.increment();
  counters_.pause_nanoseconds.increment(
      (current_time - tunnel.release_requests.get_wait_start_time()).count());
}

void TransferDriver::handle_commit(TimePoint current_time) {
  while (const auto index = registration_waiters_.pop_waiter(ledger_.get_committed_round())) {
    HostedTunnel* tunnel = tunnels_.find_tunnel(*index);
    if (tunnel != nullptr) advance_registration(*tunnel, current_time);
  }
}

void TransferDriver::handle_request(const proto::ReleaseRequest& request, const NodeAddress& sender,
                                    TimePoint current_time) {
  const TunnelIndex index = request.tunnel_index();
  if (to_worker_id(request.source()) != worker_ ||
      !tunnels_.get_ownership(index).can_release(request.epoch())) {
    return;
  }
  const ReleaseTarget target{request.epoch(), sender, request.successor(),
                             current_time - request.microseconds_since_acquire() * 1us};
  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  const bool may_have_packets_in_flight = tunnel != nullptr && !tunnel->sas.is_empty() &&
                                          tunnel->ownership.get_phase() == OwnershipPhase::active;
  if (!may_have_packets_in_flight) return release_tunnel(index, target, current_time);
  tunnel->drain.handle_release_request(target, request.is_steered());
  advance_drain(*tunnel, current_time);
}

void TransferDriver::handle_end_marker(TunnelIndex index, Epoch epoch, FrontendId frontend,
                                       TimePoint current_time) {
  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel == nullptr || epoch <= tunnel->ownership.get_acquired_epoch()) return;
  tunnel->drain.handle_end_marker(frontend);
  advance_drain(*tunnel, current_time);
}

void TransferDriver::handle_barrier(const OutputBarrier& barrier, TimePoint current_time) {
  HostedTunnel* tunnel = tunnels_.find_tunnel(barrier.tunnel_index);
  if (tunnel == nullptr || barrier.epoch != tunnel->ownership.get_acquired_epoch()) return;
  tunnel->drain.handle_barrier();
  advance_drain(*tunnel, current_time);
}

void TransferDriver::advance_drain(HostedTunnel& tunnel, TimePoint current_time) {
  const std::optional<ReleaseTarget>& target = tunnel.drain.get_target();
  if (!target || tunnel.ownership.get_phase() != OwnershipPhase::active) return;
  const TimePoint retry_time = current_time + backlog_poll_interval;
  if (packets_.get_queues().has_backlog(tunnel.index)) {
    return timers_.add_waiter(retry_time, tunnel.index);
  }
  const DrainAction action = tunnel.drain.poll_action(
      tunnel.egress.get_candidates(), link_read_time_.value_or(current_time), current_time);
  if (action == DrainAction::release) {
    if (tunnel.drain.has_timed_out()) counters_.drain_timeouts.increment();
    return release_tunnel(tunnel.index, *target, current_time);
  }
  if (action == DrainAction::write_barrier) packets_.write_barrier(tunnel);
  const TimePoint deadline = tunnel.drain.get_deadline();
  if (deadline == TimePoint::max()) return;
  timers_.add_waiter(deadline > current_time ? deadline : retry_time, tunnel.index);
}

void TransferDriver::release_tunnel(TunnelIndex index, const ReleaseTarget& target,
                                    TimePoint current_time) {
  Ownership& ownership = tunnels_.get_ownership(index);
  const bool was_idle = ownership.get_phase() == OwnershipPhase::idle;
  ownership.release(target.epoch);
  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel != nullptr && !was_idle) {
    counters_.releases.increment();
    packets_.resume_packets(tunnel->index);
    tunnels_.collect_traffic(*tunnel, /*is_departure=*/true);
    reporter_.report_tunnel(*tunnel);
  }

  proto::ReleaseResponse response;
  response.set_tunnel_index(index);
  response.set_epoch(target.epoch);
  *response.mutable_source() = to_proto(worker_);
  RollbackGuard& guard = tunnels_.get_rollback_guard(index);
  response.set_deletion_watermark(guard.get_deletion_watermark());
  response.set_previous_successor(guard.record_release(target.successor));
  const auto has_counters = [](const auto& child) { return child.sa->get_counters().is_known; };
  if (tunnel == nullptr || std::ranges::none_of(tunnel->sas.get_children(), has_counters)) {
    return outbox_.queue_response(target.address, std::move(response));
  }
  if (auto share = tunnel->meters.export_share(current_time)) {
    share->set_microseconds_since_acquire(
        count_microseconds(current_time - target.max_acquire_time));
    *response.mutable_share() = *share;
  }
  response.set_sa_count(
      static_cast<std::uint32_t>(std::ranges::count_if(tunnel->sas.get_children(), has_counters)));
  for (const InstalledSaSet::Child& child : tunnel->sas.get_children()) {
    if (!has_counters(child)) continue;
    // Witnesses keep the SA's entry for seconds after the discard, although it is outdated by then.
    const SaId entry_id = get_successor_entry_id(child.sa->get_id());
    ledger_.raise_outbound_limit(ledger_.open_entry(entry_id, ownership.get_acquired_epoch()),
                                 target.successor);
    *response.mutable_counters() = child.sa->get_counters().export_counters(child.sa->get_id());
    outbox_.queue_response(target.address, response);
  }
}

void TransferDriver::handle_discard(const proto::DiscardCommand& command) {
  if (to_worker_id(command.worker()) != worker_) return;
  const TunnelIndex index = command.tunnel_index();
  const bool is_accepted = tunnels_.get_ownership(index).discard(command.epoch());
  if (HostedTunnel* tunnel = tunnels_.find_tunnel(index)) {
    if (!is_accepted) return reporter_.report_tunnel(*tunnel);
    erase_tunnel(*tunnel);
  }
  reporter_.report_discard(index, command.epoch());
}

void TransferDriver::erase_tunnel(HostedTunnel& tunnel) {
  packets_.drop_waiting_packets(tunnel);
  tunnels_.erase_tunnel(tunnel);
}

void TransferDriver::run_timers(TimePoint current_time) {
  while (const auto index = timers_.pop_waiter(current_time)) {
    HostedTunnel* tunnel = tunnels_.find_tunnel(*index);
    if (tunnel == nullptr) continue;
    request_releases(*tunnel, current_time);
    advance_drain(*tunnel, current_time);
  }
  link_read_time_.reset();
  outbox_.flush_messages();
}

}  // namespace ipsecgw
