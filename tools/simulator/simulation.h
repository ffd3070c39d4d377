// A simulated cluster with its customers, under every safety check.
#pragma once

#include "simulator/ike_monitor.h"
#include "simulator/ledger_monitor.h"
#include "simulator/replayer.h"
#include "simulator/session_monitor.h"
#include "simulator/store_monitor.h"
#include "simulator/transfer_monitor.h"
#include "simulator/tunnel_fleet.h"

namespace ipsecgw::simulator {

// The methods that advance time check P1, P2, P6 and the monitors' invariants after every task.
// After a violation they return at once, so a scenario needs no error handling.
class Simulation {
 public:
  // Returns once the cluster has formed.
  explicit Simulation(const ClusterOptions& options);

  void run_for(Duration duration);
  // Polls check. If it still fails after a timeout that outlasts every IKE timer, reports its error
  // as a violation of liveness.
  void wait_until(const std::function<Expected<void>()>& check);
  // Waits for check_convergence(), and until every open tunnel has carried new packets both ways.
  void wait_for_convergence();

  // Returns the size of the heap, without the checkers' records that grow with time. It stops the
  // checks of ledger_monitor.
  [[nodiscard]] std::size_t measure_heap();

  // Requires that faults and workload have stopped. Waits for convergence, replays packets once
  // more, deletes every tunnel and waits until nothing of them is left.
  [[nodiscard]] RunResult finish_run();

  Cluster cluster;
  TunnelFleet fleet;
  Replayer replayer;
  LedgerMonitor ledger_monitor{cluster};

 private:
  void check_step();

  StoreMonitor store_monitor_;
  TransferMonitor transfer_monitor_;
  SessionMonitor session_monitor_{cluster};
  IkeMonitor ike_monitor_{cluster};
  std::uint64_t step_count_ = 0;
  TimePoint last_step_time_;
  std::uint64_t steps_at_same_time_ = 0;
};

}  // namespace ipsecgw::simulator
