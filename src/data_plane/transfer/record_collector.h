// Gathers the records of an acquire's predecessors, from their workers or their witnesses.
#pragma once

#include <map>
#include <optional>

#include "data_plane/transfer/failed_owners.h"
#include "data_plane/transfer/tenure_record.h"
#include "proto/transfer.pb.h"
#include "shared/common/time.h"
#include "shared/ledger/claim_tally.h"

namespace ipsecgw {

// One object serves one acquire. Messages may arrive in any order.
class RecordCollector {
 public:
  struct Predecessor {
    WorkerId worker;
    // At most one of these is set. Neither is until a command has named a source.
    std::optional<NodeAddress> address;
    std::optional<ClaimTally> tally;
    TenureRecord partial_record;  // The parts of its release that have arrived.
    std::optional<TimePoint> first_claim_time;
    TimePoint next_claim_time;
    // Set for a rival. No command names it, so none reports its loss either.
    std::optional<TimePoint> first_request_time;
  };

  // command starts the acquire.
  explicit RecordCollector(const proto::AcquireCommand& command);

  // Takes the sources and the lineage of any command of the acquire.
  void apply_command(const proto::AcquireCommand& command);
  // Turns to the witnesses of each pending predecessor that has failed.
  void apply_failures(const FailedOwners& failed_owners);
  // A rival is a takeover that has won a claim against this acquire. If a record names one as its
  // successor, makes it a pending predecessor and returns its tenure.
  [[nodiscard]] std::optional<TenureId> add_next_rival(TunnelIndex index, TimePoint current_time);

  [[nodiscard]] std::map<TenureId, Predecessor>& get_pending_predecessors() { return pending_; }
  [[nodiscard]] bool has_live_predecessor() const;

  // Each ignores a tenure that is not pending.
  void add_release(const proto::ReleaseResponse& response);
  void add_claim_response(const IncarnationId& witness, const proto::ClaimResponse& response);
  // An empty record stands for one that is lost.
  void add_record(TenureId tenure, TenureRecord record);

  // Returns what heir continues. If that is not the commands' lineage, heir starts its own.
  [[nodiscard]] TenureRecord get_inheritance(TenureId heir) const;

 private:
  TenureId lineage_ = 0;
  std::map<TenureId, Predecessor> pending_;
  std::map<TenureId, TenureRecord> records_;
  std::vector<proto::Takeover> rivals_;
};

}  // namespace ipsecgw
