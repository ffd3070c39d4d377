// The front ends that a worker knows, which of them answer its probes, and each tunnel's egress.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "data_plane/node/packet_path/packet_output.h"
#include "data_plane/packet_io/link/link_port.h"
#include "shared/common/liveness_timings.h"

namespace ipsecgw {
namespace proto {
class FailureReport;
class FrontendRecord;
class NodeDirective;
}  // namespace proto

// The front ends of a group that can carry packets: the responsive ones, or all if none is.
struct UsableFrontends {
  std::uint32_t version = 0;  // Increases with each change.
  std::vector<IncarnationId> incarnations;
  std::vector<LinkMemberId> links;
  GroupEndpoints endpoints;
};

// On the relay, all packets of a tunnel leave by one front end, which keeps their order. Workers
// that agree on which front ends are responsive select the same one, which keeps the order across a
// move.
class EgressSelector {
 public:
  // frontends must outlive this object.
  EgressSelector(const UsableFrontends& frontends, TunnelIndex tunnel_index)
      : frontends_(&frontends), tunnel_index_(tunnel_index) {}

  // Returns nullopt if the group has no front end.
  [[nodiscard]] std::optional<LinkMemberId> select_frontend() {
    if (version_ != frontends_->version) update_selection();
    return selection_;
  }
  // Requires that the latest select_frontend() had a result.
  [[nodiscard]] Egress get_egress() const { return {&frontends_->endpoints, *selection_}; }
  [[nodiscard]] std::span<const LinkMemberId> get_candidates() const { return frontends_->links; }

  // Returns the egress that the selection has left although it is usable, and so may still hold
  // packets of the tunnel. Returns it only once.
  [[nodiscard]] std::optional<Egress> take_previous_egress() {
    if (!previous_selection_) return std::nullopt;
    return Egress{&frontends_->endpoints, *std::exchange(previous_selection_, std::nullopt)};
  }

 private:
  void update_selection();

  const UsableFrontends* frontends_;
  TunnelIndex tunnel_index_;
  std::uint32_t version_ = 0;
  std::optional<LinkMemberId> selection_;
  std::optional<LinkMemberId> previous_selection_;
};

using GroupNames = std::shared_ptr<const std::vector<std::string>>;

class FrontendDirectory {
 public:
  // link must outlive this object, which manages its members.
  FrontendDirectory(LinkPort& link, Duration failure_timeout,
                    ProbeResponseKind response_kind = ProbeResponseKind::reads_socket);

  // A front end that directive omits gets no more answers, so it withdraws. Its packets are
  // accepted for retention_time, which lets its load balancer follow without a loss.
  void set_frontends(const proto::NodeDirective& directive, TimePoint current_time);
  // Adds a member that has started while there was no scheduler. It has reconnection_timeout, from
  // the next directive on, to appear in one.
  void add_new_frontend(const proto::FrontendRecord& record, TimePoint current_time);
  // The result is valid and current for the lifetime of this object. Only the groups that were ever
  // passed here are probed, so an idle worker's cost does not grow with the cluster.
  [[nodiscard]] const UsableFrontends& monitor_group(const std::string& group_name);
  // The monitored groups with a responsive front end, or null. Each change makes a new object.
  [[nodiscard]] const GroupNames& get_responsive_groups() const { return responsive_groups_; }

  // Without frontend, it goes to all of them.
  void write_failure_report(std::optional<LinkMemberId> frontend,
                            const proto::FailureReport& report);
  // Changes with the version of any monitored group.
  [[nodiscard]] std::uint32_t get_version() const { return version_; }

  void write_probe_response(LinkMemberId frontend);
  void handle_probe_response(LinkMemberId sender);
  // Writes the probes that are due to the link. If has_quorum, a probe also carries a response to a
  // front end that answered the previous one, which then knows that both directions work.
  //
  // packet_count is the total that the worker has forwarded. While that grows slowly and many front
  // ends all answer, probes would be most of the worker's cost, so they are up to 4 times rarer.
  void send_probes(TimePoint current_time, bool has_quorum, std::uint64_t packet_count);
  [[nodiscard]] TimePoint get_deadline() const {
    return awaited_response_count_ > 0 ? probe_time_ : idle_probe_time_;
  }

 private:
  // Counting probes instead of time means that a worker that was itself stalled suspects no front
  // end.
  static constexpr int max_unanswered_probe_count = 4;

  struct Frontend {
    IncarnationId incarnation;
    std::string name;
    std::string group_name;
    GroupEndpoints group_endpoints;
    bool is_new = false;  // No directive has named it.
    bool is_member = true;
    TimePoint membership_end_time = TimePoint::max();
    int unanswered_probe_count = max_unanswered_probe_count;

    [[nodiscard]] bool is_responsive() const {
      return unanswered_probe_count < max_unanswered_probe_count;
    }
  };

  Frontend& add_member(const proto::FrontendRecord& record);
  // Returns whether a membership has ended.
  bool expire_frontends(TimePoint current_time);
  void update_groups();

  LinkPort& link_;
  ProbeResponseKind response_kind_;
  LivenessTimings timings_;
  Duration probe_interval_;
  TimePoint probe_time_ = TimePoint::max();
  TimePoint idle_probe_time_ = TimePoint::max();
  std::uint64_t busy_packet_count_ = 0;  // The packet_count from which probe_time_ applies.
  int awaited_response_count_ = 0;       // From responsive front ends.
  std::map<LinkMemberId, Frontend> frontends_;
  std::pair<Revision, std::vector<IncarnationId>> last_decision_;  // Of the last directive.
  std::map<std::string, UsableFrontends> monitored_groups_;
  GroupNames responsive_groups_;
  std::uint32_t version_ = 0;
};

}  // namespace ipsecgw
