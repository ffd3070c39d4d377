#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "data_plane/packet_io/link/link_record.h"
#include "data_plane/steering/forwarder_message.h"
#include "data_plane/steering/learned_routes.h"
#include "data_plane/steering/tenant_network.h"
#include "data_plane/steering/worker_table.h"
#include "proto/steering.pb.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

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

  // mirror may be null.
  SteeringTable(Listener& listener, SteeringMirror* mirror)
      : listener_(listener), mirror_(mirror), workers_(mirror) {}

  // update is the first of a stream, or follows the last one applied. The entries of an earlier
  // stream stay in use until the new one is complete. networks replaces update.networks().
  // Returns the VNIs of the networks that it removes or replaces.
  std::vector<Vni> apply_update(const proto::SteeringUpdate& update,
                                NetworkConfigurations networks);

  // Applies the target of a SteerCommand, and returns the one to which both directions of the
  // tunnel are now steered. Returns nullopt, with no change, if the table lacks the tunnel, its
  // network or the target's node.
  [[nodiscard]] std::optional<proto::TunnelTarget> apply_target(const proto::TunnelTarget& target);

  // Diverts the owner's tunnels to their standbys for good, whatever later updates say.
  void fail_node(const OwnerId& owner);
  // Returns the owners of fail_node() that the updates still name.
  [[nodiscard]] std::vector<OwnerId> list_unconfirmed_failures() const;

  // Returns SteeringSubscription.target_digest.
  [[nodiscard]] std::uint64_t get_target_digest() const { return target_digest_; }
  // Returns the targets that have outranked an update's since the last call. Their author may have
  // failed, so that only this table knows of their epochs.
  [[nodiscard]] std::vector<proto::TunnelTarget> take_unpublished_targets() {
    return std::exchange(unpublished_targets_, {});
  }

  // Whether any stream has been complete.
  [[nodiscard]] bool is_complete() const { return complete_stream_number_ != 0; }
  [[nodiscard]] std::size_t get_tunnel_count() const { return tunnels_.size(); }
  [[nodiscard]] bool has_tunnels(const OwnerId& owner) const {
    return tunnel_counts_.contains(owner);
  }
  // Whether a node of the table may be unreachable without a fault, because it starts or stops.
  [[nodiscard]] bool is_node_optional(const OwnerId& owner) const {
    return nodes_.at(owner).is_joining_or_draining && !has_tunnels(owner);
  }

  // Returns null if vni is unknown. The result is valid until the next change.
  [[nodiscard]] const TenantNetwork* find_network(Vni vni) const;

  // Returns nullopt if the tunnel has no target. The worker's node may have been removed.
  [[nodiscard]] std::optional<LinkMemberId> find_worker(TunnelIndex tunnel_index) const {
    return workers_.find_worker(tunnel_index);
  }
  // Returns zero if the tunnel is unknown.
  [[nodiscard]] NetworkUid get_network_uid(TunnelIndex tunnel_index) const {
    return tunnel_index < network_uids_.size() ? network_uids_[tunnel_index] : 0;
  }
  [[nodiscard]] const WorkerTable& get_workers() const { return workers_; }
  [[nodiscard]] SteeringMirror* get_mirror() const { return mirror_; }

  // Returns nullopt if the tunnel is unknown.
  [[nodiscard]] std::optional<TunnelCommitment> find_commitment(TunnelIndex tunnel_index) const;

  // Starts loading what find_network() reads.
  void prefetch_network(Vni vni) const { prefetch_table_entry(networks_, vni); }

 private:
  // Each stream_number is that of the last stream that named the entry.
  struct Node {
    WorkerIndex worker_count = 0;
    std::uint64_t stream_number = 0;
    bool is_joining_or_draining = false;
  };
  struct Network {
    Network(Vni vni, SteeringMirror* mirror) : network(vni, mirror) {}

    TenantNetwork network;
    std::uint64_t stream_number = 0;
  };
  struct Tunnel {
    std::uint64_t uid = 0;
    TunnelCommitment commitment;
    std::vector<IpPrefix> remote_prefixes;
    std::unique_ptr<LearnedRoutes> learned_routes;  // Null if there are none.
    Epoch epoch = 0;                                // Zero until it has a target.
    WorkerId worker;
    // The latest active target of an update. It gets the packets if the target of a command fails
    // before the publisher has learned of that.
    std::optional<LinkMemberId> published_worker;
    bool is_published = false;  // An update has named epoch or a later one.
    std::uint64_t stream_number = 0;
  };

  Network& get_or_add_network(Vni vni);
  void set_node(const proto::SteeringNode& node);
  void set_network(Vni vni, NetworkConfiguration configuration);
  void set_tunnel(const proto::SteeringTunnel& message);
  void update_placement(const proto::SteeringTunnel& message);
  void set_placement(Tunnel& tunnel, const proto::SteeringTunnel& message);
  void add_routes(Tunnel& tunnel, std::vector<IpPrefix> prefixes,
                  const proto::SteeringTunnel& message);
  void set_target(Tunnel& tunnel, const proto::TunnelTarget& target);

  void remove_node(const OwnerId& owner);
  void remove_network(Vni vni);
  void remove_tunnel(TunnelIndex tunnel_index);
  void remove_routes(TunnelIndex tunnel_index, Tunnel& tunnel);
  void remove_learned_routes(TunnelIndex tunnel_index, Tunnel& tunnel);
  void commit_network(Vni vni);
  void remove_from_owner(TunnelIndex tunnel_index, const Tunnel& tunnel);
  void remove_entries_of_earlier_streams();

  Listener& listener_;
  SteeringMirror* mirror_;
  std::uint64_t stream_number_ = 0;
  std::uint64_t complete_stream_number_ = 0;
  std::map<OwnerId, Node> nodes_;
  absl::flat_hash_set<OwnerId> failed_owners_;
  std::map<OwnerId, Node> failed_nodes_;  // Those that the updates still name.
  // Those with a configuration or a route. Moving them in a rehash would stall the thread.
  absl::node_hash_map<Vni, Network> networks_;
  absl::btree_map<TunnelIndex, Tunnel> tunnels_;
  absl::flat_hash_map<OwnerId, std::size_t> tunnel_counts_;  // Without zeros.
  std::vector<NetworkUid> network_uids_;  // By tunnel index, because each ESP packet needs one.
  WorkerTable workers_;
  std::uint64_t target_digest_ = 0;
  std::vector<proto::TunnelTarget> unpublished_targets_;
};

}  // namespace ipsecgw
