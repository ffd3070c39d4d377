// A front end's soft policers and its congestion notices.
#include "data_plane/rate_control/overload_feedback.h"
#include "data_plane/steering/testing/forwarder_fixture.h"

namespace ipsecgw {
namespace {

class FrontendOverloadTest : public ForwarderFixture {
 protected:
  FrontendOverloadTest() { start_forwarding(); }

  // The bucket passes 11 packets of tunnel 1 at once.
  void send_limit(proto::TrafficClass traffic_class) {
    proto::OverloadFeedback feedback;
    proto::RateLimit& limit = *feedback.add_limits();
    limit.set_tunnel_index(1);
    limit.set_traffic_class(traffic_class);
    limit.set_peer_address(to_proto(peer_.address));
    limit.mutable_rate()->set_packets_per_second(40);
    write_feedback(workers_[0].port, frontend_link_id_, feedback);
    receive_segments(workers_[0]);
  }

  // Sends 100 packets from the peer.
  std::ptrdiff_t count_steered_packets(TunnelIndex tunnel_index, Worker& worker) {
    for (int count = 0; count < 100; ++count) receive_nat_t(make_esp_packet(tunnel_index));
    finish_iteration();
    return std::ranges::count_if(std::exchange(worker.records, {}), [](const auto& entry) {
      return entry.first.type == LinkRecordType::esp_packet;
    });
  }
};

TEST_F(FrontendOverloadTest, LimitAppliesToOneTunnelUntilItExpires) {
  send_limit(proto::TRAFFIC_CLASS_FROM_PEER);
  EXPECT_EQ(count_steered_packets(1, workers_[0]), 11);
  EXPECT_EQ(counters_.drops.get_count(DropReason::worker_rate_limit), 89);
  EXPECT_EQ(count_steered_packets(2, workers_[1]), 100);
  run_for(2 * rate_limit_lifetime);
  EXPECT_EQ(count_steered_packets(1, workers_[0]), 100);
}

TEST_F(FrontendOverloadTest, LimitOnOtherAddressesSparesPeer) {
  send_limit(proto::TRAFFIC_CLASS_FROM_OTHER_ADDRESS);
  EXPECT_EQ(count_steered_packets(1, workers_[0]), 100);
}

TEST_F(FrontendOverloadTest, LimitDoesNotFollowTunnelToNextWorker) {
  send_limit(proto::TRAFFIC_CLASS_FROM_PEER);
  steer_tunnel(make_tunnel_target(1, initial_epoch + 1, workers_[2].id));
  EXPECT_EQ(count_steered_packets(1, workers_[2]), 100);
}

class CongestionNotifierTest : public testing::Test {
 protected:
  CongestionNotifierTest() { port_.add_member(worker, {}); }

  // Runs for 100 ms, in which the delay grows from first_delay by growth.
  std::size_t count_notices(Duration first_delay, Duration growth = 0s) {
    for (int count = 0; count < 100; ++count) {
      const Duration queue_delay = first_delay + growth * count / 100;
      notifier_.record_batch(std::array{ReceivedDatagram{.queue_delay = queue_delay}});
      notifier_.notify_senders(std::array{ReceivedRecord{{}, worker}});
      busy_time_ += busy_time_per_iteration_;
      notifier_.finish_iteration(time_ += 1ms);
      port_.flush_segments();
    }
    return output_.take_datagrams().size();
  }

  Duration busy_time_per_iteration_ = 1ms;

 private:
  static constexpr LinkMemberId worker{2};
  RecordingOutput output_;
  DropCounters drops_;
  LinkPort port_{LinkMemberId{1}, default_link_mtu, output_, drops_};
  Duration busy_time_{};
  CongestionNotifier notifier_{port_, [this] { return busy_time_; }};
  TimePoint time_{1h};
};

TEST_F(CongestionNotifierTest, NotifiesSendersOnlyOfStandingQueue) {
  EXPECT_EQ(count_notices(1ms), 0);
  EXPECT_GT(count_notices(20ms), 0);
  EXPECT_EQ(count_notices(20ms), 100ms / CongestionDetector::interval);
}

TEST_F(CongestionNotifierTest, ToleratesSlowGrowthWhileQueueIsShort) {
  EXPECT_EQ(count_notices(0ms, /*growth=*/25ms), 0);
  EXPECT_GT(count_notices(25ms, /*growth=*/25ms), 0);
}

TEST_F(CongestionNotifierTest, SendsNoNoticeWhileThreadWaitsForCore) {
  busy_time_per_iteration_ = 100us;
  EXPECT_EQ(count_notices(20ms, /*growth=*/80ms), 0);
}

}  // namespace
}  // namespace ipsecgw
