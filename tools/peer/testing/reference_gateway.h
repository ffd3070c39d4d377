#pragma once

#include <set>

#include "control_plane/ike/testing/session_pair.h"
#include "peer/tunnel_set.h"

namespace ipsecgw::peer {

// A minimal gateway for one tunnel, whose defects a test switches on to see the checker fail.
class ReferenceGateway {
 public:
  struct Defects {
    bool drops_packets = false;
    bool drops_ike_messages = false;  // In both directions.
    bool accepts_replays = false;
    bool follows_replays = false;  // Takes the source of a replay for the peer's new endpoint.
    bool corrupts_esp = false;
    Vni vni_offset = 0;
  };

  static inline const Credentials credentials{"gateway.example", "secret"};
  static constexpr std::uint16_t vtep_port = 4789;

  // Every argument outlives this object.
  ReferenceGateway(const TunnelConfig& config, Environment& environment, TunnelSet& tunnels);

  // Each delivers the gateway's output to tunnels before it returns.
  void handle_datagram(TimePoint time, const ReceivedDatagram& datagram);
  void handle_timeout(TimePoint time);
  void rekey_child_sa();
  void delete_all_sas();

  [[nodiscard]] Defects& get_defects() { return defects_; }
  void set_next_sequence_number(std::uint64_t number) { next_sequence_number_ = number; }

 private:
  void set_time(TimePoint time);
  void handle_ike_message(const ReceivedDatagram& datagram, bool is_nat_t_port);
  void handle_esp_packet(const ReceivedDatagram& datagram);
  void handle_vxlan_packet(ByteSpan packet);
  void send_ike_messages();

  const TunnelConfig& config_;
  Environment& environment_;
  TunnelSet& tunnels_;
  Defects defects_;
  TimePoint time_;
  ike::SessionHost host_{/*seed=*/2, "192.0.2.1"};
  Endpoint peer_endpoint_;
  std::set<std::pair<SaId, std::uint64_t>> received_numbers_;
  std::uint64_t next_sequence_number_ = 1;
};

}  // namespace ipsecgw::peer
