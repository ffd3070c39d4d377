#pragma once

#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Checks every write to the store against the rules from which the promises follow, so that a
// broken rule shows even in a run in which no packet happens to be harmed.
class StoreMonitor {
 public:
  // cluster must outlive this object, and its loop must not run afterwards.
  explicit StoreMonitor(Cluster& cluster);

 private:
  [[nodiscard]] bool has_rolled_back() const { return store_.has_rolled_back(); }
  template <typename Key, typename Record>
  void watch_table(const Table<Key, Record>& table);

  void check_writer(const IncarnationId& writer, const Transaction& transaction);
  // previous is an empty record if current is new.
  void check_change(std::uint32_t index, const proto::LeaseRecord& previous,
                    const proto::LeaseRecord& current);
  void check_change(const OwnerId& owner, const proto::NodeRecord& previous,
                    const proto::NodeRecord& current);
  void check_change(TunnelIndex index, const proto::PlacementRecord& previous,
                    const proto::PlacementRecord& current);
  void check_change(TunnelIndex index, const proto::SessionRecord& previous,
                    const proto::SessionRecord& current);

  const SimulatedStore& store_;
  const ClusterState& state_;
  Trace& trace_;
  // These outlive the records.
  std::set<OwnerId> failed_owners_;
  std::map<TunnelIndex, Epoch> highest_epochs_;
  std::vector<Subscription> subscriptions_;
};

}  // namespace ipsecgw::simulator
