#include "data_plane/transfer/tenure_record.h"

#include <algorithm>

namespace ipsecgw {
namespace {

// Returns nullopt if the path from base breaks off, or has a later complete record of its lineage.
std::optional<TenureRecord> merge_path(const std::map<TenureId, TenureRecord>& records,
                                       const TenureRecord& base, TenureId heir) {
  TenureRecord merged = base;
  for (std::size_t length = 1; merged.successor != heir; ++length) {
    const auto next = records.find(merged.successor);
    if (next == records.end() || length == records.size()) return std::nullopt;
    const TenureRecord& record = next->second;
    if (record.lineage == base.lineage) return std::nullopt;
    merged.successor = record.successor;
    merged.deletion_watermark = std::max(merged.deletion_watermark, record.deletion_watermark);
    for (const auto& [sa_id, sa] : record.sas) {
      TenureRecord::Sa& merged_sa = merged.sas[sa_id];
      merged_sa.serial_number = std::max(merged_sa.serial_number, sa.serial_number);
      merged_sa.counters.merge_counters(sa.counters);
    }
  }
  return merged;
}

}  // namespace

std::optional<TenureRecord> inherit_lineage(const std::map<TenureId, TenureRecord>& records,
                                            TenureId lineage, TenureId heir) {
  for (const auto& [tenure, record] : records) {
    if (lineage == 0 || record.lineage != lineage) continue;
    if (std::optional<TenureRecord> merged = merge_path(records, record, heir)) return merged;
  }
  return std::nullopt;
}

}  // namespace ipsecgw
