#include "data_plane/edge_probes/node_edge_monitor.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

Expected<std::unique_ptr<NodeEdgeMonitor>> NodeEdgeMonitor::start(
    EventLoop& loop, Transport& transport, const OutsideInterfaces& interfaces,
    Duration failure_timeout, Handlers handlers) {
  ASSIGN_OR_RETURN(NextHopProber next_hops, NextHopProber::open(interfaces));
  return std::unique_ptr<NodeEdgeMonitor>(new NodeEdgeMonitor(
      loop, transport, interfaces, failure_timeout, std::move(handlers), std::move(next_hops)));
}

NodeEdgeMonitor::NodeEdgeMonitor(EventLoop& loop, Transport& transport,
                                 OutsideInterfaces interfaces, Duration failure_timeout,
                                 Handlers handlers, NextHopProber next_hops)
    : loop_(loop),
      transport_(transport),
      interfaces_(std::move(interfaces)),
      handlers_(std::move(handlers)),
      round_interval_(LivenessTimings(failure_timeout).heartbeat_interval),
      next_hops_(std::move(next_hops)),
      prober_(transport.get_local_member().incarnation, Role::node, failure_timeout,
              loop.get_time()),
      timer_(loop) {
  publish_state();
  timer_.start_once(0s, [this] { run_round(); });
}

void NodeEdgeMonitor::handle_directive(const proto::EdgeDirective& directive) {
  prober_.handle_directive(directive);
  std::vector<IpAddress> responders;
  for (const proto::EdgePath& path : prober_.get_directive().paths()) {
    responders.push_back(to_endpoint(path.responder()).address);
  }
  if (std::exchange(responders_, responders) != responders) handlers_.handle_responders(responders);
  publish_state();
}

void NodeEdgeMonitor::run_round() {
  // The first directive precedes the join, so a long failure_timeout must not delay it.
  constexpr Duration first_report_interval = 50ms;
  const bool awaits_directive = prober_.get_directive().scheduler_epoch() == 0;
  timer_.start_once(
      awaits_directive ? std::min(round_interval_, first_report_interval) : round_interval_,
      [this] { run_round(); });
  proto::EdgeReport report;
  report.set_is_ready(handlers_.is_member());
  report.set_interface_problem(find_interface_problem(interfaces_));
  for (proto::EdgePath& path :
       next_hops_.list_paths(prober_.get_directive().paths(), loop_.get_time())) {
    *report.add_paths() = std::move(path);
  }
  const EdgeProber::Round round = prober_.start_round(std::move(report), loop_.get_time());
  if (round.report) transport_.send_to_controllers(*round.report);
  for (const EdgeProbe& probe : round.probes) next_hops_.send_probe(probe);
}

// The verdict does not expire, because a node can neither join nor leave without a scheduler.
void NodeEdgeMonitor::publish_state() {
  const proto::EdgeDirective& directive = prober_.get_directive();
  std::string problem = directive.is_withdrawn() ? directive.problem() : "";
  if (directive.is_pending()) problem = "the scheduler has not yet judged the outside links";
  if (std::exchange(problem_, problem) != problem) handlers_.handle_state(problem);
}

RelayNodeReporter::RelayNodeReporter(EventLoop& loop, Transport& transport,
                                     std::function<bool()> is_member)
    : timer_(loop) {
  static constexpr std::chrono::milliseconds interval = 1s;
  timer_.start_periodic(interval, [this, &transport, is_member = std::move(is_member)] {
    proto::ControlMessage message;
    proto::EdgeReport& report = *message.mutable_edge_report();
    report.set_is_relay_node(true);
    report.set_is_ready(is_member());
    report.set_interval_milliseconds(interval.count());
    report.set_sequence_number(++report_count_);
    transport.send_to_controllers(message);
  });
}

}  // namespace ipsecgw
