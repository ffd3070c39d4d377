// Every operation of a shard must complete whatever happens to its controller, store and messages.
#include <gmock/gmock.h>

#include "control_plane/shard/testing/shard_cluster.h"

namespace ipsecgw {
namespace {

using ike::EventKind;

constexpr Duration completion_timeout = 5min;

// Starts on a cluster in which peer 0 is connected to tunnel 1 on node 0.
struct Operation {
  const char* name;
  void (*start)(ShardCluster&);
  bool (*is_complete)(ShardCluster&);
};

void PrintTo(const Operation& operation, std::ostream* stream) { *stream << operation.name; }

void start_gateway_rekey(ShardCluster& cluster) {
  FakeNode& node = cluster.nodes[0];
  const SaId sa_id = node.tunnels[1].command.sa_set().child_sas(0).parameters().sa_id();
  for (FakeNode& other_node : cluster.nodes) other_node.expiring_sa_id = sa_id;
  node.broadcast_status(node.get_status(1));
}

bool is_connected_on(ShardCluster& cluster, std::size_t node) {
  return cluster.is_active_on(1, node) && cluster.have_same_child(1, cluster.peers[0]);
}

bool is_rekeyed_on(ShardCluster& cluster, std::size_t node) {
  return cluster.peers[0].count_events(EventKind::child_rekeyed) > 0 &&
         is_connected_on(cluster, node);
}

const auto operations = std::to_array<Operation>({
    {"Setup",
     [](ShardCluster& cluster) {
       cluster.create_tunnel(2);
       cluster.add_peer(2).start_handshake();
     },
     [](ShardCluster& cluster) {
       // A handshake that was not stored is lost with its controller, and the device starts again.
       TestPeer& peer = cluster.peers[1];
       if (peer.session.is_empty()) peer.start_handshake();
       return peer.count_events(EventKind::ike_sa_established) == 1 &&
              cluster.have_same_child(2, peer);
     }},
    {"Move", [](ShardCluster& cluster) { cluster.assign_tunnel(1, 2, 1); },
     [](ShardCluster& cluster) { return is_connected_on(cluster, 2); }},
    {"MoveWithPeerRekey",
     [](ShardCluster& cluster) {
       cluster.assign_tunnel(1, 2, 1);
       cluster.loop.run_for(1ms);
       cluster.peers[0].rekey_child();
     },
     [](ShardCluster& cluster) { return is_rekeyed_on(cluster, 2); }},
    {"MoveWithGatewayRekey",
     [](ShardCluster& cluster) {
       start_gateway_rekey(cluster);
       cluster.assign_tunnel(1, 2, 1);
     },
     [](ShardCluster& cluster) { return is_rekeyed_on(cluster, 2); }},
    {"FailoverWithRekeyCollision",
     [](ShardCluster& cluster) {
       start_gateway_rekey(cluster);
       cluster.loop.run_for(1ms);
       cluster.peers[0].rekey_child();
       cluster.fail_node(0);
       cluster.seal_node(0);
     },
     [](ShardCluster& cluster) { return is_rekeyed_on(cluster, 1); }},
    {"IkeRekey",
     [](ShardCluster& cluster) { cluster.peers[0].run_step(&ike::Session::rekey_ike_sa); },
     [](ShardCluster& cluster) {
       return cluster.peers[0].count_events(EventKind::ike_sa_rekeyed) == 1 &&
              cluster.state.sessions.find_record(1)->local_ike_spis_size() == 1 &&
              is_connected_on(cluster, 0);
     }},
    {"LossOfCounters",
     [](ShardCluster& cluster) {
       cluster.fail_node(0);
       cluster.set_owner_state(0, proto::OWNER_STATE_LOST);
     },
     [](ShardCluster& cluster) {
       const Spi lost_spi = cluster.nodes[0].activation_epochs.begin()->first;
       return is_connected_on(cluster, 1) && !cluster.nodes[1].activation_epochs.contains(lost_spi);
     }},
    {"Deletion", [](ShardCluster& cluster) { cluster.mark_tunnel_deleted(1); },
     [](ShardCluster& cluster) {
       return cluster.state.tunnels.get_entries().empty() &&
              cluster.nodes[0].tunnels[1].phase == proto::TUNNEL_PHASE_DISCARDED;
     }},
});

void inject_random_faults(ShardCluster& cluster, std::uint64_t seed) {
  const auto draw_below = [engine = std::make_shared<std::mt19937_64>(seed)](unsigned limit) {
    return static_cast<int>((*engine)() % limit);
  };
  cluster.network.set_delivery_policy([draw_below](const auto&...) {
    std::vector<Duration> delays;
    if (draw_below(5) != 0) delays.push_back(draw_below(5000) * 1us);
    if (draw_below(5) == 0) delays.push_back(draw_below(3000) * 1ms);
    return delays;
  });
  cluster.controllers.back()->store.set_call_policy([draw_below] {
    MemoryStoreClient::CallBehavior behavior;
    if (draw_below(2) == 0) {
      behavior = {.request_delay = draw_below(200) * 1ms,
                  .is_request_lost = draw_below(3) == 0,
                  .timeout = draw_below(50) * 1ms};
    }
    return behavior;
  });
}

class ShardHostTest : public ::testing::TestWithParam<Operation> {
 protected:
  static void start_operation(ShardCluster& cluster) { GetParam().start(cluster); }

  static bool wait_until_complete(ShardCluster& cluster) {
    return cluster.loop.run_until([&] { return GetParam().is_complete(cluster); },
                                  completion_timeout);
  }

  // Runs the operation once for each message and transaction in it, with a fault right after that.
  static void check_fault_at_each_step(const std::function<void(ShardCluster&)>& inject_fault) {
    for (int fault_step = 0;; ++fault_step) {
      int step_count = 0;
      ShardCluster cluster;
      cluster.connect_tunnel(1);
      cluster.network.set_delivery_policy([&](const auto&...) {
        ++step_count;
        return std::vector<Duration>{100us};
      });
      cluster.controllers[0]->store.set_call_policy([&] {
        ++step_count;
        return MemoryStoreClient::CallBehavior{};
      });
      start_operation(cluster);
      cluster.loop.run_until(
          [&] { return step_count >= fault_step || GetParam().is_complete(cluster); },
          completion_timeout);
      const bool is_last_step = step_count < fault_step;
      inject_fault(cluster);
      ASSERT_TRUE(wait_until_complete(cluster)) << "fault_step=" << fault_step;
      if (is_last_step) return;
    }
  }
};

TEST_P(ShardHostTest, CompletesIfTheControllerIsKilledAtAnyStep) {
  check_fault_at_each_step(&ShardCluster::replace_controller);
}

TEST_P(ShardHostTest, CompletesIfTheControllerLosesItsShardsUnawareAtAnyStep) {
  check_fault_at_each_step([](ShardCluster& cluster) {
    cluster.controllers[0]->store.set_watch_delay(3s);
    cluster.controllers[0]->follows_grants = false;
    cluster.grant_shards(cluster.add_controller());
  });
}

TEST_P(ShardHostTest, CompletesWithUnknownCommitsAndLostDuplicatedAndReorderedMessages) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    ShardCluster cluster;
    cluster.connect_tunnel(1);
    inject_random_faults(cluster, seed);
    start_operation(cluster);
    if (seed % 2 == 0) {
      cluster.loop.run_for(static_cast<int>(seed) * 5ms);
      cluster.replace_controller();
      inject_random_faults(cluster, ~seed);
    }
    ASSERT_TRUE(wait_until_complete(cluster)) << "seed=" << seed;
    // Late duplicates and late transactions must not undo the result.
    cluster.loop.run_for(completion_timeout);
    ASSERT_TRUE(GetParam().is_complete(cluster)) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Operations, ShardHostTest, ::testing::ValuesIn(operations),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace ipsecgw
