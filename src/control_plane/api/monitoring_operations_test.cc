#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/scheduler/free_capacity.h"
#include "control_plane/scheduler/member_roster.h"
#include "control_plane/scheduler/transfer_recorder.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

TEST_F(ApiServiceTest, HistoryKeepsAPeakThatHasLeftTheShorterRange) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(5s);
  send_request("DELETE", office_path);
  loop.run_for(11min);

  const Json recent_samples = get_json("/v1/pool/history")["samples"];
  EXPECT_EQ(recent_samples.size(), PoolHistory::max_sample_count);
  EXPECT_EQ(recent_samples[0]["committed_demand"], 0);
  const Json week_samples = get_json("/v1/pool/history?range=7d")["samples"];
  ASSERT_EQ(week_samples.size(), 1);
  EXPECT_EQ(week_samples[0]["committed_demand"], 0.02);
  EXPECT_EQ(week_samples[0]["node_count"], 3);
  EXPECT_EQ(get_json("/v1/pool/history?range=2h")["field"], "range");
}

class MonitoringTest : public ApiServiceTest {
 protected:
  MonitoringTest() { recorder_->set_lease(lease_); }

  void restart_recorder() {
    recorder_.emplace(controller_.context);
    recorder_->set_lease(lease_);
  }

  void drain_nodes(const std::vector<std::string>& names) {
    ASSERT_EQ(send_request("POST", "/v1/nodes/drain", {{"nodes", names}}).status, HttpStatus::ok);
    loop.run_for(1s);
  }

  void remove_node(const std::string& name) {
    const OwnerId owner = std::ranges::find_if(state.nodes.get_entries(), [&](const auto& entry) {
                            return entry.second.record.node().name() == name;
                          })->first;
    control_plane.fail_node(owner);
    loop.run_for(1s);
    control_plane.remove_node(owner);
    loop.run_for(1s);
  }

  Lease lease_{1, {"absent key"}};
  MemberRoster roster_{controller_.context, lease_};
  std::optional<TransferRecorder> recorder_{std::in_place, controller_.context};
};

TEST_F(MonitoringTest, TransfersOmitAFirstPlacementAndListAMove) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(1s);
  EXPECT_TRUE(get_json("/v1/pool/transfers")["transfers"].empty());
  const Json source = get_json(office_path)["node"];

  const Json target = post_json(office_path + "/move")["node"];
  loop.run_for(1s);

  const Json transfers = get_json("/v1/pool/transfers")["transfers"];
  ASSERT_EQ(transfers.size(), 1);
  EXPECT_EQ(transfers[0]["kind"], "move");
  EXPECT_EQ(transfers[0]["first_tunnel"], "acme/office");
  EXPECT_EQ(transfers[0]["source_node"], source);
  EXPECT_EQ(transfers[0]["target_nodes"], Json::array({target}));
}

TEST_F(MonitoringTest, TransfersContinueAcrossTakeoversAndKeepTheLatestGroups) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(1s);
  for (int count = 0; count < 110; ++count) {
    if (count % 7 == 0) restart_recorder();
    post_json(office_path + "/move");
    loop.run_for(3s);
  }

  const Json transfers = get_json("/v1/pool/transfers")["transfers"];
  ASSERT_EQ(transfers.size(), 100);
  EXPECT_EQ(transfers[0]["number"], 110);
  EXPECT_EQ(get_json("/v1/pool/transfers/11")["tunnels"], Json::array({"acme/office"}));
  EXPECT_EQ(get_json("/v1/pool/transfers/10")["status"], 404);
  send_request("DELETE", office_path);
  EXPECT_EQ(get_json("/v1/pool/transfers/11")["tunnels"], Json::array());
}

TEST_F(MonitoringTest, SuccessorStoresEachTransferThatTheSchedulerHasNotStoredOnce) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(1s);
  TransferRecorder successor(controller_.context);
  for (int count = 0; count < 3; ++count) {
    if (count == 1) recorder_.reset();
    post_json(office_path + "/move");
    loop.run_for(3s);
  }
  ASSERT_EQ(get_json("/v1/pool/transfers")["transfers"].size(), 1);

  successor.set_lease(lease_);
  loop.run_for(3s);

  const Json transfers = get_json("/v1/pool/transfers")["transfers"];
  ASSERT_EQ(transfers.size(), 3);
  for (const Json& transfer : transfers) EXPECT_EQ(transfer["tunnel_count"], 1);
}

TEST_F(MonitoringTest, TransferSurvivesTheRestartOfEveryController) {
  post_json(tunnels_path, make_tunnel());
  loop.run_for(1s);
  recorder_.reset();
  const Json target = post_json(office_path + "/move")["node"];

  for (int count = 0; count < 2; ++count) {
    restart_recorder();
    loop.run_for(3s);

    const Json transfers = get_json("/v1/pool/transfers")["transfers"];
    ASSERT_EQ(transfers.size(), 1);
    EXPECT_EQ(transfers[0]["tunnel_count"], 1);
    EXPECT_EQ(transfers[0]["target_nodes"], Json::array({target}));
  }
}

TEST_F(MonitoringTest, FailedNodeStaysUntilItIsForgottenButADrainedOneDoesNot) {
  const auto forget_member = [&](const char* name) {
    return post_json("/v1/cluster/forget", {{"name", name}})["was_lost"];
  };
  drain_nodes({"n0"});
  remove_node("n0");
  remove_node("n1");
  loop.run_for(10min);

  const Json nodes = get_json("/v1/pool")["nodes"];
  ASSERT_EQ(nodes.size(), 2);
  EXPECT_EQ(nodes[0]["name"], "n1");
  EXPECT_EQ(nodes[0]["state"], "failed");
  EXPECT_EQ(forget_member("n2"), false);
  EXPECT_EQ(forget_member("n1"), true);
  EXPECT_EQ(get_json("/v1/pool")["nodes"].size(), 1);
}

TEST_F(MonitoringTest, TunnelWithoutFallbackIsAnUnreadyReason) {
  const auto list_reasons = [&] { return get_json("/v1/cluster")["unready_reasons"].dump(); };
  post_json(tunnels_path, make_tunnel());
  remove_node("n0");
  EXPECT_THAT(list_reasons(), testing::Not(testing::HasSubstr("fallback")));

  remove_node("n1");

  EXPECT_THAT(list_reasons(), testing::HasSubstr("no fallback node for 1 of 1 tunnels"));
}

TEST_F(MonitoringTest, LackOfTheFailureReserveIsAnUnreadyReason) {
  const auto list_reasons = [&] { return get_json("/v1/cluster")["unready_reasons"].dump(); };
  TestControlPlane::Controller& scheduler = control_plane.get_controller(0);
  const FreeCapacityPublisher publisher(scheduler.context,
                                        {1, state.leases.get_condition(scheduler_lease_index)},
                                        scheduler.service->get_reservations(), [] { return true; });
  ASSERT_LT(create_tunnels(30, {.rate = {100'000'000, 100}}), 30);
  loop.run_for(1s);
  EXPECT_THAT(list_reasons(), testing::Not(testing::HasSubstr("failure reserve")));

  remove_node("n0");
  EXPECT_THAT(list_reasons(), testing::HasSubstr("for its commitments and failure reserve"));

  add_nodes(2);
  loop.run_for(1min);
  EXPECT_THAT(list_reasons(), testing::Not(testing::HasSubstr("failure reserve")));
}

TEST_F(MonitoringTest, MoveOfATunnelDoesNotFindASession) {
  post_json(tunnels_path, make_tunnel());
  const TunnelIndex index = state.get_tunnels_by_name().at({"acme", "office"});
  proto::TunnelRecord session = *state.tunnels.find_record(index);
  session.mutable_remote_session()->set_user("alice");
  control_plane.put_record(&ClusterState::tunnels, index, session);
  const WorkerId worker = to_worker_id(state.assignments.find_record(index)->worker());

  EXPECT_EQ(send_request("POST", office_path + "/move").status, HttpStatus::not_found);
  EXPECT_EQ(to_worker_id(state.assignments.find_record(index)->worker()), worker);
}

TEST_F(MonitoringTest, ChildSaCountIncludesChildrenThatOnlyReceive) {
  post_json(tunnels_path, make_tunnel());
  proto::SessionRecord session;
  session.set_child_sa_count(1);
  while (session.child_sas_size() < 17) session.add_child_sas();
  control_plane.put_record(&ClusterState::sessions,
                           state.get_tunnels_by_name().at({"acme", "office"}), session);

  EXPECT_EQ(get_json(office_path)["child_sa_count"], 17);
}

}  // namespace
}  // namespace ipsecgw
