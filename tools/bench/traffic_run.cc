#include "bench/traffic_run.h"

#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "bench/address_plan.h"
#include "bench/bypass/network_transport.h"
#include "bench/bypass/trace_player.h"
#include "load/process_metrics.h"
#include "load/report.h"
#include "load/tunnel_lifecycle.h"

namespace ipsecgw::bench {
namespace {

using peer::SimulatedTunnel;
using peer::TunnelId;

constexpr Vni first_vni = 1;
constexpr Spi first_static_spi = 256;
constexpr std::size_t max_concurrent_handshake_count = 16;
constexpr Duration handshake_timeout = 30s;
constexpr Duration warm_up_time = 300ms;
// A trial ends when no packet has arrived for this long.
constexpr Duration drain_timeout = 100ms;

void print_line(const nlohmann::json& value) { std::cout << value << '\n' << std::flush; }

// Prints message, and returns when the harness has answered.
Expected<void> wait_for_gateway(const nlohmann::json& message) {
  print_line(message);
  if (std::string line; std::getline(std::cin, line)) return {};
  return make_error(ErrorCode::unavailable, "standard input ended before the gateway was ready");
}

proto::ChildSaParameters make_static_child(TunnelId id) {
  proto::ChildSaParameters child;
  child.set_cipher(proto::ESP_CIPHER_AES_256_GCM);
  child.set_inbound_spi(first_static_spi + id);
  child.set_outbound_spi(first_static_spi + id);
  child.set_is_outbound_enabled(true);
  for (std::string* const key : {child.mutable_inbound_key(), child.mutable_outbound_key()}) {
    Bytes bytes(esp::get_keying_material_size(child.cipher()));
    SecureRandom().fill_bytes(bytes);
    key->assign(bytes.begin(), bytes.end());
  }
  return child;
}

class TrafficRun {
 public:
  TrafficRun(const scenario::Scenario& scenario, const TrafficOptions& options)
      : scenario_(scenario),
        options_(options),
        wiring_(options.wiring),
        plan_(scenario::make_plan(scenario, options.seed, first_vni)),
        ids_(plan_.tunnels.size()),
        tunnel_interfaces_(options.node_interfaces.empty() ? 0 : ids_.size()) {
    wiring_.tunnel_interfaces = tunnel_interfaces_;
    std::iota(ids_.begin(), ids_.end(), 0);
    wiring_.uses_udp_encapsulation = options.gateway_kind != GatewayKind::static_keys;
    wiring_.uses_vxlan = options.gateway_kind == GatewayKind::ipsecgw;
  }

  Expected<void> run_phases() {
    if (options_.bypass) {
      ASSIGN_OR_RETURN(network_, EmulatedNetwork::start(options_.bypass->network));
      RETURN_IF_ERROR(wait_for_gateway("listening"));
    }
    ASSIGN_OR_RETURN(generator_,
                     load::Generator::start(scenario_, plan_, options_.gateway, options_.seed,
                                            /*cores=*/{}, [this] { return create_transport(); }));
    // On memif links, all gateways get the same inner packets.
    RETURN_IF_ERROR(assign_addresses(plan_, *generator_, network_ || !wiring_.uses_vxlan));
    if (options_.gateway_kind == GatewayKind::ipsecgw) return run_on_cluster();

    for (std::size_t index = 0; index < plan_.networks.size(); ++index) {
      const peer::TenantNetwork& network = plan_.networks[index].network;
      wiring_.networks.emplace(network.prefix.address, network);
      generator_->add_network(index, network.gateway_mac);
    }
    RETURN_IF_ERROR(options_.gateway_kind == GatewayKind::ike ? negotiate_keys() : install_keys());
    if (network_) return serve_trace_trials(/*api=*/nullptr);
    return serve_trials([] { return Expected<load::DropCounts>(); });
  }

 private:
  Expected<std::unique_ptr<load::HostTransport>> create_transport() {
    if (!network_) return create_frame_transport(wiring_);
    return create_network_transport(*network_, {wiring_.gateway_mac, wiring_.router_mac});
  }

  Expected<void> run_on_cluster() {
    if (network_) {
      load::GatewayApi api(options_.bypass->api, plan_, "bench-");
      ASSIGN_OR_RETURN(std::vector<LocalProcess> nodes, api.list_active_nodes());
      RETURN_IF_ERROR(open_tunnels(api, load::TestedCluster(std::move(nodes))));
      return serve_trace_trials(&api);
    }
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options_.state_directory));
    ASSIGN_OR_RETURN(const ApiClientConfig api_config, cluster.get_api_config());
    load::GatewayApi api(api_config, plan_, "bench-");
    RETURN_IF_ERROR(open_tunnels(api, load::TestedCluster(cluster)));
    return serve_trials([&]() -> Expected<load::DropCounts> {
      RETURN_IF_ERROR(route_tunnels_to_nodes(api));
      return cluster.list_processes().map(load::fetch_drop_counts);
    });
  }

  Expected<void> open_tunnels(load::GatewayApi& api, const load::TestedCluster& cluster) {
    api.allow_default_ciphers();  // The tag `baseline` has no fields for them.
    load::Synchronized<load::RunRecord> setup_record;
    const load::RunContext context{scenario_, plan_, ids_, cluster, api, *generator_, setup_record};
    load::TunnelLifecycle lifecycle(context);
    RETURN_IF_ERROR(lifecycle.create_tenants_and_networks());
    ASSIGN_OR_RETURN(const load::TunnelIds admitted_ids, lifecycle.open_tunnels(ids_));
    if (admitted_ids != ids_) {
      return make_error(ErrorCode::resource_exhausted, "the cluster admitted {} of {} tunnels",
                        admitted_ids.size(), ids_.size());
    }
    return lifecycle.move_to_initial_nodes(ids_);
  }

  Expected<void> route_tunnels_to_nodes(load::GatewayApi& api) {
    if (tunnel_interfaces_.empty()) return {};
    ASSIGN_OR_RETURN(const std::vector<std::string> nodes, api.list_tunnel_nodes());
    for (const TunnelId id : ids_) {
      const auto found = options_.node_interfaces.find(nodes[id]);
      tunnel_interfaces_[id] = found == options_.node_interfaces.end() ? 0 : found->second;
    }
    return {};
  }

  // get_secrets returns the further fields of a tunnel.
  Expected<void> configure_gateway(const std::function<nlohmann::json(TunnelId)>& get_secrets) {
    nlohmann::json tunnels;
    for (const TunnelId id : ids_) {
      const peer::TunnelConfig& config = plan_.tunnels[id].config;
      tunnels.push_back({{"peer_address", config.peer_address.to_string()},
                         {"peer_prefix", config.peer_prefix.to_string()},
                         {"network_prefix", config.network.prefix.to_string()}});
      tunnels.back().update(get_secrets(id));
    }
    return wait_for_gateway(tunnels);
  }

  Expected<void> install_keys() {
    std::vector<proto::ChildSaParameters> children(ids_.size());
    std::ranges::transform(ids_, children.begin(), make_static_child);
    RETURN_IF_ERROR(configure_gateway([&](TunnelId id) {
      return nlohmann::json{{"spi", children[id].inbound_spi()},
                            {"inbound_key", as_byte_span(children[id].outbound_key())},
                            {"outbound_key", as_byte_span(children[id].inbound_key())}};
    }));
    generator_->apply_command(ids_, [&](SimulatedTunnel& tunnel, TimePoint) {
      tunnel.install_static_child(children[tunnel.get_id()]);
    });
    return {};
  }

  Expected<void> negotiate_keys() {
    SecureRandom random;
    const peer::Credentials credentials{"gateway.bench.example",
                                        Id128<struct PskTag>::generate(random).to_string()};
    RETURN_IF_ERROR(configure_gateway([&](TunnelId) {
      return nlohmann::json{{"gateway_id", credentials.gateway_id}, {"psk", credentials.psk}};
    }));
    for (std::span<const TunnelId> rest = ids_; !rest.empty();) {
      const auto batch = rest.first(std::min(rest.size(), max_concurrent_handshake_count));
      rest = rest.subspan(batch.size());
      generator_->apply_command(batch, [&](SimulatedTunnel& tunnel, TimePoint time) {
        tunnel.open_tunnel(time, credentials);
      });
      const auto are_connected = [&] {
        return generator_->filter_tunnels(batch, &SimulatedTunnel::is_connecting).empty();
      };
      if (!load::wait_until({}, Clock::now() + handshake_timeout, are_connected).value()) {
        return make_error(ErrorCode::unavailable, "the handshakes of tunnels {} to {} timed out",
                          batch.front(), batch.back());
      }
    }
    return {};
  }

  // poll_gateway runs before and after each trial, and returns the gateway's total drops.
  Expected<void> serve_trials(const std::function<Expected<load::DropCounts>()>& poll_gateway) {
    ASSIGN_OR_RETURN(load::DropCounts earlier_drops, poll_gateway());
    print_line("connected");
    for (std::string line; std::getline(std::cin, line);) {
      const auto request = nlohmann::json::parse(line);
      load::RunRecord record{.seed = options_.seed,
                             .start_time = Clock::now(),
                             .tenant_count = plan_.tenant_count,
                             .tunnel_count = ids_.size(),
                             .measurement_duration = request.at("milliseconds").get<int>() * 1ms};
      const std::uint64_t arrived_count =
          run_trial(request.at("load_factor").get<double>(), record.measurement_duration);
      record.generator = generator_->collect_results();
      generator_->reset_results();
      ASSIGN_OR_RETURN(const load::DropCounts drops, poll_gateway());
      for (const auto& [name, count] : drops) {
        const std::uint64_t earlier_count = std::exchange(earlier_drops[name], count);
        if (count > earlier_count) record.gateway_drops[name] = count - earlier_count;
      }
      const load::Report report(scenario_, std::move(record));
      print_line({{"arrived_packet_count", arrived_count},
                  {"report", nlohmann::json::parse(report.format_json())}});
    }
    return {};
  }

  // api is null unless the gateway is ipsecgw.
  Expected<void> serve_trace_trials(load::GatewayApi* api) {
    const auto have_probes_arrived = [&] {
      return generator_->filter_tunnels(ids_, &SimulatedTunnel::is_probing).empty();
    };
    if (!load::wait_until({}, Clock::now() + handshake_timeout, have_probes_arrived).value()) {
      return make_error(ErrorCode::unavailable, "the probes of some tunnels did not arrive");
    }
    TracePlayer player(
        *network_, *generator_, ids_,
        {options_.gateway, {wiring_.gateway_mac, wiring_.router_mac}, wiring_.uses_vxlan},
        options_.bypass->packet_count);
    print_line("connected");
    std::uint64_t seed = options_.seed;
    for (std::string line; std::getline(std::cin, line);) {
      const auto request = nlohmann::json::parse(line);
      Duration rekey_time = api != nullptr ? get_rekey_interval() / 2 : Duration::max();
      const auto rekey_when_due = [&](Duration elapsed_time) {
        if (elapsed_time < rekey_time) return;
        rekey_time += get_rekey_interval();
        rekey_idle_tunnel();
      };
      ASSIGN_OR_RETURN(nlohmann::json result,
                       player.run_trial({.seed = seed++,
                                         .pids = request.at("pids"),
                                         .tampers_with_capture = request.at("tampers_with_capture"),
                                         .report_phase = print_line,
                                         .handle_tick = rekey_when_due}));
      if (api != nullptr) {
        ASSIGN_OR_RETURN(const std::vector<std::string> nodes, api->list_tunnel_nodes());
        result["tunnel_nodes"] = std::set(nodes.begin(), nodes.end());
      }
      print_line(result);
    }
    return {};
  }

  // A prepared trace cannot follow the rekey of a tunnel that has traffic.
  void rekey_idle_tunnel() {
    for (std::size_t attempt = 0; attempt < ids_.size(); ++attempt) {
      const TunnelId id = ids_[rekey_count_++ % ids_.size()];
      if (plan_.tunnels[id].get_packet_rate() > 0) continue;
      generator_->apply_command({&id, 1}, &SimulatedTunnel::rekey_child_sa);
      return;
    }
  }

  // Returns the number of packets that arrived in the measurement window.
  std::uint64_t run_trial(double load_factor, Duration duration) {
    const TimePoint start_time = Clock::now();
    const checker::TimeRange window{start_time + warm_up_time,
                                    start_time + warm_up_time + duration};
    generator_->set_measurement_window(window);
    print_line({{"begin_ns", window.begin.time_since_epoch() / 1ns},
                {"end_ns", window.end.time_since_epoch() / 1ns}});
    set_load_factor(load_factor);
    std::this_thread::sleep_until(window.begin);
    const std::uint64_t begin_count = count_delivered_packets();
    if (options_.gateway_kind == GatewayKind::ipsecgw) rekey_tunnels(window);
    std::this_thread::sleep_until(window.end);
    const std::uint64_t end_count = count_delivered_packets();
    set_load_factor(0);
    for (std::uint64_t count = count_delivered_packets(), last_count = 0; count != last_count;) {
      std::this_thread::sleep_for(drain_timeout);
      last_count = std::exchange(count, count_delivered_packets());
    }
    generator_->apply_command(
        ids_, [](SimulatedTunnel& tunnel, TimePoint) { tunnel.get_checker().finalize_history(); });
    return end_count - begin_count;
  }

  std::uint64_t count_delivered_packets() {
    return generator_->collect_results().findings.delivered.packet_count;
  }

  // All SAs are new, so the trials rekey as often as a population whose ages are uniform.
  [[nodiscard]] Duration get_rekey_interval() const {
    return plan_.tunnels.front().config.profile.lifetimes.child / std::ssize(ids_);
  }

  void rekey_tunnels(const checker::TimeRange& window) {
    const Duration interval = get_rekey_interval();
    for (TimePoint time = window.begin + interval / 2; time < window.end; time += interval) {
      std::this_thread::sleep_until(time);
      generator_->apply_command({&ids_[rekey_count_++ % ids_.size()], 1},
                                &SimulatedTunnel::rekey_child_sa);
    }
  }

  void set_load_factor(double factor) {
    generator_->apply_command(ids_, [factor](SimulatedTunnel& tunnel, TimePoint time) {
      tunnel.set_load_factor(time, factor);
    });
  }

  const scenario::Scenario& scenario_;
  const TrafficOptions& options_;
  Wiring wiring_;
  scenario::Plan plan_;
  load::TunnelIds ids_;
  std::vector<std::atomic<int>> tunnel_interfaces_;
  std::size_t rekey_count_ = 0;
  std::unique_ptr<EmulatedNetwork> network_;  // Null unless the links are memif.
  std::unique_ptr<load::Generator> generator_;
};

}  // namespace

Expected<void> run_traffic(const scenario::Scenario& scenario, const TrafficOptions& options) {
  if (!scenario.events.empty()) {
    return make_field_error(ErrorCode::invalid_argument, "events", "need ipsecgw-load");
  }
  return TrafficRun(scenario, options).run_phases();
}

}  // namespace ipsecgw::bench
