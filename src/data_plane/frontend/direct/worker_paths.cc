#include "data_plane/frontend/direct/worker_paths.h"

#include <endian.h>

#include <cstring>

#include "data_plane/frontend/local_address.h"
#include "data_plane/packet_io/link/link_format.h"

namespace ipsecgw {
namespace {

// NextHopTable keeps a neighbor resolved only while its route is looked up.
constexpr Duration refresh_interval = 1s;

}  // namespace

WorkerPaths::WorkerPaths(NextHopTable next_hops, LinkMemberId frontend,
                         const IpAddress& link_address, std::size_t mtu)
    : next_hops_(std::move(next_hops)),
      frontend_(frontend),
      link_address_(link_address),
      mtu_(static_cast<std::uint32_t>(std::min(mtu, max_steered_packet_size))) {}

// The counter continues, because a worker that returns has its previous entry.
void WorkerPaths::add_worker(LinkMemberId worker, WorkerEntry& entry, const Endpoint& endpoint) {
  const ByteSpan address = endpoint.address.get_bytes();
  std::memcpy(entry.address, address.data(), address.size());
  entry.port = htobe16(endpoint.port);
  entry.link_id = htobe64(make_link_id(frontend_, worker));
  update_path(workers_[worker] = {&entry, endpoint.address, is_local_address(endpoint.address)});
}

void WorkerPaths::remove_worker(LinkMemberId worker) {
  std::atomic_ref(workers_.at(worker).entry->path).store(worker_path_absent);
  workers_.erase(worker);
}

void WorkerPaths::set_kind(LinkMemberId worker, std::optional<ProbeResponseKind> kind) {
  workers_.at(worker).kind = kind;
  update_path(workers_.at(worker));
}

void WorkerPaths::update_paths(TimePoint current_time) {
  if (!next_hops_.apply_updates(current_time) && current_time < refresh_time_) return;
  refresh_time_ = current_time + refresh_interval;
  for (const auto& [id, worker] : workers_) update_path(worker);
}

// A packet that is steered while its next hop changes may get parts of both, and be lost.
void WorkerPaths::update_path(const Worker& worker) {
  WorkerEntry& entry = *worker.entry;
  WorkerPath path = worker_path_agent;
  if (worker.address.get_family() == link_address_.get_family()) {
    const CachedRoute& route = next_hops_.find_route(link_address_, worker.address);
    if (route.next_hop == nullptr && worker.is_local) {
      entry.mtu = static_cast<std::uint16_t>(mtu_);
      path = worker.kind == ProbeResponseKind::reads_ring ? worker_path_local_ring
                                                          : worker_path_local_socket;
    } else if (route.next_hop != nullptr && route.next_hop->link) {
      const EthernetLink& link = *route.next_hop->link;
      const std::array mac_addresses{link.destination_mac, link.source_mac};
      std::memcpy(entry.mac_addresses, mac_addresses.data(), sizeof(entry.mac_addresses));
      entry.interface_index = route.next_hop->key.first;
      entry.mtu = static_cast<std::uint16_t>(std::min({mtu_, link.mtu, std::uint32_t{route.mtu}}));
      path = link.transmits_xdp_frames ? worker_path_ethernet : worker_path_ethernet_without_xdp;
    }
  }
  std::atomic_ref(entry.path).store(worker.kind ? path : worker_path_agent);
}

}  // namespace ipsecgw
