// The owner's side of the counter ledger: one worker's counters, replicated by group commit.
//
// A change joins the open round. Rounds commit in order, so a caller changes counters, notes
// get_required_round(), and makes the effect visible once get_committed_round() has reached it.
// Whatever is committed is in every ledger that is ever sealed for this owner.
//
// A checkpoint is a round that carries every entry. It copies the ledger to the next witness set,
// and it is how a deletion reaches the witnesses: they drop the entries that a committed checkpoint
// omits, and the updates of earlier rounds.
//
// The worker leaves a witness set only after that set has committed its retirement, so no store can
// make a claimant read an outdated ledger. If the set has failed, the worker's counters can never
// be passed on safely, and it gives them up.
#pragma once

#include <array>
#include <vector>

#include "proto/membership.pb.h"
#include "shared/common/metrics.h"
#include "shared/ledger/entry_table.h"
#include "shared/ledger/witness_tracker.h"

namespace ipsecgw {

struct ReplicatorOptions {
  Duration failure_timeout = 300ms;
  // Caps the mean rate of rounds. A change that follows this much idle time is sent at once.
  Duration min_round_interval = 500us;
  // The time from a deletion to the checkpoint that frees the entry on the witnesses.
  Duration checkpoint_delay = 5s;
};

struct ReplicatorCounters {
  Counter rounds;
  Counter sent_datagrams;
  Counter resent_datagrams;
};

// Sans-I/O and not thread-safe. It allocates only to exceed an earlier size. One object serves one
// OwnerId.
class LedgerReplicator {
 public:
  // channel and counters must outlive this object.
  LedgerReplicator(const WorkerId& worker, const ReplicatorOptions& options, NodeChannel& channel,
                   ReplicatorCounters& counters, TimePoint current_time);
  LedgerReplicator(const LedgerReplicator&) = delete;
  LedgerReplicator& operator=(const LedgerReplicator&) = delete;

  // A new entry has zero counters. An existing one keeps its handle and counters. To register an
  // SA, open it, raise its numbers and wait for the required round.
  [[nodiscard]] SaEntryHandle open_sa_entry(TenureId tenure, SaId sa_id,
                                            std::uint64_t serial_number = 0) {
    return entries_.open_sa_entry(tenure, sa_id, serial_number);
  }
  [[nodiscard]] TenureEntryHandle open_tenure_entry(TenureId tenure) {
    return entries_.open_tenure_entry(tenure);
  }
  // Does nothing if the entry is absent.
  void delete_entry(const LedgerKey& key);
  [[nodiscard]] std::size_t get_entry_count() const { return entries_.get_entry_count(); }

  // Starts loading the entry into the cache.
  void prefetch_entry(SaEntryHandle handle) const { entries_.prefetch_entry(handle); }
  // Each ignores a value that is not above the entry's.
  void raise_inbound_mark(SaEntryHandle handle, std::uint64_t mark, const Endpoint& peer) {
    entries_.raise_inbound_mark(handle, mark, peer);
  }
  void raise_outbound_limit(SaEntryHandle handle, std::uint64_t limit) {
    entries_.raise_outbound_limit(handle, limit);
  }
  void name_lineage(TenureEntryHandle handle, TenureId lineage) {
    entries_.name_lineage(handle, lineage);
  }
  void name_successor(TenureEntryHandle handle, TenureId successor) {
    entries_.name_successor(handle, successor);
  }
  void raise_deletion_watermark(TenureEntryHandle handle, std::uint64_t watermark) {
    entries_.raise_deletion_watermark(handle, watermark);
  }
  void name_session_record(TenureId tenure, std::uint64_t version, std::uint64_t record_id) {
    entries_.name_session_record(tenure, version, record_id);
  }
  // For when IKE has a newer endpoint than the source of the packet that set the mark.
  void clear_peer(SaEntryHandle handle) { entries_.clear_peer(handle); }

  // Returns the round whose commit covers every change so far. It never decreases, and it equals
  // get_committed_round() if no change is outstanding.
  [[nodiscard]] LedgerRound get_required_round() const {
    return closed_round_ + (entries_.has_changes() ? 1 : 0);
  }
  // Returns the last round that further changes cannot join.
  [[nodiscard]] LedgerRound get_closed_round() const { return closed_round_; }
  // Advances in handle_acknowledgement(), send_updates() and set_witness_plan().
  [[nodiscard]] LedgerRound get_committed_round() const { return committed_round_; }

  // Exempts the next round from min_round_interval, for a change that a paused tunnel waits for.
  void expedite_round() { next_round_time_ = {}; }
  // Packets wait this long before the worker reads them. Rounds are then up to four times rarer,
  // which adds as much again on average, and leaves more CPU time for the backlog.
  void set_input_delay(Duration delay) {
    round_interval_ =
        std::clamp(2 * delay, options_.min_round_interval, 4 * options_.min_round_interval);
  }

  // Sends the rounds, resends and heartbeats that are due, and flushes the channel. Call it after
  // each batch of other calls and at get_deadline(). It is cheap when nothing is due.
  void send_updates(TimePoint current_time);
  // May be in the past.
  [[nodiscard]] TimePoint get_deadline() const;

  // message has the kind ledger_acknowledgement. One for another worker or owner is ignored.
  Expected<void, DropReason> handle_acknowledgement(const NodeMessage& message,
                                                    TimePoint current_time);

  // Moves the ledger to the plan's target. Ignores a plan that is not newer than the last one.
  // Nothing commits until there is a target.
  void set_witness_plan(const proto::WitnessPlan& plan);
  // Returns the generation of the target once the ledger has moved there, or else zero.
  [[nodiscard]] std::uint64_t get_settled_generation() const;

  // False if too many witnesses are silent for a round to commit. The worker then fails probes.
  [[nodiscard]] bool has_quorum() const;
  // True if an update has had no write quorum for failure_timeout, as when links lose every large
  // datagram. The worker then fails probes too, because it could not even release a tunnel.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // Returns the members of the current and the next set that have not answered for failure_timeout.
  [[nodiscard]] std::vector<IncarnationId> get_silent_witnesses() const;
  // True once a witness has reported that the ledger is sealed, or the scheduler has evicted so
  // many silent witnesses that the worker cannot retire their set. The node must then rejoin as a
  // new owner.
  [[nodiscard]] bool is_sealed() const { return is_sealed_; }

 private:
  struct Update {
    Bytes payload;
    LedgerRound round = 0;
    bool is_last_of_round = false;
    TimePoint first_send_time;
  };

  [[nodiscard]] Update& get_update(UpdateNumber number) { return window_[number % window_.size()]; }
  [[nodiscard]] bool is_window_empty() const { return window_begin_ == window_end_; }
  [[nodiscard]] bool is_window_full() const {
    return window_end_ - window_begin_ == window_.size();
  }
  [[nodiscard]] bool is_joint() const { return authority_.next_set_id != 0; }

  void request_checkpoint();
  [[nodiscard]] TimePoint get_round_deadline() const;
  void send_round(TimePoint current_time);
  [[nodiscard]] bool poll_tie_breaker_round(TimePoint current_time);
  void close_round(TimePoint current_time);
  void append_update(TimePoint current_time);
  void resend_updates(TimePoint current_time);
  void send_heartbeat(TimePoint current_time);
  void schedule_heartbeat(TimePoint current_time);
  void queue_update(UpdateNumber number, WitnessTracker::Witness& recipient);
  void queue_payload(UpdateNumber number, LedgerRound round, MutableByteSpan payload,
                     WitnessTracker::Witness& recipient);
  void queue_notice(const NodeAddress& recipient, bool is_retirement);
  void restart_resend_timer(TimePoint current_time);

  void advance_witness_change();
  void adopt_next_set();
  void set_authority(bool includes_next_set);
  void update_members();
  void retire_updates(TimePoint current_time);

  const WorkerId worker_;
  const ReplicatorOptions options_;
  NodeChannel& channel_;
  ReplicatorCounters& counters_;
  EntryTable entries_;
  WitnessTracker witnesses_;
  bool is_sealed_ = false;
  bool is_stalled_ = false;

  proto::WitnessPlan plan_;
  std::vector<IncarnationId> evicted_witnesses_;
  proto::WitnessSet current_set_;
  proto::WitnessSet next_set_;  // Has generation zero unless the ledger is to move.
  LedgerAuthority authority_;
  LedgerRound authority_round_ =
      0;  // The first round that follows the latest change of authority_.

  LedgerRound closed_round_ = 0;
  LedgerRound committed_round_ = 0;
  LedgerRound checkpoint_round_ = 0;
  LedgerRound committed_checkpoint_round_ = 0;
  bool has_new_deletion_ = false;

  std::array<Update, update_window_size> window_;  // Holds [window_begin_, window_end_).
  UpdateNumber window_begin_ = 1;
  UpdateNumber window_end_ = 1;
  Duration round_trip_time_{};
  Duration resend_timeout_{};

  Duration round_interval_ = options_.min_round_interval;
  TimePoint next_round_time_;
  TimePoint heartbeat_time_;
  TimePoint tie_breaker_time_;
  TimePoint last_round_time_;
  TimePoint last_gap_time_;  // Between rounds. See LivenessTimings::steady_duration.
  TimePoint checkpoint_time_ = TimePoint::max();
  TimePoint resend_time_ = TimePoint::max();
};

}  // namespace ipsecgw
