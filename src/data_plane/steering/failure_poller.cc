#include "data_plane/steering/failure_poller.h"

#include <absl/algorithm/container.h>

#include "shared/common/log.h"
#include "shared/common/proto_conversion.h"
#include "shared/ledger/quorum.h"
#include "shared/ledger/witness_rule.h"

namespace ipsecgw {
namespace {

// Leaves half of a poll for failures.
constexpr int max_suspects_per_poll = max_failover_message_size / 2 / 22;

}  // namespace

void FailurePoller::remove_node(const OwnerId& owner) {
  answered_polls_.erase(owner);
  suspects_.erase(owner);
  for (auto& [failed_owner, announcement] : announcements_) {
    announcement.uninformed_nodes.erase(owner);
  }
}

void FailurePoller::set_silent(const OwnerId& owner, bool is_silent) {
  if (is_silent) {
    if (suspects_.empty()) {
      tie_breaker_polls_.clear();
      tie_breaker_count_ = 0;
    }
    suspects_.try_emplace(owner);
  } else {
    suspects_.erase(owner);
  }
}

void FailurePoller::handle_report(const OwnerId& sender, const proto::FailureReport& report,
                                  TimePoint current_time) {
  if (report.poll_number() > poll_number_) return;
  // A node usually has the news from a controller, which then cancels the announcement in time.
  if (get_deadline() == TimePoint::max() && !report.failed_owners().empty()) {
    poll_time_ = current_time + timings_.heartbeat_interval;
  }
  has_new_report_ = true;
  std::uint64_t& answered_poll = answered_polls_.at(sender);
  answered_poll = std::max(answered_poll, report.poll_number());
  if (report.tie_breaker_count() != 0) {
    std::uint64_t& poll_number = tie_breaker_polls_[to_incarnation_id(report.witness())];
    poll_number = std::max(poll_number, report.poll_number());
    tie_breaker_count_ = std::max(tie_breaker_count_, report.tie_breaker_count());
  }
  for (const proto::WitnessVote& message : report.votes()) {
    const auto position = suspects_.find(to_owner_id(message.owner()));
    if (position == suspects_.end()) continue;
    Suspect& suspect = position->second;
    Vote& vote = suspect.votes[to_incarnation_id(report.witness())];
    if (report.poll_number() > vote.poll_number) vote = {report.poll_number(), message.is_silent()};
    if (get_latest_generation(message.witness_sets()) >
        get_latest_generation(suspect.witness_sets)) {
      suspect.witness_sets.assign(message.witness_sets().begin(), message.witness_sets().end());
    }
  }
  for (const proto::FailedOwner& failure : report.failed_owners()) record_failure(failure);
  for (const proto::Id128& owner : report.confirmed_owners()) {
    const auto position = announcements_.find(to_owner_id(owner));
    if (position != announcements_.end()) position->second.uninformed_nodes.erase(sender);
  }
}

TimePoint FailurePoller::get_deadline() const {
  return suspects_.empty() && announcements_.empty() ? TimePoint::max() : poll_time_;
}

std::map<OwnerId, proto::FailurePoll> FailurePoller::take_due_polls(TimePoint current_time) {
  if (std::exchange(has_new_report_, false)) evaluate_suspects(current_time);
  if (current_time < get_deadline()) return {};
  std::erase_if(announcements_,
                [](const auto& entry) { return entry.second.uninformed_nodes.empty(); });

  proto::FailurePoll common_poll;
  common_poll.set_number(++poll_number_);
  Duration min_age = announcements_.empty() ? Duration::max() : Duration::zero();
  for (auto& [owner, suspect] : suspects_) {
    if (common_poll.suspects_size() == max_suspects_per_poll) break;
    *common_poll.add_suspects() = to_proto(owner);
    if (suspect.first_poll_number == 0) {
      suspect.first_poll_number = poll_number_;
      suspect.start_time = current_time;
    }
    if (suspect.confirmation_time && current_time >= *suspect.confirmation_time &&
        suspect.confirming_poll_number == 0) {
      suspect.confirming_poll_number = poll_number_;
    }
    min_age = std::min(min_age, current_time - suspect.start_time);
  }
  // A fault that is left to the scheduler may last, so its polls become rarer.
  poll_time_ =
      current_time + std::clamp(min_age / 8, timings_.heartbeat_interval, timings_.failure_timeout);

  std::map<OwnerId, proto::FailurePoll> polls;
  if (!suspects_.empty()) {
    for (const auto& [node, answered_poll] : answered_polls_) polls.emplace(node, common_poll);
  }
  std::map<OwnerId, std::size_t> byte_counts;
  const std::size_t common_byte_count = common_poll.ByteSizeLong();
  for (const auto& [owner, announcement] : announcements_) {
    for (const OwnerId& node : announcement.uninformed_nodes) {
      std::size_t& byte_count = byte_counts.try_emplace(node, common_byte_count).first->second;
      if (byte_count >= max_failover_message_size) continue;
      byte_count += announcement.byte_count;
      *polls.try_emplace(node, common_poll).first->second.add_failed_owners() =
          announcement.failure;
    }
  }
  return polls;
}

void FailurePoller::evaluate_suspects(TimePoint current_time) {
  std::vector<proto::FailedOwner> failures;
  for (auto& [owner, suspect] : suspects_) {
    if (suspect.first_poll_number == 0) continue;
    if (has_objection(owner, suspect)) {
      suspect.confirmation_time.reset();
      suspect.confirming_poll_number = 0;
      continue;
    }
    const std::uint64_t poll_number =
        suspect.confirmation_time ? suspect.confirming_poll_number : suspect.first_poll_number;
    if (poll_number == 0 || !has_silent_quorum(suspect, poll_number) ||
        !(has_majority(poll_number) || has_tie_breaker_majority(suspect, poll_number))) {
      continue;
    }
    if (!suspect.confirmation_time) {
      // Late evidence suggests that a wider fault is ending, and links return one by one.
      suspect.confirmation_time =
          current_time + std::min(current_time - suspect.start_time, timings_.settle_time);
      continue;
    }
    log_warning("owner {owner} has failed: a majority answers, and its witnesses do not hear it",
                owner.to_string());
    proto::FailedOwner& failure = failures.emplace_back();
    *failure.mutable_owner() = to_proto(owner);
    failure.mutable_witness_sets()->Add(suspect.witness_sets.begin(), suspect.witness_sets.end());
  }
  for (const proto::FailedOwner& failure : failures) record_failure(failure);
  if (!failures.empty()) poll_time_ = current_time;
}

bool FailurePoller::has_majority(std::uint64_t poll_number) const {
  const auto answer_count = absl::c_count_if(
      answered_polls_, [&](const auto& entry) { return entry.second >= poll_number; });
  return 2 * answer_count > std::ssize(answered_polls_);
}

bool FailurePoller::has_tie_breaker_majority(const Suspect& suspect,
                                             std::uint64_t poll_number) const {
  const auto tie_breaker_answer_count = absl::c_count_if(
      tie_breaker_polls_, [&](const auto& entry) { return entry.second >= poll_number; });
  return absl::c_all_of(suspect.witness_sets, has_tie_breaker) &&
         std::cmp_greater(2 * tie_breaker_answer_count, tie_breaker_count_);
}

// An objection counts for three polls, so that one lost answer does not end it, but its sender's
// failure does.
bool FailurePoller::has_objection(const OwnerId& owner, const Suspect& suspect) const {
  const auto is_recent = [&](std::uint64_t poll_number) {
    return poll_number >= suspect.first_poll_number && poll_number + 3 > poll_number_;
  };
  if (is_recent(answered_polls_.at(owner))) return true;
  return absl::c_any_of(suspect.votes, [&](const auto& entry) {
    return !entry.second.is_silent && is_recent(entry.second.poll_number);
  });
}

bool FailurePoller::has_silent_quorum(const Suspect& suspect, std::uint64_t poll_number) {
  return absl::c_any_of(suspect.witness_sets, [&](const proto::WitnessSet& set) {
    const auto vote_count = absl::c_count_if(set.witnesses(), [&](const proto::Witness& witness) {
      const auto vote = suspect.votes.find(to_incarnation_id(witness.incarnation()));
      return vote != suspect.votes.end() && vote->second.is_silent &&
             vote->second.poll_number >= poll_number;
    });
    return std::cmp_greater_equal(vote_count, get_seal_quorum(set.witnesses_size()));
  });
}

void FailurePoller::record_failure(const proto::FailedOwner& failure) {
  const OwnerId owner = to_owner_id(failure.owner());
  if (!answered_polls_.contains(owner) || announcements_.contains(owner)) return;
  Announcement& announcement = announcements_[owner];
  announcement.failure = failure;
  announcement.byte_count = failure.ByteSizeLong();
  for (const auto& [node, answered_poll] : answered_polls_) {
    if (node != owner) announcement.uninformed_nodes.insert(node);
  }
  suspects_.erase(owner);
  failed_owners_.push_back(owner);
}

}  // namespace ipsecgw
