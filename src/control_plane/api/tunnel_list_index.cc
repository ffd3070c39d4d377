#include "control_plane/api/tunnel_list_index.h"

#include <absl/strings/ascii.h>

#include <bit>

#include "control_plane/api/fields/tunnel_coverage_fields.h"
#include "control_plane/ike/encoding/identity.h"
#include "control_plane/store/activated_worker.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {

TunnelListIndex::TunnelListIndex(const ClusterState& state) : state_(state) {
  for (const auto& [name, index] : state.get_tunnels_by_name())
    add_tunnel(*state.tunnels.find_record(index));
  const auto handle_tunnel = [this](TunnelIndex /*index*/, const auto* previous,
                                    const auto* current) {
    if (previous != nullptr) remove_tunnel(previous->record);
    if (current != nullptr && !current->record.is_deleted()) add_tunnel(current->record);
  };
  const auto handle_status = [this](TunnelIndex index, const auto*... /*entries*/) {
    if (index < rows_.size()) update_status(index);
  };
  subscriptions_ = {state.tunnels.add_listener(handle_tunnel),
                    state.placements.add_listener(handle_status),
                    state.sessions.add_listener(handle_status)};
}

const TunnelListIndex::Tenants* TunnelListIndex::find_tenants(std::string_view noun) const {
  if (noun == "tunnel") return &tunnels_;
  return noun == "session" ? &sessions_ : nullptr;
}

TunnelListIndex::KeyGetter TunnelListIndex::find_key_getter(std::string_view field) {
  using Key = std::uint64_t;
  static const std::map<std::string_view, KeyGetter> getters{
      {"network", [](const Row& row) -> Key { return row.vni; }},
      {"authentication", [](const Row& row) -> Key { return row.uses_certificates ? 1 : 0; }},
      {"node", [](const Row& row) { return row.owner_key; }},
      {"coverage", [](const Row& row) { return static_cast<Key>(row.coverage_initial); }},
      {"state",
       [](const Row& row) { return row.owner_key ^ static_cast<Key>(row.coverage_initial); }}};
  const auto entry = getters.find(field);
  return entry == getters.end() ? nullptr : entry->second;
}

void TunnelListIndex::add_tunnel(const proto::TunnelRecord& tunnel) {
  const bool is_session = tunnel.has_remote_session();
  IndexesByName& indexes = (is_session ? sessions_ : tunnels_)[tunnel.tenant()];
  indexes.insert_or_assign(indexes.end(), tunnel.name(), tunnel.index());
  if (tunnel.index() >= rows_.size()) rows_.resize(std::bit_ceil(tunnel.index() + 1));
  rows_[tunnel.index()] = {
      .identity_hash =
          hash_identity(is_session ? absl::AsciiStrToLower(tunnel.remote_session().user())
                                   : ike::get_lookup_key(tunnel.peer_id())),
      .vni = tunnel.vni(),
      .uses_certificates =
          is_session ? !tunnel.remote_session().uses_password() : tunnel.uses_certificates()};
  update_status(tunnel.index());
}

void TunnelListIndex::remove_tunnel(const proto::TunnelRecord& tunnel) {
  Tenants& tenants = tunnel.has_remote_session() ? sessions_ : tunnels_;
  const auto tenant = tenants.find(tunnel.tenant());
  if (tenant == tenants.end()) return;
  // An earlier event of the same update may have given the name to another index.
  const auto entry = tenant->second.find(tunnel.name());
  if (entry == tenant->second.end() || entry->second != tunnel.index()) return;
  tenant->second.erase(entry);
  if (tenant->second.empty()) tenants.erase(tenant);
}

void TunnelListIndex::update_status(TunnelIndex index) {
  const std::optional<WorkerId> worker =
      find_activated_worker(state_.placements.find_record(index));
  rows_[index].owner_key = worker ? hash_id(worker->owner, 0) : 0;
  rows_[index].coverage_initial = get_tunnel_coverage(state_, index).front();
}

}  // namespace ipsecgw
