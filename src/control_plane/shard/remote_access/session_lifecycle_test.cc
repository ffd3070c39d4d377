// The sessions of remote users, between a real scheduler, real shard hosts and IKE clients.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control_plane/ike/message.h"
#include "control_plane/scheduler/admin_client.h"
#include "control_plane/scheduler/admin_service.h"
#include "control_plane/shard/testing/remote_access_cluster.h"
#include "control_plane/shard/testing/test_remote_client.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;
using ClientState = TestRemoteClient::State;

// Controller 0 holds the shards, and controller 1 answers IKE_SA_INIT and accepts the sign-ins.
struct SessionLifecycleTest : testing::Test, RemoteAccessCluster {
  SessionLifecycleTest() {
    proto::TenantRecord tenant;
    tenant.set_name("acme");
    put_record(state.tenants, tenant.name(), tenant);
    put_endpoint("acme", vni);
    put_user("acme", "alice", /*uid=*/1);
    put_user("acme", "bob", /*uid=*/2);
    give_capacity_to_members();
    ingress_controller = add_controller();
    scheduler.transport->set_message_handler([this](const Member&, const auto& message) {
      if (!service) return;
      if (message.has_admin_request()) service->handle_request(message.admin_request());
      if (message.has_session_probe_answer()) {
        service->handle_probe_answer(message.session_probe_answer());
      }
    });
    start_scheduler();
    submit_admin_request = std::bind_front(&AdminClient::submit_request, &admin_client);
    set_pool("10.9.0.0/24");
  }

  void give_capacity_to_members() {
    proto::Rate capacity;
    capacity.set_bits_per_second(1'000'000'000);
    capacity.set_packets_per_second(1'000'000);
    for (const auto& [owner, entry] : std::map(state.nodes.get_entries())) {
      proto::NodeRecord record = entry.record;
      record.mutable_node()->set_name(owner.to_string());
      record.mutable_node()->set_failure_domain(owner.to_string());
      *record.mutable_node()->mutable_capacity() = capacity;
      put_record(state.nodes, owner, record);
    }
    for (const auto& [incarnation, entry] : std::map(state.frontends.get_entries())) {
      proto::FrontendRecord record = entry.record;
      record.set_name(incarnation.to_string());
      record.set_failure_domain(incarnation.to_string());
      *record.mutable_capacity() = capacity;
      put_record(state.frontends, incarnation, record);
    }
  }

  void start_scheduler() {
    service.reset();
    standby.emplace(scheduler.context, pool_options);
    proto::LeaseRecord lease;
    *lease.mutable_holder() = to_proto(scheduler.transport->get_local_member().incarnation);
    lease.set_epoch(++scheduler_epoch);
    put_record(state.leases, scheduler_lease_index, lease);
    loop.run_for(10ms);
    scheduler.state.shard_holders = state.shard_holders;
    service.emplace(scheduler.context,
                    Lease{scheduler_epoch, state.leases.get_condition(scheduler_lease_index)},
                    *standby, scheduler_responses, nullptr,
                    std::bind_front(&ShardHost::accept_sign_in, &*controllers[1]->host));
    for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
      proto::FrontendStatus status;
      *status.mutable_frontend() = entry.record;
      service->handle_frontend_status(status);
    }
  }

  void restart_shards() {
    controllers[shard_controller].reset();
    shard_controller = add_controller();
    grant_shards(shard_controller);
    scheduler.state.shard_holders = state.shard_holders;
  }

  void run_request(proto::AdminRequest request) {
    *request.mutable_request_id() = to_proto(RequestId::generate(observer.random));
    std::optional<Expected<void>> outcome;
    admin_client.submit_request(request, [&](const Expected<void>& result) { outcome = result; });
    ASSERT_TRUE(loop.run_until([&] { return outcome.has_value(); }, 10s));
    ASSERT_TRUE(*outcome) << outcome->error().to_string();
  }

  void set_pool(std::string_view pool) {
    proto::AdminRequest request;
    proto::RemoteEndpointRecord& endpoint = *request.mutable_update_endpoint()->mutable_endpoint();
    endpoint = *state.endpoints.find_record(vni);
    endpoint.clear_address_pools();
    *endpoint.add_address_pools() = to_proto(IpPrefix::parse(pool).value());
    request.mutable_update_endpoint()->add_paths("address_pools");
    run_request(request);
  }

  void set_max_sessions(std::uint32_t count) {
    proto::AdminRequest request;
    *request.mutable_update_user()->mutable_user() = *state.users.find_record({"acme", "alice"});
    request.mutable_update_user()->mutable_user()->set_max_sessions(count);
    request.mutable_update_user()->add_paths("max_sessions");
    run_request(request);
  }

  void delete_session(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_delete_tunnel()->set_tenant("acme");
    request.mutable_delete_tunnel()->set_name(name);
    run_request(request);
  }

  TestRemoteClient& add_client(const std::string& user = "alice") {
    return clients.emplace_back(*this, user + "@acme.ipsecgw.internal");
  }

  ClientState wait_for_outcome(TestRemoteClient& client) {
    loop.run_until([&] { return client.get_state() != ClientState::signing_in; }, 20s);
    return client.get_state();
  }

  ClientState sign_in(TestRemoteClient& client, std::string_view requested_address = "0.0.0.0") {
    client.start_sign_in(IpAddress::parse(requested_address).value());
    return wait_for_outcome(client);
  }

  // Returns the name of its session.
  std::string connect_client(TestRemoteClient& client, std::string_view address = "0.0.0.0") {
    EXPECT_EQ(sign_in(client, address), ClientState::connected);
    const proto::TunnelRecord* session = find_session(client);
    return session != nullptr ? session->name() : "";
  }

  // Of the client's newest IKE SA.
  [[nodiscard]] const proto::TunnelRecord* find_session(const TestRemoteClient& client) const {
    for (const auto& [index, entry] : state.sessions.get_entries()) {
      if (std::ranges::count(entry.record.local_ike_spis(), client.get_responder_spi()) > 0) {
        return state.tunnels.find_record(index);
      }
    }
    return nullptr;
  }

  [[nodiscard]] std::string get_address(const TestRemoteClient& client) const {
    const proto::TunnelRecord* session = find_session(client);
    return session != nullptr ? to_ip_address(session->remote_prefixes(0).address()).to_string()
                              : "";
  }

  [[nodiscard]] std::vector<std::string> list_sessions() const {
    std::vector<std::string> names;
    for (const auto& [name, index] : state.get_tunnels_by_name()) names.push_back(name.name);
    return names;
  }

  void set_nodes_paused(bool is_paused) {
    for (FakeNode& node : nodes) node.is_paused = is_paused;
  }

  PoolOptions pool_options;
  TestController scheduler{loop, store, network, /*seed=*/100};
  TestController api{loop, store, network, /*seed=*/101};
  AdminClient admin_client{api.context};
  ResponseIndex scheduler_responses{scheduler.state, [](const auto& /*response*/) {}};
  std::optional<SchedulerStandby> standby;
  std::optional<AdminService> service;
  Epoch scheduler_epoch = 0;
  std::size_t shard_controller = 0;
  std::deque<TestRemoteClient> clients;
  // It holds in every test.
  Subscription birth_subscription = state.tunnels.add_listener(
      [this](TunnelIndex index, const auto* previous, const auto* current) {
        if (previous != nullptr || !current->record.has_remote_session()) return;
        const proto::SessionRecord* session = state.sessions.find_record(index);
        EXPECT_TRUE(session != nullptr && session->has_peer()) << "it was stored without an IKE SA";
      });
};

TEST_F(SessionLifecycleTest, ResponseFollowsTheInstallationWithoutARetransmission) {
  TestRemoteClient& client = add_client();
  const TimePoint start_time = loop.get_time();

  ASSERT_EQ(sign_in(client), ClientState::connected);

  EXPECT_LT(loop.get_time() - start_time, TestRemoteClient::retransmission_interval);
  const TunnelIndex index = find_session(client)->index();
  EXPECT_TRUE(
      is_active_on(index, state.assignments.find_record(index)->worker().owner().low() - 1));
}

TEST_F(SessionLifecycleTest, SignInThatIsDelayedForTwoMinutesStaysConnected) {
  set_nodes_paused(true);
  TestRemoteClient& client = add_client();
  ASSERT_EQ(sign_in(client), ClientState::signing_in);
  start_scheduler();
  restart_shards();
  loop.run_for(100s);

  set_nodes_paused(false);
  loop.run_for(3min);

  EXPECT_EQ(client.get_state(), ClientState::connected);
  EXPECT_THAT(list_sessions(), SizeIs(1));
}

TEST_F(SessionLifecycleTest, KnownIssueSignInDuringASchedulerTakeoverGetsAnUnusableChild) {
  const auto has_usable_child = [this](const TestRemoteClient& client) {
    const TunnelIndex index = find_session(client)->index();
    return state.sessions.find_record(index)->child_sa_count() == 1;
  };
  ASSERT_EQ(sign_in(add_client("bob")), ClientState::connected);
  ASSERT_TRUE(has_usable_child(clients.back()));
  service.reset();
  TestRemoteClient& client = add_client();
  client.lost_request_count = std::numeric_limits<int>::max();  // It cannot rekey.
  ASSERT_EQ(sign_in(client), ClientState::signing_in);

  start_scheduler();

  ASSERT_EQ(wait_for_outcome(client), ClientState::connected);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_usable_child(client)), "has_usable_child");
}

TEST_F(SessionLifecycleTest, SignInWhileNoShardRunsStaysConnected) {
  controllers[shard_controller].reset();
  TestRemoteClient& client = add_client();
  ASSERT_EQ(sign_in(client), ClientState::signing_in);
  loop.run_for(100s);

  restart_shards();
  loop.run_for(3min);

  EXPECT_EQ(client.get_state(), ClientState::connected);
  EXPECT_THAT(list_sessions(), SizeIs(1));
}

TEST_F(SessionLifecycleTest, RestartingClientNeverDisplacesTheUsersLiveOne) {
  for (const char* pool : {"10.9.0.0/30", "10.9.1.0/24"}) {
    set_pool(pool);
    set_max_sessions(2);
    TestRemoteClient& live_client = add_client();
    const std::string live_session = connect_client(live_client);
    TestRemoteClient& restarting_client = add_client();

    for (int count = 0; count < 5; ++count) {
      restarting_client.restart_daemon();
      const std::string session = connect_client(restarting_client);
      ASSERT_THAT(list_sessions(), UnorderedElementsAre(live_session, session)) << pool;
    }

    EXPECT_EQ(live_client.get_state(), ClientState::connected);
    for (const std::string& name : list_sessions()) delete_session(name);
  }
}

TEST_F(SessionLifecycleTest, InitialContactEndsOnlyTheDeadSessionFromItsAddress) {
  TestRemoteClient& sleeping_client = add_client();
  const std::string sleeping_session = connect_client(sleeping_client);
  sleeping_client.is_offline = true;
  TestRemoteClient& restarting_client = add_client();
  connect_client(restarting_client);
  restarting_client.restart_daemon();

  const std::string new_session = connect_client(restarting_client);
  EXPECT_THAT(list_sessions(), SizeIs(3)) << "the sign-in waited without a conflict";
  loop.run_for(10s);

  EXPECT_THAT(list_sessions(), UnorderedElementsAre(sleeping_session, new_session));
}

TEST_F(SessionLifecycleTest, MaxSessionsRefusesANewClientOnlyWhileAllOthersAnswer) {
  set_max_sessions(2);
  TestRemoteClient& oldest_client = add_client();
  TestRemoteClient& newer_client = add_client();
  const std::string oldest_session = connect_client(oldest_client);
  const std::string newer_session = connect_client(newer_client);
  TestRemoteClient& client = add_client();

  EXPECT_EQ(sign_in(client), ClientState::refused);
  loop.run_for(10s);
  EXPECT_THAT(list_sessions(), UnorderedElementsAre(oldest_session, newer_session));
  EXPECT_THAT(list_events(), Contains(HasSubstr("too_many_sessions: max_sessions is 2")));

  newer_client.is_offline = true;
  const std::string session = connect_client(client);
  EXPECT_THAT(list_sessions(), UnorderedElementsAre(oldest_session, session));
  EXPECT_EQ(oldest_client.get_state(), ClientState::connected);
}

TEST_F(SessionLifecycleTest, ClientThatWasTakenForRestartedGetsNoDelete) {
  TestRemoteClient& sleeping_client = add_client();
  connect_client(sleeping_client);
  sleeping_client.is_offline = true;
  TestRemoteClient& client = add_client();
  client.share_nat_with(sleeping_client);
  const std::string session = connect_client(client);
  loop.run_for(10s);
  ASSERT_THAT(list_sessions(), UnorderedElementsAre(session));

  sleeping_client.is_offline = false;
  loop.run_for(3min);

  EXPECT_EQ(sleeping_client.get_state(), ClientState::connected) << "it would not reconnect";
}

TEST_F(SessionLifecycleTest, ClientThatAnswersOnlyTheLastTransmissionKeepsItsSession) {
  set_max_sessions(1);
  TestRemoteClient& lossy_client = add_client();
  const std::string session = connect_client(lossy_client);
  lossy_client.lost_request_count = 5;

  EXPECT_EQ(sign_in(add_client()), ClientState::refused);

  EXPECT_EQ(lossy_client.lost_request_count, 0);
  EXPECT_THAT(list_sessions(), UnorderedElementsAre(session));
}

TEST_F(SessionLifecycleTest, SimultaneousSignInsAtTheLimitLeaveOneConnectedClient) {
  set_max_sessions(1);
  TestRemoteClient& first_client = add_client();
  TestRemoteClient& second_client = add_client();
  set_nodes_paused(true);  // No client can answer a probe before it has its last response.
  first_client.start_sign_in({});
  second_client.start_sign_in({});
  loop.run_for(10s);

  set_nodes_paused(false);
  loop.run_for(20s);

  EXPECT_THAT((std::vector{first_client.get_state(), second_client.get_state()}),
              UnorderedElementsAre(ClientState::connected, ClientState::refused));
  EXPECT_THAT(list_sessions(), SizeIs(1));
}

TEST_F(SessionLifecycleTest, DisplacedClientGetsADeleteWhenItReturns) {
  set_max_sessions(1);
  TestRemoteClient& client = add_client();
  connect_client(client);
  client.is_offline = true;
  const std::string session = connect_client(add_client());

  client.is_offline = false;
  loop.run_for(1min);

  ASSERT_THAT(list_sessions(), UnorderedElementsAre(session));
  EXPECT_EQ(client.get_state(), ClientState::deleted);
}

TEST_F(SessionLifecycleTest, ExhaustedPoolTakesTheAddressOfAnotherUserOnlyIfItsClientIsDead) {
  set_pool("10.9.0.0/30");
  TestRemoteClient& live_client = add_client();
  TestRemoteClient& other_client = add_client();
  const std::string live_session = connect_client(live_client);
  connect_client(other_client);
  const std::string address = get_address(other_client);
  TestRemoteClient& client = add_client("bob");
  EXPECT_EQ(sign_in(client), ClientState::refused);
  loop.run_for(2s);

  other_client.is_offline = true;
  const std::string session = connect_client(client);

  EXPECT_EQ(get_address(client), address);
  EXPECT_THAT(list_sessions(), UnorderedElementsAre(live_session, session));
}

TEST_F(SessionLifecycleTest, ProbeOutlastsATakeoverOfTheSchedulerAndOfTheShards) {
  set_max_sessions(1);
  TestRemoteClient& client = add_client();
  connect_client(client);
  client.restart_daemon();
  client.start_sign_in({});
  loop.run_for(2s);
  ASSERT_EQ(client.get_state(), ClientState::signing_in);

  start_scheduler();
  restart_shards();

  EXPECT_EQ(wait_for_outcome(client), ClientState::connected);
  EXPECT_THAT(list_sessions(), SizeIs(1));
}

TEST_F(SessionLifecycleTest, ReauthenticationJoinsItsSessionAlsoAfterANatRebinding) {
  TestRemoteClient& client = add_client();
  const std::string session = connect_client(client, "10.9.0.7");

  EXPECT_EQ(connect_client(client, "10.9.0.7"), session);
  ++client.port;
  EXPECT_EQ(connect_client(client, "10.9.0.7"), session);

  EXPECT_THAT(list_sessions(), UnorderedElementsAre(session));
  EXPECT_EQ(get_address(client), "10.9.0.7");
}

TEST_F(SessionLifecycleTest, ReauthenticationThatRequestsNoAddressJoinsItsSessionAtTheLimit) {
  set_max_sessions(1);
  TestRemoteClient& client = add_client();
  const std::string session = connect_client(client);

  EXPECT_EQ(connect_client(client), session);
}

TEST_F(SessionLifecycleTest, ReauthenticationGetsAnAddressOfANewPool) {
  set_max_sessions(1);
  TestRemoteClient& client = add_client();
  const std::string session = connect_client(client, "10.9.0.7");
  set_pool("10.8.0.1/32");

  EXPECT_EQ(connect_client(client, "10.9.0.7"), session);

  EXPECT_EQ(get_address(client), "10.8.0.1");
  const TunnelIndex index = find_session(client)->index();
  FakeNode& node = nodes[state.assignments.find_record(index)->worker().owner().low() - 1];
  for (const proto::ChildSa& child : node.tunnels[index].command.sa_set().child_sas()) {
    for (const auto& selector : child.parameters().remote_selectors()) {
      EXPECT_EQ(to_ip_address(selector.first_address()).to_string(), "10.8.0.1");
    }
  }
}

TEST_F(SessionLifecycleTest, SecondClientBehindTheSameNatDoesNotTakeALiveSessionsAddress) {
  TestRemoteClient& first_client = add_client();
  const std::string first_session = connect_client(first_client, "10.9.0.7");
  TestRemoteClient& second_client = add_client();
  second_client.share_nat_with(first_client);

  const std::string second_session = connect_client(second_client, "10.9.0.7");
  loop.run_for(10s);

  EXPECT_THAT(list_sessions(), UnorderedElementsAre(first_session, second_session));
  EXPECT_EQ(get_address(first_client), "10.9.0.7");
  EXPECT_NE(get_address(second_client), "10.9.0.7");
}

TEST_F(SessionLifecycleTest, ClientThatLostItsIkeSaGetsItsAddressAgain) {
  TestRemoteClient& client = add_client();
  connect_client(client, "10.9.0.7");
  client.restart_daemon();
  ++client.port;

  const std::string session = connect_client(client, "10.9.0.7");

  EXPECT_THAT(list_sessions(), UnorderedElementsAre(session));
  EXPECT_EQ(get_address(client), "10.9.0.7");
}

TEST_F(SessionLifecycleTest, ReauthenticationOfASessionThatEndsGetsAResponseAndADelete) {
  TestRemoteClient& client = add_client();
  const std::string session = connect_client(client, "10.9.0.7");
  loop.run_for(45s);
  bool is_commit_pending = false;
  network.set_delivery_policy([&](const Member&, const Member&, const auto& message) {
    const auto& acquires = message.tunnel_commands().acquires();
    const bool adds_child = !acquires.empty() && acquires[0].sa_set().child_sas_size() == 2;
    is_commit_pending |= adds_child;
    return std::vector<Duration>(adds_child ? 0 : 1, 100us);
  });
  ASSERT_EQ(sign_in(client, "10.9.0.7"), ClientState::signing_in);
  ASSERT_TRUE(is_commit_pending);

  delete_session(session);
  loop.run_for(100ms);

  EXPECT_EQ(client.get_state(), ClientState::deleted);
}

TEST_F(SessionLifecycleTest, EndedSessionFreesItsAddressBeforeItsClientHasAnswered) {
  set_pool("10.9.0.1/32");
  TestRemoteClient& absent_client = add_client();
  const std::string session = connect_client(absent_client);
  absent_client.is_offline = true;
  set_nodes_paused(true);
  delete_session(session);
  TestRemoteClient& client = add_client("bob");
  ASSERT_EQ(sign_in(client), ClientState::signing_in) << "a node still has the old keys";

  set_nodes_paused(false);

  EXPECT_EQ(wait_for_outcome(client), ClientState::connected);
  EXPECT_NE(find_session(absent_client), nullptr);
  EXPECT_EQ(get_metric("ipsecgw_shard_unconverged_tunnels"), 0);
  start_scheduler();
  EXPECT_EQ(sign_in(add_client()), ClientState::refused) << "the address has a new holder";
}

TEST_F(SessionLifecycleTest, DeleteReachesAClientThatReturnsAfterEveryControllerHasRestarted) {
  TestRemoteClient& client = add_client();
  const std::string session = connect_client(client);
  client.is_offline = true;
  delete_session(session);
  loop.run_for(1s);
  service.reset();
  controllers[1].reset();
  restart_shards();
  ingress_controller = shard_controller;
  loop.run_for(13min);

  client.is_offline = false;
  loop.run_for(20s);

  EXPECT_EQ(client.get_state(), ClientState::deleted);
  EXPECT_THAT(state.tunnels.get_entries(), IsEmpty());
}

TEST_F(SessionLifecycleTest, ClientThatMissedItsDeleteDoesNotEndANewerSession) {
  set_max_sessions(1);
  TestRemoteClient& absent_client = add_client();
  const std::string ended_session = connect_client(absent_client);
  absent_client.is_offline = true;
  delete_session(ended_session);
  const std::string session = connect_client(add_client());
  loop.run_for(16min);
  EXPECT_THAT(state.tunnels.get_entries(), SizeIs(1));

  absent_client.restart_daemon();

  EXPECT_EQ(sign_in(absent_client), ClientState::refused);
  EXPECT_THAT(list_sessions(), UnorderedElementsAre(session));
}

TEST_F(SessionLifecycleTest, SignOutEndsTheSessionAtOnceAndKeepsItsAddressForTheNextSignIn) {
  set_max_sessions(1);
  TestRemoteClient& client = add_client();
  connect_client(client, "10.9.0.7");

  client.sign_out();
  const TimePoint start_time = loop.get_time();
  const std::string session = connect_client(client, "10.9.0.7");

  EXPECT_LT(loop.get_time() - start_time, 1s);
  EXPECT_EQ(get_address(client), "10.9.0.7");
  loop.run_for(1min);
  EXPECT_THAT(state.tunnels.get_entries(), SizeIs(1));
}

// A migrated store can have one.
TEST_F(SessionLifecycleTest, NewSchedulerEndsASessionThatHasNoIkeSa) {
  const std::string live_session = connect_client(add_client());
  TestRemoteClient& client = add_client();
  connect_client(client);
  service.reset();
  Transaction transaction;
  const TunnelIndex index = find_session(client)->index();
  state.sessions.add_delete(transaction, index);
  for (FakeNode& node : nodes) node.tunnels[index].command.clear_sa_set();
  ASSERT_TRUE(store.apply_transaction(transaction));
  restart_shards();

  start_scheduler();
  loop.run_for(1s);

  EXPECT_THAT(list_sessions(), UnorderedElementsAre(live_session));
  EXPECT_THAT(state.tunnels.get_entries(), SizeIs(1));
}

// The parameter is the seed of the operations.
struct RandomSessionLifecycleTest : SessionLifecycleTest, testing::WithParamInterface<int> {
  // An online client that has got no DELETE must have its session, with an address of its own.
  void check_sessions() {
    std::set<std::string> addresses;
    for (const auto& [name, index] : state.get_tunnels_by_name()) {
      const proto::IpPrefix& lease = state.tunnels.find_record(index)->remote_prefixes(0);
      ASSERT_TRUE(addresses.insert(lease.address()).second) << name.name;
    }
    for (const TestRemoteClient& client : clients) {
      if (client.get_state() != ClientState::connected) continue;
      const proto::TunnelRecord* session = find_session(client);
      ASSERT_NE(session, nullptr);
      ASSERT_TRUE(!session->is_deleted() || deleted_sessions.contains(session->name()));
    }
  }

  void run_operation(TestRemoteClient& client) {
    const bool is_connected = client.get_state() == ClientState::connected;
    const proto::TunnelRecord* session = find_session(client);
    const IpAddress address = session != nullptr && sample_index(2) == 0
                                  ? to_ip_address(session->remote_prefixes(0).address())
                                  : IpAddress();
    switch (sample_index(8)) {
      case 0:
        return start_scheduler();
      case 1:
        return restart_shards();
      case 2:
        if (!is_connected || session->is_deleted()) return;
        return delete_session(*deleted_sessions.insert(session->name()).first);
      case 3:
        if (!is_connected) return;
        client.sign_out();
        break;
      case 4:
        client.restart_daemon();
        client.port += static_cast<std::uint16_t>(sample_index(2));
        break;
      default:
        if (client.get_state() == ClientState::signing_in) return;
    }
    client.start_sign_in(address);
  }

  std::size_t sample_index(std::size_t count) {
    return random.generate_integer<std::size_t>() % count;
  }

  SeededRandom random{static_cast<std::uint64_t>(GetParam())};
  std::set<std::string> deleted_sessions;
};

TEST_P(RandomSessionLifecycleTest, LiveClientsKeepTheirSessionsAndEverySignInIsAnswered) {
  set_pool("10.9.0.0/30");
  set_max_sessions(1 + GetParam() % 2);
  for (const char* user : {"alice", "alice", "alice", "bob"}) add_client(user).start_sign_in({});

  for (int count = 0; count < 40; ++count) {
    loop.run_for(1ms * (1 << sample_index(13)));
    ASSERT_NO_FATAL_FAILURE(check_sessions());
    run_operation(clients[sample_index(clients.size())]);
  }
  loop.run_for(30s);

  ASSERT_NO_FATAL_FAILURE(check_sessions());
  for (const TestRemoteClient& client : clients) {
    EXPECT_NE(client.get_state(), ClientState::signing_in);
    EXPECT_TRUE(client.get_state() != ClientState::connected ||
                !find_session(client)->is_deleted());
  }
}

INSTANTIATE_TEST_SUITE_P(, RandomSessionLifecycleTest, testing::Range(0, 8));

}  // namespace
}  // namespace ipsecgw
