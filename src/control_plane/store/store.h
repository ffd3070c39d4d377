// The transactional key-value store that controllers share.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "shared/common/error.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

// Holds if key was last written at mod_revision. Zero means that the key is absent.
struct StoreCondition {
  std::string key;
  Revision mod_revision = 0;
};

struct StoreWrite {
  std::string key;
  std::optional<std::string> value;  // nullopt deletes the key.
};

// Decides which of one client's transactions are sent first while it has a backlog.
enum class CommitPriority : std::uint8_t { normal, placement, failover, membership };

// Atomic, and applied at most once. It writes each key at most once.
struct Transaction {
  // Limit of conditions and, separately, of writes. With batching, it fits etcd's default limit.
  static constexpr std::size_t max_operation_count = 64;
  static constexpr std::size_t max_byte_count = 1'000'000;

  std::vector<StoreCondition> conditions;
  std::vector<StoreWrite> writes;
  CommitPriority priority = CommitPriority::normal;
};

// Returns the total size of the keys and values.
[[nodiscard]] std::size_t get_byte_count(const Transaction& transaction);

// Aborts if transaction exceeds a limit or writes a key twice.
void check_transaction_limits(const Transaction& transaction);

enum class CommitOutcome {
  committed,  // The watch handler has seen the writes.
  conflict,   // Not applied. The watch handler has seen the change that failed a condition.
  unknown,    // The store did not answer. The transaction may be applied, now or later.
};

struct StoreEvent {
  std::string key;
  std::optional<std::string> value;  // nullopt if the key was deleted.
  Revision create_revision = 0;
  Revision mod_revision = 0;
  bool is_unstored = false;  // As in Stored. Only in the copy of another controller's mirror.
};

// The changes that bring a watcher to revision, with at most one event per key. It covers one
// revision, or many if the watcher starts or has fallen behind, so intermediate values can be
// skipped, including a deletion that is followed by a creation.
struct StoreUpdate {
  Revision revision = 0;
  std::vector<StoreEvent> events;
};

// A write with a random value. Revisions repeat after a rollback of the store, but no mark does.
struct HistoryMark {
  Revision revision = 0;  // Zero means no mark.
  std::string key;
  std::string value;
};

// What is known about why requests fail, for error messages. It may be a second old.
struct StoreDiagnosis {
  bool is_full = false;  // The store answers reads and refuses writes.
  std::string cause;     // With the remedy. Empty if none is known.
};

// Every callback runs on the caller's event loop, and never before the method returns.
class Store {
 public:
  using WatchHandler = std::function<void(const StoreUpdate&)>;
  using CommitCallback = std::function<void(CommitOutcome)>;
  using SynchronizeCallback = std::function<void(bool is_synchronized)>;
  using ReadCallback = std::function<void(Expected<std::optional<std::string>> value)>;

  virtual ~Store() = default;

  // Delivers the whole store as the first update, and then every change in order. Call it once. It
  // may omit the keys from first_unmirrored_key on.
  virtual void start_watch(WatchHandler handler) = 0;

  // Transactions may be applied in any order. Concurrent ones are batched into one request.
  virtual void commit_transaction(Transaction transaction, CommitCallback callback) = 0;

  // Reports true once the watch handler has seen everything that was committed before this call,
  // or false if the store does not answer.
  virtual void synchronize_watch(SynchronizeCallback callback) = 0;
  // The same without a write, for a caller that tolerates a stale state: a deletion may be missing,
  // and so may the latest changes after a pause of a store member.
  virtual void probe_watch(SynchronizeCallback callback) { synchronize_watch(std::move(callback)); }

  // Reads the current value of key. If it is absent, the watch handler has seen every write that
  // preceded its deletion or accompanied it.
  virtual void read_value(const std::string& key, ReadCallback callback) = 0;

  // Returns the latest mark that the watch handler has seen.
  [[nodiscard]] virtual HistoryMark get_history_mark() const { return {}; }
  // Checks a mark that another process of this cluster generation has seen, and ends the generation
  // if the store has lost it. Calls on_success, perhaps repeatedly, if the store has it or has
  // compacted its revision. Without an answer it calls nothing, and the caller must retry.
  virtual void verify_history_mark(const HistoryMark& mark, std::function<void()> on_success) = 0;

  [[nodiscard]] virtual StoreDiagnosis get_diagnosis() const { return {}; }
};

}  // namespace ipsecgw
