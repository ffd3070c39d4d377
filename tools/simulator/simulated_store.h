// The model of etcd, and its faults. It is linearizable, and loses writes only in roll_back().
#pragma once

#include <list>
#include <optional>
#include <set>

#include "control_plane/store/cluster_state.h"
#include "control_plane/store/testing/memory_store.h"
#include "simulator/network.h"

namespace ipsecgw::simulator {

struct StoreFault {
  AddressSet clients;
  // This share of the calls gets the outcome `unknown`. If max_apply_delay is set, half of those
  // are still applied, up to that long after the call.
  double unknown_ratio = 0;
  std::optional<Duration> max_apply_delay;
  Duration watch_lag{};  // It delays the answers to calls too, which wait for the watch.
  bool is_watch_stalled = false;
};

class SimulatedStore {
 public:
  using CommitObserver = std::function<void(const IncarnationId& writer, const Transaction&)>;

  // A healthy call takes latency in each direction.
  SimulatedStore(EventLoop& loop, Sampler& sampler, Trace& trace, Duration latency,
                 Duration jitter);

  // process and this object must outlive the result.
  [[nodiscard]] std::shared_ptr<Store> connect_client(Process& process,
                                                      const IncarnationId& incarnation);

  // Returns the task that ends the fault.
  [[nodiscard]] Task add_fault(StoreFault fault);

  // Writes as an operator does, without a lease.
  void apply_transaction(const Transaction& transaction) { store_.apply_transaction(transaction); }
  [[nodiscard]] StoreUpdate get_snapshot() const { return store_.get_snapshot(); }
  // As MemoryStore::roll_back(). See also roll_back_store() in faults.h.
  void roll_back(const StoreUpdate& snapshot);
  // Invariants that assume one history of the store no longer hold then.
  [[nodiscard]] bool has_rolled_back() const { return has_rolled_back_; }

  // A copy that no fault affects. It follows each write within the same instant of virtual time.
  [[nodiscard]] const ClusterState& get_state() const { return state_; }
  void add_commit_observer(CommitObserver observer) { observers_.push_back(std::move(observer)); }

 private:
  [[nodiscard]] MemoryStoreClient::CallBehavior sample_call_behavior(const IpAddress& client);
  void configure_watches();
  void watch_state();

  EventLoop& loop_;
  Sampler& sampler_;
  Trace& trace_;
  Duration latency_;
  Duration jitter_;
  MemoryStore store_;
  ClusterState state_;
  std::optional<MemoryStoreClient> state_client_;
  std::set<std::string> state_keys_;  // Every key that state_ has had.
  bool has_rolled_back_ = false;
  std::map<IpAddress, std::weak_ptr<MemoryStoreClient>> clients_;
  std::list<StoreFault> faults_;
  std::vector<CommitObserver> observers_;
};

}  // namespace ipsecgw::simulator
