#include "scenario/scenario.h"

#include <nlohmann/json.hpp>

#include "checker/test_packet.h"
#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/encoding/algorithm_names.h"
#include "control_plane/store/bgp_settings.h"
#include "scenario/event_reader.h"
#include "scenario/field_parsers.h"
#include "shared/capacity/default_packet_rate.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw::scenario {
namespace {

constexpr std::uint64_t max_group_packets_per_second = 1'000'000'000;

struct NamedProfile {
  std::string name;
  peer::PeerProfile profile;
};

// Leaves value unchanged if the field is absent.
template <typename T, typename Parser>
void read_override(FieldReader& reader, std::string_view name, const Parser& parser, T& value) {
  if (auto parsed = reader.read_optional(name, parser)) value = std::move(*parsed);
}

NamedProfile read_profile(FieldReader& reader) {
  using ike::make_algorithm_parser;
  const ike::IkePolicy ike_choices;
  const ike::EspPolicy esp_choices = ike::make_widest_esp_policy();
  const DurationParser parse_lifetime{peer::min_sa_lifetime, peer::max_sa_lifetime};
  peer::PeerProfile profile;
  read_override(reader, "cipher", make_algorithm_parser(esp_choices.ciphers), profile.esp_cipher);
  read_override(reader, "hash", make_algorithm_parser(esp_choices.integrity_algorithms),
                profile.esp_hash);
  read_override(reader, "ike_cipher", make_algorithm_parser(ike_choices.ciphers),
                profile.ike_cipher);
  read_override(reader, "dh_group", make_algorithm_parser(ike_choices.groups), profile.dh_group);
  read_override(reader, "kem", make_algorithm_parser(ike::list_supported_kems()), profile.kem);
  read_override(reader, "pfs", parse_boolean, profile.uses_pfs);
  read_override(reader, "esn", parse_boolean, profile.uses_esn);
  read_override(reader, "replay_window", IntegerParser<unsigned>{1, 4096}, profile.replay_window);
  read_override(reader, "nat", parse_boolean, profile.is_behind_nat);
  read_override(reader, "rekey_by", EnumParser<peer::RekeyInitiator>{{"peer", "gateway", "both"}},
                profile.rekey_initiator);
  read_override(reader, "child_lifetime", parse_lifetime, profile.lifetimes.child);
  read_override(reader, "ike_lifetime", parse_lifetime, profile.lifetimes.ike);
  profile.rekey_margin =
      reader.read_optional("rekey_margin", DurationParser{1ms, peer::max_sa_lifetime});
  read_override(reader, "retransmission", EnumParser<peer::Retransmission>{{"fast", "strongswan"}},
                profile.retransmission);
  profile.liveness_interval = reader.read_optional("liveness_interval", DurationParser{10ms});
  return {reader.read_required("name", parse_string), profile};
}

peer::WanConditions read_wan(FieldReader& reader) {
  const DurationParser parse_delay{0s, 1s};
  peer::WanConditions wan;
  read_override(reader, "delay", parse_delay, wan.delay);
  read_override(reader, "jitter", parse_delay, wan.jitter);
  read_override(reader, "loss", parse_ratio, wan.loss_ratio);
  read_override(reader, "loss_duration", parse_delay, wan.loss_duration);
  read_override(reader, "reordering", parse_ratio, wan.reordering_ratio);
  read_override(reader, "reordering_delay", parse_delay, wan.reordering_delay);
  read_override(reader, "duplication", parse_ratio, wan.duplication_ratio);
  read_override(reader, "duplication_delay", DurationParser{0s, 1min}, wan.duplication_delay);
  return wan;
}

peer::SizeClass read_size_class(FieldReader& reader) {
  IntegerParser<unsigned> parse_size{checker::min_test_packet_size, checker::max_test_packet_size};
  const unsigned min_size = reader.read_required("min", parse_size);
  parse_size.min = min_size;
  return {min_size, reader.read_required("max", parse_size),
          reader.read_optional("weight", IntegerParser<unsigned>{1, 10'000}).value_or(1)};
}

peer::BurstPattern read_burst(FieldReader& reader) {
  const Duration period = reader.read_required("period", DurationParser{1ms, 1h});
  return {reader.read_required("duration", DurationParser{1ms, period}), period};
}

enum class StandardShape { uniform, mixed, bulk };

GroupTraffic make_standard_traffic(StandardShape shape) {
  if (shape == StandardShape::bulk) {
    return {.shape = {.sizes = {{1400, 1400}},
                      .arrivals = peer::Arrivals::periodic,
                      .max_run_length = 44}};
  }
  const peer::TrafficShape mixed_sizes{.sizes = {{40, 100, 7}, {101, 1399, 4}, {1400, 1400, 1}}};
  if (shape == StandardShape::uniform) return {.shape = mixed_sizes};
  return {.zipf_exponent = 1, .idle_share = 0.5, .one_way_share = 0.1, .shape = mixed_sizes};
}

void read_shape_overrides(FieldReader& reader, peer::TrafficShape& shape) {
  if (reader.has_field("sizes")) shape.sizes = reader.read_list("sizes", read_size_class);
  read_override(reader, "arrivals", EnumParser<peer::Arrivals>{{"poisson", "periodic"}},
                shape.arrivals);
  read_override(reader, "max_run_length", IntegerParser<unsigned>{1, 1000}, shape.max_run_length);
  shape.burst = reader.read_optional("burst", read_burst);
}

double read_packet_rate(FieldReader& reader, const peer::TrafficShape& shape) {
  const auto packet_rate = reader.read_optional("packet_rate", parse_packet_rate);
  const auto bit_rate = reader.read_optional("rate", parse_bit_rate);
  if (packet_rate.has_value() == bit_rate.has_value()) {
    reader.reject_field("rate", "exactly one of rate and packet_rate is required");
  }
  if (!reader.get_status()) return 0;
  const double rate = packet_rate ? static_cast<double>(*packet_rate)
                                  : static_cast<double>(*bit_rate) / (8 * shape.get_mean_size());
  if (rate > max_group_packets_per_second) {
    reader.reject_field(packet_rate ? "packet_rate" : "rate",
                        "exceeds " + format_packet_rate(max_group_packets_per_second));
  }
  return rate;
}

GroupTraffic read_traffic(FieldReader& reader) {
  GroupTraffic traffic = make_standard_traffic(
      reader.read_optional("shape", EnumParser<StandardShape>{{"uniform", "mixed", "bulk"}})
          .value_or(StandardShape::uniform));
  read_override(reader, "zipf_exponent", NumberParser{10}, traffic.zipf_exponent);
  read_override(reader, "idle_share", parse_ratio, traffic.idle_share);
  read_override(reader, "one_way_share", parse_ratio, traffic.one_way_share);
  read_override(reader, "inbound_share", parse_ratio, traffic.inbound_share);
  read_shape_overrides(reader, traffic.shape);
  traffic.node_capacity_factor = reader.read_optional("node_capacities", NumberParser{1000});
  if (!traffic.node_capacity_factor) {
    traffic.packets_per_second = read_packet_rate(reader, traffic.shape);
  } else if (reader.has_field("rate") || reader.has_field("packet_rate")) {
    reader.reject_field("node_capacities", "cannot be combined with rate or packet_rate");
  }
  if (traffic.idle_share == 1 && traffic.packets_per_second > 0) {
    reader.reject_field("idle_share", "must be below 100% unless the rate is zero");
  }
  if (traffic.idle_share + traffic.one_way_share > 1) {
    reader.reject_field("one_way_share", fmt::format("{} plus idle_share {} exceeds 1",
                                                     traffic.one_way_share, traffic.idle_share));
  }
  return traffic;
}

checker::Commitment read_commitment(FieldReader& reader) {
  const std::uint64_t bit_rate = reader.read_required("committed_rate", parse_bit_rate);
  const auto packet_rate = reader.read_optional("committed_packet_rate", parse_packet_rate);
  if (bit_rate == 0) reader.reject_field("committed_rate", "must be positive");
  if (packet_rate == 0) reader.reject_field("committed_packet_rate", "must be positive");
  return {bit_rate, packet_rate.value_or(get_default_packet_rate(bit_rate))};
}

TunnelGroup read_group(FieldReader& reader, const std::vector<NamedProfile>& profiles,
                       const std::optional<peer::WanConditions>& default_wan) {
  using CountParser = IntegerParser<std::uint32_t>;
  TunnelGroup group{.name = reader.read_required("name", parse_string),
                    .tunnel_count = reader.read_required("count", CountParser{1, max_tunnel_count}),
                    .commitment = read_commitment(reader),
                    .wan = default_wan};
  group.tenant_count = reader.read_optional("tenants", CountParser{1, group.tunnel_count})
                           .value_or((group.tunnel_count + 1) / 2);
  read_override(reader, "device", EnumParser<peer::DeviceKind>{{"router", "laptop", "bgp_router"}},
                group.kind);
  if (group.kind == peer::DeviceKind::laptop) group.tunnels_per_network = max_tunnel_count;
  read_override(reader, "tunnels_per_network", CountParser{1, max_tunnel_count},
                group.tunnels_per_network);
  if (group.kind == peer::DeviceKind::bgp_router) {
    group.bgp_prefix_count = reader.read_required("prefixes", CountParser{1, max_bgp_prefix_quota});
  }
  group.tenant_commitment = reader.read_optional("tenant", read_commitment);
  read_override(reader, "open", parse_boolean, group.is_initially_open);
  group.initial_node = reader.read_optional("node", parse_string);
  if (group.initial_node && !group.is_initially_open) {
    reader.reject_field("node", "cannot be combined with open: false");
  }
  if (const auto index = reader.read_optional("peer", make_reference_parser(profiles, "peer"))) {
    group.profile = profiles[*index].profile;
  }
  read_override(reader, "peers_per_address", CountParser{1, 32}, group.peers_per_address);
  read_override(reader, "wan", read_wan, group.wan);
  read_override(reader, "traffic", read_traffic, group.traffic);
  return group;
}

std::vector<TunnelGroup> read_groups(FieldReader& reader) {
  const std::vector<NamedProfile> profiles = reader.read_optional_list("peers", read_profile);
  const std::optional<peer::WanConditions> wan = reader.read_optional("wan", read_wan);
  std::uint64_t tunnel_count = 0;
  return reader.read_list("groups", [&](FieldReader& group_reader) {
    TunnelGroup group = read_group(group_reader, profiles, wan);
    tunnel_count += group.tunnel_count;
    if (tunnel_count > max_tunnel_count) {
      group_reader.reject_field("count", fmt::format("the total of {} tunnels exceeds {}",
                                                     tunnel_count, max_tunnel_count));
    }
    return group;
  });
}

LocalClusterOptions read_cluster(FieldReader& reader) {
  LocalClusterOptions options;
  read_process_options(reader, options);
  if (!reader.has_field("workers"))
    options.settings.read_field(reader, "workers", "workers_per_node");
  return options;
}

MeasurementWindow read_measurement(FieldReader& reader, Duration duration) {
  const Duration end =
      reader.read_optional("until", DurationParser{1ms, duration}).value_or(duration);
  return {reader.read_optional("from", DurationParser{0s, end - 1ms}).value_or(0s), end};
}

// The simulated VTEPs reassemble nothing, so the underlay must carry the largest packet whole.
void set_default_underlay_mtu(Scenario& scenario) {
  std::size_t mtu = 0;
  for (const auto& group : scenario.groups) {
    mtu =
        std::max(mtu, group.traffic.shape.get_max_size() + get_vxlan_overhead(AddressFamily::ipv4));
  }
  SettingValues& settings = scenario.cluster.settings;
  if (mtu <= ethernet_mtu || settings.get_texts().contains("underlay_mtu")) return;
  FieldReader reader(nlohmann::json{{"underlay_mtu", mtu}});
  settings.read_field(reader, "underlay_mtu", "underlay_mtu");
}

}  // namespace

Expected<Scenario> read_scenario(FieldReader& reader,
                                 std::span<const std::string_view> figure_names) {
  const Duration duration = reader.read_required("duration", DurationParser{100ms});
  Scenario scenario{.duration = duration, .measurement = {0s, duration}};
  read_override(reader, "description", parse_string, scenario.description);
  read_override(
      reader, "measurement",
      [duration](FieldReader& window_reader) { return read_measurement(window_reader, duration); },
      scenario.measurement);
  read_override(reader, "cluster", read_cluster, scenario.cluster);
  scenario.generator_thread_count =
      reader.read_optional("generator_threads", IntegerParser<std::uint32_t>{1, 64});
  read_override(reader, "expect_overload", parse_boolean, scenario.is_overload_expected);
  read_override(reader, "compare_usage", parse_boolean, scenario.compares_usage);
  scenario.groups = read_groups(reader);
  scenario.events = read_events(reader, scenario, figure_names);
  scenario.minimums = read_figure_bounds(reader, "minimums", figure_names);
  scenario.maximums = read_figure_bounds(reader, "maximums", figure_names);
  RETURN_IF_ERROR(reader.finish_reading());
  set_default_underlay_mtu(scenario);
  return scenario;
}

}  // namespace ipsecgw::scenario
