#include "control_plane/store/damaged_records.h"

#include "control_plane/store/first_epoch.h"
#include "shared/common/message_validation.h"

namespace ipsecgw {

bool is_usable_record(TunnelIndex index, const proto::TunnelRecord& tunnel) {
  return tunnel.index() == index && has_valid_addresses(tunnel);
}

bool is_usable_record(Vni vni, const proto::NetworkRecord& network) {
  return network.vni() == vni && has_valid_addresses(network);
}

bool is_usable_record(Vni vni, const proto::RemoteEndpointRecord& endpoint) {
  return endpoint.vni() == vni && has_valid_addresses(endpoint);
}

// The lease is vacant. Each earlier epoch took one revision.
bool fill_substitute(std::uint32_t /*index*/, Revision revision, proto::LeaseRecord& lease) {
  lease.set_epoch(revision);
  return true;
}

// The tenant trusts no authority and can add no tunnel. No other tenant of its name has that uid.
bool fill_substitute(const std::string& name, Revision revision, proto::TenantRecord& tenant) {
  tenant.set_name(name);
  tenant.set_uid(revision);
  tenant.set_max_tunnels(0);
  return true;
}

// The network has no tenant, and no front-end group steers it.
bool fill_substitute(Vni vni, Revision /*revision*/, proto::NetworkRecord& network) {
  network.set_vni(vni);
  return true;
}

// The index stays taken, because a shard ignores a damaged tunnel.
bool fill_substitute(TunnelIndex index, Revision /*revision*/, proto::TunnelRecord& tunnel) {
  tunnel.set_index(index);
  tunnel.set_is_deleted(true);
  return true;
}

// The tunnel stays where it is placed until the scheduler assigns it again.
bool fill_substitute(TunnelIndex /*index*/, Revision /*revision*/,
                     proto::AssignmentRecord& /*assignment*/) {
  return true;
}

// The worker has no node record, so its counters are lost. Its epoch is above every earlier
// one.
bool fill_substitute(TunnelIndex /*index*/, Revision revision, proto::PlacementRecord& placement) {
  placement.set_epoch(get_first_epoch(revision));
  return true;
}

// The owner's record has a higher version, and replaces it. If the owner has none, the shard does,
// because the session is due at once and does not decrypt.
bool fill_substitute(TunnelIndex /*index*/, Revision /*revision*/, proto::SessionRecord& session) {
  session.set_encrypted_state("malformed");
  session.set_deadline_unix_milliseconds(1);
  return true;
}

// Every lost claim counts as evicted, because its handshake began before revision.
bool fill_substitute(std::uint32_t /*index*/, Revision revision,
                     proto::HandshakeClaimsRecord& bucket) {
  bucket.set_min_sa_init_revision(revision);
  return true;
}

}  // namespace ipsecgw
