#include "control_plane/shard/bgp_policies.h"

#include <absl/container/node_hash_map.h>

#include "control_plane/shard/bgp_exports.h"
#include "control_plane/shard/bgp_import_filter.h"
#include "control_plane/shard/secondary_index.h"
#include "control_plane/store/bgp_settings.h"
#include "control_plane/store/tunnel_liveness.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {

class BgpPolicies::Implementation {
 public:
  Implementation(const ClusterState& state, EventLoop& loop, ChangeHandler handle_change)
      : state_(state), loop_(loop), handle_change_(std::move(handle_change)) {
    const auto forget_network = [this](Vni vni, const auto*... /*entries*/) {
      networks_.erase(vni);
    };
    subscriptions_ = {
        state.networks.add_listener(forget_network), state.endpoints.add_listener(forget_network),
        state.tunnels.watch_entries(std::bind_front(&Implementation::handle_tunnel_change, this)),
        state.sessions.add_listener(std::bind_front(&Implementation::handle_session_change, this))};
  }

  bgp::Policy create_policy(const TunnelRecords& records) {
    const proto::TunnelRecord& tunnel = records.tunnel.record;
    const Network& network = get_network(records.network.record);
    return {
        .local_as = get_bgp_local_as(records.network.record),
        .peer_as = tunnel.bgp_peer_as(),
        .inside_addresses = list_inside_addresses(tunnel),
        .max_prefix_count = get_bgp_prefix_quota(tunnel),
        .find_rejection =
            [&](const IpPrefix& prefix) { return network.filter.find_rejection(tunnel, prefix); },
        .import_version = network.filter.get_version(tunnel),
        .exported_med = tunnel.route_priority(),
        .list_exported_routes =
            [&] {
              std::vector<bgp::ExportedRoute> exports;
              for (const IpPrefix& prefix : network.prefixes) exports.push_back({prefix, {}});
              network.transit_routes.append_exports(tunnel, network.prefixes, exports);
              return exports;
            },
        .export_version = (network.export_version << 32U) + tunnel.route_priority()};
  }

  TimePoint reserve_commit_time(const std::string& tenant, std::size_t record_size) {
    const TimePoint current_time = loop_.get_time();
    if (tenant_limiters_.size() > max_limiter_count_) {
      std::erase_if(tenant_limiters_,
                    [&](const auto& entry) { return entry.second.is_full(current_time); });
      max_limiter_count_ = 2 * tenant_limiters_.size() + 1;
    }
    RateLimiter& limiter =
        tenant_limiters_.try_emplace(tenant, tenant_commit_interval, tenant_commit_burst)
            .first->second;
    const TimePoint commit_time = std::max(current_time, limiter.get_available_time());
    limiter.charge_tokens(current_time,
                          1 + static_cast<std::int64_t>(record_size / small_record_size));
    return commit_time;
  }

 private:
  struct Network {
    BgpImportFilter filter;
    std::vector<IpPrefix> prefixes;
    bool allows_transit = false;
    std::uint64_t export_version = 0;
    TransitRoutes transit_routes;
    TimePoint next_update_time;
    std::unique_ptr<Timer> update_timer;
  };

  const Network& get_network(const proto::NetworkRecord& record) {
    const Vni vni = record.vni();
    if (const auto entry = networks_.find(vni); entry != networks_.end()) return entry->second;
    Network network{.filter = BgpImportFilter(record, state_.endpoints.find_record(vni)),
                    .prefixes = list_network_exports(record),
                    .allows_transit = record.allows_transit(),
                    .export_version = ++export_version_count_};
    if (network.allows_transit) {
      network.transit_routes = TransitRoutes(state_, vni, offices_.list_values(vni));
      network.update_timer = std::make_unique<Timer>(loop_);
    }
    return networks_.emplace(vni, std::move(network)).first->second;
  }

  void handle_tunnel_change(TunnelIndex index, const Stored<proto::TunnelRecord>* previous,
                            const Stored<proto::TunnelRecord>* current) {
    const auto is_office = [](const Stored<proto::TunnelRecord>* tunnel) {
      return tunnel != nullptr && !tunnel->record.is_deleted() &&
             !tunnel->record.has_remote_session();
    };
    if (is_office(previous)) {
      offices_.remove_entry(previous->record.vni(), index);
      schedule_transit_update(previous->record.vni());
    }
    if (is_office(current)) {
      offices_.add_entry(current->record.vni(), index);
      schedule_transit_update(current->record.vni());
    }
  }

  void handle_session_change(TunnelIndex index, const Stored<proto::SessionRecord>* previous,
                             const Stored<proto::SessionRecord>* current) {
    const proto::TunnelRecord* tunnel =
        networks_.empty() ? nullptr : state_.tunnels.find_record(index);
    if (tunnel == nullptr || tunnel->has_remote_session()) return;
    const auto summarize_routes = [&](const Stored<proto::SessionRecord>* entry) {
      const proto::SessionRecord* session = entry != nullptr ? &entry->record : nullptr;
      return std::pair(are_routes_withdrawn(*tunnel, session),
                       session != nullptr ? session->bgp().routes_digest() : 0);
    };
    if (summarize_routes(previous) != summarize_routes(current)) {
      schedule_transit_update(tunnel->vni());
    }
  }

  void schedule_transit_update(Vni vni) {
    const auto entry = networks_.find(vni);
    if (entry == networks_.end()) return;
    Network& network = entry->second;
    if (!network.allows_transit || network.update_timer->is_pending()) return;
    network.update_timer->start_once(
        std::max<Duration>(network.next_update_time - loop_.get_time(), 0s),
        [this, vni, &network] { update_transit_routes(vni, network); });
  }

  void update_transit_routes(Vni vni, Network& network) {
    const std::vector<TunnelIndex> offices = offices_.list_values(vni);
    network.next_update_time =
        loop_.get_time() +
        std::max<Duration>(min_transit_interval, std::ssize(offices) * transit_interval_per_tunnel);
    TransitRoutes routes(state_, vni, offices);
    if (routes == network.transit_routes) return;
    network.transit_routes = std::move(routes);
    network.export_version = ++export_version_count_;
    for (const TunnelIndex index : offices) {
      const proto::TunnelRecord* tunnel = state_.tunnels.find_record(index);
      if (tunnel != nullptr && has_bgp(*tunnel)) handle_change_(index);
    }
  }

  const ClusterState& state_;
  EventLoop& loop_;
  ChangeHandler handle_change_;
  SecondaryIndex<Vni, TunnelIndex> offices_;
  // An element is created on first use. The shard reconciles a network's tunnels when it changes.
  absl::node_hash_map<Vni, Network> networks_;
  std::uint64_t export_version_count_ = 0;
  std::map<std::string, RateLimiter> tenant_limiters_;
  std::size_t max_limiter_count_ = 0;  // Above it, the full ones are removed.
  std::vector<Subscription> subscriptions_;
};

BgpPolicies::BgpPolicies(const ClusterState& state, EventLoop& loop, ChangeHandler handle_change)
    : implementation_(std::make_unique<Implementation>(state, loop, std::move(handle_change))) {}

BgpPolicies::~BgpPolicies() = default;

bgp::Policy BgpPolicies::create_policy(const TunnelRecords& records) {
  return implementation_->create_policy(records);
}

TimePoint BgpPolicies::reserve_commit_time(const std::string& tenant, std::size_t record_size) {
  return implementation_->reserve_commit_time(tenant, record_size);
}

}  // namespace ipsecgw
