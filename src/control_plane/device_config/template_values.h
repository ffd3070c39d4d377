#pragma once

#include <nlohmann/json.hpp>

#include "control_plane/ike/network_selectors.h"
#include "proto/membership.pb.h"
#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw {

// All that a device's configuration depends on.
struct DeviceTunnel {
  const proto::TenantRecord& tenant;
  const proto::NetworkRecord& network;
  const proto::TunnelRecord& record;
  const ike::TunnelSelectors& selectors;
  const ike::TunnelSelectors& policy_selectors;  // A result of make_policy_selectors().
  const proto::FrontendGroupRecord& group;
  ByteSpan psk;
  ByteSpan ppk;  // Empty for none.
};

[[nodiscard]] nlohmann::ordered_json describe_prefix(const IpPrefix& prefix);

// Returns the values that a template may name. capabilities is the content of a device's JSON file.
// Users' text is included only if the device reads each of its characters as text.
[[nodiscard]] Expected<nlohmann::ordered_json> make_template_values(
    const nlohmann::ordered_json& capabilities, const DeviceTunnel& tunnel);

}  // namespace ipsecgw
