// A data node's side of the control RPC: it joins the cluster, passes commands to the workers and
// seal requests to the witness, and reports what they observe.
#pragma once

#include <array>
#include <set>

#include "data_plane/node/crash_detector.h"
#include "data_plane/node/failover_agent.h"
#include "data_plane/node/route_cache.h"
#include "data_plane/node/tenure_inventory.h"
#include "data_plane/node/traffic_reporter.h"
#include "data_plane/node/worker_host.h"
#include "shared/common/event_loop.h"
#include "shared/ledger/witness_host.h"
#include "shared/ledger/witness_selector.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// Sans-I/O. Used on one event loop.
class NodeAgent {
 public:
  // Sets the message handler of transport and the report handler of each host, so the hosts'
  // threads must start afterwards. Every reference and host must outlive this object.
  // saved_counts is what stop_node() gave the process's previous incarnation.
  NodeAgent(EventLoop& loop, Transport& transport, RandomSource& random,
            proto::NodeDescriptor descriptor, Duration failure_timeout,
            std::vector<HostBinding<WorkerHost>> workers, HostBinding<WitnessHost> witness,
            PortProber probe_port, const std::string& saved_counts = "");

  // For a caller that replaces the message handler of the transport.
  void handle_message(const Member& sender, const proto::ControlMessage& message);

  // Stops the workers for good, and calls callback with the unstored traffic counts. callback must
  // end this incarnation. A repeated call does nothing.
  void stop_node(std::function<void(const std::string& counts)> callback);

  [[nodiscard]] const OwnerId& get_owner_id() const { return owner_.id; }
  [[nodiscard]] bool is_active() const { return owner_.state == proto::OWNER_STATE_ACTIVE; }
  [[nodiscard]] const proto::WitnessSet& get_witness_set() const {
    return owner_.witness_selector.get_settled_set();
  }
  // While can_join is false, an owner that has not been admitted does not ask to be.
  void set_can_join(bool can_join) { can_join_ = can_join; }
  [[nodiscard]] std::size_t get_standby_copy_count() const {
    return owner_.standby_copies.get_count();
  }

 private:
  // What starts afresh when the node rejoins.
  struct Owner {
    OwnerId id;
    Revision directive_revision = 0;
    proto::OwnerState state = proto::OWNER_STATE_UNSPECIFIED;  // Until it has seen its record.
    std::vector<LedgerHealth> worker_healths;
    proto::NodeDirective worker_directive;  // The latest that has a record.
    WitnessSelector witness_selector;
    std::map<WorkerIndex, proto::WorkerLoad> unsent_loads;
    std::uint64_t load_count = 0;
    proto::NodeDemand unsent_demand;
    bool has_reported_traffic = false;  // has_unstored_traffic of the latest status.
    StandbyCopies standby_copies;
    TenureInventory inventory;
  };

  void handle_directive(const IncarnationId& scheduler, const proto::NodeDirective& directive);
  void handle_commands(const IncarnationId& controller, const proto::TunnelCommands& commands);
  template <typename Command>
  [[nodiscard]] bool accept_command(const IncarnationId& controller, const Command& command);
  void record_history_mark(const IncarnationId& controller, const proto::HistoryMark& mark);
  void handle_seal_request(const IncarnationId& controller, const proto::SealRequest& request);
  void handle_worker_report(WorkerReport report);
  void handle_witness_report(WitnessReport report);

  void start_owner();
  void replace_failed_owner();
  [[nodiscard]] bool update_witness_plan();
  void send_worker_directive();
  void send_node_status();
  void collect_load(WorkerIndex index, proto::WorkerLoad load);
  void send_load();
  void report_standby_copies();
  void lower_capacity(double factor);
  void handle_shares(const proto::NodeShares& shares);
  void collect_demand(WorkerIndex index, proto::WorkerDemand demand);
  void collect_traffic(const TrafficBatch& batch);
  void send_tunnel_statuses(StatusBatch statuses);
  void pass_host_packets_to_workers(const Member& sender, const proto::HostPackets& packets);
  void send_host_packets(std::vector<proto::HostPacket> packets);

  EventLoop& loop_;
  Transport& transport_;
  RandomSource& random_;
  proto::NodeDescriptor descriptor_;
  const proto::NodeDescriptor calibrated_descriptor_ = descriptor_;
  const Duration failure_timeout_;
  const Duration status_interval_;
  const std::vector<HostBinding<WorkerHost>> workers_;
  const HostBinding<WitnessHost> witness_;

  Owner owner_;
  FailoverAgent failover_{loop_, workers_, witness_, owner_.standby_copies,
                          owner_.witness_selector};
  TrafficReporter traffic_;
  bool is_stopping_ = false;
  std::size_t stopped_worker_count_ = 0;
  Timer stop_timer_{loop_};
  bool has_former_owner_ = false;
  IncarnationId scheduler_;  // The sender of the newest directive. Each new scheduler sends one.
  WitnessReport witness_report_;
  CrashDetector crash_detector_;
  std::array<IncarnationId, shard_count> shard_holders_;  // The senders of the latest commands.
  RouteCache route_cache_{loop_, transport_};
  proto::HistoryMark history_mark_;
  std::set<IncarnationId> informed_controllers_;  // They have been sent history_mark_.
  std::uint64_t status_count_ = 0;
  bool can_join_ = true;
  Timer status_timer_;
  Timer demand_timer_{loop_};
  std::map<WorkerIndex, CapacityCorrector> correctors_;
  Timer correction_timer_{loop_};
  CallbackScope scope_;
};

}  // namespace ipsecgw
