#include "data_plane/frontend/frontend_config.h"

#include <gtest/gtest.h>

#include <map>

#include "shared/common/field_reader.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/rpc/testing/loopback.h"

namespace ipsecgw {
namespace {

// fields add to or replace those of a minimal file.
Expected<FrontendConfig> read_config(std::map<std::string, std::string> fields) {
  const TemporaryDirectory directory;
  const TlsCredentials tls = issue_credentials(TlsAuthority("test"), "frontend");
  directory.write_file("ca.pem", tls.ca_certificate);
  directory.write_file("own.pem", tls.certificate + tls.private_key);
  fields.insert({{"name", "frontend-1"},
                 {"controllers", "10.0.0.1:7000"},
                 {"tls", "{ca_file: ca.pem, certificate_file: own.pem, key_file: own.pem}"},
                 {"address", "10.0.0.2"},
                 {"ike_endpoint", "192.0.2.1:500"},
                 {"nat_t_endpoint", "192.0.2.1:4500"},
                 {"vxlan_endpoint", "198.51.100.1:4789"}});
  std::string text;
  for (const auto& [name, value] : fields) text += fmt::format("{}: {}\n", name, value);
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::parse_yaml(text, directory.get_path()));
  return read_frontend_config(reader);
}

TEST(FrontendConfigTest, HasDefaults) {
  const FrontendConfig config = read_config({}).value();

  EXPECT_EQ(config.group, "default");
  EXPECT_EQ(config.mtu, 1500U);
  EXPECT_FALSE(config.edge.accepts_raw_esp);
  EXPECT_EQ(config.data_path, DataPath::relay);
}

TEST(FrontendConfigTest, ReadsInterfacesAsAListOrAsText) {
  const FrontendConfig config =
      read_config({{"peer_interfaces", "[eth0, eth1]"}, {"tenant_interfaces", "'eth0, eth1'"}})
          .value();

  for (const std::vector<std::string>& names : config.edge.interface_names) {
    EXPECT_EQ(names, (std::vector<std::string>{"eth0", "eth1"}));
  }
}

TEST(FrontendConfigTest, ReadsRespondersWithAndWithoutAPort) {
  const FrontendConfig config = read_config({{"peer_responders", "'203.0.113.1, 203.0.113.2:7'"},
                                             {"tenant_responders", "None"}})
                                    .value();

  const std::vector<Endpoint> expected_responders{{IpAddress::parse("203.0.113.1").value()},
                                                  Endpoint::parse("203.0.113.2:7").value()};
  EXPECT_EQ(config.edge.responders[peer_side_index], expected_responders);
  EXPECT_TRUE(config.edge.responders[tenant_side_index].empty());
}

TEST(FrontendConfigTest, VirtualAddressesRequireInterfacesAndResponders) {
  std::map<std::string, std::string> fields{{"virtual_addresses", "true"}};
  for (const char* name :
       {"peer_interfaces", "tenant_interfaces", "peer_responders", "tenant_responders"}) {
    const auto config = read_config(fields);
    ASSERT_FALSE(config) << name;
    EXPECT_EQ(config.error().field, name);
    fields[name] = "none";
  }
  EXPECT_TRUE(read_config(fields));
}

TEST(FrontendConfigTest, IgnoresTheCaseOfTheGroup) {
  EXPECT_EQ(read_config({{"group", "West"}}).value().group, "west");
}

TEST(FrontendConfigTest, NamesTheInvalidField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"address", "0.0.0.0"},
      {"mtu", "575"},
      {"peer_interfaces", "a b c d e f g h i j k l m n o p"},
      {"peer_routers", "192.0.2.254"},
      {"peer_responders", "example.com"},
      {"peer_responders", "[none, 203.0.113.1]"},
      {"peer_responders", "203.0.113.1:0"},
      {"peer_responders", "192.0.2.1"},
      {"peer_responders", "0.0.0.0"},
      {"tenant_responders", "'2001:db8::1'"},
      {"ike_endpoint", "192.0.2.1:0"},
      {"ike_endpoint", "'[::]:500'"},
      {"nat_t_endpoint", "192.0.2.1:500"},
      {"vxlan_endpoint", "192.0.2.1:4500"},
      {"vxlan_endpoint", "null"}};
  for (const auto& [field, value] : cases) {
    const auto config = read_config({{field, value}});
    ASSERT_FALSE(config) << value;
    EXPECT_EQ(config.error().field, field);
  }
}

}  // namespace
}  // namespace ipsecgw
