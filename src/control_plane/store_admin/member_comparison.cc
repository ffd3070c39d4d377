#include "control_plane/store_admin/member_comparison.h"

#include <algorithm>
#include <tuple>

#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store_admin/etcd_migration.h"
#include "control_plane/store_admin/key_range.h"
#include "shared/common/log.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// Counts the records that earlier_digest confirms, less those of which it has a later version.
std::ptrdiff_t weigh_evidence(const StoreDigest& digest, const StoreDigest& earlier_digest) {
  std::ptrdiff_t weight = 0;
  for (const auto& [key, record] : digest) {
    const auto match = earlier_digest.find(key);
    if (match == earlier_digest.end()) continue;
    if (match->second == record) ++weight;
    if (match->second.mod_revision > record.mod_revision) --weight;
  }
  return weight;
}

// left and right differ.
const std::string& find_differing_key(const StoreDigest& left, const StoreDigest& right) {
  const auto [left_record, right_record] = std::ranges::mismatch(left, right);
  if (left_record == left.end()) return right_record->first;
  if (right_record == right.end()) return left_record->first;
  return std::min(left_record->first, right_record->first);
}

// etcd's hash also covers old revisions and depends on compaction, so a difference proves nothing.
bool have_equal_hashes(StoreClient& client, const std::vector<Endpoint>& members,
                       Revision revision) {
  etcd::HashRequest request;
  request.set_revision(revision);
  std::set<std::uint32_t> hashes;
  for (const Endpoint& member : members) {
    const auto response = client.call_method(member, etcd_methods::hash, request);
    if (!response) return false;
    hashes.insert(response->hash());
  }
  return hashes.size() == 1;
}

Expected<void> check_majority(std::size_t compared_count, std::size_t member_count) {
  if (compared_count > member_count / 2) return {};
  return make_error(ErrorCode::unavailable,
                    "only {} of {} store members answer, too few to compare their data",
                    compared_count, member_count);
}

}  // namespace

RecordDigest compute_record_digest(const etcd::KeyValue& entry) {
  return {entry.create_revision(), entry.mod_revision(), std::hash<std::string>()(entry.value()),
          has_invalid_checksum(entry.key(), entry.value())};
}

Expected<Revision> read_revision(StoreClient& client, const Endpoint& endpoint) {
  etcd::RangeRequest request;
  request.set_key(std::string(cluster_record_key));
  ASSIGN_OR_RETURN(const auto response, client.call_method(endpoint, etcd_methods::range, request));
  return response.header().revision();
}

Expected<StoreDigest> read_store_digest(StoreClient& client, const Endpoint& endpoint,
                                        Revision revision) {
  StoreDigest digest;
  const auto read_page = [&](etcd::RangeRequest request) -> Expected<etcd::RangeResponse> {
    request.set_serializable(true);
    ASSIGN_OR_RETURN(auto page, client.call_method(endpoint, etcd_methods::range, request));
    for (etcd::KeyValue& entry : *page.mutable_kvs()) {
      digest[entry.key()] = compute_record_digest(entry);
      std::string().swap(*entry.mutable_value());
    }
    return page;
  };
  const std::string null_key(1, '\0');  // As both bounds, it selects every key.
  RETURN_IF_ERROR(read_key_pages(read_page, {null_key, null_key}, revision));
  return digest;
}

Expected<std::vector<std::size_t>> select_intact_digests(
    const std::vector<StoreDigest>& digests, const EarlierDigestReader& read_earlier_digest) {
  const bool are_equal = std::ranges::count(digests, digests.front()) == std::ssize(digests);
  const StoreDigest earlier_digest =
      !are_equal && read_earlier_digest ? read_earlier_digest() : StoreDigest();
  std::vector<std::tuple<std::ptrdiff_t, std::ptrdiff_t, std::ptrdiff_t>> scores;
  scores.reserve(digests.size());
  for (const StoreDigest& digest : digests) {
    scores.emplace_back(
        -std::ranges::count_if(digest, [](const auto& record) { return record.second.is_damaged; }),
        std::ranges::count(digests, digest), weigh_evidence(digest, earlier_digest));
  }
  const auto best_score = std::ranges::max(scores);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < digests.size(); ++index) {
    if (scores[index] != best_score) continue;
    indexes.push_back(index);
    if (digests[index] == digests[indexes.front()]) continue;
    return make_error(
        ErrorCode::failed_precondition,
        "the store's members differ in key {}, and no majority shows which of them is intact",
        quote_text(find_differing_key(digests[index], digests[indexes.front()])));
  }
  return indexes;
}

Expected<MemberComparison> compare_members(StoreClient& client,
                                           const std::vector<Endpoint>& endpoints,
                                           const EarlierDigestReader& read_earlier_digest) {
  ASSIGN_OR_RETURN(const Endpoint first_member, client.find_quorum_member(endpoints));
  ASSIGN_OR_RETURN(const auto list, client.call_method(first_member, etcd_methods::list_members));
  const std::size_t member_count = std::min<std::size_t>(
      endpoints.size(), std::ranges::count(list.members(), false, &etcd::Member::is_learner));
  std::vector<Endpoint> members;
  std::vector<Revision> revisions;
  for (auto member = std::ranges::find(endpoints, first_member); member != endpoints.end();
       ++member) {
    if (!client.check_quorum(*member)) continue;
    ASSIGN_OR_RETURN(revisions.emplace_back(), read_revision(client, *member));
    members.push_back(*member);
  }
  RETURN_IF_ERROR(check_majority(members.size(), member_count));
  // A corrupt member can have any revision. An intact one has this one at a later linearizable
  // read.
  std::ranges::sort(revisions);
  const Revision revision = revisions[revisions.size() / 2];
  MemberComparison comparison;
  for (const Endpoint& member : std::exchange(members, {})) {
    ASSIGN_OR_RETURN(const Revision later_revision, read_revision(client, member));
    (later_revision < revision ? comparison.corrupt_members : members).push_back(member);
  }
  if (members.empty()) return make_error(ErrorCode::unavailable, "the store's revision has fallen");
  if (have_equal_hashes(client, members, revision)) {
    comparison.intact_members = members;
    return comparison;
  }

  std::vector<Endpoint> read_members;
  std::vector<StoreDigest> digests;
  for (const Endpoint& member : members) {
    Expected<StoreDigest> digest = read_store_digest(client, member, revision);
    if (!digest) continue;
    read_members.push_back(member);
    digests.push_back(std::move(*digest));
  }
  RETURN_IF_ERROR(check_majority(
      digests.empty() ? 0 : digests.size() + comparison.corrupt_members.size(), member_count));
  ASSIGN_OR_RETURN(const auto intact_indexes, select_intact_digests(digests, read_earlier_digest));
  for (std::size_t index = 0; index < read_members.size(); ++index) {
    const bool is_intact = std::ranges::binary_search(intact_indexes, index);
    (is_intact ? comparison.intact_members : comparison.corrupt_members)
        .push_back(read_members[index]);
  }
  return comparison;
}

Expected<Endpoint> find_intact_member(StoreClient& client, const std::vector<Endpoint>& endpoints) {
  ASSIGN_OR_RETURN(const MemberComparison comparison, compare_members(client, endpoints));
  for (const Endpoint& member : comparison.corrupt_members) {
    log_warning("store member {}: {}", member.to_string(), corrupt_member_message);
  }
  RETURN_IF_ERROR(check_store_format(client, comparison.intact_members.front()));
  RETURN_IF_ERROR(client.synchronize_member(comparison.intact_members.front()));
  return comparison.intact_members.front();
}

}  // namespace ipsecgw
