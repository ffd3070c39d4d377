#include "shared/ledger/sealed_ledger.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {

void SealedLedger::merge_record(const LedgerRecord& record) {
  records_[record.sa_id].merge_counters(record);
}

void SealedLedger::merge_entries(const LedgerEntries& entries) {
  for (const proto::LedgerEntry& entry : entries) {
    merge_record({.sa_id = entry.sa_id(),
                  .inbound_mark = entry.inbound_mark(),
                  .outbound_limit = entry.outbound_limit(),
                  .peer = to_endpoint(entry.peer())});
  }
}

LedgerEntries SealedLedger::export_entries() const {
  LedgerEntries entries;
  for (const auto& [sa_id, record] : records_) {
    proto::LedgerEntry& entry = *entries.Add();
    entry.set_sa_id(sa_id);
    entry.set_inbound_mark(record.inbound_mark);
    entry.set_outbound_limit(record.outbound_limit);
    if (record.peer.port != 0) *entry.mutable_peer() = to_proto(record.peer);
  }
  return entries;
}

}  // namespace ipsecgw
