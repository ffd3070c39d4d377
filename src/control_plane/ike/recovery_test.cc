// The gateway recovers from a state that lacks the peer's rekey of the IKE SA.
#include <gtest/gtest.h>

#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

// It covers the liveness check, the rekey of the child, and their responses.
constexpr int max_recovery_step_count = 8;

struct MissedRekeyPair : SessionPair {
  MissedRekeyPair() {
    gateway.fails_over_before_each_message = false;
    gateway.child_origin = {.lineage = 1};
    connect_peer();
    child_ids = {gateway.get_outbound_children().at(0).sa_id()};
    const Session outdated_session = gateway.session;
    peer.start_ike_rekey();
    deliver_from(peer);
    deliver_from(gateway);
    delete_request = take_datagram(peer);
    gateway.session = outdated_session;
  }

  void recover_without_counters() {
    gateway.child_origin = {.lineage = 2};
    gateway.session.mark_outdated();
  }

  // A step is one delivery or one due timeout of the gateway.
  void run_steps(int step_count) {
    for (int index = 0; index < step_count; ++index) {
      if (!peer.output_queue.empty()) {
        deliver_from(peer);
      } else if (!gateway.output_queue.empty()) {
        deliver_from(gateway);
      } else {
        gateway.run_due_timeout();
      }
    }
  }

  // The peer keeps the old IKE SA, and answers on it, for response_delay steps after the DELETE.
  void expect_handshake_after_delete(int response_delay) {
    const auto response_index = std::ssize(gateway.output_queue);
    gateway.receive_datagram(delete_request);
    gateway.fails_over_before_each_message = true;
    if (response_delay > 0) {
      const Datagram response = gateway.output_queue.at(response_index);
      gateway.output_queue.erase(gateway.output_queue.begin() + response_index);
      run_steps(response_delay);
      gateway.output_queue.push_back(response);
    }
    run_until_idle();
    ASSERT_TRUE(gateway.session.needs_reconnection());
    ASSERT_TRUE(gateway.session.needs_handshake());

    start_handshake(gateway);
    run_until_idle();
    EXPECT_FALSE(gateway.session.needs_reconnection());
    EXPECT_TRUE(gateway.session.is_established());
    EXPECT_EQ(gateway.session.get_local_ike_spis().size(), 1);
  }

  std::vector<SaId> child_ids;
  Datagram delete_request;
};

// The parameters are the numbers of steps before the DELETE, and between it and its response.
struct MissedRekeyTest : testing::TestWithParam<std::tuple<int, int>>, MissedRekeyPair {
  const int delete_index = std::get<0>(GetParam());
  const int response_delay = std::get<1>(GetParam());
};

TEST_P(MissedRekeyTest, DeleteAfterTheChildIsDiscardedStartsAHandshake) {
  recover_without_counters();
  gateway.run_step(&Session::discard_children, child_ids);
  run_steps(delete_index);
  expect_handshake_after_delete(response_delay);
}

TEST_P(MissedRekeyTest, DeleteBeforeTheChildIsDiscardedStartsAHandshake) {
  recover_without_counters();
  run_steps(delete_index);
  expect_handshake_after_delete(response_delay);
}

TEST_P(MissedRekeyTest, DeleteWhileTheChildIsVerifiedStartsAHandshake) {
  gateway.run_step(&Session::verify_children);
  run_steps(delete_index);
  expect_handshake_after_delete(response_delay);
}

INSTANTIATE_TEST_SUITE_P(, MissedRekeyTest,
                         testing::Combine(testing::Range(0, max_recovery_step_count),
                                          testing::Values(0, max_recovery_step_count)));

TEST(RecoveryTest, DeleteAfterTheChildIsVerifiedStartsNoHandshake) {
  SessionPair pair;
  pair.connect_peer();
  pair.gateway.run_step(&Session::verify_children);
  pair.run_until_idle();
  // It leaves a gap in the message IDs, because the gateway stores no liveness check.
  pair.peer.run_step(&Session::check_liveness);
  pair.run_until_idle();

  pair.peer.run_step(&Session::delete_all_sas);
  pair.run_until_idle();

  EXPECT_TRUE(pair.gateway.session.is_empty());
  EXPECT_FALSE(pair.gateway.session.needs_reconnection());
}

}  // namespace
}  // namespace ipsecgw::ike
