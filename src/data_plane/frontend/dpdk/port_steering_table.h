// The tables of a front end on DPDK, laid out so that a packet reads few cache lines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data_plane/dpdk/port_datagram_output.h"
#include "data_plane/frontend/dpdk/table_lock.h"
#include "data_plane/packet_io/link/duplicate_filter.h"
#include "data_plane/steering/steering_mirror.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// The forwarder's thread changes it. Other threads read it under get_lock(), and then write only
// its meters and counters, atomically.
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
  struct alignas(64) Network {
    NetworkEntry entry{};
    std::array<std::int64_t, 2> charged_times{};  // Of the tenant's shared commitment.
  };
  struct Policers {
    TunnelLimits limits{};
    std::array<MeterState, steering_class_count> meters{};
  };
  // The values of SteeredHeader::counter that one thread has taken for one worker.
  struct CounterRange {
    static constexpr std::uint32_t size = 256;
    // A range that the other threads have left this far behind is given up, because the worker
    // would soon take its values for duplicates.
    static constexpr std::uint32_t max_lag = DuplicateFilter::window_size / 4;

    std::uint32_t next = 0;
    std::uint32_t end = 0;
  };
  struct Worker {
    [[nodiscard]] std::uint32_t take_counter(CounterRange& range) {
      const std::atomic_ref shared_counter(counter);
      if (range.next == range.end || shared_counter.load(std::memory_order_relaxed) - range.end >=
                                         CounterRange::max_lag) [[unlikely]] {
        range.next = shared_counter.fetch_add(CounterRange::size, std::memory_order_relaxed);
        range.end = range.next + CounterRange::size;
      }
      return range.next++;
    }

    FrameTemplate headers;  // It carries nothing while the PacketRouter must relay.
    std::uint64_t link_id = 0;
    // It continues, because a worker that returns has its previous slot.
    std::uint32_t counter = 0;
    bool is_live = false;
    bool accepts_steered_datagrams = false;
    Endpoint endpoint;
  };

  // link_output must outlive this object.
  PortSteeringTable(LinkMemberId frontend, PortDatagramOutput& link_output);

  [[nodiscard]] TableLock& get_lock() { return lock_; }
  // For a queue other than that of the end markers. Its thread keeps the result true while frames
  // wait for its transmit ring, and sets it before it releases the lock.
  [[nodiscard]] std::atomic<bool>& add_fenced_queue() { return unsent_flags_.emplace_back(); }

  void set_edge_open(bool is_open) {
    lock_.begin_change();
    is_edge_open_ = is_open;
  }
  [[nodiscard]] bool is_edge_open() const { return is_edge_open_; }
  // Any thread may call these two without the lock.
  void end_backlog() { backlog_number_.fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint8_t get_backlog_number() const {
    return backlog_number_.load(std::memory_order_relaxed);
  }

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
  [[nodiscard]] std::size_t get_worker_slot_count() const { return workers_.size(); }
  [[nodiscard]] bool is_worker_live(std::uint32_t slot) const {
    return slot < workers_.size() && workers_[slot].is_live;
  }
  // Each result is null if there is no entry, and is valid until the next change.
  [[nodiscard]] Network* find_network(Vni vni) {
    const auto entry = networks_.find(vni);
    return entry != networks_.end() ? entry->second.get() : nullptr;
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
    lock_.begin_change();
    get_tunnel(tunnel_index).target = target;
  }
  void add_worker(LinkMemberId worker, std::uint32_t slot, const Endpoint& endpoint) override;
  void remove_worker(LinkMemberId worker) override;
  void set_worker_kind(LinkMemberId worker, std::optional<ProbeResponseKind> kind) override;
  void start_fence() override;
  bool poll_fence(TimePoint current_time) override;

 private:
  using NetworkKeyWords = std::array<std::uint64_t, sizeof(NetworkKey) / sizeof(std::uint64_t)>;

  void update_path(Worker& worker);

  const LinkMemberId frontend_;
  PortDatagramOutput& link_output_;
  // By tunnel index. Only the pages in use take memory.
  const std::unique_ptr<Tunnel[], void (*)(Tunnel*)> tunnels_;
  absl::flat_hash_map<TunnelIndex, Policers> policers_;
  // A lookup reads no entry, so that the entry can be prefetched.
  absl::flat_hash_map<Vni, std::unique_ptr<Network>> networks_;
  absl::flat_hash_map<NetworkKeyWords, NetworkValue> network_values_;
  std::vector<Worker> workers_;  // By slot.
  absl::flat_hash_map<LinkMemberId, std::uint32_t> slots_by_worker_;
  bool is_edge_open_ = false;
  std::atomic<std::uint8_t> backlog_number_ = 0;

  alignas(64) TableLock lock_;  // Every reader writes it.
  std::deque<std::atomic<bool>> unsent_flags_;
  std::vector<const std::atomic<bool>*> awaited_flags_;  // Of the fence.
  TimePoint fence_end_time_;
};

}  // namespace ipsecgw
