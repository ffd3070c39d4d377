#include "bench/bypass/trace.h"

#include <gtest/gtest.h>

#include "shared/packet/vxlan.h"

namespace ipsecgw::bench {
namespace {

using checker::Direction;

constexpr std::size_t test_packet_count = 200;
constexpr std::size_t test_tunnel_count = 2;

IpAddress parse_address(std::string_view text) { return IpAddress::parse(text).value(); }

// Plays a correct gateway, whose output the tests then falsify.
class TraceTest : public testing::Test {
 protected:
  TraceTest() {
    for (peer::TunnelId id = 0; id < test_tunnel_count; ++id) {
      const Bytes key(esp::get_keying_material_size(proto::ESP_CIPHER_AES_256_GCM),
                      static_cast<std::uint8_t>(id));
      const esp::Transform transform(proto::ESP_CIPHER_AES_256_GCM, key, 256 + id, false);
      tunnels_.push_back({{.id = id,
                           .peer_address = parse_address(fmt::format("240.0.0.{}", 128 * id)),
                           .peer_prefix = IpPrefix::parse("10.1.0.0/24").value(),
                           .network = {.vni = 1 + id,
                                       .prefix = IpPrefix::parse("10.2.0.0/24").value(),
                                       .vtep_address = parse_address("240.128.0.0")},
                           .shape = {.sizes = {{40, 1400}}},
                           .packets_per_second = {1, 1}},
                          transform,
                          transform});
    }
  }

  // Generates a trace, and returns the gateway's output for it.
  std::vector<Bytes> forward_trace(Direction direction) {
    trace_.emplace(tunnels_, format_, direction, test_packet_count);
    trace_->generate_frames(/*seed=*/1);
    std::vector<Bytes> output;
    for (std::size_t index = 0; index < test_packet_count; ++index) {
      const MutableByteSpan payload =
          trace_->get_frames().get_mutable_frame(index).subspan(frame_payload_offset);
      if (direction == Direction::inbound) {
        const esp::Header header = esp::parse_header(payload).value();
        const TracedTunnel& tunnel = tunnels_.at(header.spi - 256);
        const auto packet =
            tunnel.send_transform.decrypt_in_place(header.low_sequence_number, payload);
        output.push_back(make_vxlan_frame(tunnel, packet.value().bytes));
      } else {
        const Vni vni = parse_vxlan_headers(payload).value().vni;
        output.push_back(make_esp_frame(tunnels_.at(vni - 1), payload.subspan(vxlan_headers_size)));
      }
    }
    return output;
  }

  Bytes make_vxlan_frame(const TracedTunnel& tunnel, ByteSpan packet) const {
    const peer::TenantNetwork& network = tunnel.config.network;
    Bytes frame(frame_payload_offset + vxlan_headers_size + packet.size());
    write_vxlan_headers(std::span(frame).subspan(frame_payload_offset), {network.vni});
    std::ranges::copy(packet, &frame[frame_payload_offset + vxlan_headers_size]);
    write_udp_frame_headers(frame, {}, format_.gateway.vxlan, {network.vtep_address, 4789});
    return frame;
  }

  Bytes make_esp_frame(const TracedTunnel& tunnel, ByteSpan packet) {
    const esp::Transform& transform = tunnel.receive_transform;
    Bytes frame(frame_payload_offset + transform.get_packet_size(packet.size()));
    const std::uint64_t count = ++sent_counts_.at(tunnel.config.id);
    transform.encrypt_packet(count - (count == repeated_number_ ? 1 : 0),
                             count - (count == repeated_iv_ ? 1 : 0), packet,
                             std::span(frame).subspan(frame_payload_offset));
    write_udp_frame_headers(frame, {}, format_.gateway.nat_t, {tunnel.config.peer_address, 4500});
    return frame;
  }

  TraceFindings verify_output(const std::vector<Bytes>& output) {
    for (const Bytes& frame : output) trace_->get_capture().add_frame(frame, TimePoint(1ms));
    return trace_->verify_capture({TimePoint(), TimePoint(1s)});
  }

  const TraceFormat format_{.gateway = {.nat_t = {parse_address("192.0.2.1"), 4500},
                                        .vxlan = {parse_address("198.51.100.1"), 4789}}};
  std::vector<TracedTunnel> tunnels_;
  std::optional<Trace> trace_;
  std::array<std::uint64_t, test_tunnel_count> sent_counts_{};
  // The packet of each tunnel that repeats its predecessor's number or IV.
  std::uint64_t repeated_number_ = 0;
  std::uint64_t repeated_iv_ = 0;
};

TEST_F(TraceTest, CorrectOutputIsDelivered) {
  for (const Direction direction : checker::all_directions) {
    const TraceFindings findings = verify_output(forward_trace(direction));
    EXPECT_EQ(findings.delivered_in_window_count, test_packet_count);
    EXPECT_EQ(findings.duplicate_delivery_count + findings.sequence_reuse_count +
                  findings.misdelivery_count + findings.starved_tunnel_count,
              0U);
  }
}

TEST_F(TraceTest, DuplicateAlteredAndMissingPacketsAreFound) {
  for (const Direction direction : checker::all_directions) {
    std::vector<Bytes> output = forward_trace(direction);
    output.back() = output.front();
    output[1].back() ^= 1U;
    const TraceFindings findings = verify_output(output);
    EXPECT_EQ(findings.duplicate_delivery_count, 1U);
    EXPECT_EQ(findings.misdelivery_count, 1U);
    EXPECT_EQ(findings.delivered_count, test_packet_count - 2);
  }
}

TEST_F(TraceTest, ReusedNumberAndReusedIvAreFound) {
  repeated_number_ = 5;
  repeated_iv_ = 9;
  const TraceFindings findings = verify_output(forward_trace(Direction::outbound));
  EXPECT_EQ(findings.sequence_reuse_count, 2 * test_tunnel_count);
  EXPECT_EQ(findings.duplicate_delivery_count, 0U);
}

TEST_F(TraceTest, PacketInAnotherNetworkIsMisdelivered) {
  const std::vector<Bytes> output = forward_trace(Direction::inbound);
  tunnels_[0].config.network.vni = tunnels_[1].config.network.vni;
  const TraceFindings findings = verify_output(output);
  EXPECT_EQ(findings.misdelivery_count, tunnels_[0].sent_count);
  EXPECT_EQ(findings.starved_tunnel_count, 1U);
}

TEST_F(TraceTest, PacketBelowThePeersWindowIsLost) {
  std::vector<Bytes> output = forward_trace(Direction::outbound);
  std::rotate(output.begin(), output.begin() + 1, output.end());
  EXPECT_EQ(verify_output(output).delivered_count, test_packet_count - 1);
}

}  // namespace
}  // namespace ipsecgw::bench
