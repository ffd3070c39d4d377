#pragma once

#include <optional>

#include "control_plane/membership/member_reports.h"

namespace ipsecgw {

// What the latest statuses say about the witness sets that owners have chosen. It aliases them.
class WitnessReports {
 public:
  explicit WitnessReports(const MemberReports& reports);

  // Returns stored with the owner's latest known sets, or nullopt if it has those. An owner that
  // reports knows best. Its witnesses know more once it has stopped.
  [[nodiscard]] std::optional<proto::NodeRecord> update_record(
      const OwnerId& owner, const proto::NodeRecord& stored) const;

 private:
  const MemberReports& reports_;
  std::map<OwnerId, const proto::LedgerLocation*> locations_;  // The one with the latest set.
};

}  // namespace ipsecgw
