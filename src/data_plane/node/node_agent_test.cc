#include <gmock/gmock.h>

#include "data_plane/node/load_meter.h"
#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr Duration failure_timeout = ReplicatorOptions{}.failure_timeout;

class NodeAgentTest : public testing::Test, public NodeCluster {
 public:
  const proto::NodeStatus& get_status(std::size_t node_index) {
    return node_statuses[nodes[node_index].get_incarnation()];
  }

  void apply_directive(std::size_t node_index, const proto::NodeDirective& directive) {
    send_directive(node_index, directive);
    loop.run_for(settle_time);
  }

  void fail_owner(std::size_t node_index) {
    proto::NodeDirective directive = make_directive(node_index);
    directive.mutable_record()->set_state(proto::OWNER_STATE_FAILED);
    apply_directive(node_index, directive);
  }
};

TEST_F(NodeAgentTest, MissingRecordFailsOnlyAnOwnerThatHasSeenIt) {
  const OwnerId first_owner = nodes[0].get_owner_id();
  proto::NodeDirective directive = make_directive(0);
  directive.clear_record();
  apply_directive(0, directive);
  const OwnerId second_owner = to_owner_id(get_status(0).owner());
  EXPECT_NE(second_owner, first_owner);
  EXPECT_EQ(get_status(0).directive_revision(), 0);

  *directive.mutable_owner() = to_proto(second_owner);
  apply_directive(0, directive);
  EXPECT_EQ(to_owner_id(get_status(0).owner()), second_owner);
  EXPECT_EQ(get_status(0).directive_revision(), directive.revision());
}

TEST_F(NodeAgentTest, IgnoresOlderDirective) {
  const OwnerId owner = nodes[0].get_owner_id();
  proto::NodeDirective older_directive = make_directive(0);
  older_directive.clear_record();
  apply_directive(0, make_directive(0));
  apply_directive(0, older_directive);
  EXPECT_EQ(nodes[0].get_owner_id(), owner);
}

TEST_F(NodeAgentTest, KeepsWitnessedLedgersWhenItsOwnerFails) {
  place_tunnel(get_worker(0));
  send_inbound(5);
  loop.run_for(settle_time);
  fail_owner(1);
  fail_owner(2);
  seal_owner(get_worker(0).owner);
  isolate_address(get_node_address(3));
  admit_owner(1);
  commit_acquire(get_worker(1));
  place_tunnel(get_worker(1));
  for (const PacketId id : {5, 6}) send_inbound(id);
  EXPECT_THAT(collect_delivered_ids(), ElementsAre(5, 6));
}

TEST_F(NodeAgentTest, DepartureOfAnIdleTunnelAnnouncesItsEarlierCounts) {
  place_tunnel(get_worker(0));
  send_inbound(1);
  // The first periodic collection takes the count, between two statuses.
  loop.run_for(LoadMeter::interval + settle_time);
  ASSERT_FALSE(get_status(0).has_unstored_traffic());

  move_tunnel(get_worker(1));

  EXPECT_TRUE(get_status(0).has_unstored_traffic());
}

TEST_F(NodeAgentTest, FailedOwnerLeavesNoCountsToItsSuccessor) {
  place_tunnel(get_worker(0));
  send_inbound(1);
  loop.run_for(settle_time);
  move_tunnel(get_worker(1));
  ASSERT_TRUE(get_status(0).has_unstored_traffic());

  fail_owner(0);

  EXPECT_FALSE(get_status(0).has_unstored_traffic());
}

TEST_F(NodeAgentTest, EveryControllerLearnsOfAWipedStandbyCopy) {
  const auto holder = control_network.create_transport(loop, {{9, 9}, Role::controller});
  std::vector<std::uint64_t> copy_versions;
  holder->set_message_handler([&](const Member& /*sender*/, const proto::ControlMessage& message) {
    for (const proto::TunnelStatus& status : message.tunnel_statuses().standbys()) {
      copy_versions.push_back(status.sa_set_version());
    }
  });
  proto::ControlMessage message;
  proto::AcquireCommand& copy = *message.mutable_tunnel_commands()->add_standbys() = command;
  *copy.mutable_worker() = to_proto(get_worker(1));
  holder->send_message(nodes[1].get_incarnation(), message);
  loop.run_for(settle_time);
  ASSERT_EQ(nodes[1].get_standby_copy_count(), 1U);

  copy.clear_sa_set();
  send_message(get_worker(1).owner, message);
  loop.run_for(settle_time);

  ASSERT_EQ(nodes[1].get_standby_copy_count(), 0U);
  EXPECT_EQ(copy_versions.back(), 0U);
}

TEST_F(NodeAgentTest, StatusHasTheDigestOfTheRunningTenures) {
  const auto get_tenure = [&](std::size_t node) {
    return make_tenure_id(get_worker(node), command.tunnel_index(), command.epoch());
  };
  place_tunnel(get_worker(0));
  loop.run_for(1s);
  EXPECT_EQ(get_status(0).tenure_digest(), get_tenure(0));

  move_tunnel(get_worker(1));
  loop.run_for(1s);

  EXPECT_EQ(get_status(0).tenure_digest(), 0U);
  EXPECT_EQ(get_status(1).tenure_digest(), get_tenure(1));
}

TEST_F(NodeAgentTest, ReportsSilenceAndFailsProbesWithoutQuorum) {
  const auto probe_worker = [&] {
    frontends[0].send_record(get_worker(0), {.type = LinkRecordType::probe_request});
    loop.run_for(settle_time);
    return frontends[0].get_probe_response_count();
  };
  EXPECT_EQ(probe_worker(), 1);
  isolate_from_nodes(0);
  loop.run_for(failure_timeout + 20ms);
  EXPECT_EQ(probe_worker(), 1);
  EXPECT_THAT(get_status(0).silent_witnesses(), SizeIs(3));
  ASSERT_THAT(get_status(1).silent_owners(), SizeIs(1));
  EXPECT_EQ(to_owner_id(get_status(1).silent_owners(0)), nodes[0].get_owner_id());
}

TEST_F(NodeAgentTest, FreesLedgerOfObsoleteOwner) {
  const OwnerId failed_owner = nodes[0].get_owner_id();
  fail_owner(0);
  loop.run_for(2 * failure_timeout);
  EXPECT_THAT(get_status(1).witnessed_owners(), SizeIs(3));
  proto::NodeDirective directive = make_directive(1);
  *directive.add_obsolete_owners() = to_proto(failed_owner);
  apply_directive(1, directive);
  loop.run_for(2 * failure_timeout);
  EXPECT_THAT(get_status(1).witnessed_owners(), SizeIs(2));
}

TEST_F(NodeAgentTest, ProposedWitnessSetIsReportedOnlyOnceEveryWorkerHasCopiedItsLedger) {
  const Endpoint second_worker = to_endpoint(nodes[0].get_descriptor().workers(1).ledger());
  drop_datagrams(
      [&](const ReceivedDatagram& datagram) { return datagram.source == second_worker; });
  proto::NodeDirective directive = make_directive(0);
  proto::WitnessSet& proposed_set = *directive.mutable_record()->mutable_proposed_witness_set();
  proposed_set.mutable_witnesses()->RemoveLast();
  proposed_set.set_generation(2);
  apply_directive(0, directive);
  loop.run_for(20ms);
  EXPECT_EQ(get_status(0).witness_set().witnesses_size(), 3);
  heal_network();
  loop.run_for(100ms);
  EXPECT_EQ(get_status(0).witness_set().witnesses_size(), 2);
}

TEST_F(NodeAgentTest, InstallsLargeBatchOverManyIterations) {
  constexpr TunnelIndex tunnel_count = 2000;
  const WorkerId worker = get_worker(0);
  *command.mutable_worker() = to_proto(worker);
  proto::ControlMessage message;
  for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
    command.set_tunnel_index(index);
    *command.mutable_sa_set()->mutable_child_sas(0) = make_test_sa(index, command.epoch(), index);
    *message.mutable_tunnel_commands()->add_acquires() = command;
  }
  send_message(worker.owner, message);

  const WorkerCounters& counters = get_counters(worker);
  wait_until([&] { return counters.tunnel_count > 0; });
  EXPECT_EQ(counters.tunnel_count, WorkerHost::max_commands_per_iteration);
  loop.run_for(settle_time);
  EXPECT_THAT(tunnel_statuses[worker], SizeIs(tunnel_count));
  for (const auto& [index, status] : tunnel_statuses[worker]) {
    ASSERT_EQ(status.phase(), proto::TUNNEL_PHASE_ACTIVE) << "tunnel_index=" << index;
  }
}

TEST(WorkerMetricsTest, SumsTheCountersOfAllWorkers) {
  std::array<WorkerCounters, 2> workers;
  workers[0].outbound.count_packet(100);
  workers[1].outbound.count_packet(40);
  const std::array<const WorkerCounters*, 2> pointers{&workers.front(), &workers.back()};
  const std::vector<Metric> metrics = collect_worker_metrics(pointers);
  const auto metric = std::ranges::find(metrics, "ipsecgw_node_bytes_total", &Metric::name);
  ASSERT_NE(metric, metrics.end());
  EXPECT_THAT(metric->samples[1].labels, ElementsAre(testing::Pair("direction", "outbound")));
  EXPECT_EQ(metric->samples[1].value, 140);
}

}  // namespace
}  // namespace ipsecgw
