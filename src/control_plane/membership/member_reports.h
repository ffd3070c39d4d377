// The latest status of each node and front end, and how long each has been silent.
#pragma once

#include <map>
#include <string>

#include "proto/membership.pb.h"
#include "shared/common/identifiers.h"
#include "shared/common/liveness_monitor.h"
#include "shared/rpc/transport.h"

namespace ipsecgw {

// The reports of one role. Times are those of the scheduler's LivenessMonitor, which starts at
// zero.
template <typename Status>
class ReportTable {
 public:
  struct Report {
    Status status;
    std::uint64_t arrival_index = 0;  // Orders the members by their first status.
    Duration time{};
  };

  // liveness must outlive this table.
  ReportTable(const LivenessMonitor& liveness, Duration silence_timeout)
      : liveness_(liveness), silence_timeout_(silence_timeout) {}

  // Returns whether status says anything new, or ends a silence. Ignores a duplicate or a status
  // that a later one has overtaken, which is no evidence that the member is still alive.
  bool record_status(const IncarnationId& member, const Status& status) {
    const bool was_responsive = is_responsive(member);
    Report& report = reports_[member];
    if (report.arrival_index == 0) {
      report.arrival_index = ++arrival_count_;
    } else if (status.sequence_number() <= report.status.sequence_number()) {
      return false;
    }
    report.time = liveness_.get_observed_time();
    report.status.set_sequence_number(status.sequence_number());
    if (was_responsive && report.status.SerializeAsString() == status.SerializeAsString()) {
      return false;
    }
    report.status = status;
    return true;
  }

  void remove_expired_reports() {
    const Duration expiry_time =
        liveness_.get_observed_time() - liveness_.get_timings().retention_time;
    std::erase_if(reports_, [&](const auto& entry) { return entry.second.time < expiry_time; });
  }

  [[nodiscard]] const std::map<IncarnationId, Report>& get_reports() const { return reports_; }
  [[nodiscard]] const Report* find_report(const IncarnationId& member) const {
    const auto iterator = reports_.find(member);
    return iterator == reports_.end() ? nullptr : &iterator->second;
  }

  // For a member that has never reported, the silence began when this scheduler did.
  [[nodiscard]] Duration get_silence(const IncarnationId& member) const {
    const Report* report = find_report(member);
    return liveness_.get_silence(report == nullptr ? Duration() : report->time);
  }
  // Just after a takeover, a member may be neither silent nor responsive.
  [[nodiscard]] bool is_silent(const IncarnationId& member) const {
    return get_silence(member) >= silence_timeout_;
  }
  [[nodiscard]] bool is_responsive(const IncarnationId& member) const {
    const Report* report = find_report(member);
    return report != nullptr && is_recent(*report);
  }
  [[nodiscard]] bool is_recent(const Report& report) const {
    return liveness_.get_silence(report.time) < silence_timeout_;
  }

 private:
  const LivenessMonitor& liveness_;
  Duration silence_timeout_;
  std::uint64_t arrival_count_ = 0;
  std::map<IncarnationId, Report> reports_;
};

struct MemberReports {
  // controller_transport must outlive this object.
  MemberReports(const Transport& controller_transport, Duration timeout, TimePoint current_time);
  MemberReports(const MemberReports&) = delete;
  MemberReports& operator=(const MemberReports&) = delete;

  // Returns whether one reported within failure_timeout. False suggests that the scheduler, and not
  // a silent member, is the one that is cut off.
  [[nodiscard]] bool has_report_from_outside(const std::string& failure_domain) const;
  // Whether a front end of the group answers the probes of a responsive node.
  [[nodiscard]] bool is_group_reachable(std::string_view group) const;
  [[nodiscard]] bool is_node_overdue(const IncarnationId& node) const;
  // Whether the latest status of the node or tie-breaker was on time.
  [[nodiscard]] bool is_witness_responsive(const proto::Witness& witness) const;

  const Transport& transport;
  LivenessMonitor liveness;
  ReportTable<proto::NodeStatus> nodes;
  ReportTable<proto::FrontendStatus> frontends;
  ReportTable<proto::TieBreakerStatus> tie_breakers;
};

}  // namespace ipsecgw
