#include "bench/traffic_run.h"

#include <iostream>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "bench/address_plan.h"
#include "load/process_metrics.h"
#include "load/tunnel_lifecycle.h"

namespace ipsecgw::bench {
namespace {

using peer::SimulatedTunnel;
using peer::TunnelId;

constexpr Vni first_vni = 1;
constexpr Spi first_static_spi = 256;
constexpr std::size_t max_concurrent_handshake_count = 16;
constexpr Duration handshake_timeout = 30s;
// Before the traffic, for the work that setup left to end, and after it, for late packets.
constexpr Duration settling_time = 500ms;

void print_line(const nlohmann::json& value) { std::cout << value << '\n' << std::flush; }

Expected<void> wait_for_harness(const nlohmann::json& request) {
  print_line(request);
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
        ids_(plan_.tunnels.size()) {
    std::iota(ids_.begin(), ids_.end(), 0);
    wiring_.uses_udp_encapsulation = options.gateway_kind != GatewayKind::static_keys;
    wiring_.uses_vxlan = options.gateway_kind == GatewayKind::ipsecgw;
  }

  Expected<load::RunRecord> run_phases() {
    ASSIGN_OR_RETURN(
        generator_,
        load::Generator::start(scenario_, plan_, options_.gateway, options_.seed,
                               /*cores=*/{}, [this] { return create_frame_transport(wiring_); }));
    RETURN_IF_ERROR(assign_addresses(plan_, *generator_, !wiring_.uses_vxlan));
    if (options_.gateway_kind == GatewayKind::ipsecgw) return run_on_cluster();

    for (std::size_t index = 0; index < plan_.networks.size(); ++index) {
      const peer::TenantNetwork& network = plan_.networks[index].network;
      wiring_.networks.emplace(network.prefix.address, network);
      generator_->add_network(index, network.gateway_mac);
    }
    RETURN_IF_ERROR(options_.gateway_kind == GatewayKind::ike ? negotiate_keys() : install_keys());
    return measure_traffic();
  }

 private:
  Expected<load::RunRecord> run_on_cluster() {
    ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options_.state_directory));
    ASSIGN_OR_RETURN(const ApiClientConfig api_config, cluster.get_api_config());
    load::GatewayApi api(api_config, plan_, "bench-");
    load::Synchronized<load::RunRecord> setup_record;
    const load::RunContext context{
        scenario_, plan_, ids_, load::TestedCluster(cluster), api, *generator_, setup_record};
    load::TunnelLifecycle lifecycle(context);
    RETURN_IF_ERROR(lifecycle.create_tenants_and_networks());
    ASSIGN_OR_RETURN(const load::TunnelIds admitted_ids, lifecycle.open_tunnels(ids_));
    if (admitted_ids != ids_) {
      return make_error(ErrorCode::resource_exhausted, "the cluster admitted {} of {} tunnels",
                        admitted_ids.size(), ids_.size());
    }
    RETURN_IF_ERROR(lifecycle.move_to_initial_nodes(ids_));
    ASSIGN_OR_RETURN(load::RunRecord record, measure_traffic());
    ASSIGN_OR_RETURN(record.gateway_drops, cluster.list_processes().map(load::fetch_drop_counts));
    return record;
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
    return wait_for_harness(tunnels);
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

  Expected<load::RunRecord> measure_traffic() {
    RETURN_IF_ERROR(wait_for_harness("connected"));
    std::this_thread::sleep_for(settling_time);
    const TimePoint start_time = Clock::now();
    const checker::TimeRange window{start_time + scenario_.measurement.begin,
                                    start_time + scenario_.measurement.end};
    generator_->set_measurement_window(window);
    print_line({{"begin_ns", window.begin.time_since_epoch() / 1ns},
                {"end_ns", window.end.time_since_epoch() / 1ns}});
    set_load_factor(1);
    if (options_.gateway_kind == GatewayKind::ipsecgw) rekey_until(window.end);
    std::this_thread::sleep_until(start_time + scenario_.duration);
    set_load_factor(0);
    std::this_thread::sleep_for(settling_time);
    generator_->apply_command(
        ids_, [](SimulatedTunnel& tunnel, TimePoint) { tunnel.get_checker().finalize_history(); });
    return load::RunRecord{.seed = options_.seed,
                           .start_time = start_time,
                           .tenant_count = plan_.tenant_count,
                           .tunnel_count = ids_.size(),
                           .measurement_duration = window.end - window.begin,
                           .generator = generator_->collect_results()};
  }

  // All SAs are new, so this stands in for the rekeys of a population whose ages are uniform.
  void rekey_until(TimePoint end_time) {
    TimePoint time = Clock::now();
    for (const TunnelId& id : ids_) {
      time += plan_.tunnels[id].config.profile.lifetimes.child / std::ssize(ids_);
      if (time >= end_time) return;
      std::this_thread::sleep_until(time);
      generator_->apply_command({&id, 1}, &SimulatedTunnel::rekey_child_sa);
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
  std::unique_ptr<load::Generator> generator_;
};

}  // namespace

Expected<load::RunRecord> run_traffic(const scenario::Scenario& scenario,
                                      const TrafficOptions& options) {
  if (!scenario.events.empty()) {
    return make_field_error(ErrorCode::invalid_argument, "events", "need ipsecgw-load");
  }
  return TrafficRun(scenario, options).run_phases();
}

}  // namespace ipsecgw::bench
