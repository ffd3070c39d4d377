// The legs of `tunnel diagnose` that find a path which silently drops large packets.
#pragma once

#include "control_plane/api/diagnosis_finding.h"
#include "control_plane/scheduler/path_checker.h"

namespace ipsecgw {

// Makes request probe with the largest packets that tunnel sends.
void add_mtu_probes(const ControllerContext& context, const proto::TunnelRecord& tunnel,
                    proto::PathCheckRequest& request);

// For both, responses are those to request, which has passed add_mtu_probes().
[[nodiscard]] Finding check_device_mtu(const ControllerContext& context,
                                       const proto::TunnelRecord& tunnel,
                                       const proto::PathCheckRequest& request,
                                       const PathChecker::Responses& responses);
[[nodiscard]] Finding check_vtep_mtu(const proto::PathCheckRequest& request,
                                     const PathChecker::Responses& responses);

}  // namespace ipsecgw
