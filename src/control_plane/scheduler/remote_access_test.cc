// Endpoints, users, leases and the admission of sessions.
#include <gmock/gmock.h>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/scheduler/testing/admin_harness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;
using testing::SizeIs;

constexpr std::string_view exhaustion_error =
    "address_pools: no address of a requested family is free";

class RemoteAccessTest : public testing::Test, public AdminHarness {
 protected:
  RemoteAccessTest() {
    add_nodes(4);
    TestControlPlane::Controller& shard_holder = control_plane.get_controller(2);
    shard_holder.shard_handler = std::bind_front(&RemoteAccessTest::answer_probe, this);
    for (std::size_t controller = 0; controller < TestControlPlane::controller_count;
         ++controller) {
      for (ShardIndex index = 0; index < shard_count; ++index) {
        control_plane.get_controller(controller)
            .state.shard_holders.set_holder(index,
                                            shard_holder.transport->get_local_member().incarnation);
      }
    }
  }

  // A client answers from the source of its sign-in, unless it is dead.
  void answer_probe(const proto::ShardMessage& message) {
    const proto::SessionRecord* session = state.sessions.find_record(message.tunnel_index());
    if (session == nullptr) return;
    probed_sessions_.insert(message.tunnel_uid());
    if (dead_sessions_.contains(message.tunnel_uid())) {
      return control_plane.put_record(&ClusterState::sessions, message.tunnel_index(),
                                      proto::SessionRecord());
    }
    proto::SessionProbeAnswer answer;
    answer.set_tunnel_uid(message.tunnel_uid());
    answer.add_probe_ids(message.session_probe().id());
    *answer.mutable_source() = session->peer();
    for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
      if (auto& service = control_plane.get_controller(index).service) {
        service->handle_probe_answer(answer);
      }
    }
  }

  std::string get_outcome(const proto::AdminRequest& request) {
    return format_outcome(run_request(request));
  }

  std::string create_endpoint(const std::vector<std::string>& pools,
                              std::uint64_t bits_per_second = 1'000'000,
                              const std::string& network = "prod") {
    proto::AdminRequest request;
    proto::RemoteEndpointRecord& endpoint = *request.mutable_create_endpoint();
    endpoint.set_tenant("acme");
    endpoint.set_name(network);
    for (const std::string& pool : pools) {
      *endpoint.add_address_pools() = to_proto(IpPrefix::parse(pool).value());
    }
    proto::Rate& rate = *endpoint.mutable_tunnel_template()->mutable_committed_rate();
    rate.set_bits_per_second(bits_per_second);
    rate.set_packets_per_second(100);
    return get_outcome(request);
  }

  std::string update_endpoint(const std::string& path, const auto& set_field) {
    proto::AdminRequest request;
    proto::RemoteEndpointRecord& endpoint = *request.mutable_update_endpoint()->mutable_endpoint();
    endpoint.set_tenant("acme");
    endpoint.set_name("prod");
    set_field(endpoint);
    request.mutable_update_endpoint()->add_paths(path);
    return get_outcome(request);
  }

  std::string set_committed_rate(std::uint64_t bits_per_second) {
    return update_endpoint("tunnel_template.committed_rate", [&](auto& endpoint) {
      proto::Rate& rate = *endpoint.mutable_tunnel_template()->mutable_committed_rate();
      rate.set_bits_per_second(bits_per_second);
      rate.set_packets_per_second(100);
    });
  }

  std::string set_max_tunnels(std::uint32_t count) {
    proto::AdminRequest request;
    request.mutable_update_tenant()->mutable_tenant()->set_name("acme");
    request.mutable_update_tenant()->mutable_tenant()->set_max_tunnels(count);
    request.mutable_update_tenant()->add_paths("max_tunnels");
    return get_outcome(request);
  }

  std::string create_user(const std::string& name, std::uint32_t max_sessions = 32,
                          const std::string& certificate_id = "") {
    proto::AdminRequest request;
    proto::UserRecord& user = *request.mutable_create_user();
    user.set_tenant("acme");
    user.set_name(name);
    user.add_networks("prod");
    user.set_max_sessions(max_sessions);
    if (!certificate_id.empty())
      *user.mutable_certificate_id() = ike::Identity::parse(certificate_id)->to_proto();
    return get_outcome(request);
  }

  // Sign-ins are numbered from 1, and each comes from the port with its number.
  proto::AdminRequest make_sign_in(const std::string& user,
                                   const std::vector<std::string>& addresses = {"0.0.0.0"}) {
    proto::AdminRequest request;
    proto::OpenSessionRequest& opening = *request.mutable_open_session();
    opening.set_tenant("acme");
    opening.set_endpoint("prod");
    opening.mutable_session()->set_sign_in_id(++session_count_);
    opening.mutable_handshake()->mutable_datagram()->mutable_peer()->set_address(
        to_proto(IpAddress::parse("203.0.113.9").value()));
    opening.mutable_handshake()->mutable_datagram()->mutable_peer()->set_port(session_count_);
    opening.mutable_session()->set_user(user);
    opening.mutable_session()->set_start_unix_milliseconds(session_count_);
    for (const std::string& address : addresses) {
      opening.add_requested_addresses(to_proto(IpAddress::parse(address).value()));
    }
    return request;
  }

  std::string set_radius_server(bool has_server) {
    EXPECT_EQ(update_endpoint("encrypted_radius_secret",
                              [](auto& endpoint) { endpoint.set_encrypted_radius_secret("x"); }),
              "ok");
    return update_endpoint("radius_servers", [&](auto& endpoint) {
      if (!has_server) return;
      *endpoint.add_radius_servers() = to_proto(Endpoint::parse("192.168.0.10:1812").value());
    });
  }

  proto::AdminRequest make_radius_sign_in(const std::string& user, const std::string& group = "") {
    proto::AdminRequest request = make_sign_in(user);
    request.mutable_open_session()->set_radius_session_limit(1);
    request.mutable_open_session()->mutable_session()->set_uses_radius(true);
    if (!group.empty()) request.mutable_open_session()->mutable_session()->add_groups(group);
    return request;
  }

  std::string set_user_field(const std::string& path, const auto& set_field) {
    proto::AdminRequest request;
    proto::UserRecord& user = *request.mutable_update_user()->mutable_user();
    user.set_tenant("acme");
    user.set_name("alice");
    set_field(user);
    request.mutable_update_user()->add_paths(path);
    return get_outcome(request);
  }

  // A sign-in of the client of session s1.
  proto::AdminRequest make_reauthentication(const std::vector<std::string>& addresses) {
    proto::AdminRequest request = make_sign_in("alice", addresses);
    request.mutable_open_session()
        ->mutable_handshake()
        ->mutable_datagram()
        ->mutable_peer()
        ->set_port(1);
    return request;
  }

  [[nodiscard]] static QualifiedName get_session_name(int number) {
    return {"acme", fmt::format("session-{:016x}", number)};
  }

  // Gives alice the networks prod and dev, and the session s1 in prod.
  void connect_user_of_two_networks(std::uint64_t bits_per_second,
                                    const std::string& dev_frontend_group = "default") {
    proto::AdminRequest request = make_create_network({"acme", "dev"}, 2);
    request.mutable_create_network()->set_frontend_group(dev_frontend_group);
    ASSERT_EQ(get_outcome(request), "ok");
    ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, bits_per_second), "ok");
    ASSERT_EQ(create_endpoint({"10.8.0.0/24"}, bits_per_second, "dev"), "ok");
    proto::UserRecord& user = *request.mutable_create_user();
    user.set_tenant("acme");
    user.set_name("alice");
    user.add_networks("prod");
    user.add_networks("dev");
    user.set_max_sessions(4);
    ASSERT_EQ(get_outcome(request), "ok");
    ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  }

  proto::AdminRequest make_dev_sign_in(const std::string& address) {
    proto::AdminRequest request = make_sign_in("alice", {address});
    request.mutable_open_session()->set_endpoint("dev");
    return request;
  }

  // Returns "s<number of the first sign-in>" and the address of each stored lease.
  [[nodiscard]] std::multimap<std::string, std::string> list_leases() const {
    std::multimap<std::string, std::string> leases;
    for (const auto& [name, index] : state.get_tunnels_by_name()) {
      for (const proto::IpPrefix& prefix : state.tunnels.find_record(index)->remote_prefixes()) {
        leases.emplace(fmt::format("s{}", state.tunnels.find_record(index)->uid()),
                       to_ip_prefix(prefix).to_string());
      }
    }
    return leases;
  }

  void remove_ike_sa(int session_number) {
    control_plane.put_record(&ClusterState::sessions,
                             state.get_tunnels_by_name().at(get_session_name(session_number)),
                             proto::SessionRecord());
  }

  // The harness has no MemberRoster.
  void store_expected_node(const std::string& name) {
    control_plane.put_record(&ClusterState::expected_nodes, name, proto::ExpectedMemberRecord());
  }

  std::set<std::uint64_t> dead_sessions_;
  std::set<std::uint64_t> probed_sessions_;

 private:
  int session_count_ = 0;
};

TEST_F(RemoteAccessTest, NetworkHasTheServiceAddressWhileItsEndpointHasAServer) {
  ASSERT_EQ(create_endpoint({"fd00::/64", "10.8.0.0/31", "10.9.0.0/30"}), "ok");
  const auto get_network = [&] {
    return state.networks.find_record(state.get_networks_by_name().at({"acme", "prod"}));
  };
  EXPECT_THAT(get_outcome(make_radius_sign_in("alice")), HasSubstr("lost its radius_servers"));
  ASSERT_EQ(set_radius_server(true), "ok");
  EXPECT_EQ(to_ip_address(get_network()->service_address()).to_string(), "10.9.0.0");
  EXPECT_THAT(get_network()->service_peers(), SizeIs(1));
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.0"})), "ok");
  ASSERT_EQ(get_outcome(make_radius_sign_in("alice")), "ok");
  EXPECT_THAT(list_leases(), testing::Each(Pair(testing::_, testing::Ne("10.9.0.0/32"))));

  ASSERT_EQ(set_radius_server(false), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Key("s2")));
  loop.run_for(59s);
  EXPECT_THAT(get_network()->service_peers(), SizeIs(1));
  loop.run_for(17s);
  EXPECT_THAT(get_network()->service_address(), IsEmpty());
  EXPECT_THAT(get_network()->service_peers(), IsEmpty());
}

TEST_F(RemoteAccessTest, NetworkThatReplacesADamagedRecordHasTheServiceAddress) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(set_radius_server(true), "ok");
  const Vni vni = state.get_networks_by_name().at({"acme", "prod"});
  control_plane.get_controller(0).service.reset();
  control_plane.put_raw_value(state.networks.get_condition(vni).key, "damaged");
  control_plane.elect_scheduler(0);

  ASSERT_EQ(get_outcome(make_create_network({"acme", "prod"}, vni)), "ok");

  const proto::NetworkRecord& network = *state.networks.find_record(vni);
  EXPECT_EQ(network.service_address(), to_proto(IpAddress::parse("10.9.0.0").value()));
  EXPECT_THAT(network.service_peers(), SizeIs(1));
}

TEST_F(RemoteAccessTest, RevokedUserBlocksTheRadiusUserWithAnyRealm) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(set_radius_server(true), "ok");
  for (const char* name : {"alice@example.com", "alice2@example.com"}) {
    ASSERT_EQ(get_outcome(make_radius_sign_in(name)), "ok");
  }
  ASSERT_EQ(create_user("alice"), "ok");

  ASSERT_EQ(set_user_field("is_revoked", [](auto& user) { user.set_is_revoked(true); }), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Key("s2")));
  EXPECT_THAT(get_outcome(make_radius_sign_in("alice@example.com")),
              HasSubstr("user 'alice' is revoked"));
  ASSERT_EQ(create_user("alice@example.com"), "ok");
  EXPECT_THAT(get_outcome(make_radius_sign_in("alice@example.com")),
              HasSubstr("user 'alice' is revoked"));
}

TEST_F(RemoteAccessTest, RetainedServiceAddressEndsOnceAClientCouldLeaseIt) {
  ASSERT_EQ(create_endpoint({"10.9.1.0/24"}), "ok");
  ASSERT_EQ(set_radius_server(true), "ok");
  ASSERT_EQ(set_radius_server(false), "ok");

  ASSERT_EQ(update_endpoint("address_pools",
                            [](auto& endpoint) {
                              *endpoint.add_address_pools() =
                                  to_proto(IpPrefix::parse("10.9.0.0/23").value());
                            }),
            "ok");

  const Vni vni = state.get_networks_by_name().at({"acme", "prod"});
  EXPECT_THAT(state.networks.find_record(vni)->service_address(), IsEmpty());
}

TEST_F(RemoteAccessTest, ServiceAddressIsNotALeaseFromAnEarlierPool) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/23"}), "ok");
  ASSERT_EQ(set_radius_server(true), "ok");
  proto::AdminRequest request = make_radius_sign_in("alice");
  request.mutable_open_session()->set_requested_addresses(
      0, to_proto(IpAddress::parse("10.9.1.0").value()));
  ASSERT_EQ(get_outcome(request), "ok");
  EXPECT_THAT(update_endpoint("address_pools",
                              [](auto& endpoint) {
                                *endpoint.add_address_pools() =
                                    to_proto(IpPrefix::parse("10.9.1.0/24").value());
                              }),
              HasSubstr("the service_address would be 10.9.1.0"));
}

TEST_F(RemoteAccessTest, RadiusUserHasASessionLimitAndIsRefusedWhileItsNamesakeIsRevoked) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(set_radius_server(true), "ok");
  ASSERT_EQ(get_outcome(make_radius_sign_in("alice")), "ok");
  EXPECT_THAT(get_outcome(make_radius_sign_in("alice")), HasSubstr("max_sessions is 1"));
  ASSERT_EQ(create_user("alice"), "ok");
  EXPECT_THAT(list_leases(), SizeIs(1));

  ASSERT_EQ(set_user_field("is_revoked", [](auto& user) { user.set_is_revoked(true); }), "ok");

  EXPECT_THAT(list_leases(), IsEmpty());
  EXPECT_THAT(get_outcome(make_radius_sign_in("alice")), HasSubstr("is revoked"));
}

TEST_F(RemoteAccessTest, SessionEndsWhenItLosesItsGroup) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(set_radius_server(true), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(set_user_field("groups", [](auto& user) { user.add_groups("staff"); }), "ok");
  ASSERT_EQ(update_endpoint("group_routes",
                            [](auto& endpoint) {
                              proto::GroupRoute& route = *endpoint.add_group_routes();
                              route.set_group("staff");
                              *route.mutable_prefix() =
                                  to_proto(IpPrefix::parse("192.168.0.0/25").value());
                            }),
            "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  ASSERT_EQ(get_outcome(make_radius_sign_in("bob", "staff")), "ok");
  ASSERT_EQ(get_outcome(make_radius_sign_in("carol", "guests")), "ok");

  ASSERT_EQ(
      update_endpoint("requires_group", [](auto& endpoint) { endpoint.set_requires_group(true); }),
      "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s1"), Key("s2")));
  ASSERT_EQ(set_user_field("groups", [](auto& /*user*/) {}), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s2")));
  EXPECT_THAT(get_outcome(make_sign_in("alice")), HasSubstr("requires_group is true"));
  EXPECT_THAT(get_outcome(make_radius_sign_in("carol", "guests")), HasSubstr("[guests]"));
}

TEST_F(RemoteAccessTest, PoolsContainNoRemotePrefixAndNoRoute) {
  ASSERT_EQ(get_outcome(make_create_tunnel({.remote_prefix = "10.1.0.0/16"})), "ok");
  EXPECT_EQ(create_endpoint({"10.0.0.0/15"}),
            "address_pools: 10.0.0.0/15 contains 10.1.0.0/16 of tunnel 't0'");
  EXPECT_THAT(create_endpoint({"10.1.0.0/16"}), HasSubstr("of tunnel 't0'"));
  EXPECT_THAT(create_endpoint({"192.168.0.0/16"}), HasSubstr("route 192.168.0.0/24"));
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  EXPECT_THAT(get_outcome(make_create_tunnel({.number = 1, .remote_prefix = "10.9.0.128/25"})),
              HasSubstr("is in the address pool 10.9.0.0/24"));
  EXPECT_EQ(get_outcome(make_create_tunnel({.number = 1, .remote_prefix = "0.0.0.0/0"})), "ok");
}

TEST_F(RemoteAccessTest, RefusesDuplicatesAndDanglingReferences) {
  ASSERT_EQ(create_user("alice", 1, "alice@acme.example"), "ok");
  EXPECT_EQ(create_user("alice"), "name: user 'acme/alice' already exists");
  EXPECT_THAT(create_user("bob", 1, "alice@acme.example"), HasSubstr("user 'alice' also has"));
  EXPECT_THAT(get_outcome(make_delete_network({"acme", "prod"})), HasSubstr("has user 'alice'"));
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  EXPECT_EQ(create_endpoint({"10.8.0.0/24"}), "name: endpoint 'acme/prod' already exists");
  EXPECT_THAT(get_outcome(make_delete_network({"acme", "prod"})), HasSubstr("has an endpoint"));
}

TEST_F(RemoteAccessTest, LeasesOneAddressOfEachRequestedFamily) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24", "fd09::/64"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7", "fd09::7"})), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"fd09::8"})), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"192.168.0.1"})), "ok");
  EXPECT_THAT(list_leases(),
              ElementsAre(Pair("s1", "10.9.0.7/32"), Pair("s1", "fd09::7/128"),
                          Pair("s2", "fd09::8/128"), Pair("s3", testing::StartsWith("10.9.0."))));
}

TEST_F(RemoteAccessTest, LeasesStayUniqueAcrossTakeovers) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/28"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  int success_count = 0;
  for (std::size_t round = 1; round <= 4; ++round) {
    std::vector<proto::AdminRequest> requests(5);
    std::ranges::generate(requests, [&] { return make_sign_in("alice"); });
    loop.post_task([this, round] { control_plane.elect_scheduler(round % 3); });
    success_count += count_successes(run_requests(requests));
  }
  std::set<std::string> addresses;
  for (const auto& [name, address] : list_leases()) addresses.insert(address);
  EXPECT_EQ(success_count, 14);
  EXPECT_THAT(addresses, SizeIs(14));
  EXPECT_FALSE(addresses.contains("10.9.0.0/32") || addresses.contains("10.9.0.15/32"));
  EXPECT_EQ(get_outcome(make_sign_in("alice")), exhaustion_error);
}

TEST_F(RemoteAccessTest, AddressIsReusedOnlyAfterItsTunnelIsRemoved) {
  ASSERT_EQ(create_endpoint({"10.9.0.1"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(create_user("bob"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  EXPECT_EQ(get_outcome(make_sign_in("bob", {"10.9.0.1"})), exhaustion_error);

  control_plane.set_shards_paused(true);
  ASSERT_EQ(get_outcome(make_delete_tunnel(get_session_name(1))), "ok");
  control_plane.elect_scheduler(1);
  const proto::AdminRequest request = assign_request_id(make_sign_in("bob"));
  EXPECT_EQ(run_request(request).error().code, ErrorCode::unavailable);
  control_plane.set_shards_paused(false);
  EXPECT_EQ(get_outcome(request), "ok");
}

TEST_F(RemoteAccessTest, FullPoolOfNodesRefusesSignInButNotReauthentication) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, 400'000'000), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");
  while (run_request(make_sign_in("alice"))) ASSERT_LE(list_leases().size(), 8U);
  EXPECT_THAT(list_violations(), IsEmpty());
  control_plane.remove_node(owners.back());
  loop.run_for(1s);
  const auto leases = list_leases();

  EXPECT_EQ(get_outcome(make_reauthentication({"10.9.0.7"})), "ok");
  EXPECT_EQ(get_outcome(make_reauthentication({"0.0.0.0"})), "ok");

  EXPECT_EQ(list_leases(), leases);
}

TEST_F(RemoteAccessTest, SignInAtMaxSessionsReplacesOnlyADeadSession) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/30"}), "ok");
  ASSERT_EQ(create_user("alice", 2), "ok");
  for (int count = 0; count < 2; ++count) ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  EXPECT_THAT(get_outcome(make_sign_in("alice")), HasSubstr("max_sessions is 2"));

  dead_sessions_ = {2};

  EXPECT_EQ(get_outcome(make_sign_in("alice")), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s1"), Key("s4")));
}

TEST_F(RemoteAccessTest, WaitingSignInNeedsNoRepeatOnceTheDeadSessionHasEnded) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/30"}), "ok");
  ASSERT_EQ(create_user("alice", 1), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  dead_sessions_ = {1};

  control_plane.get_controller(0).service->handle_request(assign_request_id(make_sign_in("alice")));
  loop.run_for(1s);

  EXPECT_THAT(list_leases(), ElementsAre(Key("s2")));
}

TEST_F(RemoteAccessTest, SignInWithoutAConflictProbesNoSession) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  for (int count = 0; count < 3; ++count) ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  EXPECT_THAT(probed_sessions_, IsEmpty());
}

TEST_F(RemoteAccessTest, SignInsAtAnExhaustedPoolShareOneSampleOfOtherUsersSessions) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/26"}), "ok");
  for (const char* user : {"alice", "bob", "carol"}) ASSERT_EQ(create_user(user), "ok");
  for (int count = 0; count < 62; ++count) {
    ASSERT_EQ(get_outcome(make_sign_in(count % 2 == 0 ? "alice" : "bob")), "ok");
  }

  for (int count = 0; count < 5; ++count)
    EXPECT_EQ(get_outcome(make_sign_in("carol")), exhaustion_error);

  EXPECT_THAT(probed_sessions_, SizeIs(SessionAdmission::max_sampled_session_count));
}

TEST_F(RemoteAccessTest, SignInWithoutAnIkeSaReservesNothing) {
  ASSERT_EQ(create_endpoint({"10.9.0.1"}), "ok");
  ASSERT_EQ(create_user("alice", 1), "ok");
  proto::AdminRequest request = make_sign_in("alice");
  request.mutable_open_session()->clear_handshake();

  EXPECT_EQ(get_outcome(request), "no datagram");

  EXPECT_EQ(control_plane.get_controller(0).service->get_reservations().get_reservation_count(),
            0U);
  EXPECT_EQ(get_outcome(make_sign_in("alice")), "ok");
}

TEST_F(RemoteAccessTest, SignInWhoseResponseMayBeOverwrittenIsNotExecutedAgain) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  proto::AdminRequest request = assign_request_id(make_sign_in("alice"));
  request.mutable_open_session()->set_sa_init_revision(state.get_revision());
  ASSERT_EQ(get_outcome(request), "ok");
  ASSERT_EQ(get_outcome(make_delete_tunnel(get_session_name(1))), "ok");
  proto::SchedulerCommitRecord record;
  record.set_sequence_number(state.scheduler_commits.get_entries().rbegin()->first);
  for (std::uint32_t count = 0; count < CommitQueue::commit_record_count; ++count) {
    record.set_sequence_number(record.sequence_number() + 1);
    control_plane.put_record(
        &ClusterState::scheduler_commits,
        static_cast<std::uint32_t>(record.sequence_number() % CommitQueue::commit_record_count),
        record);
  }
  control_plane.elect_scheduler(1);
  loop.run_for(1s);

  EXPECT_EQ(run_request(request).error().code, ErrorCode::unavailable);
  EXPECT_THAT(list_leases(), IsEmpty());

  request = make_sign_in("alice");
  request.mutable_open_session()->set_sa_init_revision(state.get_revision());
  EXPECT_EQ(get_outcome(request), "ok");
}

TEST_F(RemoteAccessTest, RequestForAnAddressKeepsTheConnectedSessionThatHasIt) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");

  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Pair("s1", "10.9.0.7/32"), Key("s2")));

  dead_sessions_ = {1};
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s2"), Pair("s3", "10.9.0.7/32")));
}

TEST_F(RemoteAccessTest, RenewalChangesALiveSessionOnlyIfItsNewRateFits) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24", "fd09::/64"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(set_max_tunnels(1), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");
  const auto get_session = [&] {
    return *state.tunnels.find_record(state.get_tunnels_by_name().at(get_session_name(1)));
  };
  const proto::TunnelRecord original = get_session();
  const proto::AdminRequest renewal = make_reauthentication({"10.9.0.7", "fd09::7"});

  ASSERT_EQ(set_committed_rate(900'000'000'000), "ok");
  ASSERT_FALSE(run_request(renewal));
  EXPECT_EQ(get_session().SerializeAsString(), original.SerializeAsString());
  ASSERT_EQ(set_committed_rate(2'000'000), "ok");
  ASSERT_EQ(get_outcome(renewal), "ok");

  EXPECT_EQ(get_session().uid(), original.uid());
  EXPECT_EQ(get_session().committed_rate().bits_per_second(), 2'000'000U);
  EXPECT_THAT(list_leases(), ElementsAre(Pair("s1", "10.9.0.7/32"), Pair("s1", "fd09::7/128")));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RemoteAccessTest, SignInWithoutAPoolOfItsFamilyEndsNoSession) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");

  EXPECT_EQ(get_outcome(make_sign_in("alice", {"::"})), exhaustion_error);

  EXPECT_THAT(list_leases(), ElementsAre(Key("s1")));
}

TEST_F(RemoteAccessTest, SignInThatARaisedRateRefusesEndsNoSession) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, 400'000'000), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");
  ASSERT_EQ(set_committed_rate(900'000'000'000), "ok");

  ASSERT_FALSE(run_request(make_sign_in("alice")));
  ASSERT_FALSE(run_request(make_reauthentication({"10.9.0.7"})));

  EXPECT_THAT(list_leases(), ElementsAre(Key("s1")));
}

TEST_F(RemoteAccessTest, SignInThatALostNodeRefusesEndsNoSession) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, 200'000'000), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(create_user("bob"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  while (run_request(make_sign_in("bob"))) ASSERT_LE(list_leases().size(), 16U);
  control_plane.remove_node(owners.back());
  loop.run_for(1s);
  const auto leases = list_leases();

  ASSERT_FALSE(run_request(make_sign_in("alice")));

  EXPECT_EQ(list_leases(), leases);
}

TEST_F(RemoteAccessTest, SignInEndsNoSessionWhoseAddressIsOutsideTheFullPool) {
  ASSERT_EQ(create_endpoint({"10.9.0.1"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(create_user("bob"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  const auto replace_pool = [](auto& endpoint) {
    *endpoint.add_address_pools() = to_proto(IpPrefix::parse("10.8.0.1").value());
  };
  ASSERT_EQ(update_endpoint("address_pools", replace_pool), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("bob")), "ok");

  EXPECT_EQ(get_outcome(make_sign_in("alice")), exhaustion_error);
  EXPECT_EQ(get_outcome(make_reauthentication({"10.9.0.1"})), exhaustion_error);

  EXPECT_THAT(list_leases(), ElementsAre(Pair("s1", "10.9.0.1/32"), Key("s2")));
}

TEST_F(RemoteAccessTest, SessionGetsTheLastAddressOfOneFamilyFromTheSessionThatItReplaces) {
  ASSERT_EQ(create_endpoint({"10.9.0.1", "fd09::/64"}), "ok");
  ASSERT_EQ(create_user("alice", 1), "ok");
  ASSERT_EQ(create_user("bob"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"0.0.0.0", "fd09::1"})), "ok");
  dead_sessions_ = {1};

  ASSERT_EQ(get_outcome(make_sign_in("alice", {"0.0.0.0", "fd09::2"})), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("bob", {"0.0.0.0", "fd09::3"})), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Pair("s2", "10.9.0.1/32"), Pair("s2", "fd09::2/128"),
                                         Pair("s3", "fd09::3/128")));
}

TEST_F(RemoteAccessTest, SignInIsNotRefusedWhileEveryNodeIsDown) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  for (const OwnerId& owner : owners) control_plane.remove_node(owner);
  loop.run_for(1s);
  const proto::AdminRequest request = assign_request_id(make_sign_in("alice"));

  const Expected<void> outcome = run_request(request);
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().code, ErrorCode::unavailable);
  add_nodes(2);

  EXPECT_EQ(get_outcome(request), "ok");
}

TEST_F(RemoteAccessTest, FullPoolOfOneFamilyEndsNoSessionBelowMaxSessions) {
  ASSERT_EQ(create_endpoint({"10.9.0.1", "fd09::/64"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");

  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.1", "fd09::2"})), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Pair("s1", "10.9.0.1/32"), Pair("s2", "fd09::2/128")));
}

TEST_F(RemoteAccessTest, SignInWaitsForTheLastAddressOfOneFamilyFromAnotherUser) {
  ASSERT_EQ(create_endpoint({"10.9.0.1", "fd09::/64"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(create_user("bob"), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("bob")), "ok");
  control_plane.set_shards_paused(true);
  ASSERT_EQ(get_outcome(make_delete_tunnel(get_session_name(1))), "ok");
  loop.post_delayed_task(500ms, [this] { control_plane.set_shards_paused(false); });

  ASSERT_EQ(get_outcome(make_sign_in("alice", {"0.0.0.0", "fd09::2"})), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Pair("s2", "10.9.0.1/32"), Pair("s2", "fd09::2/128")));
}

TEST_F(RemoteAccessTest, SignInIsRefusedOnceALostNodeHasStayedAwayForAMinute) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, 900'000'000'000), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  store_expected_node("n3");
  control_plane.remove_node(owners.back());
  loop.run_for(1s);
  EXPECT_EQ(run_request(make_sign_in("alice")).error().code, ErrorCode::unavailable);

  loop.run_for(1min);

  EXPECT_EQ(run_request(make_sign_in("alice")).error().code, ErrorCode::resource_exhausted);
}

TEST_F(RemoteAccessTest, WaitingSignInIsNotRefusedWhenTheFirstNodeReturns) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, 400'000'000), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  for (int count = 0; count < 3; ++count) ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");
  for (const OwnerId& owner : owners) control_plane.remove_node(owner);
  loop.run_for(1s);
  const proto::AdminRequest request = assign_request_id(make_sign_in("alice"));
  store_expected_node("n7");
  add_nodes(1);
  ASSERT_FALSE(run_request(request));

  add_nodes(3);

  EXPECT_EQ(get_outcome(request), "ok");
}

TEST_F(RemoteAccessTest, SessionsUnderADefaultQuotaTakeHalfOfWhatTheTunnelsLeave) {
  // The tunnels leave 250 Mbit/s of 3 Gbit/s.
  ASSERT_EQ(get_outcome(make_create_tenant("other")), "ok");
  ASSERT_EQ(get_outcome(make_create_network({"other", "prod"}, 2)), "ok");
  ASSERT_EQ(create_tunnels(40, {.rate = {50'000'000, 100}, .network = {"other", "prod"}}), 40);
  ASSERT_EQ(create_tunnels(15, {.rate = {50'000'000, 100}}), 15);
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}, 10'000'000), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  proto::AdminRequest token_creation;
  token_creation.mutable_create_token()->set_tenant("acme");
  token_creation.mutable_create_token()->set_name("admin");
  ASSERT_EQ(get_outcome(token_creation), "ok");

  for (int count = 0; count < 12; ++count) ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");

  EXPECT_THAT(get_outcome(make_sign_in("alice")), HasSubstr("the capacity that stays free"));
}

TEST_F(RemoteAccessTest, SessionReplacesOnlyADeadOneAtTheQuota) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  ASSERT_EQ(set_max_tunnels(1), "ok");
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.6"})), "ok");
  EXPECT_EQ(run_request(make_sign_in("alice", {"10.9.0.7"})).error().code,
            ErrorCode::quota_exceeded);

  dead_sessions_ = {1};
  ASSERT_EQ(get_outcome(make_sign_in("alice", {"10.9.0.7"})), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Pair("s3", "10.9.0.7/32")));
}

TEST_F(RemoteAccessTest, SessionReplacesOnlyADeadOneOfAnotherUserAtTheQuota) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/16"}), "ok");
  for (const char* user : {"alice", "bob"}) ASSERT_EQ(create_user(user), "ok");
  ASSERT_EQ(set_max_tunnels(2), "ok");
  for (const char* address : {"10.9.0.1", "10.9.255.1"}) {
    ASSERT_EQ(get_outcome(make_sign_in("alice", {address})), "ok");
  }
  EXPECT_THAT(get_outcome(make_sign_in("bob")), HasSubstr("max_tunnels"));
  loop.run_for(5s);

  dead_sessions_ = {1};

  EXPECT_EQ(get_outcome(make_sign_in("bob")), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s2"), Key("s4")));
}

TEST_F(RemoteAccessTest, SessionReplacesOneOfAnotherNetworkAtTheQuota) {
  ASSERT_NO_FATAL_FAILURE(connect_user_of_two_networks(/*bits_per_second=*/1'000'000));
  ASSERT_EQ(set_max_tunnels(1), "ok");
  dead_sessions_ = {1};

  EXPECT_EQ(get_outcome(make_dev_sign_in("::")), exhaustion_error);
  EXPECT_THAT(list_leases(), ElementsAre(Key("s1")));
  EXPECT_EQ(get_outcome(make_dev_sign_in("10.8.0.7")), "ok");

  EXPECT_THAT(list_leases(), ElementsAre(Pair("s3", "10.8.0.7/32")));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RemoteAccessTest, SessionReplacesOneOfAnotherNetworkInAFullPoolOfNodes) {
  ASSERT_NO_FATAL_FAILURE(connect_user_of_two_networks(/*bits_per_second=*/400'000'000));
  ASSERT_EQ(create_user("bob"), "ok");
  while (run_request(make_sign_in("bob"))) ASSERT_LE(list_leases().size(), 8U);
  dead_sessions_ = {1};

  EXPECT_EQ(get_outcome(make_dev_sign_in("10.8.0.7")), "ok");

  EXPECT_FALSE(list_leases().contains("s1"));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RemoteAccessTest, SignInThatAnotherFrontendGroupRefusesEndsNoSession) {
  ASSERT_NO_FATAL_FAILURE(
      connect_user_of_two_networks(/*bits_per_second=*/1'000'000, "group-without-frontends"));

  EXPECT_THAT(get_outcome(make_dev_sign_in("10.8.0.7")), HasSubstr("group-without-frontends"));

  EXPECT_THAT(list_leases(), ElementsAre(Key("s1")));
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(RemoteAccessTest, WithdrawnAccessEndsSessionsAfterTakeover) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  for (const char* user : {"alice", "bob", "carol"}) {
    ASSERT_EQ(create_user(user), "ok");
    ASSERT_EQ(get_outcome(make_sign_in(user)), "ok");
  }
  control_plane.elect_scheduler(1);

  proto::AdminRequest request;
  proto::UserRecord& user = *request.mutable_update_user()->mutable_user();
  user.set_tenant("acme");
  user.set_name("alice");
  user.set_is_revoked(true);
  request.mutable_update_user()->add_paths("is_revoked");
  ASSERT_EQ(get_outcome(request), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s2"), Key("s3")));
  EXPECT_EQ(get_outcome(make_sign_in("alice")), "user 'alice' is revoked");

  request.mutable_delete_user()->set_tenant("acme");
  request.mutable_delete_user()->set_name("bob");
  ASSERT_EQ(get_outcome(request), "ok");
  EXPECT_THAT(list_leases(), ElementsAre(Key("s3")));

  request.mutable_delete_endpoint()->set_tenant("acme");
  request.mutable_delete_endpoint()->set_name("prod");
  ASSERT_EQ(get_outcome(request), "ok");
  EXPECT_THAT(list_leases(), IsEmpty());
}

TEST_F(RemoteAccessTest, DeletionOfALargeEndpointClosesItsSessionsInSeveralTasks) {
  constexpr int user_count = 40;
  constexpr std::size_t session_count = user_count * 32;
  ASSERT_EQ(create_endpoint({"10.8.0.0/15"}), "ok");
  std::vector<proto::AdminRequest> sign_ins;
  for (int number = 0; number < user_count; ++number) {
    const std::string user = fmt::format("user-{}", number);
    ASSERT_EQ(create_user(user), "ok");
    while (sign_ins.size() < 32U * (number + 1)) sign_ins.push_back(make_sign_in(user));
  }
  ASSERT_EQ(count_successes(run_requests(sign_ins)), session_count);
  proto::AdminRequest deletion = assign_request_id({});
  deletion.mutable_delete_endpoint()->set_tenant("acme");
  deletion.mutable_delete_endpoint()->set_name("prod");

  control_plane.get_controller(0).service->handle_request(deletion);
  loop.run_for(1s);

  EXPECT_THAT(list_leases(), SizeIs(session_count - 1024));
  EXPECT_THAT(state.endpoints.get_entries(), SizeIs(1));
  EXPECT_EQ(get_outcome(deletion), "ok");
  EXPECT_THAT(list_leases(), IsEmpty());
  EXPECT_THAT(state.endpoints.get_entries(), IsEmpty());
}

TEST_F(RemoteAccessTest, EndsOnlySessionsWithoutIkeSaAlsoAcrossATakeover) {
  ASSERT_EQ(create_endpoint({"10.9.0.0/24"}), "ok");
  ASSERT_EQ(create_user("alice"), "ok");
  for (int count = 0; count < 3; ++count) ASSERT_EQ(get_outcome(make_sign_in("alice")), "ok");

  remove_ike_sa(2);
  loop.run_for(100ms);
  EXPECT_THAT(list_leases(), ElementsAre(Key("s1"), Key("s3")));

  control_plane.elect_scheduler(1);
  remove_ike_sa(3);
  loop.run_for(10min);
  EXPECT_THAT(list_leases(), ElementsAre(Key("s1")));
}

}  // namespace
}  // namespace ipsecgw
