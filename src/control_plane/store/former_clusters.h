// Members that `store repair --lost` gave up may only have been paused or cut off. They then keep a
// quorum in their old etcd cluster, at the same endpoints, and no client may use it.
#pragma once

#include <set>

#include "control_plane/store/etcd_connection.h"

namespace ipsecgw {

// Holds the FormerClusters of a repaired store. It is outside store_key_prefix, so a restore keeps
// it.
inline constexpr std::string_view former_clusters_key = "ipsecgw-store/former_clusters";

inline constexpr std::string_view former_cluster_message =
    "the member serves the data that `store repair --lost` gave up; restart it";

// The clusters that any member has ever named as former.
class FormerClusterSet {
 public:
  // A member answers it even without a quorum.
  [[nodiscard]] static proto::etcd::RangeRequest make_request();
  void record_response(const proto::etcd::RangeResponse& response);

  // Fails with failed_precondition if header is that of a former cluster.
  [[nodiscard]] Expected<void> check_header(const proto::etcd::ResponseHeader& header) const;

 private:
  std::set<std::uint64_t> cluster_ids_;
};

// Returns a connection on which each answer of a former cluster is an error.
[[nodiscard]] std::unique_ptr<EtcdConnection> exclude_former_clusters(
    EventLoop& loop, std::unique_ptr<EtcdConnection> connection, std::size_t member_count);

}  // namespace ipsecgw
