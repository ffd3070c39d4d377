#include "control_plane/store_admin/start_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <tuple>

#include "control_plane/store/store_generation.h"
#include "control_plane/store_admin/raft_log.h"
#include "control_plane/store_admin/state_hashes.h"

namespace ipsecgw {
namespace {

using Members = std::vector<MemberObservation>;
using Voters = google::protobuf::RepeatedField<std::uint64_t>;

bool is_absent(const MemberObservation& member) {
  return member.presence == MemberPresence::absent;
}
bool is_lost(const MemberObservation& member) { return member.presence == MemberPresence::lost; }
bool is_standby(const MemberObservation& member) {
  return member.presence == MemberPresence::standby;
}
bool is_running(const MemberObservation& member) {
  return member.presence == MemberPresence::running;
}
bool has_data(const MemberObservation& member) {
  return is_standby(member) && (member.disk.log_index() > 0 || !member.disk.damage().empty());
}
bool has_empty_disk(const MemberObservation& member) {
  return is_standby(member) && !has_data(member);
}

LogPosition get_position(const MemberObservation& member) {
  return {member.disk.log_term(), member.disk.log_index()};
}

// An unknown member ID or membership matches.
bool is_voter(const proto::StoreDisk& disk, const Voters& voters) {
  return disk.member_id() == 0 || voters.empty() ||
         std::ranges::count(voters, disk.member_id()) > 0;
}

// A membership change may or may not take effect before the first election.
bool is_certain_voter(const proto::StoreDisk& disk, const proto::StoreDisk& reference) {
  return is_voter(disk, reference.committed_voters()) && is_voter(disk, reference.latest_voters());
}

bool is_readable(const proto::StoreDisk& disk) {
  return disk.log_index() > 0 && disk.damage().empty();
}

Members select_members(Members members,
                       const std::function<bool(const MemberObservation&)>& predicate) {
  std::erase_if(members, std::not_fn(predicate));
  return members;
}

bool has_member(const Members& members, const MemberObservation& member) {
  return std::ranges::count(members, member.name, &MemberObservation::name) > 0;
}

std::string join_names(const Members& members) {
  std::string names;
  for (const MemberObservation& member : members) names += (names.empty() ? "" : ",") + member.name;
  return names;
}

// Once one etcd runs, a member that has not yet seen every disk empty would take it for a survivor.
// The token gives the new store another cluster ID than an earlier one on the same machines.
StartPlan plan_bootstrap(const MemberObservation& local, const Members& members) {
  std::uint64_t token = local.bootstrap_token;
  if (std::ranges::all_of(members, is_standby)) token = members.front().proposed_token;
  const Members late_members = select_members(members, [&](const MemberObservation& member) {
    return !is_running(member) && (!member.is_bootstrapping || member.bootstrap_token != token);
  });
  if (late_members.empty()) return {StartAction::start};
  return {StartAction::announce_bootstrap,
          local.is_bootstrapping ? fmt::format("a new store needs {}", join_names(late_members))
                                 : "no member has data, so the store is new",
          token};
}

// Plans the start of an existing store, once every member has answered or is lost.
class RestartPlanner {
 public:
  RestartPlanner(const MemberObservation& local, Members members)
      : local_(local), members_(std::move(members)) {}

  StartPlan plan_restart() {
    const std::set<std::uint64_t> cluster_ids = list_current_clusters();
    if (cluster_ids.size() > 1) return plan_cluster_choice(cluster_ids);
    cluster_members_ = select_members(members_, [&](const MemberObservation& member) {
      return (member.disk.cluster_id() == 0 || cluster_ids.contains(member.disk.cluster_id())) &&
             !has_abandoned_log(member);
    });
    // The newest log first. Every release must agree on this order.
    std::ranges::sort(cluster_members_, [](const auto& left, const auto& right) {
      return std::tuple(get_position(right), left.is_disk_full, left.name) <
             std::tuple(get_position(left), right.is_disk_full, right.name);
    });
    const Members candidates = select_members(cluster_members_, [](const auto& member) {
      return is_standby(member) && can_vote(member.disk);
    });
    if (const std::optional<StartPlan> plan = plan_damage_announcement(candidates)) return *plan;
    const auto get_damage = [](const MemberObservation& member) {
      return std::pair(member.disk.damaged_record_count(), member.disk.is_suspect());
    };
    std::optional<StartPlan> plan =
        plan_majority_start(select_members(candidates, [&](const auto& member) {
          return get_damage(member) ==
                 get_damage(*std::ranges::min_element(candidates, {}, get_damage));
        }));
    if (!plan) plan = plan_majority_start(candidates);
    return plan ? *plan : plan_minority_start(candidates);
  }

 private:
  // A running member does not report its generation. Without a later one, it counts as the first.
  [[nodiscard]] proto::StoreGeneration get_cluster_generation(std::uint64_t cluster_id) const {
    proto::StoreGeneration generation = decode_store_generation(cluster_id, "");
    for (const MemberObservation& member : members_) {
      const proto::StoreDisk& disk = member.disk;
      if (disk.cluster_id() == cluster_id && disk.generation().number() > generation.number()) {
        generation = disk.generation();
      }
    }
    return generation;
  }

  // A repair from a majority of old disks stays in its etcd cluster. A lost member can then have a
  // newer log than the repaired store, although it lacks that store's generation.
  [[nodiscard]] bool has_abandoned_log(const MemberObservation& member) const {
    const Members repaired = select_members(members_, [&](const MemberObservation& other) {
      return !is_lost(other) && other.disk.cluster_id() == member.disk.cluster_id() &&
             is_superseded(member.disk.generation(), other.disk.generation());
    });
    return member.disk.damage().empty() && !repaired.empty() &&
           std::ranges::all_of(repaired, [&](const MemberObservation& other) {
             return get_position(other) < get_position(member);
           });
  }

  // Omits each cluster that a repair has replaced. A running member shows an earlier choice.
  [[nodiscard]] std::set<std::uint64_t> list_current_clusters() const {
    std::set<std::uint64_t> ids;
    std::set<std::uint64_t> running_ids;
    for (const MemberObservation& member : members_) {
      const std::uint64_t id = member.disk.cluster_id();
      if (id == 0 || is_lost(member) || std::ranges::any_of(members_, [&](const auto& other) {
            return !is_lost(other) && other.disk.cluster_id() != id &&
                   is_superseded(get_cluster_generation(id), other.disk.generation());
          })) {
        continue;
      }
      ids.insert(id);
      if (is_running(member)) running_ids.insert(id);
    }
    return running_ids.empty() ? ids : running_ids;
  }

  [[nodiscard]] StartPlan plan_cluster_choice(const std::set<std::uint64_t>& cluster_ids) const {
    std::vector<std::string> groups;
    groups.reserve(cluster_ids.size());
    for (const std::uint64_t id : cluster_ids) {
      groups.push_back(join_names(select_members(
          members_, [&](const auto& member) { return member.disk.cluster_id() == id; })));
    }
    return {StartAction::wait_for_operator,
            fmt::format("the disks belong to different stores ({}); name the members whose data is "
                        "obsolete in `ipsecgw store repair --lost`",
                        fmt::join(groups, " and "))};
  }

  // A member that has started reports no hashes, so the verdict must be announced before that.
  [[nodiscard]] std::optional<StartPlan> plan_damage_announcement(const Members& candidates) const {
    std::vector<const proto::StoreDisk*> disks;
    for (const MemberObservation& member : candidates) disks.push_back(&member.disk);
    const Members outvoted = select_members(candidates, [&](const MemberObservation& member) {
      return !member.disk.is_suspect() && !member.is_disk_full && is_outvoted(member.disk, disks);
    });
    if (outvoted.empty()) return std::nullopt;
    return StartPlan{
        has_member(outvoted, local_) ? StartAction::announce_damage : StartAction::wait,
        fmt::format("the data of {} differs from that of the others", join_names(outvoted))};
  }

  // Returns the newest of candidates that can become the leader.
  static const MemberObservation* find_reference(const Members& candidates) {
    const auto reference = std::ranges::find_if(
        candidates, [](const auto& member) { return is_certain_voter(member.disk, member.disk); });
    return reference == candidates.end() ? nullptr : &*reference;
  }

  // A disk that cannot vote still proves that the entries up to its commit index were acknowledged.
  [[nodiscard]] bool lacks_committed_entries(const MemberObservation& reference) const {
    return std::ranges::any_of(cluster_members_, [&](const MemberObservation& member) {
      return !member.disk.is_forced() && member.disk.commit_index() > reference.disk.log_index();
    });
  }

  // Whether member, by its own membership, could be elected by logs older than the reference's.
  static bool completes_stale_quorum(const MemberObservation& member, const Members& starters,
                                     const MemberObservation& reference) {
    const Voters& voters = member.disk.committed_voters();
    const auto is_stale = [&](const MemberObservation& other) {
      return get_position(other) < get_position(reference) && is_voter(other.disk, voters);
    };
    return !voters.empty() && is_stale(member) &&
           std::ranges::count_if(starters, is_stale) + 1 > voters.size() / 2;
  }

  // Returns those of candidates that complete a quorum with the running members.
  [[nodiscard]] std::optional<Members> select_starters(Members candidates,
                                                       const MemberObservation& reference) const {
    std::ranges::stable_sort(candidates, {}, [&](const MemberObservation& member) {
      return std::tuple(member.name != reference.name, member.is_disk_full,
                        !is_certain_voter(member.disk, reference.disk));
    });
    const std::size_t running_count = std::ranges::count_if(cluster_members_, is_running);
    Members starters;
    for (const Voters& voters :
         {reference.disk.committed_voters(), reference.disk.latest_voters()}) {
      const auto has_vote = [&](const auto& member) { return is_voter(member.disk, voters); };
      const std::size_t quorum = (voters.empty() ? members_.size() : voters.size()) / 2 + 1;
      std::size_t vote_count = running_count + std::ranges::count_if(starters, has_vote);
      for (const MemberObservation& member : candidates) {
        if (vote_count < quorum && has_vote(member) && !has_member(starters, member) &&
            !completes_stale_quorum(member, starters, reference)) {
          starters.push_back(member);
          ++vote_count;
        }
      }
      if (vote_count < quorum) return std::nullopt;
    }
    return starters;
  }

  [[nodiscard]] std::optional<StartPlan> plan_majority_start(const Members& candidates) const {
    const StartPlan wait_plan{StartAction::wait, "the other members have no leader yet"};
    const std::size_t running_count = std::ranges::count_if(cluster_members_, is_running);
    // With most disks gone, the rest could be old ones from a time when the store had fewer voters.
    if (2 * (running_count + std::ranges::count_if(members_, has_data)) < members_.size()) {
      return std::nullopt;
    }
    const MemberObservation* reference = find_reference(candidates);
    if (reference != nullptr && (running_count > 0 || !lacks_committed_entries(*reference))) {
      if (const std::optional<Members> starters = select_starters(candidates, *reference)) {
        if (!starters->empty() && reference->is_disk_full) {
          return StartPlan{
              StartAction::wait_for_operator,
              fmt::format("{} has the newest log, and its disk is full", reference->name)};
        }
        const bool is_starter = has_member(*starters, local_) && !local_.is_disk_full;
        return is_starter ? StartPlan{StartAction::start} : wait_plan;
      }
    }
    // The running members may have a newer membership than any disk in standby.
    if (running_count > members_.size() / 2) return wait_plan;
    return std::nullopt;
  }

  // Returns the members from which the store could be rebuilt, the best first.
  [[nodiscard]] Members list_rebuild_sources(const Members& candidates) const {
    if (const MemberObservation* reference = find_reference(candidates)) {
      return select_members(candidates, [&](const auto& member) {
        return is_certain_voter(member.disk, reference->disk) &&
               !completes_stale_quorum(member, {}, *reference);
      });
    }
    return select_members(cluster_members_, [](const MemberObservation& member) {
      return is_standby(member) && is_readable(member.disk) &&
             is_voter(member.disk, member.disk.committed_voters());
    });
  }

  [[nodiscard]] StartPlan plan_minority_start(const Members& candidates) const {
    const Members sources = list_rebuild_sources(candidates);
    const Members running = select_members(members_, is_running);
    if (sources.empty() && !running.empty() && std::ranges::none_of(members_, has_empty_disk)) {
      return plan_restart_of(running);
    }
    if (sources.empty() && running.empty()) {
      return {StartAction::wait_for_operator,
              "no member that is not lost has usable data; empty every data directory, restart the "
              "members, and restore a backup"};
    }
    // The operator must name each member that is left out, and at least one.
    Members omitted = select_members(members_, [&](const MemberObservation& member) {
      return !is_running(member) && !has_member(sources, member);
    });
    if (omitted.empty() && running.empty()) omitted = {sources.begin() + 1, sources.end()};
    if (!std::ranges::all_of(omitted, is_lost)) {
      return {StartAction::wait_for_operator,
              fmt::format("too few disks have a vote; to continue from the rest and discard every "
                          "SA, run `ipsecgw store repair --lost {}`",
                          join_names(omitted))};
    }
    if (!running.empty()) return plan_restart_of(running);
    if (omitted.empty()) {
      return {StartAction::wait_for_operator, "the configuration lists too few of etcd's voters"};
    }
    if (sources.front().name != local_.name) {
      return {StartAction::wait, fmt::format("{} starts first", sources.front().name)};
    }
    StartPlan plan{.action = StartAction::start_alone,
                   .replaced_generation = get_cluster_generation(local_.disk.cluster_id())};
    for (const MemberObservation& member : members_) {
      if (is_superseded(plan.replaced_generation, member.disk.generation())) {
        plan.replaced_generation = member.disk.generation();
      }
    }
    return plan;
  }

  static StartPlan plan_restart_of(const Members& running) {
    return {StartAction::wait,
            fmt::format("{} has no quorum; if that lasts, restart it and repair again",
                        join_names(running))};
  }

  const MemberObservation& local_;
  Members members_;
  Members cluster_members_;  // Without those that have the data of another cluster.
};

}  // namespace

bool can_vote(const proto::StoreDisk& disk) {
  return is_readable(disk) && !disk.is_forced() &&
         (disk.member_id() == 0 || std::ranges::count(disk.latest_voters(), disk.member_id()) > 0);
}

StartPlan plan_start(const MemberObservation& local, const Members& others) {
  Members members = others;
  members.push_back(local);
  std::ranges::sort(members, {}, &MemberObservation::name);
  if (local.is_bootstrapping ? std::ranges::none_of(members, has_data)
                             : std::ranges::all_of(members, has_empty_disk)) {
    return plan_bootstrap(local, members);
  }
  if (const std::string absent = join_names(select_members(members, is_absent)); !absent.empty()) {
    return {StartAction::wait,
            fmt::format("no quorum, and no answer from {0}, whose data may be newer; if that is "
                        "permanent, run `ipsecgw store repair --lost {0}`",
                        absent)};
  }
  for (const MemberObservation& member : members) {
    // It would start with an empty disk as soon as the others run.
    if (member.is_bootstrapping) return {StartAction::wait, member.name + " expects a new store"};
    if (member.is_rebuilding) return {StartAction::wait, member.name + " starts first"};
  }
  return RestartPlanner(local, std::move(members)).plan_restart();
}

std::optional<StartPlan> plan_further_start(const MemberObservation& local, const Members& others) {
  Members members = others;
  members.push_back(local);
  const proto::StoreDisk& disk = local.disk;
  std::set<std::uint64_t> member_ids;
  for (const MemberObservation& member : members) member_ids.insert(member.disk.member_id());
  // Only then are these members exactly the voters of every election.
  const auto is_comparable = [&](const MemberObservation& member) {
    return (is_running(member) || is_standby(member)) && !member.is_rebuilding &&
           can_vote(member.disk) && member.disk.cluster_id() == disk.cluster_id() &&
           member.disk.generation().number() == disk.generation().number() &&
           std::ranges::equal(member.disk.committed_voters(), member_ids) &&
           std::ranges::equal(member.disk.latest_voters(), member_ids);
  };
  if (local.is_disk_full || disk.is_suspect() || disk.damaged_record_count() > 0 ||
      std::ranges::none_of(others, is_running) || !std::ranges::all_of(members, is_comparable)) {
    return std::nullopt;
  }
  const LogPosition newest = get_position(*std::ranges::max_element(members, {}, get_position));
  const Members current =
      select_members(members, [&](const auto& member) { return get_position(member) == newest; });
  if (members.size() - current.size() <= members.size() / 2) return StartPlan{StartAction::start};
  return StartPlan{
      StartAction::wait,
      fmt::format(
          "the other members have no leader, and only {0} has the newest log; if its disk "
          "has failed, stop it, restart the others, and run `ipsecgw store repair --lost {0}`",
          join_names(current))};
}

}  // namespace ipsecgw
