#include "control_plane/store_admin/key_range.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

// Reads 1,000 keys from a store that cannot send a page above max_timely_key_count in time.
Expected<std::vector<proto::etcd::KeyValue>> read_slow_store(std::int64_t max_timely_key_count) {
  int sent_count = 0;
  const auto read_page = [&](const auto& request) -> Expected<proto::etcd::RangeResponse> {
    if (request.limit() > max_timely_key_count)
      return make_error(ErrorCode::unavailable, "deadline exceeded");
    EXPECT_EQ(request.key(), sent_count == 0 ? "k" : fmt::format("k{:04}", sent_count) + '\0');
    proto::etcd::RangeResponse page;
    while (sent_count < 1000 && page.kvs_size() < request.limit()) {
      page.add_kvs()->set_key(fmt::format("k{:04}", ++sent_count));
    }
    page.set_more(sent_count < 1000);
    return page;
  };
  return read_key_pages(read_page, get_prefix_range("k"), /*revision=*/5);
}

TEST(KeyRangeTest, RepeatsAFailedPageWithFewerKeys) {
  EXPECT_EQ(read_slow_store(20).value().size(), 1000);
  EXPECT_FALSE(read_slow_store(0));
}

}  // namespace
}  // namespace ipsecgw
