// The specs and keys of the tunnels whose standby is a worker of this node.
#pragma once

#include <map>

#include "data_plane/node/worker_host.h"

namespace ipsecgw {

// A copy is a later acquire, sent in advance. No worker sees it until its predecessor fails. The
// sealed ledger then decides what it is good for, so a stale or missing copy costs only time.
class StandbyCopies {
 public:
  // Keeps command as its tunnel's copy. Without an SA set, it wipes the copy of its epoch and
  // worker. The copy with the higher epoch stays, and then the one with the higher spec revision,
  // which is that of the sender's mirror.
  void apply_command(const proto::AcquireCommand& command, SharedRoutes routes);

  // Removes and returns the copies whose predecessor is a worker of owner.
  [[nodiscard]] std::vector<WorkerCommands::Acquire> take_copies(const OwnerId& owner);

  // Adds the SA sets of the copy for the same tenure, whose records the controller may lack.
  void add_sa_sets(proto::AcquireCommand& command) const;

  // Describes the copy for the tunnel, epoch and worker of command. An absent one has version zero.
  [[nodiscard]] proto::TunnelStatus get_status(const proto::AcquireCommand& command) const;

  // Adds the statuses of the next few copies, so that a shard repeats a wipe that was lost.
  void report_next_copies(proto::TunnelStatuses& statuses);

  [[nodiscard]] std::size_t get_count() const { return copies_.size(); }

 private:
  // Returns null unless the copy has the epoch and worker of command.
  [[nodiscard]] const proto::AcquireCommand* find_copy(const proto::AcquireCommand& command) const;

  std::map<TunnelIndex, WorkerCommands::Acquire> copies_;
  TunnelIndex last_reported_index_ = 0;
};

}  // namespace ipsecgw
