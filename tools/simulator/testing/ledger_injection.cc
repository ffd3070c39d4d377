#include "simulator/testing/ledger_injection.h"

#include "shared/common/proto_conversion.h"
#include "shared/common/testing/seeded_random.h"
#include "shared/ledger/ledger_message.h"
#include "shared/ledger/node_channel.h"

namespace ipsecgw::simulator {

void raise_outbound_limits(Cluster& cluster, TunnelIndex index, std::uint64_t limit) {
  const ClusterState& state = cluster.store.get_state();
  const proto::PlacementRecord& placement = *state.placements.find_record(index);
  const WorkerId worker = to_worker_id(placement.worker());
  Bytes payload(UpdateHeader::encoded_size);
  write_update_header({.worker = worker, .plan_version = 1, .number = 1, .round = ~LedgerRound{0}},
                      payload);
  for (const proto::ChildSaSummary& child : state.sessions.find_record(index)->child_sas()) {
    append_record({.tenure = make_tenure_id(worker, index, placement.epoch()),
                   .sa_id = child.sa_id(),
                   .outbound_limit = limit},
                  payload);
  }

  const proto::NodeRecord& owner = *state.nodes.find_record(worker.owner);
  const Endpoint source{to_endpoint(owner.node().witness_endpoint()).address, 1};
  const auto socket =
      cluster.network.get_datagram_network().open_socket(source, [](const auto& /*datagrams*/) {});
  SeededRandom random(limit);
  NodeChannel channel(IncarnationId::generate(random), cluster.master_key.derive_key("ledger"),
                      min_node_mtu, random, *socket);
  for (const proto::Witness& witness : owner.witness_set().witnesses()) {
    channel.queue_message(
        NodeMessageKind::ledger_update,
        {to_incarnation_id(witness.incarnation()), to_endpoint(witness.endpoint())}, payload);
  }
  channel.flush_messages();
}

}  // namespace ipsecgw::simulator
