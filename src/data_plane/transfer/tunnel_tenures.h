// A worker's tenures of one tunnel: the present one, and ended ones that a target may still ask
// for.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "data_plane/transfer/tenure_record.h"
#include "shared/ledger/ledger_replicator.h"

namespace ipsecgw {

// It keeps each tenure's own ledger entry. Every method that takes the ledger requires a present
// tenure, and its change joins the ledger's required round.
class TunnelTenures {
 public:
  // Returns zero unless there is a present tenure.
  [[nodiscard]] TenureId get_id() const { return id_; }
  // Returns zero until set_lineage().
  [[nodiscard]] TenureId get_lineage() const { return lineage_; }
  [[nodiscard]] std::uint64_t get_deletion_watermark() const { return deletion_watermark_; }

  // Requires that there is no present tenure.
  void start_tenure(TenureId id, LedgerReplicator& ledger);
  // No predecessor is asked to name the tenure before this round has committed. Otherwise its
  // ledger could not pass the counters on if it failed.
  [[nodiscard]] LedgerRound get_start_round() const { return start_round_; }

  void set_lineage(TenureId lineage, std::uint64_t deletion_watermark, LedgerReplicator& ledger);
  // Whether an SA of which the tenure has no counters has never been used.
  [[nodiscard]] bool can_start_sa(const SaOrigin& origin) const;
  // The SA's entry may be deleted once the required round has committed.
  void record_deletion(std::uint64_t serial_number, LedgerReplicator& ledger);

  // Ignores a name whose version is not above the last one.
  void name_session_record(const SessionRecordName& name, LedgerReplicator& ledger);
  // The round that carries the last name.
  [[nodiscard]] LedgerRound get_session_round() const { return session_round_; }

  // Requires that the entries of all inherited SAs and of the session record have committed.
  void mark_complete(LedgerReplicator& ledger);
  // The predecessors' records are needed until this round has committed.
  [[nodiscard]] LedgerRound get_completion_round() const { return completion_round_; }

  // Does nothing if the tenure has a successor.
  void name_successor(TenureId successor, LedgerReplicator& ledger);
  // sas are the final counters. The tenure uses none of them afterwards.
  void end_tenure(std::map<SaId, TenureRecord::Sa> sas);
  // Returns null unless the tenure has ended and is not discarded.
  [[nodiscard]] const TenureRecord* find_record(TenureId id) const;
  // No record leaves the worker before this round, which names its successor, has committed.
  [[nodiscard]] LedgerRound get_successor_round() const { return successor_round_; }

  // Forgets the ended tenures. Returns their entries, which may be deleted once the required round
  // has committed.
  [[nodiscard]] std::vector<LedgerKey> discard_records(LedgerReplicator& ledger);

 private:
  [[nodiscard]] TenureEntryHandle get_entry() const {
    IPSECGW_CHECK(entry_.has_value(), "the tunnel has no present tenure");
    return *entry_;
  }

  TenureId id_ = 0;
  TenureId lineage_ = 0;
  TenureId successor_ = 0;
  std::uint64_t deletion_watermark_ = 0;
  std::optional<TenureEntryHandle> entry_;  // Of the present tenure.
  LedgerRound start_round_ = 0;
  LedgerRound completion_round_ = 0;  // Zero while the tenure is incomplete.
  LedgerRound successor_round_ = 0;
  SessionRecordName session_;
  LedgerRound session_round_ = 0;
  std::map<TenureId, TenureRecord> records_;
};

}  // namespace ipsecgw
