// A node's part in the failover of other nodes. It votes in the front ends' polls, relays the
// tie-breakers' votes, and takes over from each owner that a front end or a controller declares
// failed. It also admits the front ends that they introduce.
#pragma once

#include "data_plane/node/host_binding.h"
#include "data_plane/node/standby_copies.h"
#include "data_plane/transfer/failed_owners.h"
#include "shared/ledger/witness_host.h"
#include "shared/ledger/witness_selector.h"

namespace ipsecgw {

// Sans-I/O. Used on the event loop of the NodeAgent, and lasts as long as the process.
class FailoverAgent {
 public:
  using Failures = google::protobuf::RepeatedPtrField<proto::FailedOwner>;

  // Every reference must outlive this object.
  FailoverAgent(EventLoop& loop, const std::vector<HostBinding<WorkerHost>>& workers,
                const HostBinding<WitnessHost>& witness, StandbyCopies& copies,
                WitnessSelector& witness_selector);

  // Hands the copies of the owners' tunnels to the workers, and tells the front ends to divert.
  void handle_failures(const Failures& failures);
  void add_new_frontends(
      const google::protobuf::RepeatedPtrField<proto::FrontendRecord>& frontends);
  // The answer leaves through the worker that received the poll.
  void handle_poll(WorkerIndex worker_index, const ReceivedPoll& received);

 private:
  void relay_vote(const IncarnationId& tie_breaker, const proto::VoteResponse& response);
  void send_report(WorkerIndex worker_index, std::optional<LinkMemberId> frontend,
                   proto::FailureReport report);

  EventLoop& loop_;
  const std::vector<HostBinding<WorkerHost>>& workers_;
  const HostBinding<WitnessHost>& witness_;
  StandbyCopies& copies_;
  WitnessSelector& witness_selector_;
  FailedOwners failed_owners_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
