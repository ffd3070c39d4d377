// Erases the leases of shards, which are no longer stored. The scheduler's lease stays.
#include "control_plane/migration/migrated_records.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw::migration {

void convert_shard_leases(MigratedRecords& records) {
  for (std::uint32_t index = 0; index < scheduler_lease_index; ++index) {
    records.erase_record("leases", format_key(index));
  }
}

}  // namespace ipsecgw::migration
