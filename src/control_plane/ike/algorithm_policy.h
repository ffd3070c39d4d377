// The algorithms that a tunnel's configuration may list, and the policy that it stands for.
#pragma once

#include "control_plane/ike/policy.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::ike {

// Each has every algorithm that a tunnel can allow.
[[nodiscard]] IkePolicy make_widest_ike_policy();
[[nodiscard]] EspPolicy make_widest_esp_policy();

// The KEMs of this build, and then none.
[[nodiscard]] std::vector<Kem> list_supported_kems();

// Returns the default policy with each one of the weak algorithms added.
[[nodiscard]] std::vector<IkePolicy> list_ike_policies_with_one_weak_algorithm();

// Each ignores algorithms that a later release has stored. A list without others has its default.
[[nodiscard]] IkePolicy make_ike_policy(const proto::TunnelRecord& tunnel);
[[nodiscard]] EspPolicy make_esp_policy(const proto::TunnelRecord& tunnel);

// What the gateway calls the tunnel's PPK when it initiates.
[[nodiscard]] const std::string& get_ppk_id(const proto::TunnelRecord& tunnel);

// Returns what the packet path may have to run for a child under policy.
[[nodiscard]] std::vector<proto::EspCipher> list_esp_ciphers(const EspPolicy& policy);

}  // namespace ipsecgw::ike
