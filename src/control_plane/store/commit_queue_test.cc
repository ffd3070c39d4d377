#include "control_plane/store/commit_queue.h"

#include <gtest/gtest.h>

#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/remote_users.h"
#include "control_plane/store/testing/test_controller.h"
#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

// A drain that follows another one rewrites assignments that are still queued.
TEST(CommitQueueTest, RewritesOfQueuedKeysShareTransactionsAndKeepTheirOrder) {
  constexpr TunnelIndex tunnel_count = 10 * CommitQueue::max_write_count;
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController controller(loop, store, network, /*seed=*/1);
  loop.run_for(1s);
  CommitQueue queue(controller.context, {1, controller.state.leases.get_condition(0)});
  const auto assign_tunnel = [&](TunnelIndex index, WorkerIndex worker_index) {
    proto::AssignmentRecord assignment;
    assignment.mutable_worker()->set_index(worker_index);
    Change change{.kind = ChangeKind::reassignment};
    controller.state.assignments.add_put(change.transaction, index, assignment);
    queue.enqueue_change(std::move(change));
  };

  for (const WorkerIndex worker_index : {1, 2}) {
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) assign_tunnel(index, worker_index);
  }
  for (const WorkerIndex worker_index : {1, 2}) assign_tunnel(tunnel_count + 1, worker_index);
  loop.run_for(1s);

  EXPECT_EQ(controller.state.scheduler_commits.get_entries().size(), 22U);
  EXPECT_EQ(controller.state.assignments.get_entries().size(), tunnel_count + 1);
  for (const auto& [index, entry] : controller.state.assignments.get_entries()) {
    EXPECT_EQ(entry.record.worker().index(), 2U) << "index=" << index;
  }
}

// The scheduler's model has the records from before the rotation. The next one is being prepared.
TEST(CommitQueueTest, StoresSecretsOfARetiredKeyUnderTheCurrentOne) {
  VirtualEventLoop loop;
  MemoryStore store;
  MemoryNetwork network;
  TestController controller(loop, store, network, /*seed=*/1);
  ClusterState& state = controller.state;
  SecretBytes versions(MasterKey::key_size, 1);
  const MasterKey retired_key(versions);
  proto::ClusterRecord cluster;
  set_master_key(cluster, retired_key, controller.random);
  versions.insert(versions.end(), MasterKey::key_size, 2);
  cluster = replace_master_key(cluster, versions, controller.random).value();
  store.apply_transaction(
      {.writes = {{std::string(cluster_record_key), encode_cluster_record(cluster)}}});
  versions.insert(versions.end(), MasterKey::key_size, 3);
  MasterKey master_key(versions);
  ASSERT_TRUE(open_master_key(cluster, master_key));
  ControllerContext context{loop,  controller.random, *controller.transport, controller.store,
                            state, master_key};
  loop.run_for(1s);
  const Bytes secret{1, 2, 3};
  proto::TunnelRecord tunnel;
  tunnel.set_index(1);
  encrypt_psk(retired_key, controller.random, secret, tunnel);
  proto::TenantRecord tenant;
  encrypt_gateway_key(retired_key, controller.random, secret, tenant);
  proto::UserRecord user;
  const std::string password_context = get_password_context(user);
  user.set_encrypted_password_hash(
      retired_key.encrypt_secret(password_context, secret, controller.random));
  Change change;
  state.tunnels.add_put(change.transaction, 1, tunnel);
  state.tenants.add_put(change.transaction, "acme", tenant);
  state.users.add_put(change.transaction, {"acme", "ada"}, user);
  state.users.add_delete(change.transaction, {"acme", "bob"});
  CommitQueue queue(context, {1, state.leases.get_condition(0)});

  queue.enqueue_change(std::move(change));
  loop.run_for(1s);

  const MasterKey current_key(SecretBytes(MasterKey::key_size, 2));
  const SecretBytes expected = copy_to_secret(secret);
  EXPECT_EQ(decrypt_psk(current_key, *state.tunnels.find_record(1)), expected);
  EXPECT_EQ(decrypt_gateway_key(current_key, *state.tenants.find_record("acme")), expected);
  user = *state.users.find_record({"acme", "ada"});
  EXPECT_EQ(current_key.decrypt_secret(password_context, user.encrypted_password_hash()), expected);
}

}  // namespace
}  // namespace ipsecgw
