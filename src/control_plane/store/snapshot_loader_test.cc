#include "control_plane/store/snapshot_loader.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// Answers ranges as etcd does, and counts the keys that etcd would visit.
struct CountingConnection final : EtcdConnection {
  explicit CountingConnection(std::size_t tunnel_count) {
    for (const char* table : {"assignments", "placements", "sessions", "tunnels"}) {
      for (std::size_t number = 0; number < tunnel_count; ++number) {
        keys.push_back(fmt::format("ipsecgw/{}/{}", table, number * 7919 % 1'048'573));
      }
    }
    keys.emplace_back("ipsecgw/tenants/\xff\xff");
    std::ranges::sort(keys);
  }

  void call_range(std::size_t /*member_index*/, const proto::etcd::RangeRequest& request,
                  Callback<proto::etcd::RangeResponse> callback) override {
    auto key = std::ranges::lower_bound(keys, request.key());
    const auto end = std::ranges::lower_bound(keys, request.range_end());
    Expected<proto::etcd::RangeResponse> page;
    page->mutable_header()->set_revision(++revision);
    page->set_count(end - key);
    visited_key_count += page->count();
    while (key != end && page->kvs_size() < request.limit()) {
      proto::etcd::KeyValue& entry = *page->add_kvs();
      entry.set_key(*key++);
      entry.set_mod_revision(request.revision() != 0 ? request.revision() : revision);
    }
    page->set_more(key != end);
    if (request.revision() != 0 && request.revision() < compacted_revision) {
      page = make_error(ErrorCode::not_found, "compacted");
    }
    max_call_count = std::max(max_call_count, ++call_count);
    loop.post_delayed_task(1ms, [this, callback, page = std::move(page)]() mutable {
      --call_count;
      callback(std::move(page));
    });
  }
  void call_txn(std::size_t /*member_index*/, const proto::etcd::TxnRequest& /*request*/,
                Callback<proto::etcd::TxnResponse> /*callback*/) override {}
  void call_status(std::size_t /*member_index*/,
                   Callback<proto::etcd::StatusResponse> /*callback*/) override {}
  void start_watch(std::size_t /*member_index*/, const proto::etcd::WatchRequest& /*request*/,
                   Callback<proto::etcd::WatchResponse> /*callback*/) override {}
  void cancel_watch() override {}

  // Expects each key once, in order and at the snapshot's revision. Returns that revision.
  Revision load_snapshot(const std::vector<std::string>& boundary_keys) {
    std::size_t member_index = 0;
    StoreUpdate snapshot;
    const SnapshotLoader loader(loop, *this, member_index, 1, boundary_keys,
                                [&](StoreUpdate update) { snapshot = std::move(update); });
    loop.run_for(10s);
    EXPECT_TRUE(std::ranges::equal(snapshot.events, keys, {}, &StoreEvent::key));
    EXPECT_EQ(std::ranges::count(snapshot.events, snapshot.revision, &StoreEvent::mod_revision),
              keys.size());
    return snapshot.revision;
  }

  VirtualEventLoop loop;
  std::vector<std::string> keys;
  Revision revision = 0;
  Revision compacted_revision = 0;
  std::size_t visited_key_count = 0;
  std::size_t call_count = 0;
  std::size_t max_call_count = 0;
};

// Pages of 5,000 keys that end at the last key would visit each key 40 times.
TEST(SnapshotLoaderTest, VisitsEachKeyOfALargeStoreFewTimes) {
  CountingConnection connection(100'000);
  connection.load_snapshot({});
  EXPECT_LT(connection.visited_key_count, 12 * connection.keys.size());
  EXPECT_EQ(connection.max_call_count, SnapshotLoader::max_call_count);
}

TEST(SnapshotLoaderTest, DiscardsEveryPageOfACompactedRevision) {
  CountingConnection connection(6000);
  connection.loop.post_delayed_task(1500us, [&] { connection.compacted_revision = 2; });
  EXPECT_GT(connection.load_snapshot({"ipsecgw/b", "ipsecgw/t"}), 1);
}

}  // namespace
}  // namespace ipsecgw
