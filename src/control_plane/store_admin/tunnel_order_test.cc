#include "control_plane/store_admin/tunnel_order.h"

#include <gtest/gtest.h>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {
namespace {

TEST(TunnelOrderTest, LargeGroupTakesFewTransactionsAndKeepsItsOldestInOrder) {
  proto::TunnelRecord tunnel;
  tunnel.set_tenant("acme");
  tunnel.mutable_peer_id()->set_data("router.example");
  std::vector<proto::etcd::KeyValue> entries(20'000);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    entries[index].set_key(get_table_prefix("tunnels") + std::to_string(index));
    entries[index].set_value(encode_record(entries[index].key(), tunnel));
  }

  const std::vector<proto::etcd::TxnRequest> requests = plan_puts_by_age(entries);

  std::size_t index = 0;
  for (const proto::etcd::TxnRequest& request : requests) {
    EXPECT_LE(request.success_size(), index < 256 ? 1 : 127);
    for (const auto& operation : request.success()) {
      ASSERT_EQ(operation.put().key(), entries.at(index++).key());
    }
  }
  EXPECT_EQ(index, entries.size());
  EXPECT_LT(requests.size(), 1000);
}

}  // namespace
}  // namespace ipsecgw
