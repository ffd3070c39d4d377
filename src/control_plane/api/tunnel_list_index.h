// What the lists of tunnels and sessions filter by, in a form that a scan reads without a cache
// miss for each record. See journal/list-index.md.
#pragma once

#include <absl/container/btree_map.h>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

class TunnelListIndex {
 public:
  struct Row {
    std::uint64_t identity_hash = 0;  // Of peer_id or user.
    std::uint64_t owner_key = 0;      // Of the activated worker, or zero.
    Vni vni = 0;
    char coverage_initial = 0;
    bool uses_certificates = false;
  };
  using IndexesByName = absl::btree_map<std::string, TunnelIndex>;
  using Tenants = std::map<std::string, IndexesByName>;  // No value is empty.
  using KeyGetter = std::uint64_t (*)(const Row&);

  // state must outlive this object.
  explicit TunnelListIndex(const ClusterState& state);
  TunnelListIndex(const TunnelListIndex&) = delete;
  TunnelListIndex& operator=(const TunnelListIndex&) = delete;

  // Returns null unless noun is "tunnel" or "session".
  [[nodiscard]] const Tenants* find_tenants(std::string_view noun) const;
  [[nodiscard]] const Row& get_row(TunnelIndex index) const { return rows_[index]; }

  // Rows with equal keys have equal values of the API's field. Returns null if it has no key.
  [[nodiscard]] static KeyGetter find_key_getter(std::string_view field);
  // Whether Row::identity_hash is hash_identity() of the field's normalized value.
  [[nodiscard]] static bool is_identity_field(std::string_view field) {
    return field == "peer_id" || field == "user";
  }
  [[nodiscard]] static std::uint64_t hash_identity(std::string_view text) {
    return std::hash<std::string_view>()(text);
  }

 private:
  void add_tunnel(const proto::TunnelRecord& tunnel);
  void remove_tunnel(const proto::TunnelRecord& tunnel);
  void update_status(TunnelIndex index);

  const ClusterState& state_;
  Tenants tunnels_;
  Tenants sessions_;
  std::vector<Row> rows_;  // By tunnel index.
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw
