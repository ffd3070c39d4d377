#include "control_plane/controller/message_backlog.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace ipsecgw
