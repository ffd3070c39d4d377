// Members that `store repair --lost` gave up may keep a quorum in their old etcd cluster, at the
// same endpoints. Each repair therefore increments the store's generation, and no client uses an
// earlier one than it has seen, than a peer has reported, or than its role file requires.
// See journal/store-generations.md.
#pragma once

#include <map>
#include <set>

#include "control_plane/store/etcd_connection.h"
#include "proto/control.pb.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// It is outside store_key_prefix, so no backup has it and a restore keeps it.
inline constexpr std::string_view store_generation_key = "ipsecgw-store/generation";

// A client uses no response unless it has asked every member for its generation within this time.
inline constexpr Duration generation_validity = 2s;

// value is that of store_generation_key in the etcd cluster cluster_id, or empty if it is absent.
[[nodiscard]] proto::StoreGeneration decode_store_generation(std::uint64_t cluster_id,
                                                             std::string_view value);
[[nodiscard]] std::string encode_store_generation(const proto::StoreGeneration& generation);

// A member answers it even without a quorum.
[[nodiscard]] proto::etcd::RangeRequest make_generation_request();
[[nodiscard]] proto::StoreGeneration read_store_generation(
    const proto::etcd::RangeResponse& response);

// The generations of different stores have no order.
[[nodiscard]] inline bool is_superseded(const proto::StoreGeneration& generation,
                                        const proto::StoreGeneration& other) {
  return generation.store_id() == other.store_id() && generation.number() < other.number();
}

// Decides which etcd clusters a client may use.
class GenerationFilter {
 public:
  explicit GenerationFilter(std::uint32_t min_number = 0) : min_number_(min_number) {}

  // response answers make_generation_request().
  void record_response(const proto::etcd::RangeResponse& response);
  // report supersedes only other etcd clusters than its own, which answers for itself.
  void record_report(const proto::GenerationReport& report);
  // As if the etcd cluster of report had answered, unless it has.
  void adopt_report(const proto::GenerationReport& report);
  // Every member has answered from one of cluster_ids, so no disk of another cluster is in use.
  void retain_clusters(const std::set<std::uint64_t>& cluster_ids);

  // Returns the latest generation of the store to which cluster_id belongs, without the cluster
  // generation.
  [[nodiscard]] proto::GenerationReport make_report(std::uint64_t cluster_id) const;
  [[nodiscard]] bool has_cluster(std::uint64_t cluster_id) const {
    return generations_.contains(cluster_id);
  }
  // Fails with failed_precondition if the cluster is known to have an obsolete generation.
  [[nodiscard]] Expected<void> check_cluster(std::uint64_t cluster_id) const;

 private:
  std::uint32_t min_number_;
  std::map<std::uint64_t, proto::StoreGeneration> generations_;  // By cluster ID.
  std::map<std::uint64_t, proto::StoreGeneration> reported_generations_;
};

[[nodiscard]] bool is_obsolete_generation_error(const Error& error);

// A connection on which each answer is an error, unless its cluster has a known generation that is
// not obsolete. It polls the generation of every member.
class FilteredConnection : public EtcdConnection {
 public:
  [[nodiscard]] virtual GenerationFilter& get_filter() = 0;
  // Returns the etcd cluster of the last range that was accepted.
  [[nodiscard]] virtual std::uint64_t get_range_cluster_id() const = 0;
  // Whether one poll has had an answer from every member.
  [[nodiscard]] virtual bool has_every_member_answered() const = 0;
};

[[nodiscard]] std::unique_ptr<FilteredConnection> filter_generations(
    EventLoop& loop, std::unique_ptr<EtcdConnection> connection, std::size_t member_count,
    std::uint32_t min_number);

}  // namespace ipsecgw
