// What a session does when it continues twice from one stored state, as after a store rollback.
#include <gtest/gtest.h>

#include <set>

#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/session_pair.h"

namespace ipsecgw::ike {
namespace {

class StoredStateReuseTest : public testing::Test, public SessionPair {
 protected:
  static Bytes read_iv(const Bytes& message) {
    constexpr std::ptrdiff_t iv_offset = 32;
    return {message.begin() + iv_offset, message.begin() + iv_offset + 8};
  }
};

TEST_F(StoredStateReuseTest, EachContinuationHasItsOwnIvs) {
  connect_peer();
  const Session stored_session = gateway.session;
  constexpr std::size_t continuation_count = 100;
  std::set<Bytes> ivs;
  for (std::size_t count = 0; count < continuation_count; ++count) {
    gateway.fail_over();
    gateway.session = stored_session;
    gateway.start_child_rekey();
    ivs.insert(read_iv(take_datagram(gateway).payload));
  }
  EXPECT_EQ(ivs.size(), continuation_count);
}

TEST_F(StoredStateReuseTest, DifferentRefusalsOfOneHalfOpenSaHaveDifferentIvs) {
  connect_peer();
  const HalfOpenSa& sa = gateway.half_open_sas.back();
  EXPECT_NE(read_iv(sa.make_auth_failure(gateway.random)),
            read_iv(sa.make_auth_failure(gateway.random, {NotifyType::invalid_syntax})));
}

TEST_F(StoredStateReuseTest, RepeatedResponseYieldsTheSameIdAndTheOriginOfTheRequest) {
  connect_peer();
  gateway.fails_over_before_each_message = false;
  gateway.child_origin = {.lineage = 7, .serial_number = 70};
  gateway.start_child_rekey();
  const SecretBytes stored_state = gateway.session.serialize_state();
  deliver_from(gateway);
  const Datagram response = take_datagram(peer);

  std::set<SaId> child_ids;
  for (const TenureId lineage : {8, 9}) {
    gateway.session = Session::restore_state(stored_state).value();
    gateway.child_origin = {.lineage = lineage, .serial_number = 90};
    gateway.receive_datagram(response);
    const proto::ChildSaParameters child = gateway.get_outbound_children().back();
    EXPECT_EQ(child.origin().lineage(), 7);
    EXPECT_EQ(child.origin().serial_number(), 70);
    child_ids.insert(child.sa_id());
  }
  EXPECT_EQ(child_ids.size(), 1);
}

TEST_F(StoredStateReuseTest, FirstChildOfAnInitiatorHasTheOriginOfIkeSaInit) {
  gateway.child_origin = {.lineage = 7};
  start_handshake(gateway);
  gateway.child_origin = {.lineage = 8};
  run_until_idle();
  EXPECT_EQ(gateway.get_outbound_children().at(0).origin().lineage(), 7);
}

}  // namespace
}  // namespace ipsecgw::ike
