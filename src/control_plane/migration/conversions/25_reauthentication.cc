// Releases before 0.4.0 did not store which change of the tunnel's reauth_lifetime an IKE SA has
// handled. An SA that was stored after that change has handled it, or is newer.
#include <algorithm>

#include "control_plane/migration/migrated_records.h"
#include "control_plane/store/tunnel_secrets.h"
#include "proto/ike.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw::migration {

void convert_reauthentication(MigratedRecords& records) {
  const MasterKey* master_key = records.get_master_key();
  if (master_key == nullptr) return;
  auto sessions = records.read_table<proto::SessionRecord>("sessions");
  for (const auto& [key, tunnel] : records.read_table<proto::TunnelRecord>("tunnels")) {
    const std::uint64_t change_count = tunnel.record.reauth_lifetime_change_count();
    const auto stored = sessions.find(key);
    if (change_count == 0 || stored == sessions.end()) continue;
    // A restore into another store lowers the record's revision, but not the counter in the record.
    const Revision change_revision =
        std::min(static_cast<Revision>(change_count), tunnel.mod_revision);
    if (stored->second.mod_revision <= change_revision) continue;

    proto::SessionRecord& session = stored->second.record;
    const std::string context = get_secret_context(session_state_label, tunnel.record);
    const auto plaintext = master_key->decrypt_secret(context, session.encrypted_state());
    proto::ike::Session state;
    if (!plaintext || !state.ParseFromArray(plaintext->data(), static_cast<int>(plaintext->size())))
      continue;
    for (auto& sa : *state.mutable_ike_sas()) {
      if (!sa.has_lifetime_change_count()) sa.set_lifetime_change_count(change_count);
    }
    session.set_encrypted_state(master_key->encrypt_secret(
        context, as_byte_span(state.SerializeAsString()), records.get_random()));
    records.put_record("sessions", key, session);
  }
}

}  // namespace ipsecgw::migration
