#include "control_plane/store/usage_records.h"

#include <algorithm>

#include "control_plane/store/traffic_records.h"

namespace ipsecgw {
namespace {

void combine_counters(proto::UsageCounters& left, const auto& right, auto operation) {
  left.set_inbound_packets(operation(left.inbound_packets(), right.inbound_packets()));
  left.set_inbound_bytes(operation(left.inbound_bytes(), right.inbound_bytes()));
  left.set_outbound_packets(operation(left.outbound_packets(), right.outbound_packets()));
  left.set_outbound_bytes(operation(left.outbound_bytes(), right.outbound_bytes()));
}

}  // namespace

proto::UsageCounters to_usage_counters(const proto::TunnelTraffic& traffic) {
  proto::UsageCounters counters;
  combine_counters(counters, traffic, std::plus());
  return counters;
}

void add_counters(proto::UsageCounters& sum, const proto::UsageCounters& addend) {
  combine_counters(sum, addend, std::plus());
}

void subtract_common_counts(proto::UsageCounters& left, proto::UsageCounters& right) {
  proto::UsageCounters common = left;
  combine_counters(common, right, std::ranges::min);
  combine_counters(left, common, std::minus());
  combine_counters(right, common, std::minus());
}

bool has_packets(const proto::UsageCounters& counters) {
  return counters.inbound_packets() > 0 || counters.outbound_packets() > 0;
}

std::optional<proto::UsageCounters> find_account_totals(const ClusterState& state,
                                                        const proto::UsageAccount& account) {
  if (account.has_final_totals()) return account.final_totals();
  const proto::UsageCounters totals =
      to_usage_counters(get_traffic_totals(state, account.tunnel_index(), account.tunnel_uid()));
  const proto::UsageCounters& baseline = account.baseline().counters();
  if (!has_packets(totals) || totals.inbound_bytes() < baseline.inbound_bytes() ||
      totals.outbound_bytes() < baseline.outbound_bytes()) {
    return std::nullopt;
  }
  return totals;
}

proto::UsageRow make_usage_row(const proto::UsageAccount& account,
                               const proto::UsageCounters& totals) {
  proto::UsageRow row = account.baseline();
  combine_counters(*row.mutable_counters(), totals,
                   [](std::uint64_t baseline, std::uint64_t total) {
                     return total - std::min(baseline, total);
                   });
  return row;
}

QualifiedName get_row_name(const proto::UsageRow& row) { return {row.tenant(), row.name()}; }

void append_usage_row(proto::UsageRecord& record, const proto::UsageRow& row) {
  row.AppendToString(record.mutable_rows());
  record.add_row_offsets(static_cast<std::uint32_t>(record.rows().size()));
}

proto::UsageRow read_usage_row(const proto::UsageRecord& record, int row_index) {
  const std::uint32_t offset = row_index == 0 ? 0 : record.row_offsets(row_index - 1);
  proto::UsageRow row;
  row.ParseFromString(record.rows().substr(offset, record.row_offsets(row_index) - offset));
  return row;
}

UnixHour get_first_retained_hour(const ClusterState& state) {
  if (state.usage.get_entries().empty()) return 0;
  const UnixHour hour = state.usage.get_entries().begin()->first.unix_hour;
  return state.usage.find_entry({hour, discard_marker_chunk_key}) == nullptr ? 0 : hour + 1;
}

}  // namespace ipsecgw
