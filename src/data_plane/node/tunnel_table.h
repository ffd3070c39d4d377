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
  [[nodiscard]] HostedTunnel* find_tunnel(TunnelIndex index) {
    outdate_records(index);
    return look_up_tunnel(index);
  }
  // Returns the newest SA of a tunnel, or null. The records of its SAs (sa_records.h) know their
  // tunnel, and are outdated if any other method has handed it out since the previous call. So no
  // component that changes a tunnel needs to know about them.
  [[nodiscard]] InstalledSa* find_cached_sa(TunnelIndex index) {
    if (index < cached_sas_.size() && cached_sas_[index] != nullptr) [[likely]]
      return cached_sas_[index];
    return cache_sa(index);
  }
  // Starts loading what find_cached_sa() reads.
  void prefetch_cached_sa(TunnelIndex index) const {
    if (index < cached_sas_.size()) __builtin_prefetch(&cached_sas_[index]);
  }
  [[nodiscard]] std::uint32_t get_frontend_version() const { return frontends_.get_version(); }
  // Starts loading what find_tunnel() reads.
  void prefetch_lookup(TunnelIndex index) const { prefetch_table_entry(lookup_table_, index); }
  // One step of a scan that is short enough not to delay packets. Visits the next tunnels after
  // index cursor and advances it. At the end of the table, resets it to 0 and returns true.
  bool visit_next_tunnels(TunnelIndex& cursor, absl::FunctionRef<void(HostedTunnel&)> visit_tunnel);
  // The same for a visitor that changes only meters and counts, so that the records stay current.
  bool sample_next_tunnels(TunnelIndex& cursor,
                           absl::FunctionRef<void(HostedTunnel&)> sample_tunnel);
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

  [[nodiscard]] HostedTunnel* look_up_tunnel(TunnelIndex index) const {
    const auto position = lookup_table_.find(index);
    return position == lookup_table_.end() ? nullptr : position->second;
  }
  void outdate_records(TunnelIndex index) {
    if (index < cached_sas_.size()) cached_sas_[index] = nullptr;
  }
  [[nodiscard]] InstalledSa* cache_sa(TunnelIndex index);
  void schedule_deletion(const LedgerKey& key);

  LedgerReplicator& ledger_;
  FrontendDirectory& frontends_;
  CapacityModel measured_capacity_;
  TenantTable tenants_;  // It outlives tunnels_, which own the entries.
  HugePagePool sa_pool_{sizeof(InstalledSa)};
  HugePagePool tunnel_pool_{sizeof(HostedTunnel)};
  std::map<TunnelIndex, HugePagePool::Pointer<HostedTunnel>> tunnels_;
  absl::flat_hash_map<TunnelIndex, HostedTunnel*> lookup_table_;
  std::vector<InstalledSa*> cached_sas_;                // By tunnel index.
  absl::flat_hash_map<TunnelIndex, Ownership> fences_;  // Of the indexes that are not held.
  std::deque<PendingDeletion> pending_deletions_;
  TrafficBatch traffic_;
};

}  // namespace ipsecgw
