#include "shared/server/connection_table.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(ConnectionTableTest, EvictsOnlyFromTheClientWithTheMostConnections) {
  ConnectionTable table(/*capacity=*/3);
  ASSERT_FALSE(table.assign_connection(1, "operator"));
  ASSERT_FALSE(table.assign_connection(2, "tenant"));
  ASSERT_FALSE(table.assign_connection(3, "tenant"));

  for (ConnectionId id = 4; id < 100; ++id)
    EXPECT_EQ(table.assign_connection(id, "tenant"), id - 2);
  EXPECT_EQ(table.assign_connection(100, "other tenant"), 98);
}

TEST(ConnectionTableTest, EvictsTheLeastRecentlyUsedOfEqualClients) {
  ConnectionTable table(/*capacity=*/2);
  ASSERT_FALSE(table.assign_connection(1, "b"));
  ASSERT_FALSE(table.assign_connection(2, "c"));
  ASSERT_FALSE(table.assign_connection(1, "b"));

  EXPECT_EQ(table.assign_connection(3, "a"), 2);
}

TEST(ConnectionTableTest, RemovalFreesCapacity) {
  ConnectionTable table(/*capacity=*/1);
  ASSERT_FALSE(table.assign_connection(1, "a"));
  table.remove_connection(1);
  table.remove_connection(1);

  EXPECT_FALSE(table.assign_connection(2, "b"));
  EXPECT_EQ(table.assign_connection(3, "c"), 2);
}

TEST(ConnectionTableTest, FindsTheOldestConnectionOfTheSmallestClient) {
  ConnectionTable table(/*capacity=*/3);
  ASSERT_FALSE(table.assign_connection(1, "a"));
  ASSERT_FALSE(table.assign_connection(2, "a"));
  ASSERT_FALSE(table.assign_connection(3, "b"));

  for (const ConnectionId expected_id : {3, 1, 2}) {
    EXPECT_EQ(table.find_oldest_of_smallest_client(), expected_id);
    table.remove_connection(expected_id);
  }
  EXPECT_FALSE(table.find_oldest_of_smallest_client());
}

}  // namespace
}  // namespace ipsecgw
