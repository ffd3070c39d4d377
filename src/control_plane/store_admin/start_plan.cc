#include "control_plane/store_admin/start_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace ipsecgw {
namespace {

using Members = std::vector<MemberObservation>;

bool is_absent(const MemberObservation& member) {
  return member.presence == MemberPresence::absent;
}
bool is_running(const MemberObservation& member) {
  return member.presence == MemberPresence::running;
}
bool has_log(const MemberObservation& member) {
  return member.presence == MemberPresence::standby && !member.log_position.is_empty();
}
bool has_empty_disk(const MemberObservation& member) {
  return member.presence == MemberPresence::standby && member.log_position.is_empty();
}

Members select_members(Members members, bool (*predicate)(const MemberObservation&)) {
  std::erase_if(members, [&](const MemberObservation& member) { return !predicate(member); });
  return members;
}

std::string join_names(const Members& members) {
  std::string names;
  for (const MemberObservation& member : members) names += (names.empty() ? "" : ",") + member.name;
  return names;
}

// Once one etcd runs, a member that has not yet seen every disk empty would take it for a survivor.
StartPlan plan_bootstrap(const Members& others) {
  const Members late_members = select_members(others, [](const MemberObservation& member) {
    return !member.is_bootstrapping && !is_running(member);
  });
  if (late_members.empty()) return {StartAction::start};
  return {StartAction::announce_bootstrap,
          fmt::format("a new store needs {}", join_names(late_members))};
}

// candidates have logs, the newest first.
StartPlan plan_minority_start(const MemberObservation& local, const Members& members,
                              const Members& candidates) {
  if (const Members empty = select_members(members, has_empty_disk); !empty.empty()) {
    return {StartAction::wait_for_operator,
            fmt::format("a majority of the disks is empty; to continue from the rest and discard "
                        "every SA, run `ipsecgw store repair --lost {}`",
                        join_names(select_members(members, [](const MemberObservation& member) {
                          return !has_log(member) && !is_running(member);
                        })))};
  }
  if (const Members running = select_members(members, is_running); !running.empty()) {
    return {StartAction::wait, fmt::format("restart {}, and repair again", join_names(running))};
  }
  if (candidates.empty()) return {StartAction::wait, "no member that is not lost has data"};
  if (candidates.front().name == local.name) return {StartAction::start_alone};
  return {StartAction::wait, fmt::format("{} starts first", candidates.front().name)};
}

StartPlan plan_majority_start(const MemberObservation& local, const Members& candidates,
                              std::size_t start_count) {
  if (start_count > 0 && candidates.front().is_disk_full) {
    return {StartAction::wait_for_operator,
            fmt::format("{} has the newest log, and its disk is full", candidates.front().name)};
  }
  for (const MemberObservation& candidate : candidates) {
    if (candidate.is_disk_full) continue;
    if (start_count-- == 0) break;
    if (candidate.name == local.name) return {StartAction::start};
  }
  return {StartAction::wait, "the other members have no leader yet"};
}

}  // namespace

StartPlan plan_start(const MemberObservation& local, const Members& others) {
  if (local.is_bootstrapping && select_members(others, has_log).empty()) {
    return plan_bootstrap(others);
  }
  if (const std::string absent = join_names(select_members(others, is_absent)); !absent.empty()) {
    return {StartAction::wait,
            fmt::format("no quorum, and no answer from {0}, whose data may be newer; if that is "
                        "permanent, run `ipsecgw store repair --lost {0}`",
                        absent)};
  }
  Members members = others;
  members.push_back(local);
  if (std::all_of(members.begin(), members.end(), has_empty_disk)) {
    return {StartAction::announce_bootstrap, "no member has data, so the store is new"};
  }
  for (const MemberObservation& member : members) {
    // It would start with an empty disk as soon as the others run.
    if (member.is_bootstrapping) return {StartAction::wait, member.name + " expects a new store"};
  }
  Members candidates = select_members(members, has_log);
  std::sort(candidates.begin(), candidates.end(), [](const auto& left, const auto& right) {
    return std::tie(right.log_position, left.is_disk_full, left.name) <
           std::tie(left.log_position, right.is_disk_full, right.name);
  });
  const std::size_t quorum = members.size() / 2 + 1;
  const std::size_t start_count =
      quorum - std::min(quorum, select_members(others, is_running).size());
  return candidates.size() < start_count ? plan_minority_start(local, members, candidates)
                                         : plan_majority_start(local, candidates, start_count);
}

}  // namespace ipsecgw
