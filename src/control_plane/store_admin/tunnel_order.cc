#include "control_plane/store_admin/tunnel_order.h"

#include <algorithm>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {
namespace {

// Each rank costs a transaction. Controllers try only the 32 oldest tunnels of a peer_id, so the
// order beyond this rank matters only after 224 older ones were deleted.
constexpr std::size_t max_rank = 256;

bool is_tunnel_key(std::string_view store_key) {
  return store_key.starts_with(get_table_prefix("tunnels"));
}

}  // namespace

void sort_tunnels_by_age(std::vector<proto::etcd::KeyValue>& entries) {
  const auto is_tunnel = [](const auto& entry) { return is_tunnel_key(entry.key()); };
  const auto first = std::ranges::find_if(entries, is_tunnel);
  // Within one revision, the order is that of the decimal indexes.
  std::ranges::stable_sort(first, std::find_if_not(first, entries.end(), is_tunnel), {},
                           [](const proto::etcd::KeyValue& entry) {
                             return std::pair(entry.create_revision(), entry.key().size());
                           });
}

TunnelGroup get_tunnel_group(const proto::TunnelRecord& tunnel) {
  return {tunnel.tenant(),
          ike::Identity::parse(tunnel.peer_id()).map(&ike::Identity::get_lookup_key).value_or("")};
}

std::size_t TunnelRanker::assign_rank(std::string_view store_key, std::string_view value) {
  proto::TunnelRecord tunnel;
  if (!is_tunnel_key(store_key) ||
      decode_record(store_key, value, tunnel) != RecordStatus::intact ||
      tunnel.has_remote_session()) {
    return 0;
  }
  return std::min(counts_[get_tunnel_group(tunnel)]++, max_rank);
}

}  // namespace ipsecgw
