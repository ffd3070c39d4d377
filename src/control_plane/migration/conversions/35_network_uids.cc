// Gives each network a uid. Only running processes compare it, so a store and its backup may
// differ.
#include "control_plane/migration/migrated_records.h"
#include "proto/configuration.pb.h"

namespace ipsecgw::migration {

void convert_network_uids(MigratedRecords& records) {
  records.update_table<proto::NetworkRecord>("networks", [&](const auto& /*key*/, auto& stored) {
    stored.record.set_uid(records.get_random().generate_integer<NetworkUid>() | 1U);
  });
}

}  // namespace ipsecgw::migration
