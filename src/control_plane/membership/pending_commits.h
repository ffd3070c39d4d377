#pragma once

#include <set>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Commits transactions under a lease, and tracks the one in flight for each key.
template <typename Key>
class PendingCommits {
 public:
  // on_completion runs after each transaction, whatever its outcome.
  PendingCommits(Store& store, Lease lease, Task on_completion)
      : store_(store), lease_(std::move(lease)), on_completion_(std::move(on_completion)) {}

  [[nodiscard]] bool contains(const Key& key) const { return keys_.contains(key); }

  // Requires !contains(key).
  void commit_transaction(const Key& key, Transaction transaction) {
    keys_.insert(key);
    transaction.conditions.push_back(lease_.condition);
    transaction.priority = CommitPriority::membership;
    store_.commit_transaction(std::move(transaction),
                              scope_.bind_callback([this, key](CommitOutcome /*outcome*/) {
                                keys_.erase(key);
                                on_completion_();
                              }));
  }

 private:
  Store& store_;
  Lease lease_;
  Task on_completion_;
  std::set<Key> keys_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
