#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "data_plane/node/packet_path/egress_switches.h"
#include "data_plane/node/packet_path/stage_context.h"
#include "data_plane/node/tunnel_table.h"

namespace ipsecgw {

// Keeps the records of sa_records.h equal to what their tunnels imply. A record is outdated by
//  - any other access to its tunnel (TunnelTable::find_cached_sa()),
//  - a change of its SA's peer, or
//  - a new generation, which follows a change of the front ends, the path MTUs or the next hops.
// An SA has no current record while its packets need the stages.
class RecordCache {
 public:
  // Every argument must outlive this object.
  RecordCache(TunnelTable& tunnels, StageContext& context, EgressSwitches& egress_switches)
      : tunnels_(tunnels), context_(context), egress_switches_(egress_switches) {}

  // Call it before each batch.
  void update_generation();

  // Returns the newest SA of a tunnel, or null. Its records may be outdated.
  [[nodiscard]] InstalledSa* find_newest_sa(TunnelIndex index) {
    return tunnels_.find_cached_sa(index);
  }
  [[nodiscard]] bool is_current(const SaRecord& record) const {
    return record.generation == generation_;
  }
  // Each returns whether the record is current afterwards. The tunnel of sa has passed
  // find_newest_sa() since the last other access to it.
  bool update_inbound_record(InstalledSa& sa) {
    return is_current(sa.inbound_record) || build_inbound_record(sa);
  }
  bool update_outbound_record(InstalledSa& sa) {
    return is_current(sa.outbound_record) || build_outbound_record(sa);
  }

  // For the packets that no record covers. The result is valid until the next call of any method.
  [[nodiscard]] const FrameTemplate& get_vtep_template(const HostedTunnel& tunnel,
                                                       const NextHop& next_hop);

 private:
  [[nodiscard]] bool can_use_fast_path(HostedTunnel& tunnel, const InstalledSa& sa) const;
  bool build_inbound_record(InstalledSa& sa);
  bool build_outbound_record(InstalledSa& sa);

  TunnelTable& tunnels_;
  StageContext& context_;
  EgressSwitches& egress_switches_;
  std::uint32_t generation_ = 1;
  std::tuple<std::uint32_t, std::uint32_t, std::uint32_t> versions_;
  absl::flat_hash_map<std::pair<const GroupEndpoints*, Endpoint>, FrameTemplate> vtep_templates_;
};

}  // namespace ipsecgw
