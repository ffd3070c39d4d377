// A front end's part in a failover without controllers: the pre-vote, and the news of its result.
//
// One sealed witness ends an owner, so the evidence comes first. While an owner fails the probes,
// the front end polls all nodes. The owner has failed if these hold in two polls:
//
// - Most nodes answer. At most one side of a partition has that majority. An owner that has a
//   tie-breaker is in a pool of two failure domains, one of which may hold most nodes. For it, the
//   answers of most tie-breakers suffice too.
// - A seal quorum of its witnesses finds it silent. It then commits nothing, and can be claimed.
// - It does not answer, and no witness hears it. A partial fault has more than one remedy, and
//   only the scheduler sees enough to choose one.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "data_plane/packet_io/link/failover_messages.h"
#include "shared/common/identifiers.h"
#include "shared/common/liveness_timings.h"

namespace ipsecgw {

// Sans-I/O. models/failover.pml checks the rules.
class FailurePoller {
 public:
  explicit FailurePoller(const LivenessTimings& timings) : timings_(timings) {}

  void add_node(const OwnerId& owner) { answered_polls_.try_emplace(owner); }
  void remove_node(const OwnerId& owner);
  // owner is a node. is_silent says whether it fails the probes.
  void set_silent(const OwnerId& owner, bool is_silent);
  // The controllers know that owner has failed, and tell the nodes themselves.
  void cancel_announcement(const OwnerId& owner) { announcements_.erase(owner); }

  // sender is a node.
  void handle_report(const OwnerId& sender, const proto::FailureReport& report,
                     TimePoint current_time);
  // Evaluates the answers so far, and returns the polls that are due, by recipient.
  [[nodiscard]] std::map<OwnerId, proto::FailurePoll> take_due_polls(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const;

  // Returns the nodes that have failed. The caller diverts their tunnels and removes them.
  [[nodiscard]] std::vector<OwnerId> take_failed_owners() {
    return std::exchange(failed_owners_, {});
  }

 private:
  struct Vote {
    std::uint64_t poll_number = 0;
    bool is_silent = false;
  };
  struct Suspect {
    std::uint64_t first_poll_number = 0;  // Zero until a poll has named it.
    TimePoint start_time;
    std::map<IncarnationId, Vote> votes;
    std::vector<proto::WitnessSet> witness_sets;  // The latest of any vote.
    // Set while the rules hold. They must then hold again in a poll that starts at or after it.
    std::optional<TimePoint> confirmation_time;
    std::uint64_t confirming_poll_number = 0;
  };
  struct Announcement {
    proto::FailedOwner failure;
    std::size_t byte_count = 0;
    std::set<OwnerId> uninformed_nodes;
  };

  void evaluate_suspects(TimePoint current_time);
  [[nodiscard]] bool has_majority(std::uint64_t poll_number) const;
  [[nodiscard]] bool has_tie_breaker_majority(const Suspect& suspect,
                                              std::uint64_t poll_number) const;
  [[nodiscard]] bool has_objection(const OwnerId& owner, const Suspect& suspect) const;
  [[nodiscard]] static bool has_silent_quorum(const Suspect& suspect, std::uint64_t poll_number);
  void record_failure(const proto::FailedOwner& failure);

  LivenessTimings timings_;
  std::uint64_t poll_number_ = 0;
  TimePoint poll_time_;
  bool has_new_report_ = false;
  std::map<OwnerId, std::uint64_t> answered_polls_;           // The latest of each node.
  std::map<IncarnationId, std::uint64_t> tie_breaker_polls_;  // Likewise, while there is a suspect.
  std::uint32_t tie_breaker_count_ = 0;                       // The highest of those answers.
  std::map<OwnerId, Suspect> suspects_;
  std::map<OwnerId, Announcement> announcements_;
  std::vector<OwnerId> failed_owners_;
};

}  // namespace ipsecgw
