#include "control_plane/membership/node_records.h"

namespace ipsecgw {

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

bool is_ledger_obsolete(const ClusterState& state, const OwnerId& owner) {
  const proto::NodeRecord* record = state.nodes.find_record(owner);
  return record == nullptr || record->state() == proto::OWNER_STATE_LOST;
}

proto::WitnessCandidate make_witness_candidate(const ClusterState& state,
                                               const proto::NodeDescriptor& node) {
  proto::WitnessCandidate candidate;
  *candidate.mutable_witness()->mutable_incarnation() = node.incarnation();
  *candidate.mutable_witness()->mutable_endpoint() = node.witness_endpoint();
  candidate.mutable_witness()->set_name(node.name());
  candidate.set_failure_domain(node.failure_domain());
  candidate.set_rack(node.rack());
  candidate.set_is_draining(state.is_node_draining(node.name()));
  return candidate;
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
