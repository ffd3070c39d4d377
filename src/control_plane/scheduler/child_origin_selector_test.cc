#include "control_plane/scheduler/child_origin_selector.h"

#include <gtest/gtest.h>

#include "control_plane/scheduler/testing/membership_cluster.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

class ChildOriginSelectorTest : public testing::Test, public MembershipCluster {
 protected:
  proto::OpenSessionRequest make_request(std::uint64_t sign_in_id) {
    proto::OpenSessionRequest request;
    request.mutable_session()->set_sign_in_id(sign_in_id);
    request.set_sa_init_revision(static_cast<Revision>(sign_in_id));
    if (const proto::LeaseRecord* lease = state.leases.find_record(scheduler_lease_index)) {
      request.mutable_origin_selector()->set_epoch(lease->epoch());
    }
    *request.mutable_origin_selector()->mutable_holder() =
        to_proto(controller.transport->get_local_member().incarnation);
    return request;
  }

  ChildOriginSelector selector_{controller.context};
};

TEST_F(ChildOriginSelectorTest, NeverGivesOneSignInASecondLineage) {
  EXPECT_EQ(selector_.select_origin(make_request(1), 10).lineage(), 10);
  EXPECT_EQ(selector_.select_origin(make_request(1), 20).lineage(), 10);
  for (std::uint64_t count = 0; count < ChildOriginSelector::max_entry_count; ++count) {
    ASSERT_EQ(selector_.select_origin(make_request(count + 2), 30).lineage(), 30);
  }
  EXPECT_EQ(selector_.select_origin(make_request(1), 20).lineage(), 0);
}

TEST_F(ChildOriginSelectorTest, SelectsNothingForASignInThatNamesAnotherScheduler) {
  proto::OpenSessionRequest request = make_request(1);
  request.mutable_origin_selector()->set_epoch(request.origin_selector().epoch() + 1);
  EXPECT_EQ(selector_.select_origin(request, 10).lineage(), 0);
  request = make_request(1);
  request.mutable_origin_selector()->clear_holder();
  EXPECT_EQ(selector_.select_origin(request, 10).lineage(), 0);
}

}  // namespace
}  // namespace ipsecgw
