#include "control_plane/store_admin/tunnel_order.h"

#include <algorithm>
#include <map>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/cluster_state.h"

namespace ipsecgw {
namespace {

// Each rank costs a transaction. Controllers try only the 32 oldest tunnels of a peer_id, so the
// order beyond this rank matters only after 224 older ones were deleted.
constexpr std::size_t max_rank = 256;
constexpr int max_put_count = 127;  // etcd's limit is 128 operations.
constexpr std::size_t max_request_size = 256'000;

bool is_tunnel_key(std::string_view store_key) {
  return store_key.starts_with(get_table_prefix("tunnels"));
}

// A record must be written at a later revision than every record with a lower rank.
class TunnelRanker {
 public:
  // Takes tunnel records oldest first. Returns zero for any other record.
  std::size_t assign_rank(const proto::etcd::KeyValue& entry) {
    proto::TunnelRecord tunnel;
    if (!is_tunnel_key(entry.key()) ||
        decode_record(entry.key(), entry.value(), tunnel) != RecordStatus::intact ||
        tunnel.has_remote_session()) {
      return 0;
    }
    const std::string peer_key = ike::get_lookup_key(tunnel.peer_id());
    return std::min(counts_[{tunnel.tenant(), peer_key}]++, max_rank);
  }

 private:
  std::map<std::pair<std::string, std::string>, std::size_t> counts_;
};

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

std::vector<proto::etcd::TxnRequest> plan_puts_by_age(
    const std::vector<proto::etcd::KeyValue>& entries) {
  TunnelRanker ranker;
  std::map<std::size_t, std::vector<const proto::etcd::KeyValue*>> entries_by_rank;
  for (const auto& entry : entries) entries_by_rank[ranker.assign_rank(entry)].push_back(&entry);
  std::vector<proto::etcd::TxnRequest> requests;
  for (const auto& [rank, ranked_entries] : entries_by_rank) {
    std::size_t size = 0;
    for (const proto::etcd::KeyValue* entry : ranked_entries) {
      if (size == 0 || size + entry->ByteSizeLong() > max_request_size ||
          requests.back().success_size() == max_put_count) {
        requests.emplace_back();
        size = 0;
      }
      add_put_operation(requests.back(), entry->key(), entry->value());
      size += entry->ByteSizeLong();
    }
  }
  return requests;
}

}  // namespace ipsecgw
