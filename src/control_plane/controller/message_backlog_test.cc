#include "control_plane/controller/message_backlog.h"

#include <gtest/gtest.h>

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/hex.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

proto::ControlMessage make_ike_message(std::string_view exchange_type_hex) {
  proto::ControlMessage message;
  message.mutable_ike_datagram()->set_payload(copy_to_string(decode_hex(
      fmt::format("010101010101010100000000000000000020{}08000000000000001c", exchange_type_hex))));
  return message;
}

TEST(MessageBacklogTest, FloodOfHandshakesDelaysNoHeartbeatAndDropsNoLivenessCheck) {
  constexpr int flood_count = 100'000;
  VirtualEventLoop loop;
  std::map<std::string, int> counts;
  const ClusterState state;
  MessageBacklog backlog(loop, state, [&](const Member&, const proto::ControlMessage& message) {
    ++counts[message.SerializeAsString()];
  });
  const proto::ControlMessage sa_init = make_ike_message("22");
  const proto::ControlMessage liveness_check = make_ike_message("25");
  proto::ControlMessage heartbeat;
  heartbeat.mutable_controller_heartbeat();

  for (int index = 0; index < flood_count; ++index) backlog.handle_message({}, sa_init);
  backlog.handle_message({}, liveness_check);
  backlog.handle_message({}, heartbeat);

  EXPECT_EQ(counts, (std::map<std::string, int>{{heartbeat.SerializeAsString(), 1}}));
  loop.run_for(1ms);
  EXPECT_EQ(counts[liveness_check.SerializeAsString()], 1);
  const int handled_count = counts[sa_init.SerializeAsString()];
  EXPECT_GT(handled_count, 10'000);
  EXPECT_LT(handled_count, 20'000);
  double drop_count = 0;
  const Metric drops = backlog.collect_metrics().back();
  for (const auto& sample : drops.samples) drop_count += sample.value;
  EXPECT_EQ(drop_count, flood_count - handled_count);
}

TEST(MessageBacklogTest, FloodOfSignInsDropsNoRekeyAndThrottlesNewHandshakes) {
  VirtualEventLoop loop;
  std::map<std::string, int> counts;
  const ClusterState state;
  MessageBacklog backlog(loop, state, [&](const Member&, const proto::ControlMessage& message) {
    ++counts[message.SerializeAsString()];
  });
  const proto::ControlMessage sa_init = make_ike_message("22");
  const proto::ControlMessage auth = make_ike_message("23");
  const proto::ControlMessage rekey = make_ike_message("24");
  backlog.handle_message({}, sa_init);
  loop.run_for(1ms);

  for (int index = 0; index < 100'000; ++index) backlog.handle_message({}, auth);
  backlog.handle_message({}, rekey);
  backlog.handle_message({}, sa_init);
  loop.run_for(1ms);

  EXPECT_EQ(counts[rekey.SerializeAsString()], 1);
  EXPECT_EQ(counts[sa_init.SerializeAsString()], 1);
}

TEST(MessageBacklogTest, FloodOfSignInsDropsNoChange) {
  VirtualEventLoop loop;
  int change_count = 0;
  const ClusterState state;
  MessageBacklog backlog(loop, state, [&](const Member&, const proto::ControlMessage& message) {
    change_count += message.admin_request().has_create_tunnel() ? 1 : 0;
  });
  proto::ControlMessage message;
  message.mutable_admin_request()->mutable_open_session();

  for (int index = 0; index < 100'000; ++index) backlog.handle_message({}, message);
  message.mutable_admin_request()->mutable_create_tunnel();
  backlog.handle_message({}, message);
  loop.run_for(1ms);

  EXPECT_EQ(change_count, 1);
}

TEST(MessageBacklogTest, EvictionThrottlesIkeForAShortTime) {
  VirtualEventLoop loop;
  ClusterState state;
  int handled_count = 0;
  MessageBacklog backlog(loop, state, [&](const auto&...) { ++handled_count; });
  const auto send_liveness_checks = [&] {
    for (int index = 0; index < 10; ++index) {
      backlog.handle_message({}, make_ike_message("25"));
      loop.run_for(1ms);
    }
  };
  proto::NodeRecord node;
  node.set_state(proto::OWNER_STATE_FAILED);
  Transaction eviction;
  state.nodes.add_put(eviction, OwnerId{1, 1}, node);
  ASSERT_TRUE(state.apply_update({1, {{eviction.writes[0].key, eviction.writes[0].value, 1, 1}}}));

  send_liveness_checks();
  EXPECT_EQ(handled_count, 1);
  loop.run_for(200ms);
  send_liveness_checks();
  EXPECT_EQ(handled_count, 20);
}

TEST(MessageBacklogTest, LongFailoverThrottlesOnlyItsFirstSecond) {
  VirtualEventLoop loop;
  ClusterState state;
  int handled_count = 0;
  MessageBacklog backlog(loop, state, [&](const auto&...) { ++handled_count; });
  const auto put_record = [&](const auto& table, const auto& key, const auto& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    const Revision revision = state.get_revision() + 1;
    const StoreWrite& write = transaction.writes[0];
    ASSERT_TRUE(state.apply_update({revision, {{write.key, write.value, revision, revision}}}));
  };
  proto::NodeRecord node;
  node.set_state(proto::OWNER_STATE_FAILED);
  put_record(state.nodes, OwnerId{1, 1}, node);
  proto::PlacementRecord placement;
  *placement.add_predecessors()->mutable_worker() = to_proto(WorkerId{{1, 1}, 0});
  const auto run_failover = [&](int step_count) {
    for (int step = 0; step < step_count; ++step) {
      put_record(state.placements, TunnelIndex{1}, placement);
      backlog.handle_message({}, make_ike_message("25"));
      loop.run_for(10ms);
    }
    return backlog.collect_metrics().front();
  };
  const auto has_backlog = [](const Metric& metric) {
    return std::ranges::any_of(metric.samples, [](const auto& sample) { return sample.value > 0; });
  };

  EXPECT_TRUE(has_backlog(run_failover(90)));
  EXPECT_FALSE(has_backlog(run_failover(21)));
  EXPECT_EQ(handled_count, 111);
}

}  // namespace
}  // namespace ipsecgw
