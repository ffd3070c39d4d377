#include <gmock/gmock.h>

#include "control_plane/ike/testing/test_authority.h"
#include "control_plane/shard/credential_checker.h"
#include "control_plane/shard/testing/shard_cluster.h"
#include "control_plane/store/certificate_secrets.h"

namespace ipsecgw {
namespace {

using crypto::KeyType;

struct CertificateTunnelTest : ::testing::Test, ShardCluster {
  CertificateTunnelTest() {
    put_record(state.gateway_authority, std::string(),
               encrypt_gateway_authority(observer.master_key, observer.random,
                                         {gateway_ca.root, ike::get_test_key(KeyType::rsa)}));
    put_tenant("acme", acme_ca);
    put_tenant("globex", globex_ca);
  }

  void put_tenant(const std::string& name, const ike::TestAuthority& authority,
                  std::optional<crypto::CertificateId> revoked_id = std::nullopt) {
    proto::TenantRecord tenant;
    tenant.set_name(name);
    *tenant.mutable_ca_bundle() = ike::make_trust_policy(authority.root.certificate)->ca_bundle;
    if (revoked_id) tenant.mutable_revocation_lists()->add_revoked_ids(*revoked_id);
    put_record(state.tenants, name, tenant);
  }

  void verify_peer_id(const std::string& name) {
    proto::TenantRecord tenant = *state.tenants.find_record(name);
    tenant.mutable_verified_identities()->add_lookup_keys("office.example");
    put_record(state.tenants, name, tenant);
    loop.run_for(10ms);
  }

  // Every tunnel has the same peer_id.
  void create_certificate_tunnel(TunnelIndex index, const std::string& tenant) {
    create_tunnel(index, {.peer_id = "office.example"});
    loop.run_for(10ms);
    proto::TunnelRecord tunnel = *state.tunnels.find_record(index);
    tunnel.set_tenant(tenant);
    tunnel.set_uses_certificates(true);
    put_record(state.tunnels, index, tunnel);
    loop.run_for(10ms);
  }

  TestPeer& start_peer(TunnelIndex index, const ike::TestAuthority& authority,
                       bool sends_gateway_id = true) {
    TestPeer& peer = add_peer(index);
    ike::set_credential(peer.policy, authority.issue_credential("office.example", KeyType::rsa));
    peer.policy.trust = ike::make_trust_policy(gateway_ca.root.certificate);
    if (!sends_gateway_id) peer.policy.remote_id = ike::Identity::parse("CN=any").value();
    peer.start_handshake();
    return peer;
  }

  std::vector<TunnelIndex> list_authenticated_tunnels() {
    loop.run_for(500ms);
    std::vector<TunnelIndex> indexes;
    for (const auto& [index, entry] : state.sessions.get_entries()) indexes.push_back(index);
    return indexes;
  }

  ike::TestAuthority gateway_ca{loop.get_wall_time()};
  ike::TestAuthority acme_ca{loop.get_wall_time()};
  ike::TestAuthority globex_ca{loop.get_wall_time()};
};

TEST_F(CertificateTunnelTest, AuthorityOfOneTenantAuthenticatesOnlyItsOwnTunnel) {
  create_certificate_tunnel(1, "acme");
  create_certificate_tunnel(2, "globex");
  verify_peer_id("globex");
  start_peer(1, globex_ca);
  start_peer(2, acme_ca, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_authenticated_tunnels(), ::testing::IsEmpty());
  start_peer(1, globex_ca, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_authenticated_tunnels(), ::testing::ElementsAre(2));
}

TEST_F(CertificateTunnelTest, TenantThatCopiesAnAuthorityDoesNotGetItsDevices) {
  put_tenant("globex", acme_ca);
  create_certificate_tunnel(1, "globex");
  start_peer(1, acme_ca, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_authenticated_tunnels(), ::testing::IsEmpty());
  create_certificate_tunnel(2, "acme");
  start_peer(2, acme_ca, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_authenticated_tunnels(), ::testing::IsEmpty());
  EXPECT_TRUE(wait_until_same_child(2, start_peer(2, acme_ca)));
}

TEST_F(CertificateTunnelTest, TenantThatCopiesAnAuthorityDoesNotLockOutItsDevices) {
  put_tenant("globex", acme_ca);
  create_certificate_tunnel(1, "globex");
  create_certificate_tunnel(2, "acme");
  verify_peer_id("acme");
  start_peer(2, acme_ca, /*sends_gateway_id=*/false);
  EXPECT_THAT(list_authenticated_tunnels(), ::testing::ElementsAre(2));
}

TEST_F(CertificateTunnelTest, SuccessorAppliesARevocationThatItsPredecessorMissed) {
  create_certificate_tunnel(1, "acme");
  const TestPeer& peer = start_peer(1, acme_ca);
  ASSERT_TRUE(wait_until_same_child(1, peer));
  controllers.back().reset();
  put_tenant("acme", acme_ca, acme_ca.intermediate.certificate.compute_id());
  replace_controller();
  loop.run_for(1s);
  EXPECT_EQ(state.sessions.find_record(1)->child_sas_size(), 0);
  EXPECT_FALSE(have_same_child(1, peer));
}

TEST_F(CertificateTunnelTest, HandshakesBeyondThePoolLimitNeedNoRetransmission) {
  constexpr TunnelIndex count = 3 * CredentialChecker::max_running_count;
  for (TunnelIndex index = 1; index <= count; ++index) create_certificate_tunnel(index, "acme");
  for (TunnelIndex index = 1; index <= count; ++index) start_peer(index, acme_ca);
  EXPECT_EQ(list_authenticated_tunnels().size(), count);
}

TEST_F(CertificateTunnelTest, StaleRevocationListIsReportedAndLocksNobodyOut) {
  loop.run_for(10ms);
  proto::TenantRecord tenant = *state.tenants.find_record("acme");
  tenant.mutable_revocation_lists()->set_next_update_unix_seconds(
      (loop.get_wall_time() + 10s).time_since_epoch() / 1s);
  put_record(state.tenants, tenant.name(), tenant);
  create_certificate_tunnel(1, "acme");
  TestPeer& peer = start_peer(1, acme_ca);
  loop.run_for(10s);
  EXPECT_EQ(state.tunnel_events.find_record(1), nullptr);
  peer.run_step(&ike::Session::rekey_ike_sa);
  loop.run_for(2s);
  ASSERT_NE(state.tunnel_events.find_record(1), nullptr);
  EXPECT_EQ(state.tunnel_events.find_record(1)->events(0).kind(), "revocation_list_stale");
  EXPECT_TRUE(wait_until_same_child(1, peer));
}

TEST_F(CertificateTunnelTest, IdentityThatTwoTenantsHaveGivesARevokedDeviceToNeither) {
  put_tenant("acme", acme_ca, acme_ca.intermediate.certificate.compute_id());
  put_tenant("globex", acme_ca);
  create_certificate_tunnel(1, "acme");
  create_certificate_tunnel(2, "globex");
  for (const char* tenant : {"acme", "globex"}) verify_peer_id(tenant);
  start_peer(1, acme_ca, /*sends_gateway_id=*/false);
  loop.run_for(2s);
  EXPECT_THAT(list_authenticated_tunnels(), ::testing::IsEmpty());
  ASSERT_NE(state.tunnel_events.find_record(2), nullptr);
  EXPECT_EQ(state.tunnel_events.find_record(2)->events(0).kind(), "unverified_identity");
}

}  // namespace
}  // namespace ipsecgw
