#pragma once

#include <bitset>

#include "control_plane/shard/shard_telemetry.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Stores the unstored records of the shards that this controller holds. No packet and no response
// waits for it. Each write is conditional on the stored value that the mirror has seen, so it never
// replaces a newer record, whoever wrote that. The store client batches the writes.
template <typename Record>
class WriteBehindQueue {
 public:
  static constexpr std::size_t max_write_count = 1024;  // In flight.
  // After an unknown outcome, one write at a time probes the store, with this pause.
  static constexpr Duration retry_delay = 100ms;

  // Every reference must outlive this object.
  WriteBehindQueue(ControllerContext& context, const Table<TunnelIndex, Record>& table,
                   ShardTelemetry& telemetry);

  void set_shard_held(ShardIndex shard_index, bool is_held);

 private:
  void schedule_writes(Duration delay);
  void start_writes();
  void start_write(TunnelIndex index);

  ControllerContext& context_;
  const Table<TunnelIndex, Record>& table_;
  ShardTelemetry& telemetry_;
  std::bitset<shard_count> held_shards_;
  bool has_new_shard_ = false;
  absl::btree_set<TunnelIndex> waiting_indexes_;
  absl::btree_set<TunnelIndex> written_indexes_;  // In flight.
  TunnelIndex last_index_ = 0;  // Tunnels take turns in the order of their indexes.
  bool is_store_answering_ = true;
  Timer timer_{context_.loop};
  Subscription subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
