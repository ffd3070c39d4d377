#include "control_plane/shard/record_replicator.h"

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr Duration deferral_interval = 10ms;

// A tunnel without an assignment has left the nodes for good.
bool accepts_record(const ClusterState& state, TunnelIndex index, const proto::PlacementRecord&) {
  return state.assignments.find_entry(index) != nullptr;
}
bool accepts_record(const ClusterState&, TunnelIndex, const proto::SessionRecord&) { return true; }

// An owner without a record counts as lost, and a joining one as unusable.
bool names_unknown_owner(const ClusterState& state, const proto::PlacementRecord& placement) {
  const auto is_unknown = [&](const proto::WorkerId& worker) {
    const proto::NodeRecord* node = state.nodes.find_record(to_owner_id(worker.owner()));
    return node == nullptr || node->state() < proto::OWNER_STATE_ACTIVE;
  };
  return is_unknown(placement.worker()) ||
         (placement.has_standby() && is_unknown(placement.standby()));
}
bool names_unknown_owner(const ClusterState&, const proto::SessionRecord&) { return false; }

}  // namespace

template <typename Record>
RecordReplicator<Record>::RecordReplicator(ControllerContext& context,
                                           Table<TunnelIndex, Record>& table,
                                           ShardTelemetry& telemetry)
    : context_(context), table_(table), write_queue_(context, table, telemetry) {}

template <typename Record>
void RecordReplicator<Record>::publish_record(TunnelIndex index, Record record) {
  const ClusterState& state = context_.state;
  queued_[index] = {state.tunnels.find_record(index)->uid(), state.get_revision(),
                    std::move(record)};
  if (!apply_timer_.is_pending()) apply_timer_.start_once(0s, [this] { apply_queued_records(); });
}

template <typename Record>
void RecordReplicator<Record>::apply_queued_records() {
  for (auto& [index, update] : std::exchange(queued_, {})) {
    apply_update(index, std::move(update));
    for (auto& [incarnation, peer] : peers_) peer.changed_indexes.insert(index);
  }
  send_batches();
}

template <typename Record>
void RecordReplicator<Record>::apply_update(TunnelIndex index, Update update) {
  const ClusterState& state = context_.state;
  const proto::TunnelRecord* tunnel = state.tunnels.find_record(index);
  const bool is_accepted = tunnel != nullptr && tunnel->uid() == update.tunnel_uid &&
                           accepts_record(state, index, update.record);
  if (state.get_revision() >= update.revision ||
      (is_accepted && !names_unknown_owner(state, update.record))) {
    if (is_accepted) table_.apply_unstored(index, update.record);
    return;
  }
  Update& deferred = deferred_[index];
  if (deferred.tunnel_uid == update.tunnel_uid
          ? merge_unstored(update.record, &deferred.record).has_value()
          : update.revision >= deferred.revision) {
    deferred = std::move(update);
  }
  if (!deferral_timer_.is_pending()) {
    deferral_timer_.start_once(deferral_interval, [this] { apply_deferred_updates(); });
  }
}

template <typename Record>
void RecordReplicator<Record>::apply_deferred_updates() {
  for (auto& [index, update] : std::exchange(deferred_, {})) apply_update(index, std::move(update));
}

template <typename Record>
void RecordReplicator<Record>::set_peers(const std::set<IncarnationId>& peers) {
  const auto is_removed = [&](const auto& entry) { return !peers.contains(entry.first); };
  if (std::erase_if(peers_, is_removed) == 0 && peers_.size() == peers.size()) return;
  for (const IncarnationId& peer : peers) peers_[peer].backlog_indexes = table_.get_unstored_keys();
  send_batches();
}

template <typename Record>
void RecordReplicator<Record>::handle_batch(const IncarnationId& sender,
                                            const proto::RecordBatch& batch) {
  if (batch.table() != table_.get_prefix()) return;
  if (batch.is_acknowledgement()) {
    const auto peer = peers_.find(sender);
    if (peer == peers_.end() || peer->second.sequence_number != batch.sequence_number()) return;
    peer->second.unacknowledged_indexes.clear();
    return send_batches();
  }
  for (const proto::ReplicatedRecord& replicated : batch.records()) {
    Update update{replicated.tunnel_uid(), batch.revision()};
    if (update.record.ParseFromString(replicated.record())) {
      apply_update(replicated.tunnel_index(), std::move(update));
    }
  }
  proto::ControlMessage message;
  proto::RecordBatch& acknowledgement = *message.mutable_shard_message()->mutable_record_batch();
  acknowledgement.set_table(batch.table());
  acknowledgement.set_sequence_number(batch.sequence_number());
  acknowledgement.set_is_acknowledgement(true);
  context_.transport.send_message(sender, std::move(message));
}

template <typename Record>
void RecordReplicator<Record>::send_batches() {
  bool awaits_acknowledgement = false;
  for (auto& [incarnation, peer] : peers_) {
    send_batch(incarnation, peer);
    awaits_acknowledgement |= !peer.unacknowledged_indexes.empty();
  }
  if (awaits_acknowledgement && !resend_timer_.is_pending()) {
    resend_timer_.start_once(ResendSchedule::min_interval, [this] { send_batches(); });
  }
}

template <typename Record>
void RecordReplicator<Record>::send_batch(const IncarnationId& recipient, Peer& peer) {
  const bool is_new_batch = peer.unacknowledged_indexes.empty();
  if (is_new_batch) {
    if (peer.changed_indexes.empty() && peer.backlog_indexes.empty()) return;
    peer.sequence_number = ++batch_count_;
    peer.schedule = {};
  }
  if (!peer.schedule.start_attempt(context_.loop.get_time())) return;

  proto::ControlMessage message;
  proto::RecordBatch& batch = *message.mutable_shard_message()->mutable_record_batch();
  batch.set_table(table_.get_prefix());
  batch.set_sequence_number(peer.sequence_number);
  batch.set_revision(context_.state.get_revision());
  std::size_t byte_count = 0;
  const auto append_record = [&](TunnelIndex index) {
    const proto::TunnelRecord* tunnel = context_.state.tunnels.find_record(index);
    const Stored<Record>* entry = table_.find_entry(index);
    if (tunnel == nullptr || entry == nullptr || entry->is_damaged) return;
    proto::ReplicatedRecord& replicated = *batch.add_records();
    replicated.set_tunnel_index(index);
    replicated.set_tunnel_uid(tunnel->uid());
    replicated.set_record(entry->record.SerializeAsString());
    byte_count += replicated.record().size();
  };
  for (const TunnelIndex index : peer.unacknowledged_indexes) append_record(index);
  for (absl::btree_set<TunnelIndex>* indexes : {&peer.changed_indexes, &peer.backlog_indexes}) {
    while (is_new_batch && !indexes->empty() && byte_count < max_batch_byte_count) {
      append_record(peer.unacknowledged_indexes.emplace_back(*indexes->begin()));
      indexes->erase(indexes->begin());
    }
  }
  context_.transport.send_message(recipient, std::move(message));
}

template class RecordReplicator<proto::PlacementRecord>;
template class RecordReplicator<proto::SessionRecord>;

}  // namespace ipsecgw
