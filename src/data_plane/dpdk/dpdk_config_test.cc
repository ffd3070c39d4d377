#include "data_plane/dpdk/dpdk_config.h"

#include <gmock/gmock.h>

#include "shared/common/field_reader.h"

namespace ipsecgw {
namespace {

Expected<DpdkConfig> parse_section(const std::string& text) {
  ASSIGN_OR_RETURN(FieldReader reader, FieldReader::parse_yaml(text));
  const DpdkConfig config = read_dpdk_config(reader, DataPath::dpdk);
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

TEST(DpdkConfigTest, ReadsDevicesAsLspciAndDpdkWriteThem) {
  const auto config = parse_section(R"(dpdk: {ports: [{interface: a, device: "3B:00.1,x=Y"},
                                                      {interface: b, device: "net_memif12,id=1"}]})");

  ASSERT_TRUE(config.has_value()) << config.error().to_string();
  EXPECT_THAT(config->ports[0].device, testing::FieldsAre("0000:3b:00.1", ",x=Y", true, 0));
  EXPECT_THAT(config->ports[1].device, testing::FieldsAre("net_memif12", ",id=1", false, 0));
}

TEST(DpdkConfigTest, NamesTheFieldOfEachError) {
  const std::string port = "{interface: a, device: net_memif0}";
  for (const auto& [text, expected_error] : std::vector<std::pair<std::string, std::string>>{
           {"name: a", "dpdk: is required with `data_path: dpdk`"},
           {"dpdk: {ports: []}", "dpdk.ports: must not be empty"},
           {"dpdk: {ports: [{interface: a, device: eth0}]}",
            "dpdk.ports[0].device: expected a PCI address"},
           {"dpdk: {ports: [{interface: a, device: '3b:00'}]}",
            "dpdk.ports[0].device: expected a PCI address"},
           {"dpdk: {ports: [{interface: abcdefghijklmnop, device: net_memif0}]}",
            "dpdk.ports[0].interface: expected"},
           {"dpdk: {ports: [" + port + ", {interface: b, device: net_memif0}]}",
            "belongs to two ports"},
           {"dpdk: {ring_size: 1000, ports: [" + port + "]}",
            "dpdk.ring_size: expected a power of 2, got 1000"}}) {
    const auto config = parse_section(text);
    ASSERT_FALSE(config.has_value()) << text;
    EXPECT_THAT(config.error().to_string(), testing::HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace ipsecgw
