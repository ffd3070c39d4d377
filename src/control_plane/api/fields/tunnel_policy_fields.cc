#include "control_plane/api/fields/tunnel_policy_fields.h"

#include "control_plane/api/fields/outbound_rate_fields.h"
#include "control_plane/api/fields/peak_rate_field.h"
#include "control_plane/api/fields/post_quantum_fields.h"
#include "control_plane/ike/algorithm_policy.h"
#include "control_plane/ike/encoding/algorithm_names.h"
#include "control_plane/placement/node_pool.h"
#include "shared/packet/mtu_limits.h"

namespace ipsecgw {
namespace {

using Tunnel = proto::TunnelRecord;

constexpr SecondsParser parse_lifetime{2s, 30 * 24h};
constexpr ListSizeRange algorithm_count_range{1, 64};

Expected<std::uint64_t> parse_mtu(std::string_view text) {
  constexpr std::uint64_t jumbo_frame_mtu = 9000;
  return IntegerParser<std::uint64_t>{min_ipv4_mtu, jumbo_frame_mtu}(text);
}

void set_packet_rate(Tunnel& tunnel, std::uint64_t rate) {
  tunnel.mutable_committed_rate()->set_packets_per_second(rate);
}

void add_rate_fields(FieldTable<Tunnel>& fields) {
  fields.add_setting(
      {"committed_rate", FieldType::bit_rate, "Guaranteed bit rate in each direction",
       FieldFlag::required},
      "committed_rate.bits_per_second", parse_committed_rate,
      [](Tunnel& tunnel, std::uint64_t rate) {
        tunnel.mutable_committed_rate()->set_bits_per_second(rate);
      },
      [](const Tunnel& tunnel) { return tunnel.committed_rate().bits_per_second(); });
  fields.add_setting(
      {"committed_packet_rate", FieldType::packet_rate,
       "Guaranteed packet rate. Follows the bit rate if omitted: 25,000 for 100 Mbit/s, and "
       "105,358 for 1 Gbit/s"},
      "committed_rate.packets_per_second", parse_committed_packet_rate, set_packet_rate,
      [](const Tunnel& tunnel) { return tunnel.committed_rate().packets_per_second(); });
  fields.set_derived_default(set_packet_rate, [](const Tunnel& tunnel) {
    return get_default_packet_rate(tunnel.committed_rate().bits_per_second());
  });
  add_outbound_rate_fields(fields, FieldFlag::none);
  add_peak_rate_field(fields);
}

// Whether the commitment of tunnel exceeds even an empty worker, or leaves none as its fallback.
bool exceeds_workers(const Tunnel& tunnel, const ClusterState& state) {
  const Rate rate = get_reserved_rate(tunnel);
  std::size_t node_count = 0;
  std::size_t fitting_count = 0;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    if (!state.is_owner_active(owner)) continue;
    ++node_count;
    if (rate.fits_within(CapacityModel::from_node(entry.record.node()), 1) && ++fitting_count == 2)
      return false;
  }
  return fitting_count < node_count;
}

// A commitment that admission would always refuse with AES-CBC omits it, if it then fits.
void set_initial_esp_ciphers(const std::vector<ike::Cipher>& ciphers, Tunnel& tunnel,
                             FieldInput& input) {
  if (ciphers.empty()) return;
  Tunnel gcm_tunnel = tunnel;
  for (const ike::Cipher cipher : ciphers) {
    const auto code = static_cast<ike::TransformCode>(cipher);
    tunnel.mutable_esp_algorithms()->add_ciphers(code);
    if (cipher != ike::Cipher::aes_256_cbc) gcm_tunnel.mutable_esp_algorithms()->add_ciphers(code);
  }
  const ClusterState& state = input.context.state;
  if (!input.body.has_field("esp_hashes") && exceeds_workers(tunnel, state) &&
      !exceeds_workers(gcm_tunnel, state)) {
    tunnel = std::move(gcm_tunnel);
  }
}

// Adds PROTOCOL_ciphers, PROTOCOL_hashes and PROTOCOL_groups. widest has every supported algorithm.
// A new record without esp_ciphers stores initial_ciphers.
template <typename Policy>
void add_algorithm_fields(FieldTable<Tunnel>& fields, const std::string& protocol,
                          const std::array<const char*, 3>& descriptions, const Policy& widest,
                          Policy (*make_policy)(const Tunnel&),
                          proto::AlgorithmPolicy* (Tunnel::*get_stored_policy)(),
                          const std::vector<ike::Cipher>& initial_ciphers = {}) {
  const auto add_field = [&](const std::string& suffix, const char* description, auto member,
                             auto get_stored_codes) {
    fields.add_list_setting(
        {protocol + "_" + suffix, FieldType::text, description, FieldFlag::none, "NAMES"},
        protocol + "_algorithms." + suffix, algorithm_count_range,
        ike::make_algorithm_parser(widest.*member),
        [=](Tunnel& tunnel, const auto& algorithms) {
          auto& codes = *std::invoke(get_stored_codes, (tunnel.*get_stored_policy)());
          for (const auto algorithm : algorithms) {
            const auto code = static_cast<ike::TransformCode>(algorithm);
            if (std::find(codes.begin(), codes.end(), code) == codes.end()) codes.Add(code);
          }
        },
        [=](const Tunnel& tunnel) { return ike::list_names(make_policy(tunnel).*member); });
  };
  add_field("ciphers", descriptions[0], &Policy::ciphers, &proto::AlgorithmPolicy::mutable_ciphers);
  fields.set_computed_default(std::bind_front(set_initial_esp_ciphers, initial_ciphers));
  add_field("hashes", descriptions[1], &Policy::integrity_algorithms,
            &proto::AlgorithmPolicy::mutable_hashes);
  add_field("groups", descriptions[2], &Policy::groups, &proto::AlgorithmPolicy::mutable_groups);
}

}  // namespace

void add_tunnel_policy_fields(FieldTable<Tunnel>& fields,
                              std::uint32_t default_child_lifetime_seconds,
                              const std::vector<ike::Cipher>& initial_esp_ciphers) {
  add_rate_fields(fields);
  fields.add_setting(
      {"mtu", FieldType::integer, "Largest inner packet in bytes, from 576 to 9000, or unlimited",
       FieldFlag::nullable, "", default_tunnel_mtu},
      "mtu", parse_limit<parse_mtu>,
      [](Tunnel& tunnel, std::optional<std::uint64_t> mtu) {
        tunnel.set_mtu(static_cast<std::uint32_t>(mtu.value_or(0)));
      },
      [](const Tunnel& tunnel) { return make_nullable(tunnel.mtu() != 0, tunnel.mtu()); });
  fields.add_setting({"child_lifetime", FieldType::duration, "Lifetime of a child SA",
                      FieldFlag::none, "", default_child_lifetime_seconds},
                     "child_lifetime_seconds", parse_lifetime, &Tunnel::set_child_lifetime_seconds,
                     &Tunnel::child_lifetime_seconds);
  fields.add_setting(
      {"ike_lifetime", FieldType::duration, "Lifetime of an IKE SA", FieldFlag::none, "", 8 * 3600},
      "ike_lifetime_seconds", parse_lifetime, &Tunnel::set_ike_lifetime_seconds,
      &Tunnel::ike_lifetime_seconds);
  add_algorithm_fields(fields, "ike",
                       {"Allowed for IKE (initially AES-GCM and AES-CBC)",
                        "For IKE's integrity and PRF (initially all but sha1)",
                        "For IKE's key exchange (initially all but modp1024)"},
                       ike::make_widest_ike_policy(), ike::make_ike_policy,
                       &Tunnel::mutable_ike_algorithms);
  add_algorithm_fields(fields, "esp",
                       {"Allowed for ESP (initially aes256gcm16,aes128gcm16 and for a tunnel "
                        "aes256, unless no worker carries the commitment with it)",
                        "For ESP with AES-CBC (initially all but sha1)",
                        "For PFS, or none (initially all but modp1024)"},
                       ike::make_widest_esp_policy(), ike::make_esp_policy,
                       &Tunnel::mutable_esp_algorithms, initial_esp_ciphers);
  add_post_quantum_field(fields);
}

}  // namespace ipsecgw
