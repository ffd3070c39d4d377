// The control messages that a network with many tunnels and many routes causes.
#include <gtest/gtest.h>

#include "control_plane/scheduler/testing/admin_requests.h"
#include "shared/common/proto_conversion.h"
#include "simulator/faults.h"
#include "simulator/simulation.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::size_t node_count = 5;
constexpr std::uint32_t tunnel_count = 300;
constexpr int route_count = 10'000;
constexpr std::size_t max_bytes_per_tunnel = 400;
constexpr Vni large_vni = 1;

// The fleet's first tunnel shares the large network, and carries traffic over its first route.
class LargeNetworkTest : public ::testing::Test {
 protected:
  LargeNetworkTest() {
    cluster_.network.add_message_observer(
        [this](const Member& /*sender*/, const Member& /*recipient*/, const auto& message) {
          command_byte_count_ += message.tunnel_commands().ByteSizeLong();
          table_byte_count_ += message.route_table_update().ByteSizeLong();
        });
    simulation_.fleet.create_tunnel({});
    simulation_.fleet.create_tunnel({});
    simulation_.wait_for_convergence();
    for (std::uint32_t index = 0; index < tunnel_count; ++index) {
      simulation_.fleet.apply_change(
          make_create_tunnel(
              {.number = 1000 + index, .network = {get_network().tenant(), get_network().name()}}),
          [] {});
    }
    simulation_.run_for(1s);
  }

  void TearDown() override {
    command_byte_count_ = 0;
    simulation_.run_for(1s);
    EXPECT_EQ(command_byte_count_, 0U) << "a command is unconfirmed";
    for (const auto& [name, index] : state_.get_tunnels_by_name()) {
      if (state_.sessions.find_entry(index) != nullptr) continue;
      simulation_.fleet.apply_change(make_delete_tunnel(name), [] {});
    }
    simulation_.wait_for_convergence();
    EXPECT_EQ(cluster_.trace.get_result().violation, "");
  }

  [[nodiscard]] const proto::NetworkRecord& get_network() const {
    return *state_.networks.find_record(large_vni);
  }

  // The routes after the first are within one prefix, so their number changes no selector.
  void set_route_count(int count) {
    proto::AdminRequest request;
    request.mutable_update_network()->add_paths("routes");
    auto& network = *request.mutable_update_network()->mutable_network() = get_network();
    network.mutable_routes()->DeleteSubrange(1, network.routes_size() - 1);
    for (int index = 1; index < count; ++index) {
      proto::VxlanRoute& route = *network.add_routes() = get_network().routes(0);
      const std::string prefix = index == 1 ? "fd00::/16" : fmt::format("fd00:{:x}::/32", index);
      *route.mutable_prefix() = to_proto(IpPrefix::parse(prefix).value());
    }
    command_byte_count_ = table_byte_count_ = 0;
    simulation_.fleet.apply_change(request, [] {});
    simulation_.run_for(1s);
  }

  [[nodiscard]] TunnelIndex get_connected_index() const {
    return state_.get_tunnels_by_name().at(TunnelFleet::get_tunnel_name(0));
  }

  Simulation simulation_{{.node_count = node_count, .workers_per_node = 2, .domain_count = 5}};
  Cluster& cluster_ = simulation_.cluster;
  const ClusterState& state_ = cluster_.store.get_state();
  std::size_t command_byte_count_ = 0;
  std::size_t table_byte_count_ = 0;
};

TEST_F(LargeNetworkTest, SendsTheRoutesOncePerNode) {
  set_route_count(route_count);

  EXPECT_GT(command_byte_count_, tunnel_count);
  EXPECT_LT(command_byte_count_, tunnel_count * max_bytes_per_tunnel);
  EXPECT_GT(table_byte_count_, get_network().ByteSizeLong());
  EXPECT_LE(table_byte_count_, node_count * get_network().ByteSizeLong());
}

TEST_F(LargeNetworkTest, SendsOnlyTheChangedRoutesAndWritesNoSession) {
  // A controller knows the changes of a table from its first request on.
  for (int count = route_count - 8; count < route_count; ++count) set_route_count(count);
  const Revision expected_revision =
      state_.sessions.get_condition(get_connected_index()).mod_revision;

  for (const int count : {route_count, route_count - 1}) {
    set_route_count(count);
    EXPECT_GT(table_byte_count_, 0U);
    EXPECT_LT(table_byte_count_, node_count * 100);
  }
  EXPECT_EQ(state_.sessions.get_condition(get_connected_index()).mod_revision, expected_revision);
}

TEST_F(LargeNetworkTest, FailsOverWithCommandsOfTheUsualSize) {
  set_route_count(route_count);
  command_byte_count_ = 0;

  const auto& placement = *state_.placements.find_record(get_connected_index());
  const Task restart_node = crash_processes(cluster_, {cluster_.find_node(placement.worker())});
  const TimePoint crash_time = cluster_.loop.get_time();
  simulation_.run_for(1s);

  EXPECT_TRUE(simulation_.fleet.has_delivered_since(0, crash_time));
  EXPECT_LT(command_byte_count_, tunnel_count * max_bytes_per_tunnel);
  restart_node();
  simulation_.run_for(5s);
}

TEST_F(LargeNetworkTest, NewNodeFetchesTheRoutesDespiteLostAndReorderedMessages) {
  set_route_count(route_count);
  Process* node = &cluster_.add_node("new-node", "new-domain");
  simulation_.run_for(1s);
  const Task repair_link = add_two_way_fault(
      cluster_.network, {.sources = {node->get_address()},
                         .destinations = collect_other_addresses(cluster_, {node}),
                         .channel = Channel::control,
                         .loss_ratio = 0.3,
                         .delay_ratio = 0.3,
                         .duplication_ratio = 0.3,
                         .max_delay = 200ms});

  simulation_.fleet.apply_change(make_move_tunnel(TunnelFleet::get_tunnel_name(0), "new-node"),
                                 [] {});
  for (int count = route_count - 8; count < route_count; ++count) set_route_count(count);
  repair_link();
  simulation_.run_for(2s);

  EXPECT_EQ(cluster_.find_node(state_.placements.find_record(get_connected_index())->worker()),
            node);
}

}  // namespace
}  // namespace ipsecgw::simulator
