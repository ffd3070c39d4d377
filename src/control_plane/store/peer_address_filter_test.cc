#include "control_plane/store/peer_address_filter.h"

#include <gtest/gtest.h>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

class PeerAddressFilterTest : public ::testing::Test {
 protected:
  bool is_allowed(std::string_view address) {
    return filter_.check_address(IpAddress::parse(address).value()).has_value();
  }

  ClusterState state_;
  PeerAddressFilter filter_{state_,
                            {.allowed_prefixes = {IpPrefix::parse("10.9.0.0/16").value()},
                             .denied_prefixes = {IpPrefix::parse("10.9.9.0/24").value(),
                                                 IpPrefix::parse("192.0.2.0/24").value()}}};
};

TEST_F(PeerAddressFilterTest, AllowsPublicUnicastAndTheOperatorsExceptions) {
  for (const char* address : {"203.0.113.7", "2001:db8::7", "10.9.0.1"}) {
    EXPECT_TRUE(is_allowed(address)) << address;
  }
  for (const char* address : {"0.0.0.0", "127.0.0.1", "10.0.0.1", "172.31.0.1", "192.168.0.1",
                              "100.64.0.1", "169.254.0.1", "224.0.0.1", "255.255.255.255",
                              "::", "::1", "::ffff:10.0.0.1", "64:ff9b::a00:1", "2002:a00:1::1",
                              "fe80::1", "fd00::1", "ff02::1", "10.9.9.1", "192.0.2.1"}) {
    EXPECT_FALSE(is_allowed(address)) << address;
  }
}

TEST_F(PeerAddressFilterTest, RefusesAPublicAddressWhileANodeHasIt) {
  EXPECT_TRUE(is_allowed("203.0.113.7"));
  proto::NodeRecord record;
  *record.mutable_node()->mutable_witness_endpoint() =
      to_proto(Endpoint::parse("203.0.113.7:7420").value());
  Transaction transaction;
  state_.nodes.add_put(transaction, {1, 1}, record);
  const auto& [key, value] = transaction.writes.front();

  ASSERT_TRUE(state_.apply_update({.revision = 1, .events = {{.key = key, .value = value}}}));
  EXPECT_FALSE(is_allowed("203.0.113.7"));
  ASSERT_TRUE(state_.apply_update({.revision = 2, .events = {{.key = key}}}));
  EXPECT_TRUE(is_allowed("203.0.113.7"));
}

}  // namespace
}  // namespace ipsecgw
