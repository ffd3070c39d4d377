#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "data_plane/edge_probes/probe_format.h"
#include "proto/diagnosis.pb.h"
#include "proto/host_packet.pb.h"
#include "proto/session.pb.h"
#include "proto/steering.pb.h"
#include "shared/capacity/traffic_rate.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// What a front end's packet thread (Forwarder) reports to its control thread (FrontendControl).
struct ForwarderEvents {
  std::vector<proto::IkeDatagram> ike_datagrams;  // Each payload has at least an IKE header.
  std::vector<proto::HostPacket> service_packets;
  std::map<IncarnationId, proto::SteerAcknowledgement> acknowledgements;  // By controller.
  std::vector<std::pair<IncarnationId, proto::PathCheckResponse>> path_checks;
  // Set when a FrontendStatus is due. A front end whose packet thread hangs thus falls silent.
  std::optional<std::set<OwnerId>> silent_owners;
  // Set together with silent_owners.
  std::vector<OwnerId> failed_owners;                    // As in SteeringSubscription.
  std::uint64_t target_digest = 0;                       // Likewise.
  std::vector<proto::TunnelTarget> unpublished_targets;  // See SteeringTable.
  std::vector<OwnerId> responsive_joining_owners;
  std::vector<proto::LinkLoss> link_losses;
  EdgeInput edge_input;
  TrafficCount received_count;
  std::size_t node_count = 0;
  std::size_t responsive_node_count = 0;

  [[nodiscard]] bool is_empty() const {
    return ike_datagrams.empty() && service_packets.empty() && acknowledgements.empty() &&
           path_checks.empty() && !silent_owners;
  }
};

}  // namespace ipsecgw
