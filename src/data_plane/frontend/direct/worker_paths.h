#pragma once

#include "data_plane/frontend/direct/steering_program_maps.h"
#include "data_plane/packet_io/direct/next_hop_table.h"
#include "data_plane/packet_io/link/link_record.h"

namespace ipsecgw {

// Keeps the steering program's entry of each live worker in step with the kernel's routes and
// neighbors. No method blocks.
class WorkerPaths {
 public:
  // mtu is that of the internal network.
  WorkerPaths(NextHopTable next_hops, LinkMemberId frontend, const IpAddress& link_address,
              std::size_t mtu);

  // entry must stay valid until the worker is removed.
  void add_worker(LinkMemberId worker, WorkerEntry& entry, const Endpoint& endpoint);
  void remove_worker(LinkMemberId worker);
  // The agent relays a worker's packets until it has a kind.
  void set_kind(LinkMemberId worker, std::optional<ProbeResponseKind> kind);

  void update_paths(TimePoint current_time);
  [[nodiscard]] std::size_t get_worker_count() const { return workers_.size(); }

 private:
  struct Worker {
    WorkerEntry* entry;
    IpAddress address;
    bool is_local = false;
    std::optional<ProbeResponseKind> kind;
  };

  void update_path(const Worker& worker);

  NextHopTable next_hops_;
  LinkMemberId frontend_;
  IpAddress link_address_;
  std::uint32_t mtu_;
  absl::flat_hash_map<LinkMemberId, Worker> workers_;
  TimePoint refresh_time_;
};

}  // namespace ipsecgw
