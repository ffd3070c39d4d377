#include "data_plane/node/failover_agent.h"

#include "shared/common/log.h"

namespace ipsecgw {

FailoverAgent::FailoverAgent(EventLoop& loop, const std::vector<HostBinding<WorkerHost>>& workers,
                             const HostBinding<WitnessHost>& witness, StandbyCopies& copies,
                             WitnessSelector& witness_selector)
    : loop_(loop),
      workers_(workers),
      witness_(witness),
      copies_(copies),
      witness_selector_(witness_selector) {
  witness_.host->set_vote_handler(bind_to_loop<WitnessHost::TieBreakerVote>(
      loop_, scope_, [this](const auto& vote) { relay_vote(vote.first, vote.second); }));
}

void FailoverAgent::handle_failures(const Failures& failures) {
  for (const proto::FailedOwner& failure : failures) {
    if (failed_owners_.add_owner(failure)) {
      for (const HostBinding<WorkerHost>& worker : workers_) {
        worker.post_task([host = worker.host, failure] { host->add_failed_owner(failure); });
      }
    }
    const OwnerId owner = to_owner_id(failure.owner());
    witness_selector_.handle_failure(owner);
    std::map<WorkerIndex, WorkerCommands> batches;
    std::size_t tunnel_count = 0;
    for (WorkerCommands::Acquire& copy : copies_.take_copies(owner)) {
      copy.command.set_is_takeover(true);
      batches[copy.command.worker().index()].acquires.push_back(std::move(copy));
      ++tunnel_count;
    }
    if (tunnel_count == 0) continue;
    for (auto& [worker_index, batch] : batches) {
      const HostBinding<WorkerHost>& worker = workers_[worker_index];
      const auto shared_batch = std::make_shared<WorkerCommands>(std::move(batch));
      worker.post_task([host = worker.host, shared_batch] { host->queue_commands(shared_batch); });
    }
    proto::FailureReport report;
    *report.add_failed_owners() = failure;
    send_report(batches.begin()->first, /*frontend=*/std::nullopt, std::move(report));
    log_info("taking over {count} tunnels from owner {owner}", tunnel_count, owner.to_string());
  }
}

void FailoverAgent::add_new_frontends(
    const google::protobuf::RepeatedPtrField<proto::FrontendRecord>& frontends) {
  for (const proto::FrontendRecord& frontend : frontends) {
    for (const HostBinding<WorkerHost>& worker : workers_) {
      worker.post_task([host = worker.host, frontend] { host->add_new_frontend(frontend); });
    }
  }
}

void FailoverAgent::handle_poll(WorkerIndex worker_index, const ReceivedPoll& received) {
  const proto::FailurePoll& poll = received.poll;
  if (poll.number() == 0) return add_new_frontends(poll.new_frontends());
  handle_failures(poll.failed_owners());
  proto::FailureReport report;
  report.set_poll_number(poll.number());
  for (const proto::FailedOwner& failure : poll.failed_owners()) {
    *report.add_confirmed_owners() = failure.owner();
  }
  std::size_t byte_count = report.ByteSizeLong();
  std::vector<OwnerId> suspects;
  for (const proto::Id128& suspect : poll.suspects()) {
    const proto::FailedOwner* failure = failed_owners_.find_owner(to_owner_id(suspect));
    if (failure == nullptr) {
      suspects.push_back(to_owner_id(suspect));
    } else if (byte_count < max_failover_message_size / 2) {
      *report.add_failed_owners() = *failure;
      byte_count += failure->ByteSizeLong();
    }
  }
  const auto send_answer = bind_to_loop<proto::FailureReport>(
      loop_, scope_, [this, worker_index, frontend = received.frontend](auto answer) {
        send_report(worker_index, frontend, std::move(answer));
      });
  std::vector<NodeAddress> tie_breakers;
  for (const proto::Witness& tie_breaker : witness_selector_.get_plan().tie_breakers()) {
    tie_breakers.push_back(to_node_address(tie_breaker));
  }
  proto::VoteRequest request;
  request.set_poll_number(poll.number());
  request.set_frontend(static_cast<std::uint64_t>(received.frontend));
  request.set_worker_index(worker_index);
  request.set_tie_breaker_count(static_cast<std::uint32_t>(tie_breakers.size()));
  witness_.post_task([host = witness_.host, report, byte_count, suspects, tie_breakers, request,
                      send_answer]() mutable {
    *report.mutable_witness() = to_proto(host->get_incarnation());
    for (const OwnerId& suspect : suspects) {
      std::optional<proto::WitnessVote> vote = host->make_vote(suspect);
      if (!vote || byte_count >= max_failover_message_size) continue;
      byte_count += vote->ByteSizeLong();
      if (std::ranges::any_of(vote->witness_sets(), has_tie_breaker)) {
        *request.mutable_suspect() = vote->owner();
        host->request_votes(request, tie_breakers);
      }
      *report.add_votes() = std::move(*vote);
    }
    send_answer(std::move(report));
  });
}

void FailoverAgent::relay_vote(const IncarnationId& tie_breaker,
                               const proto::VoteResponse& response) {
  const proto::VoteRequest& request = response.request();
  if (request.worker_index() >= workers_.size()) return;
  proto::FailureReport report;
  report.set_poll_number(request.poll_number());
  *report.mutable_witness() = to_proto(tie_breaker);
  report.set_tie_breaker_count(request.tie_breaker_count());
  if (response.has_vote()) *report.add_votes() = response.vote();
  send_report(request.worker_index(), LinkMemberId{request.frontend()}, std::move(report));
}

void FailoverAgent::send_report(WorkerIndex worker_index, std::optional<LinkMemberId> frontend,
                                proto::FailureReport report) {
  const HostBinding<WorkerHost>& worker = workers_[worker_index];
  worker.post_task([host = worker.host, frontend, report = std::move(report)] {
    host->send_failure_report(frontend, report);
  });
}

}  // namespace ipsecgw
