#include "control_plane/store_admin/space_repair.h"

#include <map>
#include <thread>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/space_polling.h"
#include "control_plane/store_admin/free_space_reporter.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/log_erasure.h"
#include "shared/common/log.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr int no_space_alarm = 1;
constexpr std::uint64_t bytes_per_megabyte = 1'000'000;
constexpr std::uint64_t log_segment_byte_count = 64 * bytes_per_megabyte;

// It exists from the end of a repair that did not reach the member, until a controller claims it.
std::string get_skipped_member_key(const Endpoint& endpoint) {
  return fmt::format("{}skipped/{}", space_repair_key_prefix, endpoint.to_string());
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

// A defragmentation copies the used pages to a new file, while the log may start a segment.
Expected<void> check_space_for_copy(StoreClient& client, const Endpoint& endpoint) {
  const Expected<std::uint64_t> free_byte_count = fetch_free_space(client, endpoint);
  if (!free_byte_count) {
    // Each etcd that refuses nested puts abandons a defragmentation that lacks space, and runs on.
    if (is_store_full_error(free_byte_count.error())) return {};
    return make_unexpected(free_byte_count.error());
  }
  ASSIGN_OR_RETURN(const auto status, client.call_method(endpoint, etcd_methods::status));
  const std::uint64_t required_byte_count =
      status.db_size_in_use() / 8 * 9 + log_segment_byte_count;
  if (*free_byte_count >= required_byte_count) return {};
  return make_error(ErrorCode::failed_precondition,
                    "store member {} has {} MB of free disk space, and shrinking its database "
                    "needs {} MB for a copy; free that space, and repair again",
                    endpoint.to_string(), *free_byte_count / bytes_per_megabyte,
                    required_byte_count / bytes_per_megabyte + 1);
}

// Controllers then leave every member to this repair. A full store accepts deletions.
Expected<void> delete_space_repair_keys(StoreClient& client, const Endpoint& endpoint) {
  const KeyRange range = get_prefix_range(space_repair_key_prefix);
  etcd::TxnRequest request;
  etcd::DeleteRangeRequest& deletion = *request.add_success()->mutable_delete_range();
  deletion.set_key(range.first_key);
  deletion.set_range_end(range.end_key);
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, request));
  return {};
}

// The puts are nested, because one of those members may already have raised the alarm again.
Expected<void> record_skipped_members(StoreClient& client, const Endpoint& endpoint,
                                      const std::vector<Endpoint>& skipped_members) {
  etcd::TxnRequest request;
  etcd::TxnRequest& writes = *request.add_success()->mutable_txn();
  for (const Endpoint& member : skipped_members) {
    add_put_operation(writes, get_skipped_member_key(member), "");
  }
  RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::txn, request));
  return {};
}

// Returns false if no repair has skipped the member, or if another caller shrinks it.
Expected<bool> shrink_skipped_member(StoreClient& client, const Endpoint& member) {
  etcd::RangeRequest request;
  request.set_key(get_skipped_member_key(member));
  ASSIGN_OR_RETURN(const auto stored, client.call_method(member, etcd_methods::range, request));
  if (stored.kvs().empty()) return false;
  RETURN_IF_ERROR(check_space_for_copy(client, member));
  etcd::TxnRequest claim;
  add_revision_comparison(claim, request.key(), stored.kvs(0).mod_revision());
  claim.add_success()->mutable_delete_range()->set_key(request.key());
  ASSIGN_OR_RETURN(const auto outcome, client.call_method(member, etcd_methods::txn, claim));
  if (!outcome.succeeded()) return false;
  log_warning("shrinking store member {}, which has missed a repair", member.to_string());
  RETURN_IF_ERROR(client.call_method(member, etcd_methods::defragment));
  return true;
}

}  // namespace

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

Expected<void> finish_space_repair(StoreClient& client, const std::vector<Endpoint>& endpoints) {
  std::multimap<std::int64_t, Endpoint> members_by_size;
  for (const Endpoint& endpoint : endpoints) {
    if (!client.check_quorum(endpoint)) continue;
    ASSIGN_OR_RETURN(const auto status, client.call_method(endpoint, etcd_methods::status));
    members_by_size.emplace(status.db_size(), endpoint);
  }
  if (members_by_size.size() <= endpoints.size() / 2) return {};
  const auto median = std::next(members_by_size.begin(), std::ssize(endpoints) / 2);
  for (auto member = members_by_size.upper_bound(2 * median->first);
       member != members_by_size.end(); ++member) {
    ASSIGN_OR_RETURN(const bool is_shrunk, shrink_skipped_member(client, member->second));
    if (is_shrunk) RETURN_IF_ERROR(clear_space_alarms(client, median->second));
  }
  return {};
}

Expected<void> reclaim_store_space(StoreClient& client, const std::vector<Endpoint>& endpoints) {
  ASSIGN_OR_RETURN(const Endpoint quorum_member, client.find_quorum_member(endpoints));
  RETURN_IF_ERROR(delete_space_repair_keys(client, quorum_member));
  std::vector<Endpoint> running_members;
  std::vector<Endpoint> skipped_members;
  for (const Endpoint& endpoint : endpoints) {
    (client.check_quorum(endpoint) ? running_members : skipped_members).push_back(endpoint);
  }
  for (const Endpoint& endpoint : running_members) {
    // Only the member that is asked waits until it has deleted the old revisions.
    RETURN_IF_ERROR(compact_history(client, endpoint));
    RETURN_IF_ERROR(check_space_for_copy(client, endpoint));
  }
  for (const Endpoint& endpoint : running_members) {
    RETURN_IF_ERROR(client.call_method(endpoint, etcd_methods::defragment));
  }
  RETURN_IF_ERROR(clear_space_alarms(client, quorum_member));
  if (!skipped_members.empty()) {
    RETURN_IF_ERROR(record_skipped_members(client, quorum_member, skipped_members));
  }
  // Controllers refuse creations until they have read every member's new size.
  std::this_thread::sleep_for((std::ssize(endpoints) + 1) *
                              (space_poll_interval + space_request_timeout));
  ASSIGN_OR_RETURN(const bool needs_erasure, has_retired_master_key(client, quorum_member));
  if (!needs_erasure) return {};
  log_info("erasing the ciphertexts of old master keys from the logs, which takes about a minute");
  const Expected<void> erasure = skipped_members.empty()
                                     ? erase_raft_logs(client, endpoints)
                                     : make_error(ErrorCode::unavailable, "a member has no quorum");
  if (erasure) return {};
  return make_error(ErrorCode::unavailable,
                    "the space is reclaimed, but ciphertexts of old master keys may remain; repair "
                    "again when every member runs: {}",
                    erasure.error().message);
}

}  // namespace ipsecgw
