#include "control_plane/membership/tie_breaker_host.h"

namespace ipsecgw {
namespace {

// The UDP payload that fits the smallest MTU of a node. A controller has no setting for the MTU.
constexpr std::size_t tie_breaker_datagram_size = 1232;

}  // namespace

// A node fills a batch of claims up to its own MTU, so a relay passes on whatever has arrived.
TieBreakerHost::TieBreakerHost(EventLoop& loop, const IncarnationId& incarnation,
                               DatagramOutput& output, RandomSource& random,
                               Duration failure_timeout)
    : loop_(loop),
      witness_({.incarnation = incarnation,
                .max_datagram_size = tie_breaker_datagram_size,
                .failure_timeout = failure_timeout,
                .max_relayed_datagram_size = max_udp_payload_size},
               output, random, drops_, loop.get_time()),
      iteration_timer_(loop) {}

void TieBreakerHost::set_report_handler(WitnessHost::ReportHandler handler) {
  witness_.set_report_handler([this, handler = std::move(handler)](WitnessReport report) {
    has_ledgers_ = !report.witnessed_owners.empty();
    handler(std::move(report));
  });
}

void TieBreakerHost::handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
  witness_.handle_datagrams(datagrams, loop_.get_time());
  if (!iteration_timer_.is_pending()) run_iteration();
}

// An unused tie-breaker does not wake its thread up.
void TieBreakerHost::run_iteration() {
  const TimePoint current_time = loop_.get_time();
  const TimePoint deadline = witness_.run_iteration(current_time);
  if (!has_ledgers_) return;
  iteration_timer_.start_once(deadline - current_time, [this] { run_iteration(); });
}

}  // namespace ipsecgw
