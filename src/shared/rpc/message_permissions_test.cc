#include "shared/rpc/message_permissions.h"

#include <gtest/gtest.h>

namespace ipsecgw {
namespace {

TEST(MessagePermissionsTest, OnlyNodesMaySendTheirReports) {
  using Message = proto::ControlMessage;
  for (const Message::BodyCase kind : {Message::kNodeStatus, Message::kNodeLoad,
                                       Message::kSealResponse, Message::kTunnelStatuses}) {
    EXPECT_TRUE(is_message_permitted(Role::node, kind)) << "kind=" << kind;
    EXPECT_FALSE(is_message_permitted(Role::frontend, kind)) << "kind=" << kind;
  }
}

}  // namespace
}  // namespace ipsecgw
