#pragma once

#include <map>
#include <set>

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Checks the assertions of models/session_record.pml on the control messages, as they are sent.
class SessionMonitor {
 public:
  // cluster must outlive this object, and its loop must not run afterwards.
  explicit SessionMonitor(Cluster& cluster);

 private:
  using RecordId = std::uint64_t;

  struct Record {
    std::set<RecordId> parent_ids;  // A controller changes the parent after a recovery.
    std::optional<TimePoint> first_copy_time;
    Epoch standby_epoch = 0;
    std::set<TenureId> confirming_standbys;
  };

  struct Tenure {
    std::optional<RecordId> record_id;  // The latest that it has reported.
    bool is_recovered = false;
  };

  // The latest record that the tenure of the highest epoch has reported.
  struct Lineage {
    Epoch epoch = 0;
    std::uint64_t version = 0;
    RecordId record_id = 0;
  };

  void record_copy(const proto::AcquireCommand& command);
  void check_command(const proto::AcquireCommand& command);
  void check_status(const proto::TunnelStatus& status);
  void check_succession(const proto::TunnelStatus& status, const Tenure& tenure);

  Cluster& cluster_;
  std::map<RecordId, Record> records_;
  std::map<TenureId, Tenure> tenures_;
  std::map<TenureId, Lineage> lineages_;
};

}  // namespace ipsecgw::simulator
