#include "control_plane/membership/node_records.h"

namespace ipsecgw {

bool contains_witness(const proto::WitnessSet& set, const IncarnationId& witness) {
  return std::any_of(set.witnesses().begin(), set.witnesses().end(), [&](const auto& member) {
    return to_incarnation_id(member.incarnation()) == witness;
  });
}

std::vector<const proto::Witness*> get_required_witnesses(const proto::NodeRecord& record) {
  std::vector<const proto::Witness*> witnesses;
  if (record.state() == proto::OWNER_STATE_LOST) return witnesses;
  for (const proto::Witness& witness : record.witness_set().witnesses()) {
    witnesses.push_back(&witness);
  }
  for (const proto::Witness& witness : record.proposed_witness_set().witnesses()) {
    if (!contains_witness(record.witness_set(), to_incarnation_id(witness.incarnation()))) {
      witnesses.push_back(&witness);
    }
  }
  return witnesses;
}

OwnersByName index_live_owners(const ClusterState& state) {
  OwnersByName owners;
  for (const auto& [owner, entry] : state.nodes.get_entries()) {
    if (!is_live(entry.record)) continue;
    const auto [iterator, is_new] = owners.emplace(entry.record.node().name(), owner);
    if (!is_new &&
        state.nodes.find_entry(iterator->second)->create_revision < entry.create_revision) {
      iterator->second = owner;
    }
  }
  return owners;
}

}  // namespace ipsecgw
