#include "data_plane/node/path_mtu_prober.h"

#include <gmock/gmock.h>

#include "data_plane/edge_probes/mtu_probe_format.h"
#include "data_plane/node/testing/node_cluster.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/hex.h"
#include "shared/packet/mtu_limits.h"
#include "shared/packet/testing/test_packets.h"

namespace ipsecgw {
namespace {

constexpr std::uint16_t mss_for_1280_bytes = 1178;

struct PathMtuProberTest : testing::TestWithParam<DataPaths>, NodeCluster {
  PathMtuProberTest() : NodeCluster(GetParam()) {
    command.mutable_spec()->set_mtu(default_tunnel_mtu);
    place_tunnel(get_worker(0));
  }

  // Sends a packet in each scan, and answers the probes that fit path_mtu.
  void run_scans(int scan_count, std::size_t path_mtu, std::size_t packet_size = 1000) {
    for (int count = 0; count < scan_count; ++count) {
      send_packet(packet_size);
      loop.run_for(status_scan_interval);
      for (const auto& datagram : std::exchange(edge.peer_datagrams, {})) {
        const auto spi = parse_quoted_mtu_probe(datagram.payload);
        if (!spi) continue;
        ++probe_count;
        if (datagram.payload.size() + 28 <= path_mtu) send_reply(*spi ^ spi_error_mask);
      }
    }
  }
  void send_packet(std::size_t size) {
    Bytes packet = make_udp_packet("10.2.0.1:9", "10.1.0.1:9", size - 28);
    if (!has_df) write_big_endian<std::uint16_t>(&packet[ipv4_fragment_field_offset], 0);
    frontends[0].steer_packet(make_tenant_record(), packet);
  }
  // Returns the MSS with which a SYN of the device reaches the network.
  std::uint16_t send_inbound_syn() {
    const Bytes syn = make_ip_packet(
        {make_address("10.1.0.1"), make_address("10.2.0.1"), ip_protocol_tcp, /*hop_limit=*/64},
        decode_hex("0001 0002 00000001 00000000 6002 ffff 0000 0000 0204 05b4"));
    frontends[0].steer_packet(make_esp_record(),
                              make_esp_packet(make_test_sa(1), ++syn_count, syn));
    loop.run_for(settle_time);
    return read_big_endian<std::uint16_t>(
        ByteSpan(edge.vtep_datagrams.at(syn_count - 1).payload).last(2).data());
  }
  void send_reply(std::uint64_t spi) {
    Bytes payload(sizeof(spi));
    write_big_endian(payload.data(), spi);
    frontends[0].send_record(get_worker(0), {.type = LinkRecordType::mtu_probe_reply}, payload);
    loop.run_for(settle_time);
  }
  bool is_refused(std::size_t size) {
    const std::uint64_t drop_count = get_drop_count(get_worker(0), DropReason::above_tunnel_mtu);
    send_packet(size);
    loop.run_for(settle_time);
    return get_drop_count(get_worker(0), DropReason::above_tunnel_mtu) > drop_count;
  }

  bool has_df = true;
  std::size_t syn_count = 0;
  int probe_count = 0;
  std::uint64_t spi_error_mask = 0;
};

INSTANTIATE_TEST_SUITE_P(DataPaths, PathMtuProberTest,
                         testing::Values(DataPaths::relay, DataPaths::direct));

TEST_P(PathMtuProberTest, OnlyLargePacketsCauseOneRoundOnAWorkingPath) {
  run_scans(3, ethernet_mtu, /*packet_size=*/500);
  EXPECT_EQ(probe_count, 0);
  run_scans(10, ethernet_mtu);
  EXPECT_EQ(probe_count, 2);
  EXPECT_FALSE(is_refused(default_tunnel_mtu));
}

TEST_P(PathMtuProberTest, SmallPathLimitsPacketsUntilALaterRoundPasses) {
  run_scans(2, /*path_mtu=*/1400);
  EXPECT_TRUE(is_refused(1339));
  EXPECT_FALSE(is_refused(1338));
  run_scans(2, ethernet_mtu);
  EXPECT_FALSE(is_refused(default_tunnel_mtu));
}

TEST_P(PathMtuProberTest, LimitThatForbidsEveryLargePacketRisesAgain) {
  run_scans(2, /*path_mtu=*/600);
  ASSERT_TRUE(is_refused(600));
  run_scans(4, ethernet_mtu, /*packet_size=*/100);
  EXPECT_FALSE(is_refused(default_tunnel_mtu));
}

TEST_P(PathMtuProberTest, LargePacketsWithoutDfStartARound) {
  has_df = false;
  run_scans(2, /*path_mtu=*/1400);
  has_df = true;
  EXPECT_TRUE(is_refused(1339));
}

TEST_P(PathMtuProberTest, EveryTcpConnectionFitsASmallPathAlsoAfterAMove) {
  EXPECT_EQ(send_inbound_syn(), mss_for_1280_bytes);
  run_scans(2, /*path_mtu=*/1400, /*packet_size=*/100);
  EXPECT_EQ(send_inbound_syn(), 1338 - 40);

  move_tunnel(get_worker(1));

  EXPECT_EQ(send_inbound_syn(), mss_for_1280_bytes);
}

TEST_P(PathMtuProberTest, MssIsTheDefaultOnceARoundHasEndedWithoutAReply) {
  for (int count = 0; count < 3; ++count) {
    send_inbound_syn();
    run_scans(1, /*path_mtu=*/0, /*packet_size=*/100);
  }
  EXPECT_EQ(send_inbound_syn(), default_tunnel_mtu - 40);
}

TEST_P(PathMtuProberTest, RoundDuringAnOutageOfTheLinkIsNoResult) {
  send_inbound_syn();
  run_scans(5, /*path_mtu=*/0, /*packet_size=*/100);
  EXPECT_EQ(send_inbound_syn(), mss_for_1280_bytes);
}

TEST_P(PathMtuProberTest, ResultDoesNotApplyToTheDevicesNextAddress) {
  run_scans(2, ethernet_mtu);
  ASSERT_EQ(send_inbound_syn(), default_tunnel_mtu - 40);
  run_scans(1, ethernet_mtu);

  proto::SaSet& sa_set = *command.mutable_sa_set();
  sa_set.set_version(sa_set.version() + 1);
  *sa_set.mutable_child_sas(0)->mutable_peer() = to_proto(make_endpoint("192.0.2.77:4500"));
  place_tunnel(get_worker(0));

  EXPECT_EQ(send_inbound_syn(), mss_for_1280_bytes);
}

TEST_P(PathMtuProberTest, KnownIssueProbedLimitMovesWithItsTunnel) {
  run_scans(2, /*path_mtu=*/1400);
  move_tunnel(get_worker(1));

  send_packet(1339);
  loop.run_for(settle_time);

  ASSERT_EQ(get_drop_count(get_worker(1), DropReason::above_tunnel_mtu), 0) << "the issue is fixed";
  GTEST_SKIP() << "expected failure: the new worker sends a packet that the path drops";
}

TEST_P(PathMtuProberTest, RepliesWithAnotherNonceChangeNothingAndRoundsBackOff) {
  spi_error_mask = 1U << 16U;
  run_scans(4, /*path_mtu=*/1400);
  const int two_round_probe_count = probe_count;
  run_scans(6, /*path_mtu=*/1400);
  EXPECT_GT(probe_count, 0);
  EXPECT_EQ(probe_count, two_round_probe_count);
  EXPECT_FALSE(is_refused(default_tunnel_mtu));
}

}  // namespace
}  // namespace ipsecgw
