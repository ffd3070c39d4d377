// A session that cannot be read or stored costs its own tunnel a handshake, and nothing else.
#include <gmock/gmock.h>

#include "control_plane/shard/large_write_limiter.h"
#include "control_plane/shard/testing/shard_cluster.h"
#include "control_plane/store/tunnel_secrets.h"
#include "proto/ike.pb.h"

namespace ipsecgw {
namespace {

struct UnusableSessionTest : testing::Test, ShardCluster {
  void expect_reconnection() {
    loop.run_for(5s);
    EXPECT_EQ(state.sessions.find_record(1)->child_sas_size(), 0);
    send_from_peer(auth_request);
    loop.run_for(1s);
    EXPECT_EQ(state.sessions.find_record(1)->child_sas_size(), 0) << "the old keys were reused";

    peer.session = {};
    peer.start_handshake();
    EXPECT_TRUE(wait_until_same_child(1, peer));
    EXPECT_TRUE(have_same_child(2, other_peer));
  }

  // The first controller keeps the IKE ingress and its half-open SAs.
  void store_record_and_move_shards() {
    put_record(state.sessions, TunnelIndex{1}, record);
    grant_shards(add_controller());
    loop.run_for(1s);
  }

  TestPeer& peer = connect_tunnel(1);
  TestPeer& other_peer = connect_tunnel(2);
  const ike::Datagram auth_request = peer.sent_datagrams.back();
  proto::SessionRecord record = *state.sessions.find_record(1);
};

TEST_F(UnusableSessionTest, StateDoesNotDecrypt) {
  ++record.mutable_encrypted_state()->back();
  store_record_and_move_shards();
  peer.run_step(&ike::Session::check_liveness);
  expect_reconnection();
}

TEST_F(UnusableSessionTest, SaSetDoesNotDecryptInAMove) {
  ++record.mutable_encrypted_sa_set()->back();
  store_record_and_move_shards();
  assign_tunnel(1, 2, 1);
  EXPECT_TRUE(wait_until_active_on(1, 2));
  EXPECT_TRUE(loop.run_until([&] { return peer.session.is_empty(); }, 5s));
  expect_reconnection();
}

TEST_F(UnusableSessionTest, RecordDoesNotParseAndTheNodeHasNone) {
  nodes[0].tunnels[1].command.clear_sa_set();
  ClusterState mirror;
  const Revision revision = state.get_revision();
  ASSERT_TRUE(mirror.apply_update({revision, {{"ipsecgw/sessions/1", "\1\xff", 1, revision}}}));
  record = *mirror.sessions.find_record(1);
  store_record_and_move_shards();
  expect_reconnection();
}

TEST_F(UnusableSessionTest, RecordThatDoesNotParseIsReadFromTheNode) {
  store.apply_transaction({.writes = {{state.sessions.get_condition(1).key, "damaged"}}});
  loop.run_for(1s);

  EXPECT_EQ(state.count_damaged_records(), 0);
  EXPECT_EQ(state.sessions.find_record(1)->state_id(), record.state_id());
  EXPECT_TRUE(have_same_child(1, peer));
}

TEST(LargeWriteLimiterTest, DelaysOnlyLargeWritesOfTheSameTenant) {
  constexpr std::size_t exempt_size = LargeWriteLimiter::max_exempt_byte_count;
  constexpr TimePoint time{1h};
  LargeWriteLimiter limiter;

  EXPECT_EQ(limiter.charge_write("acme", exempt_size + 500'000, time), time + 500ms);
  EXPECT_EQ(limiter.charge_write("acme", exempt_size + 500'000, time), time + 1s);
  EXPECT_EQ(limiter.charge_write("acme", exempt_size, time), time);
  EXPECT_EQ(limiter.charge_write("globex", exempt_size + 1000, time), time + 1ms);
  EXPECT_EQ(limiter.charge_write("acme", exempt_size + 1000, time + 2s), time + 2001ms);
}

TEST_F(UnusableSessionTest, NextRecordExceedsTheTransactionLimit) {
  const std::string context =
      get_secret_context(session_state_label, *state.tunnels.find_record(1));
  proto::ike::Session session;
  ASSERT_TRUE(session.ParseFromString(copy_to_string(
      observer.master_key.decrypt_secret(context, record.encrypted_state()).value())));
  // The next write has the key in its SA set too.
  session.mutable_children(0)->mutable_parameters()->mutable_outbound_key()->resize(
      Transaction::max_byte_count / 2);
  session.mutable_ike_sas(0)->set_liveness_check_time(0);
  record.set_deadline_unix_milliseconds(1);
  record.set_encrypted_state(observer.master_key.encrypt_secret(
      context, as_byte_span(session.SerializeAsString()), observer.random));
  store_record_and_move_shards();
  expect_reconnection();
}

}  // namespace
}  // namespace ipsecgw
