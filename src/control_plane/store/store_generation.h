// Members that `store repair --lost` gave up may keep a quorum in their old etcd cluster, at the
// same endpoints. Each repair therefore increments the store's generation, and no client uses an
// earlier one than it has seen or than its role file requires. See journal/store-generations.md.
#pragma once

#include <map>

#include "control_plane/store/etcd_connection.h"
#include "proto/store_admin.pb.h"

namespace ipsecgw {

// It is outside store_key_prefix, so no backup has it and a restore keeps it.
inline constexpr std::string_view store_generation_key = "ipsecgw-store/generation";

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

  [[nodiscard]] bool has_cluster(std::uint64_t cluster_id) const {
    return generations_.contains(cluster_id);
  }
  // Fails with failed_precondition if the cluster is known to have an obsolete generation.
  [[nodiscard]] Expected<void> check_cluster(std::uint64_t cluster_id) const;

 private:
  std::uint32_t min_number_;
  std::map<std::uint64_t, proto::StoreGeneration> generations_;  // By cluster ID.
};

[[nodiscard]] bool is_obsolete_generation_error(const Error& error);

// Returns a connection on which each answer is an error, unless its cluster has a known generation
// that is not obsolete.
[[nodiscard]] std::unique_ptr<EtcdConnection> filter_generations(
    EventLoop& loop, std::unique_ptr<EtcdConnection> connection, std::size_t member_count,
    std::uint32_t min_number);

}  // namespace ipsecgw
