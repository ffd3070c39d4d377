// Independent transactions that travel to etcd as one request.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "control_plane/store/rollback_fence.h"
#include "control_plane/store/store.h"
#include "proto/etcd.pb.h"

namespace ipsecgw {

void add_comparison(proto::etcd::TxnRequest& request, const std::string& key,
                    proto::etcd::Compare::Result result, Revision mod_revision);
void add_put(proto::etcd::TxnRequest& request, const std::string& key, const std::string& value);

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
  // Nests every put, which lets a store in QuotaState::exceeded apply the request.
  void exempt_from_quota();

  // The caller has seen every update up to watch_revision, and find_outcomes() found none in them.
  // The request also requires the history that fence has recorded.
  [[nodiscard]] const proto::etcd::TxnRequest& prepare_request(Revision watch_revision,
                                                               const RollbackFence& fence = {});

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
