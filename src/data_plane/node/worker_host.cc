#include "data_plane/node/worker_host.h"

#include "data_plane/packet_io/direct/aggregate.h"

namespace ipsecgw {

void WorkerHost::stop_owner() {
  command_batches_.clear();
  host_packets_.clear();
  directive_.reset();
  worker_.reset();
  reported_health_ = {};
  context_.counters.tunnel_count = 0;
  context_.counters.ledger_entry_count = 0;
}

void WorkerHost::add_failed_owner(const proto::FailedOwner& failure) {
  if (worker_) worker_->add_failed_owner(failure);
}

void WorkerHost::send_failure_report(std::optional<LinkMemberId> frontend,
                                     const proto::FailureReport& report) {
  if (worker_) worker_->send_failure_report(frontend, report);
}

void WorkerHost::queue_commands(std::shared_ptr<WorkerCommands> commands) {
  command_batches_.push_back(std::move(commands));
}

void WorkerHost::queue_host_packets(std::vector<proto::HostPacket> packets) {
  if (worker_) std::ranges::move(packets, std::back_inserter(host_packets_));
}

void WorkerHost::handle_link_datagrams(std::span<const ReceivedDatagram> datagrams,
                                       TimePoint current_time) {
  if (worker_) return worker_->handle_link_datagrams(datagrams, current_time);
  context_.counters.drops.count_drop(DropReason::unknown_link, count_packets(datagrams));
}

void WorkerHost::handle_ledger_datagrams(std::span<const ReceivedDatagram> datagrams,
                                         TimePoint current_time) {
  if (worker_) return worker_->handle_ledger_datagrams(datagrams, current_time);
  context_.counters.drops.count_drop(DropReason::owner_failed, datagrams.size());
}

TimePoint WorkerHost::run_iteration(TimePoint current_time) {
  if (const auto directive = std::exchange(directive_, nullptr)) {
    if (worker_) {
      worker_->handle_directive(*directive, current_time);
    } else {
      worker_ = std::make_unique<Worker>(context_, *directive, current_time);
    }
  }
  if (!worker_) return TimePoint::max();
  for (const proto::FrontendRecord& frontend : std::exchange(new_frontends_, {})) {
    worker_->add_new_frontend(frontend, current_time);
  }
  if (const auto shares = std::exchange(shares_, {})) worker_->handle_shares(*shares, current_time);

  for (int count = 0; count < max_commands_per_iteration && !command_batches_.empty();) {
    count += run_next_command(current_time);
  }
  for (const proto::HostPacket& packet : std::exchange(host_packets_, {})) {
    worker_->send_host_packet(packet, current_time);
  }
  const TimePoint deadline = worker_->run_iteration(current_time);
  send_report();
  return command_batches_.empty() ? deadline : current_time;
}

// Commands tolerate any order. Taking the last one lets each be freed as soon as it has run, where
// freeing a whole batch at once would stall the thread.
int WorkerHost::run_next_command(TimePoint current_time) {
  auto& [acquires, discards, record_requests] = *command_batches_.front();
  int selector_count = 0;
  if (!record_requests.empty()) {
    worker_->handle_record_request(record_requests.back());
    record_requests.pop_back();
  } else if (acquires.empty()) {
    worker_->handle_discard(discards.back());
    discards.pop_back();
  } else {
    const auto& [command, routes] = acquires.back();
    for (const proto::ChildSa& child : command.sa_set().child_sas()) {
      selector_count +=
          child.parameters().local_selectors_size() + child.parameters().remote_selectors_size();
    }
    worker_->handle_acquire(command, current_time, routes);
    acquires.pop_back();
  }
  if (acquires.empty() && discards.empty() && record_requests.empty()) command_batches_.pop_front();
  return 1 + selector_count / selectors_per_command;
}

void WorkerHost::send_report() {
  WorkerReport report{worker_->get_id(), worker_->get_ledger_health(), worker_->take_statuses(),
                      worker_->take_load(), worker_->take_demand()};
  report.polls = worker_->take_polls();
  report.host_packets = worker_->take_host_packets();
  if (report.statuses.is_empty() && report.polls.empty() && report.host_packets.empty() &&
      !report.load && !report.demand && report.ledger_health == reported_health_) {
    return;
  }
  reported_health_ = report.ledger_health;
  report.traffic = worker_->take_traffic();
  const WorkerCounters& counters = context_.counters;
  const std::uint64_t overflow_count = counters.drops.get_count(DropReason::receive_buffer_full);
  report.totals = {counters.inbound.packets.get_value() + counters.outbound.packets.get_value(),
                   overflow_count, counters.drops.get_total_count() - overflow_count};
  report_handler_(std::move(report));
}

}  // namespace ipsecgw
