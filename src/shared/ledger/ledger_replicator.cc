#include "shared/ledger/ledger_replicator.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration min_resend_timeout = 2ms;
constexpr WitnessSetKind current_set = WitnessSetKind::current;
constexpr WitnessSetKind next_set = WitnessSetKind::next;

}  // namespace

LedgerReplicator::LedgerReplicator(const WorkerId& worker, const ReplicatorOptions& options,
                                   NodeChannel& channel, ReplicatorCounters& counters,
                                   TimePoint current_time)
    : worker_(worker),
      options_(options),
      channel_(channel),
      counters_(counters),
      witnesses_(options.failure_timeout, current_time) {}

void LedgerReplicator::delete_entry(const LedgerKey& key) {
  if (entries_.delete_entry(key)) has_new_deletion_ = true;
}

void LedgerReplicator::send_updates(TimePoint current_time) {
  if (std::exchange(has_new_deletion_, false)) {
    checkpoint_time_ = std::min(checkpoint_time_, current_time + options_.checkpoint_delay);
  }
  if (current_time >= get_deadline()) {
    witnesses_.advance_time(current_time);
    if (current_time >= checkpoint_time_) request_checkpoint();
    if (current_time >= resend_time_) resend_updates(current_time);
    if (current_time >= get_round_deadline()) send_round(current_time);
    if (current_time >= heartbeat_time_) send_heartbeat(current_time);
    retire_updates(current_time);  // A set without members needs no acknowledgement.
    advance_witness_change();
  }
  channel_.flush_messages();
}

TimePoint LedgerReplicator::get_deadline() const {
  return std::min({get_round_deadline(), resend_time_, heartbeat_time_, checkpoint_time_});
}

TimePoint LedgerReplicator::get_round_deadline() const {
  if (is_window_full()) return TimePoint::max();
  if (entries_.has_unsent_entries()) return {};
  const bool needs_round =
      entries_.has_changes() || std::max(checkpoint_round_, authority_round_) > closed_round_;
  return needs_round ? next_round_time_ : TimePoint::max();
}

void LedgerReplicator::request_checkpoint() {
  checkpoint_round_ = closed_round_ + 1;
  checkpoint_time_ = TimePoint::max();
}

void LedgerReplicator::send_round(TimePoint current_time) {
  const LivenessTimings& timings = witnesses_.get_timings();
  if (current_time - std::exchange(last_round_time_, current_time) > 2 * timings.steady_max_gap)
    last_gap_time_ = current_time;
  if (!entries_.has_unsent_entries()) close_round(current_time);
  const bool was_window_empty = is_window_empty();
  const UpdateNumber first_number = window_end_;
  do {
    append_update(current_time);
  } while (entries_.has_unsent_entries() && !is_window_full());

  const bool includes_tie_breakers = poll_tie_breaker_round(current_time);
  // One witness's datagrams are adjacent, so that the socket sends them with one GSO call.
  for (WitnessTracker::Witness& witness : witnesses_.get_mutable_witnesses()) {
    if (witness.is_tie_breaker && !includes_tie_breakers) continue;
    for (UpdateNumber number = first_number; number < window_end_; ++number) {
      queue_update(number, witness);
    }
  }
  if (was_window_empty) restart_resend_timer(current_time);
  schedule_heartbeat(current_time);
  if (current_time - last_gap_time_ >= timings.steady_duration) {
    heartbeat_time_ = std::min(heartbeat_time_, current_time + timings.steady_heartbeat_delay);
  }
}

// The nodes of a set are a write quorum, so a controller needs rounds only as heartbeats, and while
// a node is late. To the protocol, the other rounds are lost datagrams.
bool LedgerReplicator::poll_tie_breaker_round(TimePoint current_time) {
  if (current_time >= tie_breaker_time_) {
    tie_breaker_time_ = current_time + witnesses_.get_timings().heartbeat_interval / 2;
    return true;
  }
  return std::ranges::any_of(witnesses_.get_witnesses(), [&](const auto& witness) {
    return witness.is_member() && !witness.is_tie_breaker && witnesses_.is_answer_overdue(witness);
  });
}

void LedgerReplicator::close_round(TimePoint current_time) {
  if (++closed_round_ == checkpoint_round_) entries_.mark_all_changed();
  entries_.close_round();
  // A round after a late one may be early. Otherwise a worker that wakes up once per interval would
  // miss the next round whenever its batch is shorter than the last.
  next_round_time_ =
      std::max(next_round_time_ + round_interval_, current_time + round_interval_ / 2);
  counters_.rounds.increment();
}

void LedgerReplicator::append_update(TimePoint current_time) {
  Update& update = get_update(window_end_++);
  update.payload.resize(UpdateHeader::encoded_size);
  entries_.append_unsent_entries(update.payload, channel_.get_max_payload_size());
  update.round = closed_round_;
  update.is_last_of_round = !entries_.has_unsent_entries();
  update.first_send_time = current_time;
}

void LedgerReplicator::resend_updates(TimePoint current_time) {
  // The backoff has reached its maximum only if this worker was not the one that stalled.
  is_stalled_ =
      resend_timeout_ == witnesses_.get_timings().heartbeat_interval &&
      current_time - get_update(window_begin_).first_send_time >= options_.failure_timeout;
  for (UpdateNumber number = window_begin_; number < window_end_; ++number) {
    if (current_time - get_update(number).first_send_time < resend_timeout_) break;
    const bool needs_current = !witnesses_.has_write_quorum(current_set, number);
    const bool needs_next = is_joint() && !witnesses_.has_write_quorum(next_set, number);
    for (WitnessTracker::Witness& witness : witnesses_.get_mutable_witnesses()) {
      const bool is_needed =
          (witness.is_current && needs_current) || (witness.is_next && needs_next);
      if (!is_needed || witness.received.contains(number)) continue;
      queue_update(number, witness);
      counters_.resent_datagrams.increment();
    }
  }
  resend_timeout_ = std::min(2 * resend_timeout_, witnesses_.get_timings().heartbeat_interval);
  resend_time_ = current_time + resend_timeout_;
}

void LedgerReplicator::restart_resend_timer(TimePoint current_time) {
  resend_timeout_ = std::min(min_resend_timeout + 2 * round_trip_time_,
                             witnesses_.get_timings().heartbeat_interval);
  resend_time_ = is_window_empty() ? TimePoint::max() : current_time + resend_timeout_;
}

void LedgerReplicator::send_heartbeat(TimePoint current_time) {
  std::array<std::uint8_t, UpdateHeader::encoded_size> payload{};
  for (WitnessTracker::Witness& witness : witnesses_.get_mutable_witnesses()) {
    queue_payload(0, closed_round_, payload, witness);
  }
  schedule_heartbeat(current_time);
}

// Heartbeats are more frequent while an answer is overdue, so that the loss of a few datagrams
// makes neither end report the other.
void LedgerReplicator::schedule_heartbeat(TimePoint current_time) {
  const Duration interval = witnesses_.get_timings().heartbeat_interval;
  const bool is_answer_overdue =
      std::ranges::any_of(witnesses_.get_witnesses(), [&](const WitnessTracker::Witness& witness) {
        return !witnesses_.is_silent(witness) && witnesses_.is_answer_overdue(witness);
      });
  heartbeat_time_ = current_time + (is_answer_overdue ? interval / 4 : interval);
}

void LedgerReplicator::queue_update(UpdateNumber number, WitnessTracker::Witness& recipient) {
  Update& update = get_update(number);
  queue_payload(number, update.round, update.payload, recipient);
}

void LedgerReplicator::queue_payload(UpdateNumber number, LedgerRound round,
                                     MutableByteSpan payload, WitnessTracker::Witness& recipient) {
  if (std::exchange(recipient.sent_authority_version, authority_.version) != authority_.version) {
    queue_notice(recipient.address, /*is_retirement=*/false);
  }
  write_update_header({.worker = worker_,
                       .plan_version = plan_.version(),
                       .number = number,
                       .round = round,
                       .checkpoint_round = committed_checkpoint_round_,
                       .authority_version = authority_.version,
                       .is_unanswered = witnesses_.is_every_witness_silent()},
                      payload);
  channel_.queue_message(NodeMessageKind::ledger_update, recipient.address, payload);
  counters_.sent_datagrams.increment();
}

void LedgerReplicator::queue_notice(const NodeAddress& recipient, bool is_retirement) {
  proto::AuthorityNotice notice;
  *notice.mutable_worker() = to_proto(worker_);
  notice.set_join_revision(plan_.join_revision());
  notice.set_version(authority_.version);
  *notice.add_sets() = current_set_;
  if (is_joint()) *notice.add_sets() = next_set_;
  if (is_retirement) notice.set_retired_plan_version(plan_.version());
  channel_.queue_message(NodeMessageKind::ledger_authority, recipient,
                         as_byte_span(notice.SerializeAsString()));
}

Expected<void, DropReason> LedgerReplicator::handle_acknowledgement(const NodeMessage& message,
                                                                    TimePoint current_time) {
  const std::optional<Acknowledgement> acknowledgement = parse_acknowledgement(message.payload);
  if (!acknowledgement) return make_unexpected(DropReason::malformed_node_message);
  if (acknowledgement->worker != worker_) return {};
  if (acknowledgement->kind == AcknowledgementKind::sealed) {
    is_sealed_ = true;
    return {};
  }
  if (acknowledgement->kind != AcknowledgementKind::accepted) {
    const bool is_former = witnesses_.find_witness(message.sender.incarnation) == nullptr;
    if (is_former || acknowledgement->kind == AcknowledgementKind::unknown_authority) {
      queue_notice(message.sender, /*is_retirement=*/is_former);
    }
    return {};
  }
  witnesses_.advance_time(current_time);
  witnesses_.record_acknowledgement(message.sender.incarnation, *acknowledgement);
  retire_updates(current_time);
  advance_witness_change();
  return {};
}

void LedgerReplicator::retire_updates(TimePoint current_time) {
  const UpdateNumber first_number = window_begin_;
  for (; !is_window_empty(); ++window_begin_) {
    const Update& update = get_update(window_begin_);
    if (is_joint() && !witnesses_.has_write_quorum(next_set, window_begin_)) break;
    if (!witnesses_.has_write_quorum(current_set, window_begin_)) break;
    if (update.is_last_of_round) committed_round_ = update.round;
  }
  if (committed_round_ >= checkpoint_round_) committed_checkpoint_round_ = checkpoint_round_;
  if (window_begin_ == first_number) return;
  is_stalled_ = false;
  // The estimate falls at once and rises slowly, because a sample may include a resend.
  round_trip_time_ = std::min(current_time - get_update(window_begin_ - 1).first_send_time,
                              round_trip_time_ * 9 / 8 + 100us);
  restart_resend_timer(current_time);
}

void LedgerReplicator::set_witness_plan(const proto::WitnessPlan& plan) {
  if (plan.version() <= plan_.version()) return;
  plan_ = plan;
  evicted_witnesses_.clear();
  for (const proto::Id128& witness : plan.evicted_witnesses()) {
    evicted_witnesses_.push_back(to_incarnation_id(witness));
  }
  next_set_ = plan.target();
  if (get_witness_set_id(next_set_) == authority_.current_set_id) next_set_.Clear();
  if (is_joint() && authority_.next_set_id != get_witness_set_id(next_set_)) {
    set_authority(/*includes_next_set=*/false);
  }
  update_members();
  heartbeat_time_ = {};
  advance_witness_change();
}

void LedgerReplicator::advance_witness_change() {
  if (authority_.version != 0 && entries_.has_had_entries() && !evicted_witnesses_.empty() &&
      !witnesses_.can_regain_quorum(evicted_witnesses_)) {
    is_sealed_ = true;
  }
  if (witnesses_.get_set_id(next_set) == 0) return;
  if (is_joint() && committed_round_ >= authority_round_) {
    // A member of both sets may hold an outdated value of an entry that the copy omits.
    committed_checkpoint_round_ = std::max(committed_checkpoint_round_, authority_round_);
    return adopt_next_set();
  }
  const bool is_current_set_responsive = witnesses_.has_responsive_quorum(current_set);
  // The joint quorum starts only after the next set answers, so a dead one stalls nothing.
  const bool is_next_set_responsive =
      witnesses_.has_contacted_members(next_set) && witnesses_.has_responsive_quorum(next_set);
  if (authority_.version == 0 ||
      (!is_current_set_responsive && is_next_set_responsive && !entries_.has_had_entries())) {
    adopt_next_set();  // No old set holds anything that can become outdated.
  } else if (!is_joint() && is_current_set_responsive && is_next_set_responsive) {
    set_authority(/*includes_next_set=*/true);
    request_checkpoint();
  }
}

void LedgerReplicator::adopt_next_set() {
  current_set_ = std::exchange(next_set_, {});
  set_authority(/*includes_next_set=*/false);
  update_members();
}

void LedgerReplicator::set_authority(bool includes_next_set) {
  authority_ = {authority_.version + 1, get_witness_set_id(current_set_),
                includes_next_set ? get_witness_set_id(next_set_) : 0};
  authority_round_ = closed_round_ + 1;
}

// A retirement names the sets that follow, so it need not wait for their commit.
void LedgerReplicator::update_members() {
  for (const NodeAddress& former_witness :
       witnesses_.set_members(plan_.version(), current_set_, next_set_, plan_.stored())) {
    queue_notice(former_witness, /*is_retirement=*/true);
  }
}

std::uint64_t LedgerReplicator::get_settled_generation() const {
  const bool has_moved = witnesses_.get_set_id(next_set) == 0 &&
                         committed_round_ >= authority_round_ &&
                         witnesses_.has_contacted_members(current_set);
  return has_moved ? current_set_.generation() : 0;
}

bool LedgerReplicator::has_quorum() const {
  return !is_sealed_ && witnesses_.has_responsive_quorum(current_set) &&
         (!is_joint() || witnesses_.has_responsive_quorum(next_set));
}

std::vector<IncarnationId> LedgerReplicator::get_silent_witnesses() const {
  std::vector<IncarnationId> silent_witnesses;
  for (const WitnessTracker::Witness& witness : witnesses_.get_witnesses()) {
    if (witness.is_member() && witnesses_.is_silent(witness))
      silent_witnesses.push_back(witness.address.incarnation);
  }
  return silent_witnesses;
}

}  // namespace ipsecgw
