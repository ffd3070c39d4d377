#include "control_plane/shard/remote_access/user_directory.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Stores a user of the tenant "acme", or deletes it if certificate_id is nullopt.
void write_user(ClusterState& state, const std::string& name,
                const std::optional<std::string>& certificate_id) {
  proto::UserRecord user;
  user.set_tenant("acme");
  user.set_name(name);
  if (!certificate_id.value_or("").empty()) {
    *user.mutable_certificate_id() = ike::Identity::parse(*certificate_id)->to_proto();
  }
  Transaction transaction;
  state.users.add_put(transaction, {"acme", name}, user);
  const StoreWrite& write = transaction.writes.front();
  const Revision revision = state.get_revision() + 1;
  ASSERT_TRUE(state.apply_update(
      {revision, {{write.key, certificate_id ? write.value : std::nullopt, revision, revision}}}));
}

TEST(UserDirectoryTest, AbsentOrDuplicateCertificateIdMatchesNobody) {
  ClusterState state;
  write_user(state, "alice", "c3=KEN, CN=alice");
  write_user(state, "bob", "c3=ken, CN=ALICE");
  write_user(state, "eve", "");
  const UserDirectory directory(state);
  proto::RemoteEndpointRecord endpoint;
  endpoint.set_tenant("acme");

  EXPECT_EQ(directory.find_user_by_certificate(endpoint, {ike::IdentityType::fqdn, {'.'}}),
            nullptr);
  EXPECT_EQ(directory.find_user_by_certificate(endpoint,
                                               ike::Identity::parse("c3=KEN, CN=alice").value()),
            nullptr);
  write_user(state, "bob", std::nullopt);
  EXPECT_EQ(directory.find_user_by_certificate(
                endpoint, ike::Identity::parse("countryCode3c=KEN, CN=alice").value()),
            state.users.find_record({"acme", "alice"}));
}

TEST(UserDirectoryTest, FindsNamesAsDirectoriesWriteThem) {
  ClusterState state;
  for (const char* name : {"alice", "bob", "bob@retail.example"}) write_user(state, name, "");
  const UserDirectory directory(state);
  proto::RemoteEndpointRecord endpoint;
  endpoint.set_tenant("acme");
  endpoint.set_gateway_id("r1.ipsecgw.internal");

  for (const auto& [text, expected_name] : std::map<std::string, std::string>{
           {"ALICE", "alice"},
           {R"(RETAIL\Alice)", "alice"},
           {R"(Windows Phone\alice@R1.ipsecgw.internal)", "alice"},
           {"alice@retail.example", "alice"},
           {"Bob@Retail.Example", "bob@retail.example"},
           {"bob@retail.example@r1.ipsecgw.internal", "bob@retail.example"},
           {"bob@other.example", "bob"},
           {R"(alice\carol)", ""},
           {"carol@alice", ""},
           {R"(RETAIL\)", ""}}) {
    const proto::UserRecord* user = directory.find_user_by_name(endpoint, text);
    EXPECT_EQ(user != nullptr ? user->name() : "", expected_name) << text;
  }
}

TEST(UserDirectoryTest, OrganizationalUnitOfASubjectNamesTheEndpoint) {
  ClusterState state;
  proto::RemoteEndpointRecord endpoint;
  endpoint.set_vni(1);
  endpoint.set_gateway_id("r1.ipsecgw.internal");
  Transaction transaction;
  state.endpoints.add_put(transaction, 1, endpoint);
  const StoreWrite& write = transaction.writes.front();
  ASSERT_TRUE(state.apply_update({1, {{write.key, write.value, 1, 1}}}));
  const UserDirectory directory(state);

  for (const char* subject : {"CN=robert, OU=@r1.ipsecgw.internal",
                              "OU=@R1.ipsecgw.internal, CN=robert@retail.example"}) {
    EXPECT_NE(directory.find_endpoint_by_realm(ike::Identity::parse(subject).value().to_string()),
              nullptr)
        << subject;
  }
}

}  // namespace
}  // namespace ipsecgw
