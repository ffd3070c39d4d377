#include "data_plane/node/frontend_directory.h"

#include <gtest/gtest.h>

#include "proto/membership.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {
namespace {

constexpr Duration frontend_failure_timeout = 300ms;

// The port of each front end is also the low half of its incarnation.
class FrontendDirectoryTest : public testing::Test {
 protected:
  const UsableFrontends& add_frontends(std::uint16_t count) {
    proto::NodeDirective directive;
    directive.set_revision(revision_);
    for (std::uint16_t port = 1; port <= count; ++port) {
      proto::FrontendRecord& record = *directive.add_frontends();
      *record.mutable_incarnation() = to_proto(IncarnationId{0, port});
      *record.mutable_link_endpoint() = to_proto(Endpoint{*IpAddress::parse("127.0.0.1"), port});
    }
    directory_.set_frontends(directive, time_);
    const UsableFrontends& frontends = directory_.monitor_group("");
    count_probes(frontend_failure_timeout);
    return frontends;
  }

  Revision revision_ = 1;

  // Returns the number of probes that the first front end receives in duration.
  int count_probes(Duration duration, std::uint64_t packets_per_millisecond = 0) {
    int probe_count = 0;
    for (const TimePoint end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
      packet_count_ += packets_per_millisecond;
      directory_.send_probes(time_, /*has_quorum=*/true, packet_count_);
      link_.flush_segments();
      for (const RecordedDatagram& datagram : output_.take_datagrams()) {
        const std::uint16_t port = datagram.destination.port;
        if (port == 1) ++probe_count;
        if (port == silent_port_) continue;
        directory_.handle_probe_response(make_link_member_id(IncarnationId{0, port}));
      }
    }
    return probe_count;
  }

  TimePoint time_{1h};
  std::uint64_t packet_count_ = 0;
  std::uint16_t silent_port_ = 0;
  RecordingOutput output_;
  DropCounters drops_;
  LinkPort link_{LinkMemberId{1}, default_link_mtu, output_, drops_};
  FrontendDirectory directory_{link_, frontend_failure_timeout};
};

TEST_F(FrontendDirectoryTest, EvictedFrontendIsNoEgressButMaySendForAWhile) {
  add_frontends(2);
  const LinkMemberId evicted = make_link_member_id(IncarnationId{0, 2});

  EXPECT_EQ(add_frontends(1).links.size(), 1U);
  directory_.write_probe_response(evicted);
  link_.flush_segments();

  EXPECT_TRUE(output_.take_datagrams().empty());
  EXPECT_TRUE(link_.has_member(evicted));
  count_probes(LivenessTimings(frontend_failure_timeout).retention_time);
  EXPECT_FALSE(link_.has_member(evicted));
}

TEST_F(FrontendDirectoryTest, NewFrontendStaysUntilSomeTimeAfterTheNextDirective) {
  const UsableFrontends& frontends = add_frontends(1);
  proto::FrontendRecord record;
  record.set_name("restarted");
  *record.mutable_incarnation() = to_proto(IncarnationId{0, 9});
  *record.mutable_link_endpoint() = to_proto(Endpoint{*IpAddress::parse("127.0.0.1"), 9});

  directory_.add_new_frontend(record, time_);
  add_frontends(1);  // The node repeats the directive when its witnesses change.
  count_probes(40s);
  EXPECT_EQ(frontends.links.size(), 2U);

  ++revision_;
  add_frontends(1);
  EXPECT_EQ(frontends.links.size(), 2U);
  count_probes(LivenessTimings(frontend_failure_timeout).reconnection_timeout);
  EXPECT_EQ(frontends.links.size(), 1U);
}

TEST_F(FrontendDirectoryTest, ProbesFewFrontendsFourTimesPerTimeout) {
  add_frontends(2);
  EXPECT_EQ(count_probes(10 * frontend_failure_timeout), 40);
}

TEST_F(FrontendDirectoryTest, ProbesManyFrontendsRarelyOnlyWhileIdle) {
  add_frontends(8);
  EXPECT_EQ(count_probes(10 * frontend_failure_timeout), 10);
  EXPECT_NEAR(count_probes(10 * frontend_failure_timeout, /*packets_per_millisecond=*/1), 40, 1);
}

TEST_F(FrontendDirectoryTest, IdleWorkerLeavesSilentFrontendWithinTwoTimeouts) {
  const UsableFrontends& frontends = add_frontends(8);
  ASSERT_EQ(frontends.links.size(), 8);
  silent_port_ = 3;
  count_probes(2 * frontend_failure_timeout);
  EXPECT_EQ(frontends.links.size(), 7);
  EXPECT_EQ(count_probes(10 * frontend_failure_timeout), 10);

  silent_port_ = 0;
  count_probes(frontend_failure_timeout);
  EXPECT_EQ(frontends.links.size(), 8);
}

}  // namespace
}  // namespace ipsecgw
