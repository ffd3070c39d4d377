// The migration changes the mod_revision of every record. This keeps what the old one implied.
#include <algorithm>

#include "control_plane/migration/migrated_records.h"
#include "proto/configuration.pb.h"
#include "proto/handshake_claim.pb.h"
#include "proto/history.pb.h"
#include "proto/session.pb.h"

namespace ipsecgw::migration {
namespace {

void store_session_revisions(MigratedRecords& records) {
  records.update_table<proto::SessionRecord>("sessions", [](const auto& /*key*/, auto& stored) {
    proto::SessionRecord& session = stored.record;
    if (session.handshake_revision() == 0) session.set_handshake_revision(stored.mod_revision);
    if (session.policy_revision() == 0) session.set_policy_revision(stored.mod_revision);
  });
}

// A bucket that names a revision after its own write came from another store, in a backup of
// release 0.2.0. It covers no handshake of this store, and would refuse new ones.
void erase_foreign_claims(MigratedRecords& records) {
  constexpr std::string_view table = "handshake_claims";
  for (const auto& [key, stored] : records.read_table<proto::HandshakeClaimsRecord>(table)) {
    Revision max_revision = stored.record.min_sa_init_revision();
    for (const proto::HandshakeClaim& claim : stored.record.claims()) {
      max_revision = std::max(max_revision, claim.sa_init_revision());
    }
    if (max_revision > stored.mod_revision) records.erase_record(table, key);
  }
}

// A transfer does not concern a tunnel that got its index later. No tunnel has index 0.
void clear_reused_transfer_indexes(MigratedRecords& records) {
  const auto tunnels = records.read_table<proto::TunnelRecord>("tunnels");
  records.update_table<proto::TransferGroupRecord>(
      "transfer_groups", [&](const auto& /*key*/, auto& stored) {
        for (std::uint32_t& index : *stored.record.mutable_tunnel_indexes()) {
          const auto tunnel = tunnels.find(format_key(index));
          if (tunnel != tunnels.end() && tunnel->second.create_revision > stored.mod_revision) {
            index = 0;
          }
        }
      });
}

}  // namespace

void convert_revisions(MigratedRecords& records) {
  store_session_revisions(records);
  erase_foreign_claims(records);
  clear_reused_transfer_indexes(records);
}

}  // namespace ipsecgw::migration
