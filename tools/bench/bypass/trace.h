// Traffic that is prepared before it is sent, and verified after it has arrived. A generator that
// encrypted and checked each packet at that time would need several cores to outrun one gateway.
#pragma once

#include "bench/bypass/ethernet_frame.h"
#include "bench/bypass/frame_log.h"
#include "checker/delay_histogram.h"
#include "checker/interval_set.h"
#include "checker/test_packet.h"
#include "data_plane/esp/transform.h"
#include "peer/environment.h"
#include "peer/replay_filter.h"
#include "peer/tunnel_config.h"

namespace ipsecgw::bench {

// The peer's end of a tunnel with one child SA, and what it has sent and received under it.
struct TracedTunnel {
  peer::TunnelConfig config;
  esp::Transform send_transform;
  esp::Transform receive_transform;
  std::uint64_t sent_count = 0;
  peer::ReplayFilter replay_filter{config.profile.replay_window};
  checker::IntervalSet received_numbers;
  checker::IntervalSet received_ivs;
};

struct TraceFormat {
  peer::GatewayEndpoints gateway;
  LinkAddresses addresses;
  // If false, ESP has no UDP header, the tenants' packets have no VXLAN, and the gateway leaves the
  // checksum of each frame's IP header to the network card.
  bool is_encapsulated = true;
};

struct TraceFindings {
  std::size_t sent_count = 0;
  std::size_t delivered_count = 0;
  std::size_t delivered_in_window_count = 0;
  std::size_t duplicate_delivery_count = 0;
  std::size_t sequence_reuse_count = 0;
  std::size_t misdelivery_count = 0;  // Altered, unknown, or sent to another host.
  std::size_t starved_tunnel_count = 0;
  checker::DelayHistogram delays;  // Of the packets that arrived in the window.

  void merge(const TraceFindings& other);
};

// One direction of the traffic of all tunnels. The two directions may run on separate threads.
class Trace {
 public:
  // tunnels is indexed by TunnelId, and outlives this object.
  Trace(std::span<TracedTunnel> tunnels, const TraceFormat& format, checker::Direction direction,
        std::size_t packet_count);

  // Replaces the frames, and clears the capture. Each packet's tunnel is drawn independently, as
  // with Poisson arrivals. The inner packets depend only on seed and the tunnels' configuration.
  void generate_frames(std::uint64_t seed);
  // Checks every byte of every inner packet in the capture, which it decrypts in place.
  [[nodiscard]] TraceFindings verify_capture(const checker::TimeRange& window);

  [[nodiscard]] FrameLog& get_frames() { return frames_; }
  [[nodiscard]] FrameLog& get_capture() { return capture_; }

 private:
  struct PlannedPacket {
    peer::TunnelId tunnel_id = 0;
    std::uint16_t size = 0;
    bool has_arrived = false;
    bool is_delivered = false;
  };
  struct Arrival {
    ByteSpan packet;
    peer::TunnelId tunnel_id = 0;  // Of the host that got it.
    bool is_accepted = true;       // By the peer's replay window.
  };

  [[nodiscard]] checker::TunnelIdentity get_identity(peer::TunnelId id) const;
  void write_esp_frame(std::size_t index);
  void write_tenant_frame(std::size_t index);
  // Each returns nullopt for a frame that its receiver would not expect.
  [[nodiscard]] std::optional<Arrival> open_frame(MutableByteSpan frame, TraceFindings& findings);
  [[nodiscard]] std::optional<Arrival> open_esp_packet(const IpPacketInfo& info,
                                                       MutableByteSpan packet,
                                                       TraceFindings& findings);
  [[nodiscard]] std::optional<Arrival> open_tenant_packet(const IpPacketInfo& info,
                                                          ByteSpan packet) const;
  // Returns nullopt unless arrival is an unaltered packet of this trace and of its tunnel.
  [[nodiscard]] std::optional<std::size_t> find_packet_index(const Arrival& arrival) const;
  [[nodiscard]] std::size_t count_starved_tunnels() const;

  const std::span<TracedTunnel> tunnels_;
  const TraceFormat format_;
  const checker::Direction direction_;
  std::uint64_t salt_ = 0;
  std::vector<PlannedPacket> packets_;
  FrameLog frames_;
  FrameLog capture_;
};

}  // namespace ipsecgw::bench
