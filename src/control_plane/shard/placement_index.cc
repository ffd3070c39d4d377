#include "control_plane/shard/placement_index.h"

#include "shared/common/proto_conversion.h"
#include "shared/ledger/reserved_entries.h"

namespace ipsecgw {
namespace {

OwnerId get_target_owner(const Stored<proto::PlacementRecord>& placement) {
  return to_owner_id(placement.record.worker().owner());
}

}  // namespace

PlacementIndex::PlacementIndex(const ClusterState& state) : state_(state) {
  const auto index_tunnel = [this](TunnelIndex key, const auto* /*previous*/, const auto* current) {
    absl::btree_set<TunnelIndex>& tunnels = tunnels_by_shard_.at(get_shard_index(key));
    if (current != nullptr) {
      tunnels.insert(key);
    } else {
      tunnels.erase(key);
    }
  };
  const auto index_placement = [this](TunnelIndex key, const auto* previous, const auto* current) {
    if (previous != nullptr) tunnels_by_owner_.remove_entry(get_target_owner(*previous), key);
    if (current != nullptr) tunnels_by_owner_.add_entry(get_target_owner(*current), key);
  };
  const auto index_frontend = [this](const auto& key, const auto* previous, const auto* current) {
    if (previous != nullptr) frontends_by_group_.remove_entry(previous->record.group().name(), key);
    if (current != nullptr) frontends_by_group_.add_entry(current->record.group().name(), key);
  };
  const auto evict_ledger = [this](const auto& key, const auto* /*previous*/, const auto* current) {
    if (current == nullptr) sealed_ledgers_.erase(key);
  };
  subscriptions_ = {
      state.tunnels.watch_entries(index_tunnel), state.placements.watch_entries(index_placement),
      state.frontends.watch_entries(index_frontend), state.nodes.add_listener(evict_ledger)};
}

std::vector<TunnelIndex> PlacementIndex::list_owner_tunnels(const OwnerId& owner) const {
  return tunnels_by_owner_.list_values(owner);
}

std::vector<IncarnationId> PlacementIndex::list_group_frontends(const std::string& group) const {
  return frontends_by_group_.list_values(group);
}

void PlacementIndex::copy_sealed_entry(const OwnerId& owner, SaId sa_id,
                                       proto::SealedLedgerRecord& output) {
  const auto [iterator, is_new] = sealed_ledgers_.try_emplace(owner);
  SealedLedger& ledger = iterator->second;
  if (is_new) ledger = read_sealed_ledger(owner);
  const SaId counter_entry_id = ledger.contains(sa_id) ? sa_id : deletion_watermark_id;
  for (const SaId entry_id : {counter_entry_id, get_successor_entry_id(sa_id)}) {
    const auto entry = ledger.find(entry_id);
    if (entry != ledger.end()) *output.add_entries() = entry->second;
  }
}

PlacementIndex::SealedLedger PlacementIndex::read_sealed_ledger(const OwnerId& owner) const {
  const proto::NodeRecord* node = state_.nodes.find_record(owner);
  IPSECGW_CHECK(node != nullptr && node->state() == proto::OWNER_STATE_SEALED,
                "owner {} is not sealed", owner.to_string());
  SealedLedger ledger;
  for (std::uint32_t chunk_index = 0; chunk_index < node->sealed_chunk_count(); ++chunk_index) {
    // Treating a missing chunk as empty would restart its SAs' counters under the same keys.
    const auto* chunk = state_.sealed_ledgers.find_record({owner, chunk_index});
    IPSECGW_CHECK(chunk != nullptr, "sealed owner {} has no chunk {} of {}", owner.to_string(),
                  chunk_index, node->sealed_chunk_count());
    for (const proto::LedgerEntry& entry : chunk->entries()) ledger.emplace(entry.sa_id(), entry);
  }
  return ledger;
}

}  // namespace ipsecgw
