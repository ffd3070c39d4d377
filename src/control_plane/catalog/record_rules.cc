#include "control_plane/catalog/record_rules.h"

#include "control_plane/placement/shared_commitment.h"
#include "control_plane/store/bgp_settings.h"
#include "control_plane/store/store.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

// The transaction also has the record's key, the response and the audit entry.
constexpr std::size_t max_tenant_size = Transaction::max_byte_count - 4000;

// record is a TunnelRecord or TenantRecord.
Expected<void> check_peak_covers_commitment(const auto& record) {
  const std::uint64_t peak_rate = record.peak_bits_per_second();
  const std::uint64_t committed_rate = std::max(record.committed_rate().bits_per_second(),
                                                record.outbound_committed_rate().bits_per_second());
  if (peak_rate == 0 || peak_rate >= committed_rate) return {};
  return make_field_error(ErrorCode::invalid_argument, "peak_rate",
                          "{} is below the committed_rate of {}", format_bit_rate(peak_rate),
                          format_bit_rate(committed_rate));
}

Expected<void> check_shared_rates(const proto::TenantRecord& tenant) {
  const auto reject_field = [](std::string_view field, std::string_view message) {
    return make_field_error(ErrorCode::invalid_argument, field, "{}", message);
  };
  const TrafficRate mean = get_commitment(tenant).get_mean();
  if (tenant.committed_rate().bits_per_second() == 0 &&
      mean.bits_per_second + mean.packets_per_second > 0) {
    return reject_field("committed_rate", "is required with a packet rate or an outbound rate");
  }
  const proto::ExtraRate& extra = tenant.extra_rate();
  if (extra.bits_per_second() != 0 &&
      extra.end_unix_milliseconds() <= extra.start_unix_milliseconds()) {
    return reject_field("extra_rate_until",
                        "is required with extra_rate, and must be after extra_rate_from");
  }
  return check_peak_covers_commitment(tenant);
}

// The limits of their fields keep all other kinds of record smaller.
Expected<void> check_tenant_size(const proto::TenantRecord& tenant) {
  const std::size_t size = tenant.ByteSizeLong();
  if (size <= max_tenant_size) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the tenant's settings would take {} bytes, expected at most {}; "
                    "verified_identities take {} and revocation_lists {}",
                    size, max_tenant_size, tenant.verified_identities().ByteSizeLong(),
                    tenant.revocation_lists().ByteSizeLong());
}

}  // namespace

Expected<void> check_tenant_fields(const proto::TenantRecord& tenant) {
  RETURN_IF_ERROR(check_shared_rates(tenant));
  return check_tenant_size(tenant);
}

Expected<void> check_tunnel_fields(const proto::TunnelRecord& tunnel) {
  if (has_bgp(tunnel) && tunnel.inside_addresses().empty()) {
    return make_field_error(ErrorCode::invalid_argument, "inside_addresses",
                            "is required with bgp_peer_as, for example 169.254.10.1/30");
  }
  // Only an office has a peer_id. The scheduler assigns the addresses of an endpoint's sessions.
  if (tunnel.has_peer_id() && !has_bgp(tunnel) && tunnel.remote_prefixes().empty()) {
    return make_field_error(ErrorCode::invalid_argument, "remote_prefixes",
                            "is required, unless the tunnel has a bgp_peer_as");
  }
  return check_peak_covers_commitment(tunnel);
}

Expected<void> check_radius_fields(const proto::RemoteEndpointRecord& endpoint) {
  if (!endpoint.radius_servers().empty() && endpoint.encrypted_radius_secret().empty()) {
    return make_field_error(ErrorCode::invalid_argument, "radius_secret",
                            "is required with radius_servers");
  }
  for (const proto::Endpoint& server : endpoint.radius_servers()) {
    for (const proto::IpPrefix& pool : endpoint.address_pools()) {
      if (!to_ip_prefix(pool).contains(to_ip_address(server.address()))) continue;
      return make_field_error(
          ErrorCode::invalid_argument, "radius_servers", "{} is in the address pool {}",
          to_ip_address(server.address()).to_string(), to_ip_prefix(pool).to_string());
    }
  }
  return {};
}

}  // namespace ipsecgw
