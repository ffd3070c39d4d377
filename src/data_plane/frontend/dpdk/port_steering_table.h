// The tables of a front end on DPDK, laid out so that a packet reads few cache lines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/dpdk/port_datagram_output.h"
#include "data_plane/steering/steering_mirror.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// The packet thread both changes and reads it, so its fence needs no wait.
class PortSteeringTable final : public SteeringMirror {
 public:
  // All zeros is an unknown tunnel.
  struct alignas(64) Tunnel {
    std::uint32_t target;
    Vni vni;
    NetworkUid network_uid;
    SteeringAddress peer_address;
    // As get_committed_interval() returns them. The arrays are indexed by is_from_tenant.
    std::array<std::uint32_t, 2> own_intervals;
    std::uint32_t shared_interval;
    bool has_limits;
    // Its excess packets in the backlog that has this number.
    std::uint8_t backlog_number;
    std::uint16_t backlog_excess_count;
    std::array<std::int64_t, 2> charged_times;
  };
  struct Network {
    NetworkEntry entry{};
    std::array<std::int64_t, 2> charged_times{};  // Of the tenant's shared commitment.
  };
  struct Policers {
    TunnelLimits limits{};
    std::array<MeterState, steering_class_count> meters{};
  };
  struct Worker {
    FrameTemplate headers;  // It carries nothing while the PacketRouter must relay.
    std::uint64_t link_id = 0;
    std::uint32_t counter =
        0;  // It continues, because a worker that returns has its previous slot.
    bool is_live = false;
    bool accepts_steered_datagrams = false;
    Endpoint endpoint;
  };

  // link_output must outlive this object.
  PortSteeringTable(LinkMemberId frontend, PortDatagramOutput& link_output);

  // Call it when the next hops may have changed.
  void update_paths();

  // tunnel_index is at most max_tunnel_index.
  [[nodiscard]] Tunnel& get_tunnel(TunnelIndex tunnel_index) const {
    return tunnels_[tunnel_index];
  }
  // Requires Tunnel::has_limits.
  [[nodiscard]] Policers& get_policers(TunnelIndex tunnel_index) {
    return policers_.at(tunnel_index);
  }
  [[nodiscard]] Worker& get_worker(std::uint32_t slot) { return workers_[slot]; }
  [[nodiscard]] bool is_worker_live(std::uint32_t slot) const {
    return slot < workers_.size() && workers_[slot].is_live;
  }
  // Each result is null if there is no entry, and is valid until the next change.
  [[nodiscard]] Network* find_network(Vni vni) {
    const auto entry = networks_.find(vni);
    return entry != networks_.end() ? &entry->second : nullptr;
  }
  [[nodiscard]] const NetworkValue* find_network_value(const NetworkKey& key) const {
    const auto entry = network_values_.find(std::bit_cast<NetworkKeyWords>(key));
    return entry != network_values_.end() ? &entry->second : nullptr;
  }
  void prefetch_network(Vni vni) const { prefetch_table_entry(networks_, vni); }

  void set_network_entry(Vni vni, const NetworkEntry* entry) override;
  void set_network_value(const NetworkKey& key, const NetworkValue* value) override;
  void set_commitment(TunnelIndex tunnel_index, const TunnelCommitment* commitment) override;
  void set_limits(TunnelIndex tunnel_index, const TunnelLimits* limits) override;
  void set_target(TunnelIndex tunnel_index, std::uint32_t target) override {
    get_tunnel(tunnel_index).target = target;
  }
  void add_worker(LinkMemberId worker, std::uint32_t slot, const Endpoint& endpoint) override;
  void remove_worker(LinkMemberId worker) override;
  void set_worker_kind(LinkMemberId worker, std::optional<ProbeResponseKind> kind) override;
  void start_fence() override {}
  bool poll_fence(TimePoint /*current_time*/) override { return true; }

 private:
  using NetworkKeyWords = std::array<std::uint64_t, sizeof(NetworkKey) / sizeof(std::uint64_t)>;

  void update_path(Worker& worker);

  const LinkMemberId frontend_;
  PortDatagramOutput& link_output_;
  // By tunnel index. Only the pages in use take memory.
  const std::unique_ptr<Tunnel[], void (*)(Tunnel*)> tunnels_;
  absl::flat_hash_map<TunnelIndex, Policers> policers_;
  absl::flat_hash_map<Vni, Network> networks_;
  absl::flat_hash_map<NetworkKeyWords, NetworkValue> network_values_;
  std::vector<Worker> workers_;  // By slot.
  absl::flat_hash_map<LinkMemberId, std::uint32_t> slots_by_worker_;
};

}  // namespace ipsecgw
