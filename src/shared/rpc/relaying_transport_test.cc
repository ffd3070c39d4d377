#include "shared/rpc/relaying_transport.h"

#include <gmock/gmock.h>

#include <set>

#include "shared/common/liveness_timings.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/rpc/member_config.h"
#include "shared/rpc/testing/memory_network.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

proto::ControlMessage make_seal_request() {
  proto::ControlMessage message;
  message.mutable_seal_request();
  return message;
}

// Sends a periodic status, as every role does.
struct RelayingProcess {
  RelayingProcess(EventLoop& loop, MemoryNetwork& network, const Member& member)
      : id(member.incarnation),
        transport(loop, network.create_transport(loop, member), default_failure_timeout),
        timer(loop) {
    transport.set_message_handler([this, &loop](const Member& sender, const auto& message) {
      if (message.has_seal_request()) requester_names.push_back(sender.name);
      if (message.has_node_status()) node_status_times.push_back(loop.get_time());
    });
    proto::ControlMessage status;
    status.mutable_controller_heartbeat();
    if (member.role == Role::node) status.mutable_node_status();
    timer.start_periodic(member.role == Role::node
                             ? LivenessTimings(default_failure_timeout).node_status_interval
                             : 50ms,
                         [this, status] { transport.send_to_controllers(status); });
  }

  IncarnationId id;
  RelayingTransport transport;
  Timer timer;
  std::vector<std::string> requester_names;
  std::vector<TimePoint> node_status_times;
};

class RelayingTransportTest : public testing::Test {
 protected:
  RelayingTransportTest() {
    network_.set_delivery_policy(
        [this](const Member& sender, const Member& recipient, const auto& message) {
          if (message.has_relayed_message()) ++relayed_count_;
          const bool is_lost =
              is_network_down_ || broken_link_ == std::set{sender.name, recipient.name};
          return std::vector<Duration>(is_lost ? 0 : 1, 100us);
        });
    loop_.run_for(1s);
  }

  VirtualEventLoop loop_;
  MemoryNetwork network_;
  std::set<std::string> broken_link_;
  bool is_network_down_ = false;
  std::size_t relayed_count_ = 0;
  RelayingProcess first_{loop_, network_, {{1, 1}, Role::controller, "first"}};
  RelayingProcess second_{loop_, network_, {{2, 2}, Role::controller, "second"}};
  RelayingProcess third_{loop_, network_, {{3, 3}, Role::controller, "third"}};
  RelayingProcess node_{loop_, network_, {{4, 4}, Role::node, "node", "rack-1"}};
};

TEST_F(RelayingTransportTest, RelaysBothWaysAndLosesAtMostOneStatus) {
  broken_link_ = {"first", "node"};
  loop_.run_for(1min);
  first_.transport.send_message(node_.id, make_seal_request());
  loop_.run_for(1ms);

  EXPECT_THAT(node_.requester_names, ElementsAre("first"));
  EXPECT_EQ(first_.node_status_times.size(), second_.node_status_times.size() - 1);
}

TEST_F(RelayingTransportTest, MemberMayBeReconnectingOnlyAfterAStartOrAnIsolation) {
  const IncarnationId silent_member{5, 5};
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(first_.transport.may_be_reconnecting(node_.id));
    loop_.run_for(3s);
    EXPECT_TRUE(first_.transport.may_be_reconnecting(silent_member));
    loop_.run_for(2s);
    EXPECT_FALSE(first_.transport.may_be_reconnecting(silent_member));

    broken_link_ = {"first", "node"};  // The isolation ends with a relayed status.
    for (const bool is_network_down : {true, false}) {
      is_network_down_ = is_network_down;
      loop_.run_for(1s);
    }
  }
}

TEST_F(RelayingTransportTest, RelaysBetweenControllers) {
  broken_link_ = {"first", "second"};
  loop_.run_for(default_failure_timeout);
  first_.transport.send_message(second_.id, make_seal_request());
  second_.transport.send_to_controllers(make_seal_request());
  loop_.run_for(1ms);

  EXPECT_THAT(first_.requester_names, ElementsAre("second"));
  EXPECT_THAT(second_.requester_names, ElementsAre("second", "first"));
}

TEST_F(RelayingTransportTest, ReachesProcessThatStartedBehindTheFault) {
  broken_link_ = {"first", "new"};
  RelayingProcess new_node(loop_, network_, {{5, 5}, Role::node, "new"});
  for (int attempt = 0; attempt < 2; ++attempt) {
    first_.transport.send_message(new_node.id, make_seal_request());
    loop_.run_for(100ms);
  }
  EXPECT_THAT(new_node.requester_names, ElementsAre("first"));
}

TEST_F(RelayingTransportTest, SendsNothingBeforeAFaultOrAfterItsEnd) {
  EXPECT_EQ(relayed_count_, 0U);
  broken_link_ = {"first", "node"};
  loop_.run_for(2s);
  broken_link_.clear();
  loop_.run_for(1s);
  relayed_count_ = 0;
  loop_.run_for(10s);
  EXPECT_EQ(relayed_count_, 0U);
}

TEST_F(RelayingTransportTest, NodeCannotClaimAnotherOriginOrRelayAForbiddenKind) {
  for (const RelayingProcess* recipient : {&first_, &second_}) {
    proto::ControlMessage message;
    proto::RelayedMessage& relayed = *message.mutable_relayed_message();
    *relayed.mutable_recipient() = to_proto(recipient->id);
    *relayed.mutable_origin()->mutable_incarnation() = to_proto(third_.id);
    *relayed.mutable_message() = make_seal_request();
    node_.transport.send_message(first_.id, message);
    loop_.run_for(1ms);
    EXPECT_THAT(recipient->requester_names, IsEmpty());
  }
}

}  // namespace
}  // namespace ipsecgw
