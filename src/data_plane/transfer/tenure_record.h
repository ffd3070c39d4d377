// What one tenure passes on, and the rule by which a later one inherits it.
#pragma once

#include <map>
#include <optional>

#include "data_plane/transfer/sa_counters.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

// Names a session record. A record_id of zero names none.
struct SessionRecordName {
  std::uint64_t version = 0;
  std::uint64_t record_id = 0;

  bool operator==(const SessionRecordName&) const = default;
};

// In a tenure's ledger entry, this deletion watermark says that the worker has discarded the
// record. Such an entry counts as absent, so no TenureRecord has this value.
inline constexpr std::uint64_t discard_watermark = UINT64_MAX;

struct TenureRecord {
  struct Sa {
    std::uint64_t serial_number = 0;
    SaCounters counters;
  };

  TenureId successor = 0;  // It is set once, and only that tenure may continue this one.
  // Zero until the record is complete: it then has every SA that its lineage has started, except
  // those at or below deletion_watermark. An incomplete one may have any part of its counters.
  TenureId lineage = 0;
  std::uint64_t deletion_watermark = 0;
  std::map<SaId, Sa> sas;
  // The newest that the tenure accepted. An incomplete tenure has reported none to a controller.
  SessionRecordName session;
};

// Returns the state of lineage if the successors lead from one of its complete records to heir.
//
// Each tenure has one successor, so all that ever hold a lineage are on one path. The latest
// complete record on it, merged with those that follow, therefore has every number that was used.
[[nodiscard]] std::optional<TenureRecord> inherit_lineage(
    const std::map<TenureId, TenureRecord>& records, TenureId lineage, TenureId heir);

}  // namespace ipsecgw
