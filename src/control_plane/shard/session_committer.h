// The controller's side of a commit of one tunnel's session record on its nodes.
#pragma once

#include <memory>
#include <vector>

#include "control_plane/shard/tunnel_context.h"
#include "proto/transfer.pb.h"

namespace ipsecgw {

// A commit takes three steps, and journal/session-record.md says why:
//
//   copy the proposal to the standby -> compare-and-swap at the owner -> publish it to the mirrors
//
// The mirror's record is only the newest that this controller knows. If the owner has a newer one,
// this object reads and publishes it. It also finds the record for which a new owner waits.
class SessionCommitter {
 public:
  // A standby that has not answered by then gets the record after the commit.
  static constexpr Duration copy_timeout = 500ms;
  // Another controller can supply a missing record for at least this long.
  static constexpr Duration missing_record_timeout = 500ms;

  // Requires that there is no proposal. record succeeds the mirror's, and sa_set is its SA set.
  void propose_record(proto::SessionRecord record, proto::SaSet sa_set);
  // Returns zero without a proposal. One stays until drop_proposal(), also once it is published.
  [[nodiscard]] std::uint64_t get_proposed_id() const {
    return proposal_ ? proposal_->record.state_id() : 0;
  }
  // Returns null unless the owner may get a proposal without another copy on the standby.
  [[nodiscard]] const proto::SaSet* find_copied_proposal() const {
    return proposal_ && proposal_->is_copy_finished ? &proposal_->sa_set : nullptr;
  }
  void drop_proposal() { proposal_.reset(); }
  // Whether the owner refuses the proposal for its version, because it has a record with a higher.
  [[nodiscard]] bool is_proposal_outranked() const {
    return proposal_ && owner_.record_id != get_proposed_id() &&
           proposal_->record.sa_set_version() <= owner_.version;
  }

  // Forgets what an earlier owner has reported. It precedes the queries below.
  void track_placement(const TunnelRecords& records);
  // Takes the next steps, and returns the time at which to resend.
  [[nodiscard]] TimePoint reconcile_records(const TunnelContext& context);

  // status is from the target of the current acquire.
  void handle_status(const TunnelContext& context, const proto::TunnelStatus& status);
  // Returns whether it has confirmed the proposal's copy, which needs reconcile_records().
  [[nodiscard]] bool handle_standby_status(const proto::TunnelStatus& status);
  void handle_record_response(const TunnelContext& context, const proto::RecordResponse& response);

  // Whether the owner has reported the mirror's record.
  [[nodiscard]] bool is_record_confirmed(const TunnelRecords& records) const;
  // Whether the owner has a newer record than the mirror, other than the proposal.
  [[nodiscard]] bool is_mirror_outdated(const TunnelRecords& records) const;
  // Whether the owner has been recovered from an older record. The next commit replaces that.
  [[nodiscard]] bool is_owner_outdated(const TunnelRecords& records) const;
  // Returns true once after an outdated record has replaced one that no process had.
  [[nodiscard]] bool take_record_loss() {
    return owner_.phase == proto::TUNNEL_PHASE_ACTIVE && std::exchange(has_lost_record_, false);
  }
  // Returns whether lineage may continue from a record of another lineage. The other side of a
  // partition may still be continuing that one, until a recovery quorum has been heard.
  [[nodiscard]] bool poll_recovery_permission(const TunnelContext& context, TenureId lineage);
  // A device that has authenticated a handshake with this side needs no session of the other.
  void record_handshake(TimePoint current_time) { handshake_time_ = current_time; }
  // Returns zero until the owner is active.
  [[nodiscard]] TenureId get_owner_lineage() const { return owner_.lineage; }
  // The owner accepts no record at or below this version.
  [[nodiscard]] std::uint64_t get_owner_version() const { return owner_.version; }

 private:
  // What the target of one acquire has reported. Statuses may be reordered, so it only advances.
  struct Owner {
    TenureId tenure = 0;
    TenureId lineage = 0;
    proto::TunnelPhase phase = proto::TUNNEL_PHASE_UNSPECIFIED;
    std::uint64_t version = 0;
    std::uint64_t record_id = 0;
    std::uint64_t mirrored_record_id = 0;  // The mirror's, when it reported record_id.
    std::uint64_t missing_record_id = 0;
    bool is_record_unusable = false;
  };

  struct Proposal {
    proto::SessionRecord record;
    proto::SaSet sa_set;
    std::optional<TimePoint> copy_deadline;
    bool is_copy_finished = false;
    ResendSchedule schedule;
  };

  struct Search {
    std::uint64_t record_id = 0;
    TimePoint start_time;
    std::vector<WorkerId> lacking_workers;  // They have answered without the record.
    ResendSchedule schedule;
  };

  [[nodiscard]] TimePoint advance_proposal(const TunnelContext& context);
  [[nodiscard]] TimePoint advance_search(const TunnelContext& context);
  void find_missing_record(const TunnelContext& context);
  void adopt_owner_record(const TunnelContext& context, proto::SessionRecord record);
  [[nodiscard]] bool poll_recovery_quorum(const TunnelContext& context, TimePoint time) const;

  Owner owner_;
  std::optional<TenureId> recovery_lineage_;
  TimePoint recovery_start_time_;  // Of the first request for recovery_lineage_.
  TimePoint handshake_time_ = TimePoint::min();
  bool has_lost_record_ = false;
  std::unique_ptr<Proposal> proposal_;
  std::unique_ptr<Search> search_;
};

}  // namespace ipsecgw
