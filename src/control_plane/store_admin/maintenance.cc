#include "control_plane/store_admin/maintenance.h"

#include <fmt/format.h>

#include <array>
#include <thread>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store_admin/standby_server.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration recovery_timeout = 30s;
constexpr Duration poll_interval = 100ms;
constexpr int no_space_alarm = 1;

std::string find_member_name(StoreClient& client, const Endpoint& endpoint, std::uint64_t id) {
  const auto list = client.call_method(endpoint, etcd_methods::list_members);
  if (!list) return {};
  for (const etcd::Member& member : list->members()) {
    if (member.id() == id) return member.name();
  }
  return {};
}

Expected<void> compact_history(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto status, client.call_method(endpoint, etcd_methods::status));
  etcd::CompactionRequest request;
  request.set_revision(status.header().revision());
  request.set_physical(true);
  const auto response = client.call_method(endpoint, etcd_methods::compact, request);
  if (response || response.error().message.ends_with("has been compacted")) return {};
  return make_unexpected(response.error());
}

Expected<void> clear_space_alarms(StoreClient& client, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto list, client.call_method(endpoint, etcd_methods::alarm));
  for (const etcd::AlarmResponse::Alarm& alarm : list.alarms()) {
    if (alarm.alarm() != no_space_alarm) continue;
    etcd::AlarmRequest request;
    request.set_action(etcd::AlarmRequest::DEACTIVATE);
    request.set_member_id(alarm.member_id());
    request.set_alarm(no_space_alarm);
    RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::alarm, request));
  }
  return {};
}

}  // namespace

std::string_view get_state_name(StoreMemberState state) {
  constexpr std::array names{"leader",    "follower", "learner",
                             "no_quorum", "standby",  "unreachable"};
  return names.at(static_cast<std::size_t>(state));
}

StoreMemberReport inspect_store_member(StoreClient& client, const Endpoint& endpoint) {
  if (const auto standby = client.call_method(endpoint, standby_method)) {
    return {endpoint, standby->name(), StoreMemberState::standby, standby->wait_reason(),
            standby->needs_operator()};
  }
  const auto status = client.call_method(endpoint, etcd_methods::status);
  if (!status) return {.endpoint = endpoint, .problem = status.error().message};
  const std::uint64_t id = status->header().member_id();
  StoreMemberReport report{
      .endpoint = endpoint,
      .name = find_member_name(client, endpoint, id),
      .state = status->leader() == id ? StoreMemberState::leader : StoreMemberState::follower,
      .problem = fmt::format("{}", fmt::join(status->errors(), "; ")),
      .etcd_status = *status};
  if (has_space_alarm(*status)) report.problem = store_full_message;
  if (status->is_learner()) {
    report.state = StoreMemberState::learner;
  } else if (!client.check_quorum(endpoint)) {
    report.state = StoreMemberState::no_quorum;
  }
  return report;
}

Expected<void> recover_quorum(StoreClient& client, const std::vector<Endpoint>& endpoints,
                              const std::vector<std::string>& lost_members) {
  proto::StandbyRequest request;
  request.mutable_lost_members()->Add(lost_members.begin(), lost_members.end());
  std::vector<std::string> reasons;
  for (const TimePoint deadline = Clock::now() + recovery_timeout; Clock::now() < deadline;) {
    reasons.clear();
    for (const Endpoint& endpoint : endpoints) {
      const auto standby = client.call_method(endpoint, standby_method, request);
      if (standby) reasons.push_back(standby->name() + ": " + standby->wait_reason());
    }
    if (client.find_quorum_member(endpoints)) return {};
    std::this_thread::sleep_for(poll_interval);
  }
  if (reasons.empty()) reasons.emplace_back("no member is in standby; restart those that remain");
  return make_error(ErrorCode::unavailable, "the store still has no quorum ({})",
                    fmt::join(reasons, "; "));
}

Expected<void> remove_store_member(StoreClient& client, const std::vector<Endpoint>& endpoints,
                                   const std::string& name) {
  for (const Endpoint& endpoint : endpoints) {
    if (inspect_store_member(client, endpoint).name != name) continue;
    return make_error(ErrorCode::failed_precondition, "member '{}' is running; stop it first",
                      name);
  }
  ASSIGN_OR_RETURN(const Endpoint quorum_member, client.find_quorum_member(endpoints));
  ASSIGN_OR_RETURN(const auto list, client.call_method(quorum_member, etcd_methods::list_members));
  const auto member = std::ranges::find(list.members(), name, &etcd::Member::name);
  if (member == list.members().end()) {
    return make_error(ErrorCode::not_found, "the store has no member '{}'", name);
  }
  etcd::MemberRequest removal;
  removal.set_id(member->id());
  RETURN_IF_ERROR(client.call_method(quorum_member, etcd_methods::remove_member, removal));
  return {};
}

Expected<void> reclaim_store_space(StoreClient& client, const std::vector<Endpoint>& endpoints) {
  ASSIGN_OR_RETURN(const Endpoint quorum_member, client.find_quorum_member(endpoints));
  RETURN_IF_ERROR(compact_history(client, quorum_member));
  for (const Endpoint& endpoint : endpoints) {
    if (!client.check_quorum(endpoint)) continue;
    RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::defragment));
  }
  return clear_space_alarms(client, quorum_member);
}

}  // namespace ipsecgw
