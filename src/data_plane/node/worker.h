// One worker of one owner: its tunnels, its packet path and its part of the ledger.
#pragma once

#include "data_plane/node/adapters/steered_input.h"
#include "data_plane/node/demand_meter.h"
#include "data_plane/node/load_meter.h"
#include "data_plane/node/node_options.h"
#include "data_plane/node/rate_limit_sender.h"
#include "data_plane/node/transfer_driver.h"
#include "data_plane/packet_io/link/failover_messages.h"
#include "shared/packet/edge_output.h"

namespace ipsecgw {

// What a worker thread keeps from one owner to the next.
struct WorkerContext {
  WorkerIndex index;
  NodeOptions options;
  DatagramOutput& link_output;
  DatagramOutput& ledger_output;
  RandomSource& random;
  WorkerCounters& counters;
  EdgeOutput* edge_output = nullptr;  // Null on the relay, where the front ends send.
};

// What the scheduler must know about a worker's ledger and links.
struct LedgerHealth {
  std::uint64_t settled_witness_generation = 0;
  std::vector<IncarnationId> silent_witnesses;
  bool is_sealed = false;
  GroupNames responsive_frontend_groups;

  bool operator==(const LedgerHealth&) const = default;
};

struct ReceivedPoll {
  LinkMemberId frontend{};
  proto::FailurePoll poll;
};

// Sans-I/O and not thread-safe. Output is sent only by run_iteration(). The destructor wipes every
// key. Its fences go with it, which is safe because nothing answers for its WorkerId afterwards.
class Worker {
 public:
  // Runs as the owner that directive names. What context refers to must outlive this object.
  Worker(const WorkerContext& context, const proto::NodeDirective& directive,
         TimePoint current_time);

  [[nodiscard]] const WorkerId& get_id() const { return id_; }

  // Applies the witness plan and the front ends. directive is not older than an earlier one.
  void handle_directive(const proto::NodeDirective& directive, TimePoint current_time);
  void handle_acquire(const proto::AcquireCommand& command, TimePoint current_time,
                      const SharedRoutes& routes = {}) {
    transfers_.handle_acquire(command, routes, current_time);
  }
  void handle_discard(const proto::DiscardCommand& command) { transfers_.handle_discard(command); }
  void handle_record_request(const proto::RecordRequest& request) {
    reporter_.report_record(request);
  }
  void send_host_packet(const proto::HostPacket& packet, TimePoint current_time) {
    packets_.send_host_packet(packet, current_time);
  }
  void handle_shares(const proto::WorkerShares& shares, TimePoint current_time) {
    tunnels_.get_tenants().set_shares(shares, current_time);
  }
  void add_failed_owner(const proto::FailedOwner& failure) { transfers_.add_failed_owner(failure); }
  void add_new_frontend(const proto::FrontendRecord& frontend, TimePoint current_time) {
    frontends_.add_new_frontend(frontend, current_time);
  }
  // Without frontend, it goes to all of them.
  void send_failure_report(std::optional<LinkMemberId> frontend,
                           const proto::FailureReport& report) {
    frontends_.write_failure_report(frontend, report);
  }
  // Takes link segments and steered datagrams. It writes to no payload.
  void handle_link_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  void handle_ledger_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);

  // Runs timers and sends all output. Call it after each batch of other calls, and again by the
  // time that it returns, which may be in the past.
  [[nodiscard]] TimePoint run_iteration(TimePoint current_time);

  [[nodiscard]] StatusBatch take_statuses() { return reporter_.take_statuses(); }
  [[nodiscard]] std::vector<ReceivedPoll> take_polls() { return std::exchange(polls_, {}); }
  [[nodiscard]] std::optional<proto::WorkerLoad> take_load() { return load_meter_.take_load(); }
  [[nodiscard]] auto take_host_packets() { return packets_.take_host_packets(); }
  [[nodiscard]] auto take_demand() { return demand_meter_.take_demand(); }
  [[nodiscard]] TrafficBatch take_traffic() { return tunnels_.take_traffic(); }
  [[nodiscard]] TrafficBatch take_all_traffic() { return tunnels_.take_all_traffic(); }
  [[nodiscard]] LedgerHealth get_ledger_health() const;

 private:
  void handle_segments(std::span<const ReceivedDatagram> datagrams, TimePoint current_time);
  // packets came in datagrams, which is not empty.
  void process_packets(std::span<Packet> packets, std::span<const ReceivedDatagram> datagrams,
                       TimePoint current_time);
  void handle_barrier(const OutputBarrier& barrier, TimePoint current_time);
  // A worker that delivers nothing answers no probe, so that the front ends report it.
  [[nodiscard]] bool can_deliver() const {
    return ledger_.has_quorum() && !ledger_.is_stalled() && output_->is_operational();
  }
  void handle_control_record(const ReceivedRecord& record, TimePoint current_time);
  void handle_mtu_probe_reply(ByteSpan spi);
  void handle_failure_poll(const ReceivedRecord& record);
  void handle_drop_report(const ReceivedRecord& record);
  void handle_probe_request(const ReceivedRecord& record);
  [[nodiscard]] Expected<void, DropReason> handle_ledger_datagram(const ReceivedDatagram& datagram,
                                                                  TimePoint current_time);
  void handle_commit(TimePoint current_time);

  WorkerId id_;
  WorkerCounters& counters_;
  LinkPort link_;
  SteeredInput steered_input_;
  std::vector<Packet> relayed_packets_;
  std::vector<ReceivedPoll> polls_;
  std::unique_ptr<PacketOutput> output_;
  NodeChannel channel_;
  LedgerReplicator ledger_;
  FrontendDirectory frontends_;
  TunnelTable tunnels_;
  RateEnforcer enforcer_;
  RateLimitSender rate_limits_;
  LoadMeter load_meter_;
  DemandMeter demand_meter_{tunnels_};
  PacketPath packets_;
  TunnelReporter reporter_;
  TransferDriver transfers_;
};

}  // namespace ipsecgw
