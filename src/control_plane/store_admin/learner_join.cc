#include "control_plane/store_admin/learner_join.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "control_plane/store_admin/etcd_command.h"
#include "control_plane/store_admin/key_range.h"
#include "control_plane/store_admin/member_comparison.h"
#include "control_plane/store_admin/peer_probe.h"
#include "control_plane/store_admin/standby_server.h"
#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

constexpr Duration join_poll_interval = 20ms;
// A learner listens as soon as it starts, but answers only after it has called every other member.
constexpr Duration learner_listen_timeout = 3s;
constexpr Duration learner_answer_timeout = 60s;

bool is_local_member(const StoreConfig& config, const etcd::Member& member) {
  const StoreMember& local = config.local_member;
  return member.name() == local.name ||
         member.peer_urls(0) == format_store_url(local.peer_endpoint) ||
         member.peer_urls(0) == format_store_url(local.client_endpoint);
}

Expected<void> change_member(StoreClient& client, const Endpoint& endpoint,
                             StoreMethod<etcd::MemberRequest, etcd::Empty> method, std::uint64_t id,
                             const std::optional<Endpoint>& peer_endpoint = {}) {
  etcd::MemberRequest request;
  request.set_id(id);
  if (peer_endpoint) request.add_peer_urls(format_store_url(*peer_endpoint));
  RETURN_IF_ERROR(client.call_method(endpoint, method, request));
  return {};
}

Expected<void> check_membership(const StoreConfig& config, const proto::StoreDisk& disk,
                                const JoinSource& source, const etcd::MemberListResponse& list) {
  if (disk.cluster_id() != source.cluster_id &&
      is_superseded(source.generation, disk.generation())) {
    return make_error(ErrorCode::failed_precondition,
                      "the running members have the data that `store repair --lost` gave up; "
                      "restart them together, or give up the repaired store: delete {}, lower "
                      "store_generation, and restart this member and every controller",
                      config.data_directory.string());
  }
  if (disk.cluster_id() != source.cluster_id ||
      DataDirectory(config.data_directory).has_unfinished_join() ||
      std::ranges::any_of(list.members(),
                          [&](const auto& member) { return is_local_member(config, member); })) {
    return {};
  }
  return make_error(ErrorCode::failed_precondition,
                    "it was removed from the store; to add it again, delete {} and restart it",
                    config.data_directory.string());
}

// etcd allows one learner, and only its own process would promote it.
Expected<void> check_learner_is_dead(const StoreConfig& config, StoreClient& client,
                                     const Endpoint& quorum_member, const etcd::Member& learner) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, parse_store_url(learner.peer_urls(0)));
  const TimePoint start_time = Clock::now();
  for (TimePoint listen_time = start_time;; std::this_thread::sleep_for(join_poll_interval)) {
    const bool is_running = fetch_cluster_id(endpoint, config.tls.credentials).has_value();
    if (is_listening(endpoint)) listen_time = Clock::now();
    // The member has restarted if its client endpoint serves clients again.
    const bool is_dead = client.call_method(endpoint, standby_method) ||
                         client.call_method(endpoint, etcd_methods::status) ||
                         Clock::now() > listen_time + learner_listen_timeout ||
                         Clock::now() > start_time + learner_answer_timeout;
    RETURN_IF_ERROR(client.check_quorum(quorum_member));  // Its list is then current.
    ASSIGN_OR_RETURN(const auto list,
                     client.call_method(quorum_member, etcd_methods::list_members));
    const auto member = std::ranges::find(list.members(), learner.id(), &etcd::Member::id);
    if (is_running || member == list.members().end() || !member->is_learner()) {
      return make_error(ErrorCode::unavailable, "the member at {} joins first",
                        endpoint.to_string());
    }
    if (is_dead) return {};
  }
}

// A database that cannot be read to its end still has evidence in the part that can.
StoreDigest read_local_digest(const StoreConfig& config) {
  StoreDigest digest;
  std::ignore = DataDirectory(config.data_directory).read_key_versions([&](const auto& version) {
    digest[version.key()] = compute_record_digest(version);  // A deletion matches no record.
  });
  return digest;
}

// Returns the client endpoint of the leader that member follows.
Expected<Endpoint> find_leader(StoreClient& client, const Endpoint& member) {
  ASSIGN_OR_RETURN(const auto status, client.call_method(member, etcd_methods::status));
  ASSIGN_OR_RETURN(const auto list, client.call_method(member, etcd_methods::list_members));
  const auto leader = std::ranges::find(list.members(), status.leader(), &etcd::Member::id);
  if (leader == list.members().end() || leader->client_urls().empty()) {
    return make_error(ErrorCode::unavailable, "the store has no leader");
  }
  return parse_store_url(leader->client_urls(0));
}

Expected<void> move_leadership(StoreClient& client, const Endpoint& target) {
  ASSIGN_OR_RETURN(const Endpoint leader, find_leader(client, target));
  ASSIGN_OR_RETURN(const auto status, client.call_method(target, etcd_methods::status));
  return change_member(client, leader, etcd_methods::move_leader, status.header().member_id());
}

// A learner receives the leader's database file. Returns an intact member, if possible another one.
Expected<Endpoint> select_intact_leader(StoreClient& client, const MemberComparison& comparison) {
  const std::vector<Endpoint>& intact_members = comparison.intact_members;
  ASSIGN_OR_RETURN(const Endpoint leader, find_leader(client, intact_members.front()));
  if (std::ranges::count(comparison.corrupt_members, leader) > 0) {
    log_warning("store member {}: {}", leader.to_string(), corrupt_member_message);
    RETURN_IF_ERROR(move_leadership(client, intact_members.front()));
  }
  return intact_members.front() == leader ? intact_members.back() : intact_members.front();
}

std::vector<std::string> make_learner_command(const StoreConfig& config, const Endpoint& endpoint,
                                              const etcd::MemberAddResponse& addition) {
  std::vector<std::string> members;
  for (const etcd::Member& member : addition.members()) {
    const bool is_learner = member.id() == addition.member().id();
    members.push_back((is_learner ? config.local_member.name : fmt::format("_{}", member.id())) +
                      "=" + member.peer_urls(0));
  }
  const std::string& peer_url = addition.member().peer_urls(0);
  return make_etcd_command(
      config,
      {"--data-dir=" + DataDirectory(config.data_directory).get_join_path().string(),
       "--listen-client-urls=" + format_store_url(endpoint), "--listen-peer-urls=" + peer_url,
       "--initial-advertise-peer-urls=" + peer_url, "--initial-cluster-state=existing",
       fmt::format("--initial-cluster={}", fmt::join(members, ","))});
}

// A running learner. Only this process calls it, so nobody takes it for a voter too early.
class Learner {
 public:
  Learner(const StoreConfig& config, StoreClient& client, const JoinSource& source,
          const Endpoint& endpoint, const etcd::MemberAddResponse& addition)
      : config_(config),
        client_(client),
        source_(source),
        endpoint_(endpoint),
        id_(addition.member().id()),
        process_(make_learner_command(config, endpoint, addition)) {}

  // Returns the digest of the learner's data, once that equals the source's.
  Expected<StoreDigest> verify_copy() {
    RETURN_IF_ERROR(wait_for_revision());  // The first revision may be compacted by then.
    ASSIGN_OR_RETURN(const Revision revision, wait_for_revision());
    ASSIGN_OR_RETURN(StoreDigest digest, read_store_digest(client_, endpoint_, revision));
    ASSIGN_OR_RETURN(const StoreDigest expected_digest,
                     read_store_digest(client_, source_.member, revision));
    if (digest == expected_digest) return digest;
    // The leader's file can have damage that shows only when an etcd starts on it.
    RETURN_IF_ERROR(move_leadership(client_, source_.member));
    return make_error(ErrorCode::unavailable, "its copy differs from the data of {}",
                      source_.member.to_string());
  }

  Expected<void> replace_voter() {
    const DataDirectory directory(config_.data_directory);
    RETURN_IF_ERROR(wait_for_revision());  // etcd would promote it with 90% of the log.
    ASSIGN_OR_RETURN(const auto list,
                     client_.call_method(source_.member, etcd_methods::list_members));
    if (std::ranges::count(list.members(), id_, &etcd::Member::id) == 0) {
      return make_error(ErrorCode::unavailable, "another member has removed its learner");
    }
    RETURN_IF_ERROR(directory.set_unfinished_join(true));
    for (const etcd::Member& member : list.members()) {
      if (member.id() == id_ || !is_local_member(config_, member)) continue;
      RETURN_IF_ERROR(
          change_member(client_, source_.member, etcd_methods::remove_member, member.id()));
    }
    RETURN_IF_ERROR(directory.commit_join(source_.keeps_local_data));
    RETURN_IF_ERROR(wait_until([&] {
      // The status shows the outcome.
      std::ignore = change_member(client_, source_.member, etcd_methods::promote_member, id_);
      const auto status = client_.call_method(endpoint_, etcd_methods::status);
      return status && !status->is_learner();
    }));
    RETURN_IF_ERROR(persist_promotion());
    // etcd 3.4 can never promote a learner whose URL has changed, yet lists it as a voter. So this
    // comes last. With either URL it can vote, because it opens its own connections to the others.
    return wait_until([&] { return set_peer_url(config_, client_, source_.member).has_value(); });
  }

 private:
  Expected<void> wait_until(const std::function<bool()>& is_finished) {
    while (!is_finished()) {
      if (!process_.is_running()) {
        return make_error(ErrorCode::internal, "etcd exited as a learner");
      }
      RETURN_IF_ERROR(client_.check_quorum(source_.member));
      std::this_thread::sleep_for(join_poll_interval);
    }
    return {};
  }

  // Returns the source's present revision, once the learner has reached it.
  Expected<Revision> wait_for_revision() {
    ASSIGN_OR_RETURN(const Revision revision, read_revision(client_, source_.member));
    RETURN_IF_ERROR(wait_until([&] {
      const auto status = client_.call_method(endpoint_, etcd_methods::status);
      return status && status->header().revision() >= revision;
    }));
    return revision;
  }

  // etcd syncs its commit index only with the next entry, and after a crash it ignores a promotion
  // above that index. Applying a second entry shows that the member has synced the first.
  Expected<void> persist_promotion() {
    RETURN_IF_ERROR(client_.synchronize_member(endpoint_));
    return client_.synchronize_member(endpoint_);
  }

  const StoreConfig& config_;
  StoreClient& client_;
  const JoinSource& source_;
  Endpoint endpoint_;
  std::uint64_t id_;
  ChildProcess process_;
};

// Writes back each record that is damaged in digest, and whose same revision is intact on this
// disk.
Expected<void> restore_damaged_records(const StoreConfig& config, StoreClient& client,
                                       const Endpoint& member, StoreDigest digest) {
  std::erase_if(digest, [](const auto& record) { return !record.second.is_damaged; });
  if (digest.empty()) return {};
  std::vector<etcd::KeyValue> intact_versions;
  std::ignore = DataDirectory(config.data_directory).read_key_versions([&](const auto& version) {
    const auto record = digest.find(version.key());
    if (record != digest.end() && record->second.mod_revision == version.mod_revision() &&
        !is_deletion(version) && !compute_record_digest(version).is_damaged) {
      intact_versions.push_back(version);
    }
  });
  for (const etcd::KeyValue& version : intact_versions) {
    log_warning("restoring damaged record {} from this member's data", quote_text(version.key()));
    etcd::TxnRequest request;
    add_revision_comparison(request, version.key(), version.mod_revision());
    add_put_operation(request, version.key(), version.value());
    RETURN_IF_ERROR(client.call_method(member, etcd_methods::txn, request));
  }
  return {};
}

}  // namespace

Expected<void> set_peer_url(const StoreConfig& config, StoreClient& client,
                            const Endpoint& quorum_member) {
  ASSIGN_OR_RETURN(const auto list, client.call_method(quorum_member, etcd_methods::list_members));
  for (const etcd::Member& member : list.members()) {
    if (!member.is_learner() &&
        member.peer_urls(0) == format_store_url(config.local_member.client_endpoint)) {
      return change_member(client, quorum_member, etcd_methods::update_member, member.id(),
                           config.local_member.peer_endpoint);
    }
  }
  return {};
}

Expected<JoinSource> prepare_join(const StoreConfig& config, StoreClient& client,
                                  const proto::StoreDisk& disk, const Endpoint& quorum_member) {
  ASSIGN_OR_RETURN(const auto status, client.call_method(quorum_member, etcd_methods::status));
  ASSIGN_OR_RETURN(const auto list, client.call_method(quorum_member, etcd_methods::list_members));
  ASSIGN_OR_RETURN(const auto generation, client.call_method(quorum_member, etcd_methods::range,
                                                             make_generation_request()));
  JoinSource source{.cluster_id = status.header().cluster_id(),
                    .generation = read_store_generation(generation)};
  source.keeps_local_data = disk.cluster_id() != 0 && disk.cluster_id() != source.cluster_id &&
                            !is_superseded(disk.generation(), source.generation);
  RETURN_IF_ERROR(check_membership(config, disk, source, list));
  RETURN_IF_ERROR(set_peer_url(config, client, quorum_member));  // After an interrupted join.
  std::vector<Endpoint> endpoints;
  std::size_t other_voter_count = 0;
  for (const etcd::Member& member : list.members()) {
    const bool is_local = is_local_member(config, member);
    if (member.is_learner()) {
      if (!is_local) RETURN_IF_ERROR(check_learner_is_dead(config, client, quorum_member, member));
      RETURN_IF_ERROR(
          change_member(client, quorum_member, etcd_methods::remove_member, member.id()));
      continue;
    }
    if (!is_local) ++other_voter_count;
    if (member.client_urls().empty()) continue;
    ASSIGN_OR_RETURN(endpoints.emplace_back(), parse_store_url(member.client_urls(0)));
  }
  const bool has_same_cluster = disk.cluster_id() == source.cluster_id;
  ASSIGN_OR_RETURN(const MemberComparison comparison, compare_members(client, endpoints, [&] {
                     return has_same_cluster ? read_local_digest(config) : StoreDigest();
                   }));
  if (const auto space = DataDirectory(config.data_directory).check_free_space(status.db_size());
      !space) {
    source.discards_local_data =
        has_same_cluster &&
        comparison.intact_members.size() >= std::max<std::size_t>(other_voter_count, 2);
    if (!source.discards_local_data) return make_unexpected(space.error());
  }
  ASSIGN_OR_RETURN(source.member, select_intact_leader(client, comparison));
  return source;
}

Expected<void> join_as_learner(const StoreConfig& config, StoreClient& client,
                               const proto::StoreDisk& disk, const JoinSource& source) {
  if (source.discards_local_data) {
    log_warning("the disk has no space for a second copy, so the first is deleted");
    RETURN_IF_ERROR(DataDirectory(config.data_directory).discard_data());
  }
  ASSIGN_OR_RETURN(const Endpoint endpoint, find_private_endpoint());
  etcd::MemberAddRequest request;
  request.add_peer_urls(format_store_url(config.local_member.client_endpoint));
  request.set_is_learner(true);
  ASSIGN_OR_RETURN(const auto addition,
                   client.call_method(source.member, etcd_methods::add_member, request));
  Learner learner(config, client, source, endpoint, addition);
  ASSIGN_OR_RETURN(StoreDigest digest, learner.verify_copy());
  if (disk.cluster_id() == source.cluster_id) {
    RETURN_IF_ERROR(restore_damaged_records(config, client, source.member, std::move(digest)));
  }
  return learner.replace_voter();
}

}  // namespace ipsecgw
