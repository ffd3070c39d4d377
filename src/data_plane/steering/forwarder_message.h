#pragma once

#include "data_plane/steering/network_configuration.h"
#include "proto/control.pb.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

using NetworkConfigurations = std::vector<std::pair<Vni, NetworkConfiguration>>;

// A control message in the form that a packet thread applies. The conversion does the work that
// grows with a network's routes, so it belongs on the control thread.
struct ForwarderMessage {
  // NOLINTNEXTLINE(google-explicit-constructor): a caller with one thread needs no separate step.
  ForwarderMessage(proto::ControlMessage message) : body(std::move(message)) {
    if (!body.has_steering_update()) return;
    for (const proto::NetworkRecord& record :
         std::exchange(*body.mutable_steering_update()->mutable_networks(), {})) {
      networks.emplace_back(record.vni(), record);
    }
  }

  proto::ControlMessage body;  // Without the networks of a SteeringUpdate.
  NetworkConfigurations networks;
};

}  // namespace ipsecgw
