#pragma once

#include <absl/container/flat_hash_map.h>

#include "control_plane/store/cluster_state.h"
#include "shared/common/metrics.h"

namespace ipsecgw {

// Keeps the totals of the cluster's BGP sessions, so that a scrape visits no tunnel.
class BgpMeter {
 public:
  // state must outlive this object.
  explicit BgpMeter(const ClusterState& state);

  [[nodiscard]] std::vector<Metric> collect_metrics() const;

 private:
  struct Session {
    proto::BgpState state = proto::BGP_STATE_IDLE;
    std::uint32_t learned_count = 0;
    std::uint32_t advertised_count = 0;
    bool is_over_quota = false;
  };

  void update_tunnel(TunnelIndex index);
  // sign is 1 or -1.
  void add_session(const Session& session, std::int64_t sign);

  const ClusterState& state_;
  absl::flat_hash_map<TunnelIndex, Session> sessions_;
  std::map<proto::BgpState, std::int64_t> session_counts_;
  std::int64_t learned_count_ = 0;
  std::int64_t advertised_count_ = 0;
  std::int64_t over_quota_count_ = 0;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
