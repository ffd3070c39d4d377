#include "control_plane/shard/handshake_sources.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

class HandshakeSourcesTest : public ::testing::Test {
 protected:
  const IpAddress flood_address_ = IpAddress::parse("203.0.113.1").value();
  const IpAddress office_address_ = IpAddress::parse("203.0.113.2").value();
  HandshakeSources sources_;
};

TEST_F(HandshakeSourcesTest, AlternatesBetweenSourcesAndSkipsRemovedEntries) {
  for (const int id : {1, 2, 3, 4, 5}) sources_.add_entry(flood_address_, id);
  EXPECT_EQ(sources_.take_waiting_entry(), 1U);
  for (const int id : {6, 7}) sources_.add_entry(office_address_, id);
  sources_.remove_entry(flood_address_, 4);

  std::vector<HandshakeSources::EntryId> order;
  while (const auto id = sources_.take_waiting_entry()) order.push_back(*id);

  EXPECT_THAT(order, ::testing::ElementsAre(2, 6, 3, 7, 5));
}

TEST_F(HandshakeSourcesTest, EvictsOnlyFromASourceWithALargerShare) {
  for (const int id : {1, 2, 3}) sources_.add_entry(flood_address_, id);
  sources_.add_entry(office_address_, 4);
  EXPECT_EQ(sources_.find_evictable_entry(flood_address_), std::nullopt);
  EXPECT_EQ(sources_.find_evictable_entry(office_address_), 1U);

  sources_.remove_entry(flood_address_, 1);

  EXPECT_EQ(sources_.find_evictable_entry(office_address_), std::nullopt);
}

TEST_F(HandshakeSourcesTest, CountsAnIpv6SiteAsOneSource) {
  sources_.add_entry(IpAddress::parse("2001:db8:1:1::1").value(), 1);

  EXPECT_EQ(sources_.count_entries(IpAddress::parse("2001:db8:1:2::2").value()), 1U);
  EXPECT_EQ(sources_.count_entries(IpAddress::parse("2001:db8:2:1::1").value()), 0U);
}

}  // namespace
}  // namespace ipsecgw
