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

}  // namespace
}  // namespace ipsecgw::ike
