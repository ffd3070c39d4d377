#include "control_plane/placement/tenant_quota.h"

#include "control_plane/placement/node_pool.h"

namespace ipsecgw {

void QuotaUsage::add_tunnel(const proto::TunnelRecord& tunnel) {
  ++tunnel_count;
  const Rate rate = get_reserved_rate(tunnel);
  committed += rate;
  if (tunnel.has_remote_session()) session_committed += rate;
}

void QuotaUsage::remove_tunnel(const proto::TunnelRecord& tunnel) {
  --tunnel_count;
  const Rate rate = get_reserved_rate(tunnel);
  committed -= rate;
  if (tunnel.has_remote_session()) session_committed -= rate;
}

Expected<void> check_quotas(const proto::TenantRecord& tenant, const QuotaUsage& usage,
                            bool has_writable_token) {
  const auto check_quota = [&](std::string_view name, bool is_set, std::uint64_t quota,
                               std::uint64_t default_quota, std::uint64_t total) -> Expected<void> {
    const std::uint64_t limit = is_set ? quota : default_quota;
    if ((!is_set && !has_writable_token) || total <= limit) return {};
    return make_error(ErrorCode::quota_exceeded,
                      "tenant '{}' would exceed its quota: {} is {}{}, and the total would be {}",
                      tenant.name(), name, limit,
                      is_set ? "" : " (the default with a writable token)", total);
  };
  RETURN_IF_ERROR(check_quota("max_tunnels", tenant.has_max_tunnels(), tenant.max_tunnels(),
                              default_quotas.tunnel_count, usage.tunnel_count));
  RETURN_IF_ERROR(check_quota("max_committed_rate", tenant.has_max_committed_rate(),
                              tenant.max_committed_rate(), default_quotas.committed.bits_per_second,
                              usage.committed.bits_per_second));
  return check_quota("max_committed_packet_rate", tenant.has_max_committed_packet_rate(),
                     tenant.max_committed_packet_rate(),
                     default_quotas.committed.packets_per_second,
                     usage.committed.packets_per_second);
}

tl::unexpected<Error> make_headroom_error(const std::string& tenant) {
  return make_error(ErrorCode::quota_exceeded,
                    "tenant '{}' would exceed its quota: with a writable token, the default of "
                    "max_committed_rate and max_committed_packet_rate is at most the capacity that "
                    "stays free; `tenant show` prints the enforced quotas",
                    tenant);
}

Rate compute_quota_headroom(const proto::TenantRecord& tenant, const QuotaUsage& usage,
                            bool has_writable_token) {
  if (!has_writable_token) return {};
  return {tenant.has_max_committed_rate() ? 0 : usage.committed.bits_per_second,
          tenant.has_max_committed_packet_rate() ? 0 : usage.committed.packets_per_second};
}

}  // namespace ipsecgw
