#include "simulator/lost_network_run.h"

#include "control_plane/scheduler/testing/admin_requests.h"
#include "control_plane/store/unknown_vnis.h"
#include "simulator/convergence.h"
#include "simulator/faults.h"
#include "simulator/tunnel_fleet.h"

namespace ipsecgw::simulator {
namespace {

class LostNetworkRun {
 public:
  explicit LostNetworkRun(const ClusterOptions& options) : cluster_(options), fleet_(cluster_) {
    for (Process& frontend : cluster_.frontends) members_.push_back(&frontend);
    for (Process& node : cluster_.nodes) members_.push_back(&node);
    cluster_.edge.add_observer([this](const EdgeDatagram& datagram) {
      if (datagram.source.address != cluster_.edge.get_gateway().vxlan.address ||
          datagram.destination.port != cluster_.edge.get_gateway().vxlan.port) {
        return;
      }
      if (cluster_.store.get_state().get_networks_by_name().contains(successor_)) {
        cluster_.trace.report_violation("P6",
                                        "a packet of a lost network reached its VNI's next tenant");
      }
    });
  }

  RunResult run_scenario() {
    const StoreUpdate old_contents = start_members_after_snapshot();
    const TunnelId id = fleet_.create_tunnel({});
    wait_until("the tunnel forwards", [&] {
      return fleet_.get_open_tunnels().contains(id) && check_convergence(cluster_, fleet_);
    });

    const Processes controllers = list_processes(cluster_.controllers);
    const Task end_partition =
        add_two_way_fault(cluster_.network, {.sources = collect_addresses(members_),
                                             .destinations = collect_addresses(controllers),
                                             .loss_ratio = 1});
    const Task restart_controllers = crash_processes(cluster_, controllers);
    cluster_.loop.run_for(1s);
    restore_contents(old_contents);
    restart_controllers();
    fleet_.apply_change(make_create_tenant(successor_.tenant), [] {});
    const TimePoint restore_time = cluster_.loop.get_time();
    wait_until("the tenant exists", [this] {
      return cluster_.store.get_state().tenants.find_entry(successor_.tenant) != nullptr;
    });
    // The statement is true only if the store knows every front end.
    if (cluster_.store.get_state().expected_frontends.get_entries().size() ==
        cluster_.frontends.size()) {
      confirm_frontends();
    }
    request_vni();
    cluster_.loop.run_for(1s);
    if (!fleet_.has_delivered_since(id, restore_time)) {
      cluster_.trace.report_violation("liveness", "the members that are cut off do not forward");
    }

    fleet_.apply_command(id, &peer::SimulatedTunnel::close_tunnel);
    const Task restart_members = crash_processes(cluster_, members_);
    cluster_.loop.run_for(1s);
    end_partition();
    restart_members();
    confirm_frontends();
    wait_until("the VNI is free", [this] { return request_vni(); });
    cluster_.trace.count_event("runs");
    cluster_.trace.count_event("faults: lost network");
    return cluster_.trace.get_result();
  }

 private:
  static constexpr Vni lost_vni = 1;  // Of the fleet's first tunnel.

  void wait_until(std::string_view description, const std::function<bool()>& predicate) {
    for (const TimePoint deadline = cluster_.loop.get_time() + 60s;
         !cluster_.trace.has_violation() && !predicate(); cluster_.loop.run_for(100ms)) {
      if (cluster_.loop.get_time() > deadline) {
        cluster_.trace.report_violation("liveness", "timeout until {}", description);
      }
    }
  }

  StoreUpdate start_members_after_snapshot() {
    const double late_ratio = cluster_.sampler.sample_value({0.0, 0.5, 1.0});
    Processes late_members = members_;
    std::erase_if(late_members,
                  [&](Process*) { return !cluster_.sampler.sample_bool(late_ratio); });
    const Task start_late_members = crash_processes(cluster_, late_members);
    cluster_.loop.run_for(3s);
    StoreUpdate snapshot = cluster_.store.get_snapshot();
    start_late_members();
    wait_until("the members have joined",
               [this] { return check_membership(cluster_).has_value(); });
    return snapshot;
  }

  // The result is what a restore of contents, or a new generation on its disks, leaves.
  void restore_contents(const StoreUpdate& contents) {
    for (const StoreEvent& event : cluster_.store.get_snapshot().events) {
      if (event.key != cluster_record_key)
        cluster_.store.apply_transaction({.writes = {{event.key}}});
    }
    for (const StoreEvent& event : contents.events) {
      if (std::ranges::none_of(generation_table_names, [&](std::string_view name) {
            return event.key.starts_with(get_table_prefix(name));
          })) {
        cluster_.store.apply_transaction({.writes = {{event.key, event.value}}});
      }
    }
    const auto [key, value] = encode_unknown_vnis_record();
    cluster_.store.apply_transaction({.writes = {{key, value}}});
  }

  void confirm_frontends() {
    if (!needs_frontend_confirmation(cluster_.store.get_state())) return;
    Transaction transaction;
    add_frontend_confirmation(cluster_.store.get_state(), transaction);
    cluster_.store.apply_transaction(transaction);
  }

  // Returns whether the network was created.
  bool request_vni() {
    const auto is_created = std::make_shared<std::optional<bool>>();
    cluster_.submit_request(
        make_create_network(successor_, lost_vni),
        [is_created](const Expected<void>& outcome) { *is_created = outcome.has_value(); });
    wait_until("the request has an outcome", [&] { return is_created->has_value(); });
    return is_created->value_or(false);
  }

  const QualifiedName successor_{"successor", "network"};
  Cluster cluster_;
  TunnelFleet fleet_;
  Processes members_;
};

}  // namespace

RunResult run_with_lost_network(const ClusterOptions& options) {
  return LostNetworkRun(options).run_scenario();
}

}  // namespace ipsecgw::simulator
