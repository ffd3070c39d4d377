#include "control_plane/controller/command_provisioner.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "shared/common/process.h"

namespace ipsecgw {
namespace {

// One spawn per poll keeps a large scale-out from stalling the controller's heartbeats.
constexpr Duration poll_interval = 10ms;
constexpr Duration termination_timeout = 5s;

Expected<void> check_exit_status(const std::string& program, int status) {
  if (WIFSIGNALED(status)) {
    return make_error(ErrorCode::internal, "{} ended on signal {}", program, WTERMSIG(status));
  }
  if (WEXITSTATUS(status) == 0) return {};
  return make_error(ErrorCode::internal, "{} exited with status {}", program, WEXITSTATUS(status));
}

}  // namespace

CommandProvisioner::CommandProvisioner(EventLoop& loop, ProvisionerCommands commands)
    : loop_(loop), commands_(std::move(commands)), poll_timer_(loop) {}

CommandProvisioner::~CommandProvisioner() {
  for (const auto& [name, process] : processes_) killpg(process.pid, SIGTERM);
}

void CommandProvisioner::start_node(const std::string& name, Callback callback) {
  enqueue_request(name, {commands_.start_command, std::move(callback)});
}

void CommandProvisioner::stop_node(const std::string& name, Callback callback) {
  enqueue_request(name, {commands_.stop_command, std::move(callback)});
}

void CommandProvisioner::cancel_operations() {
  permit_deadline_ = TimePoint::min();
  waiting_requests_.clear();
  for (auto& [name, process] : processes_) cancel_process(process);
}

void CommandProvisioner::cancel_process(Process& process) {
  if (!std::exchange(process.request.callback, nullptr)) return;
  killpg(process.pid, SIGTERM);
  process.kill_time = loop_.get_time() + termination_timeout;
}

void CommandProvisioner::enqueue_request(const std::string& name, Request request) {
  const auto running = processes_.find(name);
  if (running != processes_.end()) cancel_process(running->second);
  request.command.push_back(name);
  waiting_requests_[name] = std::move(request);
  if (!poll_timer_.is_pending())
    poll_timer_.start_periodic(poll_interval, [this] { poll_processes(); });
}

void CommandProvisioner::poll_processes() {
  reap_processes();
  spawn_next_process();
  if (processes_.empty() && waiting_requests_.empty()) poll_timer_.cancel();
}

void CommandProvisioner::reap_processes() {
  std::erase_if(processes_, [this](const auto& entry) {
    const auto& [pid, request, kill_time] = entry.second;
    if (loop_.get_time() >= kill_time) killpg(pid, SIGKILL);
    int status = 0;
    if (waitpid(pid, &status, WNOHANG) == 0) return false;
    if (request.callback) {
      loop_.post_task(
          std::bind_front(request.callback, check_exit_status(request.command[0], status)));
    }
    return true;
  });
}

void CommandProvisioner::spawn_next_process() {
  const auto next =
      std::find_if(waiting_requests_.begin(), waiting_requests_.end(),
                   [this](const auto& entry) { return !processes_.contains(entry.first); });
  if (next == waiting_requests_.end() || loop_.get_time() > permit_deadline_) return;
  const auto entry = waiting_requests_.extract(next);
  Request& request = entry.mapped();
  if (const Expected<pid_t> pid = spawn_session(request.command, environ)) {
    processes_[entry.key()] = {*pid, std::move(request)};
  } else {
    loop_.post_task(
        std::bind_front(request.callback, Expected<void>(make_unexpected(pid.error()))));
  }
}

}  // namespace ipsecgw
