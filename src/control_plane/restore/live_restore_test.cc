#include "control_plane/restore/live_restore.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "control_plane/ike/encoding/identity.h"
#include "control_plane/restore/restore_requests.h"
#include "control_plane/scheduler/request_batch_runner.h"
#include "control_plane/scheduler/testing/admin_harness.h"
#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/tunnel_secrets.h"
#include "control_plane/store/unknown_vnis.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

using enum RevivedCredentials;
using testing::ElementsAre;
using testing::HasSubstr;

class LiveRestoreTest : public testing::Test, public AdminHarness {
 protected:
  explicit LiveRestoreTest(const PoolOptions& pool_options = {})
      : AdminHarness(pool_options), pool_options_(pool_options) {
    for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
      TestControlPlane::Controller& controller = control_plane.get_controller(index);
      runners_.emplace_back(controller.context, controller.client);
    }
    proto::ClusterRecord cluster;
    set_master_key(cluster, master_key_, random);
    control_plane.put_record(&ClusterState::cluster, "", cluster);
    if (pool_options.max_node_count == 0) add_nodes(3);
    confirmation_timer_.start_periodic(10ms, [this] { confirm_steering_tables(); });
  }

  // The VNI of a deleted network is reserved until the front ends have done this.
  void confirm_steering_tables() {
    proto::SteeringSubscription subscription;
    subscription.set_complete_revision(state.get_revision());
    for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
      std::optional<AdminService>& service = control_plane.get_controller(index).service;
      for (const auto& [frontend, entry] : state.frontends.get_entries()) {
        if (service) service->get_retired_vnis().handle_subscription(frontend, subscription);
      }
    }
  }

  void apply_request(proto::AdminRequest request) {
    request.mutable_audit_entry()->set_unix_milliseconds(++audit_time_);
    ASSERT_EQ(format_outcome(run_request(request)), "ok");
    loop.run_for(100ms);
  }

  void create_tenant(const std::string& name, std::uint64_t uid, Vni vni,
                     const std::string& identity = "") {
    proto::AdminRequest request = make_create_tenant(name);
    proto::TenantRecord& tenant = *request.mutable_create_tenant();
    tenant.set_uid(uid);
    tenant.mutable_ca_bundle()->add_certificates(fmt::format("authority of VNI {}", vni));
    if (!identity.empty()) {
      *tenant.mutable_verified_identities()->add_identities() =
          ike::Identity::parse(identity)->to_proto();
      tenant.mutable_verified_identities()->add_lookup_keys(
          ike::Identity::parse(identity)->get_lookup_key());
    }
    apply_request(request);
    apply_request(make_create_network({name, "prod"}, vni));
  }

  void delete_tenant(const std::string& name) {
    apply_request(make_delete_network({name, "prod"}));
    apply_request(make_delete_tenant(name));
  }

  void create_tunnel(const TestTunnelOptions& options, std::string_view psk) {
    proto::AdminRequest request = make_create_tunnel(options);
    proto::TunnelRecord& tunnel = *request.mutable_create_tunnel()->mutable_tunnel();
    tunnel.set_uid(random.generate_integer<std::uint64_t>());
    *tunnel.mutable_peer_id() = ike::Identity::parse("office.example")->to_proto();
    encrypt_psk(master_key_, random, as_byte_span(psk), tunnel);
    apply_request(request);
  }

  void update_tunnel(std::uint32_t number, const std::string& path, const auto& change_record) {
    proto::AdminRequest request;
    *request.mutable_update_tunnel()->mutable_tunnel() = get_tunnel(number);
    change_record(*request.mutable_update_tunnel()->mutable_tunnel());
    request.mutable_update_tunnel()->add_paths(path);
    apply_request(request);
  }

  void set_prefix(std::uint32_t number, std::string_view prefix) {
    update_tunnel(number, "remote_prefixes", [&](proto::TunnelRecord& tunnel) {
      *tunnel.mutable_remote_prefixes(0) = to_proto(IpPrefix::parse(prefix).value());
    });
  }

  void set_psk(std::uint32_t number, std::string_view psk) {
    update_tunnel(number, "encrypted_psk", [&](proto::TunnelRecord& tunnel) {
      encrypt_psk(master_key_, random, as_byte_span(psk), tunnel);
    });
  }

  void set_ppk(std::uint32_t number, std::string_view ppk) {
    update_tunnel(number, "encrypted_ppk", [&](proto::TunnelRecord& tunnel) {
      encrypt_ppk(master_key_, random, as_byte_span(ppk), tunnel);
    });
  }

  void set_max_tunnels(std::uint64_t count) {
    proto::AdminRequest request;
    request.mutable_update_tenant()->mutable_tenant()->set_name("acme");
    request.mutable_update_tenant()->mutable_tenant()->set_max_tunnels(count);
    request.mutable_update_tenant()->add_paths("max_tunnels");
    apply_request(request);
  }

  void create_user(const std::string& name, const std::string& certificate_id) {
    proto::AdminRequest request;
    proto::UserRecord& user = *request.mutable_create_user();
    user.set_tenant("acme");
    user.set_name(name);
    user.set_uid(random.generate_integer<std::uint64_t>());
    user.add_networks("prod");
    if (!certificate_id.empty())
      *user.mutable_certificate_id() = ike::Identity::parse(certificate_id)->to_proto();
    apply_request(request);
  }

  void put_authority(const std::string& certificate) {
    proto::GatewayAuthorityRecord authority;
    authority.set_certificate(certificate);
    authority.set_encrypted_authority_key(
        master_key_.encrypt_secret(authority_key_context, as_byte_span(certificate), random));
    control_plane.put_record(&ClusterState::gateway_authority, "", authority);
    loop.run_for(100ms);
  }

  [[nodiscard]] const proto::TunnelRecord& get_tunnel(std::uint32_t number) const {
    return *state.tunnels.find_record(get_index(number));
  }
  [[nodiscard]] std::string get_psk(std::uint32_t number) const {
    return copy_to_string(decrypt_psk(master_key_, get_tunnel(number)).value());
  }

  [[nodiscard]] std::string get_ppk(std::uint32_t number) const {
    return copy_to_string(decrypt_ppk(master_key_, get_tunnel(number)).value());
  }

  void take_backup() {
    backup_.Clear();
    *backup_.mutable_cluster() = *state.cluster.find_record("");
    std::vector<StoreEvent> events = control_plane.get_snapshot().events;
    std::ranges::stable_sort(events, {}, &StoreEvent::create_revision);
    for (const StoreEvent& event : events) {
      if (event.key == cluster_record_key ||
          std::ranges::any_of(generation_table_names, [&](std::string_view name) {
            return event.key.starts_with(get_table_prefix(name));
          })) {
        continue;
      }
      proto::Backup::Record& record = *backup_.add_records();
      record.set_key(event.key);
      record.set_value(*event.value);
    }
  }

  [[nodiscard]] LoadedBackup open_saved_backup() const {
    return open_backup(make_backup_stream(backup_), state, key_versions_)
        .and_then(load_backup)
        .value();
  }

  // Returns the number of changes, or the error.
  std::string restore(RevivedCredentials revived = none) {
    const LiveStoreAccess access{[this] { return &state; },
                                 std::bind_front(&LiveRestoreTest::run_batch, this),
                                 [this](Duration duration) { loop.run_for(duration); }};
    const Expected<std::size_t> count = apply_backup_configuration(
        loop, access, open_saved_backup(), {.revived = revived, .pool = pool_options_});
    return count ? std::to_string(*count) : count.error().message;
  }

  // TestControlPlane sends them only to the scheduler.
  void send_frontend_statuses() {
    for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
      proto::ControlMessage message;
      *message.mutable_frontend_status()->mutable_frontend() = entry.record;
      message.mutable_frontend_status()->set_is_unready(withdrawn_frontends_.contains(incarnation));
      for (std::size_t index = 0; index < TestControlPlane::controller_count; ++index) {
        control_plane.get_controller(index).client.handle_message(
            {.incarnation = incarnation, .role = Role::frontend}, message);
      }
    }
  }

  Expected<proto::RequestBatchRecord> run_batch(const proto::RequestBatchRecord& batch) {
    RETURN_IF_ERROR(before_batch_(batch));
    send_frontend_statuses();
    control_plane.put_record(&ClusterState::request_batch, "", batch);
    loop.run_for(100ms);
    const auto get_result = [this] { return *state.request_batch.find_record(""); };
    EXPECT_TRUE(loop.run_until([&] { return get_result().requests().empty(); }, 1min));
    return get_result();
  }

  const PoolOptions pool_options_;
  const SecretBytes key_versions_ = SecretBytes(MasterKey::key_size, 0x4d);
  const MasterKey master_key_{key_versions_};
  std::deque<RequestBatchRunner> runners_;
  Timer confirmation_timer_{loop};
  proto::Backup backup_;
  std::set<IncarnationId> withdrawn_frontends_;
  std::int64_t audit_time_ = 0;
  std::function<Expected<void>(const proto::RequestBatchRecord&)> before_batch_ =
      [](const auto& /*batch*/) { return Expected<void>(); };
};

TEST_F(LiveRestoreTest, WritesOnlyTheRecordsThatDiffer) {
  for (const std::uint32_t number : {0, 1}) create_tunnel({number}, fmt::format("key {}", number));
  take_backup();
  const std::string expected_record = get_tunnel(1).SerializeAsString();
  const Revision expected_revision = state.tunnels.find_entry(get_index(0))->mod_revision;
  update_tunnel(1, "mtu", [](auto& tunnel) { tunnel.set_mtu(1300); });
  create_tunnel({2}, "key 2");
  create_tenant("later", 7, 70);

  EXPECT_EQ(restore(), "4");

  EXPECT_EQ(state.tunnels.find_entry(get_index(0))->mod_revision, expected_revision);
  EXPECT_EQ(get_tunnel(1).SerializeAsString(), expected_record);
  EXPECT_EQ(state.get_tunnels_by_name().size(), 2);
  EXPECT_EQ(state.tenants.find_entry("later"), nullptr);
  EXPECT_EQ(restore(all), "0");
}

TEST_F(LiveRestoreTest, RestoresAKeyOnlyWithReviveAll) {
  create_tunnel({0}, "first key");
  take_backup();
  set_psk(0, "second key");

  EXPECT_EQ(restore(tunnels), "0");
  EXPECT_EQ(get_psk(0), "second key");
  EXPECT_EQ(restore(all), "1");
  EXPECT_EQ(get_psk(0), "first key");
  set_psk(0, "first key");
  EXPECT_EQ(restore(all), "0") << "only the ciphertext differs";
}

TEST_F(LiveRestoreTest, PpkIsRestoredLikeThePreSharedKey) {
  create_tunnel({0}, "key");
  set_ppk(0, "first ppk");
  take_backup();
  set_ppk(0, "second ppk");

  EXPECT_EQ(restore(tunnels), "0");
  EXPECT_EQ(restore(all), "1");
  EXPECT_EQ(get_ppk(0), "first ppk");
  apply_request(make_delete_tunnel({"acme", "t0"}));
  EXPECT_EQ(restore(tunnels), "1");
  EXPECT_EQ(get_ppk(0), "first ppk") << "it is encrypted for the new uid";
}

TEST_F(LiveRestoreTest, RevivedTunnelHasItsGatewayIdAndKey) {
  for (const std::uint32_t number : {0, 1}) create_tunnel({number}, fmt::format("key {}", number));
  take_backup();
  const proto::TunnelRecord original = get_tunnel(0);
  apply_request(make_delete_tunnel({"acme", "t0"}));

  EXPECT_THAT(restore(), HasSubstr("tunnel 'acme/t0'"));
  EXPECT_EQ(restore(tunnels), "1");

  EXPECT_EQ(get_tunnel(0).gateway_id(), original.gateway_id());
  EXPECT_NE(get_tunnel(0).uid(), original.uid());
  EXPECT_EQ(get_psk(0), "key 0");
  EXPECT_EQ(restore(), "0");
}

TEST_F(LiveRestoreTest, OrdersChangesThatDependOnEachOther) {
  create_tunnel({.number = 0, .remote_prefix = "10.0.0.0/24"}, "key 0");
  create_tunnel({.number = 1, .remote_prefix = "10.0.1.0/24"}, "key 1");
  take_backup();
  set_prefix(0, "10.0.2.0/24");
  set_prefix(1, "10.0.0.0/24");

  EXPECT_EQ(restore(), "2");

  EXPECT_EQ(to_ip_prefix(get_tunnel(0).remote_prefixes(0)).to_string(), "10.0.0.0/24");
}

TEST_F(LiveRestoreTest, RestoresAQuotaAndTheTunnelThatNeedsIt) {
  for (const std::uint32_t number : {0, 1}) create_tunnel({number}, fmt::format("key {}", number));
  take_backup();
  apply_request(make_delete_tunnel({"acme", "t1"}));
  set_max_tunnels(1);

  EXPECT_EQ(restore(tunnels), "2");

  EXPECT_FALSE(state.tenants.find_record("acme")->has_max_tunnels());
  EXPECT_EQ(get_psk(1), "key 1");
}

TEST_F(LiveRestoreTest, RefusalByTheSchedulersRulesChangesNothing) {
  create_tunnel({.number = 0, .remote_prefix = "10.0.0.0/24"}, "key 0");
  create_tunnel({.number = 1, .remote_prefix = "10.0.1.0/24"}, "key 1");
  take_backup();
  set_prefix(0, "10.0.2.0/24");
  set_prefix(1, "10.0.0.0/24");
  set_prefix(0, "10.0.1.0/24");
  create_tenant("later", 7, 70);
  const Revision expected_revision = state.get_revision();

  EXPECT_THAT(restore(), HasSubstr("10.0.0.0/24 is also a prefix of tunnel 't1'"));

  EXPECT_EQ(state.get_revision(), expected_revision);
}

TEST_F(LiveRestoreTest, LaterTenantGetsNothingOfAnEarlierOneWithItsName) {
  create_tenant("shop", 1, 10);
  take_backup();
  delete_tenant("shop");
  create_tenant("shop", 2, 20);
  bool has_mixed_tenants = false;
  const Subscription subscription = state.networks.add_listener([&](const auto&... /*change*/) {
    has_mixed_tenants |=
        state.networks.find_entry(10) != nullptr &&
        state.tenants.find_record("shop")->ca_bundle().certificates(0) != "authority of VNI 10";
  });

  EXPECT_THAT(restore(), HasSubstr("tenant 'shop'"));
  EXPECT_EQ(restore(tunnels), "4");

  EXPECT_FALSE(has_mixed_tenants);
  EXPECT_EQ(state.get_networks_by_name().at({"shop", "prod"}), 10);
}

TEST_F(LiveRestoreTest, RefusesVniOfAnotherTenant) {
  create_tenant("shop", 1, 10);
  take_backup();
  delete_tenant("shop");
  create_tenant("other", 2, 10);
  EXPECT_THAT(restore(all), HasSubstr("VNI 10 now belongs to 'other'"));

  delete_tenant("other");
  create_tenant("shop", 3, 10);
  EXPECT_THAT(restore(all), HasSubstr("'shop (created after the backup)'"));
}

TEST_F(LiveRestoreTest, RefusesVniThatAFrontendMayStillForwardForAnotherTenant) {
  create_tenant("shop", 1, 10);
  take_backup();
  delete_tenant("shop");
  create_tenant("other", 2, 10);
  confirmation_timer_.cancel();
  delete_tenant("other");
  ASSERT_NE(state.retired_vnis.find_entry(10), nullptr);

  const Revision expected_revision = state.get_revision();

  EXPECT_THAT(restore(all), HasSubstr("VNI 10 is still being removed"));

  EXPECT_EQ(state.networks.find_entry(10), nullptr);
  EXPECT_EQ(state.get_revision(), expected_revision);
}

TEST_F(LiveRestoreTest, DeletesNoNetworkWhoseVniItCannotUseAgain) {
  create_tenant("shop", 1, 10);
  take_backup();
  apply_request(make_delete_network({"shop", "prod"}));
  apply_request(make_create_network({"shop", "renamed"}, 10));
  const auto [key, value] = encode_unknown_vnis_record();
  control_plane.put_raw_value(key, value);
  loop.run_for(100ms);
  const Revision expected_revision = state.get_revision();

  EXPECT_THAT(restore(), HasSubstr("confirm-frontends"));

  EXPECT_EQ(state.get_revision(), expected_revision);
}

class FrontendCapacityRestoreTest : public LiveRestoreTest {
 protected:
  // The backup needs two of the three front ends, and the third as the reserve.
  FrontendCapacityRestoreTest() {
    for (int index = 0; index < 3; ++index)
      control_plane.add_frontend("edge", {100'000'000, 1'000'000});
    proto::AdminRequest request = make_create_network({"acme", "edge"}, 2);
    request.mutable_create_network()->set_frontend_group("edge");
    loop.run_for(1s);
    apply_request(request);
    EXPECT_EQ(create_tunnels(tunnel_count, {.network = {"acme", "edge"}}), tunnel_count);
    take_backup();
    for (int number = 0; number < tunnel_count; ++number) {
      apply_request(make_delete_tunnel({"acme", fmt::format("t{}", number)}));
    }
  }

  static constexpr int tunnel_count = 120;
};

TEST_F(FrontendCapacityRestoreTest, CountsEachActiveFrontend) {
  EXPECT_EQ(restore(tunnels), std::to_string(tunnel_count));
}

TEST_F(FrontendCapacityRestoreTest, IsRefusedBeforeAnyChangeIfAFrontendIsWithdrawn) {
  for (const auto& [incarnation, entry] : state.frontends.get_entries()) {
    if (entry.record.group().name() == "edge") withdrawn_frontends_ = {incarnation};
  }
  control_plane.set_withdrawn_frontends(withdrawn_frontends_);
  loop.run_for(100ms);

  EXPECT_THAT(restore(tunnels), HasSubstr("front-end group 'edge'"));

  EXPECT_TRUE(state.get_tunnels_by_name().empty());
}

class AutoscaledRestoreTest : public LiveRestoreTest {
 protected:
  // The backup needs six nodes, of which two still run.
  AutoscaledRestoreTest()
      : LiveRestoreTest({.max_node_count = 6,
                         .min_node_count = 2,
                         .scale_in_delay = 10s,
                         .start_timeout = 30s,
                         .forecast_horizon = 0s}) {
    run_idle_pool(5s);
    for (std::uint32_t number = 0; number < tunnel_count; ++number) {
      apply_request(make_create_tunnel({.number = number, .rate = {900'000'000, 100}}));
    }
    take_backup();
    for (std::uint32_t number = 0; number < tunnel_count; ++number) {
      apply_request(make_delete_tunnel({"acme", fmt::format("t{}", number)}));
    }
    create_tunnel({.number = 99}, "key 99");
    run_idle_pool(2min);
    EXPECT_EQ(fleet.get_machine_count(), 2);
  }

  void run_idle_pool(Duration duration) {
    for (const TimePoint end = loop.get_time() + duration; loop.get_time() < end;) {
      fleet.report_load([](TunnelIndex /*index*/) { return 0.0; });
      loop.run_for(250ms);
    }
  }

  static constexpr std::uint32_t tunnel_count = 4;
};

TEST_F(AutoscaledRestoreTest, WaitsForTheNodesThatItNeeds) {
  fleet.set_start_policy([](const auto& /*name*/) { return SimulatedFleet::StartBehavior{20s}; });

  EXPECT_EQ(restore(tunnels), std::to_string(tunnel_count + 1));
}

TEST_F(AutoscaledRestoreTest, ChangesNothingIfTheNodesDoNotStart) {
  fleet.set_start_policy(
      [](const auto& /*name*/) { return SimulatedFleet::StartBehavior{.is_failure = true}; });

  EXPECT_THAT(restore(tunnels), HasSubstr("create_tunnel of 'acme/t1' is refused"));

  EXPECT_THAT(state.get_tunnels_by_name(), ElementsAre(testing::Key(QualifiedName{"acme", "t99"})));
}

class RadiusRestoreTest : public LiveRestoreTest {
 protected:
  RadiusRestoreTest() {
    proto::AdminRequest request;
    proto::RemoteEndpointRecord& endpoint = *request.mutable_create_endpoint();
    endpoint.set_tenant("acme");
    endpoint.set_name("prod");
    *endpoint.add_address_pools() = to_proto(IpPrefix::parse("10.9.1.0/24").value());
    endpoint.mutable_tunnel_template()->mutable_committed_rate()->set_bits_per_second(1'000'000);
    endpoint.mutable_tunnel_template()->mutable_committed_rate()->set_packets_per_second(100);
    *endpoint.add_radius_servers() = to_proto(Endpoint::parse("192.168.0.5:1812").value());
    endpoint.set_encrypted_radius_secret(master_key_.encrypt_secret(
        get_radius_secret_context(endpoint), as_byte_span("secret"), random));
    endpoint.add_group_routes()->set_group("external");
    *endpoint.mutable_group_routes(0)->mutable_prefix() =
        to_proto(IpPrefix::parse("192.168.0.0/28").value());
    apply_request(request);
  }

  [[nodiscard]] const proto::RemoteEndpointRecord& get_endpoint() const {
    return *state.endpoints.find_record(1);
  }

  void update_endpoint(const std::vector<std::string>& paths, const auto& change_record) {
    proto::AdminRequest request;
    change_record(*request.mutable_update_endpoint()->mutable_endpoint() = get_endpoint());
    request.mutable_update_endpoint()->mutable_paths()->Add(paths.begin(), paths.end());
    apply_request(request);
  }

  void update_user(const std::vector<std::string>& paths, const auto& change_record) {
    proto::AdminRequest request;
    change_record(*request.mutable_update_user()->mutable_user() = *find_user());
    request.mutable_update_user()->mutable_paths()->Add(paths.begin(), paths.end());
    apply_request(request);
  }

  [[nodiscard]] const proto::UserRecord* find_user() const {
    return state.users.find_record({"acme", "ada"});
  }
};

TEST_F(RadiusRestoreTest, KeepsAUserThatWasCreatedToBlockTheServersUser) {
  take_backup();
  apply_request(make_create_network({"acme", "later"}, 2));
  create_user("ada", "");
  update_user({"is_revoked", "networks"}, [](proto::UserRecord& user) {
    user.set_is_revoked(true);
    user.set_networks(0, "later");
  });

  EXPECT_EQ(restore(), "2");

  ASSERT_NE(find_user(), nullptr);
  EXPECT_TRUE(find_user()->is_revoked());
  EXPECT_EQ(restore(), "0");
  EXPECT_EQ(restore(all), "1");
  EXPECT_EQ(find_user(), nullptr);
}

TEST_F(RadiusRestoreTest, DeletedUserReturnsWithoutCredentialsAndBlocksNobody) {
  create_user("ada", "laptop.example");
  take_backup();
  proto::AdminRequest request;
  request.mutable_delete_user()->set_tenant("acme");
  request.mutable_delete_user()->set_name("ada");
  apply_request(request);

  EXPECT_EQ(restore(), "1");

  EXPECT_FALSE(find_user()->is_revoked());
  EXPECT_FALSE(find_user()->has_certificate_id());
  EXPECT_EQ(restore(), "0");
}

TEST_F(RadiusRestoreTest, RestoresTheServiceAddress) {
  update_endpoint({"address_pools"}, [](proto::RemoteEndpointRecord& endpoint) {
    *endpoint.add_address_pools() = to_proto(IpPrefix::parse("10.9.0.0/24").value());
    endpoint.mutable_address_pools()->SwapElements(0, 1);
  });
  take_backup();
  update_endpoint({"radius_servers", "encrypted_radius_secret"}, [](auto& endpoint) {
    endpoint.clear_radius_servers();
    endpoint.clear_encrypted_radius_secret();
  });

  EXPECT_EQ(restore(), "0");
  EXPECT_EQ(restore(all), "1");

  EXPECT_EQ(to_ip_address(get_endpoint().service_address()).to_string(), "10.9.1.0");
}

TEST_F(RadiusRestoreTest, RoutesThatReplacedAGroupsRestrictionStay) {
  take_backup();
  update_endpoint({"routes", "group_routes"}, [](proto::RemoteEndpointRecord& endpoint) {
    *endpoint.add_routes() = endpoint.group_routes(0).prefix();
    endpoint.clear_group_routes();
  });

  EXPECT_EQ(restore(), "0");
  EXPECT_EQ(get_endpoint().routes_size(), 1);
  EXPECT_EQ(restore(all), "1");
  EXPECT_EQ(get_endpoint().routes_size(), 0);
}

TEST_F(RadiusRestoreTest, UserInALaterGroupGainsNoAccess) {
  create_user("ada", "laptop.example");
  update_user({"groups"}, [](proto::UserRecord& user) { user.add_groups("external"); });
  take_backup();
  update_endpoint({"group_routes"}, [](auto& endpoint) {
    endpoint.mutable_group_routes(0)->set_group("contractors");
  });
  update_user({"groups"}, [](proto::UserRecord& user) { user.set_groups(0, "contractors"); });

  EXPECT_EQ(restore(), "0");
  EXPECT_EQ(list_user_routes(get_endpoint(), find_user()->groups()).size(), 1);

  proto::AdminRequest request;
  request.mutable_delete_endpoint()->set_tenant("acme");
  request.mutable_delete_endpoint()->set_name("prod");
  apply_request(request);
  EXPECT_EQ(restore(tunnels), "2");
  EXPECT_FALSE(find_user()->has_certificate_id());
}

TEST_F(LiveRestoreTest, RefusesIdentityOrKeyOfAnotherTenant) {
  create_tenant("shop", 1, 10, "vpn.example");
  create_tunnel({0}, "the key");
  take_backup();
  delete_tenant("shop");
  create_tenant("other", 2, 20, "vpn.example");
  EXPECT_THAT(restore(all), HasSubstr("is a verified identity of tenant 'other'"));

  delete_tenant("other");
  create_tenant("other", 3, 20);
  set_psk(0, "another key");
  create_tunnel({.number = 1, .network = {"other", "prod"}}, "the key");
  EXPECT_THAT(restore(all), HasSubstr("its pre-shared key is in use"));
}

TEST_F(LiveRestoreTest, DeletedUserIsRevokedAndLeavesItsCertificateIdToTheCurrentHolder) {
  create_user("ada", "laptop.example");
  create_user("bob", "other.example");
  take_backup();
  proto::AdminRequest request;
  request.mutable_delete_user()->set_tenant("acme");
  request.mutable_delete_user()->set_name("ada");
  apply_request(request);
  *request.mutable_update_user()->mutable_user() = *state.users.find_record({"acme", "bob"});
  *request.mutable_update_user()->mutable_user()->mutable_certificate_id() =
      ike::Identity::parse("laptop.example")->to_proto();
  request.mutable_update_user()->add_paths("certificate_id");
  apply_request(request);

  EXPECT_EQ(restore(), "1");

  EXPECT_TRUE(state.users.find_record({"acme", "ada"})->is_revoked());
  EXPECT_FALSE(state.users.find_record({"acme", "ada"})->has_certificate_id());
  EXPECT_EQ(state.users.find_record({"acme", "bob"})->certificate_id().data(), "laptop.example");
}

TEST_F(LiveRestoreTest, UndoesNoRevocationOfAUserAndRevivesAnEndpointOnlyOnRequest) {
  proto::AdminRequest request;
  proto::RemoteEndpointRecord& endpoint = *request.mutable_create_endpoint();
  endpoint.set_tenant("acme");
  endpoint.set_name("prod");
  *endpoint.add_address_pools() = to_proto(IpPrefix::parse("10.9.0.0/24").value());
  endpoint.mutable_tunnel_template()->mutable_committed_rate()->set_bits_per_second(1'000'000);
  endpoint.mutable_tunnel_template()->mutable_committed_rate()->set_packets_per_second(100);
  apply_request(request);
  create_user("ada", "laptop.example");
  take_backup();
  *request.mutable_update_user()->mutable_user() = *state.users.find_record({"acme", "ada"});
  request.mutable_update_user()->mutable_user()->set_is_revoked(true);
  request.mutable_update_user()->add_paths("is_revoked");
  apply_request(request);
  request.mutable_delete_endpoint()->set_tenant("acme");
  request.mutable_delete_endpoint()->set_name("prod");
  apply_request(request);

  EXPECT_THAT(restore(), HasSubstr("endpoint 'acme/prod'"));
  EXPECT_EQ(state.endpoints.get_entries().size(), 0);
  EXPECT_EQ(restore(tunnels), "1");

  EXPECT_EQ(state.endpoints.get_entries().size(), 1);
  EXPECT_TRUE(state.users.find_record({"acme", "ada"})->is_revoked());
}

TEST_F(LiveRestoreTest, ConcurrentDeletionIsNotUndone) {
  create_tunnel({0}, "key 0");
  take_backup();
  set_prefix(0, "10.0.2.0/24");
  before_batch_ = [&](const proto::RequestBatchRecord& batch) {
    if (batch.requests(0).has_conditional()) {
      apply_request(make_delete_tunnel({"acme", "t0"}));
      create_tunnel({.number = 0, .remote_prefix = "10.0.3.0/24"}, "another key");
    }
    return Expected<void>();
  };

  EXPECT_THAT(restore(), HasSubstr("tunnel 'acme/t0'"));

  EXPECT_EQ(to_ip_prefix(get_tunnel(0).remote_prefixes(0)).to_string(), "10.0.3.0/24");
}

TEST_F(LiveRestoreTest, TenantThatKeepsChangingHoldsUpOnlyItsContestedResource) {
  create_tenant("shop", 1, 10);
  create_tunnel({.number = 1, .network = {"shop", "prod"}}, "key 1");
  create_tunnel({0}, "key 0");
  take_backup();
  apply_request(make_delete_tunnel({"shop", "t1"}));
  int change_count = 0;
  const auto change_tunnel = [&] { set_prefix(0, fmt::format("10.0.{}.0/24", ++change_count)); };
  change_tunnel();
  before_batch_ = [&](const proto::RequestBatchRecord& /*batch*/) {
    change_tunnel();
    return Expected<void>();
  };

  EXPECT_THAT(restore(tunnels), HasSubstr("after 1 changes, so run it again: update_tunnel"));

  EXPECT_TRUE(state.get_tunnels_by_name().contains({"shop", "t1"}));
}

TEST_F(LiveRestoreTest, RestoresANetworkWhoseRoutesKeepChanging) {
  take_backup();
  int change_count = 0;
  const auto change_route = [&] {
    proto::AdminRequest request;
    proto::NetworkRecord& network = *request.mutable_update_network()->mutable_network() =
        *state.networks.find_record(1);
    *network.mutable_routes(0)->mutable_prefix() =
        to_proto(IpPrefix::parse(fmt::format("192.168.{}.0/24", ++change_count)).value());
    request.mutable_update_network()->add_paths("routes");
    apply_request(request);
  };
  change_route();
  before_batch_ = [&](const proto::RequestBatchRecord& /*batch*/) {
    change_route();
    return Expected<void>();
  };

  EXPECT_EQ(restore(), "1");
}

TEST_F(LiveRestoreTest, DamagedTenantGetsItsUidBack) {
  create_tenant("shop", 0x1234'5678'9abc'def0, 10);
  create_tunnel({.number = 1, .network = {"shop", "prod"}}, "key 1");
  take_backup();
  StoreUpdate snapshot = control_plane.get_snapshot();
  std::ranges::find(snapshot.events, state.tenants.get_condition("shop").key, &StoreEvent::key)
      ->value = "damaged";
  ClusterState damaged_state;
  ASSERT_TRUE(damaged_state.apply_update(snapshot));

  const auto requests = plan_restore_requests(open_saved_backup(), damaged_state, all).value();

  ASSERT_EQ(requests.size(), 1);
  const proto::UpdateTenantRequest& update = requests[0].conditional().request().update_tenant();
  EXPECT_THAT(update.paths(), testing::Contains("uid"));
  EXPECT_EQ(update.tenant().uid(), 0x1234'5678'9abc'def0);
}

TEST_F(LiveRestoreTest, RepeatFinishesARestoreThatWasInterruptedAfterEachBatch) {
  create_tenant("shop", 1, 10);
  create_tunnel({.number = 5, .network = {"shop", "prod"}}, "key 5");
  take_backup();
  apply_request(make_delete_tunnel({"shop", "t5"}));
  delete_tenant("shop");
  create_tenant("shop", 2, 20);
  int batch_count = 0;
  before_batch_ = [&](const auto& /*batch*/) -> Expected<void> {
    if (++batch_count % 3 == 0) return make_error(ErrorCode::unavailable, "interrupted");
    return {};
  };

  for (int index = 0; index < 4; ++index) EXPECT_THAT(restore(tunnels), HasSubstr("run it again"));
  EXPECT_EQ(restore(tunnels), "1");

  EXPECT_EQ(state.tenants.find_record("shop")->uid(), 1);
  EXPECT_TRUE(state.get_tunnels_by_name().contains({"shop", "t5"}));
}

TEST_F(LiveRestoreTest, NextSchedulerFinishesABatch) {
  take_backup();
  create_tenant("later", 7, 70);
  std::size_t scheduler_index = 0;
  const Subscription subscription =
      state.scheduler_commits.add_listener([&](const auto&... /*change*/) {
        loop.post_task([&] {
          control_plane.elect_scheduler(++scheduler_index % TestControlPlane::controller_count);
        });
      });

  EXPECT_EQ(restore(), "2");

  EXPECT_GE(scheduler_index, 3);
}

TEST_F(LiveRestoreTest, DamagedRecordsOfTheBackupLeaveTheStoresAlone) {
  create_tunnel({0}, "key 0");
  create_tenant("shop", 1, 10);
  take_backup();
  for (proto::Backup::Record& record : *backup_.mutable_records()) {
    for (const char* table : {"tenants", "networks", "tunnels"}) {
      if (record.key().starts_with(get_table_prefix(table))) record.set_value("damaged");
    }
  }

  EXPECT_EQ(restore(all), "0");
}

TEST_F(LiveRestoreTest, ReplacesTheAuthorityOnlyIfItIsDamagedOrWithReviveAll) {
  put_authority("first");
  take_backup();
  const auto is_restored = [&](RevivedCredentials revived) {
    return find_restored_authority(open_saved_backup(), state, revived) != nullptr;
  };
  EXPECT_FALSE(is_restored(all));
  put_authority("second");
  EXPECT_FALSE(is_restored(tunnels));
  EXPECT_TRUE(is_restored(all));
  control_plane.put_raw_value(state.gateway_authority.get_prefix(), "damaged");
  loop.run_for(100ms);
  EXPECT_TRUE(is_restored(none));
}

TEST_F(LiveRestoreTest, StoreContinuesOnlyABackupWhoseLastChangeItHas) {
  create_tenant("shop", 1, 10);
  take_backup();
  const LoadedBackup earlier = open_saved_backup();
  create_tunnel({0}, "key 0");
  take_backup();
  const LoadedBackup later = open_saved_backup();
  const std::uint32_t last_key = state.audit_log.get_entries().rbegin()->first;
  proto::AuditRecord other_record;
  other_record.add_entries()->set_operation("another history");
  control_plane.put_record(&ClusterState::audit_log, last_key, other_record);
  loop.run_for(100ms);

  EXPECT_THAT(
      (std::array{
          is_continuation(*earlier.state, *later.state), is_continuation(*earlier.state, state),
          is_continuation(*later.state, *earlier.state), is_continuation(*later.state, state),
          is_continuation(*later.state, ClusterState())}),
      ElementsAre(true, true, false, false, false));
}

}  // namespace
}  // namespace ipsecgw
