#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "data_plane/steering/forwarder.h"
#include "data_plane/steering/testing/steering_messages.h"
#include "shared/packet/testing/recording_output.h"

namespace ipsecgw {

// A Forwarder with workers 0 and 1 on one node and worker 2 on another. Its initial table has:
//   VNI 100, VTEP 198.51.100.2: tunnel 1 (10.1.0.0/16, worker 0), tunnel 2 (10.1.2.0/24, worker 1)
//   VNI 200, VTEP 198.51.100.3: tunnel 3 (0.0.0.0/0, worker 2), tunnel 4 (2001:db8::/32, worker 2)
class ForwarderFixture : public testing::Test {
 protected:
  static constexpr Duration failure_timeout = 300ms;
  static constexpr Epoch initial_epoch = 10;
  static constexpr IncarnationId frontend_id{1, 1};
  static constexpr IncarnationId controller_id{2, 2};

  struct Worker {
    Worker(const WorkerId& worker_id, std::uint16_t port_number);

    WorkerId id;
    Endpoint endpoint;
    RecordingOutput output;
    DropCounters drops;
    LinkPort port;
    bool answers_probes = true;
    Bytes probe_payload;
    int probe_count = 0;
    std::vector<std::pair<LinkRecord, Bytes>> records;  // All but probe requests.
  };

  explicit ForwarderFixture(SteeringMirror* mirror = nullptr);

  [[nodiscard]] proto::SteeringUpdate make_initial_update() const;
  // Returns an update that continues the stream and changes nothing.
  [[nodiscard]] static proto::SteeringUpdate make_next_update();
  static proto::SteeringTunnel& add_tunnel(proto::SteeringUpdate& update,
                                           const proto::TunnelTarget& target, Vni vni,
                                           std::string_view prefix);
  // Applies the initial update and opens the edge.
  void start_forwarding();
  void apply_update(const proto::SteeringUpdate& update);
  void steer_tunnel(const proto::TunnelTarget& target);

  [[nodiscard]] static Bytes make_esp_packet(TunnelIndex tunnel_index, std::size_t size = 64);
  void receive_nat_t(Bytes payload);
  void receive_vxlan(std::string_view source, Bytes payload);
  // Passes the records that worker has written to the forwarder.
  void receive_segments(Worker& worker);

  // Finishes the forwarder's iteration, and exchanges segments with the workers.
  TimePoint finish_iteration();
  // Runs an iteration at each deadline.
  void run_for(Duration duration);

  const Endpoint peer_ = make_endpoint("203.0.113.9:4500");
  const LinkMemberId frontend_link_id_ = make_link_member_id(frontend_id);
  TimePoint time_{1h};
  RecordingOutput link_output_;
  RecordingOutput ike_output_;
  RecordingOutput nat_t_output_;
  RecordingOutput vxlan_output_;
  PacketCounters counters_;
  Forwarder forwarder_;
  std::deque<Worker> workers_;
};

}  // namespace ipsecgw
