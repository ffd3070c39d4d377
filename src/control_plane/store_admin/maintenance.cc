#include "control_plane/store_admin/maintenance.h"

#include <fmt/format.h>

#include <array>
#include <set>
#include <thread>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/member_comparison.h"
#include "control_plane/store_admin/peer_probe.h"
#include "control_plane/store_admin/repair_generation.h"
#include "control_plane/store_admin/standby_server.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration recovery_timeout = 30s;
constexpr Duration poll_interval = 100ms;

std::string find_member_name(StoreClient& client, const Endpoint& endpoint, std::uint64_t id) {
  const auto list = client.call_method(endpoint, etcd_methods::list_members);
  if (!list) return {};
  for (const etcd::Member& member : list->members()) {
    if (member.id() == id) return member.name();
  }
  return {};
}

// A member that joins serves only its peers, on its client endpoint.
void report_learners(const etcd::MemberListResponse& list,
                     std::vector<StoreMemberReport>& reports) {
  for (StoreMemberReport& report : reports) {
    for (const etcd::Member& member : list.members()) {
      if (report.state == StoreMemberState::unreachable && member.is_learner() &&
          member.peer_urls(0) == format_store_url(report.endpoint) &&
          is_listening(report.endpoint)) {
        report = {report.endpoint, member.name(), StoreMemberState::learner,
                  "it copies and verifies the data"};
      }
    }
  }
}

void append_unlisted_voters(StoreClient& client, const etcd::MemberListResponse& list,
                            std::vector<StoreMemberReport>& reports) {
  for (const etcd::Member& member : list.members()) {
    if (member.is_learner() || member.client_urls().empty()) continue;
    const Expected<Endpoint> endpoint = parse_store_url(member.client_urls(0));
    if (!endpoint || std::ranges::any_of(reports, [&](const StoreMemberReport& report) {
          return report.endpoint == *endpoint || report.name == member.name();
        })) {
      continue;
    }
    StoreMemberReport& report = reports.emplace_back(inspect_store_member(client, *endpoint));
    report.name = member.name();
    report.problem = fmt::format(
        "it counts toward the quorum, but store_endpoints omits it; distribute the inventory, or "
        "stop it and run `ipsecgw store remove-member {}`",
        member.name());
  }
}

void report_corrupt_members(StoreClient& client, std::vector<StoreMemberReport>& reports) {
  std::vector<Endpoint> endpoints;
  for (const StoreMemberReport& report : reports) {
    if (report.is_in_quorum()) endpoints.push_back(report.endpoint);
  }
  const Expected<MemberComparison> comparison = compare_members(client, endpoints);
  for (StoreMemberReport& report : reports) {
    if (comparison && std::ranges::count(comparison->corrupt_members, report.endpoint) > 0) {
      report.problem = corrupt_member_message;
    } else if (!comparison && comparison.error().code == ErrorCode::failed_precondition &&
               report.is_in_quorum()) {
      report.problem = comparison.error().message;
    }
  }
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
  if (const auto stored =
          client.call_method(endpoint, decltype(etcd_methods::range){etcd_methods::range.path, 1s},
                             make_generation_request())) {
    report.generation = read_store_generation(*stored).number();
  }
  if (has_space_alarm(*status)) report.problem = store_full_message;
  if (status->is_learner()) {
    report.state = StoreMemberState::learner;
  } else if (const Expected<void> quorum = client.check_quorum(endpoint); !quorum) {
    report.state = StoreMemberState::no_quorum;
    if (quorum.error().code == ErrorCode::failed_precondition) {
      report.problem = quorum.error().message;
    }
  }
  return report;
}

std::vector<StoreMemberReport> inspect_store(StoreClient& client,
                                             const std::vector<Endpoint>& endpoints) {
  std::vector<StoreMemberReport> reports;
  reports.reserve(endpoints.size());
  for (const Endpoint& endpoint : endpoints) {
    reports.push_back(inspect_store_member(client, endpoint));
  }
  const auto first_member = std::ranges::find_if(reports, &StoreMemberReport::is_in_quorum);
  if (first_member == reports.end()) return reports;
  if (const auto list = client.call_method(first_member->endpoint, etcd_methods::list_members)) {
    report_learners(*list, reports);
    append_unlisted_voters(client, *list, reports);
  }
  report_corrupt_members(client, reports);
  return reports;
}

// The members increment the generation before they serve, unless they have started without the
// request. A running controller may use the lost members until its next poll.
Expected<std::uint32_t> recover_quorum(StoreClient& client, const std::vector<Endpoint>& endpoints,
                                       const proto::StandbyRequest& request) {
  client.exclude_obsolete_generations({});  // The remaining disks may be old.
  std::uint32_t latest_number = request.min_generation();
  std::set<Endpoint> waiting_members;  // Any other one with a quorum is one that was given up.
  std::vector<std::string> reasons;
  for (const TimePoint deadline = Clock::now() + recovery_timeout; Clock::now() < deadline;) {
    reasons.clear();
    for (const Endpoint& endpoint : endpoints) {
      const auto standby = client.call_method(endpoint, standby_method, request);
      if (!standby) continue;
      reasons.push_back(standby->name() + ": " + standby->wait_reason());
      latest_number = std::max(latest_number, standby->disk().generation().number());
      waiting_members.insert(endpoint);
    }
    if (const auto member =
            client.find_quorum_member({waiting_members.begin(), waiting_members.end()})) {
      const auto number = raise_store_generation(client, *member, latest_number + 1);
      if (number) {
        std::this_thread::sleep_for(generation_validity);
        return *number;
      }
      reasons.push_back(number.error().message);
    }
    std::this_thread::sleep_for(poll_interval);
  }
  if (reasons.empty()) reasons.emplace_back("no member is in standby; restart those that remain");
  return make_error(ErrorCode::unavailable, "the store still has no quorum ({})",
                    fmt::join(reasons, "; "));
}

Expected<void> remove_store_member(StoreClient& client, const std::vector<Endpoint>& endpoints,
                                   const std::string& name) {
  for (const StoreMemberReport& report : inspect_store(client, endpoints)) {
    if (report.name != name || report.state == StoreMemberState::unreachable) continue;
    return make_error(ErrorCode::failed_precondition, "member '{}' is running; stop it first",
                      name);
  }
  ASSIGN_OR_RETURN(const Endpoint quorum_member, client.find_quorum_member(endpoints));
  ASSIGN_OR_RETURN(const auto list, client.call_method(quorum_member, etcd_methods::list_members));
  if (std::ranges::count(list.members(), name, &etcd::Member::name) == 0) {
    return make_error(ErrorCode::not_found, "the store has no member '{}'", name);
  }
  for (const etcd::Member& member : list.members()) {  // It may have stopped while it joined.
    if (member.name() != name) continue;
    etcd::MemberRequest removal;
    removal.set_id(member.id());
    RETURN_IF_ERROR(client.call_method(quorum_member, etcd_methods::remove_member, removal));
  }
  return {};
}

}  // namespace ipsecgw
