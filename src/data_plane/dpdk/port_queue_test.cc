#include "data_plane/dpdk/port_queue.h"

#include <gmock/gmock.h>

#include "data_plane/dpdk/testing/memory_ports.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

class PortQueueTest : public testing::Test {
 protected:
  void queue_copy(std::size_t port, Bytes bytes) {
    const Frame frame{
        .data = bytes.data(),
        .size = static_cast<std::uint32_t>(bytes.size()),
        .interface_index = static_cast<std::uint32_t>(queue_.get_interface(port).index)};
    queue_.queue_frames({&frame, 1});
  }

  void pass_to_kernel(const Bytes& bytes, bool is_for_gateway_address) {
    rings_.incoming_frames.push_back(bytes);
    Frame frame;
    queue_.pass_to_kernel(0, queue_.receive_frames(0, {&frame, 1})[0], is_for_gateway_address,
                          TimePoint(1h));
  }

  void TearDown() override { EXPECT_EQ(ports_.driver->get_used_buffer_count(), 0); }

  DropCounters drops_;
  MemoryPorts ports_;
  PortQueue& queue_ = ports_.set->add_queue(drops_);
  MemoryDriver::Rings& rings_ = ports_.driver->get_rings(0);
};

TEST_F(PortQueueTest, AFullRingKeepsABoundedBacklogInOrderAndDelaysNoOtherPort) {
  rings_.free_slot_count = 1;
  std::vector<Bytes> frames;
  for (std::size_t index = 0; index < PortQueue::max_backlog_count + 2; ++index) {
    queue_copy(0, frames.emplace_back(make_payload(60, index)));
  }
  queue_copy(1, frames[0]);

  EXPECT_FALSE(queue_.flush_frames());
  EXPECT_EQ(ports_.driver->get_rings(1).sent_frames.size(), 1);
  rings_.free_slot_count = SIZE_MAX;
  EXPECT_TRUE(queue_.flush_frames());

  frames.resize(PortQueue::max_backlog_count);
  EXPECT_TRUE(rings_.sent_frames == frames);
  EXPECT_EQ(drops_.get_count(DropReason::send_buffer_full), 2);
}

TEST_F(PortQueueTest, DropsWhatABlockedRingNeverTakes) {
  rings_.free_slot_count = 0;
  queue_copy(0, make_payload(60));

  while (!queue_.flush_frames()) std::this_thread::yield();

  EXPECT_EQ(drops_.get_count(DropReason::send_failed), 1);
}

TEST_F(PortQueueTest, DropsAFrameAboveTheMtuOrForAnotherInterface) {
  Bytes bytes(60);
  const Frame frame{.data = bytes.data(), .size = 60, .interface_index = 1};

  queue_.queue_frames({&frame, 1});
  queue_copy(0, Bytes(9000));

  EXPECT_EQ(drops_.get_count(DropReason::no_next_hop), 1);
  EXPECT_EQ(drops_.get_count(DropReason::above_link_mtu), 1);
}

TEST_F(PortQueueTest, AFloodToTheGatewayAddressLeavesTheKernelItsOtherTraffic) {
  const Bytes datagram =
      make_udp_frame(make_endpoint("10.9.0.2:9"), make_endpoint("10.9.0.9:9"), Bytes(8));
  Bytes arp = datagram;
  write_big_endian(&arp[12], static_cast<std::uint16_t>(EtherType::arp));

  for (int count = 0; count < PortQueue::kernel_burst_size + 5; ++count)
    pass_to_kernel(datagram, true);
  for (int count = 0; count < PortQueue::kernel_burst_size; ++count)
    pass_to_kernel(datagram, false);
  pass_to_kernel(arp, false);

  EXPECT_EQ(queue_.get_counters(0).kernel_limit.get_value(), 5);
  EXPECT_EQ(queue_.get_counters(0).to_kernel.get_value(), 2 * PortQueue::kernel_burst_size + 1);
}

TEST_F(PortQueueTest, DiscardsWhatTheRingsHeldAtTheStart) {
  PrivateNetwork::run_commands("ip tuntap add late0 mode tap");
  auto driver = std::make_unique<MemoryDriver>();
  std::deque<Bytes>& frames = driver->get_rings(0, /*queue=*/1).incoming_frames;
  frames.assign(1000, Bytes(60));

  const auto set = PortSet::start(std::move(driver), {.ports = {{"late0"}}}, /*thread_count=*/2,
                                  /*held_buffer_count=*/0);

  ASSERT_TRUE(set.has_value());
  EXPECT_EQ(frames.size(), 0);
}

TEST(PortSetDeathTest, ProcessExitsIfADeviceWasReset) {
  const auto start_port = [] {
    const MemoryPorts other_ports;  // For its private network.
    PrivateNetwork::run_commands("ip tuntap add reset0 mode tap");
    auto driver = std::make_unique<MemoryDriver>();
    driver->needs_restart = true;
    std::ignore = PortSet::start(std::move(driver), {.ports = {{"reset0"}}}, /*thread_count=*/1,
                                 /*held_buffer_count=*/0);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(start_port(), testing::ExitedWithCode(EXIT_FAILURE), "reset0 was reset or removed");
}

TEST_F(PortQueueTest, TheInterfaceFollowsTheDevicesCarrier) {
  for (const bool is_up : {true, false, true}) {
    ports_.driver->has_carrier = is_up;
    const TimePoint deadline = Clock::now() + 60s;
    while (has_carrier("int0") != is_up && Clock::now() < deadline)
      std::this_thread::sleep_for(10ms);
    EXPECT_EQ(has_carrier("int0"), is_up);
  }
  EXPECT_EQ(read_interface_speed("int0"), std::nullopt);
}

}  // namespace
}  // namespace ipsecgw
