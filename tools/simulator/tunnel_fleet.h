// The customers of a simulated cluster: their tunnels, peer devices and tenant networks.
#pragma once

#include "peer/tunnel_set.h"
#include "simulator/cluster.h"

namespace ipsecgw::simulator {

using peer::TunnelId;

struct TunnelOptions {
  peer::PeerProfile profile;
  std::optional<peer::WanConditions> wan;
  peer::TrafficShape shape{.sizes = {{.min_size = 40, .max_size = 200}},
                           .arrivals = peer::Arrivals::periodic};
  peer::PerDirection<double> packets_per_second{10, 10};
  checker::Commitment commitment{.bits_per_second = 100'000'000, .packets_per_second = 20'000};
};

// Each tunnel has its own tenant and network, and all have the same prefixes, so only the gateway's
// isolation keeps their packets apart.
class TunnelFleet {
 public:
  // A peer starts a handshake again if it is not complete after this long.
  static constexpr Duration handshake_timeout = 4s;

  // cluster must outlive this object, and its loop must not run afterwards.
  explicit TunnelFleet(Cluster& cluster);

  // Creates the tenant, the network and the tunnel. Unless the gateway refuses the tunnel for lack
  // of capacity, it is then open: its peer connects and traffic flows.
  TunnelId create_tunnel(const TunnelOptions& options);
  // id must be open. The peer is not told, and keeps sending for a moment.
  void delete_tunnel(TunnelId id);
  void apply_command(TunnelId id, const peer::TunnelCommand& command);
  // Reports a violation if the gateway refuses request.
  void apply_change(proto::AdminRequest request, Task on_success);

  // Returns whether each direction has delivered a packet that was sent at or after time.
  [[nodiscard]] bool has_delivered_since(TunnelId id, TimePoint time);
  [[nodiscard]] bool is_acknowledged(TunnelId id) const {
    return peers_.get_tunnel(id).is_acknowledged();
  }
  [[nodiscard]] bool was_deleted_unacknowledged(TunnelId id) const {
    return deleted_unacknowledged_tunnels_.contains(id);
  }
  [[nodiscard]] static QualifiedName get_tunnel_name(TunnelId id);
  [[nodiscard]] const std::set<TunnelId>& get_open_tunnels() const { return open_tunnels_; }
  // Counts the creations and deletions that are in progress.
  [[nodiscard]] std::size_t get_pending_change_count() const { return pending_change_count_; }
  // See peer::Environment.
  void allow_unknown_keys() { environment_.allows_unknown_keys = true; }
  [[nodiscard]] const checker::Findings& get_findings() const { return environment_.findings; }
  void clear_timeline() { environment_.findings.timeline = {}; }
  // For runs with one fault, which every handshake must survive.
  void disable_handshake_timeout() { restarts_stalled_handshakes_ = false; }

 private:
  struct Port {
    Port(EdgeRouter& edge, std::uint16_t port_number)
        : number(port_number),
          output(edge.open_output(external_address, {.port = number})),
          queue(*output) {}

    std::uint16_t number;
    std::unique_ptr<DatagramOutput> output;
    DatagramQueue queue;
  };

  void request_tunnel(const peer::TunnelConfig& config);
  void open_tunnel(const peer::TunnelConfig& config);
  void schedule_handshake_timeout(TunnelId id);
  void delete_tenant(TunnelId id);
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams);
  void finish_iteration();

  Cluster& cluster_;
  peer::Environment environment_;
  Port peer_port_;
  Port rebound_peer_port_;
  Port vtep_port_;
  peer::TunnelSet peers_;
  TunnelId next_id_ = 0;
  std::set<TunnelId> deleted_unacknowledged_tunnels_;
  std::set<TunnelId> open_tunnels_;
  std::size_t pending_change_count_ = 0;
  Timer timer_;
  TimePoint timer_deadline_;
  bool restarts_stalled_handshakes_ = true;
};

}  // namespace ipsecgw::simulator
