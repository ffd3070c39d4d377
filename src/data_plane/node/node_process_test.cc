#include "data_plane/node/node_process.h"

#include <gtest/gtest.h>

#include "shared/common/field_reader.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/crypto/testing/tls_authority.h"

namespace ipsecgw {
namespace {

Expected<NodeConfig> parse_config(const std::string& node_fields) {
  const TemporaryDirectory directory;
  const TlsAuthority authority("test");
  const IssuedCertificate issued = authority.issue_certificate("node");
  directory.write_file("ca.pem", authority.get_certificate());
  directory.write_file("node.pem", issued.certificate);
  directory.write_file("node.key", issued.private_key);
  const std::string member_fields =
      "name: node-1\ncontrollers: 127.0.0.1:7000\n"
      "tls: {ca_file: ca.pem, certificate_file: node.pem, key_file: node.key}\n";
  ASSIGN_OR_RETURN(FieldReader reader,
                   FieldReader::parse_yaml(member_fields + node_fields, directory.get_path()));
  return read_node_config(reader);
}

TEST(NodeConfigTest, ReadsCapacityOverrideAndCpuLimit) {
  const Expected<NodeConfig> config =
      parse_config("address: 127.0.0.1\ncpu_limit: 25 %\ncapacity: {rate: 10 Gbps}");
  ASSERT_TRUE(config) << config.error().to_string();
  EXPECT_EQ(config->capacity.bits_per_second, 10'000'000'000);
  EXPECT_EQ(config->capacity.packets_per_second, std::nullopt);
  EXPECT_EQ(config->cpu_limit, 0.25);
  EXPECT_EQ(config->mtu, 1500);
}

TEST(NodeConfigTest, ReadsBatchingAndLedgerSettings) {
  const Expected<NodeConfig> config = parse_config(
      "address: 127.0.0.1\nbatch_interval: 50 us\nledger_interval: 1ms\n"
      "failure_timeout: 2s");
  ASSERT_TRUE(config) << config.error().to_string();
  EXPECT_EQ(config->batch_interval, 50us);
  EXPECT_EQ(config->ledger.min_round_interval, 1ms);
  EXPECT_EQ(config->ledger.failure_timeout, 2s);
}

TEST(NodeConfigTest, ErrorNamesTheField) {
  for (const auto& [fields, expected_field] : std::vector<std::pair<std::string, std::string>>{
           {"workers: 1", "address"},
           {"address: 0.0.0.0", "address"},
           {"address: 127.0.0.1\nworkers: 0", "workers"},
           {"address: 127.0.0.1\ncpu_limit: 1%", "cpu_limit"},
           {"address: 127.0.0.1\ncpu_limit: 2", "cpu_limit"},
           {"address: 127.0.0.1\nmtu: 1000", "mtu"},
           {"address: 127.0.0.1\nbatch_interval: 1s", "batch_interval"},
           {"address: 127.0.0.1\ncapacity: {rate: fast}", "capacity.rate"}}) {
    const Expected<NodeConfig> config = parse_config(fields);
    ASSERT_FALSE(config) << fields;
    EXPECT_EQ(config.error().field, expected_field);
  }
}

}  // namespace
}  // namespace ipsecgw
