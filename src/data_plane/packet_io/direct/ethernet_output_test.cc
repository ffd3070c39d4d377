#include "data_plane/packet_io/direct/ethernet_output.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>

#include <semaphore>

#include "data_plane/packet_io/testing/private_network.h"
#include "data_plane/packet_io/udp_socket.h"
#include "shared/packet/checksum.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/frame_template.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::Le;
using testing::SizeIs;

constexpr int queue_count = 2;

struct CapturedPacket {
  IpPacketInfo info;
  bool has_dont_fragment_flag = false;
  int link_index = 0;
  std::uint16_t udp_checksum = 0;
};

// The node's interfaces out1 and out2 lead to in1 and in2 of a router, whose kernel receives for
// all of network 9. It verifies the checksums and reassembles the fragments.
class EthernetOutputTest : public testing::TestWithParam<AddressFamily> {
 protected:
  EthernetOutputTest() {
    for (const int index : {1, 2}) add_link(index);
    run_on_router(fmt::format("ip route add local {} dev lo; ip route add default via {}",
                              get_prefix(9, 0), get_address(1, 1).to_string()));
    run_on_node("ip route add default via " + get_address(1, 2).to_string());
  }

  static bool is_ipv4() { return GetParam() == AddressFamily::ipv4; }

  static IpAddress get_address(int network, int host) {
    return IpAddress::parse(is_ipv4() ? fmt::format("10.{}.{}.{}", network, host / 256, host % 256)
                                      : fmt::format("fd00:{}::{:x}", network, host))
        .value();
  }

  static std::string get_prefix(int network, int host) {
    return get_address(network, host).to_string() + (is_ipv4() ? "/16" : "/64");
  }

  static void run_on_node(const std::string& script) { PrivateNetwork::run_commands(script); }

  void run_on_router(const std::string& script) const {
    run_on_node(fmt::format("nsenter --net={} sh -ec '{}'", router_path_, script));
  }

  void add_link(int index) const {
    run_on_node(fmt::format(
        "ip link add out{0} index 2{0} {2} type veth "
        "peer name in{0} index 1{0} {2} netns {1}",
        index, router_path_, fmt::format("mtu 9000 numtxqueues {0} numrxqueues {0}", queue_count)));
    constexpr auto script =
        "sysctl -qw net.ipv6.conf.{0}.accept_dad=0 net.ipv4.conf.{0}.rp_filter=0 "
        "net.ipv4.conf.all.rp_filter=0; ip link set {0} up; ip address add {1} dev {0}";
    run_on_router(fmt::format(script, fmt::format("in{}", index), get_prefix(index, 2)));
    run_on_node(fmt::format(script, fmt::format("out{}", index), get_prefix(index, 1)));
  }

  std::unique_ptr<EthernetOutput> open_output(bool allows_xdp) {
    return EthernetOutput::open(
               allows_xdp, [this] { flush_requests_.release(); }, drops_)
        .value();
  }

  // Sends single datagrams until one passes a queueing discipline that drops everything.
  bool wait_for_xdp() {
    if (!wait_for_link(header_, 1)) return false;  // It would drop ARP too.
    run_on_node("tc qdisc replace dev out1 root pfifo limit 0");
    const bool has_arrived = wait_for_link(header_, 1);
    run_on_node("tc qdisc delete dev out1 root");
    return has_arrived;
  }

  // Returns the payloads, which all differ.
  std::vector<Bytes> reserve_payloads(const EdgeHeader& header,
                                      const std::vector<std::size_t>& sizes) {
    std::vector<Bytes> payloads;
    for (const std::size_t size : sizes) {
      Bytes& payload = payloads.emplace_back(make_payload(size, ++payload_count_));
      copy_bytes(payload, output_->reserve_datagram(header, size));
    }
    return payloads;
  }

  bool flush_until(const std::function<bool()>& predicate) {
    for (const TimePoint deadline = Clock::now() + 20s; Clock::now() < deadline;) {
      output_->flush_datagrams();
      if (predicate()) return true;
      std::this_thread::sleep_for(100us);
    }
    return false;
  }

  std::vector<Bytes> receive_payloads(UdpSocket& socket, std::size_t count) {
    std::vector<Bytes> payloads;
    flush_until([&] {
      for (const ReceivedDatagram& datagram : socket.receive_batch().datagrams) {
        payloads.emplace_back(datagram.payload.begin(), datagram.payload.end());
        last_datagram_ = datagram;
      }
      return payloads.size() >= count;
    });
    return payloads;
  }

  // Expects that the payloads arrive whole and in order, and returns the packets that carried them.
  std::vector<CapturedPacket> transfer_payloads(const EdgeHeader& header,
                                                const std::vector<std::size_t>& sizes) {
    const std::vector<Bytes> expected = reserve_payloads(header, sizes);
    UdpSocket& socket = header.source.port == raw_esp_port ? *esp_socket_ : *udp_socket_;
    EXPECT_TRUE(receive_payloads(socket, expected.size()) == expected);
    return read_captured_packets();
  }

  std::vector<CapturedPacket> read_captured_packets() const {
    std::vector<CapturedPacket> packets;
    Bytes buffer(UINT16_MAX);
    sockaddr_ll address{};
    socklen_t size = sizeof(address);
    while (recvfrom(capture_socket_.get_value(), buffer.data(), buffer.size(), MSG_DONTWAIT,
                    reinterpret_cast<sockaddr*>(&address), &size) > 0) {
      const auto info = parse_ip_packet(buffer);
      if (!info || info->source != header_.source.address) continue;
      packets.push_back(
          {*info, (buffer[6] & 0x40U) != 0, address.sll_ifindex - 10,
           read_big_endian<std::uint16_t>(&buffer[info->header_size + udp_checksum_offset])});
    }
    return packets;
  }

  // Sends until a packet arrives by link_index, and then discards all that the router has received.
  bool wait_for_link(const EdgeHeader& header, int link_index) {
    read_captured_packets();
    return flush_until([&] {
      const std::vector<CapturedPacket> packets = read_captured_packets();
      bool has_arrived = false;
      while (!udp_socket_->receive_batch().datagrams.empty()) has_arrived = true;
      if (has_arrived && !packets.empty() && packets.back().link_index == link_index) return true;
      reserve_payloads(header, {10});
      return false;
    });
  }

  EdgeHeader make_header(const IpAddress& destination) const {
    return {.source = header_.source, .destination = {destination, 4500}};
  }

  DropCounters router_drops_;
  PrivateNetwork router_network_;
  FileDescriptor router_namespace_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  std::string router_path_ = fmt::format("/proc/{}/fd/{}", getpid(), router_namespace_.get_value());
  UdpSocketOptions options_{.local_endpoint = {get_address(0, 0).fill_host_bits(0, false), 4500},
                            .reads_ds_field = true};
  std::unique_ptr<UdpSocket> udp_socket_ = UdpSocket::open(options_, router_drops_).value();
  std::unique_ptr<UdpSocket> esp_socket_ =
      UdpSocket::open_raw_esp({.local_endpoint = {get_address(9, 1)}, .is_transparent = true},
                              /*is_send_only=*/false, router_drops_)
          .value();
  FileDescriptor capture_socket_{
      socket(AF_PACKET, SOCK_DGRAM, htons(is_ipv4() ? ETH_P_IP : ETH_P_IPV6))};

  PrivateNetwork node_network_;
  DropCounters drops_;
  std::counting_semaphore<> flush_requests_{0};
  std::unique_ptr<EthernetOutput> output_ = open_output(/*allows_xdp=*/false);
  // The node does not hold the source address.
  EdgeHeader header_{.source = {get_address(8, 1), 50'000},
                     .destination = {get_address(9, 1), 4500}};
  std::size_t payload_count_ = 0;
  ReceivedDatagram last_datagram_;
};

INSTANTIATE_TEST_SUITE_P(Families, EthernetOutputTest,
                         testing::Values(AddressFamily::ipv4, AddressFamily::ipv6));

TEST_P(EthernetOutputTest, DiscardsWhatWasQueuedBeforeAStall) {
  ASSERT_TRUE(wait_for_link(header_, 1));
  output_->discard_output_after_stall(1ms);
  reserve_payloads(header_, {100, 100, 300});
  std::this_thread::sleep_for(2ms);

  EXPECT_TRUE(output_->flush_datagrams());

  EXPECT_EQ(drops_.get_count(DropReason::thread_stalled), 3);
  output_->discard_output_after_stall(Duration::max());
  EXPECT_THAT(transfer_payloads(header_, {200}), SizeIs(1));
}

TEST_P(EthernetOutputTest, SendsFromTheCallersMemoryAndOverwritesOnlyHeadroom) {
  Bytes memory(10'000);
  MutableByteSpan free_space = memory;
  std::vector<Bytes> expected;
  // The fourth cannot join the run before it, and has no headroom for a run of its own.
  for (const std::size_t size : {500, 500, 100, 500, 500, 300}) {
    const bool has_headroom = expected.empty() || size == 300;
    if (has_headroom) free_space = free_space.subspan(EdgeOutput::headroom_size);
    copy_bytes(expected.emplace_back(make_payload(size, expected.size())), free_space);
    output_->queue_datagram(header_, free_space.first(size), has_headroom);
    free_space = free_space.subspan(size);
  }
  expected.push_back(reserve_payloads(header_, {300}).front());
  EXPECT_TRUE(receive_payloads(*udp_socket_, expected.size()) == expected);
}

TEST_P(EthernetOutputTest, DeliversTheFirstDatagramsInOrderWithValidChecksums) {
  run_on_node("ethtool -K out1 tx off >/dev/null");
  header_.ds_field = 0xba;
  std::vector<std::size_t> sizes{1, 0, 100, 100, 99, 100, 8900, 8900, 20'001, 65'507};
  sizes.insert(sizes.end(), 2000, 1401);

  transfer_payloads(header_, sizes);

  EXPECT_EQ(last_datagram_.source, header_.source);
  EXPECT_EQ(last_datagram_.destination, header_.destination);
  EXPECT_EQ(last_datagram_.ds_field, 0xba);
  EXPECT_EQ(drops_.get_total_count(), 0);
}

TEST_P(EthernetOutputTest, RequestsAFlushWhenTheNextHopIsResolved) {
  reserve_payloads(header_, {100});
  output_->flush_datagrams();
  while (udp_socket_->receive_batch().datagrams.empty()) {
    ASSERT_TRUE(flush_requests_.try_acquire_for(10s));
    output_->flush_datagrams();
    pollfd descriptor{udp_socket_->get_descriptor(), POLLIN};
    poll(&descriptor, 1, /*timeout=*/20);
  }
}

TEST_P(EthernetOutputTest, ResolvesAPinnedNextHopWithoutTraffic) {
  NextHopTable table = NextHopTable::open([] {}).value();
  table.set_pinned_destinations({get_address(2, 2)});

  table.apply_updates(Clock::now());

  run_on_node(fmt::format(
      "timeout 20 sh -c 'until ip neighbor show {} | grep -q lladdr; do sleep 0.01; done'",
      get_address(2, 2).to_string()));
}

TEST_P(EthernetOutputTest, SendsARunAsOnePacket) {
  std::vector<std::size_t> sizes(40, 1400);
  sizes.push_back(300);
  EXPECT_THAT(transfer_payloads(header_, sizes), SizeIs(1));
}

TEST_P(EthernetOutputTest, ChecksumsEspThatARouterMayFragmentOnlyOverIpv6) {
  header_.allows_fragmentation = true;
  const std::vector<CapturedPacket> packets = transfer_payloads(header_, {1400});
  ASSERT_THAT(packets, SizeIs(1));
  EXPECT_EQ(packets[0].udp_checksum == 0, is_ipv4());
}

TEST_P(EthernetOutputTest, SendsRawEsp) {
  header_.source.port = header_.destination.port = raw_esp_port;
  EXPECT_THAT(transfer_payloads(header_, {1400, 1400, 64, 10'000}), SizeIs(5));
}

TEST_P(EthernetOutputTest, FragmentsToTheLowestOfThePathAndRouteMtu) {
  run_on_node("ip route replace default mtu 1400 via " + get_address(1, 2).to_string());
  for (const auto path_mtu : std::to_array<std::uint16_t>({0, 1300, 1500})) {
    header_.path_mtu = path_mtu;
    const std::vector<CapturedPacket> packets = transfer_payloads(header_, {1380, 1380, 1000});
    EXPECT_THAT(packets, SizeIs(5));
    const auto has_size = Field(&IpPacketInfo::total_size, Le(path_mtu == 1300 ? 1300 : 1400));
    EXPECT_THAT(packets, Each(Field(&CapturedPacket::info, has_size)));
  }
}

TEST_P(EthernetOutputTest, KeepsTheOrderOfFramesAndDatagramsAndOutdatesRoutes) {
  const auto find_route = [&] {
    return output_->find_route(header_.source.address, header_.destination.address);
  };
  ASSERT_TRUE(wait_for_link(header_, 1));
  ASSERT_TRUE(flush_until([&] { return find_route().has_value(); }));
  const FrameRoute route = *find_route();
  const FrameTemplate frame_template(header_, route);
  std::vector<Bytes> expected;
  std::deque<Bytes> buffers;
  for (int count = 0; count < 3; ++count) {
    for (const Bytes& payload : reserve_payloads(header_, {100, 100})) expected.push_back(payload);
    const MutableByteSpan payload = MutableByteSpan(buffers.emplace_back(200)).last(100);
    copy_bytes(expected.emplace_back(make_payload(100, ++payload_count_)), payload);
    Frame frame;
    frame_template.write_frame(payload, {}, frame);
    output_->queue_frames({&frame, 1});
  }
  EXPECT_TRUE(receive_payloads(*udp_socket_, expected.size()) == expected);

  const std::uint32_t version = output_->get_route_version();
  run_on_node("ip route replace default via " + get_address(2, 2).to_string());
  EXPECT_TRUE(flush_until([&] {
    const std::optional<FrameRoute> new_route = find_route();
    return new_route && new_route->interface_index != route.interface_index;
  }));
  EXPECT_NE(output_->get_route_version(), version);
}

TEST_P(EthernetOutputTest, FollowsChangesOfTheRouteTheNeighborAndTheInterface) {
  ASSERT_TRUE(wait_for_link(header_, 1));
  const std::string route_command = "ip route replace default via " + get_address(2, 2).to_string();
  run_on_node(route_command);
  EXPECT_TRUE(wait_for_link(header_, 2));

  run_on_router(
      "sysctl -qw net.ipv4.conf.in2.arp_notify=1 net.ipv6.conf.in2.ndisc_notify=1; "
      "ip link set in2 address 02:00:00:00:00:77");
  EXPECT_TRUE(wait_for_link(header_, 2));

  run_on_node("ip link delete out2");
  add_link(2);
  run_on_node(route_command);
  EXPECT_TRUE(wait_for_link(header_, 2));
}

TEST_P(EthernetOutputTest, SpreadsSixtyThousandDestinationsOverAMultipathRoute) {
  run_on_node(fmt::format("ip route replace {} nexthop via {} nexthop via {}", get_prefix(9, 0),
                          get_address(1, 2).to_string(), get_address(2, 2).to_string()));
  constexpr int batch_size = 100;
  std::map<int, int> counts_by_link;
  for (int host = 1; host <= 60'000; ++host) {
    reserve_payloads(make_header(get_address(9, host)), {8});
    if (host % batch_size != 0) continue;
    ASSERT_THAT(receive_payloads(*udp_socket_, batch_size), SizeIs(batch_size));
    for (const CapturedPacket& packet : read_captured_packets())
      ++counts_by_link[packet.link_index];
  }
  EXPECT_GT(counts_by_link[1], 20'000);
  EXPECT_GT(counts_by_link[2], 20'000);
}

TEST_P(EthernetOutputTest, ADeadNextHopLosesOnlyItsOwnDatagrams) {
  constexpr std::size_t dead_count = 2 * EthernetOutput::max_unresolved_size / 8000;
  for (std::size_t index = 0; index < dead_count; ++index) {
    const IpAddress address = get_address(1, 100 + static_cast<int>(index % 50));
    std::ignore = output_->reserve_datagram(make_header(address), 8000);
    EXPECT_TRUE(output_->flush_datagrams());
  }
  EXPECT_GE(drops_.get_count(DropReason::no_next_hop), dead_count / 2);

  transfer_payloads(header_, std::vector<std::size_t>(1000, 8000));

  EXPECT_TRUE(flush_until([&] { return drops_.get_count(DropReason::no_next_hop) == dead_count; }));
}

TEST_P(EthernetOutputTest, CountsWhatItCannotSend) {
  run_on_node("ip route add blackhole " + get_prefix(7, 0));
  reserve_payloads(make_header(get_address(7, 1)), {100, 100});
  reserve_payloads(header_, {max_udp_payload_size + 1});

  transfer_payloads(header_, {100});

  EXPECT_EQ(drops_.get_count(DropReason::no_next_hop), 2);
  EXPECT_EQ(drops_.get_count(DropReason::packet_too_large), 1);
}

TEST_P(EthernetOutputTest, ABusyInterfaceKeepsABoundedBacklogAndDelaysNoOther) {
  // A veth has one receive queue per core, so packets that the shaper's timer and this thread
  // dequeue on different cores can be reordered.
  cpu_set_t original_mask{};
  ASSERT_EQ(sched_getaffinity(0, sizeof(original_mask), &original_mask), 0);
  const absl::Cleanup restore_mask = [&] {
    sched_setaffinity(0, sizeof(original_mask), &original_mask);
  };
  cpu_set_t mask{};
  CPU_SET(sched_getcpu(), &mask);
  ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);

  const EdgeHeader other_header = make_header(get_address(2, 2));
  transfer_payloads(header_, {100});
  constexpr auto shaper = "tc qdisc replace dev out1 root tbf rate {} burst 70k limit 64m";
  run_on_node(fmt::format(shaper, "8bit"));
  transfer_payloads(header_, std::vector<std::size_t>(8, 8000));  // Spends the burst.
  std::vector<Bytes> expected = reserve_payloads(header_, std::vector<std::size_t>(4000, 8000));

  EXPECT_FALSE(output_->flush_datagrams());
  transfer_payloads(other_header, {100});

  const std::size_t drop_count = drops_.get_count(DropReason::send_buffer_full);
  EXPECT_GT(drop_count, 0);
  expected.resize(expected.size() - drop_count);
  EXPECT_GT(expected.size() * 8000, InterfaceSender::max_backlog_size);
  // The shaper applies its new rate when it gets another packet.
  run_on_node(fmt::format(shaper, "5gbit"));
  UdpSocket::open({.local_endpoint = {get_address(1, 1)}}, router_drops_)
      .value()
      ->send_datagram({get_address(1, 2), 9}, {});
  EXPECT_TRUE(receive_payloads(*udp_socket_, expected.size()) == expected);
  EXPECT_TRUE(output_->flush_datagrams());
}

TEST_P(EthernetOutputTest, AfXdpSendsEverySizeAndReturnsAfterTheInterfaceIsReplaced) {
  output_ = open_output(/*allows_xdp=*/true);
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(wait_for_xdp());
    run_on_node("tc qdisc replace dev out1 root pfifo limit 0");
    std::vector<std::size_t> sizes{0, 500, 500, 400, 20'001};
    for (std::size_t size = 1; size < 9000; size += 7) sizes.push_back(size);
    transfer_payloads(header_, sizes);

    run_on_node("ip link delete out1");
    add_link(1);
    run_on_node("ip route add default via " + get_address(1, 2).to_string());
  }
}

TEST_P(EthernetOutputTest, SingleDatagramsDoNotOvertakeQueuedRuns) {
  output_ = open_output(/*allows_xdp=*/true);
  ASSERT_TRUE(wait_for_xdp());
  run_on_node("tc qdisc replace dev out1 root tbf rate 20mbit burst 70k limit 64m");
  std::vector<Bytes> expected = reserve_payloads(header_, std::vector<std::size_t>(200, 1400));
  for (int index = 0; index < 500; ++index) {
    output_->flush_datagrams();
    expected.push_back(reserve_payloads(header_, {100}).front());
  }
  EXPECT_TRUE(receive_payloads(*udp_socket_, expected.size()) == expected);
}

TEST_P(EthernetOutputTest, MoreOutputsThanQueuesShareAnInterface) {
  std::vector<std::unique_ptr<EthernetOutput>> others;
  for (int index = 0; index < queue_count; ++index) {
    others.push_back(std::exchange(output_, open_output(/*allows_xdp=*/true)));
    ASSERT_TRUE(wait_for_xdp());
  }
  others.push_back(std::exchange(output_, open_output(/*allows_xdp=*/true)));
  for (const TimePoint deadline = Clock::now() + 100ms; Clock::now() < deadline;) {
    transfer_payloads(header_, {100});
  }
}

using EthernetOutputIpv4Test = EthernetOutputTest;
INSTANTIATE_TEST_SUITE_P(Families, EthernetOutputIpv4Test, testing::Values(AddressFamily::ipv4));

TEST_P(EthernetOutputIpv4Test, NumbersThePacketsThatAllowFragmentation) {
  EXPECT_THAT(transfer_payloads(header_, {100}),
              ElementsAre(Field(&CapturedPacket::has_dont_fragment_flag, true)));
  run_on_node("ethtool -K out1 tx off >/dev/null");
  header_.allows_fragmentation = true;

  std::set<std::uint32_t> ids;
  for (const CapturedPacket& packet : transfer_payloads(header_, {100, 200, 200, 200, 300})) {
    EXPECT_FALSE(packet.has_dont_fragment_flag);
    ids.insert(packet.info.fragment_id);
  }
  EXPECT_THAT(ids, SizeIs(5));
}

}  // namespace
}  // namespace ipsecgw
