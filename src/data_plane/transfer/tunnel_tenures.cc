#include "data_plane/transfer/tunnel_tenures.h"

namespace ipsecgw {

void TunnelTenures::start_tenure(TenureId id, LedgerReplicator& ledger) {
  IPSECGW_CHECK(id_ == 0, "tenure {:#x} starts before {:#x} has ended", id, id_);
  id_ = id;
  entry_ = ledger.open_tenure_entry(id);
  start_round_ = ledger.get_required_round();
}

void TunnelTenures::set_lineage(TenureId lineage, std::uint64_t deletion_watermark,
                                LedgerReplicator& ledger) {
  lineage_ = lineage;
  record_deletion(deletion_watermark, ledger);
}

bool TunnelTenures::can_start_sa(const SaOrigin& origin) const {
  if (origin.lineage != lineage_) return false;
  return origin.serial_number > deletion_watermark_;
}

void TunnelTenures::record_deletion(std::uint64_t serial_number, LedgerReplicator& ledger) {
  deletion_watermark_ = std::max(deletion_watermark_, serial_number);
  ledger.raise_deletion_watermark(get_entry(), deletion_watermark_);
}

void TunnelTenures::name_session_record(const SessionRecordName& name, LedgerReplicator& ledger) {
  if (name.version <= session_.version) return;
  session_ = name;
  ledger.name_session_record(id_, name.version, name.record_id);
  session_round_ = ledger.get_required_round();
}

void TunnelTenures::mark_complete(LedgerReplicator& ledger) {
  ledger.name_lineage(get_entry(), lineage_);
  completion_round_ = ledger.get_required_round();
}

void TunnelTenures::name_successor(TenureId successor, LedgerReplicator& ledger) {
  if (successor_ != 0) return;
  successor_ = successor;
  ledger.name_successor(get_entry(), successor);
  successor_round_ = ledger.get_required_round();
  ledger.expedite_round();
}

void TunnelTenures::end_tenure(std::map<SaId, TenureRecord::Sa> sas) {
  records_[id_] = {.successor = successor_,
                   .lineage = completion_round_ != 0 ? lineage_ : 0,
                   .deletion_watermark = deletion_watermark_,
                   .sas = std::move(sas),
                   .session = std::exchange(session_, {})};
  id_ = lineage_ = successor_ = deletion_watermark_ = completion_round_ = 0;
  entry_.reset();
}

const TenureRecord* TunnelTenures::find_record(TenureId id) const {
  const auto record = records_.find(id);
  return record != records_.end() ? &record->second : nullptr;
}

std::vector<LedgerKey> TunnelTenures::discard_records(LedgerReplicator& ledger) {
  std::vector<LedgerKey> keys;
  for (const auto& [id, record] : std::exchange(records_, {})) {
    // A checkpoint that is being sent may have the tenure's entry and omit those of its SAs.
    ledger.raise_deletion_watermark(ledger.open_tenure_entry(id), discard_watermark);
    keys.emplace_back(id, 0);
    keys.emplace_back(id, session_entry_id);
    for (const auto& [sa_id, sa] : record.sas) keys.emplace_back(id, sa_id);
  }
  return keys;
}

}  // namespace ipsecgw
