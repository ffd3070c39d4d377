#include "control_plane/store/etcd_watcher.h"

#include <gmock/gmock.h>

#include "control_plane/store/record_codec.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

struct FakeConnection final : EtcdConnection {
  void call_range(std::size_t /*member_index*/, const etcd::RangeRequest& request,
                  Callback<etcd::RangeResponse> callback) override {
    range_request = request;
    range_callback = std::move(callback);
  }
  void call_txn(std::size_t /*member_index*/, const etcd::TxnRequest& /*request*/,
                Callback<etcd::TxnResponse> /*callback*/) override {
    FAIL() << "a watcher must not write";
  }
  void call_status(std::size_t /*member_index*/,
                   Callback<etcd::StatusResponse> /*callback*/) override {}
  void start_watch(std::size_t /*member_index*/, const etcd::WatchRequest& /*request*/,
                   Callback<etcd::WatchResponse> callback) override {
    watch_callback = std::move(callback);
  }
  void cancel_watch() override {}

  void answer_range(Revision revision, const std::map<std::string, Revision>& mod_revisions) {
    etcd::RangeResponse response;
    response.mutable_header()->set_revision(revision);
    for (const auto& [key, mod_revision] : mod_revisions) {
      etcd::KeyValue& entry = *response.add_kvs();
      entry.set_key(key);
      entry.set_mod_revision(mod_revision);
    }
    std::exchange(range_callback, {})(response);
  }

  etcd::RangeRequest range_request;
  Callback<etcd::RangeResponse> range_callback;
  Callback<etcd::WatchResponse> watch_callback;
};

TEST(EtcdWatcherTest, DeliversOnlyDifferenceAfterCompaction) {
  VirtualEventLoop loop;
  FakeConnection connection;
  std::vector<std::string> changes;
  EtcdWatcher watcher(loop, connection, 0, [&](const StoreUpdate& update, bool is_snapshot) {
    EXPECT_TRUE(is_snapshot);
    changes.clear();
    for (const StoreEvent& event : update.events) {
      changes.push_back((event.value ? "put " : "delete ") + event.key);
    }
  });
  connection.answer_range(5, {{"changed", 2}, {"deleted", 3}, {"constant", 4}});

  etcd::WatchResponse compaction;
  compaction.set_canceled(true);
  compaction.set_compact_revision(8);
  connection.watch_callback(compaction);
  connection.answer_range(9, {{"changed", 6}, {"created", 7}, {"constant", 4}});

  EXPECT_THAT(changes, testing::ElementsAre("put changed", "put created", "delete deleted"));
  EXPECT_EQ(watcher.get_revision(), 9);
}

// Returns the value that a watcher loads from members with these values. Null means no answer.
std::string load_value(const std::vector<const std::string*>& values) {
  VirtualEventLoop loop;
  FakeConnection connection;
  std::string loaded_value;
  const EtcdWatcher watcher(
      loop, connection, 0,
      [&](const StoreUpdate& update, bool /*is_snapshot*/) {
        loaded_value = update.events.at(0).value.value_or("");
      },
      values.size());
  for (int call_count = 0; call_count < 100 && connection.range_callback; ++call_count) {
    EXPECT_EQ(connection.range_request.revision(), call_count == 0 ? 0 : 5);
    Expected<etcd::RangeResponse> response = make_error(ErrorCode::unavailable, "no answer");
    if (const std::string* value = values[watcher.get_member_index() % values.size()]) {
      response.emplace();
      response->mutable_header()->set_revision(5 + call_count);
      etcd::KeyValue& entry = *response->add_kvs();
      entry.set_key("key");
      entry.set_value(*value);
    }
    std::exchange(connection.range_callback, {})(response);
    loop.run_for(1s);
  }
  return loaded_value;
}

TEST(EtcdWatcherTest, AcceptsDamagedRecordOnlyIfOtherMembersLackIntactOne) {
  const std::string intact = encode_record("key", etcd::Empty());
  const std::string damaged = encode_record("other key", etcd::Empty());
  EXPECT_EQ(load_value({&damaged, nullptr, &intact}), intact);
  EXPECT_EQ(load_value({&damaged, &damaged, nullptr, nullptr, &intact}), intact);
  EXPECT_EQ(load_value({&damaged, &damaged, &damaged}), damaged);
  EXPECT_EQ(load_value({&damaged, nullptr, nullptr}), damaged);
}

// The watcher has loaded the keys "ipsecgw/tenant" and "ipsecgw/token" at revision 5.
class OmittedEventsTest : public testing::Test {
 protected:
  OmittedEventsTest() {
    connection_.answer_range(5, {{"ipsecgw/tenant", 2}, {"ipsecgw/token", 3}});
    changes_.clear();
  }

  void send_tenant_puts(const std::vector<Revision>& revisions) const {
    etcd::WatchResponse response;
    for (const Revision revision : revisions) {
      etcd::KeyValue& entry = *response.add_events()->mutable_kv();
      entry.set_key("ipsecgw/tenant");
      entry.set_mod_revision(revision);
    }
    connection_.watch_callback(response);
  }

  void answer_as_compacted_at_revision_6(std::int64_t key_count) {
    watcher_.verify_events(0, [this] { is_verified_ = true; });
    ASSERT_EQ(connection_.range_request.revision(), 5);
    std::exchange(connection_.range_callback, {})(make_error(ErrorCode::not_found, "compacted"));
    ASSERT_TRUE(connection_.range_request.count_only());
    ASSERT_EQ(connection_.range_request.revision(), 6);
    etcd::RangeResponse response;
    response.set_count(key_count);
    std::exchange(connection_.range_callback, {})(response);
    loop_.run_for(1s);
  }

  VirtualEventLoop loop_;
  FakeConnection connection_;
  bool is_verified_ = false;
  std::vector<std::string> changes_;
  EtcdWatcher watcher_{
      loop_, connection_, 0, [this](const StoreUpdate& update, bool /*is_snapshot*/) {
        for (const StoreEvent& event : update.events) {
          changes_.push_back(
              fmt::format("{} {} {}", update.revision, event.value ? "put" : "delete", event.key));
        }
      }};
};

TEST_F(OmittedEventsTest, ReloadsInsteadOfDeliveringTheRevisionAfterAGap) {
  send_tenant_puts({6, 8});
  EXPECT_EQ(watcher_.get_revision(), 6);

  ASSERT_TRUE(connection_.range_callback);
  connection_.answer_range(9, {{"ipsecgw/tenant", 8}});

  EXPECT_THAT(changes_, testing::ElementsAre("6 put ipsecgw/tenant", "9 put ipsecgw/tenant",
                                             "9 delete ipsecgw/token"));
}

TEST_F(OmittedEventsTest, ReloadsIfTheCompactedRevisionLacksADeletion) {
  send_tenant_puts({6});
  answer_as_compacted_at_revision_6(/*key_count=*/1);
  EXPECT_FALSE(is_verified_);
  EXPECT_EQ(watcher_.get_verified_revision(), 5);

  ASSERT_TRUE(connection_.range_callback);
  connection_.answer_range(6, {{"ipsecgw/tenant", 6}});

  EXPECT_THAT(changes_, testing::ElementsAre("6 put ipsecgw/tenant", "6 delete ipsecgw/token"));
  EXPECT_EQ(watcher_.get_verified_revision(), 6);
}

TEST_F(OmittedEventsTest, DoesNotReloadIfTheCompactionOmittedNothing) {
  send_tenant_puts({6});
  answer_as_compacted_at_revision_6(/*key_count=*/2);

  EXPECT_FALSE(connection_.range_callback);
  EXPECT_TRUE(is_verified_);
  EXPECT_EQ(watcher_.get_verified_revision(), 6);
}

TEST(EtcdWatcherTest, WaitsForASlowResponseOnlyWhileTheStoreIsAhead) {
  for (const Revision store_revision : {5, 6}) {
    VirtualEventLoop loop;
    FakeConnection connection;
    EtcdWatcher watcher(loop, connection, 0, [](const auto&...) {});
    connection.answer_range(5, {});
    std::map<std::size_t, Duration> stream_durations;

    for (Duration elapsed{}; elapsed < 20s; elapsed += 50ms) {
      loop.run_for(50ms);
      stream_durations[watcher.get_member_index()] += 50ms;
      watcher.record_store_revision(store_revision);
      watcher.replace_silent_member(250ms);
    }

    EXPECT_EQ(stream_durations[2], 250ms);
    EXPECT_EQ(stream_durations[7], store_revision == 5 ? 250ms : 8000ms);
  }
}

// A page of more than max_timely_key_count keys times out.
void check_snapshot_loads(std::int64_t max_timely_key_count, int max_call_count) {
  std::set<std::string> keys;
  while (keys.size() < 2000) keys.insert(std::to_string(keys.size()));
  VirtualEventLoop loop;
  FakeConnection connection;
  std::size_t event_count = 0;
  const EtcdWatcher watcher(
      loop, connection, 0,
      [&](const StoreUpdate& update, bool /*is_snapshot*/) { event_count = update.events.size(); });

  for (int call_count = 0; call_count < max_call_count && connection.range_callback; ++call_count) {
    const etcd::RangeRequest& request = connection.range_request;
    Expected<etcd::RangeResponse> response;
    response->mutable_header()->set_revision(5);
    auto key = keys.lower_bound(request.key());
    while (key != keys.end() && response->kvs_size() < request.limit()) {
      response->add_kvs()->set_key(*key++);
    }
    response->set_more(key != keys.end());
    if (response->kvs_size() > max_timely_key_count) {
      response = make_error(ErrorCode::unavailable, "deadline exceeded");
    }
    std::exchange(connection.range_callback, {})(response);
    loop.run_for(1s);
  }

  EXPECT_EQ(event_count, keys.size()) << "max_timely_key_count=" << max_timely_key_count;
}

TEST(EtcdWatcherTest, LoadsASnapshotWhoseLargePagesTimeOut) {
  check_snapshot_loads(/*max_timely_key_count=*/100, /*max_call_count=*/200);
  check_snapshot_loads(/*max_timely_key_count=*/8, /*max_call_count=*/1000);
}

}  // namespace
}  // namespace ipsecgw
