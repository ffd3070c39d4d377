// How usage is stored. See journal/usage-records.md.
#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/capacity/tunnel_traffic.h"

namespace ipsecgw {

// An empty UsageRecord with this chunk_key says that its hour and all earlier ones are discarded.
inline constexpr std::uint32_t discard_marker_chunk_key = std::numeric_limits<std::uint32_t>::max();

// From this key on, a record of usage_baselines has no accounts, and says that the
// closed_hour_count hours before its unix_hour have ended. Its key is this plus the first of them.
inline constexpr std::uint32_t first_hour_range_key = 1U << 31U;

// From this long after its end, an hour is final. A report takes less from its node to the store.
inline constexpr Duration usage_settlement_delay = 5min;

[[nodiscard]] proto::UsageCounters to_usage_counters(const proto::TunnelTraffic& traffic);
void add_counters(proto::UsageCounters& sum, const proto::UsageCounters& addend);
// Subtracts the smaller value of each counter from both.
void subtract_common_counts(proto::UsageCounters& left, proto::UsageCounters& right);
[[nodiscard]] bool has_packets(const proto::UsageCounters& counters);

// Returns nullopt if the stored traffic totals do not continue account, as after their damage.
[[nodiscard]] std::optional<proto::UsageCounters> find_account_totals(
    const ClusterState& state, const proto::UsageAccount& account);
[[nodiscard]] proto::UsageRow make_usage_row(const proto::UsageAccount& account,
                                             const proto::UsageCounters& totals);

[[nodiscard]] QualifiedName get_row_name(const proto::UsageRow& row);
void append_usage_row(proto::UsageRecord& record, const proto::UsageRow& row);
[[nodiscard]] proto::UsageRow read_usage_row(const proto::UsageRecord& record, int row_index);

// Returns zero if no hour has been discarded.
[[nodiscard]] UnixHour get_first_retained_hour(const ClusterState& state);

}  // namespace ipsecgw
