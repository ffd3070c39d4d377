#include "control_plane/api/fields/peak_rate_field.h"

#include "control_plane/catalog/peak_rate_lock.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using Tunnel = proto::TunnelRecord;

constexpr std::uint64_t unlimited_rate = std::numeric_limits<std::uint64_t>::max();

// Returns the tunnel that input updates, or the template of the endpoint that it updates.
const Tunnel& get_current_tunnel(const FieldInput& input) {
  if (input.current_record == nullptr) return Tunnel::default_instance();
  const auto* endpoint = dynamic_cast<const proto::RemoteEndpointRecord*>(input.current_record);
  return endpoint != nullptr ? endpoint->tunnel_template()
                             : static_cast<const Tunnel&>(*input.current_record);
}

std::uint64_t get_peak_rate(const Tunnel& tunnel) {
  return tunnel.peak_bits_per_second() == 0 ? unlimited_rate : tunnel.peak_bits_per_second();
}

// Returns the default of max_peak_rate for input's token. Once an operator has limited a tunnel or
// endpoint, that is the highest rate that the tenant already has.
std::uint64_t find_implied_limit(const FieldInput& input) {
  const ClusterState& state = input.context.state;
  const proto::TenantRecord* tenant = state.tenants.find_record(input.principal.tenant);
  if (tenant == nullptr || tenant->has_max_peak_rate()) return unlimited_rate;
  bool has_locked_rate = false;
  std::uint64_t highest_rate = 0;
  const auto scan_resources = [&](const auto& keys_by_name, const auto& get_tunnel) {
    for (auto entry = keys_by_name.lower_bound({tenant->name(), ""});
         entry != keys_by_name.end() && entry->first.tenant == tenant->name() &&
         highest_rate != unlimited_rate;
         ++entry) {
      const Tunnel& tunnel = *get_tunnel(entry->second);
      if (tunnel.has_remote_session()) continue;
      has_locked_rate |= is_peak_rate_locked(tunnel);
      highest_rate = std::max(highest_rate, get_peak_rate(tunnel));
    }
  };
  scan_resources(state.get_endpoints_by_name(),
                 [&](Vni vni) { return &state.endpoints.find_record(vni)->tunnel_template(); });
  scan_resources(state.get_tunnels_by_name(),
                 [&](TunnelIndex index) { return state.tunnels.find_record(index); });
  return has_locked_rate ? highest_rate : unlimited_rate;
}

void set_peak_rate(Tunnel& tunnel, std::optional<std::uint64_t> rate, FieldInput& input) {
  const Tunnel& current = get_current_tunnel(input);
  tunnel.set_peak_bits_per_second(rate.value_or(0));
  if (!input.principal.is_operator() && !is_peak_rate_locked(current)) {
    tunnel.set_tenant_peak_bits_per_second(rate.value_or(0));
    if (const std::uint64_t limit = find_implied_limit(input); get_peak_rate(tunnel) > limit) {
      input.body.reject_field(
          "peak_rate",
          fmt::format("exceeds the tenant's limit of {}, which only an operator can raise",
                      format_bit_rate(limit)));
    }
  } else if (input.is_declaration && input.current_record != nullptr &&
             get_peak_rate(tunnel) == get_peak_rate(current)) {
    // An operator who declares the tenant's own rate has not set it.
    tunnel.set_tenant_peak_bits_per_second(current.tenant_peak_bits_per_second());
    input.depends_on_current_record |= !is_peak_rate_locked(current) && rate.has_value();
  }
  input.further_paths.emplace_back("tenant_peak_bits_per_second");
}

// If the body has peak_rate, its lock refuses a tenant's token that removes it.
void set_peak_rate_lock(Tunnel& tunnel, bool is_locked, FieldInput& input) {
  const Tunnel& current = get_current_tunnel(input);
  const bool keeps_rate = input.current_record != nullptr && !input.body.has_field("peak_rate");
  const std::uint64_t rate = (keeps_rate ? current : tunnel).peak_bits_per_second();
  input.depends_on_current_record |= keeps_rate;
  if (is_locked && rate == 0) {
    return input.body.reject_field("is_peak_rate_locked",
                                   "must be false if peak_rate is unlimited");
  }
  if (!input.principal.is_operator() && is_locked != is_peak_rate_locked(current) &&
      (is_locked || keeps_rate)) {
    return input.body.reject_field("is_peak_rate_locked", "only an operator can change it");
  }
  tunnel.set_tenant_peak_bits_per_second(is_locked ? 0 : rate);
}

}  // namespace

void add_peak_rate_field(FieldTable<Tunnel>& fields) {
  fields.add_setting({"peak_rate", FieldType::bit_rate,
                      "Highest bit rate in each direction, or unlimited", FieldFlag::nullable},
                     "peak_bits_per_second", parse_limit<parse_committed_rate>, set_peak_rate,
                     [](const Tunnel& tunnel) {
                       return make_nullable(tunnel.peak_bits_per_second() != 0,
                                            tunnel.peak_bits_per_second());
                     });
  fields.set_computed_default([](Tunnel& tunnel, FieldInput& input) {
    const std::uint64_t limit = find_implied_limit(input);
    if (limit != unlimited_rate) set_peak_rate(tunnel, limit, input);
  });
  fields.set_lock(is_peak_rate_locked);
  fields.add_setting(
      {"is_peak_rate_locked", FieldType::boolean, "Whether only an operator can change peak_rate"},
      "tenant_peak_bits_per_second", parse_boolean, set_peak_rate_lock, is_peak_rate_locked);
  // set_peak_rate() has applied the default. An export omits the value that an operator gets by it.
  fields.set_derived_default(
      [](Tunnel& /*tunnel*/, bool /*is_locked*/) {},
      [](const Tunnel& tunnel) { return tunnel.peak_bits_per_second() != 0; });
}

}  // namespace ipsecgw
