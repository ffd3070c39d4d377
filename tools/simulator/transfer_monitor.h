#pragma once

#include "proto/release.pb.h"
#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Returns the release requests and responses in datagram, or nullopt if it is of another kind.
[[nodiscard]] std::optional<proto::TransferBatch> parse_transfer_datagram(
    const ReceivedDatagram& datagram);

// Checks the messages of the transfer protocol as they are sent.
class TransferMonitor {
 public:
  // cluster must outlive this object, and its loop must not run afterwards.
  explicit TransferMonitor(Cluster& cluster);

 private:
  void record_acquire(const proto::AcquireCommand& command);
  void record_releases(const ReceivedDatagram& datagram);
  void check_status(const std::string& node_name, const proto::TunnelStatus& status);

  Cluster& cluster_;
  std::map<std::pair<TunnelIndex, Epoch>, WorkerId> targets_;
  // When each worker first gave its counters of a tunnel index to each epoch.
  std::map<std::pair<WorkerId, TunnelIndex>, std::map<Epoch, TimePoint>> release_times_;
};

}  // namespace ipsecgw::simulator
