#include "control_plane/membership/member_reports.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

MemberReports::MemberReports(const Transport& controller_transport, Duration timeout,
                             TimePoint current_time)
    : transport(controller_transport),
      liveness(timeout, current_time),
      nodes(liveness, liveness.get_timings().node_control_timeout),
      frontends(liveness, liveness.get_timings().control_timeout),
      tie_breakers(liveness, liveness.get_timings().node_control_timeout) {}

bool MemberReports::has_report_from_outside(const std::string& failure_domain) const {
  const Duration failure_timeout = liveness.get_timings().failure_timeout;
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

bool MemberReports::is_group_reachable(std::string_view group) const {
  return std::ranges::any_of(nodes.get_reports(), [&](const auto& entry) {
    const auto& groups = entry.second.status.responsive_frontend_groups();
    return nodes.is_recent(entry.second) &&
           std::find(groups.begin(), groups.end(), group) != groups.end();
  });
}

bool MemberReports::is_node_overdue(const IncarnationId& node) const {
  const LivenessTimings& timings = liveness.get_timings();
  return nodes.get_silence(node) >= timings.node_status_interval + timings.status_margin;
}

bool MemberReports::is_witness_responsive(const proto::Witness& witness) const {
  const IncarnationId incarnation = to_incarnation_id(witness.incarnation());
  const auto is_on_time = [&](const auto& table) {
    const LivenessTimings& timings = liveness.get_timings();
    return table.is_responsive(incarnation) &&
           table.get_silence(incarnation) < timings.node_status_interval + timings.status_margin;
  };
  return witness.is_tie_breaker() ? is_on_time(tie_breakers) : is_on_time(nodes);
}

}  // namespace ipsecgw
