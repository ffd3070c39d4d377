#include "control_plane/store_admin/store_process.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "control_plane/store_admin/cold_start_recorder.h"
#include "control_plane/store_admin/data_directory.h"
#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/etcd_version.h"
#include "control_plane/store_admin/learner_join.h"
#include "control_plane/store_admin/member_sidecar.h"
#include "control_plane/store_admin/peer_probe.h"
#include "control_plane/store_admin/standby_server.h"
#include "control_plane/store_admin/start_plan.h"
#include "control_plane/store_admin/store_rebuild.h"
#include "shared/common/file.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/random.h"

namespace ipsecgw {
namespace {

constexpr Duration min_poll_interval = 20ms;
constexpr Duration max_poll_interval = 500ms;
// How long a member prefers a join, which verifies its data, to a start on its own disk.
constexpr Duration further_start_delay = 10s;

MemberObservation to_observation(const std::string& name, const proto::StandbyStatus& status) {
  return {.name = name,
          .presence = MemberPresence::standby,
          .disk = status.disk(),
          .is_bootstrapping = status.is_bootstrapping(),
          .is_disk_full = status.is_disk_full(),
          .is_rebuilding = status.is_rebuilding(),
          .proposed_token = status.proposed_token(),
          .bootstrap_token = status.bootstrap_token()};
}

class StoreStarter {
 public:
  explicit StoreStarter(const StoreConfig& config)
      : config_(config), directory_(config.data_directory), client_(config.tls.credentials) {
    status_.set_name(config.local_member.name);
    status_.set_wait_reason("it is starting");
    status_.set_proposed_token(SecureRandom().generate_integer<std::uint64_t>() | 1U);
  }

  // Returns etcd's further options, when it may run on the data directory.
  Expected<std::vector<std::string>> prepare_data_directory() {
    RETURN_IF_ERROR(enter_standby());
    for (Duration interval = min_poll_interval;; interval += interval / 16) {
      ASSIGN_OR_RETURN(const bool is_prepared, attempt_start());
      if (is_prepared) break;
      interval = std::min(interval, max_poll_interval);
      std::this_thread::sleep_for(interval);
    }
    RETURN_IF_ERROR(directory_.set_unfinished_join(false));
    if (status_.bootstrap_token() == 0) return {};
    return std::vector{fmt::format("--initial-cluster-token={}", status_.bootstrap_token())};
  }

 private:
  Expected<void> enter_standby() {
    RETURN_IF_ERROR(directory_.resolve_staged_copies());
    const proto::StoreDisk& disk = *status_.mutable_disk() = directory_.inspect_disk();
    log_info("the Raft log ends at term {}, index {}, in etcd cluster {}", disk.log_term(),
             disk.log_index(), fmt::format("{:x}", disk.cluster_id()));
    if (!disk.damage().empty()) log_warning("the disk cannot vote: {}", disk.damage());
    if (disk.is_suspect()) log_warning("the database is inconsistent, so other disks start first");
    if (disk.damaged_record_count() > 0) {
      log_warning("{} records on the disk have an invalid checksum", disk.damaged_record_count());
    }
    status_.set_is_disk_full(!directory_.check_free_space());
    ASSIGN_OR_RETURN(server_, StandbyServer::start(config_, status_));
    // The server has the client endpoint, which shows that no etcd runs on this directory.
    return directory_.delete_defragmentation_copies();
  }

  Expected<bool> attempt_start() {
    const Expected<void> space = directory_.check_free_space();
    status_.set_is_disk_full(!space);
    if (!space) return apply_plan({StartAction::wait_for_operator, space.error().message}, {});

    std::vector<MemberObservation> others;
    std::vector<Endpoint> running_endpoints;
    std::set<std::uint64_t> running_cluster_ids;
    for (const StoreMember& member : config_.other_members) {
      const MemberObservation& observation = others.emplace_back(observe_member(member));
      if (observation.presence != MemberPresence::running) continue;
      running_cluster_ids.insert(observation.disk.cluster_id());
      // Its own cluster comes first, if two unrelated ones have a quorum.
      const bool has_same_cluster = observation.disk.cluster_id() == status_.disk().cluster_id();
      running_endpoints.insert(
          has_same_cluster ? running_endpoints.begin() : running_endpoints.end(),
          member.client_endpoint);
    }
    if (running_cluster_ids.size() > 1) client_.exclude_obsolete_generations(running_endpoints);
    MemberObservation local = to_observation(status_.name(), status_);
    if (!status_.is_bootstrapping()) {
      if (const auto member = client_.find_quorum_member(running_endpoints)) {
        if (Clock::now() >= next_join_time_) return join_quorum(*member);
        const StartPlan pause{StartAction::wait, status_.wait_reason()};
        return apply_plan(poll_further_start(local, others).value_or(pause), others);
      }
    }
    repair_request_ = server_->get_repair_request();
    const std::set<std::string> lost_members(repair_request_.lost_members().begin(),
                                             repair_request_.lost_members().end());
    if (lost_members.contains(local.name)) local.presence = MemberPresence::lost;
    for (MemberObservation& member : others) {
      if (member.presence != MemberPresence::running && lost_members.contains(member.name)) {
        member.presence = MemberPresence::lost;
      }
    }
    const StartPlan plan = plan_start(local, others);
    if (plan.action != StartAction::wait) return apply_plan(plan, others);
    return apply_plan(poll_further_start(local, others).value_or(plan), others);
  }

  std::optional<StartPlan> poll_further_start(const MemberObservation& local,
                                              std::vector<MemberObservation> others) {
    for (MemberObservation& member : others) {
      if (member.presence != MemberPresence::running) continue;
      further_start_time_ = std::min(further_start_time_, Clock::now() + further_start_delay);
      member.disk = server_->find_reported_log(member.name).value_or(member.disk);
    }
    if (Clock::now() < further_start_time_) return std::nullopt;
    // It differs from that of each earlier process, so a report is newer than this disk.
    status_.set_log_report_token(status_.proposed_token());
    return plan_further_start(local, others);
  }

  MemberObservation observe_member(const StoreMember& member) {
    MemberObservation observation{member.name};
    if (const auto cluster_id = fetch_cluster_id(member.peer_endpoint, config_.tls.credentials)) {
      observation.presence = MemberPresence::running;
      observation.disk.set_cluster_id(*cluster_id);
      return observation;
    }
    const auto status = client_.call_method(member.client_endpoint, standby_method);
    return status ? to_observation(member.name, *status) : observation;
  }

  Expected<bool> apply_plan(const StartPlan& plan, const std::vector<MemberObservation>& others) {
    if (plan.action == StartAction::start_alone) return start_alone(plan.replaced_generation);
    if (plan.action == StartAction::start) {
      if (!status_.is_bootstrapping()) RETURN_IF_ERROR(start_without_quorum(others));
      return true;
    }
    if (plan.action == StartAction::announce_damage) status_.mutable_disk()->set_is_suspect(true);
    publish_status(plan);
    return false;
  }

  // The member raises the generation, because the command that requests a repair may be killed.
  Expected<void> start_without_quorum(const std::vector<MemberObservation>& others) {
    std::uint32_t min_generation = 0;
    if (!repair_request_.lost_members().empty()) {
      min_generation =
          std::max(repair_request_.min_generation(), status_.disk().generation().number()) + 1;
      for (const MemberObservation& member : others) {
        min_generation = std::max(min_generation, member.disk.generation().number() + 1);
      }
    }
    publish_status({StartAction::wait, "it has started, and waits for a quorum"});
    log_info("starting etcd without clients, to record the start");
    return record_cold_start(config_, min_generation, [this] { server_.reset(); });
  }

  void publish_status(const StartPlan& plan) {
    status_.set_is_bootstrapping(plan.action == StartAction::announce_bootstrap);
    status_.set_bootstrap_token(plan.bootstrap_token);
    status_.set_is_rebuilding(plan.action == StartAction::start_alone);
    if (plan.wait_reason != status_.wait_reason()) log_info("standby: {}", plan.wait_reason);
    status_.set_wait_reason(plan.wait_reason);
    status_.set_needs_operator(plan.action == StartAction::wait_for_operator);
    server_->set_status(status_);
  }

  Expected<bool> start_alone(proto::StoreGeneration generation) {
    generation.set_number(std::max(generation.number(), repair_request_.min_generation()) + 1);
    publish_status({StartAction::start_alone, "it rebuilds the store from its own data"});
    Expected<void> result = stage_rebuilt_store(config_, client_, generation);
    // A member that returned just before the announcement may have started the former cluster.
    for (const StoreMember& member : config_.other_members) {
      if (result && fetch_cluster_id(member.peer_endpoint, config_.tls.credentials)) {
        result = make_error(ErrorCode::aborted, "{} has started", member.name);
      }
    }
    if (result) RETURN_IF_ERROR(directory_.commit_rebuild());
    RETURN_IF_ERROR(directory_.resolve_staged_copies());
    if (result) return true;
    publish_status({StartAction::wait, "cannot rebuild the store: " + result.error().message});
    return false;
  }

  Expected<bool> join_quorum(const Endpoint& quorum_member) {
    const Expected<JoinSource> source =
        prepare_join(config_, client_, status_.disk(), quorum_member);
    if (!source) return report_join_failure(source.error());
    publish_status({StartAction::wait, "it joins as a learner"});
    server_.reset();
    const Expected<void> result = join_as_learner(config_, client_, status_.disk(), *source);
    if (result) return directory_.resolve_staged_copies().map([] { return true; });
    RETURN_IF_ERROR(enter_standby());
    return report_join_failure(result.error());
  }

  bool report_join_failure(const Error& error) {
    const bool needs_operator =
        error.code == ErrorCode::failed_precondition || error.code == ErrorCode::resource_exhausted;
    // A quorum that comes and goes fails every join, and no LogReport arrives during one.
    if (!needs_operator && Clock::now() >= further_start_time_) {
      next_join_time_ = Clock::now() + further_start_delay;
    }
    publish_status({needs_operator ? StartAction::wait_for_operator : StartAction::wait,
                    "cannot join as a learner: " + error.message});
    return false;
  }

  const StoreConfig& config_;
  DataDirectory directory_;
  StoreClient client_;
  proto::StandbyStatus status_;
  proto::StandbyRequest repair_request_;
  TimePoint further_start_time_ = TimePoint::max();  // Set when running members lack a quorum.
  TimePoint next_join_time_ = TimePoint::min();
  std::unique_ptr<StandbyServer> server_;
};

}  // namespace

Expected<void> run_store(const StoreConfig& config) {
  clear_etcd_environment();
  RETURN_IF_ERROR(check_installed_etcd());
  RETURN_IF_ERROR(create_private_directory(config.data_directory));
  RETURN_IF_ERROR(start_member_sidecar(config));
  // A second process on this directory would delete the staged files of the first. etcd does not
  // inherit the lock, but has its own.
  const FileDescriptor lock(open(config.data_directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(lock.get_value(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("cannot lock " + config.data_directory.string());
  }
  ASSIGN_OR_RETURN(const auto options, StoreStarter(config).prepare_data_directory());
  log_info("starting etcd as voting member {}", config.local_member.name);
  return execute_command(make_etcd_command(config, options));
}

}  // namespace ipsecgw
