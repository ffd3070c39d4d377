// What a worker knows about the members of its witness sets.
#pragma once

#include <vector>

#include "shared/common/liveness_monitor.h"
#include "shared/ledger/ledger_message.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw {
namespace proto {
class Witness;
class WitnessSet;
}  // namespace proto

enum class WitnessSetKind : std::uint8_t { current, next };

// Unlike the generation, it differs between sets with other members, whatever the store repeats.
// Returns zero for a set of generation zero.
[[nodiscard]] std::uint64_t get_witness_set_id(const proto::WitnessSet& set);

class WitnessTracker {
 public:
  struct Witness {
    NodeAddress address;
    bool is_tie_breaker = false;
    bool is_current = false;
    bool is_next = false;
    std::uint64_t first_plan_version = 0;  // No later plan has retired this witness.
    std::uint32_t sent_authority_version = 0;
    bool has_answered = false;
    Duration last_receive_time{};  // Observed time. Initially that at which it became a member.
    UpdateSet received;

    [[nodiscard]] bool is_member() const { return is_current || is_next; }
  };

  WitnessTracker(Duration failure_timeout, TimePoint current_time);

  // Keeps the acknowledgements of those witnesses that cannot have freed the ledger meanwhile.
  // The members of stored are in no quorum, but a claimant may start its search from them. Returns
  // the witnesses that are no longer in any of the three.
  [[nodiscard]] std::vector<NodeAddress> set_members(std::uint64_t plan_version,
                                                     const proto::WitnessSet& current,
                                                     const proto::WitnessSet& next,
                                                     const proto::WitnessSet& stored);
  [[nodiscard]] Witness* find_witness(const IncarnationId& incarnation);
  void advance_time(TimePoint current_time) { liveness_.advance_time(current_time); }
  // Ignores a sender that is not a member, and an acknowledgement from an earlier membership.
  void record_acknowledgement(const IncarnationId& sender, const Acknowledgement& acknowledgement);

  // Each returns false for a set of generation zero.
  [[nodiscard]] bool has_write_quorum(WitnessSetKind kind, UpdateNumber number) const;
  [[nodiscard]] bool has_responsive_quorum(WitnessSetKind kind) const;
  // Whether every member knows that the ledger exists.
  [[nodiscard]] bool has_contacted_members(WitnessSetKind kind) const;
  // Whether a write quorum is left without the members that are both silent and among evicted.
  [[nodiscard]] bool can_regain_quorum(std::span<const IncarnationId> evicted) const;

  [[nodiscard]] std::uint64_t get_set_id(WitnessSetKind kind) const {
    return kind == WitnessSetKind::current ? current_id_ : next_id_;
  }
  [[nodiscard]] const std::vector<Witness>& get_witnesses() const { return witnesses_; }
  [[nodiscard]] std::span<Witness> get_mutable_witnesses() { return witnesses_; }
  [[nodiscard]] Duration get_silence(const Witness& witness) const {
    return liveness_.get_silence(witness.last_receive_time);
  }
  [[nodiscard]] bool is_silent(const Witness& witness) const {
    return liveness_.is_silent(witness.last_receive_time);
  }
  // Unlike is_silent(), it gives a new member no time to answer, unless there was none before.
  [[nodiscard]] bool is_every_witness_silent() const {
    return liveness_.is_silent(last_answer_time_);
  }
  [[nodiscard]] bool is_answer_overdue(const Witness& witness) const {
    return !witness.has_answered || get_silence(witness) > get_timings().heartbeat_interval * 3 / 2;
  }
  [[nodiscard]] const LivenessTimings& get_timings() const { return liveness_.get_timings(); }

 private:
  template <typename QuorumFunction, typename Predicate>
  [[nodiscard]] bool has_quorum(WitnessSetKind kind, QuorumFunction get_quorum,
                                Predicate predicate) const;
  Witness& find_or_add_witness(const proto::Witness& member);

  LivenessMonitor liveness_;
  Duration last_answer_time_{};
  std::uint64_t current_id_ = 0;
  std::uint64_t next_id_ = 0;
  std::vector<Witness> witnesses_;
};

}  // namespace ipsecgw
