// A store that starts from old disks cannot know it, but a controller that has seen the lost writes
// can. Its SAs may have been deleted, moved or used since, so that controller ends the generation.
#pragma once

#include "control_plane/store/store.h"
#include "proto/etcd.pb.h"
#include "shared/common/random.h"

namespace ipsecgw {

// Requests that etcd evaluates against one history: that of the updates which this has recorded.
class RollbackFence {
 public:
  void record_update(const StoreUpdate& update, bool is_snapshot);

  // A snapshot gives no mark, because it comes from one member's disk, which may be corrupt.
  [[nodiscard]] HistoryMark get_history_mark() const {
    return is_write_from_snapshot_ ? HistoryMark() : last_client_write_;
  }

  // Returns zero without a readable cluster record.
  [[nodiscard]] std::uint64_t get_cluster_generation() const;

  // Whether the stored cluster record differs from the recorded one.
  [[nodiscard]] bool has_other_cluster_record(const std::string& value) const {
    return value != cluster_record_;
  }

  // Makes request fail in a store that was restored, replaced or rolled back.
  void require_history(proto::etcd::TxnRequest& request) const;

  // Returns a request that starts a new generation if the store has lost a recorded write of the
  // present one. stored_value is the store's cluster record. The request is empty if it has
  // another. With is_loss_proven, the lost write need not be a recorded one. A full store accepts
  // it. The new generation exceeds latest_generation.
  [[nodiscard]] proto::etcd::TxnRequest plan_new_generation(const std::string& stored_value,
                                                            bool is_loss_proven,
                                                            std::uint64_t latest_generation,
                                                            RandomSource& random) const;

 private:
  std::string cluster_record_;
  // Every commit of a controller writes a key of the table "clients", and none deletes one. The
  // first such key of a revision has the random ID of the batch.
  HistoryMark last_client_write_;
  bool is_write_from_snapshot_ = false;
};

}  // namespace ipsecgw
