// A worker's tunnels: their storage, their configuration, and the fences that outlive them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "data_plane/node/hosted_tunnel.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace proto {
class SaSet;
class TunnelSpec;
}  // namespace proto

class TunnelTable {
 public:
  // ledger and frontends must outlive this object.
  TunnelTable(LedgerReplicator& ledger, FrontendDirectory& frontends,
              CapacityModel measured_capacity)
      : ledger_(ledger), frontends_(frontends), measured_capacity_(std::move(measured_capacity)) {}

  // Returns null if the worker holds no such tunnel. The result is valid until erase_tunnel().
  [[nodiscard]] HostedTunnel* find_tunnel(TunnelIndex index) const {
    const auto position = lookup_table_.find(index);
    return position == lookup_table_.end() ? nullptr : position->second;
  }
  // Starts loading what find_tunnel() reads.
  void prefetch_lookup(TunnelIndex index) const { prefetch_table_entry(lookup_table_, index); }
  // One step of a scan that is short enough not to delay packets. Visits the next tunnels after
  // index cursor and advances it. At the end of the table, resets it to 0 and returns true.
  bool visit_next_tunnels(TunnelIndex& cursor, absl::FunctionRef<void(HostedTunnel&)> visit_tunnel);
  [[nodiscard]] std::size_t get_tunnel_count() const { return tunnels_.size(); }
  [[nodiscard]] TenantTable& get_tenants() { return tenants_; }

  // Exists for every index, held or not. The result is valid until the next non-const call.
  [[nodiscard]] Ownership& get_ownership(TunnelIndex index);

  // Requires that index is not held. The result has no SA and no route.
  HostedTunnel& create_tunnel(TunnelIndex index, const proto::TunnelSpec& spec);
  // Wipes the keys and keeps the fence.
  void erase_tunnel(HostedTunnel& tunnel);

  // Ignores a spec that is not newer than the tunnel's.
  void apply_spec(HostedTunnel& tunnel, const proto::TunnelSpec& spec, const SharedRoutes& routes,
                  TimePoint current_time);
  // Keeps the counters of the SAs that remain. Once the tenure has a lineage, it marks the new ones
  // that it may not start as lost. The caller registers the others before their use.
  void apply_sa_set(HostedTunnel& tunnel, const proto::SaSet& sa_set);

  // Does nothing without a present tenure. Otherwise keeps its record, and resets the SAs'
  // counters.
  static void end_tenure(HostedTunnel& tunnel);
  // Forgets the records of the tunnel's ended tenures, and deletes their ledger entries.
  void discard_records(HostedTunnel& tunnel);

  // Moves the tunnel's packet, byte and drop counts to the next result of take_traffic().
  void collect_traffic(HostedTunnel& tunnel, bool is_departure);
  [[nodiscard]] TrafficBatch take_traffic() { return std::exchange(traffic_, {}); }
  // As take_traffic(), after collecting that of every tunnel.
  [[nodiscard]] TrafficBatch take_all_traffic();

  // Deletes the ledger entries of removed SAs whose last changes have committed.
  void delete_ledger_entries();

 private:
  struct PendingDeletion {
    LedgerRound round = 0;
    LedgerKey key;
  };

  void schedule_deletion(const LedgerKey& key);

  LedgerReplicator& ledger_;
  FrontendDirectory& frontends_;
  CapacityModel measured_capacity_;
  TenantTable tenants_;  // It outlives tunnels_, which own the entries.
  HugePagePool sa_pool_{sizeof(InstalledSa)};
  HugePagePool tunnel_pool_{sizeof(HostedTunnel)};
  std::map<TunnelIndex, HugePagePool::Pointer<HostedTunnel>> tunnels_;
  absl::flat_hash_map<TunnelIndex, HostedTunnel*> lookup_table_;
  absl::flat_hash_map<TunnelIndex, Ownership> fences_;  // Of the indexes that are not held.
  std::deque<PendingDeletion> pending_deletions_;
  TrafficBatch traffic_;
};

}  // namespace ipsecgw
