// Real shard hosts between fake nodes, fake front ends and IKE peers, on virtual time.
#pragma once

#include <deque>

#include "control_plane/shard/shard_host.h"
#include "control_plane/shard/testing/fake_frontend.h"
#include "control_plane/shard/testing/fake_node.h"
#include "control_plane/shard/testing/test_peer.h"
#include "control_plane/store/testing/test_controller.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {

struct ShardTunnelOptions {
  std::size_t node = 0;
  std::size_t fallback_node = 1;
  std::string peer_id;  // The default is unique to the tunnel index.
  std::string psk = "correct horse battery staple";
  std::uint32_t child_lifetime_seconds = 3600;
  std::uint32_t ike_lifetime_seconds = 14'400;
  std::string tenant = "acme";
};

// It starts with three active nodes, two front ends, one network, and controller 0, which holds
// every shard. The test plays the scheduler: its writes are applied to the store at once.
//
// It aborts if a peer learns of a child SA that it requested before that SA is committed and has
// been active on a node to which every front end steered.
class ShardCluster {
 public:
  static constexpr std::size_t node_count = 3;
  static constexpr ShardIndex unused_shard_index = shard_count - 1;
  static constexpr Vni vni = 100;

  struct Controller : TestController {
    using TestController::TestController;
    std::optional<ShardHost> host;
    bool follows_grants = true;  // Otherwise it keeps running the shards that it loses.
  };

  ShardCluster();

  // Returns the index of the new controller, which holds no shard.
  std::size_t add_controller() { return add_controller(loop); }
  // controller_loop must run its tasks on loop.
  std::size_t add_controller(EventLoop& controller_loop);
  void grant_shard(ShardIndex shard_index, std::size_t controller);
  // Also grants the unused shard, so that the controller has backups for its handshakes.
  void grant_scheduler(std::size_t controller);
  void grant_shards(std::size_t controller);
  // While it is unreachable, no call has an effect and the watch is stalled.
  void set_store_reachable(std::size_t controller, bool is_reachable);
  // Kills the newest controller, and gives its shards and IKE ingress to a new one.
  void replace_controller();
  // Returns the sum over the running controllers of the samples that have label_value, if given.
  [[nodiscard]] double get_metric(std::string_view name, std::string_view label_value = {}) const;

  [[nodiscard]] static WorkerId get_worker(std::size_t node) { return {{1, node + 1}, 0}; }
  void set_owner_state(std::size_t node, proto::OwnerState owner_state);
  // The node's tunnels are as before their standbys were named, so a failover needs a new acquire.
  void remove_standbys(std::size_t node);
  // Pauses the node, removes its standbys and marks it FAILED.
  void fail_node(std::size_t node);
  void seal_node(std::size_t node) { set_owner_state(node, proto::OWNER_STATE_SEALED); }
  void remove_frontend(std::size_t frontend);

  void create_tunnel(TunnelIndex index, const ShardTunnelOptions& options = {});
  void assign_tunnel(TunnelIndex index, std::size_t node, std::size_t fallback_node);
  void mark_tunnel_deleted(TunnelIndex index);

  // Returns a peer that is configured for the tunnel, and has not started its handshake.
  TestPeer& add_peer(TunnelIndex index);
  // Returns a peer with an address of its own, which only records what it receives.
  TestPeer& add_paused_peer();
  // Creates the tunnel and its peer, and runs until they agree.
  TestPeer& connect_tunnel(TunnelIndex index, const ShardTunnelOptions& options = {});
  // datagram has the path as the peer sees it. It goes through front end 0 to ingress_controller.
  void send_from_peer(const ike::Datagram& datagram);

  // Whether the store, the node and the front ends agree on that, and no other running node holds
  // it.
  [[nodiscard]] bool is_active_on(TunnelIndex index, std::size_t node);
  [[nodiscard]] bool wait_until_active_on(TunnelIndex index, std::size_t node);
  // Whether the peer and the tunnel's node have exactly one child SA, with the same keys.
  [[nodiscard]] bool have_same_child(TunnelIndex index, const TestPeer& peer);
  // Also waits until the store has the session.
  [[nodiscard]] bool wait_until_same_child(TunnelIndex index, const TestPeer& peer);

  template <typename Key, typename Record>
  void put_record(const Table<Key, Record>& table, const Key& key, const Record& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    apply_unconditionally(std::move(transaction));
  }
  template <typename Key, typename Record>
  void delete_record(const Table<Key, Record>& table, const Key& key) {
    Transaction transaction;
    table.add_delete(transaction, key);
    apply_unconditionally(std::move(transaction));
  }

  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController observer{loop, store, network, /*seed=*/0};
  const ClusterState& state = observer.state;  // It lags the store by no virtual time.

  CommandChecker command_checker;
  std::deque<FakeNode> nodes;
  std::deque<FakeFrontend> frontends;
  std::deque<TestPeer> peers;
  std::vector<std::unique_ptr<Controller>> controllers;  // A killed one is null.

  std::size_t ingress_controller = 0;
  AdminSubmitter submit_admin_request;  // Required for the sign-in of a remote user.

 private:
  void apply_unconditionally(Transaction transaction);
  void add_node();
  void add_frontend();
  void add_network();
  void send_to_peer(const ike::Datagram& datagram);
  void check_acknowledged_child(const proto::ChildSaParameters& peer_child);

  std::map<IpAddress, TestPeer*> peers_by_address_;
};

}  // namespace ipsecgw
