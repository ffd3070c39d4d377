#include "simulator/prefix_run.h"

#include <fmt/ranges.h>

#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/common/proto_conversion.h"
#include "simulator/convergence.h"
#include "simulator/fault_injector.h"
#include "simulator/linux_office.h"

namespace ipsecgw::simulator {
namespace {

// A child that overlaps one of another IKE SA waits 10 s for its confirmation.
constexpr Duration max_false_coverage_time = 12s;
// The 165 s after which the device gives up a request, and the 180 s of a replaced child.
constexpr Duration max_recovery_time = 200s;
// The backoff of a refused request, and the 5 s in which the device may make it.
constexpr Duration max_request_delay = 70s;

std::string format_prefix_list(const std::vector<IpPrefix>& prefixes) {
  std::vector<std::string> texts;
  std::ranges::transform(prefixes, std::back_inserter(texts), &IpPrefix::to_string);
  return fmt::to_string(fmt::join(texts, " "));
}

class PrefixRun {
 public:
  PrefixRun(Simulation& simulation, TunnelId id)
      : simulation_(simulation),
        cluster_(simulation.cluster),
        sampler_(cluster_.sampler),
        state_(cluster_.store.get_state()),
        name_(TunnelFleet::get_tunnel_name(id)),
        index_(state_.get_tunnels_by_name().at(name_)),
        office_(cluster_, get_tunnel(), sampler_.sample_value<Duration>({3s, 20s, 1h, 1h})),
        operations_(sampler_.sample_subset<Operation>(
            {&PrefixRun::reload_device, &PrefixRun::create_child, &PrefixRun::delete_child,
             &PrefixRun::rekey_child, &PrefixRun::add_ike_sa, &PrefixRun::restart_device,
             &PrefixRun::move_tunnel})) {
    operations_.push_back(&PrefixRun::change_remote_prefixes);
    operations_.push_back(&PrefixRun::change_routes);
    office_.site.flows.clear();
    for (const std::string_view office_host : {"10.1.0.1", "10.1.1.1", "10.1.4.1"}) {
      for (const std::string_view cloud_host : {"10.2.0.1", "10.2.1.1", "10.2.4.1"}) {
        office_.site.flows.push_back(
            {IpAddress::parse(office_host).value(), IpAddress::parse(cloud_host).value()});
      }
    }
    office_.load_prefixes(ike::parse_prefixes({"10.1.0.0/16"}),
                          ike::parse_prefixes({"10.2.0.0/16"}));
  }

  void run_with_faults() {
    const double loss_ratio = sampler_.sample_value({0.0, 0.1, 0.3});
    office_.site.ike_rule = [=, this](const auto&...) -> std::optional<Duration> {
      if (sampler_.sample_bool(loss_ratio)) return std::nullopt;
      return sampler_.sample_log_uniform(1ms, 300ms);
    };
    std::optional<FaultInjector> injector;
    if (sampler_.sample_bool()) injector.emplace(cluster_);
    run_operations(sampler_.sample_integer(4, 16));
    office_.site.ike_rule = [](const auto&...) { return 10ms; };
  }

  void run_operations(std::size_t operation_count) {
    for (; operation_count > 0; --operation_count) {
      (this->*sampler_.sample_element(operations_))();
      simulation_.run_for(sampler_.sample_log_uniform(1ms, 2s));
    }
  }

  // Waits until each flow that both ends allow is shown as covered, and each such flow works.
  void check_flows(Duration false_coverage_timeout) {
    simulation_.wait_until([this]() -> Expected<void> {
      const ike::Session& device = office_.site.device.session;
      if (device.is_connecting() || device.needs_handshake())
        return make_error(ErrorCode::unavailable, "the device is connecting");
      if (unanswered_change_count_ == 0) return check_membership(cluster_);
      return make_error(ErrorCode::unavailable, "a change of the prefixes is unanswered");
    });
    const TimePoint start_time = cluster_.loop.get_time();
    std::map<std::size_t, TimePoint> failure_times;  // By flow. Its probes have failed since.
    for (bool is_settled = false; !is_settled && !cluster_.trace.has_violation();) {
      const TimePoint probe_time = cluster_.loop.get_time();
      office_.site.send_packets();
      simulation_.run_for(500ms);
      const std::set<std::size_t> failed_flows = office_.site.list_failed_flows(probe_time);
      is_settled = true;
      for (std::size_t index = 0; index < office_.site.flows.size(); ++index) {
        const ScriptedSite::Flow& flow = office_.site.flows[index];
        const std::string name =
            fmt::format("{} and {}", flow.office_host.to_string(), flow.cloud_host.to_string());
        if (is_shown_as_covered(flow) && failed_flows.contains(index)) {
          is_settled = false;
          if (probe_time - failure_times.try_emplace(index, probe_time).first->second >
              false_coverage_timeout) {
            cluster_.trace.report_violation(
                "coverage", "{} are shown as covered, and exchange no packets", name);
          }
          continue;
        }
        failure_times.erase(index);
        if (is_shown_as_covered(flow) || !is_configured(flow) || !office_.accepts_flow(flow))
          continue;
        is_settled = false;
        if (probe_time - start_time > false_coverage_timeout + max_request_delay)
          cluster_.trace.report_violation("child convergence", "{} get no child SA", name);
      }
    }
  }

 private:
  using Operation = void (PrefixRun::*)();

  [[nodiscard]] const proto::TunnelRecord& get_tunnel() const {
    return *state_.tunnels.find_record(index_);
  }
  [[nodiscard]] const proto::NetworkRecord& get_network() const {
    return *state_.networks.find_record(get_tunnel().vni());
  }

  static bool has_address(const auto& prefixes, const IpAddress& address) {
    return std::ranges::any_of(prefixes, [&](const proto::IpPrefix& prefix) {
      return to_ip_prefix(prefix).contains(address);
    });
  }
  [[nodiscard]] bool is_configured(const ScriptedSite::Flow& flow) const {
    return has_address(get_tunnel().remote_prefixes(), flow.office_host) &&
           std::ranges::any_of(get_network().routes(), [&](const proto::VxlanRoute& route) {
             return to_ip_prefix(route.prefix()).contains(flow.cloud_host);
           });
  }
  [[nodiscard]] bool is_covered_at_all() const {
    return state_.sessions.find_record(index_)->child_sa_count() > 0;
  }
  [[nodiscard]] bool is_shown_as_covered(const ScriptedSite::Flow& flow) const {
    return is_configured(flow) && is_covered_at_all() &&
           std::ranges::none_of(state_.sessions.find_record(index_)->missing_selectors(),
                                [&](const proto::MissingSelectors& missing) {
                                  return has_address(missing.remote_prefixes(), flow.office_host) &&
                                         has_address(missing.network_prefixes(), flow.cloud_host);
                                });
  }

  // Of 10.second_byte.0.0/16.
  std::vector<IpPrefix> sample_prefixes(int second_byte) {
    const std::vector<std::vector<std::string_view>> choices{
        {"0.0/24"},           {"0.0/23"},           {"1.0/24"},           {"0.0/21"},
        {"0.0/24", "1.0/24"}, {"0.0/24", "4.0/24"}, {"0.0/23", "4.0/24"}, {"4.0/24"}};
    std::vector<IpPrefix> prefixes;
    for (const std::string_view suffix : sampler_.sample_element(choices))
      prefixes.push_back(IpPrefix::parse(fmt::format("10.{}.{}", second_byte, suffix)).value());
    return prefixes;
  }
  std::optional<SaId> sample_child() {
    const auto children = office_.site.device.get_outbound_children();
    if (children.empty()) return std::nullopt;
    return sampler_.sample_element(children).sa_id();
  }
  void apply_change(proto::AdminRequest request) {
    ++unanswered_change_count_;
    simulation_.fleet.apply_change(std::move(request), [this] { --unanswered_change_count_; });
  }

  void change_remote_prefixes() {
    const std::vector<IpPrefix> prefixes = sample_prefixes(1);
    cluster_.trace.print_event("workload: remote prefixes {}", format_prefix_list(prefixes));
    proto::AdminRequest request;
    proto::TunnelRecord& tunnel = *request.mutable_update_tunnel()->mutable_tunnel();
    tunnel = get_tunnel();
    tunnel.clear_remote_prefixes();
    for (const IpPrefix& prefix : prefixes) *tunnel.add_remote_prefixes() = to_proto(prefix);
    request.mutable_update_tunnel()->add_paths("remote_prefixes");
    apply_change(std::move(request));
  }

  void change_routes() {
    const std::vector<IpPrefix> prefixes = sample_prefixes(2);
    cluster_.trace.print_event("workload: routes {}", format_prefix_list(prefixes));
    proto::AdminRequest request;
    proto::NetworkRecord& network = *request.mutable_update_network()->mutable_network();
    network = get_network();
    network.clear_routes();
    for (const IpPrefix& prefix : prefixes) {
      proto::VxlanRoute& route = *network.add_routes();
      route = get_network().routes(0);
      *route.mutable_prefix() = to_proto(prefix);
    }
    request.mutable_update_network()->add_paths("routes");
    apply_change(std::move(request));
  }

  void reload_device() {
    const std::vector<IpPrefix> office_prefixes = sample_prefixes(1);
    const std::vector<IpPrefix> cloud_prefixes = sample_prefixes(2);
    cluster_.trace.print_event("workload: the device loads {} and {}",
                               format_prefix_list(office_prefixes),
                               format_prefix_list(cloud_prefixes));
    office_.load_prefixes(office_prefixes, cloud_prefixes);
  }

  void create_child() {
    cluster_.trace.print_event("workload: the device creates a child");
    office_.create_child();
  }

  void delete_child() {
    cluster_.trace.print_event("workload: the device deletes a child");
    if (const std::optional<SaId> id = sample_child()) office_.delete_child(*id);
  }

  void rekey_child() {
    cluster_.trace.print_event("workload: the device rekeys a child");
    if (const std::optional<SaId> id = sample_child())
      office_.site.run_step(&ike::Session::rekey_child, *id);
  }

  void add_ike_sa() {
    cluster_.trace.print_event("workload: the device adds an IKE SA");
    office_.add_ike_sa();
  }

  void restart_device() {
    cluster_.trace.print_event("workload: the device restarts");
    office_.restart_daemon(/*sends_initial_contact=*/sampler_.sample_bool());
  }

  void move_tunnel() {
    cluster_.trace.print_event("workload: move {}", name_.name);
    cluster_.submit_request(make_move_tunnel(name_, ""), [](const auto& /*outcome*/) {});
  }

  Simulation& simulation_;
  Cluster& cluster_;
  Sampler& sampler_;
  const ClusterState& state_;
  const QualifiedName name_;
  const TunnelIndex index_;
  LinuxOffice office_;
  std::vector<Operation> operations_;
  std::size_t unanswered_change_count_ = 0;
};

}  // namespace

RunResult run_prefix_changes(Simulation& simulation) {
  const TunnelId id = simulation.fleet.create_tunnel({});
  simulation.wait_for_convergence();
  simulation.fleet.apply_command(id, &peer::SimulatedTunnel::close_tunnel);
  simulation.run_for(200ms);
  if (simulation.cluster.trace.has_violation()) return simulation.finish_run();

  PrefixRun run(simulation, id);
  simulation.cluster.trace.count_event("prefix runs");
  simulation.run_for(500ms);
  run.run_with_faults();
  run.check_flows(max_recovery_time);
  for (std::size_t round = 0; round < 3; ++round) {
    run.run_operations(simulation.cluster.sampler.sample_integer(1, 4));
    run.check_flows(max_false_coverage_time);
  }
  simulation.fleet.delete_tunnel(id);
  return simulation.finish_run();
}

}  // namespace ipsecgw::simulator
