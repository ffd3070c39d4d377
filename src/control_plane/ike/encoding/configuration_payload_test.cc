#include "control_plane/ike/encoding/configuration_payload.h"

#include <gmock/gmock.h>

#include "control_plane/ike/testing/session_pair.h"
#include "shared/common/testing/hex.h"

namespace ipsecgw::ike {
namespace {

IpAddress parse_address(std::string_view text) { return IpAddress::parse(text).value(); }

TEST(ConfigurationPayloadTest, RequestYieldsFirstAddressOfEachFamily) {
  const Bytes body = decode_hex(
      "01000000"
      "00030000"
      "00080000"
      "000100040a090007"
      "00010000"
      "5ba00002ffff");
  EXPECT_THAT(parse_requested_addresses(body).value(),
              testing::ElementsAre(parse_address("::"), parse_address("10.9.0.7")));
  EXPECT_EQ(parse_requested_addresses(ByteSpan(body).first(18)).error().to_string(),
            "CP attribute: needs 4 bytes, but 2 remain");
  EXPECT_EQ(parse_requested_addresses(decode_hex("03000000")).error().to_string(),
            "CP payload: has type 3, expected 1");
}

TEST(ConfigurationPayloadTest, ReplyHasOnlyTheFamiliesOfTheLease) {
  ClientConfiguration configuration{
      .addresses = {parse_address("10.9.0.7")},
      .dns_servers = {parse_address("10.2.0.53"), parse_address("fd02::53")},
      .dns_domains = {"corp"},
      .routes = parse_prefixes({"10.2.0.0/23", "fd02::/48"})};
  EXPECT_EQ(encode_configuration_reply(configuration), decode_hex("02000000"
                                                                  "000100040a090007"
                                                                  "000300040a020035"
                                                                  "00190004636f7270"
                                                                  "000d00080a020000fffffe00"));
  configuration.addresses = {parse_address("fd09::7")};
  EXPECT_EQ(encode_configuration_reply(configuration),
            decode_hex("02000000"
                       "00080011fd09000000000000000000000000000740"
                       "000a0010fd020000000000000000000000000053"
                       "00190004636f7270"
                       "000f0011fd02000000000000000000000000000030"));
}

}  // namespace
}  // namespace ipsecgw::ike
