// RADIUS through real shard hosts, on virtual time. The test plays the scheduler.
#include <gmock/gmock.h>

#include "control_plane/ike/testing/password_client.h"
#include "control_plane/radius/client.h"
#include "control_plane/shard/testing/fake_radius_server.h"
#include "control_plane/shard/testing/remote_access_cluster.h"
#include "control_plane/store/remote_users.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using radius::AttributeType;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

struct RadiusTest : testing::Test, RemoteAccessCluster {
  static constexpr Vni globex_vni = 200;
  static constexpr TunnelIndex radius_session_index = 2;

  struct Laptop {
    ike::PasswordClient client;
    TestPeer& link;
    std::optional<Bytes> request;
  };

  RadiusTest() {
    proto::NetworkRecord other_network = *state.networks.find_record(vni);
    other_network.set_vni(globex_vni);
    put_record(state.networks, globex_vni, other_network);
    put_radius_endpoint("acme", vni, {"10.2.0.10:1812"});
    put_radius_endpoint("globex", globex_vni, {"10.2.0.10:1812"});
    grant_shard(unused_shard_index, add_controller());
    for (FakeFrontend& frontend : frontends) {
      frontend.handle_host_packet = [this](const proto::HostPacket& packet) {
        server.handle_packet(packet);
        globex_server.handle_packet(packet);
      };
    }
    submit_admin_request = [this](const proto::AdminRequest& request, const auto& callback) {
      admin_requests.push_back(request);
      if (request.has_delete_tunnel()) callback({});
    };
    loop.run_for(10ms);
  }

  // The secret is the tenant's name.
  void put_radius_endpoint(const std::string& tenant, Vni endpoint_vni,
                           const std::vector<std::string>& servers) {
    put_endpoint(tenant, endpoint_vni);
    loop.run_for(1ms);
    proto::RemoteEndpointRecord endpoint = *state.endpoints.find_record(endpoint_vni);
    for (const std::string& text : servers) {
      *endpoint.add_radius_servers() = to_proto(Endpoint::parse(text).value());
    }
    endpoint.set_service_address(to_proto(service_address));
    endpoint.set_encrypted_radius_secret(observer.master_key.encrypt_secret(
        get_radius_secret_context(endpoint), as_byte_span(tenant), observer.random));
    put_record(state.endpoints, endpoint_vni, endpoint);
  }

  Laptop& start_laptop(const std::string& name = "Alice@acme.ipsecgw.internal",
                       const std::string& password = "correct") {
    Laptop& laptop = laptops.emplace_back(
        Laptop{ike::PasswordClient(laptops.size() + 1, name, password), add_paused_peer()});
    laptop.request = laptop.client.make_sa_init_request(get_path(laptop));
    return laptop;
  }

  static ike::Path get_path(const Laptop& laptop) {
    return {{laptop.link.address, 4500}, Endpoint::parse("192.0.2.1:4500").value(), true};
  }

  // Sends the laptop's request once. Returns whether it is answered within timeout.
  bool run_exchange(Laptop& laptop, Duration timeout = 100ms) {
    auto& responses = laptop.link.received_datagrams;
    loop.run_for(1ms);
    responses.clear();
    send_from_peer({get_path(laptop), laptop.request.value()});
    if (!loop.run_until([&] { return !responses.empty(); }, timeout)) return false;
    laptop.request = laptop.client.handle_response(responses.front().payload);
    return true;
  }

  void run_exchanges(Laptop& laptop, int count) {
    while (count-- > 0) ASSERT_TRUE(run_exchange(laptop));
  }

  // Returns whether the laptop is authenticated.
  bool finish_sign_in(Laptop& laptop, Duration timeout = 100ms) {
    const std::size_t request_count = admin_requests.size();
    while (laptop.request && run_exchange(laptop, timeout)) {
    }
    return admin_requests.size() > request_count;
  }

  void kill_first_controller() {
    controllers[0].reset();
    grant_shards(1);
    ingress_controller = 1;
  }

  void put_session(bool is_deleted = false) {
    proto::TunnelRecord session;
    session.set_index(radius_session_index);
    session.set_uid(77);
    session.set_tenant("acme");
    session.set_name("session-1");
    session.set_vni(vni);
    session.set_is_deleted(is_deleted);
    *session.add_remote_prefixes() = to_proto(IpPrefix::parse("10.9.0.7").value());
    proto::RemoteSession& details = *session.mutable_remote_session();
    details.set_uses_radius(true);
    details.set_user("alice");
    details.set_radius_user_name("RETAIL\\Alice");
    details.add_radius_classes("staff");
    details.set_start_unix_milliseconds(start_time.time_since_epoch() / 1ms);
    put_record(state.tunnels, radius_session_index, session);
  }

  [[nodiscard]] std::vector<std::uint32_t> list_accounting_statuses() const {
    std::vector<std::uint32_t> statuses;
    for (const radius::Packet& packet : server.list_packets(radius::Code::accounting_request)) {
      statuses.push_back(packet.find_integer(AttributeType::acct_status_type).value());
    }
    return statuses;
  }

  // Returns the code of the response and its Error-Cause, or zeros.
  std::pair<int, std::uint32_t> send_disconnect(FakeRadiusServer& sender, radius::Packet request,
                                                std::uint16_t source_port = 5000) {
    request.code = radius::Code::disconnect_request;
    sender.requests.clear();
    sender.send_datagram({{server_address, source_port},
                          {service_address, radius::disconnect_port},
                          radius::encode_request(request, as_byte_span(sender.secret)).value()});
    loop.run_for(10ms);
    if (sender.requests.empty()) return {};
    const radius::Packet& response = sender.requests.at(0).packet;
    EXPECT_THAT(sender.requests, SizeIs(1));
    EXPECT_TRUE(radius::verify_response(response, request, as_byte_span(sender.secret)));
    return {static_cast<int>(response.code),
            response.find_integer(AttributeType::error_cause).value_or(0)};
  }

  const IpAddress service_address = IpAddress::parse("10.9.0.0").value();
  const IpAddress server_address = IpAddress::parse("10.2.0.10").value();
  const WallTime start_time = loop.get_wall_time();
  FakeRadiusServer server{*this, vni, "acme"};
  FakeRadiusServer globex_server{*this, globex_vni, "globex"};
  std::deque<Laptop> laptops;
  std::vector<proto::AdminRequest> admin_requests;
};

TEST_F(RadiusTest, SessionHasTheNameAndLimitsOfTheAcceptance) {
  server.reply_attributes.add_text(AttributeType::user_name, "Alice.Smith@Retail.Example");
  server.reply_attributes.add_text(AttributeType::class_value, "Contractors");
  server.reply_attributes.add_integer(AttributeType::session_timeout, 3600);
  server.reply_attributes.add_integer(AttributeType::port_limit, 2);

  ASSERT_TRUE(finish_sign_in(start_laptop()));

  const proto::OpenSessionRequest& opening = admin_requests.at(0).open_session();
  EXPECT_EQ(opening.tenant(), "acme");
  EXPECT_EQ(opening.session().user(), "alice.smith@retail.example");
  EXPECT_THAT(opening.session().groups(), ElementsAre("contractors"));
  EXPECT_EQ(opening.session().session_timeout_seconds(), 3600U);
  EXPECT_EQ(opening.radius_session_limit(), 2U);
  EXPECT_THAT(server.requests, SizeIs(3));
  EXPECT_THAT(globex_server.requests, IsEmpty());
}

TEST_F(RadiusTest, LocalPasswordDoesNotBypassTheServer) {
  put_user("acme", "alice", 1);
  server.secret = "another";
  EXPECT_FALSE(finish_sign_in(start_laptop(), 10s));
}

TEST_F(RadiusTest, RefusesRejectionsAndUnprintableNames) {
  EXPECT_FALSE(finish_sign_in(start_laptop("bob@acme.ipsecgw.internal", "wrong")));
  server.reply_attributes.add_text(AttributeType::user_name, "alice\xff");
  EXPECT_FALSE(finish_sign_in(start_laptop()));
  loop.run_for(2s);
  EXPECT_THAT(list_events(),
              ElementsAre(HasSubstr("radius_rejected: RADIUS server 10.2.0.10:1812 rejected"),
                          HasSubstr("radius_invalid_reply: expected a User-Name")));
}

TEST_F(RadiusTest, RejectionsOfOneAddressAreThrottled) {
  TestPeer& link = add_paused_peer();
  const auto sign_in = [&](std::uint64_t seed, const std::string& password) {
    Laptop laptop{ike::PasswordClient(seed, "alice@acme.ipsecgw.internal", password), link};
    laptop.request = laptop.client.make_sa_init_request(get_path(laptop));
    return finish_sign_in(laptop);
  };
  for (std::uint64_t seed = 0; seed < 51; ++seed) ASSERT_FALSE(sign_in(seed, "wrong"));
  server.requests.clear();

  EXPECT_FALSE(sign_in(99, "correct"));
  EXPECT_THAT(server.requests, IsEmpty());
}

class RadiusTakeoverTest : public RadiusTest, public testing::WithParamInterface<int> {};

TEST_P(RadiusTakeoverTest, BackupContinuesAfterEachExchange) {
  Laptop& laptop = start_laptop();
  run_exchanges(laptop, GetParam());
  kill_first_controller();
  EXPECT_TRUE(finish_sign_in(laptop));
  EXPECT_THAT(server.requests, SizeIs(3));
}

INSTANTIATE_TEST_SUITE_P(Exchanges, RadiusTakeoverTest, testing::Range(1, 6));

TEST_F(RadiusTest, PushApprovalOutlastsTheHandshakeAndItsController) {
  server.approval_delay = 80s;
  Laptop& laptop = start_laptop();
  run_exchanges(laptop, 4);
  ASSERT_FALSE(run_exchange(laptop, 40s));
  kill_first_controller();

  ASSERT_TRUE(run_exchange(laptop, 41s));
  loop.run_for(20s);
  EXPECT_TRUE(finish_sign_in(laptop));
}

TEST_F(RadiusTest, ApprovalThatReachedOnlyTheBackupIsUsedAtTheNextRetransmission) {
  server.approval_delay = 30s;
  Laptop& laptop = start_laptop();
  run_exchanges(laptop, 4);
  ASSERT_FALSE(run_exchange(laptop, 25s));
  kill_first_controller();
  loop.run_for(40s);
  server.silent_addresses = {server_address};

  EXPECT_TRUE(finish_sign_in(laptop));
}

TEST_F(RadiusTest, PushApprovalEndsAtRadiusTimeout) {
  server.approval_delay = default_radius_timeout + 1s;
  EXPECT_FALSE(finish_sign_in(start_laptop(), 100s));
  loop.run_for(2s);
  EXPECT_THAT(list_events(), ElementsAre(HasSubstr("within 90 s, after the sign-in had begun")));
}

TEST_F(RadiusTest, DeadServerHasOneEventAndDelaysNoOtherTenant) {
  server.silent_addresses = {server_address};
  for (std::size_t count = 0; count <= radius::Client::max_access_request_count; ++count) {
    run_exchanges(start_laptop(), 2);
  }
  for (const Laptop& laptop : laptops) send_from_peer({get_path(laptop), *laptop.request});
  loop.run_for(10ms);
  EXPECT_EQ(server.requests.size(), radius::Client::max_access_request_count);

  EXPECT_TRUE(finish_sign_in(start_laptop("alice@globex.ipsecgw.internal")));

  loop.run_for(radius::Client::min_first_request_timeout + 2s);
  EXPECT_THAT(list_events(),
              ElementsAre(HasSubstr("radius_busy"),
                          "radius_timeout: RADIUS server 10.2.0.10:1812 did not answer 10.9.0.0 "
                          "within 9 s"));
  EXPECT_FALSE(finish_sign_in(laptops.front()));
}

TEST_F(RadiusTest, SecondServerIsPreferredWhileTheFirstIsSilent) {
  put_radius_endpoint("acme", vni, {"10.2.0.10:1812", "10.2.0.11:1645"});
  server.silent_addresses = {server_address};
  ASSERT_TRUE(finish_sign_in(start_laptop(), 4s));
  server.requests.clear();

  ASSERT_TRUE(finish_sign_in(start_laptop()));

  EXPECT_THAT(server.requests, SizeIs(3));
  EXPECT_THAT(list_events(), ElementsAre(HasSubstr("10.2.0.10:1812 did not answer 10.9.0.0, so")));
  server.silent_addresses.clear();
  loop.run_for(radius::Client::silent_server_hold_time);
  ASSERT_TRUE(finish_sign_in(start_laptop()));
  EXPECT_EQ(server.requests.back().datagram.destination.address, server_address);
}

TEST_F(RadiusTest, ReplyFromAnotherNetworkIsIgnoredEvenWithTheSameSecret) {
  server.silent_addresses = {server_address};
  Laptop& laptop = start_laptop();
  run_exchanges(laptop, 2);
  ASSERT_FALSE(run_exchange(laptop));
  const auto [datagram, request] = server.requests.at(0);
  const radius::UdpDatagram rejection{
      datagram.destination, datagram.source,
      radius::encode_response({radius::Code::access_reject}, request, as_byte_span("acme"))
          .value()};

  globex_server.send_datagram(rejection);
  EXPECT_FALSE(run_exchange(laptop));
  server.send_datagram(rejection);
  EXPECT_TRUE(run_exchange(laptop));
}

TEST_F(RadiusTest, AccountingHasOneStartUpdatesAndOneStop) {
  put_session();
  loop.run_for(21min);
  put_session(/*is_deleted=*/true);
  loop.run_for(11min);

  EXPECT_THAT(list_accounting_statuses(), ElementsAre(1, 3, 3, 2));
  const auto& [datagram, stop] = server.requests.back();
  EXPECT_EQ(datagram.destination.port, 1813);
  EXPECT_EQ(stop.find_integer(AttributeType::acct_session_time), 21U * 60);
  EXPECT_EQ(as_string_view(stop.find_value(AttributeType::user_name).value()), "RETAIL\\Alice");
  EXPECT_EQ(as_string_view(stop.find_value(AttributeType::class_value).value()), "staff");
}

TEST_F(RadiusTest, NextHolderOfTheShardSendsOnlyUnansweredAccounting) {
  put_session();
  loop.run_for(1s);
  server.silent_addresses = {server_address};
  put_session(/*is_deleted=*/true);
  loop.run_for(500ms);
  kill_first_controller();
  server.silent_addresses.clear();
  loop.run_for(1min);

  EXPECT_THAT(list_accounting_statuses(), ElementsAre(1, 2, 2));
}

TEST_F(RadiusTest, UnansweredStopOutlivesALateRestartOfItsSender) {
  put_session();
  loop.run_for(1s);
  server.silent_addresses = {server_address};
  put_session(/*is_deleted=*/true);
  loop.run_for(2min);
  controllers[0].reset();
  ingress_controller = add_controller();
  grant_shards(ingress_controller);
  server.silent_addresses.clear();
  server.requests.clear();

  loop.run_for(3min);

  EXPECT_THAT(list_accounting_statuses(), ElementsAre(2));
}

TEST_F(RadiusTest, RepeatedStartIsFollowedByTheStop) {
  server.silent_addresses = {server_address};
  put_session();
  loop.run_for(10s);
  server.silent_addresses.clear();
  server.requests.clear();

  put_session(/*is_deleted=*/true);
  loop.run_for(1min);

  EXPECT_THAT(list_accounting_statuses(), ElementsAre(1, 2));
}

// The first controller has resumed from a pause, in which the next holder has sent both.
TEST_F(RadiusTest, FormerHolderThatHasSentTheStartAlsoSendsTheStop) {
  put_session();
  loop.run_for(100ms);
  grant_shards(1);
  controllers[1].reset();

  put_session(/*is_deleted=*/true);
  loop.run_for(1min);

  EXPECT_THAT(list_accounting_statuses(), ElementsAre(1, 2));
}

TEST_F(RadiusTest, RemovedServerGetsEachStopAndCanDisconnectNothing) {
  proto::NetworkRecord network = *state.networks.find_record(vni);
  network.set_service_address(to_proto(service_address));
  put_record(state.networks, vni, network);
  put_session();
  loop.run_for(1s);
  server.silent_addresses = {server_address};

  put_session(/*is_deleted=*/true);
  put_endpoint("acme", vni);
  loop.run_for(500ms);
  server.silent_addresses.clear();
  loop.run_for(1min);

  EXPECT_THAT(list_accounting_statuses(), ElementsAre(1, 2, 2));
  EXPECT_THAT(list_events(), testing::IsEmpty());
  radius::Packet request;
  request.add_text(AttributeType::user_name, "alice");
  EXPECT_EQ(send_disconnect(server, request).first, 0);
}

TEST_F(RadiusTest, UnansweredAccountingHasAnEvent) {
  server.silent_addresses = {server_address};
  put_session();
  loop.run_for(6min);
  EXPECT_THAT(list_events(), ElementsAre(HasSubstr("radius_accounting_failed: RADIUS server "
                                                   "10.2.0.10:1813 did not answer")));
}

TEST_F(RadiusTest, DisconnectEndsOnlyTheSessionThatMatchesEveryAttribute) {
  put_session();
  loop.run_for(1s);
  radius::Packet request;
  EXPECT_EQ(send_disconnect(server, request), std::pair(42, 402U));
  request.add_text(AttributeType::acct_session_id, "session-1");
  EXPECT_EQ(send_disconnect(globex_server, request), std::pair(42, 503U));
  radius::Packet other_user = request;
  other_user.add_text(AttributeType::user_name, "bob");
  EXPECT_EQ(send_disconnect(server, other_user), std::pair(42, 503U));
  radius::Packet replayed = request;
  replayed.add_integer(AttributeType::event_timestamp, 1);
  EXPECT_EQ(send_disconnect(server, replayed), std::pair(0, 0U));
  server.secret = "wrong";
  EXPECT_EQ(send_disconnect(server, request), std::pair(0, 0U));
  EXPECT_THAT(admin_requests, IsEmpty());

  server.secret = "acme";
  request.add_text(AttributeType::user_name, "ALICE");
  EXPECT_EQ(send_disconnect(server, request), std::pair(41, 0U));
  EXPECT_EQ(send_disconnect(server, request), std::pair(41, 0U));
  ASSERT_THAT(admin_requests, SizeIs(1));
  EXPECT_EQ(admin_requests[0].delete_tunnel().name(), "session-1");
}

TEST_F(RadiusTest, EqualDisconnectFromAnotherPortIsANewRequest) {
  put_session();
  loop.run_for(1s);
  radius::Packet request;
  request.add_text(AttributeType::user_name, "alice");

  EXPECT_EQ(send_disconnect(server, request, /*source_port=*/5000), std::pair(41, 0U));
  EXPECT_EQ(send_disconnect(server, request, /*source_port=*/5001), std::pair(41, 0U));

  EXPECT_THAT(admin_requests, SizeIs(2));
}

}  // namespace
}  // namespace ipsecgw
