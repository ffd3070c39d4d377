#include "data_plane/dpdk/worker_receiver.h"

#include <gmock/gmock.h>

#include "data_plane/dpdk/testing/memory_ports.h"
#include "data_plane/packet_io/direct/steered_header.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

class WorkerReceiverTest : public testing::TestWithParam<const char*> {
 protected:
  static constexpr std::size_t queue_size = 2048;
  static constexpr std::size_t poll_size =
      WorkerReceiver::max_batch_count * WorkerReceiver::batch_size;
  // Of worker 0. Those of worker 1 are higher by 2.
  static constexpr std::uint16_t link_port = 1000;
  static constexpr std::uint16_t ledger_port = 1001;

  struct Arrival {
    int port;
    std::uint32_t number;
    Duration queue_delay;
  };

  WorkerReceiverTest() {
    for (const int offset : {0, 2}) {
      const auto make_handler = [this](int port) {
        return [this, port](std::span<const ReceivedDatagram> datagrams, TimePoint /*time*/) {
          for (const ReceivedDatagram& datagram : datagrams) record_arrival(port, datagram);
        };
      };
      receivers_.emplace_back(
          WorkerReceiver::Options{address_, static_cast<std::uint16_t>(link_port + offset),
                                  static_cast<std::uint16_t>(ledger_port + offset), queue_size,
                                  make_handler(link_port + offset),
                                  make_handler(ledger_port + offset)},
          ports_.set->add_queue(drops_), drops_);
    }
    receivers_[0].add_sibling(receivers_[1]);
    receivers_[1].add_sibling(receivers_[0]);
  }

  void record_arrival(int port, const ReceivedDatagram& datagram) {
    EXPECT_EQ(datagram.source, source_);
    arrivals_.push_back(
        {port, read_big_endian<std::uint32_t>(&datagram.payload[4]), datagram.queue_delay});
    if (takes_buffers_)
      taken_frames_.push_back({.buffer = std::exchange(*datagram.buffer_handle, nullptr)});
  }

  // They arrive on the queue of worker 0, and are numbered.
  void add_datagrams(std::uint16_t port, std::size_t count, std::uint8_t flags = 0) {
    Bytes payload{steered_kind_esp, flags};
    payload.resize(64);
    for (; count > 0; --count) {
      write_big_endian(&payload[4], next_number_++);
      ports_.driver->get_rings(0).incoming_frames.push_back(
          make_udp_frame(source_, {address_, port}, payload));
    }
  }

  PacketThread::InputState run_iteration(std::size_t index = 0, bool is_stale = false) {
    const auto state = receivers_[index].poll_datagrams(time_ += 1ms, is_stale);
    receivers_[index].release_datagrams();
    return state;
  }

  void TearDown() override {
    EXPECT_EQ(ports_.driver->get_used_buffer_count(), taken_frames_.size());
  }

  const IpAddress address_ = make_address(GetParam());
  const Endpoint source_{address_.fill_host_bits(address_.get_bit_count() - 2, true), 7};
  DropCounters drops_;
  MemoryPorts ports_{/*thread_count=*/2};
  std::deque<WorkerReceiver> receivers_;
  TimePoint time_{1h};
  std::uint32_t next_number_ = 0;
  std::vector<Arrival> arrivals_;
  bool takes_buffers_ = false;
  std::vector<Frame> taken_frames_;
};

INSTANTIATE_TEST_SUITE_P(Families, WorkerReceiverTest,
                         testing::Values("10.9.0.1", "2001:db8:9::1"));

TEST_P(WorkerReceiverTest, ALedgerDatagramOvertakesABacklogWhoseDelayIsReported) {
  add_datagrams(link_port, poll_size + 1);
  add_datagrams(ledger_port, 1);

  EXPECT_EQ(run_iteration(), PacketThread::InputState::backlogged);
  EXPECT_EQ(run_iteration(), PacketThread::InputState::drained);
  EXPECT_EQ(run_iteration(), PacketThread::InputState::empty);

  ASSERT_EQ(arrivals_.size(), poll_size + 2);
  EXPECT_EQ(arrivals_.front().port, ledger_port);
  EXPECT_TRUE(std::ranges::is_sorted(std::span(arrivals_).subspan(1), {}, &Arrival::number));
  EXPECT_EQ(arrivals_.back().queue_delay, 1ms);
}

TEST_P(WorkerReceiverTest, ExcessPacketsLeaveHalfOfTheQueueToCommittedOnes) {
  add_datagrams(link_port, queue_size, steered_excess_flag);
  add_datagrams(link_port, queue_size / 2 + 3);

  while (run_iteration() != PacketThread::InputState::empty) continue;

  EXPECT_EQ(arrivals_.size(), queue_size);
  EXPECT_EQ(drops_.get_count(DropReason::above_fair_share), queue_size / 2);
  EXPECT_EQ(drops_.get_count(DropReason::receive_buffer_full), 3);
}

TEST_P(WorkerReceiverTest, PassesDatagramsToTheirWorkerInOrderAndOthersToTheKernel) {
  add_datagrams(link_port + 2, 100);
  add_datagrams(ledger_port + 2, 1);
  add_datagrams(9, 1);

  run_iteration(0);
  EXPECT_THAT(arrivals_, testing::IsEmpty());
  run_iteration(1);

  ASSERT_EQ(arrivals_.size(), 101);
  EXPECT_EQ(std::ranges::count(arrivals_, link_port + 2, &Arrival::port), 100);
  EXPECT_TRUE(std::ranges::is_sorted(std::span(arrivals_).subspan(1), {}, &Arrival::number));
  const auto samples = ports_.set->collect_metrics()[0].samples;
  const MetricSample expected{{{"interface", "int0"}, {"event", "to_kernel"}}};
  EXPECT_EQ(std::ranges::find(samples, expected.labels, &MetricSample::labels)->value, 1);
}

TEST_P(WorkerReceiverTest, FreesNoBufferThatTheWorkerHasTaken) {
  takes_buffers_ = true;
  add_datagrams(link_port, poll_size);

  run_iteration();

  EXPECT_EQ(taken_frames_.size(), poll_size);
}

TEST_P(WorkerReceiverTest, DiscardsItsWholeQueueAfterAStall) {
  add_datagrams(link_port, poll_size + 5);
  run_iteration();
  add_datagrams(ledger_port, 1);

  run_iteration(0, /*is_stale=*/true);

  EXPECT_EQ(arrivals_.size(), poll_size);
  EXPECT_EQ(drops_.get_count(DropReason::thread_stalled), 6);
}

}  // namespace
}  // namespace ipsecgw
