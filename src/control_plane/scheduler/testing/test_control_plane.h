// Controllers with AdminClients and AdminServices on a MemoryStore, for tests of the scheduler and
// the API. The test plays the lease manager and Membership, and a minimal shard completes moves.
#pragma once

#include <deque>
#include <optional>

#include "control_plane/scheduler/admin_client.h"
#include "control_plane/scheduler/admin_service.h"
#include "control_plane/store/testing/test_controller.h"

namespace ipsecgw {

struct TestNodeOptions {
  std::string name;
  std::string failure_domain;  // Default: name.
  std::string rack;
  Rate capacity{1'000'000'000, 1'000'000};
  int worker_count = 1;
  std::optional<Rate> frontend_capacity;       // Adds a front end to the machine of "node-N".
  std::optional<proto::CostModel> cost_model;  // Replaces capacity.
};

class TestControlPlane {
 public:
  struct Controller : TestController {
    Controller(EventLoop& loop, MemoryStore& shared_store, MemoryNetwork& network,
               std::uint64_t seed, const PoolOptions& options);

    AdminClient client{context};
    SchedulerStandby standby;
    std::optional<AdminService> service;
    std::function<void(const proto::ShardMessage&)> shard_handler;
  };

  static constexpr std::size_t controller_count = 3;

  // Controller 0 is elected.
  explicit TestControlPlane(EventLoop& loop, const PoolOptions& options = {},
                            Provisioner* provisioner = nullptr);

  // Gives the scheduler lease to a controller. Its predecessor keeps running, unaware.
  void elect_scheduler(std::size_t controller_index);

  // The node is active at once.
  OwnerId add_node(const TestNodeOptions& options);
  void fail_node(const OwnerId& owner);
  void remove_node(const OwnerId& owner);

  // The front end is a failure domain of its own, or on the machine of node.
  void add_frontend(const std::string& group, const Rate& capacity,
                    const proto::NodeDescriptor* node = nullptr, const std::string& name = "");
  void remove_frontend(const std::string& name);
  // Divides the bytes between the group's front ends, and sends every status.
  void add_frontend_traffic(const std::string& group, std::uint64_t byte_count);
  // Sends a status of every front end, now and after each takeover or change of the members.
  void set_withdrawn_frontends(std::set<IncarnationId> frontends);

  // While shards are paused, no placement follows its assignment and no tunnel is removed.
  void set_shards_paused(bool is_paused);

  // Writes to the store unconditionally.
  template <typename Key, typename Record>
  void put_record(Table<Key, Record> ClusterState::*table, const std::type_identity_t<Key>& key,
                  const Record& record) {
    Transaction transaction;
    (get_state().*table).add_put(transaction, key, record);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  void put_raw_value(const std::string& key, const std::string& value) {
    store_.apply_transaction({.writes = {{key, value}}});
  }
  [[nodiscard]] StoreUpdate get_snapshot() const { return store_.get_snapshot(); }

  // A mirror that belongs to no controller, so that injected faults do not affect it.
  [[nodiscard]] const ClusterState& get_state() const { return observer_.state; }
  [[nodiscard]] Controller& get_controller(std::size_t index) { return controllers_.at(index); }
  [[nodiscard]] MemoryNetwork& get_network() { return network_; }

 private:
  void send_frontend_statuses();
  void schedule_reconciliation();
  void reconcile_tunnel(TunnelIndex index);

  MemoryStore store_;
  MemoryNetwork network_;
  TestController observer_;
  std::deque<Controller> controllers_;
  std::map<OwnerId, proto::NodeRecord> node_records_;
  Epoch lease_epoch_ = 0;
  bool are_shards_paused_ = false;
  std::set<TunnelIndex> changed_tunnels_;
  std::vector<Subscription> subscriptions_;
  Timer shard_timer_;
  std::set<IncarnationId> withdrawn_frontends_;
  std::map<IncarnationId, std::uint64_t> steered_byte_counts_;
  Timer status_timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
