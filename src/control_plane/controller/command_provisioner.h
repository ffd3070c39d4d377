// A provisioner that runs the operator's programs.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "control_plane/scheduler/provisioner.h"
#include "shared/common/event_loop.h"

namespace ipsecgw {

// Each is a program, which is searched in PATH, and its arguments. No shell interprets them.
struct ProvisionerCommands {
  std::vector<std::string> start_command;
  std::vector<std::string> stop_command;
};

// Appends the node's name to a command, and takes exit status 0 as success. Commands for different
// nodes run in parallel, and their output goes to the controller's. To cancel a command it sends
// SIGTERM to its process group, and SIGKILL later; the node's next command waits for its exit.
class CommandProvisioner final : public Provisioner {
 public:
  CommandProvisioner(EventLoop& loop, ProvisionerCommands commands);
  // Sends SIGTERM to the commands that are running.
  ~CommandProvisioner() override;

  void start_node(const std::string& name, Callback callback) override;
  void stop_node(const std::string& name, Callback callback) override;
  void permit_operations_until(TimePoint deadline) override { permit_deadline_ = deadline; }
  void cancel_operations() override;

 private:
  struct Request {
    std::vector<std::string> command;
    Callback callback;
  };
  struct Process {
    pid_t pid = 0;
    Request request;  // Its callback is null once it is cancelled.
    TimePoint kill_time = TimePoint::max();
  };

  void enqueue_request(const std::string& name, Request request);
  void cancel_process(Process& process);
  void poll_processes();
  void reap_processes();
  void spawn_next_process();

  EventLoop& loop_;
  ProvisionerCommands commands_;
  std::map<std::string, Request> waiting_requests_;  // By node name, as is processes_.
  std::map<std::string, Process> processes_;
  TimePoint permit_deadline_ = TimePoint::min();
  Timer poll_timer_;
};

}  // namespace ipsecgw
