#include "control_plane/store/etcd_store.h"

#include <array>
#include <list>
#include <map>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/etcd_member_monitor.h"
#include "control_plane/store/etcd_watcher.h"
#include "control_plane/store/quota_barrier.h"
#include "control_plane/store/record_codec.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store/store_generation.h"
#include "control_plane/store/transaction_batch.h"
#include "shared/common/log.h"
#include "shared/packet/rate_limiter.h"

namespace ipsecgw {
namespace {

// Batches in flight. Transactions that arrive while every slot is busy form the next batch.
constexpr std::size_t slot_count = 4;
// Bounds the work of filling one batch when many queued transactions name the same key.
constexpr std::size_t max_skipped_transaction_count = 256;
// A request costs etcd's members milliseconds of CPU time, however little it holds. Under sustained
// load, a batch that is neither urgent nor large therefore starts only at this interval.
constexpr Duration small_batch_interval = 15ms;
constexpr std::int64_t small_batch_burst_count = 64;
constexpr std::size_t large_batch_write_count = 48;
constexpr Duration tick_interval = 50ms;
constexpr Duration retry_interval = 250ms;
constexpr Duration commit_timeout = 2s;
constexpr Duration read_timeout = 1500ms;
// The revision is read at least this often, because a silent watch looks like an idle store.
constexpr Duration max_read_interval = 250ms;
constexpr Duration status_interval = 500ms;
constexpr Duration warning_interval = 5s;

// They separate the tables that have a key for each tunnel. etcd applies no write while it visits a
// range, which takes 0.3 s for a million keys.
std::vector<std::string> list_boundary_keys() {
  return {get_table_prefix("placements"), get_table_prefix("sessions"), get_table_prefix("tenants"),
          get_table_prefix("tunnels")};
}

// The retry state of a request that is sent to one member after another until its effect is seen.
struct Attempts {
  TimePoint deadline;
  TimePoint retry_time;
  std::optional<std::size_t> member_index;
  bool has_failed = false;
  CallbackScope scope;
};

class EtcdStore final : public ReplicatedStore {
 public:
  EtcdStore(EventLoop& loop, RandomSource& random, const EtcdOptions& options,
            std::unique_ptr<EtcdConnection> connection)
      : loop_(loop),
        random_(random),
        client_name_(options.client_name),
        member_count_(options.endpoints.size()),
        on_history_lost_(options.on_history_lost),
        get_reported_revision_(options.get_reported_revision),
        connection_(
            filter_generations(loop, std::move(connection), member_count_, options.min_generation)),
        member_monitor_(loop, *connection_, options.endpoints),
        flush_timer_(loop),
        tick_timer_(loop),
        status_timer_(loop) {}

  void start_watch(WatchHandler handler) override {
    watcher_.emplace(
        loop_, *connection_, random_.generate_integer<std::uint16_t>(),
        [this, handler = std::move(handler)](const StoreUpdate& update, bool is_snapshot) {
          rollback_fence_.record_update(update, is_snapshot);
          if (mirror_cluster_id_ == 0) {
            mirror_cluster_id_ = connection_->get_range_cluster_id();
            is_mirror_withheld_ = has_earlier_cluster_generation();
          }
          if (is_mirror_withheld_) return;
          handler(update);
          settle_batches(update, is_snapshot);
          settle_read();
        },
        member_count_, list_boundary_keys());
    tick_timer_.start_periodic(tick_interval, [this] { handle_tick(); });
    status_timer_.start_periodic(status_interval, [this] { poll_space_alarm(); });
  }

  void commit_transaction(Transaction transaction, CommitCallback callback) override {
    IPSECGW_CHECK(watcher_, "start_watch() must precede commit_transaction()");
    check_transaction_limits(transaction);
    const CommitPriority priority = transaction.priority;
    queued_commits_.emplace(priority, QueuedCommit{std::move(transaction), std::move(callback)});
    schedule_flush();
  }

  void synchronize_watch(SynchronizeCallback callback) override {
    is_barrier_queued_ = true;
    enqueue_read([this, callback = std::move(callback)](bool is_synchronized) {
      if (!is_synchronized) return callback(false);
      unverified_reads_.push_back(
          {watcher_->get_revision(), loop_.get_time() + read_timeout, callback});
      settle_unverified_reads();
    });
  }

  // Controllers run without a store that accepts no write, as in an outage.
  void probe_watch(SynchronizeCallback callback) override {
    enqueue_read([this, callback = std::move(callback)](bool is_synchronized) {
      callback(is_synchronized && quota_state_ != QuotaState::exceeded_for_nested_puts);
    });
  }

  void read_value(const std::string& key, ReadCallback callback) override {
    read_from_member(key, watcher_->get_member_index(), member_count_, callback);
  }

  [[nodiscard]] HistoryMark get_history_mark() const override {
    return rollback_fence_.get_history_mark();
  }

  void verify_history_mark(const HistoryMark& mark, Task on_success) override {
    // Beyond the watch, not_found may be a future revision. send_read() finds such a loss.
    probe_watch([=, this](bool /*is_synchronized*/) {
      if (mark.revision <= watcher_->get_revision()) read_history_mark(mark, on_success);
    });
  }

  [[nodiscard]] StoreDiagnosis get_diagnosis() const override {
    if (is_full()) return {.is_full = true, .cause = std::string(store_full_message)};
    return {.cause = standby_reason_.empty() ? member_monitor_.describe_faults() : standby_reason_};
  }

  [[nodiscard]] proto::GenerationReport make_generation_report() const override {
    proto::GenerationReport report = connection_->get_filter().make_report(mirror_cluster_id_);
    const auto reported = reported_cluster_generations_.find(report.store_id());
    report.set_cluster_generation(
        std::max(rollback_fence_.get_cluster_generation(),
                 reported == reported_cluster_generations_.end() ? 0 : reported->second));
    return report;
  }

  void record_generation_report(const proto::GenerationReport& report) override {
    if (report.store_id() == 0) return;
    connection_->get_filter().record_report(report);
    std::uint64_t& generation = reported_cluster_generations_[report.store_id()];
    generation = std::max(generation, report.cluster_generation());
  }

  void adopt_mirror(const StoreUpdate& mirror, const proto::GenerationReport& source) override {
    if (watcher_->get_revision() != 0 || source.store_id() == 0) return;
    connection_->get_filter().adopt_report(source);
    if (!connection_->get_filter().check_cluster(source.etcd_cluster_id()) ||
        source.cluster_generation() < reported_cluster_generations_[source.store_id()]) {
      return;
    }
    mirror_cluster_id_ = source.etcd_cluster_id();
    // Its mark is from the source's watch, and not from one member's disk.
    rollback_fence_.record_update(mirror, /*is_snapshot=*/false);
    watcher_->adopt_mirror(mirror);
  }

  [[nodiscard]] bool has_every_member_answered() const override {
    return connection_->has_every_member_answered();
  }

  void set_expected_members(const std::vector<Endpoint>& endpoints) override {
    member_monitor_.set_expected_members(endpoints);
  }

 private:
  struct QueuedCommit {
    Transaction transaction;
    CommitCallback callback;
  };

  using QueuedCommits = std::multimap<CommitPriority, QueuedCommit, std::greater<>>;

  struct PendingBatch {
    explicit PendingBatch(TransactionBatch empty_batch) : batch(std::move(empty_batch)) {}

    TransactionBatch batch;
    std::vector<CommitCallback> callbacks;
    Attempts attempts;
  };

  // A linearizable read of the store's revision, which the watch must then reach.
  struct PendingRead {
    std::vector<SynchronizeCallback> callbacks;
    bool needs_barrier = false;  // Its callbacks must not act on a stale read.
    std::optional<Revision> revision;
    Attempts attempts;
  };

  struct UnverifiedRead {
    Revision revision = 0;
    TimePoint deadline;
    SynchronizeCallback callback;
  };

  void enqueue_read(SynchronizeCallback callback) {
    IPSECGW_CHECK(watcher_, "start_watch() must precede a read");
    queued_reads_.push_back(std::move(callback));
    schedule_flush();
  }

  [[nodiscard]] bool is_full() const { return quota_state_ != QuotaState::available; }

  void refresh_quota_state() {
    is_barrier_queued_ = true;
    enqueue_read([](bool /*is_synchronized*/) {});
  }

  // The status may be older than the latest barrier, so it only prompts another one.
  void poll_space_alarm() {
    connection_->call_status(watcher_->get_member_index(), [this](const auto& status) {
      if (status && has_space_alarm(*status) != is_full()) refresh_quota_state();
    });
  }

  // Damage may be on one member's disk only, so it is another reason to ask the next member.
  void read_from_member(const std::string& key, std::size_t member_index,
                        std::size_t remaining_count, const ReadCallback& callback,
                        const std::optional<std::string>& damaged_value = {}) {
    const auto report_timeout = [callback] {
      callback(make_error(ErrorCode::unavailable, "the store does not answer"));
    };
    if (remaining_count == 0) return damaged_value ? callback(damaged_value) : report_timeout();
    proto::etcd::RangeRequest request;
    request.set_key(key);
    connection_->call_range(member_index, request, [=, this](const auto& response) {
      if (response && response->kvs().empty()) {
        return synchronize_watch([=](bool is_synchronized) {
          is_synchronized ? callback(std::nullopt) : report_timeout();
        });
      }
      const auto value = response ? response->kvs(0).value() : damaged_value;
      if (response && !has_invalid_checksum(key, *value)) return callback(value);
      read_from_member(key, member_index + 1, remaining_count - 1, callback, value);
    });
  }

  void schedule_flush() {
    if (!flush_timer_.is_pending()) flush_timer_.start_once(0s, [this] { flush_queues(); });
  }

  void flush_queues() {
    for (std::size_t index = 0; index < slot_count && !queued_commits_.empty(); ++index) {
      if (!slots_[index] && admit_batch()) start_batch(index);
    }
    if (!read_ && !queued_reads_.empty()) start_read();
  }

  // Returns false, and schedules another flush, if the queued transactions should wait for more.
  bool admit_batch() {
    std::size_t write_count = 0;
    for (const auto& [priority, commit] : queued_commits_) {
      write_count += commit.transaction.writes.size();
      if (priority != CommitPriority::normal || write_count >= large_batch_write_count) {
        return true;
      }
    }
    if (small_batch_limiter_.take_tokens(loop_.get_time())) return true;
    if (!batch_timer_.is_pending()) {
      batch_timer_.start_once(small_batch_limiter_.get_available_time() - loop_.get_time(),
                              [this] { flush_queues(); });
    }
    return false;
  }

  void start_batch(std::size_t slot_index) {
    slots_[slot_index] = std::make_unique<PendingBatch>(
        TransactionBatch(fmt::format("ipsecgw/clients/{}/{}", client_name_, slot_index),
                         std::to_string(random_.generate_integer<std::uint64_t>())));
    PendingBatch& pending = *slots_[slot_index];
    std::size_t skipped_count = 0;
    for (auto commit = queued_commits_.begin(); commit != queued_commits_.end();) {
      if (pending.batch.add_transaction(commit->second.transaction)) {
        pending.callbacks.push_back(std::move(commit->second.callback));
        commit = queued_commits_.erase(commit);
      } else if (pending.batch.is_full() || ++skipped_count == max_skipped_transaction_count) {
        break;
      } else {
        ++commit;
      }
    }
    pending.attempts.deadline = loop_.get_time() + commit_timeout;
    send_batch(pending);
  }

  void send_batch(PendingBatch& pending) {
    // AdminClient then refuses changes, and what remains keeps the tunnels running.
    if (is_full()) pending.batch.exempt_from_quota();
    connection_->call_txn(
        start_attempt(pending.attempts),
        pending.batch.prepare_request(watcher_->get_revision(), rollback_fence_),
        pending.attempts.scope.bind_callback([this, &pending](const auto& response) {
          if (!response) fail_attempt(pending.attempts, response.error());
        }));
  }

  void settle_batches(const StoreUpdate& update, bool is_snapshot) {
    for (std::unique_ptr<PendingBatch>& slot : slots_) {
      const auto outcomes = slot ? slot->batch.find_outcomes(update, is_snapshot) : std::nullopt;
      if (!outcomes) continue;
      const std::unique_ptr<PendingBatch> settled = std::move(slot);
      for (std::size_t index = 0; index < outcomes->size(); ++index) {
        settled->callbacks[index]((*outcomes)[index]);
      }
      schedule_flush();
    }
  }

  // The queued transactions fail too, so that an outage of the store builds no backlog.
  void expire_batch(std::unique_ptr<PendingBatch> expired) {
    log_timeout();
    const QueuedCommits unsent_commits = std::exchange(queued_commits_, {});
    for (const CommitCallback& callback : expired->callbacks) callback(CommitOutcome::unknown);
    for (const auto& [priority, commit] : unsent_commits) commit.callback(CommitOutcome::unknown);
  }

  void start_read() {
    last_read_time_ = loop_.get_time();
    read_ = std::make_unique<PendingRead>();
    read_->callbacks = std::exchange(queued_reads_, {});
    read_->needs_barrier = std::exchange(is_barrier_queued_, false);
    read_->attempts.deadline = last_read_time_ + read_timeout;
    send_read();
  }

  void send_read() {
    proto::etcd::RangeRequest request;
    request.set_key(std::string(cluster_record_key));
    request.set_serializable(read_->needs_barrier);
    const auto handle_response =
        [this, known_revision = watcher_->get_revision(), has_barrier = read_->needs_barrier,
         is_generation_lost = has_earlier_cluster_generation(),
         reported_revision = get_reported_revision_()](const auto& response) {
          if (!response) return fail_attempt(read_->attempts, response.error());
          const bool is_loss_proven = has_lost_mark_ || is_generation_lost;
          if (is_loss_proven || contradicts_watch(*response, known_revision)) {
            if (!is_loss_proven && !has_barrier) {  // See make_barrier_request() for stale reads.
              read_->needs_barrier = true;
              return send_read();
            }
            return leave_history(*read_->attempts.member_index, *response, is_loss_proven);
          }
          if (response->header().revision() < reported_revision) {
            return verify_revision(*read_->attempts.member_index, *response, reported_revision);
          }
          standby_reason_.clear();
          watcher_->record_store_revision(response->header().revision());
          if (!read_->revision) read_->revision = response->header().revision();
          settle_read();
        };
    const std::size_t member_index = start_attempt(read_->attempts);
    const auto send_range = [=, this] {
      connection_->call_range(member_index, request,
                              read_->attempts.scope.bind_callback(handle_response));
    };
    if (!read_->needs_barrier) return send_range();
    call_quota_barrier(*connection_, member_index,
                       read_->attempts.scope.bind_callback([=, this](const auto& state) {
                         if (!state) return fail_attempt(read_->attempts, state.error());
                         quota_state_ = *state;
                         send_range();
                       }));
  }

  // A read that is sent afterwards tells whether the watch merely lags.
  [[nodiscard]] bool has_earlier_cluster_generation() const {
    const std::uint64_t generation = rollback_fence_.get_cluster_generation();
    return generation != 0 && generation < make_generation_report().cluster_generation();
  }

  // After a barrier, a member that merely lags never answers with less than
  // known_revision, which the watch had reached when the read was sent.
  [[nodiscard]] bool contradicts_watch(const proto::etcd::RangeResponse& response,
                                       Revision known_revision) const {
    const Revision revision = response.header().revision();
    if (revision < known_revision) return true;
    return !response.kvs().empty() && response.kvs(0).mod_revision() <= watcher_->get_revision() &&
           watcher_->get_revision() <= revision &&
           rollback_fence_.has_other_cluster_record(response.kvs(0).value());
  }

  // A write passes through the log, so a stale read cannot end the generation. This one changes
  // nothing, because no record has its key.
  void verify_revision(std::size_t member_index, const proto::etcd::RangeResponse& response,
                       Revision reported_revision) {
    proto::etcd::TxnRequest request;
    request.add_success()->mutable_delete_range()->set_key(std::string(store_key_prefix));
    connection_->call_txn(member_index, request, [=, this](const auto& result) {
      if (!result || result->header().revision() >= reported_revision) return;
      leave_history(member_index, response, /*is_loss_proven=*/true);
    });
  }

  // One member's disk may be corrupt, so only a majority proves that mark is lost.
  void read_history_mark(const HistoryMark& mark, const Task& on_success) {
    proto::etcd::RangeRequest request;
    request.set_key(mark.key);
    request.set_revision(mark.revision);
    const auto handle_response =
        [=, this, mismatch_count = std::make_shared<std::size_t>()](const auto& response) {
          if (!response) {
            if (response.error().code == ErrorCode::not_found) on_success();
          } else if (!response->kvs().empty() && response->kvs(0).value() == mark.value) {
            on_success();
          } else if (++*mismatch_count > member_count_ / 2) {
            has_lost_mark_ = true;
            probe_watch([](bool /*is_synchronized*/) {});
          }
        };
    for (std::size_t index = 0; index < member_count_; ++index) {
      connection_->call_range(index, request, handle_response);
    }
  }

  // The restart forgets the lost writes, so etcd must have answered the fence before it.
  void leave_history(std::size_t member_index, const proto::etcd::RangeResponse& response,
                     bool is_loss_proven) {
    const proto::etcd::TxnRequest request = rollback_fence_.plan_new_generation(
        response.kvs().empty() ? "" : response.kvs(0).value(), is_loss_proven,
        make_generation_report().cluster_generation(), random_);
    if (request.success().empty()) return on_history_lost_();
    const auto log_loss = [] {
      log_error("the store has lost acknowledged writes, so every SA is discarded");
    };
    // The watch is then in the store's history, and can restart the process before the response.
    if (is_loss_proven) log_loss();
    connection_->call_txn(member_index, request, [=, this](const auto& result) {
      if (!result) return;  // The next read repeats it.
      if (!is_loss_proven && result->succeeded()) log_loss();
      on_history_lost_();
    });
  }

  void settle_read() {
    if (read_ && read_->revision && *read_->revision <= watcher_->get_revision()) finish_read(true);
  }

  void finish_read(bool is_synchronized) {
    if (!is_synchronized) log_timeout();
    const std::unique_ptr<PendingRead> finished = std::move(read_);
    for (const SynchronizeCallback& callback : finished->callbacks) callback(is_synchronized);
    schedule_flush();
  }

  void settle_unverified_reads() {
    const TimePoint current_time = loop_.get_time();
    while (!unverified_reads_.empty()) {
      const bool is_verified =
          unverified_reads_.front().revision <= watcher_->get_verified_revision();
      if (!is_verified && current_time < unverified_reads_.front().deadline) break;
      const SynchronizeCallback callback = std::move(unverified_reads_.front().callback);
      unverified_reads_.pop_front();
      callback(is_verified);
    }
    const bool is_awaited = !unverified_reads_.empty() && !is_verifying_;
    if (watcher_->get_verified_revision() == watcher_->get_revision() ||
        (!is_awaited && current_time < next_verification_time_)) {
      return;
    }
    is_verifying_ = true;
    next_verification_time_ = current_time + retry_interval;
    watcher_->verify_events(watcher_->get_member_index(), [this] {
      is_verifying_ = false;
      settle_unverified_reads();
    });
  }

  // Returns the index of the member to call.
  std::size_t start_attempt(Attempts& attempts) {
    attempts.retry_time = loop_.get_time() + retry_interval;
    attempts.member_index =
        attempts.member_index ? *attempts.member_index + 1 : watcher_->get_member_index();
    return *attempts.member_index;
  }

  void fail_attempt(Attempts& attempts, const Error& error) {
    attempts.has_failed = true;
    last_error_ = error.message;
    if (error.code == ErrorCode::failed_precondition) standby_reason_ = error.message;
    if (is_store_full_error(error) && !is_full()) refresh_quota_state();
  }

  // An overdue request may also mean that the member which serves the watch is stalled.
  bool prepare_retry(Attempts& attempts) {
    const bool is_overdue = loop_.get_time() >= attempts.retry_time;
    if (is_overdue) watcher_->replace_silent_member(retry_interval);
    return std::exchange(attempts.has_failed, false) || is_overdue;
  }

  void handle_tick() {
    const TimePoint current_time = loop_.get_time();
    for (std::unique_ptr<PendingBatch>& slot : slots_) {
      if (slot && current_time >= slot->attempts.deadline) {
        expire_batch(std::move(slot));
      } else if (slot && prepare_retry(slot->attempts)) {
        send_batch(*slot);
      }
    }
    if (!read_) {
      if (current_time - last_read_time_ >= max_read_interval) start_read();
    } else if (current_time >= read_->attempts.deadline) {
      finish_read(false);
    } else if (prepare_retry(read_->attempts)) {
      send_read();
    }
    settle_unverified_reads();
  }

  void log_timeout() {
    if (loop_.get_time() < next_warning_time_) return;
    next_warning_time_ = loop_.get_time() + warning_interval;
    log_warning("store request timed out; last error: {}", std::exchange(last_error_, "none"));
  }

  EventLoop& loop_;
  RandomSource& random_;
  std::string client_name_;
  std::size_t member_count_;
  Task on_history_lost_;
  std::function<Revision()> get_reported_revision_;
  std::unique_ptr<FilteredConnection> connection_;
  EtcdMemberMonitor member_monitor_;
  std::optional<EtcdWatcher> watcher_;
  QueuedCommits queued_commits_;
  std::array<std::unique_ptr<PendingBatch>, slot_count> slots_;
  std::vector<SynchronizeCallback> queued_reads_;
  bool is_barrier_queued_ = false;
  std::unique_ptr<PendingRead> read_;
  std::list<UnverifiedRead> unverified_reads_;
  bool is_verifying_ = false;
  TimePoint next_verification_time_;  // For a retry, and for users of the mirror that do not read.
  RollbackFence rollback_fence_;      // At the revision of the watch.
  bool has_lost_mark_ = false;
  std::uint64_t mirror_cluster_id_ = 0;
  bool is_mirror_withheld_ = false;  // Its generation is about to end, so nothing may start in it.
  std::map<std::uint64_t, std::uint64_t> reported_cluster_generations_;  // By store ID.
  QuotaState quota_state_ = QuotaState::available;                       // At the latest barrier.
  std::string standby_reason_;
  TimePoint last_read_time_;
  std::string last_error_ = "none";
  TimePoint next_warning_time_;
  RateLimiter small_batch_limiter_{small_batch_interval, small_batch_burst_count};
  Timer batch_timer_{loop_};
  Timer flush_timer_;
  Timer tick_timer_;
  Timer status_timer_;
};

}  // namespace

std::unique_ptr<ReplicatedStore> create_etcd_store(EventLoop& loop, RandomSource& random,
                                                   const EtcdOptions& options) {
  return create_etcd_store(loop, random, options, EtcdConnection::create(loop, options));
}

std::unique_ptr<ReplicatedStore> create_etcd_store(EventLoop& loop, RandomSource& random,
                                                   const EtcdOptions& options,
                                                   std::unique_ptr<EtcdConnection> connection) {
  return std::make_unique<EtcdStore>(loop, random, options, std::move(connection));
}

}  // namespace ipsecgw
