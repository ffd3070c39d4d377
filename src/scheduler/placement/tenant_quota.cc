#include "scheduler/placement/tenant_quota.h"

#include "scheduler/placement/node_pool.h"

namespace ipsecgw {

void QuotaUsage::add_tunnel(const proto::TunnelRecord& tunnel) {
  ++tunnel_count;
  committed += to_rate(tunnel.committed_rate());
}

void QuotaUsage::remove_tunnel(const proto::TunnelRecord& tunnel) {
  --tunnel_count;
  committed -= to_rate(tunnel.committed_rate());
}

Expected<void> check_quotas(const proto::TenantRecord& tenant, const QuotaUsage& usage) {
  const auto check_quota = [&](std::string_view name, bool is_limited, std::uint64_t limit,
                               std::uint64_t total) -> Expected<void> {
    if (!is_limited || total <= limit) return {};
    return make_error(ErrorCode::resource_exhausted,
                      "tenant '{}' would exceed its quota: {} is {}, and the total would be {}",
                      tenant.name(), name, limit, total);
  };
  RETURN_IF_ERROR(check_quota("max_tunnels", tenant.has_max_tunnels(), tenant.max_tunnels(),
                              usage.tunnel_count));
  RETURN_IF_ERROR(check_quota("max_committed_rate", tenant.has_max_committed_rate(),
                              tenant.max_committed_rate(), usage.committed.bits_per_second));
  return check_quota("max_committed_packet_rate", tenant.has_max_committed_packet_rate(),
                     tenant.max_committed_packet_rate(), usage.committed.packets_per_second);
}

}  // namespace ipsecgw
