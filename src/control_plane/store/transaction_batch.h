// Independent transactions that travel to etcd as one request.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "control_plane/store/store.h"
#include "proto/etcd.pb.h"

namespace ipsecgw {

// The request writes batch_id to slot_key, on the condition that nobody has written slot_key since
// a revision that the client has seen. Therefore:
// - It may be sent to any number of members, and is applied at most once, however late a copy is.
// - The update that contains the write to slot_key shows the outcome of each transaction, so a lost
//   response does not make an outcome unknown.
class TransactionBatch {
 public:
  TransactionBatch(std::string slot_key, std::string batch_id);

  // Returns false, and changes nothing, if transaction does not fit or is not independent. etcd
  // evaluates all conditions of a request before any write, so they must not name another's writes.
  [[nodiscard]] bool add_transaction(const Transaction& transaction);
  [[nodiscard]] bool is_full() const;

  // The caller has seen every update up to watch_revision, and find_outcomes() found none in them.
  // It also requires the cluster record to have the value cluster_record, unless that is empty, so
  // it is never applied to a store that was restored or replaced.
  [[nodiscard]] const proto::etcd::TxnRequest& prepare_request(
      Revision watch_revision, const std::string& cluster_record = {});

  // Returns one outcome per transaction, in order, if update settles this batch.
  [[nodiscard]] std::optional<std::vector<CommitOutcome>> find_outcomes(const StoreUpdate& update,
                                                                        bool is_snapshot) const;

 private:
  [[nodiscard]] bool is_independent(const Transaction& transaction) const;

  std::string slot_key_;
  std::string batch_id_;
  proto::etcd::TxnRequest request_;
  std::size_t byte_count_ = 0;
  absl::flat_hash_set<std::string> compared_keys_;
  absl::flat_hash_set<std::string> written_keys_;
  std::vector<std::string> marker_keys_;  // For each transaction, one key that it puts.
};

}  // namespace ipsecgw
