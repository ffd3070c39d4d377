// Runs the transfer protocol for a worker's tunnels, as a target and as a source. The rules are in
// transfer/; this class applies them to commands, messages, commits and timeouts.
#pragma once

#include "data_plane/node/packet_path/packet_path.h"
#include "data_plane/node/tunnel_reporter.h"
#include "shared/ledger/transfer_outbox.h"

namespace ipsecgw {

class TransferDriver {
 public:
  // Every reference must outlive this object. A claim without a result ends after claim_timeout.
  TransferDriver(const WorkerId& worker, TunnelTable& tunnels, PacketPath& packets,
                 LedgerReplicator& ledger, NodeChannel& channel, TunnelReporter& reporter,
                 WorkerCounters& counters, Duration claim_timeout);

  // Each ignores a command for another worker.
  void handle_acquire(const proto::AcquireCommand& command, const SharedRoutes& routes,
                      TimePoint current_time);
  void handle_discard(const proto::DiscardCommand& command);

  // message has the kind transfer.
  Expected<void, DropReason> handle_message(const NodeMessage& message, TimePoint current_time);
  // message has the kind transfer_from_relay.
  Expected<void, DropReason> handle_relayed_message(const NodeMessage& message,
                                                    TimePoint current_time);
  // node is the worker's own.
  void set_address(const proto::NodeDescriptor& node);
  // Each acquire, present or later, claims from the witnesses what it needs of that owner.
  void add_failed_owner(const proto::FailedOwner& failure) { failed_owners_.add_owner(failure); }
  // A request that stays unanswered also goes through each of witnesses.
  void set_relays(const proto::WitnessSet& witnesses);
  // Datagrams that arrived after time may still wait in the link. It holds until run_timers() ends.
  void set_link_read_time(TimePoint time) { link_read_time_ = time; }
  // frontend now steers the tunnel to the worker of epoch.
  void handle_end_marker(TunnelIndex index, Epoch epoch, FrontendId frontend,
                         TimePoint current_time);
  // barrier has completed.
  void handle_barrier(const OutputBarrier& barrier, TimePoint current_time);
  // The first packet of an acquiring tunnel has started to wait.
  void handle_pause(TunnelIndex index, TimePoint current_time);
  // Continues the acquires and releases whose rounds have committed.
  void handle_commit(TimePoint current_time);

  // Handles the timeouts that are due, and sends every queued message.
  void run_timers(TimePoint current_time);
  [[nodiscard]] TimePoint get_deadline() const {
    return timers_.get_lowest_threshold().value_or(TimePoint::max());
  }

 private:
  // The target.
  void start_acquire(const proto::AcquireCommand& command, TimePoint current_time);
  void request_records(HostedTunnel& tunnel, TimePoint current_time);
  void request_releases(HostedTunnel& tunnel, TimePoint current_time);
  void send_claims(HostedTunnel& tunnel, TimePoint current_time);
  // Returns false if the tunnel has no rival to collect from.
  bool collect_from_rival(HostedTunnel& tunnel, TimePoint current_time);
  void handle_response(const proto::ReleaseResponse& response, TimePoint current_time);
  void receive_sa_sets(HostedTunnel& tunnel, const proto::AcquireCommand& command);
  // Returns false while the worker lacks the record.
  [[nodiscard]] bool select_session_record(HostedTunnel& tunnel, std::uint64_t record_id);
  void inherit_counters(HostedTunnel& tunnel, TenureRecord inheritance);
  void advance_commit(HostedTunnel& tunnel);
  void advance_registration(HostedTunnel& tunnel, TimePoint current_time);
  void activate_tunnel(HostedTunnel& tunnel, TimePoint current_time);

  // The source.
  void handle_request(const proto::ReleaseRequest& request, const NodeAddress& sender,
                      TimePoint current_time);
  void advance_drain(HostedTunnel& tunnel, TimePoint current_time);
  void release_tunnel(HostedTunnel& tunnel, Epoch epoch);
  void answer_requests(HostedTunnel& tunnel);
  [[nodiscard]] proto::ReleaseResponse make_response(TunnelIndex index, TenureId tenure,
                                                     Epoch epoch) const;
  void erase_tunnel(HostedTunnel& tunnel);

  // Returns whether round has committed. Otherwise handle_commit() continues with the tunnel.
  [[nodiscard]] bool poll_round(LedgerRound round, TunnelIndex index);

  WorkerId worker_;
  TunnelTable& tunnels_;
  PacketPath& packets_;
  LedgerReplicator& ledger_;
  TunnelReporter& reporter_;
  WorkerCounters& counters_;
  Duration claim_timeout_;
  TransferOutbox outbox_;
  TransferOutbox claim_outbox_;
  std::vector<NodeAddress> relays_;
  proto::Takeover takeover_;  // Without the epoch.
  FailedOwners failed_owners_;
  std::optional<TimePoint> link_read_time_;
  WaitQueue<TimePoint> timers_;
  WaitQueue<LedgerRound> commit_waiters_;
};

}  // namespace ipsecgw
