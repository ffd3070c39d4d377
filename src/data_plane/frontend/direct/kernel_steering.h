// The agent's side of steering_program.bpf.c. See journal/kernel-steering.md.
#pragma once

#include <map>

#include "data_plane/frontend/direct/kernel_drop_reader.h"
#include "data_plane/frontend/direct/steering_fence.h"
#include "data_plane/frontend/direct/worker_paths.h"
#include "data_plane/frontend/frontend_config.h"
#include "data_plane/packet_io/direct/bpf_object.h"
#include "data_plane/steering/packet_router.h"

namespace ipsecgw {

// Keeps the program's maps equal to a SteeringTable. Not thread-safe.
class KernelSteering final : public SteeringMirror {
 public:
  // The program is idle until it has a lease. link_endpoint is that of the front end's LinkPort.
  // Another thread calls notify_updates when update_paths() has work to do.
  [[nodiscard]] static Expected<std::unique_ptr<KernelSteering>> attach(
      const FrontendConfig& config, LinkMemberId frontend, const Endpoint& link_endpoint,
      std::function<void()> notify_updates);

  // From expiry_time on, packets go to the program of another front end, or else to the sockets.
  void set_lease(TimePoint expiry_time);
  [[nodiscard]] TimePoint get_lease_expiry_time() const { return lease_expiry_time_; }

  // Call it in every iteration.
  void update_paths(TimePoint current_time) { paths_.update_paths(current_time); }

  // Adds what the program has counted since the last call. Returns whether each side had traffic.
  PerEdgeSide<bool> collect_counts(PacketCounters& counters);
  // Call it after each collect_counts().
  void collect_drops(DropAccounts& accounts) { drop_reader_.collect_drops(drop_count_, accounts); }

  [[nodiscard]] const BpfObject& get_object() const { return object_; }

  void set_network_entry(Vni vni, const NetworkEntry* entry) override;
  void set_network_value(const NetworkKey& key, const NetworkValue* value) override;
  void set_commitment(TunnelIndex tunnel_index, const TunnelCommitment* commitment) override;
  void set_limits(TunnelIndex tunnel_index, const TunnelLimits* limits) override;
  void set_target(TunnelIndex tunnel_index, std::uint32_t target) override;
  void add_worker(LinkMemberId worker, std::uint32_t slot, const Endpoint& endpoint) override;
  void remove_worker(LinkMemberId worker) override { paths_.remove_worker(worker); }
  void set_worker_kind(LinkMemberId worker, std::optional<ProbeResponseKind> kind) override {
    paths_.set_kind(worker, kind);
  }
  void start_fence() override { fence_.start(); }
  bool poll_fence(TimePoint current_time) override { return fence_.poll(current_time); }

 private:
  using NetworkKeyBytes = std::array<std::uint8_t, sizeof(NetworkKey)>;
  struct Arrays {
    MemoryMapping config;
    MemoryMapping targets;
    MemoryMapping workers;
    MemoryMapping cpu_states;
  };

  KernelSteering(BpfObject object, Arrays arrays, WorkerPaths paths);

  [[nodiscard]] SteeringProgramConfig& get_config() const {
    return arrays_.config.get_values<SteeringProgramConfig>()[0];
  }
  Expected<void> attach_programs(const FrontendConfig& config);
  template <typename Key, typename Value>
  void set_entry(int map_descriptor, const Key& key, const Value* value);
  void retry_missing_entries();
  // Returns false if the map is full.
  bool write_network_value(const NetworkKey& key, const NetworkValue* value);
  void retry_missing_values();

  BpfObject object_;
  Arrays arrays_;
  WorkerPaths paths_;
  SteeringFence fence_;
  const int networks_ = object_.get_map_descriptor("networks");
  const int network_values_ = object_.get_map_descriptor("network_values");
  const int relayed_networks_ = object_.get_map_descriptor("relayed_networks");
  const int commitments_ = object_.get_map_descriptor("commitments");
  const int limits_ = object_.get_map_descriptor("limits");
  KernelDropReader drop_reader_{object_.get_map_descriptor("accounts")};
  std::uint64_t drop_count_ = 0;
  std::vector<FileDescriptor> attachments_;
  TimePoint lease_expiry_time_;
  // Values that a full map has refused, by map and key. While there is one, the program is idle.
  std::map<std::pair<int, Bytes>, Bytes> missing_entries_;
  // Tenants can fill network_values_, so a refusal there affects only the network of the value.
  std::map<Vni, std::map<NetworkKeyBytes, NetworkValue>> missing_values_;
  SteeringCpuState collected_counts_{};
};

}  // namespace ipsecgw
