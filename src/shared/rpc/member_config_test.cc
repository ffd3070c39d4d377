#include "shared/rpc/member_config.h"

#include <gtest/gtest.h>

#include "shared/common/field_reader.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/rpc/testing/loopback.h"

namespace ipsecgw {
namespace {

Expected<MemberConfig> read_config(std::string_view name, std::string_view key_file) {
  const TemporaryDirectory directory;
  const TlsAuthority authority("test");
  const TlsCredentials credentials = issue_credentials(authority, "node");
  directory.write_file("ca.pem", credentials.ca_certificate);
  directory.write_file("node.pem", credentials.certificate);
  directory.write_file("node.key", credentials.private_key);
  directory.write_file("other.key", issue_credentials(authority, "node").private_key);
  const std::string text = fmt::format(
      "name: {}\ncontrollers: [192.0.2.1:7400]\n"
      "tls: {{ca_file: ca.pem, certificate_file: node.pem, key_file: {}}}\n",
      name, key_file);
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::parse_yaml(text, directory.get_path()));
  return read_member_config(reader);
}

TEST(MemberConfigTest, FailureDomainDefaultsToLowerCaseName) {
  EXPECT_EQ(read_config("Node-1", "node.key").value().failure_domain, "node-1");
}

TEST(MemberConfigTest, ErrorNamesField) {
  EXPECT_EQ(read_config("a/b", "node.key").error().field, "name");
  for (const char* key_file : {"missing.key", "node.pem", "other.key"}) {
    EXPECT_EQ(read_config("node-1", key_file).error().field, "tls.key_file") << key_file;
  }
}

}  // namespace
}  // namespace ipsecgw
