#pragma once

#include <map>

#include "data_plane/steering/node_links.h"
#include "proto/diagnosis.pb.h"

namespace ipsecgw {

// Charges a front end's drops to tunnels and networks. A tunnel's go to its worker, which adds them
// to the tunnel's stored totals. A network's stay here for path checks.
class DropAccounts {
 public:
  // Every argument must outlive this object.
  DropAccounts(const SteeringTable& table, LinkPort& port, const NodeLinks& node_links)
      : table_(table), port_(port), node_links_(node_links) {}

  // Ignores a verdict that precedes the lookup of the packet's tunnel or network.
  void count_verdict(const SteeringPacket& packet, SteeringVerdict verdict,
                     std::uint64_t packet_count = 1);
  void count_tunnel_drop(TunnelIndex index, DropReason reason, std::uint64_t packet_count = 1);

  // Writes the reports that are due to the port. Call it in every iteration.
  void send_reports(TimePoint current_time);
  void remove_network(Vni vni);
  void add_network_drops(Vni vni, proto::PathCheckResponse& response) const;

 private:
  struct TunnelDrops {
    NetworkUid network_uid =
        0;  // Detects that the index has passed to a tunnel of another network.
    std::uint64_t packet_count = 0;
  };
  struct NetworkDrops {
    std::uint64_t packet_count = 0;
    TimePoint last_time;
    SteeringAddress last_source{};
  };

  // Returns false if the tunnel has no worker that can take the report yet.
  bool send_report(TunnelIndex index, DropReason reason, const TunnelDrops& drops);

  const SteeringTable& table_;
  LinkPort& port_;
  const NodeLinks& node_links_;
  std::map<std::pair<TunnelIndex, DropReason>, TunnelDrops> unreported_drops_;
  std::map<std::pair<Vni, DropReason>, NetworkDrops> network_drops_;
  TimePoint current_time_;
  TimePoint report_time_;
};

}  // namespace ipsecgw
