#include "control_plane/store_admin/restore_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/traffic_records.h"
#include "control_plane/store/tunnel_secrets.h"
#include "control_plane/store/unknown_vnis.h"
#include "control_plane/store/usage_reader.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"

namespace ipsecgw {
namespace {

using enum RevivedCredentials;
using testing::ElementsAre;
using testing::HasSubstr;

// Each version repeats one character of bytes.
SecretBytes make_key_versions(std::string_view bytes) {
  SecretBytes versions;
  for (const char byte : bytes) versions.insert(versions.end(), MasterKey::key_size, byte);
  return versions;
}

void apply_writes(const Transaction& transaction, RecordValues& values) {
  for (const StoreWrite& write : transaction.writes) {
    values.erase(write.key);
    if (write.value) values[write.key] = *write.value;
  }
}

class RestorePlanTest : public testing::Test {
 protected:
  RestorePlanTest() { empty_store("a"); }

  void empty_store(std::string_view key) {
    store_.clear();
    key_versions_ = make_key_versions(key);
    cluster_.Clear();
    set_master_key(cluster_, MasterKey(key_versions_), random_);
  }

  void rotate_key(std::string_view versions) {
    key_versions_ = make_key_versions(versions);
    cluster_ = replace_master_key(cluster_, key_versions_, random_).value();
  }

  [[nodiscard]] SecretBytes derive_request_id_key() const {
    return derive_permanent_key(&cluster_, MasterKey(key_versions_), "request");
  }

  void put_record(const std::string& key, const google::protobuf::Message& record) {
    store_["ipsecgw/" + key] = encode_record("ipsecgw/" + key, record);
  }
  void erase_record(const std::string& key) { ASSERT_EQ(store_.erase("ipsecgw/" + key), 1); }

  void put_tenant(const std::string& name, std::uint64_t uid, const std::string& authority = "",
                  const std::string& identity = "") {
    proto::TenantRecord tenant;
    tenant.set_name(name);
    tenant.set_uid(uid);
    tenant.mutable_ca_bundle()->add_certificates(authority);
    tenant.mutable_revocation_lists();
    proto::VerifiedIdentities& identities = *tenant.mutable_verified_identities();
    if (!identity.empty()) identities.add_lookup_keys(identity);
    put_record("tenants/" + name, tenant);
  }

  void put_gateway_authority(const std::string& certificate, std::string_view key = "a") {
    const MasterKey master_key(make_key_versions(key));
    proto::GatewayAuthorityRecord authority;
    authority.set_certificate(certificate);
    authority.set_encrypted_authority_key(
        master_key.encrypt_secret(authority_key_context, as_byte_span(certificate), random_));
    put_record("gateway_authority/", authority);
  }

  static std::string get_gateway_authority(const ClusterState& state) {
    return state.gateway_authority.get_entries().at("").record.certificate();
  }

  void put_network(const std::string& tenant, Vni vni) {
    proto::NetworkRecord network;
    network.set_tenant(tenant);
    network.set_name("prod");
    network.set_vni(vni);
    put_record(fmt::format("networks/{}", vni), network);
  }

  void put_retired_vni(const std::string& tenant, Vni vni) {
    proto::RetiredVniRecord record;
    record.set_tenant(tenant);
    put_record(fmt::format("retired_vnis/{}", vni), record);
  }

  proto::TunnelRecord put_tunnel(const std::string& tenant, Vni vni, std::string_view psk) {
    proto::TunnelRecord tunnel;
    tunnel.set_index(vni);
    tunnel.set_uid(vni);
    tunnel.set_vni(vni);
    tunnel.set_tenant(tenant);
    tunnel.set_name("office");
    tunnel.set_peer_id("office.example");
    encrypt_psk(MasterKey(key_versions_), random_, as_byte_span(psk), tunnel);
    put_record(fmt::format("tunnels/{}", vni), tunnel);
    return tunnel;
  }

  void put_audit_entry(std::uint32_t key, const std::string& operation, const std::string& tenant,
                       const std::string& details = "") {
    proto::AuditRecord record;
    record.add_entries()->set_operation(operation);
    record.mutable_entries(0)->set_tenant(tenant);
    record.mutable_entries(0)->set_details(details);
    record.mutable_entries(0)->set_unix_milliseconds(++time_);
    put_record(fmt::format("audit_log/{}", key), record);
  }

  void put_usage(UnixHour hour, std::uint64_t packet_count = 0, const std::string& name = "") {
    proto::UsageRow row;
    row.set_name(name);
    row.mutable_counters()->set_inbound_packets(packet_count);
    proto::UsageRecord record;
    append_usage_row(record, row);
    put_record(fmt::format("usage/{}/0/1", hour), record);
  }

  void put_open_usage(UnixHour hour, std::uint64_t packet_count, std::uint64_t tunnel_uid = 0,
                      const std::optional<std::string>& name = std::nullopt) {
    proto::TrafficRecord traffic;
    traffic.add_tunnels()->set_inbound_packets(packet_count);
    traffic.mutable_tunnels(0)->set_tunnel_uid(tunnel_uid);
    traffic.mutable_tunnels(0)->set_tunnel_index(100);
    put_record("traffic/0", traffic);
    proto::UsageAccountsRecord accounts;
    accounts.set_unix_hour(hour);
    accounts.add_accounts()->set_tunnel_uid(tunnel_uid);
    accounts.mutable_accounts(0)->set_tunnel_index(100);
    if (tunnel_uid != 0) {
      accounts.mutable_accounts(0)->mutable_baseline()->set_name(
          name.value_or(std::to_string(tunnel_uid)));
    }
    put_record("usage_baselines/0", accounts);
  }

  // Each is "HOUR INBOUND_PACKETS". Rows with one name are summed, as in the API.
  static std::vector<std::string> list_usage(const ClusterState& state) {
    std::vector<std::string> rows;
    for (auto hour = find_usage_hour(state, 0); hour; hour = find_usage_hour(state, *hour + 1)) {
      for (UsageReader reader(state, *hour, {}); reader.get_next_name() != nullptr;) {
        const QualifiedName name = *reader.get_next_name();
        std::uint64_t packet_count = 0;
        while (reader.get_next_name() != nullptr && *reader.get_next_name() == name) {
          packet_count += reader.take_row().counters().inbound_packets();
        }
        rows.push_back(fmt::format("{} {}", *hour, packet_count));
      }
    }
    return rows;
  }

  void take_backup() {
    backup_.Clear();
    backup_.set_revision(++time_);
    *backup_.mutable_cluster() = cluster_;
    for (const auto& [key, value] : store_) {
      backup_.add_records()->set_key(key);
      backup_.mutable_records()->rbegin()->set_value(value);
    }
  }

  Expected<RestorePlan> make_plan(RecordValues values, RevivedCredentials revived) {
    values[std::string(cluster_record_key)] = encode_cluster_record(cluster_);
    std::vector<StoredKey> keys;
    for (const auto& [key, value] : values) keys.push_back({key, create_revisions_[key]});
    if (has_reversed_ages_) std::ranges::reverse(keys);
    return plan_restore(backup_, std::move(values), keys, {revived, key_versions_});
  }

  std::string get_refusal(RevivedCredentials revived) {
    const Expected<RestorePlan> plan = make_plan(store_, revived);
    return plan ? "accepted" : plan.error().to_string();
  }

  // Omits what each attempt does anew: its own audit entry, and the salt of a secret.
  [[nodiscard]] std::vector<std::string> describe_records(const RecordValues& values) const {
    const RecordSet records(values);
    std::vector<std::string> lines = list_audit_entries(records.state);
    std::erase(lines, "restore_backup ");
    for (const auto& [index, entry] : records.state.tunnels.get_entries()) {
      lines.push_back(copy_to_string(decrypt_psk(MasterKey(key_versions_), entry.record).value()));
    }
    for (const auto& [key, value] : values) {
      if (key.starts_with("ipsecgw/audit_log/")) continue;
      lines.push_back(key.starts_with("ipsecgw/tunnels/") ? key : key + value);
    }
    return lines;
  }

  static std::vector<std::string> list_audit_entries(const ClusterState& state) {
    std::vector<std::string> entries;
    for (const auto& [key, stored] : state.audit_log.get_entries()) {
      entries.push_back(stored.record.entries(0).operation() + ' ' +
                        stored.record.entries(0).tenant());
    }
    return entries;
  }

  // Also requires the same result from a repeat after each prefix of the transactions.
  const ClusterState& restore_store(RevivedCredentials revived) {
    const RestorePlan plan = make_plan(store_, revived).value();
    cluster_ = plan.cluster;
    std::vector<RecordValues> interrupted_stores;
    for (const Transaction& transaction : plan.transactions) {
      apply_writes(transaction, store_);
      interrupted_stores.push_back(store_);
    }
    for (RecordValues& values : interrupted_stores) {
      const RestorePlan repeat = make_plan(values, revived).value();
      for (const Transaction& transaction : repeat.transactions) apply_writes(transaction, values);
      EXPECT_EQ(describe_records(values), describe_records(store_));
    }
    return result_.emplace(store_).state;
  }

  std::vector<std::string> list_created_tunnels() {
    RecordValues values = store_;
    std::vector<std::string> keys;
    const RestorePlan plan = make_plan(store_, tunnels).value();
    for (const Transaction& transaction : plan.transactions) {
      for (const StoreWrite& write : transaction.writes) {
        if (write.key.starts_with("ipsecgw/tunnels/") && !values.contains(write.key)) {
          keys.push_back(write.key);
        }
      }
      apply_writes(transaction, values);
    }
    return keys;
  }

  // Leaves backup_ unchanged.
  void restore_into_empty_store(proto::Backup backup) {
    empty_store("a");
    backup_.Swap(&backup);
    restore_store(all);
    backup_.Swap(&backup);
  }

  SeededRandom random_{1};
  SecretBytes key_versions_;
  proto::ClusterRecord cluster_;
  RecordValues store_;
  proto::Backup backup_;
  std::optional<RecordSet> result_;
  std::int64_t time_ = 0;
  std::map<std::string, Revision> create_revisions_;
  bool has_reversed_ages_ = false;  // The store's tunnel with the last key is the oldest.
};

// The parameter is the factor of the tenants' uids, so zero gives the records of release 0.3.0.
class ReplacedTenantTest : public RestorePlanTest, public testing::WithParamInterface<int> {
 protected:
  ReplacedTenantTest() {
    put_tenant("acme", 7 * GetParam(), "first authority");
    put_network("acme", 100);
    take_backup();
    erase_record("networks/100");
    put_audit_entry(1, "delete_tenant", "acme");
    put_tenant("acme", 8 * GetParam(), "second authority");
  }
};

TEST_P(ReplacedTenantTest, IsRevivedWithItsOwnCredentials) {
  put_network("acme", 300);
  put_audit_entry(2, "create_network", "acme");
  EXPECT_THAT(get_refusal(none), HasSubstr("such as tenant 'acme'"));

  const ClusterState& state = restore_store(tunnels);

  EXPECT_EQ(state.tenants.find_record("acme")->ca_bundle().certificates(0), "first authority");
  EXPECT_THAT(list_audit_entries(state), ElementsAre("delete_tenant acme", "create_network acme",
                                                     "restore_backup ", "delete_tenant acme"));
  EXPECT_EQ(get_refusal(none), "accepted");
}

TEST_P(ReplacedTenantTest, DoesNotGetTheVniOfItsSuccessor) {
  put_network("acme", 100);
  EXPECT_THAT(get_refusal(all), HasSubstr("gives VNI 100 to tenant 'acme'"));
}

INSTANTIATE_TEST_SUITE_P(Uids, ReplacedTenantTest, testing::Values(0, 1));

TEST_F(RestorePlanTest, DeletedUserLeavesItsCertificateIdToTheCurrentHolder) {
  const auto put_user = [&](const std::string& name, std::uint64_t uid, const char* identity) {
    proto::UserRecord user;
    user.set_tenant("acme");
    user.set_name(name);
    user.set_uid(uid);
    user.add_networks("prod");
    user.set_certificate_id(identity);
    put_record("users/acme/" + name, user);
  };
  put_tenant("acme", 1);
  put_network("acme", 100);
  put_user("alice", 1, "CN=alice");
  put_user("bob", 2, "CN=bob");
  put_user("carol", 3, "CN=carol");
  take_backup();
  erase_record("users/acme/alice");
  erase_record("users/acme/carol");
  put_user("bob", 2, "CN=Alice");

  std::vector<std::string> identities;
  for (const auto& [name, entry] : restore_store(none).users.get_entries()) {
    identities.push_back(name.name + ' ' + entry.record.certificate_id());
  }

  EXPECT_THAT(identities, ElementsAre("alice ", "bob CN=Alice", "carol CN=carol"));
}

TEST_F(RestorePlanTest, RefusesVniOfAnotherTenant) {
  put_tenant("acme", 1);
  put_tenant("other", 2);
  put_network("acme", 100);
  take_backup();
  put_network("other", 100);
  for (const auto revived : {none, tunnels, all}) {
    EXPECT_THAT(get_refusal(revived), HasSubstr("now belongs to 'other'"));
  }
  put_tunnel("other", 100, "key");
  store_["ipsecgw/networks/100"] = "damaged";
  EXPECT_THAT(get_refusal(all), HasSubstr("now belongs to 'other'"));
}

TEST_F(RestorePlanTest, RefusesVniThatIsRetiredByAnotherTenant) {
  put_tenant("acme", 1);
  put_network("acme", 100);
  take_backup();
  erase_record("networks/100");
  put_retired_vni("acme", 100);
  EXPECT_EQ(get_refusal(none), "accepted");
  put_tenant("acme", 2);
  EXPECT_THAT(get_refusal(all), HasSubstr("may still forward"));
  put_tenant("acme", 1);
  put_retired_vni("other", 100);
  EXPECT_THAT(get_refusal(all), HasSubstr("may still forward"));
}

TEST_F(RestorePlanTest, RetiresVnisOfRemovedNetworksAndKeepsExpectedMembers) {
  put_tenant("acme", 1);
  put_tenant("other", 2);
  put_record("expected_nodes/forgotten", proto::ExpectedMemberRecord());
  take_backup();
  erase_record("expected_nodes/forgotten");
  put_record("expected_nodes/lost", proto::ExpectedMemberRecord());
  put_tenant("acme", 3);
  put_network("acme", 100);
  put_retired_vni("acme", 200);
  put_network("other", 300);
  put_retired_vni("other", 400);

  const ClusterState& state = restore_store(tunnels);

  std::vector<std::string> owners;
  for (const auto& [vni, entry] : state.retired_vnis.get_entries()) {
    owners.push_back(fmt::format("{} {}", vni, entry.record.tenant()));
  }
  EXPECT_THAT(owners, ElementsAre("100 ", "200 ", "300 other", "400 other"));
  EXPECT_THAT(state.expected_nodes.get_entries(), ElementsAre(testing::Key("lost")));
}

TEST_F(RestorePlanTest, KeepsAReplacedGatewayAuthority) {
  for (const bool has_tenant : {false, true}) {
    empty_store("a");
    if (has_tenant) {
      put_tenant("acme", 1);
    } else {
      put_audit_entry(1, "create_token", "");
    }
    put_gateway_authority("first");
    take_backup();
    put_gateway_authority("second");

    EXPECT_EQ(get_gateway_authority(restore_store(none)), "second");
    EXPECT_EQ(get_gateway_authority(restore_store(tunnels)), "second");
    EXPECT_EQ(get_gateway_authority(restore_store(all)), "first");
  }
}

TEST_F(RestorePlanTest, ReplacesTheGatewayAuthorityOfAStoreThatStartedEmpty) {
  put_audit_entry(1, "create_tenant", "acme");
  put_tenant("acme", /*uid=*/0);
  put_gateway_authority("first");
  take_backup();
  for (const auto revived : {none, tunnels, all}) {
    empty_store("a");
    put_gateway_authority("generated");
    put_audit_entry(1, "create_tenant", "acme");
    put_tenant("acme", /*uid=*/0);

    EXPECT_EQ(get_gateway_authority(restore_store(revived)), "first");
  }
}

TEST_F(RestorePlanTest, ReplacesADamagedOrUndecryptableGatewayAuthority) {
  put_tenant("acme", 1);
  put_gateway_authority("first");
  take_backup();
  store_["ipsecgw/gateway_authority/"] = "damaged";
  EXPECT_EQ(get_gateway_authority(restore_store(none)), "first");
  put_gateway_authority("second", /*key=*/"b");
  EXPECT_EQ(get_gateway_authority(restore_store(none)), "first");
}

TEST_F(RestorePlanTest, KeepsTheStoresDrains) {
  put_audit_entry(1, "drain_nodes", "", "first");
  put_record("node_settings/first", proto::NodeSettingsRecord());
  take_backup();
  erase_record("node_settings/first");
  put_record("node_settings/second", proto::NodeSettingsRecord());

  EXPECT_THAT(restore_store(none).node_settings.get_entries(), ElementsAre(testing::Key("second")));
}

TEST_F(RestorePlanTest, AddsMembersAndRetiredVnisToAStoreThatStartedEmpty) {
  put_audit_entry(1, "create_tenant", "acme");
  put_tenant("acme", 1);
  put_retired_vni("deleted", 100);
  put_retired_vni("acme", 200);
  put_network("acme", 200);
  put_record("expected_nodes/lost", proto::ExpectedMemberRecord());
  put_record("expected_frontends/lost", proto::ExpectedMemberRecord());
  put_record("node_settings/drained", proto::NodeSettingsRecord());
  take_backup();
  empty_store("a");

  const ClusterState& state = restore_store(all);

  EXPECT_THAT(state.retired_vnis.get_entries(),
              ElementsAre(testing::Key(unknown_vnis_key), testing::Key(100)));
  EXPECT_THAT(state.expected_nodes.get_entries(), ElementsAre(testing::Key("lost")));
  EXPECT_THAT(state.expected_frontends.get_entries(), ElementsAre(testing::Key("lost")));
  EXPECT_THAT(state.node_settings.get_entries(), ElementsAre(testing::Key("drained")));
}

TEST_F(RestorePlanTest, AddsRetiredVnisOfALaterBackupWithoutTheirTenants) {
  put_tenant("acme", 1);
  take_backup();
  const proto::Backup earlier_backup = backup_;
  put_retired_vni("deleted", 100);
  put_retired_vni("acme", 200);
  put_network("acme", 200);
  take_backup();
  restore_into_empty_store(earlier_backup);

  const ClusterState& state = restore_store(all);

  ASSERT_THAT(state.retired_vnis.get_entries(),
              ElementsAre(testing::Key(unknown_vnis_key), testing::Key(100)));
  EXPECT_EQ(state.retired_vnis.find_record(100)->tenant(), "");
}

TEST_F(RestorePlanTest, ReservesAVniThatALostNodeGotAfterTheBackup) {
  put_tenant("acme", 1);
  put_record("expected_nodes/lost", proto::ExpectedMemberRecord());
  take_backup();
  put_network("acme", 100);
  empty_store("a");

  const ClusterState& state = restore_store(all);

  ASSERT_THAT(state.expected_nodes.get_entries(), ElementsAre(testing::Key("lost")));
  EXPECT_THAT(state.retired_vnis.get_entries(), ElementsAre(testing::Key(unknown_vnis_key)));
}

TEST_F(RestorePlanTest, ReservesUnknownVnisForABackupOfAnUnusedCluster) {
  put_gateway_authority("first");
  take_backup();
  EXPECT_THAT(restore_store(none).retired_vnis.get_entries(), testing::IsEmpty());
  empty_store("a");
  put_gateway_authority("generated");

  EXPECT_THAT(restore_store(none).retired_vnis.get_entries(),
              ElementsAre(testing::Key(unknown_vnis_key)));
}

TEST_F(RestorePlanTest, ReservesUnknownVnisForTheMembersOfALaterBackup) {
  put_audit_entry(1, "create_token", "");
  take_backup();
  const proto::Backup earlier_backup = backup_;
  put_audit_entry(2, "create_token", "");
  put_record("expected_nodes/lost", proto::ExpectedMemberRecord());
  take_backup();
  restore_into_empty_store(earlier_backup);
  erase_record("retired_vnis/0");

  const ClusterState& state = restore_store(all);

  EXPECT_THAT(state.expected_nodes.get_entries(), ElementsAre(testing::Key("lost")));
  EXPECT_THAT(state.retired_vnis.get_entries(), ElementsAre(testing::Key(unknown_vnis_key)));
}

TEST_F(RestorePlanTest, KnownIssueWaitsForAMemberThatJoinedAfterTheBackup) {
  put_tenant("acme", 1);
  take_backup();
  put_record("expected_frontends/lost", proto::ExpectedMemberRecord());
  empty_store("a");

  const auto& members = restore_store(all).expected_frontends.get_entries();

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(members.contains("lost")), "Actual: false");
}

TEST_F(RestorePlanTest, RestoresTheDrainsOfALaterBackup) {
  put_audit_entry(1, "drain_nodes", "", "first");
  put_record("node_settings/first", proto::NodeSettingsRecord());
  take_backup();
  const proto::Backup earlier_backup = backup_;
  erase_record("node_settings/first");
  put_audit_entry(2, "drain_nodes", "", "second");
  put_record("node_settings/second", proto::NodeSettingsRecord());
  take_backup();
  restore_into_empty_store(earlier_backup);
  put_audit_entry(3, "drain_nodes", "", "other, third");
  put_record("node_settings/third", proto::NodeSettingsRecord());

  const auto expected_drains = ElementsAre(testing::Key("second"), testing::Key("third"));
  EXPECT_THAT(restore_store(all).node_settings.get_entries(), expected_drains);
  backup_ = earlier_backup;
  EXPECT_THAT(restore_store(all).node_settings.get_entries(), expected_drains);
}

TEST_F(RestorePlanTest, KeepsTheAgeOfARevivedTunnel) {
  put_tenant("acme", 1);
  for (const Vni vni : {100, 200, 300}) put_tunnel("acme", vni, std::to_string(vni));
  take_backup();
  erase_record("tunnels/200");
  put_tunnel("acme", 300, "second key");

  EXPECT_THAT(list_created_tunnels(), ElementsAre("ipsecgw/tunnels/200", "ipsecgw/tunnels/300"));

  restore_store(tunnels);
  EXPECT_THAT(describe_records(store_), testing::Contains("second key"));
  EXPECT_THAT(describe_records(store_), testing::Each(testing::Not(HasSubstr("staged"))));
}

TEST_F(RestorePlanTest, KeepsTheAgesThatABackupSortedByKeyContradicts) {
  put_tenant("acme", 1);
  for (const Vni vni : {100, 200, 300}) put_tunnel("acme", vni, std::to_string(vni));
  take_backup();
  erase_record("tunnels/100");
  has_reversed_ages_ = true;

  EXPECT_THAT(list_created_tunnels(), ElementsAre("ipsecgw/tunnels/100"));
}

TEST_F(RestorePlanTest, TakesTheGatewayAuthorityOfALaterBackup) {
  put_audit_entry(1, "create_token", "");
  put_gateway_authority("first");
  take_backup();
  const proto::Backup earlier_backup = backup_;
  put_audit_entry(2, "create_token", "");
  put_gateway_authority("second");
  take_backup();
  restore_into_empty_store(earlier_backup);

  EXPECT_EQ(get_gateway_authority(restore_store(none)), "second");
}

TEST_F(RestorePlanTest, RefusesIdentityOrKeyOfAnotherTenant) {
  put_tenant("acme", 1, "", "identity");
  put_tunnel("acme", 100, "first key");
  take_backup();
  put_tenant("acme", 1);
  put_tenant("other", 2, "", "identity");
  EXPECT_EQ(get_refusal(none), "accepted");
  EXPECT_THAT(get_refusal(all), HasSubstr("a verified identity"));
  erase_record("tenants/acme");
  erase_record("tunnels/100");
  EXPECT_THAT(get_refusal(tunnels), HasSubstr("a verified identity"));

  put_tenant("other", 2);
  put_tunnel("other", 200, "first key");
  EXPECT_THAT(get_refusal(tunnels), HasSubstr("pre-shared key of the backup's tunnel"));
}

TEST_F(RestorePlanTest, AcceptsDuplicatesWithinTheBackup) {
  for (const Vni vni : {100, 200}) {
    put_tenant(std::to_string(vni), 0, "", "identity");
    put_tunnel(std::to_string(vni), vni, "key");
  }
  take_backup();
  empty_store("a");
  EXPECT_EQ(restore_store(all).tunnels.get_entries().size(), 2);
}

TEST_F(RestorePlanTest, RevivesEndpointOnlyOnRequestAndNoSession) {
  proto::RemoteEndpointRecord endpoint;
  endpoint.set_tenant("acme");
  endpoint.set_name("prod");
  endpoint.set_vni(100);
  put_record("endpoints/100", endpoint);
  proto::TunnelRecord session = put_tunnel("acme", 100, "");
  session.mutable_remote_session()->set_user("alice");
  put_record("tunnels/100", session);
  take_backup();
  empty_store("a");
  EXPECT_THAT(get_refusal(none), HasSubstr("such as endpoint 'acme/prod'"));

  const ClusterState& state = restore_store(tunnels);

  EXPECT_NE(state.endpoints.find_record(100), nullptr);
  EXPECT_TRUE(state.tunnels.get_entries().empty());
}

TEST_F(RestorePlanTest, KeepsTheRotatedMasterKey) {
  put_tenant("acme", 1);
  put_tunnel("acme", 100, "first key");
  put_tunnel("acme", 200, "key of a deleted tunnel");
  take_backup();
  rotate_key("ab");
  put_tunnel("acme", 100, "second key");
  erase_record("tunnels/200");
  key_versions_ = make_key_versions("a");
  EXPECT_THAT(get_refusal(all), HasSubstr("lacks the store's current key"));
  key_versions_ = make_key_versions("ba");

  const ClusterState& state = restore_store(tunnels);

  const MasterKey new_key(make_key_versions("b"));
  EXPECT_TRUE(find_key_version(cluster_, new_key));
  EXPECT_EQ(copy_to_string(decrypt_psk(new_key, *state.tunnels.find_record(100)).value()),
            "second key");
  EXPECT_TRUE(decrypt_psk(new_key, *state.tunnels.find_record(200)));
  EXPECT_FALSE(replace_master_key(cluster_, key_versions_, random_));
}

TEST_F(RestorePlanTest, RefusesStoreUnderKeyThatTheBackupHasRetired) {
  rotate_key("ab");
  take_backup();
  empty_store("ba");
  EXPECT_THAT(get_refusal(all), HasSubstr("retired before the backup"));
}

TEST_F(RestorePlanTest, EmptyStoreGetsTheRequestIdKeyAndTheRetiredKeysOfTheBackup) {
  put_tenant("acme", 1);
  rotate_key("ab");
  take_backup();
  const SecretBytes expected_key = derive_request_id_key();
  for (const auto& [stored_key, versions] : {std::pair("b", "b"), std::pair("c", "bc")}) {
    empty_store(stored_key);
    key_versions_ = make_key_versions(versions);

    restore_store(all);
    restore_store(all);

    EXPECT_EQ(derive_request_id_key(), expected_key);
    EXPECT_EQ(cluster_.encrypted_retired_keys_size(), std::strlen(versions));
    EXPECT_FALSE(replace_master_key(cluster_, make_key_versions("bca"), random_));
  }
}

TEST_F(RestorePlanTest, EmptyStoreGetsTheRequestIdKeyOfABackupFromBeforeARotation) {
  take_backup();
  const SecretBytes expected_key = derive_request_id_key();
  empty_store("ab");

  restore_store(all);

  EXPECT_EQ(derive_request_id_key(), expected_key);
}

TEST_F(RestorePlanTest, KnownIssueNewStoreWithTenantsKeepsTheRequestIdKeysOfBothSides) {
  rotate_key("ab");
  take_backup();
  const SecretBytes backup_key = derive_request_id_key();
  empty_store("b");
  put_tenant("later", 1);
  const SecretBytes stored_key = derive_request_id_key();

  restore_store(all);

  EXPECT_EQ(derive_request_id_key(), stored_key);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(derive_request_id_key(), backup_key), "backup_key");
}

TEST_F(RestorePlanTest, KeepsLaterHistoryAndHidesThatOfARemovedTenant) {
  put_audit_entry(1, "create_token", "");
  put_usage(1);
  put_record("traffic/0", proto::TrafficRecord());
  take_backup();
  put_tenant("later", 1);
  put_audit_entry(2, "create_tenant", "later");
  put_usage(2);
  proto::TrafficRecord traffic;
  traffic.add_tunnels()->set_inbound_packets(5);
  put_record("traffic/0", traffic);

  const ClusterState& state = restore_store(none);

  EXPECT_THAT(list_audit_entries(state), ElementsAre("create_token ", "create_tenant later",
                                                     "restore_backup ", "delete_tenant later"));
  EXPECT_EQ(state.usage.get_entries().size(), 2);
  EXPECT_EQ(state.traffic.find_record(0)->tunnels_size(), 1);
}

TEST_F(RestorePlanTest, ReplacesUsageThatIsAnOlderCopyOfTheBackups) {
  put_usage(1, 100);
  put_open_usage(2, 50);
  take_backup();
  for (const bool is_closed : {false, true}) {
    empty_store("a");
    if (is_closed) put_usage(1, 10);
    put_open_usage(1, is_closed ? 0 : 10);
    EXPECT_THAT(list_usage(restore_store(all)), ElementsAre("1 100", "2 50"));
  }

  put_usage(2, 60);
  put_open_usage(3, 1);
  EXPECT_THAT(list_usage(restore_store(all)), ElementsAre("1 100", "2 60", "3 1"));
}

TEST_F(RestorePlanTest, KeepsUsageOfAnotherTunnelInARebuiltStore) {
  put_open_usage(1, 100, /*tunnel_uid=*/1);
  take_backup();
  empty_store("a");
  put_open_usage(1, 20, /*tunnel_uid=*/2);

  EXPECT_THAT(list_usage(restore_store(all)), ElementsAre("1 100", "1 20"));
}

TEST_F(RestorePlanTest, AddsOpenHourOfBackupToARebuiltStoreWithUsage) {
  put_open_usage(1, 100, /*tunnel_uid=*/1);
  take_backup();
  empty_store("a");
  put_open_usage(2, 20, /*tunnel_uid=*/2);

  EXPECT_THAT(list_usage(restore_store(all)), ElementsAre("1 100", "2 20"));
}

TEST_F(RestorePlanTest, MergesClosedRecordsWithOneKeyAndReservesTheirSequenceNumbers) {
  put_usage(1, 100, "first");
  put_open_usage(2, 50, /*tunnel_uid=*/1, "office");
  take_backup();
  empty_store("a");
  put_usage(1, 20, "second");
  put_open_usage(2, 5, /*tunnel_uid=*/2, "office");

  const ClusterState& state = restore_store(all);

  EXPECT_THAT(list_usage(state), ElementsAre("1 100", "1 20", "2 55"));
  for (const auto& [key, entry] : state.usage.get_entries()) {
    EXPECT_LE(key.sequence_number, state.usage_baselines.find_record(0)->closed_hour_count());
  }
}

TEST_F(RestorePlanTest, RestoresTotalsOfATunnelWhoseIndexTheStoreHasReused) {
  put_tenant("acme", 1);
  put_tunnel("acme", 100, "key");
  put_open_usage(1, 10, /*tunnel_uid=*/100);
  take_backup();
  empty_store("a");
  put_open_usage(2, 20, /*tunnel_uid=*/2);

  const ClusterState& state = restore_store(all);

  EXPECT_THAT(list_usage(state), ElementsAre("1 10", "2 20"));
  EXPECT_EQ(count_stored_packets(state, 100), 10);
}

TEST_F(RestorePlanTest, AddsClosedUsageOfANamesakeInARebuiltStore) {
  put_audit_entry(1, "create_tunnel", "acme");
  put_open_usage(1, 100, /*tunnel_uid=*/1, "office");
  take_backup();
  empty_store("a");
  put_usage(1, 20, "office");

  const std::vector<std::string> rows = list_usage(restore_store(all));

  EXPECT_THAT(rows, ElementsAre("1 120"));
}

TEST_F(RestorePlanTest, AddsUsageBetweenTwoRestoresToThatOfTheLaterBackup) {
  put_audit_entry(1, "create_tunnel", "acme");
  put_tenant("acme", 1);
  put_tunnel("acme", 100, "key");
  put_open_usage(1, 50, /*tunnel_uid=*/100);
  take_backup();
  const proto::Backup earlier_backup = backup_;
  put_open_usage(1, 50 + 150, /*tunnel_uid=*/100);
  take_backup();
  const proto::Backup later_backup = backup_;
  restore_into_empty_store(earlier_backup);
  put_open_usage(1, 100, /*tunnel_uid=*/100);
  const RecordSet records(store_);
  auto traffic = *records.state.traffic.find_record(0);
  traffic.mutable_tunnels(0)->set_inbound_packets(50 + 100);
  put_record("traffic/0", traffic);
  auto accounts = *records.state.usage_baselines.find_record(0);
  accounts.mutable_accounts(0)->mutable_baseline()->mutable_counters()->set_inbound_packets(50);
  put_record("usage_baselines/0", accounts);
  ASSERT_THAT(list_usage(RecordSet(store_).state), ElementsAre("1 150"));
  cluster_.set_generation(2);
  take_backup();
  const proto::Backup own_backup = backup_;

  for (const auto& backup : {later_backup, earlier_backup, own_backup, later_backup}) {
    backup_ = backup;
    const ClusterState& state = restore_store(all);

    EXPECT_THAT(list_usage(state), ElementsAre("1 300"));
    EXPECT_EQ(count_stored_packets(state, 100), 300);
  }
}

TEST_F(RestorePlanTest, ReplacesTheOpenUsageOfAnEarlierBackupByItsClosedRecord) {
  for (const std::uint64_t packet_count : {50, 80}) {
    empty_store("a");
    put_audit_entry(1, "create_tunnel", "acme");
    put_open_usage(1, 50, /*tunnel_uid=*/1, "office");
    take_backup();
    const proto::Backup earlier_backup = backup_;
    put_usage(1, packet_count, "office");
    put_open_usage(2, 5, /*tunnel_uid=*/1, "office");
    take_backup();
    restore_into_empty_store(earlier_backup);

    EXPECT_THAT(list_usage(restore_store(all)),
                ElementsAre(fmt::format("1 {}", packet_count), "2 5"));
  }
}

TEST_F(RestorePlanTest, KnownIssueAddsUsageOfAStoreThatContinuedFromOldDisks) {
  put_audit_entry(1, "create_tunnel", "acme");
  put_open_usage(1, 50 + 150, /*tunnel_uid=*/1);
  take_backup();
  put_open_usage(1, 50 + 100, /*tunnel_uid=*/1);

  const std::vector<std::string> rows = list_usage(restore_store(all));

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(rows, ElementsAre("1 300")), R"({ "1 200" })");
}

TEST_F(RestorePlanTest, TotalsOfALaterBackupKeepTheirCursors) {
  put_tenant("acme", 1);
  put_tunnel("acme", 100, "key");
  const auto put_totals = [this](std::uint64_t report_number) {
    proto::TrafficRecord record;
    proto::TunnelTraffic& totals = *record.add_tunnels();
    totals.set_tunnel_index(100);
    totals.set_tunnel_uid(100);
    totals.set_inbound_packets(10 * report_number);
    record.add_cursors()->set_report_number(report_number);
    put_record("traffic/0", record);
  };
  put_totals(5);
  take_backup();
  put_totals(3);

  const proto::TrafficRecord& record = *restore_store(none).traffic.find_record(0);

  EXPECT_EQ(record.tunnels(0).inbound_packets(), 50);
  ASSERT_EQ(record.cursors_size(), 1);
  EXPECT_EQ(record.cursors(0).report_number(), 5);
}

TEST_F(RestorePlanTest, AddsTotalsOfATunnelThatWasIdleInTheEarlierBackup) {
  put_audit_entry(1, "create_tunnel", "acme");
  put_tenant("acme", 1);
  put_tunnel("acme", 100, "key");
  take_backup();
  const proto::Backup earlier_backup = backup_;
  put_open_usage(1, 150, /*tunnel_uid=*/100);
  take_backup();
  restore_into_empty_store(earlier_backup);
  put_open_usage(1, 100, /*tunnel_uid=*/100);

  EXPECT_EQ(count_stored_packets(restore_store(all), 100), 250);
}

TEST_F(RestorePlanTest, MergesCommitRecordsWhoseKeyBothSidesHaveUsed) {
  const auto put_commit = [this] {
    proto::SchedulerCommitRecord commit;
    *commit.add_responses()->mutable_request_id() = to_proto(OwnerId::generate(random_));
    put_record("scheduler_commits/0", commit);
  };
  put_commit();
  take_backup();
  put_commit();

  EXPECT_EQ(restore_store(all).scheduler_commits.find_record(0)->responses_size(), 2);
}

TEST_F(RestorePlanTest, KeepsIdempotencyKeysAndTheNamesOfRemovedTunnels) {
  put_tenant("acme", 1);
  put_record("scheduler_commits/1", proto::SchedulerCommitRecord());
  take_backup();
  erase_record("scheduler_commits/1");
  put_record("scheduler_commits/2", proto::SchedulerCommitRecord());
  put_record("deleted_tunnels/7", proto::TunnelRecord());
  put_tunnel("acme", 100, "key");

  const ClusterState& state = restore_store(none);

  EXPECT_THAT(state.scheduler_commits.get_entries(), ElementsAre(testing::Key(1), testing::Key(2)));
  EXPECT_THAT(state.deleted_tunnels.get_entries(),
              ElementsAre(testing::Key("100"), testing::Key("7")));
}

// The audit log lacks the deletion, as after trimming.
TEST_F(RestorePlanTest, DistinguishesTenantsWithoutUidsOrAnAuditedDeletion) {
  put_audit_entry(1, "create_tenant", "acme");
  put_tenant("acme", /*uid=*/0, "first authority");
  put_network("acme", 100);
  put_tenant("same", /*uid=*/0);
  put_network("same", 200);
  take_backup();
  erase_record("networks/100");
  put_tenant("acme", /*uid=*/0, "second authority");
  create_revisions_["ipsecgw/tenants/acme"] = backup_.revision() + 1;
  put_audit_entry(3, "create_token", "");
  EXPECT_EQ(get_refusal(none), "accepted");

  erase_record("audit_log/1");

  EXPECT_THAT(get_refusal(none), testing::ContainsRegex("lacks 1 of .* such as tenant 'acme'"));
}

// A repair has reset the create_revisions.
TEST_F(RestorePlanTest, KnownIssueDistinguishesTenantsWithoutUidsAfterARepair) {
  put_tenant("acme", /*uid=*/0, "first authority");
  take_backup();
  put_tenant("acme", /*uid=*/0, "second authority");
  put_audit_entry(3, "create_token", "");

  const std::string refusal = get_refusal(none);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(refusal, HasSubstr("such as tenant 'acme'")), "accepted");
}

TEST_F(RestorePlanTest, BackupsOfDivergedHistoriesDuplicateNoAuditEntry) {
  put_audit_entry(1, "common", "");
  const RecordValues common_records = store_;
  for (const std::uint32_t key : {2, 3}) put_audit_entry(key, "first", std::to_string(key));
  take_backup();
  const proto::Backup first_backup = backup_;
  store_ = common_records;
  for (const std::uint32_t key : {2, 3, 4}) put_audit_entry(key, "second", std::to_string(key));
  take_backup();
  const proto::Backup second_backup = backup_;
  const auto restore_audit_log = [this](const proto::Backup& backup) {
    backup_ = backup;
    std::vector<std::string> entries = list_audit_entries(restore_store(all));
    std::erase(entries, "restore_backup ");
    return entries;
  };

  for (int round_count = 0; round_count < 2; ++round_count) {
    EXPECT_THAT(restore_audit_log(first_backup),
                ElementsAre("common ", "first 2", "first 3", "second 2", "second 3", "second 4"));
    EXPECT_THAT(restore_audit_log(second_backup),
                ElementsAre("common ", "second 2", "second 3", "second 4", "first 2", "first 3"));
  }
}

// Each restore of a diverged backup can double the highest key, so about 30 of them reach this one.
TEST_F(RestorePlanTest, KnownIssueKeepsTheAuditOrderAfterManyDivergedRestores) {
  put_audit_entry(5, "saved", "");
  take_backup();
  put_audit_entry(5, "first", "");
  put_audit_entry(std::uint32_t{1} << 31U, "second", "");

  const RestorePlan plan = make_plan(store_, all).value();
  for (const Transaction& transaction : plan.transactions) apply_writes(transaction, store_);

  const std::vector<std::string> entries = list_audit_entries(RecordSet(store_).state);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(entries, ElementsAre("saved ", "first ", "second ", "restore_backup ")),
      R"({ "second ", "restore_backup ", "saved ", "first " })");
}

TEST_F(RestorePlanTest, PutsHistoryOfBackupBeforeThatOfANewStore) {
  for (const std::uint32_t key : {2, 3}) put_audit_entry(key, "old", std::to_string(key));
  put_usage(1);
  put_record("traffic/0", proto::TrafficRecord());
  take_backup();
  empty_store("a");
  for (const std::uint32_t key : {1, 2, 3, 4}) put_audit_entry(key, "new", std::to_string(key));

  const ClusterState& state = restore_store(all);

  EXPECT_THAT(list_audit_entries(state),
              ElementsAre("old 2", "old 3", "new 1", "new 2", "new 3", "new 4", "restore_backup "));
  EXPECT_EQ(state.usage.get_entries().size(), 1);
  EXPECT_NE(state.traffic.find_record(0), nullptr);
}

}  // namespace
}  // namespace ipsecgw
