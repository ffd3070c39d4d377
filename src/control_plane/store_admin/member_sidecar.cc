#include "control_plane/store_admin/member_sidecar.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "control_plane/store_admin/data_directory.h"
#include "control_plane/store_admin/free_space_reporter.h"
#include "control_plane/store_admin/standby_server.h"

namespace ipsecgw {
namespace {

constexpr Duration sidecar_poll_interval = 500ms;

// The standby server answers on the client endpoint until etcd serves clients.
Expected<proto::StoreGeneration> read_local_generation(StoreClient& client,
                                                       const Endpoint& endpoint) {
  if (const auto standby = client.call_method(endpoint, standby_method)) {
    return standby->disk().generation();
  }
  return client.call_method(endpoint, etcd_methods::range, make_generation_request())
      .map(read_store_generation);
}

// Sends the end of this member's log to each member that waits for it.
void report_log_position(const StoreConfig& config, StoreClient& client) {
  const Endpoint& endpoint = config.local_member.client_endpoint;
  for (const StoreMember& member : config.other_members) {
    const auto standby = client.call_method(member.client_endpoint, standby_method);
    if (!standby || standby->log_report_token() == 0) continue;
    const auto generation = read_local_generation(client, endpoint);
    if (!generation) return;
    proto::StandbyRequest request;
    proto::LogReport& report = *request.mutable_log_report();
    report.set_name(config.local_member.name);
    report.set_token(standby->log_report_token());
    *report.mutable_disk() = DataDirectory(config.data_directory).inspect_log();
    *report.mutable_disk()->mutable_generation() = *generation;
    std::ignore = client.call_method(member.client_endpoint, standby_method, request);
  }
}

// A store with a stable leader gets no reports, so a member can only join it.
void run_log_reporter(const StoreConfig& config) {
  constexpr Duration stable_leader_duration = 10s;
  StoreClient client(config.tls.credentials);
  for (TimePoint leaderless_time = Clock::now();;) {
    std::this_thread::sleep_for(sidecar_poll_interval);
    const auto status =
        client.call_method(config.local_member.client_endpoint, etcd_methods::status);
    if (!status || status->leader() == 0) leaderless_time = Clock::now();
    if (Clock::now() < leaderless_time + stable_leader_duration)
      report_log_position(config, client);
  }
}

}  // namespace

Expected<void> start_member_sidecar(const StoreConfig& config) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) return make_system_error("cannot start the member's sidecar");
  if (pid > 0) return {};
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid) {
    const std::jthread log_reporter(run_log_reporter, std::cref(config));
    for (StoreClient client(config.tls.credentials);;) {
      std::this_thread::sleep_for(sidecar_poll_interval);
      answer_free_space_requests(config, client);
    }
  }
  _exit(EXIT_FAILURE);
}

}  // namespace ipsecgw
