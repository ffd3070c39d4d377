#pragma once

#include <map>
#include <set>

#include "control_plane/shard/pacing.h"
#include "control_plane/shard/write_behind_queue.h"

namespace ipsecgw {

// Brings one kind of a tunnel's records to every controller's mirror, and afterwards to the store.
// store/record_order.h decides between two versions, so neither the order of delivery nor a second
// publisher matters. Its memory is bounded by the number of tunnels for each peer.
template <typename Record>
class RecordReplicator {
 public:
  // A batch ends after the record that reaches it.
  static constexpr std::size_t max_batch_byte_count = std::size_t{256} << 10U;

  // table is one of context.state. Every reference must outlive this object.
  RecordReplicator(ControllerContext& context, Table<TunnelIndex, Record>& table,
                   ShardTelemetry& telemetry);

  // Applies record in a later task, so the caller's pointers into the mirror stay valid. The
  // table's listeners then run, unless the mirror has a newer record. The tunnel must exist.
  void publish_record(TunnelIndex index, Record record);
  // Whether a record of the tunnel waits for that task.
  [[nodiscard]] bool is_publishing(TunnelIndex index) const { return queued_.contains(index); }

  // After each change, every peer gets all unstored records, since their publisher may have failed
  // before it reached all controllers.
  void set_peers(const std::set<IncarnationId>& peers);
  void set_shard_held(ShardIndex shard_index, bool is_held) {
    write_queue_.set_shard_held(shard_index, is_held);
  }
  // Ignores the batches of other tables.
  void handle_batch(const IncarnationId& sender, const proto::RecordBatch& batch);

 private:
  struct Update {
    std::uint64_t tunnel_uid = 0;
    Revision revision = 0;  // Of the mirror that it came from.
    Record record;
  };

  struct Peer {
    absl::btree_set<TunnelIndex> changed_indexes;
    absl::btree_set<TunnelIndex> backlog_indexes;  // They follow changed_indexes.
    std::vector<TunnelIndex> unacknowledged_indexes;
    std::uint64_t sequence_number = 0;
    ResendSchedule schedule;
  };

  void apply_queued_records();
  // Defers an update that names records which the mirror has yet to receive.
  void apply_update(TunnelIndex index, Update update);
  void apply_deferred_updates();
  void send_batches();
  void send_batch(const IncarnationId& recipient, Peer& peer);

  ControllerContext& context_;
  Table<TunnelIndex, Record>& table_;
  WriteBehindQueue<Record> write_queue_;
  std::map<TunnelIndex, Update> queued_;
  std::map<TunnelIndex, Update> deferred_;
  std::map<IncarnationId, Peer> peers_;
  std::uint64_t batch_count_ = 0;
  Timer apply_timer_{context_.loop};
  Timer deferral_timer_{context_.loop};
  Timer resend_timer_{context_.loop};
};

}  // namespace ipsecgw
