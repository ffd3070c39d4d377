#include "data_plane/node/transfer_driver.h"

#include "shared/common/log.h"
#include "shared/common/message_validation.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/transfer_relay.h"

namespace ipsecgw {
namespace {

// Longer than a source that can be reached takes to answer.
constexpr Duration relay_delay = 2 * (end_marker_timeout + barrier_timeout);
// A failover sends the claims of thousands of tunnels at once, so they are repeated slowly.
constexpr Duration min_claim_interval = 20ms;
constexpr Duration max_claim_interval = 200ms;
constexpr Duration claim_relay_delay = 4 * min_claim_interval;
constexpr Duration backlog_poll_interval = 200us;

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

}  // namespace

TransferDriver::TransferDriver(const WorkerId& worker, TunnelTable& tunnels, PacketPath& packets,
                               LedgerReplicator& ledger, NodeChannel& channel,
                               TunnelReporter& reporter, WorkerCounters& counters,
                               Duration claim_timeout)
    : worker_(worker),
      tunnels_(tunnels),
      packets_(packets),
      ledger_(ledger),
      reporter_(reporter),
      counters_(counters),
      claim_timeout_(claim_timeout),
      outbox_(channel, TransferOutbox::Recipients::workers),
      claim_outbox_(channel, TransferOutbox::Recipients::witnesses) {}

void TransferDriver::handle_acquire(const proto::AcquireCommand& command,
                                    const SharedRoutes& routes, TimePoint current_time) {
  if (to_worker_id(command.worker()) != worker_) return;
  if (command.spec().has_network()) start_acquire(command, current_time);
  HostedTunnel* tunnel = tunnels_.find_tunnel(command.tunnel_index());
  if (tunnel == nullptr || tunnel->uid != command.spec().tunnel_uid()) {
    // The sender has missed a later placement.
    const Epoch fence = tunnels_.get_ownership(command.tunnel_index()).get_fence();
    if (fence >= command.epoch()) reporter_.report_discard(command.tunnel_index(), fence);
    return;
  }

  if (tunnel->ownership.get_phase() != OwnershipPhase::idle &&
      tunnel->ownership.get_acquired_epoch() == command.epoch()) {
    if (!command.is_takeover()) tunnel->ownership.confirm_takeover();
    if (command.is_steered()) tunnel->release_requests.mark_steered();
    tunnels_.apply_spec(*tunnel, command.spec(), routes, current_time);
    receive_sa_sets(*tunnel, command);
    if (tunnel->collector) tunnel->collector->apply_command(command);
    request_records(*tunnel, current_time);
    advance_registration(*tunnel, current_time);
  }
  // No front end waits to learn that a standby buffers, so only its activation is reported. A move
  // is reported with its first request, so that the pause does not include the round before it.
  const bool awaits_start_round = tunnel->collector && tunnel->collector->has_live_predecessor() &&
                                  tunnel->tenures.get_start_round() > ledger_.get_committed_round();
  if (!command.is_takeover() && !awaits_start_round) reporter_.report_tunnel(*tunnel);
}

void TransferDriver::receive_sa_sets(HostedTunnel& tunnel, const proto::AcquireCommand& command) {
  SessionReplica& session = tunnel.session;
  if (session.is_selected()) {
    if (!session.accept_proposal(command.sa_set())) return;
    return tunnel.tenures.name_session_record(session.get_newest_name(), ledger_);
  }
  if (command.lost_record_id() != 0) session.abandon_record(command.lost_record_id());
  if (session.add_candidate(command.sa_set())) tunnels_.apply_sa_set(tunnel, command.sa_set());
  for (const proto::SaSet& sa_set : command.proposed_sa_sets()) {
    if (session.add_candidate(sa_set)) tunnels_.apply_sa_set(tunnel, sa_set);
  }
}

// The SAs change only afterwards, so no ledger has the counters of an SA that its record lacks.
void TransferDriver::advance_commit(HostedTunnel& tunnel) {
  if (!tunnel.session.has_unfinished_commit()) return;
  if (!poll_round(tunnel.tenures.get_session_round(), tunnel.index)) return;
  tunnels_.apply_sa_set(tunnel, tunnel.session.finish_commit());
  // The packets of a pending SPI precede those that arrive after its keys.
  if (tunnel.is_forwarding()) packets_.resume_packets(tunnel.index);
}

void TransferDriver::start_acquire(const proto::AcquireCommand& command, TimePoint current_time) {
  const TunnelIndex index = command.tunnel_index();
  if (!tunnels_.get_ownership(index).start_acquire(command.epoch(), command.is_takeover())) return;

  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel != nullptr && tunnel->uid != command.spec().tunnel_uid()) {
    // The index was reused, and the discard of the deleted tunnel has not arrived.
    erase_tunnel(*std::exchange(tunnel, nullptr));
  }
  if (tunnel == nullptr) tunnel = &tunnels_.create_tunnel(index, command.spec());
  const TenureId tenure = make_tenure_id(worker_, index, command.epoch());
  if (tunnel->tenures.get_id() != 0) tunnel->tenures.name_successor(tenure, ledger_);
  TunnelTable::end_tenure(*tunnel);
  tunnel->tenures.start_tenure(tenure, ledger_);
  tunnel->session.start_tenure();
  tunnel->collector = std::make_unique<RecordCollector>(command);
  // The worker's own records need no commit, because that of the registration follows it.
  for (const proto::CounterSource& source : command.predecessors()) {
    if (to_worker_id(source.worker()) != worker_) continue;
    const TenureId own_tenure = make_tenure_id(worker_, index, source.epoch());
    const TenureRecord* record = tunnel->tenures.find_record(own_tenure);
    tunnel->collector->add_record(own_tenure, record != nullptr ? *record : TenureRecord{});
  }
  prefault_move_buffers(command);
  tunnel->drain = {};
  tunnel->unanswered_requests.clear();
  tunnel->release_requests.start_acquire(packets_.get_queues().has_frontend_packets(index),
                                         current_time);
}

void TransferDriver::request_records(HostedTunnel& tunnel, TimePoint current_time) {
  if (!tunnel.collector || tunnel.collector->get_pending_predecessors().empty() ||
      !poll_round(tunnel.tenures.get_start_round(), tunnel.index)) {
    return;
  }
  tunnel.collector->apply_failures(failed_owners_);
  request_releases(tunnel, current_time);
  send_claims(tunnel, current_time);
}

void TransferDriver::request_releases(HostedTunnel& tunnel, TimePoint current_time) {
  ReleaseRequests& requests = tunnel.release_requests;
  if (!tunnel.collector->has_live_predecessor() || current_time < requests.get_request_time())
    return;
  for (const auto& [tenure, predecessor] : tunnel.collector->get_pending_predecessors()) {
    if (!predecessor.address) continue;
    proto::ReleaseRequest request;
    request.set_tunnel_index(tunnel.index);
    request.set_epoch(tunnel.ownership.get_acquired_epoch());
    *request.mutable_source() = to_proto(predecessor.worker);
    request.set_tenure(tenure);
    request.set_is_steered(requests.is_steered());
    request.set_successor(tunnel.tenures.get_id());
    outbox_.queue_request(*predecessor.address, std::move(request));
    if (!requests.is_steered() || current_time - requests.get_wait_start_time() < relay_delay) {
      continue;
    }
    for (const NodeAddress& relay : relays_) outbox_.add_relay(*predecessor.address, relay);
  }
  requests.record_request(current_time);
  timers_.add_waiter(requests.get_request_time(), tunnel.index);
}

void TransferDriver::send_claims(HostedTunnel& tunnel, TimePoint current_time) {
  std::vector<TenureId> lost_tenures;
  for (auto& [tenure, predecessor] : tunnel.collector->get_pending_predecessors()) {
    if (predecessor.first_request_time &&
        current_time - *predecessor.first_request_time >= claim_timeout_) {
      lost_tenures.push_back(tenure);
      continue;
    }
    if (!predecessor.tally || current_time < predecessor.next_claim_time) continue;
    if (!predecessor.first_claim_time) predecessor.first_claim_time = current_time;
    const Duration elapsed_time = current_time - *predecessor.first_claim_time;
    const std::vector<NodeAddress> witnesses = predecessor.tally->list_missing_witnesses();
    // A takeover cannot replace its SAs, so it gains nothing by giving up.
    const bool is_takeover = tunnel.ownership.is_takeover();
    if (witnesses.empty() || (elapsed_time >= claim_timeout_ && !is_takeover)) {
      lost_tenures.push_back(tenure);
      continue;
    }
    proto::Claim claim;
    claim.set_tunnel_index(tunnel.index);
    *claim.mutable_source() = to_proto(predecessor.worker);
    claim.set_tenure(tenure);
    claim.set_needs_sets(predecessor.tally->needs_sets());
    claim.set_claimant(tunnel.tenures.get_id());
    if (is_takeover) {
      *claim.mutable_takeover() = takeover_;
      claim.mutable_takeover()->set_epoch(tunnel.ownership.get_acquired_epoch());
    }
    for (const NodeAddress& witness : witnesses) {
      claim_outbox_.queue_claim(witness, claim);
      if (elapsed_time < claim_relay_delay) continue;
      for (const NodeAddress& relay : relays_) claim_outbox_.add_relay(witness, relay);
    }
    predecessor.next_claim_time =
        current_time + std::clamp(elapsed_time, min_claim_interval, max_claim_interval);
    timers_.add_waiter(predecessor.next_claim_time, tunnel.index);
  }
  for (const TenureId tenure : lost_tenures) tunnel.collector->add_record(tenure, {});
  if (!lost_tenures.empty()) advance_registration(tunnel, current_time);
}

// Only a confirmed acquire asks a rival, so the counters end up where the controllers expect them.
bool TransferDriver::collect_from_rival(HostedTunnel& tunnel, TimePoint current_time) {
  if (tunnel.ownership.is_takeover()) return false;
  while (const auto rival = tunnel.collector->add_next_rival(tunnel.index, current_time)) {
    if (tunnel.collector->get_pending_predecessors().at(*rival).worker != worker_) {
      tunnel.release_requests.start_pause(current_time);
      request_records(tunnel, current_time);
      return true;
    }
    const TenureRecord* record = tunnel.tenures.find_record(*rival);
    tunnel.collector->add_record(*rival, record != nullptr ? *record : TenureRecord{});
  }
  return false;
}

void TransferDriver::handle_pause(TunnelIndex index, TimePoint current_time) {
  HostedTunnel& tunnel = *tunnels_.find_tunnel(index);
  tunnel.release_requests.start_pause(current_time);
  request_records(tunnel, current_time);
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
  for (const proto::ClaimResponse& response : batch.claim_responses()) {
    HostedTunnel* tunnel = tunnels_.find_tunnel(response.tunnel_index());
    if (tunnel == nullptr || !tunnel->collector) continue;
    tunnel->collector->add_claim_response(message.sender.incarnation, response);
    advance_registration(*tunnel, current_time);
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

void TransferDriver::set_address(const proto::NodeDescriptor& node) {
  *takeover_.mutable_worker() = to_proto(worker_);
  *takeover_.mutable_incarnation() = node.incarnation();
  if (std::cmp_less(worker_.index, node.workers_size())) {
    *takeover_.mutable_ledger_endpoint() = node.workers(static_cast<int>(worker_.index)).ledger();
  }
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
  if (tunnel == nullptr || !tunnel->collector ||
      tunnel->ownership.get_acquired_epoch() != response.epoch() ||
      !tunnel->collector->get_pending_predecessors().contains(response.tenure())) {
    return;
  }
  tunnel->collector->add_release(response);
  advance_registration(*tunnel, current_time);
}

bool TransferDriver::select_session_record(HostedTunnel& tunnel, std::uint64_t record_id) {
  SessionReplica& session = tunnel.session;
  const bool was_missing = session.get_missing_record_id() != 0;
  if (const std::optional<proto::SaSet> sa_set = session.select_record(record_id)) {
    tunnels_.apply_sa_set(tunnel, *sa_set);
  }
  if (!session.is_selected()) {
    if (!was_missing) reporter_.report_tunnel(tunnel);
    return false;
  }
  tunnel.tenures.name_session_record(session.get_installed_name(), ledger_);
  return true;
}

void TransferDriver::inherit_counters(HostedTunnel& tunnel, TenureRecord inheritance) {
  TunnelTenures& tenures = tunnel.tenures;
  tunnel.collector.reset();
  tenures.set_lineage(inheritance.lineage, inheritance.deletion_watermark, ledger_);
  for (const auto& [spi, sa] : tunnel.sas.get_children()) {
    const auto inherited = inheritance.sas.extract(sa->get_id());
    if (inherited && sa->get_origin().lineage == inheritance.lineage) {
      sa->get_counters().merge_counters(inherited.mapped().counters);
    } else if (!tenures.can_start_sa(sa->get_origin())) {
      log_warning(
          "child SA {sa_id} of tunnel {tunnel_index} must be replaced: no predecessor has "
          "passed its counters to this worker",
          sa->get_id(), tunnel.index);
      sa->mark_lost();
      continue;
    }
    sa->register_counters(tenures.get_id(), tunnel.ownership.get_acquired_epoch(), ledger_);
  }
  // The set has removed these, or it is an outdated one that replaces a lost record.
  for (const auto& [sa_id, sa] : inheritance.sas)
    tenures.record_deletion(sa.serial_number, ledger_);
}

void TransferDriver::advance_registration(HostedTunnel& tunnel, TimePoint current_time) {
  Ownership& ownership = tunnel.ownership;
  if (ownership.get_phase() == OwnershipPhase::idle) return;
  if (ownership.get_phase() == OwnershipPhase::collecting) {
    if (!tunnel.collector->get_pending_predecessors().empty()) return;
    if (collect_from_rival(tunnel, current_time)) return;
    TenureRecord inheritance = tunnel.collector->get_inheritance(tunnel.tenures.get_id());
    // The copy may be a revoked one, so only a controller can tell whether the SAs are lost.
    if (ownership.is_takeover() && inheritance.lineage == tunnel.tenures.get_id()) {
      return reporter_.report_tunnel(tunnel);
    }
    if (!select_session_record(tunnel, inheritance.session.record_id)) return;
    inherit_counters(tunnel, std::move(inheritance));
    ownership.start_registration();
  }
  advance_commit(tunnel);
  const bool is_activation = ownership.get_phase() == OwnershipPhase::registering;
  if (is_activation || !tunnel.sas.is_registered()) {
    LedgerRound round = is_activation ? tunnel.tenures.get_session_round() : 0;
    for (const auto& [spi, sa] : tunnel.sas.get_children()) {
      round = std::max(round, sa->get_registration_round());
    }
    if (!poll_round(round, tunnel.index)) return;
    tunnel.sas.mark_registered();
    tunnel.session.publish_record();
    if (is_activation) activate_tunnel(tunnel, current_time);
    packets_.resume_packets(tunnel.index);
    if (tunnel.is_activation_committed) reporter_.report_tunnel(tunnel);
  }
  if (tunnel.is_activation_committed ||
      !poll_round(tunnel.tenures.get_completion_round(), tunnel.index)) {
    return;
  }
  tunnel.is_activation_committed = true;
  tunnels_.discard_records(tunnel);
  reporter_.report_tunnel(tunnel);
}

void TransferDriver::activate_tunnel(HostedTunnel& tunnel, TimePoint current_time) {
  tunnel.ownership.activate();
  tunnel.tenures.mark_complete(ledger_);
  counters_.activations.increment();
  if (!packets_.get_queues().has_frontend_packets(tunnel.index)) return;
  counters_.pauses.increment();
  counters_.pause_nanoseconds.increment(
      (current_time - tunnel.release_requests.get_wait_start_time()).count());
}

bool TransferDriver::poll_round(LedgerRound round, TunnelIndex index) {
  if (round <= ledger_.get_committed_round()) return true;
  commit_waiters_.add_waiter(round, index);
  if (round > ledger_.get_closed_round()) ledger_.expedite_round();
  return false;
}

void TransferDriver::handle_commit(TimePoint current_time) {
  while (const auto index = commit_waiters_.pop_waiter(ledger_.get_committed_round())) {
    HostedTunnel* tunnel = tunnels_.find_tunnel(*index);
    if (tunnel == nullptr) continue;
    if (tunnel->collector && tunnel->collector->has_live_predecessor()) {
      reporter_.report_tunnel(*tunnel);
    }
    request_records(*tunnel, current_time);
    advance_registration(*tunnel, current_time);
    answer_requests(*tunnel);
  }
}

void TransferDriver::handle_request(const proto::ReleaseRequest& request, const NodeAddress& sender,
                                    TimePoint current_time) {
  const TunnelIndex index = request.tunnel_index();
  if (to_worker_id(request.source()) != worker_ || request.successor() == 0 ||
      !tunnels_.get_ownership(index).can_release(request.epoch())) {
    return;
  }
  HostedTunnel* tunnel = tunnels_.find_tunnel(index);
  if (tunnel == nullptr) {
    tunnels_.get_ownership(index).release(request.epoch());
    return outbox_.queue_response(sender, make_response(index, request.tenure(), request.epoch()));
  }
  ReleaseTarget& unanswered = tunnel->unanswered_requests[request.tenure()];
  if (request.epoch() > unanswered.epoch) unanswered = {request.epoch(), sender};
  // The name commits while the tunnel still forwards, so it does not prolong the pause.
  if (tunnel->tenures.get_id() != 0) tunnel->tenures.name_successor(request.successor(), ledger_);
  const bool may_have_packets_in_flight =
      !tunnel->sas.is_empty() && tunnel->ownership.get_phase() == OwnershipPhase::active;
  if (!may_have_packets_in_flight) return release_tunnel(*tunnel, request.epoch());
  tunnel->ownership.accept_release(request.epoch());
  tunnel->drain.handle_release_request(request.epoch(), request.is_steered());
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
  const Epoch target_epoch = tunnel.drain.get_target_epoch();
  if (target_epoch == 0 || tunnel.ownership.get_phase() != OwnershipPhase::active) return;
  const TimePoint retry_time = current_time + backlog_poll_interval;
  if (packets_.get_queues().has_backlog(tunnel.index)) {
    return timers_.add_waiter(retry_time, tunnel.index);
  }
  const DrainAction action = tunnel.drain.poll_action(
      tunnel.egress.get_candidates(), link_read_time_.value_or(current_time), current_time);
  if (action == DrainAction::release) {
    if (tunnel.drain.has_timed_out()) counters_.drain_timeouts.increment();
    return release_tunnel(tunnel, target_epoch);
  }
  if (action == DrainAction::write_barrier) packets_.write_barrier(tunnel);
  const TimePoint deadline = tunnel.drain.get_deadline();
  if (deadline == TimePoint::max()) return;
  timers_.add_waiter(deadline > current_time ? deadline : retry_time, tunnel.index);
}

void TransferDriver::release_tunnel(HostedTunnel& tunnel, Epoch epoch) {
  const bool was_idle = tunnel.ownership.get_phase() == OwnershipPhase::idle;
  tunnel.ownership.release(epoch);
  TunnelTable::end_tenure(tunnel);
  if (!was_idle) {
    counters_.releases.increment();
    packets_.resume_packets(tunnel.index);
    tunnels_.collect_traffic(tunnel, /*is_departure=*/true);
    reporter_.report_tunnel(tunnel);
  }
  answer_requests(tunnel);
}

void TransferDriver::answer_requests(HostedTunnel& tunnel) {
  if (tunnel.unanswered_requests.empty() || tunnel.ownership.get_phase() != OwnershipPhase::idle ||
      !poll_round(tunnel.tenures.get_successor_round(), tunnel.index)) {
    return;
  }
  for (const auto& [tenure, target] : std::exchange(tunnel.unanswered_requests, {})) {
    proto::ReleaseResponse response = make_response(tunnel.index, tenure, target.epoch);
    const TenureRecord* record = tunnel.tenures.find_record(tenure);
    if (record != nullptr) {
      response.set_successor(record->successor);
      response.set_lineage(record->lineage);
      response.set_deletion_watermark(record->deletion_watermark);
      response.set_session_version(record->session.version);
      response.set_session_record_id(record->session.record_id);
    }
    if (record == nullptr || record->sas.empty()) {
      outbox_.queue_response(target.address, std::move(response));
      continue;
    }
    response.set_sa_count(static_cast<std::uint32_t>(record->sas.size()));
    for (const auto& [sa_id, sa] : record->sas) {
      *response.mutable_counters() = sa.counters.export_counters(sa_id);
      response.mutable_counters()->set_serial_number(sa.serial_number);
      outbox_.queue_response(target.address, response);
    }
  }
}

proto::ReleaseResponse TransferDriver::make_response(TunnelIndex index, TenureId tenure,
                                                     Epoch epoch) const {
  proto::ReleaseResponse response;
  response.set_tunnel_index(index);
  response.set_epoch(epoch);
  *response.mutable_source() = to_proto(worker_);
  response.set_tenure(tenure);
  return response;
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
    request_records(*tunnel, current_time);
    advance_drain(*tunnel, current_time);
  }
  link_read_time_.reset();
  outbox_.flush_messages();
  claim_outbox_.flush_messages();
}

}  // namespace ipsecgw
