#pragma once

#include "proto/release.pb.h"
#include "simulator/store_monitor.h"

namespace ipsecgw::simulator {

// Returns the release requests and responses in datagram, or nullopt if it is of another kind.
[[nodiscard]] std::optional<proto::TransferBatch> parse_transfer_datagram(
    const ReceivedDatagram& datagram);

// Checks the messages of the transfer protocol as they are sent.
class TransferMonitor {
 public:
  // Both arguments must outlive this object, and the cluster's loop must not run afterwards.
  TransferMonitor(Cluster& cluster, const StoreMonitor& store_monitor);

 private:
  struct Acquire {
    WorkerId target;
    std::set<std::uint64_t> sa_set_versions;
  };

  void record_acquire(const proto::AcquireCommand& command);
  void record_releases(const ReceivedDatagram& datagram);
  void check_command(const proto::AcquireCommand& command);
  void check_status(const std::string& node_name, const proto::TunnelStatus& status);

  Cluster& cluster_;
  const StoreMonitor& store_monitor_;
  std::map<std::pair<TunnelIndex, Epoch>, Acquire> acquires_;
  // The SA set versions of the standby copies. An epoch can have several standbys in turn.
  std::map<std::pair<TunnelIndex, Epoch>, std::set<std::uint64_t>> copied_versions_;
  // When each worker first gave its counters of a tunnel index to each epoch.
  std::map<std::pair<WorkerId, TunnelIndex>, std::map<Epoch, TimePoint>> release_times_;
};

}  // namespace ipsecgw::simulator
