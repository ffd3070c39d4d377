// What a mirror holds instead of a record that it cannot read. See journal/damage-containment.md.
#pragma once

#include <optional>

#include "control_plane/store/cluster_state.h"

namespace ipsecgw {

// Each returns false for a record that parses, but that its readers could not use.
[[nodiscard]] bool is_usable_record(TunnelIndex index, const proto::TunnelRecord& tunnel);
[[nodiscard]] bool is_usable_record(Vni vni, const proto::NetworkRecord& network);
[[nodiscard]] bool is_usable_record(Vni vni, const proto::RemoteEndpointRecord& endpoint);
[[nodiscard]] bool is_usable_record(const auto& /*key*/, const auto& /*record*/) { return true; }

// Each fills an empty record with values that grant nothing. They depend only on the key and on
// revision, that of the damaged write, so all mirrors agree. False means that the record counts
// as absent.
bool fill_substitute(std::uint32_t index, Revision revision, proto::LeaseRecord& lease);
bool fill_substitute(const std::string& name, Revision revision, proto::TenantRecord& tenant);
bool fill_substitute(Vni vni, Revision revision, proto::NetworkRecord& network);
bool fill_substitute(TunnelIndex index, Revision revision, proto::TunnelRecord& tunnel);
bool fill_substitute(TunnelIndex index, Revision revision, proto::AssignmentRecord& assignment);
bool fill_substitute(TunnelIndex index, Revision revision, proto::PlacementRecord& placement);
bool fill_substitute(TunnelIndex index, Revision revision, proto::SessionRecord& session);
bool fill_substitute(std::uint32_t index, Revision revision, proto::HandshakeClaimsRecord& bucket);
bool fill_substitute(const auto& /*key*/, Revision /*revision*/, auto& /*record*/) { return false; }

}  // namespace ipsecgw
