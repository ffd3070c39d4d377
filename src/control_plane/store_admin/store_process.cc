#include "control_plane/store_admin/store_process.h"

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/learner_join.h"
#include "control_plane/store_admin/standby_server.h"
#include "control_plane/store_admin/start_plan.h"
#include "control_plane/store_admin/store_rebuild.h"
#include "shared/common/file.h"
#include "shared/common/log.h"
#include "shared/common/process.h"

namespace ipsecgw {
namespace {

constexpr Duration min_poll_interval = 20ms;
constexpr Duration max_poll_interval = 500ms;
constexpr Duration connect_timeout = 500ms;
// etcd preallocates two log segments of 64 MB. The rest is for the database to grow.
constexpr std::uintmax_t min_free_megabytes = 192;

// An etcd without a quorum may not answer clients yet, but it always accepts its peers.
bool is_listening(const Endpoint& endpoint) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(connect_timeout);
  stream.connect(endpoint.address.to_string(), std::to_string(endpoint.port));
  return stream.good();
}

MemberObservation to_observation(const std::string& name, const proto::StandbyStatus& status) {
  return {name, MemberPresence::standby, LogPosition{status.log_term(), status.log_index()},
          status.is_bootstrapping(), status.is_disk_full()};
}

class StoreStarter {
 public:
  explicit StoreStarter(const StoreConfig& config)
      : config_(config), client_(config.tls.credentials) {
    status_.set_name(config.local_member.name);
    status_.set_wait_reason("it is starting");
  }

  // Returns when etcd may run on the data directory.
  Expected<void> prepare_data_directory() {
    RETURN_IF_ERROR(inspect_disk());
    ASSIGN_OR_RETURN(server_, StandbyServer::start(config_, status_));
    for (Duration interval = min_poll_interval;; interval += interval / 16) {
      ASSIGN_OR_RETURN(const bool is_prepared, attempt_start());
      if (is_prepared) return {};
      interval = std::min(interval, max_poll_interval);
      std::this_thread::sleep_for(interval);
    }
  }

 private:
  Expected<void> inspect_disk() {
    ASSIGN_OR_RETURN(const LogPosition position, has_unfinished_join(config_)
                                                     ? LogPosition{}
                                                     : read_log_position(config_.data_directory));
    log_info("the Raft log ends at term {}, index {}", position.term, position.index);
    status_.set_log_term(position.term);
    status_.set_log_index(position.index);
    status_.set_is_disk_full(!check_free_space());
    return {};
  }

  [[nodiscard]] Expected<void> check_free_space() const {
    std::error_code error;
    const auto megabytes =
        std::filesystem::space(config_.data_directory, error).available / 1'000'000;
    if (megabytes >= min_free_megabytes) return {};
    return make_error(ErrorCode::resource_exhausted,
                      "its disk is full: {} has {} MB free, and etcd needs {} MB",
                      config_.data_directory.string(), megabytes, min_free_megabytes);
  }

  Expected<bool> attempt_start() {
    const Expected<void> space = check_free_space();
    status_.set_is_disk_full(!space);
    if (!space) return apply_plan({StartAction::wait_for_operator, space.error().message});

    std::vector<MemberObservation> others;
    std::vector<Endpoint> running_endpoints;
    for (const StoreMember& member : config_.other_members) {
      if (others.emplace_back(observe_member(member)).presence == MemberPresence::running) {
        running_endpoints.push_back(member.client_endpoint);
      }
    }
    if (!status_.is_bootstrapping()) {
      if (const auto member = client_.find_quorum_member(running_endpoints)) {
        return join_quorum(*member);
      }
    }
    MemberObservation local = to_observation(status_.name(), status_);
    const std::set<std::string> lost_members = server_->get_lost_members();
    if (lost_members.contains(local.name)) local.presence = MemberPresence::lost;
    for (MemberObservation& member : others) {
      if (member.presence != MemberPresence::running && lost_members.contains(member.name)) {
        member.presence = MemberPresence::lost;
      }
    }
    return apply_plan(plan_start(local, others));
  }

  MemberObservation observe_member(const StoreMember& member) {
    if (is_listening(member.peer_endpoint)) return {member.name, MemberPresence::running};
    const auto status = client_.call_method(member.client_endpoint, standby_method);
    return status ? to_observation(member.name, *status) : MemberObservation{member.name};
  }

  Expected<bool> apply_plan(const StartPlan& plan) {
    if (plan.action == StartAction::start_alone) RETURN_IF_ERROR(rebuild_store(config_, client_));
    if (plan.action == StartAction::start || plan.action == StartAction::start_alone) return true;
    publish_status(plan);
    return false;
  }

  void publish_status(const StartPlan& plan) {
    status_.set_is_bootstrapping(plan.action == StartAction::announce_bootstrap);
    if (plan.wait_reason != status_.wait_reason()) log_info("standby: {}", plan.wait_reason);
    status_.set_wait_reason(plan.wait_reason);
    status_.set_needs_operator(plan.action == StartAction::wait_for_operator);
    server_->set_status(status_);
  }

  Expected<bool> join_quorum(const Endpoint& quorum_member) {
    status_.clear_log_term();
    status_.clear_log_index();
    publish_status({StartAction::wait, "it joins as a learner"});
    const Expected<void> result = join_as_learner(config_, client_, quorum_member);
    if (result) return true;
    RETURN_IF_ERROR(inspect_disk());
    publish_status({StartAction::wait, "cannot join as a learner: " + result.error().message});
    return false;
  }

  const StoreConfig& config_;
  StoreClient client_;
  proto::StandbyStatus status_;
  std::unique_ptr<StandbyServer> server_;
};

}  // namespace

Expected<void> run_store(const StoreConfig& config) {
  clear_etcd_environment();
  RETURN_IF_ERROR(create_private_directory(config.data_directory));
  RETURN_IF_ERROR(StoreStarter(config).prepare_data_directory());
  log_info("starting etcd as voting member {}", config.local_member.name);
  return execute_command(make_etcd_command(config));
}

}  // namespace ipsecgw
