#include "shared/common/address.h"

#include <gmock/gmock.h>

namespace ipsecgw {
namespace {

TEST(IpPrefixTest, ParsesToCanonicalForm) {
  EXPECT_EQ(IpPrefix::parse(" 10.1.0.0/23\r\n").value().to_string(), "10.1.0.0/23");
  EXPECT_EQ(IpPrefix::parse("10.1.0.7").value().to_string(), "10.1.0.7/32");
  EXPECT_EQ(IpPrefix::parse("2001:DB8:0::/32").value().to_string(), "2001:db8::/32");
}

TEST(IpPrefixTest, AcceptsTheMasksThatRoutersPrint) {
  for (const char* text :
       {"10.1.0.0 255.255.254.0", "10.1.0.0/255.255.254.0", "10.1.0.0  0.0.1.255", "10.1.0.0 / 23",
        "\u200e10.1.0.0\u00a0255.255.254.0\u00a0"}) {
    EXPECT_EQ(IpPrefix::parse(text).map(&IpPrefix::to_string), "10.1.0.0/23") << text;
  }
  EXPECT_EQ(IpPrefix::parse("0.0.0.0 0.0.0.0").value().length, 0);
  EXPECT_EQ(IpPrefix::parse("10.1.0.7 255.255.255.255").value().length, 32);
  for (const char* text : {"10.1.0.0 255.0.255.0", "0.0.0.0 255.255.255.255", "10.1.0.0 10.2.0.0",
                           "10.1.0.0/24 10.2.0.0/24", "2001:db8:: 255.255.0.0"}) {
    EXPECT_FALSE(IpPrefix::parse(text).has_value()) << text;
  }
}

TEST(IpPrefixTest, RejectsInvalidText) {
  for (const char* text : {"", "10.1.0/24", "10.1.0.0/33", "10.1.0.0/", "10.1.0.0/-1", "::/129"}) {
    EXPECT_FALSE(IpPrefix::parse(text).has_value()) << text;
  }
  EXPECT_THAT(IpPrefix::parse("10.1.0.5/24").error().message, testing::HasSubstr("10.1.0.0/24"));
}

TEST(IpPrefixTest, ContainsOnlyAddressesOfItsRangeAndFamily) {
  const IpPrefix prefix = IpPrefix::parse("10.1.0.0/23").value();
  EXPECT_EQ(prefix.get_last_address().to_string(), "10.1.1.255");
  EXPECT_TRUE(prefix.contains(IpAddress::parse("10.1.1.255").value()));
  EXPECT_FALSE(prefix.contains(IpAddress::parse("10.1.2.0").value()));
  EXPECT_FALSE(IpPrefix::parse("0.0.0.0/0").value().contains(IpAddress::parse("::").value()));
}

TEST(EndpointTest, RequiresPortAndBracketsAroundIpv6) {
  for (const char* text : {"192.0.2.1:500", "[2001:db8::1]:4500"}) {
    EXPECT_EQ(Endpoint::parse(text).value().to_string(), text);
  }
  for (const char* text : {"192.0.2.1", "192.0.2.1:65536", "2001:db8::1:500", "[192.0.2.1]:1"}) {
    EXPECT_FALSE(Endpoint::parse(text).has_value()) << text;
  }
}

TEST(MacAddressTest, AcceptsCommonNotations) {
  for (const char* text : {"02:00:00:00:00:0a", "02-00-00-00-00-0A", "0200.0000.000a"}) {
    EXPECT_EQ(MacAddress::parse(text).value().to_string(), "02:00:00:00:00:0a");
  }
  for (const char* text : {"", "02:00:00:00:00", "02:00:00:00:00:0g", "020:0:00:00:00:0a"}) {
    EXPECT_FALSE(MacAddress::parse(text).has_value()) << text;
  }
}

}  // namespace
}  // namespace ipsecgw
