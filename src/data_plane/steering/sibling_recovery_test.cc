#include "data_plane/steering/sibling_recovery.h"

#include <gmock/gmock.h>

#include "data_plane/steering/testing/steering_messages.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {
namespace {

constexpr LivenessTimings sibling_timings{300ms};
constexpr WorkerId first_worker{{1, 1}, 0};
constexpr WorkerId second_worker{{1, 2}, 0};

struct RecoveringFrontend final : SiblingRecovery::Listener {
  RecoveringFrontend(EventLoop& loop, MemoryNetwork& network, std::uint64_t number)
      : transport(network.create_transport(loop, {{7, number}, Role::frontend})),
        recovery(loop, *transport, record, sibling_timings, *this),
        timer(loop) {
    *record.mutable_incarnation() = to_proto(IncarnationId{7, number});
    transport->set_message_handler([this](const Member& sender, const auto& message) {
      recovery.handle_message(sender, message.sibling_message());
    });
    timer.start_periodic(sibling_timings.heartbeat_interval, [this] {
      recovery.handle_heartbeat({has_controller, /*has_unresponsive_node=*/false, &subscription});
    });
  }

  void apply_sibling_update(proto::SteeringUpdate update) override {
    recovery.get_table().apply_update(update);
    if (update.sequence_number() == 1) received.Clear();
    received.MergeFrom(update);
  }
  void introduce_frontend(const proto::FrontendRecord& /*sibling*/) override {
    ++introduction_count;
  }

  proto::FrontendRecord record;
  proto::SteeringSubscription subscription;
  std::unique_ptr<Transport> transport;
  SiblingRecovery recovery;
  Timer timer;
  bool has_controller = false;
  proto::SteeringUpdate received;
  int introduction_count = 0;
};

class SiblingRecoveryTest : public testing::Test {
 protected:
  static proto::SteeringUpdate make_table(TunnelIndex tunnel_count) {
    proto::SteeringUpdate update;
    update.set_sequence_number(1);
    update.set_is_complete(true);
    *update.add_nodes()->mutable_owner() = to_proto(first_worker.owner);
    update.add_networks()->set_vni(100);
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      proto::SteeringTunnel& tunnel = *update.add_tunnels();
      *tunnel.mutable_target() = make_tunnel_target(index, 10, first_worker);
      tunnel.set_is_target_active(true);
    }
    return update;
  }

  VirtualEventLoop loop_;
  MemoryNetwork network_;
  RecoveringFrontend source_{loop_, network_, 1};
  RecoveringFrontend newcomer_{loop_, network_, 2};
};

TEST_F(SiblingRecoveryTest, CopiesALargeTableFromOneOfSeveralSiblingsDespiteLoss) {
  RecoveringFrontend other(loop_, network_, 3);
  const proto::SteeringUpdate table = make_table(20'000);
  source_.recovery.get_table().apply_update(table);
  other.recovery.get_table().apply_update(table);
  network_.set_delivery_policy([count = 0](const auto&...) mutable {
    return std::vector<Duration>(++count == 5 ? 0 : 1, 1ms);
  });

  loop_.run_for(3s);

  EXPECT_GT(newcomer_.received.sequence_number(), 2U);
  EXPECT_TRUE(newcomer_.received.is_complete());
  EXPECT_EQ(newcomer_.received.tunnels_size(), table.tunnels_size());
  EXPECT_EQ(newcomer_.received.networks_size(), 1);
  EXPECT_EQ(source_.introduction_count + other.introduction_count, 1);
}

TEST_F(SiblingRecoveryTest, CopiesTheTargetThatIsSteeredToAndTheFailedOwners) {
  TableCopy& table = source_.recovery.get_table();
  table.apply_update(make_table(2));
  proto::SteeringUpdate moves;
  for (const TunnelIndex index : {1, 2}) {
    *moves.add_tunnels()->mutable_target() = make_tunnel_target(index, 12, second_worker);
  }
  table.apply_update(moves);
  table.apply_target(make_tunnel_target(2, 12, second_worker));
  *source_.subscription.add_failed_owners() = to_proto(first_worker.owner);

  loop_.run_for(1s);

  ASSERT_EQ(newcomer_.received.tunnels_size(), 2);
  EXPECT_EQ(to_worker_id(newcomer_.received.tunnels(0).target().worker()), first_worker);
  EXPECT_EQ(to_worker_id(newcomer_.received.tunnels(1).target().worker()), second_worker);
  EXPECT_EQ(newcomer_.received.failed_owners_size(), 1);
}

TEST_F(SiblingRecoveryTest, OmitsWhatALaterStreamHasOmitted) {
  source_.recovery.get_table().apply_update(make_table(3));
  source_.recovery.get_table().apply_update(make_table(1));
  loop_.run_for(1s);
  EXPECT_EQ(newcomer_.received.tunnels_size(), 1);
}

TEST_F(SiblingRecoveryTest, GivesNoTableToAnotherGroup) {
  source_.recovery.get_table().apply_update(make_table(1));
  newcomer_.record.mutable_group()->set_name("other");
  loop_.run_for(3s);
  EXPECT_FALSE(newcomer_.recovery.get_table().is_complete());
  EXPECT_EQ(source_.introduction_count, 0);
}

TEST_F(SiblingRecoveryTest, TakesNoTableAfterAChangeOfGeneration) {
  source_.recovery.get_table().apply_update(make_table(1));
  newcomer_.recovery.refuse_tables();
  loop_.run_for(3s);
  EXPECT_FALSE(newcomer_.recovery.get_table().is_complete());
}

TEST_F(SiblingRecoveryTest, AsksOnlyWhileNoControllerAnswers) {
  source_.recovery.get_table().apply_update(make_table(1));
  newcomer_.has_controller = true;
  loop_.run_for(3s);
  EXPECT_FALSE(newcomer_.recovery.get_table().is_complete());

  newcomer_.has_controller = false;
  loop_.run_for(1s);
  EXPECT_TRUE(newcomer_.recovery.get_table().is_complete());
}

}  // namespace
}  // namespace ipsecgw
