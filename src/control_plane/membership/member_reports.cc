#include "control_plane/membership/member_reports.h"

namespace ipsecgw {

MemberReports::MemberReports(const Transport& controller_transport, Duration timeout,
                             TimePoint current_time)
    : transport(controller_transport),
      failure_timeout(timeout),
      clock(timeout, current_time),
      nodes(clock, clock.get_timings().node_control_timeout),
      frontends(clock, clock.get_timings().control_timeout) {}

bool MemberReports::has_report_from_outside(const std::string& failure_domain) const {
  for (const auto& [incarnation, report] : nodes.get_reports()) {
    if (nodes.get_silence(incarnation) < failure_timeout &&
        report.status.node().failure_domain() != failure_domain) {
      return true;
    }
  }
  return std::ranges::any_of(frontends.get_reports(), [&](const auto& entry) {
    return frontends.get_silence(entry.first) < failure_timeout &&
           entry.second.status.frontend().failure_domain() != failure_domain;
  });
}

}  // namespace ipsecgw
