// A provisioner whose nodes are records in a TestControlPlane, and the load summaries of all nodes.
#pragma once

#include <absl/functional/function_ref.h>

#include "control_plane/scheduler/testing/test_control_plane.h"

namespace ipsecgw {

class SimulatedFleet final : public Provisioner {
 public:
  struct StartBehavior {
    Duration delay = 1s;
    bool is_failure = false;
    TestNodeOptions node;  // A front end has its capacity, and joins the group "edge".
  };
  // The tunnels that run on each worker, with their utilizations.
  using WorkerTunnels = std::map<WorkerId, std::vector<std::pair<double, TunnelIndex>>>;

  // Does not use control_plane yet.
  SimulatedFleet(EventLoop& loop, TestControlPlane& control_plane)
      : loop_(loop), control_plane_(control_plane) {}

  void set_start_policy(std::function<StartBehavior(const std::string& name)> policy) {
    start_policy_ = std::move(policy);
  }

  void start_node(const std::string& name, Callback callback) override;
  void stop_node(const std::string& name, Callback callback) override;
  // Its operations begin at once, and all controllers share it.
  void permit_operations_until(TimePoint deadline) override { permit_deadline_ = deadline; }
  void cancel_operations() override { permit_deadline_ = TimePoint::min(); }
  [[nodiscard]] bool is_permitted() const { return loop_.get_time() <= permit_deadline_; }

  // Sends each active node's summary to every scheduler, and returns what they summarize.
  WorkerTunnels report_load(absl::FunctionRef<double(TunnelIndex)> get_utilization);

  // A machine counts from the request to start it until it is stopped, even if its start fails.
  [[nodiscard]] std::size_t get_machine_count() const { return machines_.size(); }
  [[nodiscard]] std::size_t get_start_count() const { return start_count_; }

 private:
  struct Machine {
    explicit Machine(EventLoop& loop) : start_timer(loop) {}

    Timer start_timer;
    Callback on_start;
    std::optional<OwnerId> owner;
  };

  EventLoop& loop_;
  TestControlPlane& control_plane_;
  std::function<StartBehavior(const std::string&)> start_policy_ = [](const auto& /*name*/) {
    return StartBehavior{};
  };
  std::map<std::string, Machine> machines_;
  TimePoint permit_deadline_ = TimePoint::min();
  std::size_t start_count_ = 0;
  std::uint64_t report_count_ = 0;
};

}  // namespace ipsecgw
