// The merge of the copies of a failed owner's ledger.
#pragma once

#include <map>

#include "proto/membership.pb.h"
#include "shared/ledger/ledger_message.h"

namespace ipsecgw {

using LedgerEntries = google::protobuf::RepeatedPtrField<proto::LedgerEntry>;

class SealedLedger {
 public:
  // Each takes the maximum of every counter.
  void merge_record(const LedgerRecord& record);
  void merge_entries(const LedgerEntries& entries);

  // Returns one entry for each SA, sorted by sa_id.
  [[nodiscard]] LedgerEntries export_entries() const;

 private:
  std::map<SaId, LedgerRecord> records_;
};

}  // namespace ipsecgw
