// The observation of a fault that something other than the generator injects.
#include <boost/asio/ip/tcp.hpp>

#include "load/action_executor.h"
#include "load/progress.h"
#include "shared/common/units.h"

namespace ipsecgw::load {
namespace {

using peer::SimulatedTunnel;

constexpr Duration connection_interval = 25ms;
constexpr Duration connection_timeout = 100ms;
// A shorter silence is a lost packet or a stall, and not the fault.
constexpr Duration min_silence_duration = 1s;

bool accepts_connection(const Endpoint& endpoint) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(connection_timeout);
  stream.connect(endpoint.address.to_string(), std::to_string(endpoint.port));
  // The stream stays good if the attempt times out, but only a connected socket has a peer.
  boost::system::error_code error;
  stream.socket().remote_endpoint(error);
  return !error;
}

}  // namespace

Expected<Targets> ActionExecutor::execute_action(const scenario::ExpectFault& action) {
  ResolvedFault fault{.action = {.name = action.name, .effect = scenario::Kill{}}};
  TunnelIds& ids = fault.targets.tunnel_ids;
  if (action.node_name) {
    ASSIGN_OR_RETURN(fault.targets, selector_.select_processes(
                                        {action.node_name}, [](auto& /*node*/) { return true; }));
    changes_.access_value([&](ProcessChanges& changes) {
      changes.externally_failed.insert(fault.targets.processes.front().name);
    });
  } else {
    ASSIGN_OR_RETURN(ids, selector_.select_tunnels({.count = action.probed_tunnel_count},
                                                   &SimulatedTunnel::is_acknowledged));
    selector_.sort_by_packet_rate(ids);
  }
  ASSIGN_OR_RETURN(const TimePoint fault_time,
                   action.watched_endpoint ? wait_for_silence(action, ids) : Clock::now());
  observe_fault(fault, fault_time, /*is_overlapping=*/false);
  return fault.targets;
}

Expected<TimePoint> ActionExecutor::wait_for_silence(const scenario::ExpectFault& action,
                                                     std::span<const TunnelId> slowest_first) {
  const auto probed_ids = slowest_first.subspan(slowest_first.size() / unprobed_share_divisor);
  const Endpoint& endpoint = action.watched_endpoint.value();
  const TimePoint deadline = Clock::now() + action.timeout;
  TimePoint next_renewal_time = Clock::now();
  std::optional<TimePoint> last_success_time;
  for (bool was_accepting = false; Clock::now() < deadline;) {
    const TimePoint attempt_time = Clock::now();
    if (attempt_time >= next_renewal_time) {
      // The fault is noticed late, so its probes have to be flowing already.
      context_.generator.apply_command(probed_ids, [](SimulatedTunnel& tunnel, TimePoint time) {
        tunnel.probe_after_fault(time, 0s);
      });
      next_renewal_time = attempt_time + checker::outage_limit;
    }
    if (accepts_connection(endpoint)) {
      if (!last_success_time) {
        print_timed_progress(attempt_time - get_start_time(),
                             action.name + ": expecting the fault");
      }
      last_success_time = attempt_time;
      was_accepting = true;
    } else if (std::exchange(was_accepting, false)) {
      context_.generator.apply_command(slowest_first, [](SimulatedTunnel& tunnel, TimePoint) {
        tunnel.retain_recent_packets();
      });
    } else if (last_success_time && attempt_time - *last_success_time >= min_silence_duration) {
      return *last_success_time;
    }
    RETURN_IF_ERROR(sleep_until(context_.stop_token, attempt_time + connection_interval));
  }
  return make_error(ErrorCode::failed_precondition, "{} {} for {}", endpoint.to_string(),
                    last_success_time ? "kept accepting connections" : "accepted no connection",
                    format_duration(action.timeout));
}

}  // namespace ipsecgw::load
