#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control_plane/controller/cluster_bootstrap.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/testing/memory_store.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

struct BootstrappingController {
  BootstrappingController(EventLoop& loop, MemoryStore& shared_store, MasterKey& master_key)
      : store(loop, shared_store),
        bootstrap(loop, random, store, state, master_key, [this](const auto& generation) {
          ASSERT_TRUE(generation);
          session_count_at_start = state.sessions.get_entries().size();
        }) {}

  SeededRandom random{1};
  MemoryStoreClient store;
  ClusterState state;
  std::optional<std::size_t> session_count_at_start;
  ClusterBootstrap bootstrap;
};

TEST(DiscardedSessionsTest, BecomeReconnectionsBeforeAnyControllerStarts) {
  VirtualEventLoop loop;
  MemoryStore store;
  SeededRandom random(1);
  MasterKey master_key(SecretBytes(MasterKey::key_size, 0x4d));
  proto::ClusterRecord cluster;
  cluster.set_generation(1);
  cluster.set_has_discarded_sessions(true);
  set_master_key(cluster, master_key, random);
  store.apply_transaction(
      {.writes = {{std::string(cluster_record_key), encode_cluster_record(cluster)}}});
  for (TunnelIndex index = 1; index <= 100; ++index) {
    proto::SessionRecord session;
    session.set_child_sa_count(index % 2);
    session.mutable_peer()->set_address(std::string(4, '\1'));
    const std::string key = get_table_prefix("sessions") + format_key(index);
    store.apply_transaction({.writes = {{key, encode_record(key, session)}}});
  }

  BootstrappingController first(loop, store, master_key);
  BootstrappingController second(loop, store, master_key);
  loop.run_for(10s);

  EXPECT_EQ(first.session_count_at_start, 0);
  EXPECT_EQ(second.session_count_at_start, 0);
  EXPECT_THAT(first.state.reconnections.get_entries(), testing::SizeIs(50));
  EXPECT_FALSE(first.state.cluster.find_record("")->has_discarded_sessions());
}

}  // namespace
}  // namespace ipsecgw
