#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <vector>

#include "data_plane/packet_io/link/link_record.h"
#include "data_plane/steering/forwarder_message.h"
#include "data_plane/steering/tenant_network.h"
#include "proto/steering.pb.h"

namespace ipsecgw {

struct TunnelCommitment {
  Vni vni = 0;
  std::optional<IpAddress> peer_address;
  std::uint64_t packets_per_second = 0;  // In each direction.
};

// A front end's copy of the nodes, and of the networks and tunnels of its group. Not thread-safe.
class SteeringTable {
 public:
  // Called while the table changes.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_node_added(const OwnerId& owner, std::span<const Endpoint> workers) = 0;
    virtual void handle_node_removed(const OwnerId& owner) = 0;
    // The tunnel's packets no longer go to previous_worker, whose node may have been removed.
    virtual void handle_tunnel_switched(TunnelIndex tunnel_index, Epoch epoch,
                                        LinkMemberId previous_worker) = 0;
  };

  explicit SteeringTable(Listener& listener) : listener_(listener) {}

  // update is the first of a stream, or follows the last one applied. The entries of an earlier
  // stream stay in use until the new one is complete. networks replaces update.networks().
  void apply_update(const proto::SteeringUpdate& update, NetworkConfigurations networks);

  // Applies the target of a SteerCommand. Returns true if both directions of the tunnel are now
  // steered at its epoch or a later one, and false, with no change, if the table lacks the tunnel,
  // its network or the target's node.
  [[nodiscard]] bool apply_target(const proto::TunnelTarget& target);

  // Whether any stream has been complete.
  [[nodiscard]] bool is_complete() const { return complete_stream_number_ != 0; }
  [[nodiscard]] std::size_t get_tunnel_count() const { return tunnels_.size(); }
  [[nodiscard]] bool has_tunnels(const OwnerId& owner) const {
    return tunnel_counts_.contains(owner);
  }

  // Returns null if vni is unknown. The result is valid until the next change.
  [[nodiscard]] const TenantNetwork* find_network(Vni vni) const;

  // Returns nullopt if the tunnel has no target. The worker's node may have been removed.
  [[nodiscard]] std::optional<LinkMemberId> find_worker(TunnelIndex tunnel_index) const {
    return tunnel_index < workers_.size() ? workers_[tunnel_index] : std::nullopt;
  }

  // Returns nullopt if the tunnel is unknown.
  [[nodiscard]] std::optional<TunnelCommitment> find_commitment(TunnelIndex tunnel_index) const;

  // Each starts loading what its find method reads.
  void prefetch_network(Vni vni) const { prefetch_table_entry(networks_, vni); }
  void prefetch_worker(TunnelIndex tunnel_index) const {
    if (tunnel_index >= workers_.size()) return;
    prefetch_range(&workers_[tunnel_index], &workers_[tunnel_index]);
  }

 private:
  // Each stream_number is that of the last stream that named the entry.
  struct Node {
    std::uint64_t stream_number = 0;
  };
  struct Network {
    TenantNetwork network;
    std::uint64_t stream_number = 0;
  };
  struct Tunnel {
    std::uint64_t uid = 0;
    Vni vni = 0;
    std::vector<IpPrefix> remote_prefixes;
    std::optional<IpAddress> peer_address;
    std::uint64_t committed_packets_per_second = 0;
    Epoch epoch = 0;  // Zero until it has a target.
    OwnerId owner;
    std::uint64_t stream_number = 0;
  };

  void set_node(const proto::SteeringNode& node);
  void set_network(Vni vni, NetworkConfiguration configuration);
  void set_tunnel(const proto::SteeringTunnel& message);
  void set_target(Tunnel& tunnel, const proto::TunnelTarget& target);

  void remove_node(const OwnerId& owner);
  void remove_network(Vni vni);
  void remove_tunnel(TunnelIndex tunnel_index);
  void remove_routes(TunnelIndex tunnel_index, Tunnel& tunnel);
  void remove_target(TunnelIndex tunnel_index, const Tunnel& tunnel);
  void remove_entries_of_earlier_streams();

  Listener& listener_;
  std::uint64_t stream_number_ = 0;
  std::uint64_t complete_stream_number_ = 0;
  std::map<OwnerId, Node> nodes_;
  absl::flat_hash_map<Vni, Network> networks_;  // Those with a configuration or a route.
  absl::btree_map<TunnelIndex, Tunnel> tunnels_;
  absl::flat_hash_map<OwnerId, std::size_t> tunnel_counts_;  // Without zeros.
  // By tunnel index. Apart from tunnels_, so that steering an ESP packet reads one cache line.
  std::vector<std::optional<LinkMemberId>> workers_;
};

}  // namespace ipsecgw
