#include <gmock/gmock.h>

#include "control_plane/connection_log/connection_recorder.h"
#include "control_plane/store/compressed_message.h"
#include "control_plane/store/testing/test_controller.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct ConnectionLogTest : testing::Test {
  static constexpr TunnelIndex common_index = 2;  // Each controller holds its shard.

  ConnectionLogTest() {
    for (const char* name : {"acme", "globex"}) put_tenant(name, 1);
    for (ShardIndex index = 0; index < shard_count; ++index) {
      for (TestController* controller : {&first, &second}) {
        controller->state.shard_holders.set_holder(index,
                                                   first.transport->get_local_member().incarnation);
      }
    }
    second.state.shard_holders.set_holder(get_shard_index(common_index),
                                          second.transport->get_local_member().incarnation);
  }

  template <typename Key, typename Record>
  void put_record(const Table<Key, Record>& table, const Key& key, const Record& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    store.apply_transaction({.writes = std::move(transaction.writes)});
    loop.run_for(10ms);
  }

  void put_tenant(const std::string& name, std::uint64_t uid) {
    proto::TenantRecord tenant;
    tenant.set_name(name);
    tenant.set_uid(uid);
    put_record(first.state.tenants, name, tenant);
  }

  void add_entry(ConnectionLogWriter& writer, const std::string& tenant, const std::string& name) {
    proto::ConnectionLogEntry entry;
    entry.set_unix_milliseconds(loop.get_wall_time().time_since_epoch() / 1ms);
    entry.set_name(name);
    entry.mutable_change()->set_tunnel_uid(++entry_count);
    entry.mutable_change()->set_version(1);
    writer.add_entry(tenant, 1, common_index, entry);
  }

  const proto::ConnectionLogRecord& get_log(const std::string& tenant) const {
    return *first.state.connection_logs.find_record(get_connection_log_key(tenant, 1));
  }

  // Also reads the chunks that should have been deleted.
  std::vector<proto::ConnectionLogEntry> read_entries(const std::string& tenant,
                                                      std::uint64_t end_number) {
    std::vector<proto::ConnectionLogEntry> result;
    for (std::uint64_t number = 0; number < end_number; ++number) {
      bool is_read = false;
      read_log_chunk(
          first.context.store, get_connection_log_key(tenant, 1), number,
          [&](const Expected<StoredLogChunk>& stored) {
            is_read = true;
            if (!stored.value().chunk) return;
            proto::ConnectionLogEntries entries;
            EXPECT_TRUE(decompress_message(stored->chunk->compressed_entries(), entries));
            result.insert(result.end(), entries.entries().begin(), entries.entries().end());
          });
      EXPECT_TRUE(loop.run_until([&] { return is_read; }, 1s));
    }
    return result;
  }

  std::vector<std::string> read_names(const std::string& tenant) {
    std::vector<std::string> names;
    for (const auto& entry : read_entries(tenant, get_log(tenant).end_number())) {
      names.push_back(entry.name());
    }
    return names;
  }

  // Connects a tunnel of a shard of first, and gives that shard to second before first writes.
  void connect_tunnel_and_move_shard() {
    constexpr TunnelIndex index = 1;
    proto::TunnelRecord tunnel;
    tunnel.set_index(index);
    tunnel.set_tenant("acme");
    tunnel.set_name("office");
    put_record(first.state.tunnels, index, tunnel);
    proto::SessionRecord session;
    session.set_state_id(1);
    session.set_sa_set_version(1);
    *session.mutable_peer() = to_proto(Endpoint::parse("203.0.113.1:500").value());
    put_record(first.state.sessions, index, session);
    second.state.shard_holders.set_holder(get_shard_index(index),
                                          second.transport->get_local_member().incarnation);
  }

  std::uint64_t entry_count = 0;
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController first{loop, store, network, 1};
  TestController second{loop, store, network, 2};
};

TEST_F(ConnectionLogTest, ConcurrentWritersStoreEachEntryOnceInFewWrites) {
  ConnectionLogWriter first_writer(first.context);
  ConnectionLogWriter second_writer(second.context);
  const Revision start_revision = first.state.get_revision();
  std::vector<std::string> expected_names;
  for (int number = 0; number < 10'000; ++number) {
    add_entry(number % 2 == 0 ? first_writer : second_writer, "acme",
              expected_names.emplace_back(fmt::format("{:05}", number)));
    loop.run_for(1ms);
  }
  loop.run_for(10s);

  std::vector<std::string> names = read_names("acme");
  std::ranges::sort(names);
  EXPECT_EQ(names, expected_names);
  EXPECT_LE(first.state.get_revision() - start_revision, 22);
}

TEST_F(ConnectionLogTest, UnansweredWriteIsStoredOnce) {
  ConnectionLogWriter writer(first.context);
  ConnectionLogWriter other_writer(second.context);
  for (const bool is_lost : {false, true}) {
    first.store.set_call_policy([is_lost] {
      return MemoryStoreClient::CallBehavior{.is_request_lost = is_lost, .timeout = 5s};
    });
    add_entry(writer, "acme", "first");
    loop.run_for(2s);
    first.store.set_call_policy([] { return MemoryStoreClient::CallBehavior{}; });
    add_entry(other_writer, "acme", "second");
    loop.run_for(10s);
  }
  EXPECT_THAT(read_names("acme"), ElementsAre("first", "second", "second", "first"));
}

TEST_F(ConnectionLogTest, WriteRateDoesNotGrowWithTheNumberOfTenants) {
  ConnectionLogWriter writer(first.context);
  for (int number = 0; number < 1'000; ++number) add_entry(writer, std::to_string(number), "t");
  loop.run_for(1'500ms);
  EXPECT_THAT(first.state.connection_logs.get_entries(),
              SizeIs(ConnectionLogWriter::max_chunks_per_interval));
  loop.run_for(15s);
  EXPECT_THAT(first.state.connection_logs.get_entries(), SizeIs(1'000));
}

TEST_F(ConnectionLogTest, EntriesWaitForTheStoreUpToTheirTenantsLimit) {
  ConnectionLogWriter writer(first.context);
  first.context.is_store_reachable = false;
  for (std::size_t count = 0; count <= ConnectionLogWriter::max_tenant_entry_count; ++count) {
    add_entry(writer, "acme", "t");
  }
  add_entry(writer, "globex", "t");
  loop.run_for(1min);
  EXPECT_THAT(first.state.connection_logs.get_entries(), IsEmpty());
  first.context.is_store_reachable = true;
  loop.run_for(1min);

  EXPECT_EQ(writer.get_dropped_entry_count(), 1U);
  EXPECT_EQ(read_names("acme").size(), ConnectionLogWriter::max_tenant_entry_count);
  EXPECT_THAT(read_names("globex"), SizeIs(1));
}

TEST_F(ConnectionLogTest, ChunksExpireAndTheLogOfADeletedTenantIsRemoved) {
  ConnectionLogWriter writer(first.context);
  const ConnectionLogTrimmer trimmer(first.context);
  for (int count = 0; count < 100; ++count) {
    add_entry(writer, "acme", "old");
    loop.run_for(2s);
  }
  loop.run_for(24h);
  add_entry(writer, "acme", "new");
  loop.run_for(connection_log_retention - 25h);
  EXPECT_THAT(read_names("acme"), SizeIs(101));
  loop.run_for(3h);
  EXPECT_THAT(read_names("acme"), ElementsAre("new"));

  put_tenant("acme", 2);
  loop.run_for(2min);
  EXPECT_THAT(first.state.connection_logs.get_entries(), IsEmpty());
  EXPECT_THAT(read_entries("acme", 101), IsEmpty());
}

TEST_F(ConnectionLogTest, BudgetShortensOnlyTheLargestLog) {
  constexpr std::uint64_t budget = 10'000;
  ConnectionLogWriter writer(first.context);
  const ConnectionLogTrimmer trimmer(first.context, budget);
  add_entry(writer, "globex", "oldest");
  for (int number = 0; number < 200; ++number) {
    add_entry(writer, "acme", std::to_string(number));
    loop.run_for(2s);
  }
  loop.run_for(2min);

  EXPECT_THAT(get_log("acme").byte_count() + get_log("globex").byte_count(),
              testing::AllOf(testing::Gt(budget / 2), testing::Le(budget)));
  EXPECT_THAT(read_names("globex"), ElementsAre("oldest"));
  const std::vector<std::string> names = read_names("acme");
  EXPECT_EQ(names.front(), std::to_string(get_log("acme").first_number()));
  EXPECT_EQ(names.back(), "199");
}

TEST_F(ConnectionLogTest, OnlyTheShardsHolderRecordsEachChange) {
  ConnectionRecorder recorder(first.context);
  const ConnectionRecorder other_recorder(second.context);
  constexpr TunnelIndex index = 1;
  proto::TunnelRecord tunnel;
  tunnel.set_index(index);
  tunnel.set_tenant("acme");
  tunnel.set_name("session-1");
  tunnel.mutable_remote_session()->set_user("alice");
  put_record(first.state.tunnels, index, tunnel);
  auto put_session = [&, version = 0U](std::string_view peer) mutable {
    proto::SessionRecord session;
    session.set_state_id(++version);
    session.set_sa_set_version(version);
    if (!peer.empty()) *session.mutable_peer() = to_proto(Endpoint::parse(peer).value());
    put_record(first.state.sessions, index, session);
  };
  put_session("203.0.113.1:500");
  recorder.set_end_reason(index, "a rekey");
  put_session("203.0.113.1:4500");
  put_session("203.0.113.2:4500");
  recorder.set_end_reason(index, "no answer");
  put_session("");
  put_session("203.0.113.2:4500");
  tunnel.mutable_remote_session()->set_sign_in_id(2);
  put_record(first.state.tunnels, index, tunnel);
  tunnel.set_is_deleted(true);
  put_record(first.state.tunnels, index, tunnel);
  put_session("");
  loop.run_for(5s);

  std::vector<std::string> lines;
  for (const auto& entry : read_entries("acme", get_log("acme").end_number())) {
    lines.push_back(fmt::format("{} {} {}", proto::ConnectionLogEntry::Kind_Name(entry.kind()),
                                to_endpoint(entry.peer()).to_string(), entry.reason()));
  }
  EXPECT_THAT(lines, ElementsAre("CONNECTED 203.0.113.1:500 ", "PEER_CHANGED 203.0.113.2:4500 ",
                                 "DISCONNECTED 203.0.113.2:4500 no answer",
                                 "CONNECTED 203.0.113.2:4500 ", "SIGNED_IN_AGAIN 203.0.113.2:4500 ",
                                 testing::HasSubstr("the session was ended")));
}

TEST_F(ConnectionLogTest, EntryOutlivesItsController) {
  std::optional<ConnectionRecorder> recorder(std::in_place, first.context);
  const ConnectionRecorder successor(second.context);
  connect_tunnel_and_move_shard();

  recorder.reset();
  loop.run_for(2s);

  EXPECT_THAT(read_names("acme"), ElementsAre("office"));
}

TEST_F(ConnectionLogTest, EntryOutlivesItsControllerIfTheNextHolderHasNoCopy) {
  const ConnectionRecorder recorder(second.context);
  connect_tunnel_and_move_shard();
  second.state.shard_holders.set_holder(get_shard_index(1), IncarnationId::generate(second.random));

  loop.run_for(1min);

  EXPECT_THAT(read_names("acme"), ElementsAre("office"));
}

TEST_F(ConnectionLogTest, KnownIssueEntryOutlivesTheOnlyController) {
  std::optional<ConnectionRecorder> recorder(std::in_place, first.context);
  connect_tunnel_and_move_shard();

  recorder.reset();
  const ConnectionRecorder successor(second.context);
  loop.run_for(1min);

  ASSERT_THAT(first.state.connection_logs.get_entries(), IsEmpty()) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the successor has started after the change";
}

// Each controller believes that it holds the shard. first sees the changes late, and not all.
TEST_F(ConnectionLogTest, ControllerThatResumesRepeatsNoEntry) {
  const ConnectionRecorder recorder(first.context);
  const ConnectionRecorder successor(second.context);
  connect_tunnel_and_move_shard();
  const auto apply_session = [](TestController& controller, std::uint64_t version,
                                std::string_view peer) {
    proto::SessionRecord session;
    session.set_state_id(100 + version);
    session.set_sa_set_version(version);
    if (!peer.empty()) *session.mutable_peer() = to_proto(Endpoint::parse(peer).value());
    ASSERT_TRUE(controller.state.sessions.apply_unstored(1, session));
  };
  const std::vector<std::string_view> peers{"", "203.0.113.2:500", "203.0.113.2:500", "", ""};
  for (std::size_t index = 0; index < peers.size(); ++index) {
    apply_session(second, index + 2, peers[index]);
    loop.run_for(2s);
  }

  apply_session(first, 4, peers[2]);
  apply_session(first, 6, peers[4]);
  loop.run_for(1min);

  std::vector<std::string> kinds;
  for (const auto& entry : read_entries("acme", get_log("acme").end_number())) {
    kinds.push_back(proto::ConnectionLogEntry::Kind_Name(entry.kind()));
  }
  EXPECT_THAT(kinds, ElementsAre("CONNECTED", "DISCONNECTED", "CONNECTED", "DISCONNECTED"));
}

TEST_F(ConnectionLogTest, EntryOfAControllerThatWasCutOffIsStoredOnce) {
  const ConnectionRecorder recorder(first.context);
  const ConnectionRecorder successor(second.context);
  first.context.is_store_reachable = false;
  connect_tunnel_and_move_shard();
  loop.run_for(1min);

  first.context.is_store_reachable = true;
  loop.run_for(1min);

  EXPECT_THAT(read_names("acme"), ElementsAre("office"));
}

}  // namespace
}  // namespace ipsecgw
