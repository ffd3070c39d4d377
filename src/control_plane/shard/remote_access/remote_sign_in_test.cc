// Sign-ins with a password, and MOBIKE, through real shard hosts. The test plays the scheduler.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control_plane/ike/half_open_sa.h"
#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/password_client.h"
#include "control_plane/shard/half_open_table.h"
#include "control_plane/shard/remote_access/remote_session.h"
#include "control_plane/shard/testing/remote_access_cluster.h"
#include "control_plane/store/first_epoch.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using ike::NotifyType;
using ike::PasswordClient;
using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr TunnelIndex session_index = 2;
constexpr Vni other_vni = 200;

struct RemoteSignInTest : testing::Test, RemoteAccessCluster {
  RemoteSignInTest() {
    proto::NetworkRecord other_network = *state.networks.find_record(vni);
    other_network.set_vni(other_vni);
    put_record(state.networks, other_vni, other_network);
    add_tenant("acme", vni);
    add_tenant("globex", other_vni);
    create_tunnel(1);
    receiver = &add_peer(1);
    receiver->is_paused = true;
    path = {{receiver->address, 4500}, Endpoint::parse("192.0.2.1:4500").value(), true};
    add_controller();
    submit_admin_request = std::bind_front(&RemoteSignInTest::handle_admin_request, this);
    loop.run_for(10ms);
  }

  // Every tenant has the same user with the same password.
  void add_tenant(const std::string& tenant, Vni tenant_vni) {
    put_endpoint(tenant, tenant_vni);
    put_user(tenant, "alice", /*uid=*/tenant_vni);
  }

  // Executes each request_id once. A sign-in joins the session if that exists.
  void handle_admin_request(const proto::AdminRequest& request,
                            const std::function<void(const Expected<void>&)>& callback) {
    admin_requests.push_back(request);
    if (admission_outcome && admitted_request_ids.insert(request.request_id().low()).second) {
      admit_sign_in(request.open_session());
    }
    loop.post_delayed_task(10ms, [callback, outcome = admission_outcome] { callback(outcome); });
  }

  void admit_sign_in(const proto::OpenSessionRequest& opening) {
    const proto::TunnelRecord* session = state.tunnels.find_record(session_index);
    proto::TunnelRecord tunnel = session != nullptr ? *session : *state.tunnels.find_record(1);
    *tunnel.mutable_remote_session() = opening.session();
    Transaction transaction;
    if (session == nullptr) {
      tunnel.set_index(session_index);
      tunnel.set_uid(opening.session().sign_in_id());
      tunnel.set_name("session");
      *tunnel.mutable_remote_prefixes(0) = to_proto(IpPrefix::parse("10.9.0.7").value());
      const proto::AssignmentRecord& assignment = *state.assignments.find_record(1);
      ShardHost& host = *(*std::ranges::find_if(controllers, [](const auto& controller) {
                           return controller != nullptr;
                         }))->host;
      proto::ShardMessage handshake = opening.handshake();
      handshake.mutable_child_origin()->set_lineage(
          make_tenure_id(to_worker_id(assignment.worker()), session_index,
                         get_first_epoch(state.get_revision() + 1)));
      if (!selects_child_origin) handshake.clear_child_origin();
      transaction = host.accept_sign_in(tunnel, assignment, handshake).value();
      state.assignments.add_put(transaction, session_index, assignment);
    } else {
      tunnel.mutable_remote_session()->mutable_child_origin()->set_lineage(
          state.placements.find_record(session_index)->lineage());
    }
    state.tunnels.add_put(transaction, session_index, tunnel);
    store.apply_transaction({.writes = std::move(transaction.writes)});
  }

  PasswordClient make_client(const std::string& user_name = "alice@acme.ipsecgw.internal",
                             const std::string& password = "correct") {
    return {++client_count, user_name, password};
  }

  // Each request arrives at another controller than the last. Returns the protected response.
  Bytes send_request(const Bytes& request) {
    ingress_controller = controllers.size() - 1 - ++request_count % 2;
    receiver->received_datagrams.clear();
    send_from_peer({path, request});
    loop.run_for(1s);
    for (const ike::Datagram& datagram : receiver->received_datagrams) {
      constexpr std::size_t first_payload_offset = 16;
      if (ike::PayloadType{datagram.payload[first_payload_offset]} != ike::PayloadType::notify &&
          ike::parse_header(datagram.payload).value().is_response) {
        return datagram.payload;
      }
    }
    return {};
  }

  // Sends each request twice, and returns whether the client gets a child SA.
  bool sign_in(PasswordClient& client) {
    return finish_sign_in(client, send_request(client.make_sa_init_request(path)));
  }

  bool finish_sign_in(PasswordClient& client, const Bytes& sa_init_response) {
    std::optional<Bytes> request = client.handle_response(sa_init_response);
    while (request) {
      last_request = *request;
      const Bytes response = send_request(*request);
      if (response.empty()) return false;
      EXPECT_EQ(send_request(*request), response);
      request = client.handle_response(response);
    }
    return !client.responses.back().proposals.empty();
  }

  void restart_controllers() {
    for (auto& controller : controllers) controller.reset();
    add_controller();
    grant_shards(add_controller());
    loop.run_for(10ms);
  }

  bool sign_in_as(const std::string& user_name, const std::string& password) {
    PasswordClient client = make_client(user_name, password);
    return sign_in(client);
  }

  bool request_same_address() {
    PasswordClient client = make_client();
    client.request_address(IpAddress::parse("10.9.0.7").value());
    return sign_in(client);
  }

  void delete_session() {
    proto::TunnelRecord tunnel = *state.tunnels.find_record(session_index);
    tunnel.set_is_deleted(true);
    put_record(state.tunnels, session_index, tunnel);
  }

  // Returns how many requests the client receives in the next duration.
  std::size_t count_requests(Duration duration) {
    receiver->received_datagrams.clear();
    loop.run_for(duration);
    return std::ranges::count_if(receiver->received_datagrams, [](const ike::Datagram& datagram) {
      return !ike::parse_header(datagram.payload).value().is_response;
    });
  }

  // Returns what the client receives directly after its request.
  std::vector<ike::Datagram> check_liveness(PasswordClient& client) {
    receiver->received_datagrams.clear();
    send_from_peer({path, client.encrypt_request({}, ike::ExchangeType::informational)});
    loop.run_for(100ms);
    return {receiver->received_datagrams.begin(), receiver->received_datagrams.end()};
  }

  const ike::Payloads& send_notifies(PasswordClient& client, std::vector<ike::Notify> notifies) {
    std::ignore = client.handle_response(send_request(client.encrypt_request(
        {.notifies = std::move(notifies)}, ike::ExchangeType::informational)));
    return client.responses.back();
  }

  const proto::ChildSa& get_installed_child() {
    return nodes[0].tunnels[session_index].command.sa_set().child_sas(0);
  }

  TestPeer* receiver = nullptr;  // Records the datagrams for the clients' address.
  ike::Path path;
  Bytes last_request;
  std::uint64_t client_count = 100;
  std::size_t request_count = 0;
  Expected<void> admission_outcome;
  bool selects_child_origin = true;  // False like a scheduler that the request does not name.
  std::vector<proto::AdminRequest> admin_requests;
  std::set<std::uint64_t> admitted_request_ids;
};

TEST_F(RemoteSignInTest, RoundsAcrossControllersYieldChildForOnlyTheLease) {
  PasswordClient client = make_client("Alice@ACME.ipsecgw.internal");
  ASSERT_TRUE(sign_in(client));

  EXPECT_EQ(admin_requests.size(), 1U);
  EXPECT_FALSE(client.responses.back().configuration_body.empty());
  const auto& selectors = get_installed_child().parameters().remote_selectors();
  ASSERT_EQ(selectors.size(), 1);
  EXPECT_EQ(to_ip_address(selectors[0].first_address()).to_string(), "10.9.0.7");
  EXPECT_EQ(to_ip_address(selectors[0].last_address()).to_string(), "10.9.0.7");
}

TEST_F(RemoteSignInTest, RequestNamesTheSchedulerThatMaySelectTheOriginOfTheChild) {
  grant_scheduler(0);
  loop.run_for(10ms);
  PasswordClient client = make_client();
  ASSERT_TRUE(sign_in(client));
  EXPECT_EQ(admin_requests.at(0).open_session().origin_selector().DebugString(),
            state.leases.find_record(scheduler_lease_index)->DebugString());
}

TEST_F(RemoteSignInTest, ClientThatAnotherControllerAskedForACookieSignsIn) {
  PasswordClient client = make_client();
  const Bytes request = client.make_sa_init_request(path);
  const SecretBytes secret = observer.master_key.derive_key("ike_cookie");
  const auto refusal = ike::screen_sa_init({{path.remote, path.local, true}, request}, {},
                                           ike::CookieRule{secret, loop.get_wall_time()});
  const ike::Payloads demand = ike::parse_plain_message(refusal.error().response->payload).value();
  const Bytes response = send_request(request);
  std::ignore = client.make_sa_init_request(path, demand.find_notify(NotifyType::cookie)->data);

  EXPECT_TRUE(finish_sign_in(client, response));
}

TEST_F(RemoteSignInTest, ReauthenticationIsRefusedIfItsSessionEndsBeforeTheHandover) {
  ASSERT_TRUE(request_same_address());
  submit_admin_request = [this](const proto::AdminRequest& request, const auto& callback) {
    handle_admin_request(request, callback);
    loop.post_delayed_task(1ms, [this] { delete_session(); });
  };
  PasswordClient client = make_client();

  ASSERT_FALSE(sign_in(client));

  EXPECT_NE(client.responses.back().find_notify(NotifyType::authentication_failed), nullptr);
}

TEST_F(RemoteSignInTest, HeldResponsePrecedesTheDeleteOfASessionThatEndsBeforeItsInstallation) {
  nodes[0].is_paused = true;
  PasswordClient client = make_client();
  ASSERT_FALSE(sign_in(client));
  ASSERT_NE(state.sessions.find_record(session_index), nullptr);
  const auto list_exchange_types = [this] {
    std::vector<ike::ExchangeType> types;
    for (const ike::Datagram& datagram : std::exchange(receiver->received_datagrams, {}))
      types.push_back(ike::parse_header(datagram.payload).value().exchange_type);
    return types;
  };
  const auto is_response_then_delete =
      ElementsAre(ike::ExchangeType::ike_auth, ike::ExchangeType::informational);
  receiver->received_datagrams.clear();

  delete_session();
  loop.run_for(100ms);
  EXPECT_THAT(list_exchange_types(), is_response_then_delete);

  nodes[0].is_paused = false;
  loop.run_for(150s);
  receiver->received_datagrams.clear();
  send_from_peer({path, last_request});
  loop.run_for(100ms);
  EXPECT_THAT(list_exchange_types(), ElementsAre(ike::ExchangeType::ike_auth));
  EXPECT_GT(count_requests(20s), 0U);
}

TEST_F(RemoteSignInTest, DeleteOfAnEndedSessionIsRepeated) {
  ASSERT_TRUE(request_same_address());
  delete_session();

  EXPECT_EQ(count_requests(500ms), 1U);
  EXPECT_EQ(state.assignments.find_record(session_index), nullptr);
  EXPECT_EQ(count_requests(3min), 14U);
  loop.run_for(session_closing_timeout);
  EXPECT_EQ(state.tunnels.find_record(session_index), nullptr);
}

TEST_F(RemoteSignInTest, DeletionOfTheNetworkEndsTheRepetitionOfADelete) {
  ASSERT_TRUE(request_same_address());
  delete_session();
  loop.run_for(1min);

  Transaction transaction;
  state.networks.add_delete(transaction, vni);
  ASSERT_TRUE(store.apply_transaction(transaction));
  loop.run_for(100ms);

  EXPECT_EQ(state.tunnels.find_record(session_index), nullptr);
}

TEST_F(RemoteSignInTest, ResponseToTheClientsDeleteIsRepeatedAfterTheSessionsEnd) {
  PasswordClient client = make_client();
  ASSERT_TRUE(sign_in(client));
  const Bytes request =
      client.encrypt_request({.deletes_ike_sa = true}, ike::ExchangeType::informational);
  const Bytes response = send_request(request);
  ASSERT_FALSE(response.empty());

  delete_session();
  restart_controllers();
  loop.run_for(20s);

  EXPECT_EQ(send_request(request), response);
}

TEST_F(RemoteSignInTest, ClientAtANewAddressGetsTheDelete) {
  PasswordClient client = make_client();
  client.first_request.notifies.push_back({NotifyType::mobike_supported});
  ASSERT_TRUE(sign_in(client));
  delete_session();
  loop.run_for(3min);
  const Bytes deletion = receiver->received_datagrams.back().payload;

  receiver = &add_paused_peer();
  path.local.address = receiver->address;

  EXPECT_THAT(check_liveness(client),
              testing::Contains(AllOf(Field(&ike::Datagram::payload, deletion),
                                      Field(&ike::Datagram::path, path))));
}

TEST_F(RemoteSignInTest, DeleteOfAnEndedSessionFollowsItsUnansweredRequest) {
  PasswordClient client = make_client();
  ASSERT_TRUE(sign_in(client));
  // The gateway checks the liveness of the first IKE SA, and the client does not answer.
  ASSERT_TRUE(request_same_address());
  ASSERT_GT(count_requests(20s), 0U);

  delete_session();

  for (int count = 0; count < 2; ++count) {
    EXPECT_FALSE(client.is_deleted);
    ASSERT_GT(count_requests(20s), 0U);
    for (const ike::Datagram& datagram : receiver->received_datagrams) {
      if (const auto response = client.answer_request(datagram.payload))
        send_from_peer({path, *response});
    }
  }
  EXPECT_TRUE(client.is_deleted);
}

TEST_F(RemoteSignInTest, EndedSessionAnswersNoForgedRequest) {
  PasswordClient client = make_client();
  ASSERT_TRUE(sign_in(client));
  delete_session();
  loop.run_for(1min);
  Bytes request = client.encrypt_request({}, ike::ExchangeType::informational);
  request.back() ^= 1U;
  receiver = &add_paused_peer();
  path.local.address = receiver->address;

  send_from_peer({path, request});
  loop.run_for(1min);

  EXPECT_THAT(receiver->received_datagrams, IsEmpty());
}

TEST_F(RemoteSignInTest, SignInThatWaitedOverThirtySecondsIsCompleted) {
  const auto is_answered_after = [&](Duration outage) {
    admission_outcome = make_error(ErrorCode::unavailable, "no node runs");
    PasswordClient client = make_client();
    EXPECT_FALSE(sign_in(client));
    loop.run_for(outage);
    admission_outcome = {};
    return !send_request(last_request).empty();
  };

  EXPECT_FALSE(is_answered_after(3min));
  EXPECT_TRUE(is_answered_after(90s));
  delete_session();
  loop.run_for(20min);
  EXPECT_TRUE(is_answered_after(8s));
}

TEST_F(RemoteSignInTest, EapRoundsOutlastTheLifetimeOfAHalfOpenSa) {
  PasswordClient client = make_client();
  const std::optional<Bytes> request =
      client.handle_response(send_request(client.make_sa_init_request(path)));
  const Bytes response = send_request(*request);

  loop.run_for(90s);

  EXPECT_TRUE(finish_sign_in(client, response));
}

TEST_F(RemoteSignInTest, KnownIssueHandshakeEndsIfEachIkeAuthOfThirtySecondsIsDropped) {
  PasswordClient client = make_client();
  const Bytes response = send_request(client.make_sa_init_request(path));

  loop.run_for(45s);

  const bool is_signed_in = finish_sign_in(client, response);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_signed_in), "is_signed_in");
}

TEST_F(RemoteSignInTest, RefusedAndAbandonedSignInsExpire) {
  ASSERT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "wrong"));
  PasswordClient client = make_client();
  std::ignore =
      send_request(*client.handle_response(send_request(client.make_sa_init_request(path))));

  loop.run_for(HalfOpenTable::entry_lifetime);
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), 1);
  loop.run_for(HalfOpenTable::sign_in_lifetime_extension);
  EXPECT_EQ(get_metric("ipsecgw_ike_half_open_sas"), 0);
}

// The scheduler executes a request only while it has every response since that revision.
TEST_F(RemoteSignInTest, RequestOfASlowSignInNamesTheRevisionBeforeItsClaim) {
  grant_scheduler(1);
  loop.run_for(10ms);
  request_count = 1;  // Controller 1 is the origin, and controller 0 the backup.
  PasswordClient client = make_client();
  const Bytes response = send_request(client.make_sa_init_request(path));
  put_user("acme", "bob", /*uid=*/1);
  loop.run_for(10ms);
  const Revision revision = state.get_revision();
  admission_outcome = make_error(ErrorCode::unavailable, "the scheduler stored no outcome");
  ASSERT_FALSE(finish_sign_in(client, response));
  put_user("acme", "carol", /*uid=*/2);
  std::ignore = send_request(last_request);

  ASSERT_EQ(admin_requests.size(), 2U);
  ASSERT_EQ(state.handshake_claims.get_entries().size(), 1U);
  const Revision claim_revision = state.handshake_claims.get_entries().begin()->second.mod_revision;
  for (const proto::AdminRequest& request : admin_requests) {
    EXPECT_GE(request.open_session().sa_init_revision(), revision);
    EXPECT_LT(request.open_session().sa_init_revision(), claim_revision);
  }
}

TEST_F(RemoteSignInTest, RequestThatOvertookTheResponseRestartsABoundedNumberOfTimes) {
  selects_child_origin = false;
  PasswordClient client = make_client();
  ASSERT_TRUE(sign_in(client));
  // The client behaves as if the response had not arrived. The next transmission is due in 15 s.
  ASSERT_GT(count_requests(15s), 0U);

  send_from_peer({path, last_request});
  EXPECT_EQ(count_requests(100ms), 1U);
  EXPECT_EQ(ike::parse_header(receiver->received_datagrams.front().payload).value().exchange_type,
            ike::ExchangeType::ike_auth);
  EXPECT_EQ(count_requests(1s), 1U);

  for (int replay_count = 0; replay_count < 60; ++replay_count) {
    send_from_peer({path, last_request});
    loop.run_for(10s);
  }
  EXPECT_FALSE(state.sessions.find_record(session_index)->has_peer());
}

TEST_F(RemoteSignInTest, OnlyGatewayIdSelectsTenant) {
  EXPECT_FALSE(sign_in_as("alice", "correct"));
  PasswordClient client = make_client("alice@globex.ipsecgw.internal");
  client.first_request.responder_id_body =
      ike::encode_identity(ike::Identity::parse("acme.ipsecgw.internal").value());
  EXPECT_FALSE(sign_in(client));

  EXPECT_THAT(admin_requests, IsEmpty());
  EXPECT_THAT(list_events(other_vni), IsEmpty());
  EXPECT_THAT(list_events(), ElementsAre(HasSubstr("unknown_user")));
}

TEST_F(RemoteSignInTest, UnknownUserAndWrongPasswordGetSameResponse) {
  PasswordClient unknown = make_client("bob@acme.ipsecgw.internal");
  PasswordClient wrong_password = make_client("alice@acme.ipsecgw.internal", "wrong");
  EXPECT_FALSE(sign_in(unknown) || sign_in(wrong_password));
  EXPECT_EQ(unknown.responses.size(), wrong_password.responses.size());
  EXPECT_EQ(unknown.responses.back().eap_body, wrong_password.responses.back().eap_body);
}

TEST_F(RemoteSignInTest, FailuresOnAllControllersCountTowardOneLimit) {
  for (int count = 0; count < 5; ++count) {
    request_count = count;
    ASSERT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "wrong"));
  }
  EXPECT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
  EXPECT_THAT(list_events(),
              ElementsAre(HasSubstr("wrong_password"), HasSubstr("too_many_failures")));
  loop.run_for(1min);
  EXPECT_TRUE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
}

TEST_F(RemoteSignInTest, LockOutlastsARestartOfAllControllersAndStillEnds) {
  for (int count = 0; count < 5; ++count) {
    ASSERT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "wrong"));
  }
  restart_controllers();
  EXPECT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
  loop.run_for(20s);
  restart_controllers();
  EXPECT_TRUE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
}

TEST_F(RemoteSignInTest, RefusesAuthPayloadThatDoesNotMatchEapKey) {
  PasswordClient client = make_client();
  std::optional<Bytes> request =
      client.handle_response(send_request(client.make_sa_init_request(path)));
  client.first_request.initiator_id_body.back() ^= 1U;  // The AUTH payload covers it.
  while (request) request = client.handle_response(send_request(*request));

  EXPECT_NE(client.responses.back().find_notify(NotifyType::authentication_failed), nullptr);
  EXPECT_THAT(admin_requests, IsEmpty());
}

TEST_F(RemoteSignInTest, RefusalsNameCauseButNotProviderNodes) {
  PasswordClient client = make_client();
  client.first_request.configuration_body.clear();
  EXPECT_FALSE(sign_in(client));
  EXPECT_NE(client.responses.back().find_notify(NotifyType::failed_cp_required), nullptr);

  admission_outcome = make_error(ErrorCode::resource_exhausted, "node 'n7' is full");
  EXPECT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
  EXPECT_THAT(list_events(),
              ElementsAre(HasSubstr("address_not_requested"),
                          "session_refused: the gateway has no capacity for the committed_rate "
                          "(user alice from 198.18.0.1)"));
}

TEST_F(RemoteSignInTest, RetransmissionRepeatsAdmissionWithSameRequestId) {
  admission_outcome = make_error(ErrorCode::unavailable, "timeout");
  ASSERT_FALSE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
  admission_outcome = {};

  EXPECT_FALSE(send_request(last_request).empty());
  ASSERT_EQ(admin_requests.size(), 2U);
  EXPECT_EQ(admin_requests[0].SerializeAsString(), admin_requests[1].SerializeAsString());
}

TEST_F(RemoteSignInTest, AfterTakeoverOnlyAddressUpdateMovesEspAndIsStored) {
  PasswordClient client = make_client();
  client.first_request.notifies.push_back({NotifyType::mobike_supported});
  ASSERT_TRUE(sign_in(client));
  ASSERT_NE(client.responses.back().find_notify(NotifyType::mobike_supported), nullptr);
  controllers.front().reset();
  grant_shards(add_controller());
  loop.run_for(1s);
  const Revision revision = state.sessions.get_condition(session_index).mod_revision;
  path.local.port = 4501;

  const ike::Payloads& test_response =
      send_notifies(client, {{NotifyType::nat_detection_source_ip, Bytes(20)},
                             {NotifyType::nat_detection_destination_ip, Bytes(20)},
                             {NotifyType::cookie2, Bytes(8, 7)}});
  ASSERT_EQ(test_response.notifies.size(), 3U);
  EXPECT_EQ(test_response.find_notify(NotifyType::cookie2)->data, Bytes(8, 7));
  EXPECT_EQ(state.sessions.get_condition(session_index).mod_revision, revision);

  const ike::Payloads& refusal = send_notifies(
      client, {{NotifyType::update_sa_addresses}, {NotifyType::no_nats_allowed, Bytes(12)}});
  EXPECT_NE(refusal.find_notify(NotifyType::unexpected_nat_detected), nullptr);
  EXPECT_EQ(get_installed_child().peer().port(), 4500U);

  EXPECT_THAT(send_notifies(client, {{NotifyType::update_sa_addresses}}).notifies, IsEmpty());
  EXPECT_EQ(get_installed_child().peer().port(), 4501U);
}

TEST_F(RemoteSignInTest, EveryRetransmissionReachesANewAddress) {
  PasswordClient client = make_client();
  client.first_request.notifies.push_back({NotifyType::mobike_supported});
  ASSERT_TRUE(sign_in(client));
  TestPeer& old_peer = *receiver;
  old_peer.received_datagrams.clear();
  receiver = &add_peer(1);
  receiver->is_paused = true;
  path.local.address = receiver->address;

  send_from_peer({path, client.encrypt_request({.notifies = {{NotifyType::update_sa_addresses}}},
                                               ike::ExchangeType::informational)});
  loop.run_for(10s);

  // Only the response and the first transmission of the check omit the old address.
  ASSERT_THAT(old_peer.received_datagrams, testing::Not(IsEmpty()));
  EXPECT_EQ(receiver->received_datagrams.size(), old_peer.received_datagrams.size() + 2);
}

TEST_F(RemoteSignInTest, AnswersAMalformedEapRoundWithInvalidSyntax) {
  PasswordClient client = make_client();
  const auto request = client.handle_response(send_request(client.make_sa_init_request(path)));
  ASSERT_TRUE(client.handle_response(send_request(request.value())));
  std::ignore = client.handle_response(send_request(client.encrypt_request({.nonce = Bytes(1)})));
  EXPECT_EQ(client.responses.at(1).notifies.at(0).type, NotifyType::invalid_syntax);
}

TEST_F(RemoteSignInTest, FailuresFromManySourcesLockAUserOutOnlyAtNewAddresses) {
  const std::string user_name = "alice@acme.ipsecgw.internal";
  const auto use_address_of = [&](TestPeer& peer) {
    receiver = &peer;
    peer.is_paused = true;
    path.local.address = peer.address;
  };
  TestPeer& known_peer = *receiver;
  ASSERT_TRUE(sign_in_as(user_name, "correct"));
  // The client roams. These are no addresses of a sign-in, so they displace none.
  for (int count = 0; count < 4; ++count) {
    proto::SessionRecord session = *state.sessions.find_record(session_index);
    session.mutable_peer()->set_address(to_proto(add_peer(1).address));
    put_record(state.sessions, session_index, session);
    loop.run_for(10ms);
  }
  mark_tunnel_deleted(session_index);
  loop.run_for(20min);
  for (int count = 0; count < 25; ++count) {
    use_address_of(add_peer(1));
    ASSERT_FALSE(sign_in_as(user_name, "wrong"));
  }
  use_address_of(add_peer(1));
  EXPECT_FALSE(sign_in_as(user_name, "correct"));
  restart_controllers();
  ASSERT_FALSE(sign_in_as(user_name, "wrong"));  // It takes an attempt that has drained meanwhile.
  EXPECT_FALSE(sign_in_as(user_name, "correct"));
  use_address_of(known_peer);
  EXPECT_TRUE(sign_in_as(user_name, "correct"));
}

// The parameter is the number of exchanges after which the origin dies.
struct InterruptedSignInTest : RemoteSignInTest, testing::WithParamInterface<int> {};

TEST_P(InterruptedSignInTest, BackupCompletesTheSignIn) {
  const std::size_t origin = add_controller();
  grant_scheduler(origin);
  loop.run_for(10ms);
  PasswordClient client = make_client();
  std::optional<Bytes> request = client.make_sa_init_request(path);
  for (int exchange_count = 0; request; ++exchange_count) {
    if (exchange_count == GetParam()) {
      controllers[origin].reset();
      grant_scheduler(0);
      loop.run_for(10ms);
    }
    ingress_controller = controllers[origin] ? origin : 1;  // The backup is controller 0.
    receiver->received_datagrams.clear();
    send_from_peer({path, *request});
    loop.run_for(100ms);
    ASSERT_FALSE(receiver->received_datagrams.empty()) << "exchange " << exchange_count;
    EXPECT_EQ(receiver->received_datagrams.front().payload,
              receiver->received_datagrams.back().payload);
    request = client.handle_response(receiver->received_datagrams.front().payload);
  }
  EXPECT_EQ(controllers[origin], nullptr);
  EXPECT_FALSE(admin_requests.back().open_session().has_origin_selector());
  EXPECT_FALSE(client.responses.back().proposals.empty());
  EXPECT_EQ(admin_requests.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(, InterruptedSignInTest, testing::Range(1, 6));

TEST_F(RemoteSignInTest, LateCopyDoesNotGiveTheKeysOfAnEndedSessionToANewTunnel) {
  std::vector<proto::ControlMessage> late_messages;
  network.set_delivery_policy([&](const Member&, const Member&, const auto& message) {
    const proto::ShardMessage& body = message.shard_message();
    if (body.has_handshake_copy() || !body.completed_sign_in().empty()) {
      late_messages.push_back(message);
    }
    return std::vector<Duration>{100us};
  });
  grant_scheduler(1);
  loop.run_for(10ms);
  request_count = 1;  // Controller 1 is the origin, and controller 0 the backup.
  ASSERT_TRUE(sign_in_as("alice@acme.ipsecgw.internal", "correct"));
  mark_tunnel_deleted(session_index);
  grant_scheduler(0);
  loop.run_for(20min);
  const auto send_late_messages = [this, late_messages] {
    for (proto::ControlMessage message : late_messages) {
      observer.transport->send_message(controllers[0]->transport->get_local_member().incarnation,
                                       std::move(message));
    }
    loop.run_for(1s);
  };

  send_late_messages();
  std::ignore = send_request(last_request);
  send_late_messages();
  ASSERT_EQ(admin_requests.size(), 2);
  EXPECT_EQ(admitted_request_ids.size(), 1) << "the scheduler would execute both";
  EXPECT_EQ(state.sessions.find_record(session_index), nullptr);
}

}  // namespace
}  // namespace ipsecgw
