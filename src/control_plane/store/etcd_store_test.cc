// Runs the store client against a real three-member etcd cluster.
#include "control_plane/store/etcd_store.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <map>

#include "control_plane/store/etcd_connection.h"
#include "control_plane/store/record_key.h"
#include "control_plane/store/transaction_batch.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/rpc/testing/loopback.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;

constexpr std::uint16_t member_count = 3;
constexpr std::uint16_t first_client_port = 7410;

Transaction make_creation(const std::string& key, const std::string& value = "value") {
  return {.conditions = {{key, 0}}, .writes = {{key, value}}};
}

// Behavior of other etcd versions, which a test can switch on.
struct EtcdDeviations {
  int stale_read_count = 0;  // That many linearizable reads return an earlier revision.
  bool refuses_every_put = false;
};

class DeviatingConnection final : public EtcdConnection {
 public:
  DeviatingConnection(EventLoop& loop, const EtcdOptions& options, EtcdDeviations& deviations)
      : connection_(EtcdConnection::create(loop, options)), deviations_(deviations) {}

  void call_range(std::size_t index, const proto::etcd::RangeRequest& request,
                  Callback<proto::etcd::RangeResponse> callback) override {
    connection_->call_range(index, request, [=, this](auto response) {
      if (response && !request.serializable() && deviations_.stale_read_count > 0) {
        --deviations_.stale_read_count;
        response->mutable_header()->set_revision(1);
      }
      callback(std::move(response));
    });
  }
  void call_txn(std::size_t index, const proto::etcd::TxnRequest& request,
                Callback<proto::etcd::TxnResponse> callback) override {
    const bool is_refused = deviations_.refuses_every_put && has_put(request);
    connection_->call_txn(index, is_refused ? make_barrier_request() : request, [=](auto response) {
      if (is_refused) response = make_error(ErrorCode::unavailable, "database space exceeded");
      callback(std::move(response));
    });
  }
  void call_status(std::size_t index, Callback<proto::etcd::StatusResponse> callback) override {
    connection_->call_status(index, std::move(callback));
  }
  void start_watch(std::size_t index, const proto::etcd::WatchRequest& request,
                   Callback<proto::etcd::WatchResponse> callback) override {
    connection_->start_watch(index, request, std::move(callback));
  }
  void cancel_watch() override { connection_->cancel_watch(); }

 private:
  static bool has_put(const proto::etcd::TxnRequest& request) {
    return std::ranges::any_of(request.success(), [](const auto& operation) {
      return operation.has_put() || has_put(operation.txn());
    });
  }

  std::unique_ptr<EtcdConnection> connection_;
  EtcdDeviations& deviations_;
};

class EtcdStoreTest : public testing::Test {
 protected:
  // A quota of zero selects etcd's default.
  explicit EtcdStoreTest(std::size_t quota_byte_count = 0) {
    const TlsCredentials credentials = issue_credentials(authority_, "store");
    directory_.write_file("ca.pem", credentials.ca_certificate);
    directory_.write_file("store.pem", credentials.certificate);
    directory_.write_file("store.key", credentials.private_key);
    for (std::uint16_t index = 0; index < member_count; ++index)
      start_member(index, quota_byte_count);
    connect_store();
  }

  ~EtcdStoreTest() override {
    for (const pid_t pid : pids_) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
  }

  void start_member(std::uint16_t index, std::size_t quota_byte_count) {
    options_.endpoints.push_back({address_, static_cast<std::uint16_t>(first_client_port + index)});
    const std::string command = fmt::format(
        "cd '{0}' && exec etcd --name m{2} --pre-vote --heartbeat-interval 25 "
        "--quota-backend-bytes {4} "
        "--election-timeout 250 --client-cert-auth --trusted-ca-file ca.pem --cert-file store.pem "
        "--key-file store.key --listen-client-urls https://{3} --advertise-client-urls https://{3} "
        "--listen-peer-urls http://{1}:742{2} --initial-advertise-peer-urls http://{1}:742{2} "
        "--initial-cluster m0=http://{1}:7420,m1=http://{1}:7421,m2=http://{1}:7422 2>m{2}.log",
        directory_.get_path().string(), address_.to_string(), index,
        options_.endpoints.back().to_string(), quota_byte_count);
    const pid_t pid = fork();
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      _exit(execl("/bin/sh", "sh", "-c", command.c_str(), nullptr));
    }
    ASSERT_GT(pid, 0);
    pids_.push_back(pid);
  }

  void connect_store() {
    values_.clear();
    revision_ = 0;
    store_ = create_etcd_store(loop_, random_, options_,
                               std::make_unique<DeviatingConnection>(loop_, options_, deviations_));
    store_->start_watch([this](const StoreUpdate& update) {
      EXPECT_TRUE(revision_ == 0 || update.revision == revision_ + 1);
      revision_ = update.revision;
      for (const StoreEvent& event : update.events) {
        values_.erase(event.key);
        if (event.value && event.key.find("Key") != std::string::npos)
          values_[event.key] = *event.value;
      }
    });
    synchronize_watch();
  }

  void synchronize_watch() {
    const auto is_synchronized = std::make_shared<bool>(false);
    ASSERT_TRUE(run_until(loop_, [&] {
      store_->synchronize_watch([=](bool is_success) { *is_synchronized |= is_success; });
      return *is_synchronized;
    }));
  }

  std::vector<CommitOutcome> commit_transactions(const std::vector<Transaction>& transactions) {
    std::vector<CommitOutcome> outcomes(transactions.size());
    std::size_t pending_count = transactions.size();
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      store_->commit_transaction(transactions[index], [&, index](CommitOutcome outcome) {
        outcomes[index] = outcome;
        --pending_count;
      });
    }
    EXPECT_TRUE(run_until(loop_, [&] { return pending_count == 0; }));
    return outcomes;
  }

  TemporaryDirectory directory_;
  TlsAuthority authority_{"test"};
  IpAddress address_ = generate_loopback_address();
  EtcdOptions options_{.tls = issue_credentials(authority_, "controller"), .client_name = "test"};
  std::vector<pid_t> pids_;
  SecureRandom random_;
  AsioEventLoop loop_;
  std::map<std::string, std::string> values_;
  Revision revision_ = 0;
  EtcdDeviations deviations_;
  std::unique_ptr<Store> store_;
};

TEST_F(EtcdStoreTest, ReportsOutcomeOfEachConcurrentTransaction) {
  using enum CommitOutcome;
  EXPECT_THAT(commit_transactions({make_creation("Key1"),
                                   {.conditions = {{"Key2", 99}}, .writes = {{"Key2", "value"}}},
                                   {.conditions = {{"Key3", 0}}}}),
              ElementsAre(committed, conflict, committed));
  EXPECT_THAT(commit_transactions({make_creation("Key4"), make_creation("Key4")}),
              testing::UnorderedElementsAre(committed, conflict));
  EXPECT_THAT(commit_transactions({{.writes = {{"Key1", std::nullopt}}}}), ElementsAre(committed));
  EXPECT_THAT(values_, ElementsAre(testing::Key("Key4")));
}

TEST_F(EtcdStoreTest, SnapshotOmitsAnUnmirroredValueThatAReadFinds) {
  const auto read_value = [this](const std::string& key) {
    std::optional<Expected<std::optional<std::string>>> result;
    store_->read_value(key, [&](const auto& value) { result.emplace(value); });
    EXPECT_TRUE(run_until(loop_, [&] { return result.has_value(); }));
    return result.value().value();
  };
  const std::string key = fmt::format("{}Key", first_unmirrored_key);
  commit_transactions({make_creation(key, "usage"), make_creation("Key1")});

  connect_store();

  EXPECT_THAT(values_, ElementsAre(testing::Key("Key1")));
  EXPECT_EQ(read_value(key), "usage");
  EXPECT_EQ(read_value(key + "2"), std::nullopt);
}

// The read index of etcd 3.4.23 can be stale.
TEST_F(EtcdStoreTest, SynchronizationPassesThroughTheLog) {
  const auto connection = EtcdConnection::create(loop_, options_);
  const auto read_last_log_index = [&] {
    std::uint64_t last_index = 0;
    std::size_t pending_count = member_count;
    for (std::size_t index = 0; index < member_count; ++index) {
      connection->call_status(index, [&](const auto& status) {
        if (status) last_index = std::max(last_index, status->raft_index());
        --pending_count;
      });
    }
    EXPECT_TRUE(run_until(loop_, [&] { return pending_count == 0; }));
    return last_index;
  };
  const std::uint64_t previous_index = read_last_log_index();

  for (int count = 0; count < 10; ++count) synchronize_watch();

  EXPECT_GE(read_last_log_index(), previous_index + 10);
}

TEST_F(EtcdStoreTest, TransactionWithPriorityOvertakesTheBacklog) {
  std::vector<Transaction> transactions(1000);
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    transactions[index] = make_creation(fmt::format("Key{}", index));
  }
  transactions.emplace_back(make_creation("Key600")).priority = CommitPriority::failover;

  const std::vector<CommitOutcome> outcomes = commit_transactions(transactions);

  EXPECT_EQ(outcomes.back(), CommitOutcome::committed);
  EXPECT_EQ(outcomes[600], CommitOutcome::conflict);
}

TEST_F(EtcdStoreTest, LargestTransactionsFitDefaultLimitsAndLoadInPages) {
  std::vector<Transaction> transactions(100);
  std::size_t key_count = 0;
  for (Transaction& transaction : transactions) {
    while (transaction.writes.size() < Transaction::max_operation_count) {
      transaction.conditions.push_back({fmt::format("Key{}", ++key_count), 0});
      transaction.writes.push_back({transaction.conditions.back().key, "value"});
    }
  }
  transactions.push_back(make_creation("Key", std::string(Transaction::max_byte_count - 6, 'x')));
  // A starved member can exceed the commit timeout. An exceeded limit fails every attempt.
  for (int attempt_count = 0; !transactions.empty(); ++attempt_count) {
    ASSERT_LT(attempt_count, 10);
    const std::vector<Transaction> sent = std::exchange(transactions, {});
    const std::vector<CommitOutcome> outcomes = commit_transactions(sent);
    for (std::size_t index = 0; index < sent.size(); ++index) {
      // Only a repeat can conflict, with its own earlier attempt.
      EXPECT_TRUE(outcomes[index] != CommitOutcome::conflict || attempt_count > 0);
      if (outcomes[index] == CommitOutcome::unknown) transactions.push_back(sent[index]);
    }
  }

  connect_store();

  EXPECT_EQ(values_.size(), key_count + 1);
}

TEST_F(EtcdStoreTest, CommitsWhileAnyOneMemberIsPaused) {
  for (const pid_t pid : pids_) {
    kill(pid, SIGSTOP);
    synchronize_watch();
    EXPECT_THAT(commit_transactions({make_creation(fmt::format("Key{}", pid))}),
                ElementsAre(CommitOutcome::committed));
    kill(pid, SIGCONT);
  }
}

TEST_F(EtcdStoreTest, ReportsUnknownOutcomeWithoutQuorumAndRecovers) {
  for (const pid_t pid : {pids_[0], pids_[1]}) {
    kill(pid, SIGSTOP);
    waitpid(pid, nullptr, WUNTRACED);
  }
  EXPECT_THAT(commit_transactions({make_creation("Key1")}), ElementsAre(CommitOutcome::unknown));

  kill(pids_[0], SIGCONT);
  synchronize_watch();

  EXPECT_THAT(commit_transactions({make_creation("Key2")}), ElementsAre(CommitOutcome::committed));
}

TEST_F(EtcdStoreTest, EndsTheGenerationOnlyForAMarkOfAnotherHistory) {
  bool has_lost_history = false;
  options_.on_history_lost = [&] { has_lost_history = true; };
  connect_store();
  commit_transactions({make_creation("Key1")});
  HistoryMark mark = store_->get_history_mark();
  ASSERT_EQ(mark.revision, revision_);
  commit_transactions({make_creation("Key2")});
  const auto is_accepted = [&] {
    const auto is_verified = std::make_shared<bool>(false);
    EXPECT_TRUE(run_until(loop_, [&] {
      store_->verify_history_mark(mark, [=] { *is_verified = true; });
      return *is_verified || has_lost_history;
    }));
    return *is_verified;
  };

  EXPECT_TRUE(is_accepted());
  EXPECT_FALSE(has_lost_history);
  mark.value = "the ID of a lost batch";
  EXPECT_FALSE(is_accepted());
}

TEST_F(EtcdStoreTest, LateCopyOfBatchDoesNotRecreateDeletedKey) {
  TransactionBatch batch("slot", "batch-1");
  ASSERT_TRUE(batch.add_transaction(make_creation("Key1")));
  const proto::etcd::TxnRequest request = batch.prepare_request(revision_);
  const auto connection = EtcdConnection::create(loop_, options_);
  const auto send_request = [&] {
    const auto is_answered = std::make_shared<bool>(false);
    ASSERT_TRUE(run_until(loop_, [&] {
      connection->call_txn(0, request, [=](const auto& reply) { *is_answered |= bool(reply); });
      return *is_answered;
    }));
    synchronize_watch();
  };
  send_request();
  ASSERT_TRUE(values_.contains("Key1"));
  commit_transactions({{.writes = {{"Key1", std::nullopt}}}});

  send_request();

  EXPECT_FALSE(values_.contains("Key1"));
}

TEST_F(EtcdStoreTest, StaleReadIsNoLossOfHistory) {
  bool has_lost_history = false;
  options_.on_history_lost = [&] { has_lost_history = true; };
  connect_store();
  commit_transactions({make_creation("Key1")});

  deviations_.stale_read_count = 2;

  ASSERT_TRUE(run_until(loop_, [&] { return deviations_.stale_read_count == 0; }));
  synchronize_watch();
  EXPECT_FALSE(has_lost_history);
}

TEST_F(EtcdStoreTest, StoreThatRefusesEveryPutFailsProbesAndStillSynchronizes) {
  deviations_.refuses_every_put = true;

  synchronize_watch();

  EXPECT_TRUE(store_->get_diagnosis().is_full);
  std::optional<bool> probe_result;
  store_->probe_watch([&](bool is_synchronized) { probe_result = is_synchronized; });
  ASSERT_TRUE(run_until(loop_, [&] { return probe_result.has_value(); }));
  EXPECT_EQ(probe_result, false);
  deviations_.refuses_every_put = false;
  ASSERT_TRUE(run_until(loop_, [&] { return !store_->get_diagnosis().is_full; }));
  const auto is_reachable = std::make_shared<bool>(false);
  EXPECT_TRUE(run_until(loop_, [&] {
    store_->probe_watch([=](bool is_synchronized) { *is_reachable |= is_synchronized; });
    return *is_reachable;
  }));
}

class FullEtcdStoreTest : public EtcdStoreTest {
 protected:
  static constexpr std::size_t quota_byte_count = 1'000'000;

  FullEtcdStoreTest() : EtcdStoreTest(quota_byte_count) {}

  // It uses another event loop, so store_ polls nothing meanwhile.
  void raise_space_alarm() {
    AsioEventLoop other_loop;
    const auto connection = EtcdConnection::create(other_loop, options_);
    proto::etcd::TxnRequest request;
    add_put(request, "filler", std::string(quota_byte_count, 'x'));
    std::optional<bool> is_refused = false;
    ASSERT_TRUE(run_until(other_loop, [&] {
      if (is_refused != false) return is_refused.has_value();
      is_refused.reset();
      connection->call_txn(0, request, [&](const auto& response) {
        is_refused = !response && is_store_full_error(response.error());
      });
      return false;
    }));
  }
};

TEST_F(FullEtcdStoreTest, FirstSynchronizationFindsTheAlarmAndAnOutageKeepsIt) {
  ASSERT_FALSE(store_->get_diagnosis().is_full);
  raise_space_alarm();

  synchronize_watch();

  EXPECT_TRUE(store_->get_diagnosis().is_full);
  for (const pid_t pid : pids_) kill(pid, SIGKILL);
  int failure_count = 0;
  const auto count_failure = [&](bool is_synchronized) {
    failure_count += is_synchronized ? 0 : 1;
  };
  ASSERT_TRUE(run_until(loop_, [&] {
    store_->synchronize_watch(count_failure);
    return failure_count > 0;
  }));
  EXPECT_TRUE(store_->get_diagnosis().is_full);
}

}  // namespace
}  // namespace ipsecgw
