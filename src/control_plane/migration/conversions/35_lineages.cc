// Earlier releases stored sealed counters, and their child SAs name no lineage. Every process
// restarts for the upgrade, so all counters are lost, and the child SAs are replaced as after any
// such restart.
#include "control_plane/migration/migrated_records.h"
#include "proto/membership.pb.h"
#include "proto/placement.pb.h"
#include "proto/session.pb.h"
#include "shared/common/tenure.h"

namespace ipsecgw::migration {
namespace {

// No worker has it. The shards replace its SAs in their usual order, once they find the owner lost.
constexpr TenureId legacy_lineage = 1;

}  // namespace

void convert_lineages(MigratedRecords& records) {
  constexpr int sealed_chunk_count_field = 5;
  records.erase_table("sealed_ledgers");
  records.erase_fields("nodes", {sealed_chunk_count_field});
  records.update_table<proto::NodeRecord>("nodes", [](const auto& /*key*/, auto& stored) {
    if (stored.record.state() == proto::OWNER_STATE_SEALED) {
      stored.record.set_state(proto::OWNER_STATE_LOST);
    }
  });
  records.update_table<proto::PlacementRecord>("placements", [](const auto& /*key*/, auto& stored) {
    stored.record.set_lineage(legacy_lineage);
  });
  records.update_table<proto::SessionRecord>("sessions", [](const auto& /*key*/, auto& stored) {
    for (proto::ChildSaSummary& child : *stored.record.mutable_child_sas()) {
      child.DiscardUnknownFields();
      child.set_lineage(legacy_lineage);
    }
  });
}

}  // namespace ipsecgw::migration
