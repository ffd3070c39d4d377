#include "simulator/bgp_run.h"

#include "control_plane/bgp/route_tables.h"
#include "control_plane/scheduler/testing/admin_requests.h"
#include "peer/bgp_device.h"
#include "simulator/convergence.h"
#include "simulator/fault_injector.h"
#include "simulator/linux_office.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::uint16_t bgp_hold_seconds = 30;
constexpr Duration bgp_hold_time = bgp_hold_seconds * 1s;
constexpr std::uint32_t device_as_number = 4'200'000'001;
constexpr std::size_t announceable_prefix_count = 12;

IpPrefix get_announceable_prefix(std::size_t index) {
  return IpPrefix::parse(fmt::format("10.3.{}.0/24", index)).value();
}

class BgpRun {
 public:
  BgpRun(Simulation& simulation, TunnelId id)
      : simulation_(simulation),
        cluster_(simulation.cluster),
        sampler_(cluster_.sampler),
        store_state_(cluster_.store.get_state()),
        name_(TunnelFleet::get_tunnel_name(id)),
        index_(store_state_.get_tunnels_by_name().at(name_)),
        office_(cluster_, get_tunnel(), sampler_.sample_value<Duration>({20s, 1h, 1h})),
        device_({.address = IpAddress::parse("169.254.10.2").value(),
                 .gateway_address = IpAddress::parse("169.254.10.1").value(),
                 .as_number = device_as_number,
                 .hold_time_seconds = bgp_hold_seconds},
                sampler_) {
    enable_bgp();
    office_.load_prefixes(ike::parse_prefixes({"0.0.0.0/0"}), ike::parse_prefixes({"0.0.0.0/0"}));
    office_.site.flows.clear();
    for (std::size_t index = 0; index < announceable_prefix_count; ++index) {
      office_.site.flows.push_back(
          {get_announceable_prefix(index).address, IpAddress::parse("10.2.0.1").value()});
    }
    office_.site.handle_tcp_packet = [this](ByteSpan packet) {
      cross_link([this, copy = Bytes(packet.begin(), packet.end())] {
        device_.handle_packet(copy, cluster_.loop.get_time());
        poll_device();
      });
    };
    poll_device();
  }

  void run_single_faults() {
    check_routes();
    loss_ratio_ = sampler_.sample_value({0.0, 0.05});
    const std::uint64_t reset_count = device_.get_reset_count();
    const std::vector<Fault> faults = sampler_.sample_subset<Fault>(
        {&BgpRun::move_tunnel, &BgpRun::fail_owner, &BgpRun::fail_holder, &BgpRun::depose_holder,
         &BgpRun::restart_controllers, &BgpRun::replace_sas});
    for (std::size_t count = sampler_.sample_integer(2, 5); count > 0; --count) {
      // Some faults meet a session that is ahead of its record by echoes.
      set_churn(sampler_.sample_bool());
      simulation_.run_for(sampler_.sample_duration(churn_timer_.is_pending() ? 2s : 23s));
      const Task end_outage = sampler_.sample_bool(0.3) ? stop_store() : [] {};
      (this->*sampler_.sample_element(faults))();
      cluster_.trace.count_event("BGP runs: single faults");
      change_device_route();
      end_outage();
      simulation_.wait_until([this] { return check_membership(cluster_); });
      simulation_.run_for(2s);
    }
    set_churn(false);
    loss_ratio_ = 0;
    check_routes();
    check_reset_count(reset_count);
  }

  void check_idle_session() {
    simulation_.run_for(bgp_hold_time / 2);
    const std::uint64_t record_id = get_stored_bgp().id();
    simulation_.run_for(bgp_hold_time * 3 / 4);
    if (get_stored_bgp().id() != record_id) {
      cluster_.trace.report_violation("BGP idle", "an idle session has committed a record");
    }
  }

  // The node answers the device meanwhile. An expired child SA would end that.
  void fail_all_controllers() {
    if (office_.site.device.policy.child_lifetime < 1h) return;
    simulation_.run_for(sampler_.sample_duration(bgp_hold_time));
    const std::uint64_t reset_count = device_.get_reset_count();
    const Task end_fault =
        sampler_.sample_value({crash_processes, pause_processes, isolate_processes})(
            cluster_, list_processes(cluster_.controllers));
    cluster_.trace.count_event("BGP runs: no controller");
    simulation_.run_for(sampler_.sample_duration(2 * bgp_hold_time));
    end_fault();
    simulation_.wait_until([this] { return check_membership(cluster_); });
    change_device_route();
    change_network_routes();
    check_routes();
    check_reset_count(reset_count);
  }

  void run_overlapping_faults() {
    set_churn(true);
    {
      const FaultInjector injector(cluster_);
      simulation_.run_for(sampler_.sample_log_uniform(2s, 6s));
    }
    set_churn(false);
    check_routes();
  }

  // The stored record then lacks changes that the device has seen acknowledged.
  void crash_whole_cluster() {
    const Task end_outage = stop_store();
    change_device_route();
    simulation_.run_for(1s);
    const Task restart = crash_processes(cluster_, cluster_.get_processes());
    end_outage();
    restart();
    cluster_.trace.count_event("BGP runs: crashes with an outdated stored record");
    simulation_.wait_until([this] { return check_membership(cluster_); });
    check_routes();
  }

 private:
  using Fault = void (BgpRun::*)();

  [[nodiscard]] const proto::TunnelRecord& get_tunnel() const {
    return *store_state_.tunnels.find_record(index_);
  }
  [[nodiscard]] const proto::NetworkRecord& get_network() const {
    return *store_state_.networks.find_record(get_tunnel().vni());
  }
  [[nodiscard]] const proto::BgpRecord& get_stored_bgp() const {
    return store_state_.sessions.find_record(index_)->bgp();
  }

  void apply_change(proto::AdminRequest request) {
    ++unanswered_change_count_;
    simulation_.fleet.apply_change(std::move(request), [this] { --unanswered_change_count_; });
  }

  void enable_bgp() {
    proto::AdminRequest request;
    proto::TunnelRecord& tunnel = *request.mutable_update_tunnel()->mutable_tunnel();
    tunnel = get_tunnel();
    tunnel.set_bgp_peer_as(device_as_number);
    proto::InsideAddress& inside = *tunnel.add_inside_addresses();
    inside.set_address(to_proto(IpAddress::parse("169.254.10.1").value()));
    inside.set_prefix_length(30);
    request.mutable_update_tunnel()->add_paths("bgp_peer_as");
    request.mutable_update_tunnel()->add_paths("inside_addresses");
    apply_change(std::move(request));
  }

  void cross_link(Task deliver_packet) {
    if (sampler_.sample_bool(loss_ratio_)) return;
    cluster_.loop.post_delayed_task(sampler_.sample_log_uniform(1ms, 50ms),
                                    scope_.bind_callback(std::move(deliver_packet)));
  }

  void poll_device() {
    const TimePoint current_time = cluster_.loop.get_time();
    for (Bytes& packet : device_.poll_packets(current_time)) {
      cross_link([this, packet = std::move(packet)] { office_.site.send_esp_packet(packet); });
    }
    device_timer_.start_once(device_.get_deadline() - current_time, [this] { poll_device(); });
  }

  void set_churn(bool is_enabled) {
    churn_timer_.cancel();
    if (!is_enabled) return;
    churn_timer_.start_periodic(sampler_.sample_log_uniform(20ms, 500ms), [this] {
      change_device_route();
      if (unanswered_change_count_ == 0 && sampler_.sample_bool(0.1)) change_network_routes();
    });
  }

  void change_device_route() {
    const IpPrefix prefix =
        get_announceable_prefix(sampler_.sample_integer(0, announceable_prefix_count - 1));
    if (device_.get_announced_routes().contains(prefix) && sampler_.sample_bool(0.7)) {
      device_.withdraw_route(prefix);
    } else {
      device_.announce_route(prefix, sampler_.sample_integer(1, 4),
                             static_cast<std::uint32_t>(sampler_.sample_integer(0, 2)));
    }
    poll_device();
  }

  void change_network_routes() {
    proto::AdminRequest request;
    proto::NetworkRecord& network = *request.mutable_update_network()->mutable_network();
    network = get_network();
    network.mutable_routes()->DeleteSubrange(1, network.routes_size() - 1);
    for (const std::string_view text : {"10.2.4.0/24", "10.2.8.0/22", "10.9.0.0/16"}) {
      if (sampler_.sample_bool()) continue;
      proto::VxlanRoute& route = *network.add_routes();
      route = network.routes(0);
      *route.mutable_prefix() = to_proto(IpPrefix::parse(text).value());
    }
    request.mutable_update_network()->add_paths("routes");
    apply_change(std::move(request));
  }

  [[nodiscard]] Task stop_store() {
    cluster_.trace.print_event("fault: the store is down");
    is_store_down_ = true;
    return [this, end_fault = cluster_.store.add_fault(
                      {.clients = collect_addresses(list_processes(cluster_.controllers)),
                       .unknown_ratio = 1,
                       .is_watch_stalled = true})] {
      cluster_.trace.print_event("fault: the store is back");
      is_store_down_ = false;
      end_fault();
    };
  }

  void fail_process(Process* process) {
    if (process == nullptr) return;
    const Task end_fault = sampler_.sample_value({crash_processes, crash_processes, pause_processes,
                                                  isolate_processes})(cluster_, {process});
    simulation_.run_for(sampler_.sample_bool(0.1) ? bgp_hold_time + 5s
                                                  : sampler_.sample_log_uniform(100ms, 5s));
    end_fault();
  }

  void move_tunnel() {
    cluster_.trace.print_event("workload: move {}", name_.name);
    cluster_.submit_request(make_move_tunnel(name_, ""), [](const auto& /*outcome*/) {});
    simulation_.run_for(sampler_.sample_duration(100ms));
  }

  void fail_owner() {
    fail_process(cluster_.find_node(store_state_.placements.find_record(index_)->worker()));
  }

  void fail_holder() { fail_process(cluster_.find_shard_holder(get_shard_index(index_))); }

  // It still reaches the nodes, so two controllers may run the session beyond the hold time.
  void depose_holder() {
    Process* holder = cluster_.find_shard_holder(get_shard_index(index_));
    if (holder == nullptr) return;
    cluster_.trace.print_event("fault: {} loses the other controllers", holder->get_name());
    AddressSet others = collect_addresses(list_processes(cluster_.controllers));
    others.erase(holder->get_address());
    const Task end_link_fault = add_two_way_fault(
        cluster_.network,
        {.sources = {holder->get_address()}, .destinations = others, .loss_ratio = 1});
    const Task end_store_fault = cluster_.store.add_fault(
        {.clients = {holder->get_address()}, .unknown_ratio = 1, .is_watch_stalled = true});
    simulation_.run_for(sampler_.sample_bool() ? bgp_hold_time + 15s : 5s);
    end_link_fault();
    end_store_fault();
  }

  void restart_controllers() {
    for (Process* controller : list_processes(cluster_.controllers)) {
      crash_processes(cluster_, {controller})();
      simulation_.run_for(is_store_down_ ? 4s : 2s);
    }
  }

  void replace_sas() {
    cluster_.trace.print_event("workload: the device replaces its IKE SA");
    switch (sampler_.sample_integer(0, 2)) {
      case 0:
        office_.site.run_step(&ike::Session::rekey_ike_sa);
        break;
      case 1:
        office_.add_ike_sa();
        break;
      default:
        office_.restart_daemon(/*sends_initial_contact=*/true);
    }
    simulation_.run_for(1s);
  }

  [[nodiscard]] Expected<void> compare_routes() const {
    if (!device_.is_converged() || unanswered_change_count_ != 0) {
      return make_error(ErrorCode::unavailable, "a route change is unacknowledged (last error: {})",
                        device_.get_last_error());
    }
    peer::BgpDevice::RouteMap learned;
    for (const auto& [prefix, route] : bgp::read_learned_routes(get_stored_bgp())) {
      learned[prefix] = route.path;
    }
    if (learned != device_.get_announced_routes()) {
      return make_error(ErrorCode::unavailable, "the gateway has other BGP routes than the device");
    }
    peer::BgpDevice::RouteMap advertised;
    for (const proto::VxlanRoute& route : get_network().routes()) {
      advertised[to_ip_prefix(route.prefix())] = {{get_stored_bgp().parameters().local_as()}};
    }
    if (advertised == device_.get_received_routes()) return {};
    return make_error(ErrorCode::unavailable, "the device has other BGP routes than the network");
  }

  [[nodiscard]] Expected<void> probe_flows() {
    const TimePoint start_time = cluster_.loop.get_time();
    const std::size_t delivered_count = office_.site.delivered_packet_count;
    office_.site.send_packets();
    simulation_.run_for(200ms);
    const std::set<std::size_t> failed_flows = office_.site.list_failed_flows(start_time);
    for (std::size_t index = 0; index < announceable_prefix_count; ++index) {
      const IpPrefix prefix = get_announceable_prefix(index);
      if (failed_flows.contains(index) && device_.get_announced_routes().contains(prefix)) {
        return make_error(ErrorCode::unavailable, "the BGP route {} carries no packets",
                          prefix.to_string());
      }
    }
    if (office_.site.delivered_packet_count - delivered_count ==
        2 * device_.get_announced_routes().size()) {
      return {};
    }
    return make_error(ErrorCode::unavailable, "a prefix without a BGP route carries packets");
  }

  void check_reset_count(std::uint64_t expected_count) {
    if (device_.get_reset_count() == expected_count) return;
    cluster_.trace.report_violation("BGP reset", "the device reports: {}; the gateway: {}",
                                    device_.get_last_error(), get_stored_bgp().last_error());
  }

  void check_routes() {
    simulation_.wait_until([this] {
      return compare_routes().and_then([this] { return probe_flows(); }).and_then([this] {
        return compare_routes();
      });
    });
  }

  Simulation& simulation_;
  Cluster& cluster_;
  Sampler& sampler_;
  const ClusterState& store_state_;
  const QualifiedName name_;
  const TunnelIndex index_;
  LinuxOffice office_;
  peer::BgpDevice device_;
  double loss_ratio_ = 0;
  bool is_store_down_ = false;
  std::size_t unanswered_change_count_ = 0;
  Timer device_timer_{cluster_.loop};
  Timer churn_timer_{cluster_.loop};
  CallbackScope scope_;
};

}  // namespace

RunResult run_with_bgp(ClusterOptions options) {
  // Such a run lasts minutes of virtual time, whose cost grows with the cluster.
  options.node_count = options.domain_count = 4;
  options.workers_per_node = 1;
  Simulation simulation(options);
  const TunnelId id = simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  simulation.fleet.apply_command(id, &peer::SimulatedTunnel::close_tunnel);
  simulation.run_for(200ms);
  if (simulation.cluster.trace.has_violation()) return simulation.finish_run();

  BgpRun run(simulation, id);
  simulation.cluster.trace.count_event("BGP runs");
  run.run_single_faults();
  (run.*simulation.cluster.sampler.sample_value(
            {&BgpRun::check_idle_session, &BgpRun::fail_all_controllers,
             &BgpRun::run_overlapping_faults, &BgpRun::crash_whole_cluster}))();
  simulation.fleet.delete_tunnel(id);
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
