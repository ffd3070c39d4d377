// Everything that one worker thread runs, for the lifetime of the process: a Worker for each of the
// node's successive owners, and the queue of commands for it.
#pragma once

#include <deque>
#include <functional>

#include "data_plane/node/capacity_corrector.h"
#include "data_plane/node/worker.h"

namespace ipsecgw {

struct WorkerReport {
  WorkerId worker;
  LedgerHealth ledger_health;
  StatusBatch statuses;
  std::optional<proto::WorkerLoad> load;
  std::optional<proto::WorkerDemand> demand;
  TrafficBatch traffic;
  WorkerTotals totals;
  std::vector<ReceivedPoll> polls;
  std::vector<proto::HostPacket> host_packets;
};

struct WorkerCommands {
  struct Acquire {
    proto::AcquireCommand command;
    SharedRoutes routes;
  };

  std::vector<Acquire> acquires;
  std::vector<proto::DiscardCommand> discards;
  std::vector<proto::RecordRequest> record_requests;
};

// Sans-I/O and not thread-safe. Call run_iteration() after each batch of other calls, and again by
// the time that it returns.
class WorkerHost {
 public:
  using ReportHandler = std::function<void(WorkerReport)>;

  // A command takes a few microseconds, so a failover's thousands delay no packet by much.
  static constexpr int max_commands_per_iteration = 32;
  // This many traffic selectors take as long as one command, and count as one.
  static constexpr int selectors_per_command = 16;

  explicit WorkerHost(const WorkerContext& context) : context_(context) {}

  // handler is called from run_iteration() with each status, load and change of ledger health.
  void set_report_handler(ReportHandler handler) { report_handler_ = std::move(handler); }

  // Applies directive, which has a record, at the next iteration. The first one after construction
  // or stop_owner() names a new owner, and the others name the same one.
  void set_directive(std::shared_ptr<const proto::NodeDirective> directive) {
    directive_ = std::move(directive);
  }
  // Applies shares at the next iteration.
  void set_shares(proto::WorkerShares shares) { shares_ = std::move(shares); }
  // Applies frontend at the next iteration.
  void add_new_frontend(proto::FrontendRecord frontend) {
    if (worker_) new_frontends_.push_back(std::move(frontend));
  }
  // Wipes the keys of the current owner, and drops its packets and commands.
  void stop_owner();
  // Returns the counts that no report has had yet.
  [[nodiscard]] TrafficBatch take_all_traffic() {
    return worker_ ? worker_->take_all_traffic() : TrafficBatch();
  }
  // As in Worker. Each does nothing without an owner.
  void add_failed_owner(const proto::FailedOwner& failure);
  void send_failure_report(std::optional<LinkMemberId> frontend,
                           const proto::FailureReport& report);
  // commands is not empty.
  void queue_commands(std::shared_ptr<WorkerCommands> commands);
  // Sends packets at the next iteration.
  void queue_host_packets(std::vector<proto::HostPacket> packets);

  void handle_link_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  void handle_ledger_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  [[nodiscard]] TimePoint run_iteration(TimePoint current_time);

 private:
  // Returns the number of commands that it counts as.
  [[nodiscard]] int run_next_command(TimePoint current_time);
  void send_report();

  WorkerContext context_;
  ReportHandler report_handler_;
  std::shared_ptr<const proto::NodeDirective> directive_;
  std::optional<proto::WorkerShares> shares_;
  std::vector<proto::FrontendRecord> new_frontends_;
  std::vector<proto::HostPacket> host_packets_;
  std::deque<std::shared_ptr<WorkerCommands>> command_batches_;  // None is empty.
  std::unique_ptr<Worker> worker_;
  LedgerHealth reported_health_;
};

}  // namespace ipsecgw
