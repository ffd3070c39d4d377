#pragma once

#include "checker/tunnel_checker.h"
#include "peer/bgp_router.h"
#include "peer/ike_endpoint.h"
#include "peer/packet_capture.h"
#include "peer/wan_link.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::peer {

struct TunnelPorts {
  PeerPorts peer;
  SharedPort vtep;
};

// Both far ends of one tunnel: the customer's device and a host in the tenant network. They send
// each other test packets through the gateway and check what arrives. Sans-I/O: the caller flushes
// the ports' queues, and calls handle_timeout() by get_next_deadline(), which any call may change.
// The time that it passes never decreases.
//
//   TrafficSource -> EspEndpoint -> WanLink -> gateway -> VXLAN -> TunnelChecker
//   TrafficSource -> VXLAN -> gateway -> WanLink -> EspEndpoint -> TunnelChecker
class SimulatedTunnel {
 public:
  // Arrivals that are overdue by more than this are skipped and counted, not sent.
  static constexpr Duration max_send_lag = 250ms;

  // environment and the ports' queues outlive this object.
  SimulatedTunnel(TunnelConfig config, const TunnelPorts& ports, Environment& environment);
  SimulatedTunnel(const SimulatedTunnel&) = delete;

  // Traffic flows only from the gateway's acknowledgement, when it is probed at once, until
  // close_tunnel() or restart_peer(). With BGP, that is when its routes first carry a probe.
  void open_tunnel(TimePoint time, const Credentials& credentials);
  // Replaces open_tunnel() for a gateway that has no IKE.
  void install_static_child(const proto::ChildSaParameters& child) {
    esp_.install_children({child});
    is_acknowledged_ = true;
  }
  void close_tunnel(TimePoint time);
  void restart_peer(TimePoint time);
  void rekey_child_sa(TimePoint time);
  void rekey_ike_sa(TimePoint time);
  // See BgpRouter::replace_route(). It ignores a tunnel without BGP.
  void replace_route(TimePoint time);
  // Changes the port that the gateway sees. The tunnel must resume as after a fault.
  void rebind_nat(TimePoint time);
  // Skips the sending child's numbers below next_number, but none at which it must rekey.
  void skip_sequence_numbers(std::uint64_t next_number);

  // Multiplies the configured packet rates. The initial factor is zero.
  void set_load_factor(TimePoint time, double factor);
  void set_packet_rates(TimePoint time, const PerDirection<double>& packets_per_second);
  // Sends a packet each way every checker::probe_interval from first_time, until each direction has
  // delivered a packet that was sent at or after proof_time.
  void schedule_probes(TimePoint first_time, TimePoint proof_time);
  void cancel_probes() { next_probe_time_ = TimePoint::max(); }
  // Sends one packet each way.
  void send_one_probe(TimePoint time);
  // Sends the captured packets again, some of them from another port.
  void replay_packets();
  // From now on sends ESP with a valid SPI, a fresh sequence number and an invalid ICV, at factor
  // times the committed packet rate, from the peer's address or from one that no peer has.
  void forge_packets(TimePoint time, double factor, bool spoofs_peer);
  // From now on, packets for flood_port are counted instead of verified.
  void expect_flood() { expects_flood_ = true; }
  [[nodiscard]] const TunnelConfig& get_config() const { return config_; }
  [[nodiscard]] const GatewayEndpoints& get_gateway() const { return environment_.gateway; }

  void record_fault(TimePoint fault_time);
  // Keeps the latest delivered packets for a replay, as record_fault() does.
  void retain_recent_packets() {
    if (capture_) capture_->record_fault();
  }
  // Probes from fault_time + delay until the end of the fault's observation.
  void probe_after_fault(TimePoint fault_time, Duration delay);

  // Each takes a datagram that left the gateway at arrival_time.
  void handle_peer_datagram(TimePoint time, TimePoint arrival_time,
                            const ReceivedDatagram& datagram);
  void handle_tenant_packet(TimePoint arrival_time, const IpAddress& vtep_address,
                            const VxlanHeaders& headers, ByteSpan packet);
  void handle_timeout(TimePoint time);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] TunnelId get_id() const { return config_.id; }
  [[nodiscard]] bool is_acknowledged() const { return is_acknowledged_; }
  [[nodiscard]] bool is_connecting() const {
    return ike_.is_connecting() || ike_.is_acknowledged() != is_acknowledged_;
  }
  // Returns null without BGP.
  [[nodiscard]] const BgpRouter* get_bgp_router() const { return bgp_.get(); }
  [[nodiscard]] TimePoint get_handshake_end_time() const { return ike_.get_handshake_end_time(); }
  [[nodiscard]] bool is_probing() const { return next_probe_time_ != TimePoint::max(); }
  // Returns null if no child can send.
  [[nodiscard]] const EspEndpoint::ChildSa* get_sending_child() { return esp_.get_sending_child(); }
  [[nodiscard]] checker::TunnelChecker& get_checker() { return checker_; }
  [[nodiscard]] const checker::TunnelChecker& get_checker() const { return checker_; }

 private:
  void finish_ike_step(TimePoint time);
  [[nodiscard]] TimePoint get_bgp_deadline() const;
  void run_bgp_step(TimePoint time);
  void update_acknowledgement(TimePoint time);
  void restart_sources(TimePoint time);
  void skip_arrivals(TrafficSource& source, TimePoint end_time);
  void send_arrival(TimePoint time, Direction direction);
  void send_probes(TimePoint time);
  void send_forged_packet();
  void send_packet(TimePoint time, Direction direction, std::size_t size);
  void send_esp_packet(TimePoint time, EspEndpoint::ChildSa& child, std::size_t size);
  void send_vxlan_packet(TimePoint time, std::size_t size);
  void handle_arrival(TimePoint time, const WanArrival& arrival);
  void handle_esp_packet(TimePoint current_time, const WanArrival& arrival);
  void filter_packet(const WanArrival& arrival, EspEndpoint::ChildSa& child,
                     std::uint64_t sequence_number, std::uint64_t index);

  TunnelConfig config_;
  Environment& environment_;
  DatagramQueue& vtep_output_;
  bool expects_flood_ = false;
  bool is_acknowledged_ = false;
  double load_factor_ = 0;
  PerDirection<TrafficSource> sources_;
  DatagramQueue& forgery_output_;
  TrafficSource forgery_source_{config_.shape};
  IpAddress forgery_address_;
  TimePoint next_probe_time_ = TimePoint::max();
  TimePoint probe_proof_time_ = TimePoint::min();
  checker::TunnelChecker checker_;
  WanLink wan_;
  EspEndpoint esp_;
  IkeEndpoint ike_;
  std::unique_ptr<BgpRouter> bgp_;
  std::unique_ptr<PacketCapture> capture_;  // Null unless config_.captures_packets.
};

}  // namespace ipsecgw::peer
