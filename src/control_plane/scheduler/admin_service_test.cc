// Configuration rules, and at-most-once execution under faults.
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/admin_harness.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using CallBehavior = MemoryStoreClient::CallBehavior;

class AdminServiceTest : public testing::Test, public AdminHarness {
 protected:
  AdminServiceTest() { add_nodes(4); }

  std::string get_outcome(const proto::AdminRequest& request) {
    return format_outcome(run_request(request));
  }
};

TEST_F(AdminServiceTest, RefusesDuplicateNamesAndVnis) {
  ASSERT_EQ(create_tunnels(1), 1);
  ASSERT_EQ(get_outcome(make_create_tenant("other")), "ok");

  EXPECT_EQ(get_outcome(make_create_tenant("acme")), "name: tenant 'acme' already exists");
  EXPECT_EQ(get_outcome(make_create_network({"acme", "prod"}, 2)),
            "name: network 'acme/prod' already exists");
  EXPECT_EQ(get_outcome(make_create_network({"other", "prod"}, 1)),
            "vni: another network has VNI 1");
  EXPECT_EQ(get_outcome(make_create_tunnel({.remote_prefix = "10.9.0.0/16"})),
            "name: tunnel 'acme/t0' already exists");
}

TEST_F(AdminServiceTest, RefusesMissingParents) {
  EXPECT_EQ(get_outcome(make_create_network({"other", "prod"}, 2)),
            "tenant: 'other' does not exist");
  EXPECT_EQ(get_outcome(make_create_tunnel({.network = {"acme", "test"}})),
            "network: 'acme/test' does not exist");
}

TEST_F(AdminServiceTest, PrefixesConflictOnlyWithinOneNetwork) {
  ASSERT_EQ(get_outcome(make_create_tunnel({.number = 1, .remote_prefix = "10.1.0.0/16"})), "ok");
  EXPECT_THAT(get_outcome(make_create_tunnel({.remote_prefix = "10.1.0.0/16"})),
              HasSubstr("10.1.0.0/16 is also a prefix of tunnel 't1'"));
  std::uint32_t number = 10;
  for (const char* prefix : {"10.1.0.0/24", "10.1.255.255", "10.0.0.0/8", "0.0.0.0/0"}) {
    EXPECT_EQ(get_outcome(make_create_tunnel({.number = ++number, .remote_prefix = prefix})), "ok");
    EXPECT_THAT(get_outcome(make_create_tunnel({.remote_prefix = prefix})),
                HasSubstr(fmt::format("is also a prefix of tunnel 't{}'", number)));
  }
  EXPECT_THAT(get_outcome(make_create_tunnel({.remote_prefix = "192.168.0.0/24"})),
              HasSubstr("also the prefix of a route"));
  EXPECT_EQ(get_outcome(make_create_tunnel({.number = 2, .remote_prefix = "::/0"})), "ok");

  ASSERT_EQ(get_outcome(make_create_tenant("other")), "ok");
  ASSERT_EQ(get_outcome(make_create_network({"other", "prod"}, 2)), "ok");
  EXPECT_EQ(get_outcome(
                make_create_tunnel({.network = {"other", "prod"}, .remote_prefix = "10.1.0.0/16"})),
            "ok");
}

TEST_F(AdminServiceTest, RepeatsALargeRequestAtABoundedByteRate) {
  proto::AdminRequest request = make_create_network({"acme", "large"}, 2);
  proto::NetworkRecord& network = *request.mutable_create_network();
  while (network.routes_size() < 10'000) *network.add_routes() = network.routes(0);
  std::size_t sent_byte_count = 0;
  control_plane.get_network().set_delivery_policy(
      [&](const Member& /*sender*/, const Member& /*recipient*/, const auto& message) {
        sent_byte_count += message.admin_request().ByteSizeLong();
        return std::vector<Duration>();
      });

  EXPECT_THAT(get_outcome(request), HasSubstr("stored no outcome"));

  EXPECT_GT(sent_byte_count, 3 * request.ByteSizeLong());
  EXPECT_LT(sent_byte_count, 500'000 * (AdminClient::request_timeout / 1s));
}

TEST_F(AdminServiceTest, RepeatsEachOfManyPendingSignInsAboutOnceASecond) {
  constexpr std::size_t sign_in_count = 3000;
  proto::AdminRequest request;
  request.mutable_open_session();
  std::size_t sent_count = 0;
  control_plane.get_network().set_delivery_policy(
      [&](const Member& /*sender*/, const Member& /*recipient*/, const auto& message) {
        sent_count += message.admin_request().has_open_session() ? 1 : 0;
        return std::vector<Duration>();
      });

  std::ignore = run_requests(std::vector(sign_in_count, request));

  EXPECT_GE(sent_count, sign_in_count * (AdminClient::request_timeout / 1s));
  EXPECT_LT(sent_count, sign_in_count * (AdminClient::request_timeout / 1s + 1));
}

TEST_F(AdminServiceTest, DrainWhoseCommitsOutlastTheTimeoutSucceeds) {
  ASSERT_EQ(create_tunnels(8), 8);
  control_plane.get_controller(0).store.set_call_policy(
      [] { return CallBehavior{.request_delay = 4 * AdminClient::request_timeout}; });

  const auto outcomes =
      run_requests({make_set_draining({"n0"}, true), make_create_tenant("other")});

  EXPECT_EQ(format_outcome(outcomes[0]), "ok");
  EXPECT_EQ(format_outcome(outcomes[1]), "ok");
  EXPECT_TRUE(state.is_node_draining("n0"));
}

TEST_F(AdminServiceTest, RequestEndsAfterTheTimeoutIfTheStoreIsDown) {
  for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
    control_plane.get_controller(index).store.set_call_policy(
        [] { return CallBehavior{.is_request_lost = true, .timeout = 1s}; });
  }

  EXPECT_THAT(get_outcome(make_create_tenant("other")), HasSubstr("stored no outcome within 5 s"));
}

TEST_F(AdminServiceTest, DeletesOnlyWhatIsUnused) {
  ASSERT_EQ(create_tunnels(1), 1);

  EXPECT_EQ(get_outcome(make_delete_tenant("acme")), "tenant 'acme' still has network 'prod'");
  EXPECT_EQ(get_outcome(make_delete_network({"acme", "prod"})),
            "network 'acme/prod' still has tunnel 't0'");
  EXPECT_EQ(get_outcome(make_delete_tunnel({"acme", "t0"})), "ok");
  EXPECT_EQ(get_outcome(make_delete_tunnel({"acme", "t0"})), "tunnel: 'acme/t0' does not exist");
  EXPECT_EQ(get_outcome(make_delete_network({"acme", "prod"})), "ok");
  EXPECT_EQ(get_outcome(make_delete_tenant("acme")), "ok");
  EXPECT_THAT(state.tenants.get_entries(), IsEmpty());
}

TEST_F(AdminServiceTest, ReusesAnIndexOnlyAfterTheShardHasRemovedItsTunnel) {
  control_plane.set_shards_paused(true);
  ASSERT_EQ(get_outcome(make_create_tunnel({})), "ok");
  const TunnelIndex deleted_index = get_index(0);
  ASSERT_EQ(get_outcome(make_delete_tunnel({"acme", "t0"})), "ok");
  control_plane.elect_scheduler(1);
  ASSERT_EQ(get_outcome(make_create_tunnel({})), "ok");
  EXPECT_NE(get_index(0), deleted_index);

  control_plane.set_shards_paused(false);
  loop.run_for(1s);
  ASSERT_EQ(get_outcome(make_create_tunnel({.number = 1})), "ok");
  EXPECT_EQ(get_index(1), deleted_index);
}

TEST_F(AdminServiceTest, StoresARemovedReauthLifetime) {
  ASSERT_EQ(get_outcome(make_create_tunnel({})), "ok");
  const auto set_lifetime = [&](std::uint32_t seconds) {
    proto::AdminRequest request;
    request.mutable_update_tunnel()->add_paths("reauth_lifetime_seconds");
    proto::TunnelRecord& values = *request.mutable_update_tunnel()->mutable_tunnel();
    values.set_tenant("acme");
    values.set_name("t0");
    values.set_reauth_lifetime_seconds(seconds);
    EXPECT_EQ(get_outcome(request), "ok");
    const proto::TunnelRecord& tunnel = state.tunnels.get_entries().begin()->second.record;
    return std::pair<std::uint64_t, std::uint32_t>(tunnel.reauth_lifetime_change_count(),
                                                   tunnel.former_reauth_lifetime_seconds());
  };

  EXPECT_THAT(set_lifetime(3600), testing::Pair(0, 0));
  EXPECT_THAT(set_lifetime(10), testing::Pair(0, 0));
  const Revision revision = state.get_revision();
  EXPECT_THAT(set_lifetime(0), testing::Pair(revision, 10));
  EXPECT_THAT(set_lifetime(3600), testing::Pair(revision, 10));

  proto::SessionRecord session;
  session.add_local_ike_spis(1);
  const auto store_session = [&](Revision policy_revision) {
    session.set_policy_revision(policy_revision);
    control_plane.put_record(&ClusterState::sessions, get_index(0), session);
    loop.run_for(100ms);
  };
  store_session(revision);
  EXPECT_EQ(set_lifetime(7200).second, 10U) << "the session has missed the lifetime of 10 s";
  store_session(state.get_revision());
  EXPECT_EQ(set_lifetime(0).second, 7200U);

  // As after a restore into an empty store.
  proto::TunnelRecord tunnel = *state.tunnels.find_record(get_index(0));
  tunnel.set_reauth_lifetime_change_count(1'000'000);
  tunnel.set_former_reauth_lifetime_seconds(10);
  control_plane.put_record(&ClusterState::tunnels, tunnel.index(), tunnel);
  control_plane.elect_scheduler(1);
  store_session(state.get_revision());
  EXPECT_THAT(set_lifetime(3600), testing::Pair(0, 0));
  EXPECT_EQ(set_lifetime(7200).second, 3600U);
}

TEST_F(AdminServiceTest, TenantWithAWritableTokenHasDefaultQuotas) {
  const TestTunnelOptions options{.rate = {100'000'000, 1}};
  const auto has_quota_error = testing::HasSubstr("max_committed_rate is 1000000000 (the default");
  proto::AdminRequest token_creation;
  token_creation.mutable_create_token()->set_tenant("acme");
  token_creation.mutable_create_token()->set_name("admin");
  add_nodes(4);
  ASSERT_EQ(create_tunnels(11, options), 11);
  EXPECT_THAT(get_outcome(token_creation), has_quota_error);

  ASSERT_EQ(get_outcome(make_delete_tunnel({"acme", "t0"})), "ok");
  ASSERT_EQ(get_outcome(token_creation), "ok");

  EXPECT_THAT(get_outcome(make_create_tunnel(options)), has_quota_error);
}

TEST_F(AdminServiceTest, OneOfConcurrentConflictingRequestsSucceeds) {
  EXPECT_EQ(count_successes(run_requests(std::vector(100, make_create_tenant("other")))), 1);
  EXPECT_EQ(count_successes(
                run_requests({make_create_tunnel({}), make_delete_network({"acme", "prod"})})),
            1);
  EXPECT_EQ(create_tunnels(100, {.remote_prefix = "10.7.0.0/16"}), 1);
}

TEST_F(AdminServiceTest, ConcurrentCreationsShareTransactions) {
  control_plane.set_shards_paused(true);
  const Revision first_revision = state.get_revision();

  ASSERT_EQ(create_tunnels(900), 900);

  EXPECT_LE(state.get_revision() - first_revision, 30);
}

TEST_F(AdminServiceTest, RepeatAfterTakeoverGetsTheOriginalOutcomeAndChangesNothing) {
  const proto::AdminRequest creation = assign_request_id(make_create_tenant("other"));
  const proto::AdminRequest refused_creation = assign_request_id(make_create_tenant("other"));
  ASSERT_EQ(get_outcome(creation), "ok");
  ASSERT_THAT(get_outcome(refused_creation), HasSubstr("already exists"));
  ASSERT_EQ(get_outcome(make_delete_tenant("other")), "ok");
  control_plane.elect_scheduler(2);
  loop.run_for(1s);

  control_plane.get_controller(2).service->handle_request(creation);
  control_plane.get_controller(2).service->handle_request(refused_creation);
  loop.run_for(1s);

  EXPECT_EQ(get_outcome(creation), "ok");
  EXPECT_THAT(get_outcome(refused_creation), HasSubstr("already exists"));
  EXPECT_EQ(state.tenants.find_record("other"), nullptr);
}

TEST_F(AdminServiceTest, SuccessorLoadsEveryRecordBeforeItDecides) {
  ASSERT_EQ(create_tunnels(1200), 1200);
  control_plane.elect_scheduler(1);
  auto& successor = control_plane.get_controller(1).service;
  ASSERT_TRUE(loop.run_until([&] { return successor.has_value(); }, 1s));
  const proto::AdminRequest duplicate = assign_request_id(make_create_tunnel({.number = 1199}));

  successor->handle_request(duplicate);

  EXPECT_THAT(get_outcome(duplicate), HasSubstr("already exists"));
  EXPECT_EQ(create_tunnels(2000), 1800);
}

TEST_F(AdminServiceTest, DeposedSchedulerChangesNothing) {
  control_plane.elect_scheduler(1);
  loop.run_for(1s);
  const Revision revision = state.get_revision();

  control_plane.get_controller(0).service->handle_request(
      assign_request_id(make_create_tunnel({})));
  loop.run_for(1s);

  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(AdminServiceTest, DelayedCopyOfATransactionDoesNotUndoALaterDeletion) {
  control_plane.get_controller(0).store.set_call_policy([is_first = true]() mutable {
    return std::exchange(is_first, false) ? CallBehavior{.request_delay = 3s, .timeout = 100ms}
                                          : CallBehavior{};
  });

  ASSERT_EQ(get_outcome(make_create_tenant("other")), "ok");
  ASSERT_EQ(get_outcome(make_delete_tenant("other")), "ok");
  loop.run_for(5s);

  EXPECT_EQ(state.tenants.find_record("other"), nullptr);
}

TEST_F(AdminServiceTest, ChildIsNeverStoredBeforeItsParent) {
  control_plane.get_controller(0).store.set_call_policy([is_first = true]() mutable {
    return CallBehavior{.request_delay = std::exchange(is_first, false) ? 1000ms : 1ms};
  });
  control_plane.get_controller(0).service->handle_request(
      assign_request_id(make_create_network({"acme", "test"}, 2)));

  ASSERT_EQ(create_tunnels(1, {.network = {"acme", "test"}}), 1);

  EXPECT_NE(state.networks.find_record(2), nullptr);
}

TEST_F(AdminServiceTest, ReportsAnUnknownOutcomeWhileTheStoreIsDown) {
  control_plane.get_controller(0).store.set_call_policy(
      [] { return CallBehavior{.is_request_lost = true, .timeout = 2s}; });
  const proto::AdminRequest request = assign_request_id(make_create_tenant("other"));
  EXPECT_THAT(get_outcome(request), HasSubstr("may still be applied"));

  control_plane.get_controller(0).store.set_call_policy([] { return CallBehavior{}; });
  EXPECT_EQ(get_outcome(request), "ok");
}

TEST_F(AdminServiceTest, OverwritesTheOldestCommitRecord) {
  for (std::uint32_t count = 0; count < CommitQueue::commit_record_count; ++count) {
    ASSERT_FALSE(run_request(make_create_tenant("acme")));
  }
  control_plane.elect_scheduler(1);

  EXPECT_EQ(get_outcome(make_create_tenant("other")), "ok");
  EXPECT_EQ(state.scheduler_commits.get_entries().size(), CommitQueue::commit_record_count);
  EXPECT_EQ(state.scheduler_commits.find_entry(3)->mod_revision, state.get_revision());
}

// Random requests race with takeovers, over a faulty network and a faulty store.
class AdminFaultTest : public testing::TestWithParam<int>, public AdminHarness {
 protected:
  std::uint32_t draw_integer(std::uint32_t limit) {
    return static_cast<std::uint32_t>(engine_() % limit);
  }

  void inject_faults() {
    control_plane.get_network().set_delivery_policy([this](const auto&...) {
      std::vector<Duration> delays(draw_integer(3));
      for (Duration& delay : delays)
        delay = draw_integer(10) == 0 ? 2000ms : draw_integer(20) * 1ms;
      return delays;
    });
    for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
      MemoryStoreClient& store = control_plane.get_controller(index).store;
      store.set_watch_delay(draw_integer(30) * 1ms);
      store.set_call_policy([this] {
        if (draw_integer(5) > 0) return CallBehavior{.request_delay = draw_integer(30) * 1ms};
        return CallBehavior{draw_integer(900) * 1ms, draw_integer(2) == 0, 50ms};
      });
    }
  }

  proto::AdminRequest draw_request() {
    const std::uint32_t number = draw_integer(150);
    const QualifiedName tunnel{"acme", fmt::format("t{}", number)};
    const QualifiedName network{"acme", fmt::format("net{}", draw_integer(30))};
    const std::string node = fmt::format("n{}", draw_integer(6));
    const std::uint32_t choice = draw_integer(100);
    if (choice < 10) return make_create_network(network, 2 + draw_integer(40));
    if (choice < 20) return make_delete_network(network);
    if (choice < 35) return make_delete_tunnel(tunnel);
    if (choice < 45) return make_move_tunnel(tunnel, choice < 40 ? node : "");
    // Nodes n0 and n1 never drain, so that two failure domains always remain.
    if (choice < 49) return make_set_draining({node}, choice < 47 && node > "n1");
    const Rate rate{1'000'000 * (1 + draw_integer(200)), 1'000 * (1 + draw_integer(200))};
    return make_create_tunnel({.number = number, .rate = rate, .network = network});
  }

 private:
  std::mt19937_64 engine_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(AdminFaultTest, EveryRevisionIsValidAndTheStoreMatchesTheOutcomes) {
  add_nodes(6, {.worker_count = 2});
  inject_faults();
  const Subscription subscription = state.scheduler_commits.add_listener([&](const auto&...) {
    for (const auto& [name, index] : state.get_tunnels_by_name()) {
      ASSERT_NE(state.networks.find_record(state.tunnels.find_record(index)->vni()), nullptr);
    }
  });

  int expected_tunnel_count = 0;
  int capacity_refusal_count = 0;
  for (int round = 0; round < 20; ++round) {
    std::vector<proto::AdminRequest> requests(80);
    std::generate(requests.begin(), requests.end(), [this] { return draw_request(); });
    loop.post_delayed_task(draw_integer(200) * 1ms,
                           [this] { control_plane.elect_scheduler(draw_integer(3)); });
    const std::vector<Expected<void>> outcomes = run_requests(requests);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (outcomes[index]) {
        expected_tunnel_count +=
            requests[index].has_create_tunnel() - requests[index].has_delete_tunnel();
        continue;
      }
      ASSERT_NE(outcomes[index].error().code, ErrorCode::unavailable);
      capacity_refusal_count += outcomes[index].error().code == ErrorCode::resource_exhausted;
    }
    loop.run_for(3s);
    ASSERT_EQ(state.get_tunnels_by_name().size(), expected_tunnel_count) << "round " << round;
    ASSERT_THAT(list_violations(), IsEmpty()) << "round " << round;
  }
  EXPECT_GT(capacity_refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdminFaultTest, testing::Range(0, 20));
// This seed found a drain that was acknowledged before its plan was stored.
INSTANTIATE_TEST_SUITE_P(Regression, AdminFaultTest, testing::Values(267));

}  // namespace
}  // namespace ipsecgw
