#include "control_plane/store/transaction_batch.h"

#include <algorithm>

#include "control_plane/store/record_key.h"

namespace ipsecgw {
namespace {

namespace etcd = proto::etcd;

// etcd's default --max-txn-ops of 128 bounds the outer operations plus those of one nested
// transaction. One outer operation writes the slot.
constexpr std::size_t max_transaction_count = 128 - Transaction::max_operation_count - 1;

}  // namespace

void add_comparison(etcd::TxnRequest& request, const std::string& key, etcd::Compare::Result result,
                    Revision mod_revision) {
  etcd::Compare& comparison = *request.add_compare();
  comparison.set_key(key);
  comparison.set_target(etcd::Compare::MOD);
  comparison.set_result(result);
  comparison.set_mod_revision(mod_revision);
}

void add_put(etcd::TxnRequest& request, const std::string& key, const std::string& value) {
  etcd::PutRequest& put = *request.add_success()->mutable_put();
  put.set_key(key);
  put.set_value(value);
}

TransactionBatch::TransactionBatch(std::string slot_key, std::string batch_id)
    : slot_key_(std::move(slot_key)), batch_id_(std::move(batch_id)) {
  add_put(request_, slot_key_, batch_id_);
}

bool TransactionBatch::add_transaction(const Transaction& transaction) {
  const std::size_t byte_count = byte_count_ + get_byte_count(transaction);
  if (is_full() || byte_count > Transaction::max_byte_count || !is_independent(transaction)) {
    return false;
  }
  byte_count_ = byte_count;

  etcd::TxnRequest& nested = *request_.add_success()->mutable_txn();
  for (const StoreCondition& condition : transaction.conditions) {
    compared_keys_.insert(condition.key);
    add_comparison(nested, condition.key, etcd::Compare::EQUAL, condition.mod_revision);
  }
  std::string marker_key;
  for (const StoreWrite& write : transaction.writes) {
    written_keys_.insert(write.key);
    if (write.value) {
      add_put(nested, write.key, *write.value);
      marker_key = write.key;
    } else {
      nested.add_success()->mutable_delete_range()->set_key(write.key);
    }
  }
  if (marker_key.empty()) {
    marker_key = fmt::format("{}/{}", slot_key_, marker_keys_.size());
    add_put(nested, marker_key, "");
  }
  marker_keys_.push_back(std::move(marker_key));
  return true;
}

bool TransactionBatch::is_full() const { return marker_keys_.size() == max_transaction_count; }

void TransactionBatch::exempt_from_quota() {
  etcd::TxnRequest slot_write;
  add_put(slot_write, slot_key_, batch_id_);
  *request_.mutable_success(0)->mutable_txn() = std::move(slot_write);
}

bool TransactionBatch::is_independent(const Transaction& transaction) const {
  const auto is_written = [&](const auto& operation) {
    return written_keys_.contains(operation.key);
  };
  const auto is_accessed = [&](const StoreWrite& write) {
    return is_written(write) || compared_keys_.contains(write.key);
  };
  return std::none_of(transaction.conditions.begin(), transaction.conditions.end(), is_written) &&
         std::none_of(transaction.writes.begin(), transaction.writes.end(), is_accessed);
}

const etcd::TxnRequest& TransactionBatch::prepare_request(Revision watch_revision,
                                                          const RollbackFence& fence) {
  request_.clear_compare();
  add_comparison(request_, slot_key_, etcd::Compare::LESS, watch_revision + 1);
  fence.require_history(request_);
  return request_;
}

std::optional<std::vector<CommitOutcome>> TransactionBatch::find_outcomes(const StoreUpdate& update,
                                                                          bool is_snapshot) const {
  const auto slot_event =
      std::find_if(update.events.begin(), update.events.end(),
                   [&](const StoreEvent& event) { return event.key == slot_key_; });
  if (slot_event == update.events.end()) return std::nullopt;
  const bool is_applied = slot_event->value == batch_id_;
  if (!is_applied && !is_snapshot) return std::nullopt;

  absl::flat_hash_set<std::string_view> put_keys;
  for (const StoreEvent& event : update.events) {
    if (is_applied && event.value && event.mod_revision == slot_event->mod_revision) {
      put_keys.insert(event.key);
    }
  }
  // A snapshot hides a write that was overwritten later.
  const CommitOutcome fallback = is_snapshot ? CommitOutcome::unknown : CommitOutcome::conflict;
  std::vector<CommitOutcome> outcomes;
  outcomes.reserve(marker_keys_.size());
  for (const std::string& key : marker_keys_) {
    outcomes.push_back(put_keys.contains(key) ? CommitOutcome::committed : fallback);
  }
  return outcomes;
}

}  // namespace ipsecgw
