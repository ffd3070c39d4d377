#include <gmock/gmock.h>

#include "control_plane/scheduler/dry_run.h"
#include "control_plane/scheduler/testing/admin_harness.h"
#include "control_plane/store/unknown_vnis.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;

class RetiredVnisTest : public testing::Test, public AdminHarness {
 protected:
  RetiredVnisTest() {
    add_nodes(4);
    control_plane.put_record(&ClusterState::expected_nodes, "n0", {});
    EXPECT_TRUE(run_request(make_create_tenant("other")));
    report_timer_.start_periodic(75ms, [this] { report_tables(); });
  }

  void delete_network() { ASSERT_TRUE(run_request(make_delete_network({"acme", "prod"}))); }
  std::string reuse_vni(const std::string& tenant = "other") {
    return format_outcome(run_request(make_create_network({tenant, "prod"}, 1)));
  }
  void report_tables() {
    proto::SteeringSubscription subscription;
    subscription.set_complete_revision(table_revision_.value_or(state.get_revision()));
    for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
      std::optional<AdminService>& service = control_plane.get_controller(index).service;
      if (!service) continue;
      for (const auto& [frontend, entry] : state.frontends.get_entries()) {
        service->get_retired_vnis().handle_subscription(frontend, subscription);
      }
    }
  }

  std::optional<Revision> table_revision_;  // Of the front ends. Default: the store's.
  Timer report_timer_{loop};
};

TEST_F(RetiredVnisTest, RequestWaitsForTheRelease) {
  delete_network();
  EXPECT_EQ(reuse_vni(), "ok");
  EXPECT_THAT(state.retired_vnis.get_entries(), testing::IsEmpty());
}

TEST_F(RetiredVnisTest, DeletedTunnelReservesTheVniUntilItsRemoval) {
  ASSERT_EQ(create_tunnels(1), 1);
  control_plane.set_shards_paused(true);
  ASSERT_TRUE(run_request(make_delete_tunnel({"acme", "t0"})));
  delete_network();
  control_plane.elect_scheduler(1);
  EXPECT_THAT(reuse_vni(), HasSubstr("is still being removed"));

  control_plane.set_shards_paused(false);
  EXPECT_EQ(reuse_vni(), "ok");
}

TEST_F(RetiredVnisTest, FrontendReservesTheVniUntilItsTableLacksTheNetwork) {
  table_revision_ = state.get_revision();
  delete_network();
  const Revision deletion_revision = state.retired_vnis.find_entry(1)->mod_revision;
  table_revision_ = deletion_revision - 1;
  EXPECT_THAT(reuse_vni(), HasSubstr("may still be forwarded by front end"));

  table_revision_ = deletion_revision;
  EXPECT_EQ(reuse_vni(), "ok");
}

TEST_F(RetiredVnisTest, EvictedFrontendReservesTheVni) {
  control_plane.put_record(&ClusterState::expected_frontends, "edge-1", {});
  delete_network();
  EXPECT_THAT(reuse_vni(), HasSubstr("front end 'edge-1'"));

  DryRun dry_run(control_plane.get_controller(1).context, {}, /*tenant=*/"");
  while (dry_run.load_next_record()) {
  }
  EXPECT_THAT(format_outcome(dry_run.check_request(make_create_network({"other", "prod"}, 1))),
              HasSubstr("front end 'edge-1'"));
}

TEST_F(RetiredVnisTest, EvictedNodeReservesTheVniUntilItJoinsAgain) {
  control_plane.fail_node(owners[0]);
  delete_network();
  EXPECT_THAT(reuse_vni(), HasSubstr("node 'n0'"));
  control_plane.remove_node(owners[0]);
  EXPECT_THAT(reuse_vni(), HasSubstr("node 'n0'"));

  control_plane.add_node({.name = "n0"});
  EXPECT_EQ(reuse_vni(), "ok");
}

TEST_F(RetiredVnisTest, OnlyTheSameTenantMayReuseAReservedVni) {
  control_plane.fail_node(owners[0]);
  delete_network();
  EXPECT_EQ(reuse_vni("acme"), "ok");

  delete_network();
  ASSERT_TRUE(run_request(make_delete_tenant("acme")));
  ASSERT_TRUE(run_request(make_create_tenant("acme")));
  EXPECT_THAT(reuse_vni("acme"), HasSubstr("node 'n0'"));
}

TEST_F(RetiredVnisTest, UnknownVnisAreReservedUntilEveryMemberHasReturned) {
  control_plane.fail_node(owners[0]);
  delete_network();
  control_plane.put_record(&ClusterState::retired_vnis, unknown_vnis_key, {});
  loop.run_for(1s);  // After a restore, controllers start with the record.
  const auto create_network = [this] {
    return format_outcome(run_request(make_create_network({"other", "lan"}, 2)));
  };
  EXPECT_THAT(create_network(), HasSubstr("node 'n0'"));
  EXPECT_THAT(reuse_vni("acme"), HasSubstr("node 'n0'"));

  control_plane.add_node({.name = "n0"});
  EXPECT_THAT(create_network(), HasSubstr("cluster confirm-frontends"));

  control_plane.put_record(&ClusterState::expected_frontends, "edge-1", {});
  Transaction confirmation;
  add_frontend_confirmation(state, confirmation);
  control_plane.get_controller(0).store.commit_transaction(confirmation, [](CommitOutcome) {});
  EXPECT_THAT(create_network(), HasSubstr("front end 'edge-1'"));

  Transaction removal;
  state.expected_frontends.add_delete(removal, "edge-1");
  control_plane.get_controller(0).store.commit_transaction(removal, [](CommitOutcome) {});
  EXPECT_EQ(create_network(), "ok");
}

TEST_F(RetiredVnisTest, TenantOfTheRecordsRevisionCountsAsAnother) {
  control_plane.fail_node(owners[0]);
  delete_network();
  const proto::TenantRecord tenant = *state.tenants.find_record("acme");
  ASSERT_TRUE(run_request(make_delete_tenant("acme")));

  // A repair of the store writes many records in one revision.
  Transaction rewrite;
  state.retired_vnis.add_put(rewrite, 1, *state.retired_vnis.find_record(1));
  state.tenants.add_put(rewrite, "acme", tenant);
  control_plane.get_controller(0).store.commit_transaction(rewrite, [](CommitOutcome) {});
  loop.run_for(1s);
  control_plane.elect_scheduler(1);

  EXPECT_THAT(reuse_vni("acme"), HasSubstr("node 'n0'"));
}

TEST_F(RetiredVnisTest, DamagedNetworkReservesTheVniUntilTheRelease) {
  control_plane.fail_node(owners[0]);
  control_plane.get_controller(0).service.reset();
  control_plane.put_raw_value(state.networks.get_condition(1).key, "damaged");
  control_plane.elect_scheduler(0);
  EXPECT_THAT(reuse_vni(), HasSubstr("node 'n0'"));

  control_plane.add_node({.name = "n0"});
  EXPECT_EQ(reuse_vni(), "ok");
}

TEST_F(RetiredVnisTest, DamagedRecordReservesTheVniUntilTheRelease) {
  control_plane.fail_node(owners[0]);
  delete_network();
  control_plane.put_raw_value(state.retired_vnis.get_condition(1).key, "damaged");
  EXPECT_THAT(reuse_vni(), HasSubstr("node 'n0'"));

  control_plane.add_node({.name = "n0"});
  EXPECT_EQ(reuse_vni(), "ok");
}

}  // namespace
}  // namespace ipsecgw
