#include "data_plane/node/frontend_directory.h"

#include "data_plane/packet_io/link/failover_messages.h"
#include "proto/membership.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

constexpr int idle_probes_per_interval = 2;
constexpr std::uint64_t min_packets_per_probe = 8;  // Of a worker that is not idle.

GroupEndpoints to_group_endpoints(const proto::FrontendGroupRecord& group) {
  return {to_endpoint(group.ike_endpoint()), to_endpoint(group.nat_t_endpoint()),
          to_endpoint(group.vxlan_endpoint()), group.accepts_raw_esp()};
}

}  // namespace

void EgressSelector::update_selection() {
  version_ = frontends_->version;
  const std::optional<LinkMemberId> previous = std::exchange(selection_, std::nullopt);
  if (frontends_->incarnations.empty()) return;
  selection_ =
      make_link_member_id(*select_by_rendezvous_hash(tunnel_index_, frontends_->incarnations));
  if (previous && previous != selection_ && std::ranges::count(frontends_->links, *previous) > 0) {
    previous_selection_ = previous;
  }
}

FrontendDirectory::FrontendDirectory(LinkPort& link, Duration failure_timeout,
                                     ProbeResponseKind response_kind)
    : link_(link),
      response_kind_(response_kind),
      timings_(failure_timeout),
      probe_interval_(failure_timeout / max_unanswered_probe_count) {}

void FrontendDirectory::set_frontends(const proto::NodeDirective& directive,
                                      TimePoint current_time) {
  // The node repeats its last directive at each change of witnesses, which decides nothing new.
  std::pair<Revision, std::vector<IncarnationId>> decision(directive.revision(), {});
  for (const proto::FrontendRecord& record : directive.frontends())
    decision.second.push_back(to_incarnation_id(record.incarnation()));
  if (std::exchange(last_decision_, decision) == decision) return;
  for (auto& [member, frontend] : frontends_) {
    const Duration delay = frontend.is_new ? timings_.reconnection_timeout : 0s;
    frontend.membership_end_time = std::min(frontend.membership_end_time, current_time + delay);
  }
  for (const proto::FrontendRecord& record : directive.frontends())
    add_member(record).is_new = false;
  expire_frontends(current_time);
  update_groups();
}

void FrontendDirectory::add_new_frontend(const proto::FrontendRecord& record,
                                         TimePoint current_time) {
  const auto known = frontends_.find(make_link_member_id(to_incarnation_id(record.incarnation())));
  if (known != frontends_.end() && known->second.is_member) return;
  for (auto& [member, frontend] : frontends_) {
    if (frontend.name != record.name()) continue;
    frontend.membership_end_time = std::min(frontend.membership_end_time, current_time);
  }
  add_member(record).is_new = true;
  expire_frontends(current_time);
  update_groups();
}

FrontendDirectory::Frontend& FrontendDirectory::add_member(const proto::FrontendRecord& record) {
  const IncarnationId incarnation = to_incarnation_id(record.incarnation());
  const LinkMemberId member = make_link_member_id(incarnation);
  link_.add_member(member, to_endpoint(record.link_endpoint()));
  Frontend& frontend =
      frontends_
          .try_emplace(member, Frontend{incarnation, record.name(), record.group().name(),
                                        to_group_endpoints(record.group())})
          .first->second;
  frontend.is_member = true;
  frontend.membership_end_time = TimePoint::max();
  return frontend;
}

bool FrontendDirectory::expire_frontends(TimePoint current_time) {
  bool has_ended = false;
  for (auto position = frontends_.begin(); position != frontends_.end();) {
    Frontend& frontend = position->second;
    if (current_time >= frontend.membership_end_time) {
      has_ended |= std::exchange(frontend.is_member, false);
      frontend.unanswered_probe_count = max_unanswered_probe_count;
      if (current_time - frontend.membership_end_time >= timings_.retention_time) {
        link_.remove_member(position->first);
        position = frontends_.erase(position);
        continue;
      }
    }
    ++position;
  }
  return has_ended;
}

const UsableFrontends& FrontendDirectory::monitor_group(const std::string& group_name) {
  const auto [group, is_new] = monitored_groups_.try_emplace(group_name);
  if (!is_new) return group->second;
  update_groups();
  // The responses arrive before the first tunnel of the group is active.
  for (const LinkMemberId member : group->second.links) {
    link_.write_record(member, {.type = LinkRecordType::probe_request});
  }
  if (monitored_groups_.size() == 1) probe_time_ = idle_probe_time_ = {};
  return group->second;
}

void FrontendDirectory::write_failure_report(std::optional<LinkMemberId> frontend,
                                             const proto::FailureReport& report) {
  for (const auto& [member, state] : frontends_) {
    if (!frontend || member == frontend) write_failover_message(link_, member, report);
  }
}

void FrontendDirectory::write_probe_response(LinkMemberId frontend) {
  if (!frontends_.at(frontend).is_member) return;
  const std::array payload{static_cast<std::uint8_t>(response_kind_)};
  link_.write_record(frontend, {.type = LinkRecordType::probe_response}, payload);
}

void FrontendDirectory::handle_probe_response(LinkMemberId sender) {
  Frontend& frontend = frontends_.at(sender);
  if (!frontend.is_member) return;
  const bool was_responsive = frontend.is_responsive();
  if (was_responsive && frontend.unanswered_probe_count > 0) --awaited_response_count_;
  frontend.unanswered_probe_count = 0;
  if (!was_responsive) update_groups();
}

void FrontendDirectory::send_probes(TimePoint current_time, bool has_quorum,
                                    std::uint64_t packet_count) {
  if (current_time < (packet_count >= busy_packet_count_ ? probe_time_ : get_deadline())) return;
  if (expire_frontends(current_time)) update_groups();
  int probe_count = 0;
  awaited_response_count_ = 0;
  for (auto& [member, frontend] : frontends_) {
    if (!frontend.is_member || !monitored_groups_.contains(frontend.group_name)) continue;
    ++probe_count;
    link_.write_record(member, {.type = LinkRecordType::probe_request});
    if (has_quorum && frontend.unanswered_probe_count == 0) {
      write_probe_response(member);
    }
    if (!frontend.is_responsive()) continue;
    // Only the worker knows that a response is missing. This makes the front end measure the link.
    if (frontend.unanswered_probe_count > 0) {
      link_.write_record(member, {.type = LinkRecordType::loss_probe});
    }
    ++frontend.unanswered_probe_count;
    if (frontend.is_responsive()) {
      ++awaited_response_count_;
    } else {
      update_groups();
    }
  }
  const int idle_interval_count =
      std::clamp(probe_count / idle_probes_per_interval, 1, max_unanswered_probe_count);
  probe_time_ = current_time + probe_interval_;
  idle_probe_time_ = current_time + idle_interval_count * probe_interval_;
  busy_packet_count_ = packet_count + min_packets_per_probe * probe_count;
}

void FrontendDirectory::update_groups() {
  ++version_;
  std::vector<std::string> responsive_groups;
  for (auto& [group_name, group] : monitored_groups_) {
    std::vector<IncarnationId> members;
    std::vector<IncarnationId> responsive_members;
    for (const auto& [member, frontend] : frontends_) {
      if (!frontend.is_member || frontend.group_name != group_name) continue;
      group.endpoints = frontend.group_endpoints;
      members.push_back(frontend.incarnation);
      if (frontend.is_responsive()) responsive_members.push_back(frontend.incarnation);
    }
    if (!responsive_members.empty()) responsive_groups.push_back(group_name);
    group = {.version = group.version + 1,
             .incarnations = responsive_members.empty() ? members : responsive_members,
             .endpoints = group.endpoints};
    for (const IncarnationId& incarnation : group.incarnations) {
      group.links.push_back(make_link_member_id(incarnation));
    }
  }
  if (responsive_groups_ ? *responsive_groups_ != responsive_groups : !responsive_groups.empty()) {
    responsive_groups_ = std::make_shared<std::vector<std::string>>(std::move(responsive_groups));
  }
}

}  // namespace ipsecgw
