#include "data_plane/frontend/dpdk/port_steering_table.h"

#include <sys/mman.h>

#include "data_plane/packet_io/link/link_format.h"

namespace ipsecgw {
namespace {

using TunnelRecord = PortSteeringTable::Tunnel;
constexpr std::size_t tunnel_array_size =
    (std::size_t{max_tunnel_index} + 1) * sizeof(TunnelRecord);
static_assert(sizeof(TunnelRecord) == 64);

// A card serves its transmit rings in turn, so an end marker could overtake another ring's frames.
constexpr Duration ring_guard_time = 500us;

// Indexes are random, so with small pages each tunnel would take its own entry of the TLB.
TunnelRecord* map_tunnel_array() {
  void* memory = mmap(nullptr, tunnel_array_size, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS, /*fd=*/-1, /*offset=*/0);
  IPSECGW_CHECK(memory != MAP_FAILED, "cannot map {} bytes: errno={}", tunnel_array_size, errno);
  madvise(memory, tunnel_array_size, MADV_HUGEPAGE);
  return static_cast<TunnelRecord*>(memory);
}

}  // namespace

PortSteeringTable::PortSteeringTable(LinkMemberId frontend, PortDatagramOutput& link_output)
    : frontend_(frontend),
      link_output_(link_output),
      tunnels_(map_tunnel_array(), [](Tunnel* array) { munmap(array, tunnel_array_size); }) {}

void PortSteeringTable::update_paths() {
  lock_.begin_change();
  for (Worker& worker : workers_) update_path(worker);
}

// The lookup also starts to resolve the next hop of a worker that has not answered yet.
void PortSteeringTable::update_path(Worker& worker) {
  if (!worker.is_live) return;
  const FrameTemplate headers = link_output_.make_template(worker.endpoint);
  worker.headers = worker.accepts_steered_datagrams ? headers : FrameTemplate();
}

void PortSteeringTable::set_network_entry(Vni vni, const NetworkEntry* entry) {
  lock_.begin_change();
  if (entry == nullptr) {
    networks_.erase(vni);
  } else {
    std::unique_ptr<Network>& network = networks_[vni];
    if (network == nullptr) network = std::make_unique<Network>();
    network->entry = *entry;
  }
}

void PortSteeringTable::set_network_value(const NetworkKey& key, const NetworkValue* value) {
  lock_.begin_change();
  if (value == nullptr) {
    network_values_.erase(std::bit_cast<NetworkKeyWords>(key));
  } else {
    network_values_[std::bit_cast<NetworkKeyWords>(key)] = *value;
  }
}

void PortSteeringTable::set_commitment(TunnelIndex tunnel_index,
                                       const TunnelCommitment* commitment) {
  lock_.begin_change();
  Tunnel& tunnel = get_tunnel(tunnel_index);
  const TunnelCommitment values = commitment != nullptr ? *commitment : TunnelCommitment();
  tunnel.vni = values.vni;
  tunnel.network_uid = values.network_uid;
  tunnel.peer_address = to_steering_address(values.peer_address.value_or(IpAddress()));
  tunnel.own_intervals = {get_committed_interval(values.inbound_rate),
                          get_committed_interval(values.outbound_rate)};
  tunnel.shared_interval = get_committed_interval(values.shared_rate);
  if (commitment == nullptr) tunnel.charged_times = {};
}

void PortSteeringTable::set_limits(TunnelIndex tunnel_index, const TunnelLimits* limits) {
  lock_.begin_change();
  get_tunnel(tunnel_index).has_limits = limits != nullptr;
  if (limits == nullptr) {
    policers_.erase(tunnel_index);
  } else {
    policers_[tunnel_index].limits = *limits;
  }
}

void PortSteeringTable::add_worker(LinkMemberId worker, std::uint32_t slot,
                                   const Endpoint& endpoint) {
  lock_.begin_change();
  if (slot >= workers_.size()) workers_.resize(slot + 1);
  slots_by_worker_[worker] = slot;
  Worker& entry = workers_[slot];
  entry = {.link_id = make_link_id(frontend_, worker),
           .counter = entry.counter + CounterRange::max_lag,  // It outdates every range.
           .is_live = true,
           .endpoint = endpoint};
  update_path(entry);
}

void PortSteeringTable::remove_worker(LinkMemberId worker) {
  lock_.begin_change();
  workers_[slots_by_worker_.at(worker)].is_live = false;
  slots_by_worker_.erase(worker);
}

void PortSteeringTable::set_worker_kind(LinkMemberId worker,
                                        std::optional<ProbeResponseKind> kind) {
  lock_.begin_change();
  Worker& entry = workers_[slots_by_worker_.at(worker)];
  entry.accepts_steered_datagrams = kind.has_value();
  update_path(entry);
}

// The change has waited for the lock, so every batch that has read an old target is queued.
void PortSteeringTable::start_fence() {
  awaited_flags_.clear();
  for (const std::atomic<bool>& flag : unsent_flags_) awaited_flags_.push_back(&flag);
}

bool PortSteeringTable::poll_fence(TimePoint current_time) {
  if (!awaited_flags_.empty()) {
    std::erase_if(awaited_flags_, [](const std::atomic<bool>* flag) { return !*flag; });
    fence_end_time_ = current_time + ring_guard_time;
  }
  return current_time >= fence_end_time_;
}

}  // namespace ipsecgw
