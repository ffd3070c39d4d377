#include "control_plane/scheduler/retired_vnis.h"

#include <fmt/ranges.h>

#include "control_plane/store/lost_members.h"
#include "control_plane/store/unknown_vnis.h"
#include "proto/steering.pb.h"

namespace ipsecgw {
namespace {

constexpr Duration release_interval = 50ms;
// Bounds one task, because records accumulate while a member is absent.
constexpr std::size_t max_pass_vni_count = 256;

std::string format_frontend(std::string_view name) { return fmt::format("front end '{}'", name); }

// An evicted node keeps its tunnels until it learns of the eviction, and then joins as a new owner.
std::set<std::string> list_absent_members(const ClusterState& state) {
  std::set<std::string_view> live_names;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    if (entry.record.state() <= proto::OWNER_STATE_ACTIVE) {
      live_names.insert(entry.record.node().name());
    }
  }
  std::set<std::string> members;
  for (const auto& [name, entry] : state.expected_nodes.get_entries()) {
    if (!live_names.contains(name)) members.insert(fmt::format("node '{}'", name));
  }
  for (const auto& [name, record] : list_lost_frontends(state)) {
    members.insert(format_frontend(name));
  }
  return members;
}

bool has_unknown_tenant(const ClusterState& state, Vni vni) {
  const proto::NetworkRecord* network = state.networks.find_record(vni);
  return network != nullptr && network->tenant().empty() &&
         state.endpoints.find_entry(vni) == nullptr &&
         state.get_transit_prefixes().get_office_prefixes(vni).empty();
}

bool is_reserved_for_other_tenant(const ClusterState& state, const proto::NetworkRecord& network) {
  if (has_unknown_tenant(state, network.vni())) return true;
  if (state.retired_vnis.get_damaged_keys().contains(network.vni())) return true;
  const auto* retired = state.retired_vnis.find_entry(network.vni());
  if (retired == nullptr) return false;
  // A later tenant of the same name is another tenant.
  const auto* tenant = state.tenants.find_entry(network.tenant());
  return retired->record.tenant() != network.tenant() || tenant == nullptr ||
         tenant->create_revision >= retired->mod_revision;
}

// Returns the key in retired_vnis that refuses network. Even a tenant's own retired VNI may have
// passed to another tenant in the writes that the store has lost.
std::optional<Vni> find_reservation(const ClusterState& state,
                                    const proto::NetworkRecord& network) {
  if (state.retired_vnis.get_condition(unknown_vnis_key).mod_revision != 0 &&
      state.networks.find_entry(network.vni()) == nullptr) {
    return unknown_vnis_key;
  }
  if (is_reserved_for_other_tenant(state, network)) return network.vni();
  return std::nullopt;
}

bool is_awaiting_confirmation(const ClusterState& state, Vni key) {
  return key == unknown_vnis_key && needs_frontend_confirmation(state);
}

Expected<void> make_reserved_error(const ClusterState& state, Vni key,
                                   const std::set<std::string>& members) {
  if (members.empty() && is_awaiting_confirmation(state, key)) {
    return make_field_error(
        ErrorCode::already_exists, "vni",
        "the store has restarted or was restored, so it may have lost a network of this VNI and a "
        "front end that still forwards it; stop each front end that `ipsecgw cluster show` does "
        "not list, and run `ipsecgw cluster confirm-frontends`");
  }
  constexpr std::size_t max_listed_member_count = 8;
  const std::string network = key == unknown_vnis_key
                                  ? "a network of this VNI that the store may have lost"
                                  : fmt::format("the deleted network of VNI {}", key);
  if (members.empty()) {
    return make_field_error(ErrorCode::already_exists, "vni",
                            "{} is still being removed; retry later", network);
  }
  const std::size_t listed_count = std::min(members.size(), max_listed_member_count);
  return make_field_error(
      ErrorCode::already_exists, "vni",
      "{} may still be forwarded by {}{}; {}retry "
      "once each has returned, or is stopped and removed with `ipsecgw cluster forget`",
      network, fmt::join(members.begin(), std::next(members.begin(), listed_count), ", "),
      listed_count < members.size() ? " and others" : "",
      key == unknown_vnis_key ? "" : "use another VNI, or ");
}

}  // namespace

Expected<void> check_vni_releasable(const ClusterState& state,
                                    const proto::NetworkRecord& network) {
  const std::optional<Vni> key = find_reservation(state, network);
  if (!key) return {};
  const std::set<std::string> members = list_absent_members(state);
  if (members.empty() && !is_awaiting_confirmation(state, *key)) return {};
  return make_reserved_error(state, *key, members);
}

Expected<void> check_vni_released(const ClusterState& state, const proto::NetworkRecord& network,
                                  bool is_tenant_new) {
  const auto has_reservation = [&](Vni key) {
    return state.retired_vnis.get_condition(key).mod_revision != 0;
  };
  // Only the creation retires a damaged network.
  if (state.networks.get_damaged_keys().contains(network.vni())) return {};
  if (has_reservation(unknown_vnis_key)) {
    return make_reserved_error(state, unknown_vnis_key, list_absent_members(state));
  }
  if (is_tenant_new ? !has_reservation(network.vni())
                    : !is_reserved_for_other_tenant(state, network)) {
    return {};
  }
  return make_reserved_error(state, network.vni(), list_absent_members(state));
}

RetiredVnis::RetiredVnis(EventLoop& loop, const ClusterState& state, CommitQueue& commits)
    : state_(state), commits_(commits), release_timer_(loop) {
  vni_subscription_ = state.retired_vnis.add_listener(
      [this](Vni vni, const auto*... /*entries*/) { unconfirmed_members_.erase(vni); });
  release_timer_.start_periodic(release_interval, [this] { release_vnis(); });
}

void RetiredVnis::count_deleted_tunnels() {
  const auto count_tunnel = [this](const Stored<proto::TunnelRecord>* tunnel, int delta) {
    if (tunnel == nullptr || !tunnel->record.is_deleted()) return;
    const Vni vni = tunnel->record.vni();
    if ((deleted_tunnel_counts_[vni] += delta) == 0) deleted_tunnel_counts_.erase(vni);
  };
  tunnel_subscription_ = state_.tunnels.watch_entries(
      [count_tunnel](TunnelIndex /*index*/, const auto* previous, const auto* current) {
        count_tunnel(current, 1);
        count_tunnel(previous, -1);
      });
}

void RetiredVnis::retire_vni(Vni vni, const std::string& tenant, Change& deletion) const {
  proto::RetiredVniRecord record;
  record.set_tenant(tenant);
  state_.retired_vnis.add_put(deletion.transaction, vni, record);
}

void RetiredVnis::retire_damaged_network(Vni vni) {
  if (!has_unknown_tenant(state_, vni) ||
      commits_.has_queued_write(state_.networks.get_condition(vni).key) ||
      commits_.has_queued_write(state_.retired_vnis.get_condition(vni).key)) {
    return;
  }
  Change deletion;
  state_.networks.add_delete(deletion.transaction, vni);
  retire_vni(vni, /*tenant=*/"", deletion);
  commits_.enqueue_change(std::move(deletion));
}

Expected<void> RetiredVnis::check_vni(const proto::NetworkRecord& network) const {
  const StoreCondition record = state_.retired_vnis.get_condition(network.vni());
  const bool is_mirror_outdated =
      commits_.has_queued_write(record.key) ||
      (record.mod_revision != 0 &&
       commits_.has_queued_write(state_.tenants.get_condition(network.tenant()).key));
  const std::optional<Vni> reservation = find_reservation(state_, network);
  if (!is_mirror_outdated && !reservation) return {};
  const Vni key = reservation.value_or(network.vni());
  const auto entry = unconfirmed_members_.find(key);
  return make_reserved_error(
      state_, key,
      entry != unconfirmed_members_.end() ? entry->second : list_absent_members(state_));
}

void RetiredVnis::handle_subscription(const IncarnationId& frontend,
                                      const proto::SteeringSubscription& subscription) {
  // Such a table may be from writes that the store has lost. Otherwise a later report counts.
  if (subscription.complete_revision() > state_.get_revision()) return;
  Revision& revision = table_revisions_[frontend];
  revision = std::max(revision, subscription.complete_revision());
}

void RetiredVnis::release_vnis() {
  absl::erase_if(table_revisions_, [this](const auto& entry) {
    return state_.frontends.find_entry(entry.first) == nullptr;
  });
  const auto& table = state_.retired_vnis;
  for (const auto& [vni, revision] : table.get_damaged_keys()) {
    if (commits_.has_queued_write(table.get_condition(vni).key)) continue;
    Change change;
    retire_vni(vni, /*tenant=*/"", change);
    commits_.enqueue_change(std::move(change));
  }
  const auto& entries = table.get_entries();
  if (entries.empty()) return;
  if (!tunnel_subscription_) count_deleted_tunnels();
  const std::set<std::string> absent_members = list_absent_members(state_);
  auto entry = entries.upper_bound(last_checked_vni_);
  for (std::size_t count = std::min(entries.size(), max_pass_vni_count); count > 0; --count) {
    if (entry == entries.end()) entry = entries.begin();
    last_checked_vni_ = entry->first;
    release_if_confirmed(entry->first, entry->second.mod_revision, absent_members);
    ++entry;
  }
}

void RetiredVnis::release_if_confirmed(Vni vni, Revision revision, std::set<std::string> members) {
  // A tunnel's record outlasts its copies on the active nodes.
  if (deleted_tunnel_counts_.contains(vni) || is_awaiting_confirmation(state_, vni) ||
      commits_.has_queued_write(state_.retired_vnis.get_condition(vni).key)) {
    return;
  }
  for (const auto& [incarnation, entry] : state_.frontends.get_entries()) {
    const auto table = table_revisions_.find(incarnation);
    if (table == table_revisions_.end() || table->second < revision) {
      members.insert(format_frontend(entry.record.name()));
    }
  }
  // Nodes that the store has lost may hold an unknown network, and a front end that has confirmed
  // may restart with the table of one that has not. So those must all confirm at once.
  if (const auto previous = unconfirmed_members_.extract(vni);
      previous && vni != unknown_vnis_key) {
    std::erase_if(members,
                  [&](const std::string& member) { return !previous.mapped().contains(member); });
  }
  if (!members.empty()) {
    unconfirmed_members_[vni] = std::move(members);
    return;
  }
  Change change;
  state_.retired_vnis.add_delete(change.transaction, vni);
  commits_.enqueue_change(std::move(change));
}

}  // namespace ipsecgw
