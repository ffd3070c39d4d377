// TrafficOutbox together with the scheduler's TrafficCollector.
#include "data_plane/node/traffic_outbox.h"

#include <gmock/gmock.h>

#include "control_plane/scheduler/traffic_collector.h"
#include "control_plane/store/testing/test_controller.h"
#include "control_plane/store/traffic_records.h"
#include "control_plane/store/tunnel_names.h"
#include "control_plane/store/usage_log.h"
#include "data_plane/node/unstored_traffic.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

constexpr Duration step_duration = 500ms;
constexpr std::uint64_t packet_size = 1400;

class TrafficTotalsTest : public testing::Test {
 protected:
  struct Node {
    OwnerId owner;
    TrafficOutbox outbox;
    std::unique_ptr<Transport> transport;
  };

  void start_cluster(std::size_t node_count, TunnelIndex tunnel_count) {
    while (nodes_.size() < node_count) add_node();
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) put_tunnel(index, /*uid=*/index);
    replace_scheduler();
  }

  void put_tunnel(TunnelIndex index, std::uint64_t uid) {
    proto::TunnelRecord tunnel;
    tunnel.set_index(index);
    tunnel.set_uid(uid);
    tunnel.set_name(fmt::format("office-{}", uid));
    put_record(state_.tunnels, index, tunnel);
  }

  void remove_tunnel(TunnelIndex index) {
    loop_.run_for(10ms);
    Transaction transaction;
    add_tunnel_removal(state_, transaction, *state_.tunnels.find_record(index));
    ASSERT_TRUE(store_.apply_transaction(transaction));
  }

  void replace_scheduler() {
    collector_.reset();
    put_record(state_.leases, scheduler_lease_index, proto::LeaseRecord());
    loop_.run_for(10ms);
    const Lease lease{1, state_.leases.get_condition(scheduler_lease_index)};
    watermark_.emplace(controller_.context, lease);
    collector_.emplace(controller_.context, lease, *watermark_);
  }

  void count_packets(Node& node, TunnelIndex index, std::uint64_t uid, std::uint64_t count) {
    const ForwardedCount forwarded{count, count * packet_size};
    node.outbox.add_increment({index, uid, forwarded, forwarded, {{{DropReason::replayed, count}}}},
                              loop_.get_wall_time());
  }

  void run_steps(Duration duration) {
    for (; duration > 0s; duration -= step_duration) run_step();
  }

  // With faults, a response may be lost, or delivered again at any later step.
  void run_step() {
    for (const Node& node : nodes_) {
      proto::NodeLoad load;
      *load.mutable_owner() = to_proto(node.owner);
      load.set_has_unstored_traffic(!node.outbox.is_empty());
      const WallTime time = loop_.get_wall_time();
      load.set_unix_milliseconds(time.time_since_epoch() / 1ms);
      load.set_first_unstored_unix_milliseconds(
          std::min(time, node.outbox.find_first_unstored_time()).time_since_epoch() / 1ms);
      watermark_->handle_load(load);
      collector_->handle_load(node.transport->get_local_member().incarnation, load);
    }
    loop_.run_for(step_duration);
    for (const proto::TrafficResponse& response : std::exchange(responses_, {})) {
      if (!draw_fault()) collector_->handle_response(Member(), response);
      if (!draw_fault()) continue;
      old_responses_.push_back(response);
      collector_->handle_response(Member(), old_responses_[draw_below(old_responses_.size())]);
    }
  }

  void wait_until_stored() {
    has_faults_ = false;
    const auto is_empty = [](const Node& node) { return node.outbox.is_empty(); };
    for (int count = 0; !std::all_of(nodes_.begin(), nodes_.end(), is_empty); ++count) {
      ASSERT_LT(count, 1000);
      run_step();
    }
  }

  const proto::TunnelTraffic& get_totals(TunnelIndex index) const {
    return get_traffic_totals(state_, *state_.tunnels.find_record(index));
  }
  // Returns the rows of every closed batch, by hour.
  std::multimap<UnixHour, proto::UsageRow> list_closed_rows() const {
    std::multimap<UnixHour, proto::UsageRow> closed_rows;
    for (const StoreEvent& event : store_.get_snapshot().events) {
      if (!event.key.starts_with(get_table_prefix(usage_record_table))) continue;
      proto::UsageRecord record;
      EXPECT_EQ(decode_record(event.key, event.value.value(), record), RecordStatus::intact);
      for (const proto::UsageBatch& batch : record.batches()) {
        const proto::UsageRows rows = decompress_usage_rows(batch).value();
        for (const proto::UsageRow& row : rows.rows()) closed_rows.emplace(batch.unix_hour(), row);
      }
    }
    return closed_rows;
  }
  std::size_t draw_below(std::size_t end) {
    return random_.generate_integer<std::uint32_t>() % end;
  }
  bool draw_fault() { return has_faults_ && draw_below(4) == 0; }

  VirtualEventLoop loop_;
  SeededRandom random_{1};
  MemoryStore store_;
  MemoryNetwork network_;
  TestController controller_{loop_, store_, network_, 2};
  const ClusterState& state_ = controller_.state;
  std::deque<Node> nodes_;
  bool has_faults_ = false;

 private:
  void put_record(const auto& table, const auto& key, const auto& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  void add_node() {
    Node& node = nodes_.emplace_back();
    node.owner = OwnerId::generate(random_);
    node.transport = network_.create_transport(loop_, {IncarnationId::generate(random_)});
    node.transport->set_message_handler([this, &node](const Member&, const auto& message) {
      node.outbox.handle_request(message.traffic_request());
      proto::TrafficResponse response = node.outbox.take_response();
      *response.mutable_owner() = to_proto(node.owner);
      if (!response.reports().empty()) responses_.push_back(std::move(response));
    });
    put_record(state_.nodes, node.owner, proto::NodeRecord());
  }

  std::optional<ReportWatermark> watermark_;
  std::optional<TrafficCollector> collector_;
  std::vector<proto::TrafficResponse> responses_;
  std::vector<proto::TrafficResponse> old_responses_;
};

// Returns the hour and the inbound packets of each report of outbox.
std::vector<std::pair<UnixHour, std::uint64_t>> take_hourly_counts(TrafficOutbox& outbox) {
  const proto::TrafficResponse response = outbox.take_response();
  std::vector<std::pair<UnixHour, std::uint64_t>> counts;
  for (const proto::NumberedReport& header : response.reports()) {
    proto::TrafficReport report;
    EXPECT_TRUE(report.ParseFromString(header.report()));
    counts.emplace_back(to_unix_hour(get_first_time(header)), report.tunnels(0).inbound_packets());
  }
  return counts;
}

TEST(TrafficOutboxTest, KeepsEachHourThroughARestart) {
  UnstoredTraffic previous_traffic;
  for (const UnixHour hour : {7, 9, 8, 9}) {
    previous_traffic.get_outbox().add_increment({.tunnel_index = 1, .inbound = {hour, packet_size}},
                                                WallTime(hour * 1h + 1min));
  }

  UnstoredTraffic traffic;
  traffic.load_counts(previous_traffic.take_counts());
  traffic.start_owner({1, 1});

  EXPECT_THAT(take_hourly_counts(traffic.get_outbox()),
              testing::ElementsAre(std::pair(7, 7), std::pair(8, 8), std::pair(9, 18)));
  EXPECT_EQ(traffic.find_first_unstored_time(), WallTime(7h + 1min));
}

TEST(TrafficOutboxTest, BoundsItsHoursAndLosesNoCount) {
  TrafficOutbox outbox;
  for (UnixHour hour = 1; hour <= TrafficOutbox::max_open_hour_count + 2; ++hour) {
    outbox.add_increment({.tunnel_index = 1, .inbound = {1, packet_size}}, WallTime(hour * 1h));
  }

  const auto counts = take_hourly_counts(outbox);

  ASSERT_EQ(counts.size(), TrafficOutbox::max_open_hour_count);
  EXPECT_THAT(counts.front(), testing::Pair(3, 3));
}

TEST_F(TrafficTotalsTest, AreExactAndMonotonicDespiteTakeoversAndFaults) {
  start_cluster(/*node_count=*/4, 5 * traffic_chunk_size);
  has_faults_ = true;
  controller_.store.set_call_policy([this]() -> MemoryStoreClient::CallBehavior {
    if (!draw_fault()) return {};
    return {
        .request_delay = 1ms * draw_below(3000), .is_request_lost = draw_fault(), .timeout = 1ms};
  });
  std::map<TunnelIndex, std::uint64_t> expected_counts;
  std::map<TunnelIndex, std::uint64_t> previous_counts;

  for (int step = 0; step < 3000; ++step) {
    const auto index = static_cast<TunnelIndex>(1 + draw_below(10) * traffic_chunk_size / 2);
    count_packets(nodes_[draw_below(nodes_.size())], index, /*uid=*/index, /*count=*/3);
    expected_counts[index] += 3;
    if (draw_below(12) == 0) replace_scheduler();
    run_step();
    for (const auto& [other_index, expected_count] : expected_counts) {
      const std::uint64_t count = get_totals(other_index).inbound_packets();
      ASSERT_LE(count, expected_count);
      ASSERT_GE(count, std::exchange(previous_counts[other_index], count));
    }
  }
  wait_until_stored();

  for (const auto& [index, expected_count] : expected_counts) {
    EXPECT_EQ(get_totals(index).inbound_packets(), expected_count);
    EXPECT_EQ(get_totals(index).outbound_bytes(), expected_count * packet_size);
    ASSERT_EQ(get_totals(index).drops_size(), 1);
    EXPECT_EQ(get_totals(index).drops(0).packet_count(), expected_count);
  }
}

TEST_F(TrafficTotalsTest, StartAtZeroWhenAnIndexIsReused) {
  start_cluster(/*node_count=*/1, /*tunnel_count=*/1);
  count_packets(nodes_[0], 1, /*uid=*/1, /*count=*/100);
  wait_until_stored();
  put_tunnel(1, /*uid=*/2);
  run_step();
  EXPECT_EQ(get_totals(1).inbound_packets(), 0);

  for (const std::uint64_t uid : {2, 1}) {
    count_packets(nodes_[0], 1, uid, /*count=*/5);
    wait_until_stored();
    EXPECT_EQ(get_totals(1).inbound_packets(), 5);
  }
}

TEST_F(TrafficTotalsTest, IgnoreAResentReportOfADeletedOwner) {
  start_cluster(/*node_count=*/2, /*tunnel_count=*/1);
  count_packets(nodes_[0], 1, /*uid=*/1, /*count=*/100);
  const TrafficOutbox unacknowledged_outbox = nodes_[0].outbox;
  wait_until_stored();
  Transaction deletion;
  state_.nodes.add_delete(deletion, nodes_[0].owner);
  ASSERT_TRUE(store_.apply_transaction(deletion));
  run_steps(CountedOwners::retention + 1min);
  count_packets(nodes_[1], 1, /*uid=*/1, /*count=*/1);
  wait_until_stored();
  ASSERT_EQ(state_.traffic.find_record(0)->cursors_size(), 1);

  nodes_[0].outbox = unacknowledged_outbox;
  replace_scheduler();
  for (int step = 0; step < 10; ++step) run_step();

  EXPECT_EQ(get_totals(1).inbound_packets(), 101);
}

TEST_F(TrafficTotalsTest, CountOnceTheReportsThatANodeKeepsThroughARestart) {
  start_cluster(/*node_count=*/2, /*tunnel_count=*/1);
  count_packets(nodes_[0], 1, /*uid=*/1, /*count=*/100);
  for (int step = 0; step < 2; ++step) run_step();
  ASSERT_EQ(get_totals(1).inbound_packets(), 100);
  count_packets(nodes_[0], 1, /*uid=*/1, /*count=*/20);
  ASSERT_EQ(nodes_[0].outbox.take_response().stored_number(), 0);  // The response is lost.
  count_packets(nodes_[0], 1, /*uid=*/1, /*count=*/3);
  UnstoredTraffic previous_traffic;
  previous_traffic.start_owner(nodes_[0].owner);
  previous_traffic.get_outbox() = std::exchange(nodes_[0].outbox, {});
  Transaction deletion;
  state_.nodes.add_delete(deletion, nodes_[0].owner);
  ASSERT_TRUE(store_.apply_transaction(deletion));
  replace_scheduler();

  UnstoredTraffic traffic;
  traffic.load_counts(previous_traffic.take_counts());
  traffic.start_owner(nodes_[1].owner);
  nodes_[1].outbox = traffic.get_outbox();
  wait_until_stored();
  EXPECT_EQ(get_totals(1).inbound_packets(), 103);
  replace_scheduler();
  proto::TrafficRequest request;
  *request.mutable_owner() = traffic.list_offers().at(0).owner();
  nodes_[0].outbox = TrafficOutbox(traffic.handle_request(request));
  wait_until_stored();

  EXPECT_EQ(get_totals(1).inbound_packets(), 123);
  request.set_stored_number(2);
  EXPECT_TRUE(traffic.handle_request(request).reports().empty());
  EXPECT_TRUE(traffic.list_offers().empty());
}

TEST_F(TrafficTotalsTest, UsageHasEveryTunnelOfAChunkThatWasReplacedBetweenTwoWrites) {
  constexpr int tunnel_count = 3000;
  start_cluster(/*node_count=*/2, /*tunnel_count=*/0);
  for (int uid = 1; uid <= tunnel_count; ++uid) {
    put_tunnel(/*index=*/1, uid);
    remove_tunnel(/*index=*/1);
    count_packets(nodes_[uid % 2], /*index=*/1, uid, /*count=*/1);
  }
  wait_until_stored();
  loop_.run_for(2h);

  EXPECT_EQ(list_closed_rows().size(), tunnel_count);
}

// The scheduler keeps running, and accepts reports until its chunks are full.
TEST_F(TrafficTotalsTest, UsageIsWholeAfterADayWithoutTheStore) {
  constexpr TunnelIndex tunnel_count = 1100;
  constexpr UnixHour hour_count = 24;
  start_cluster(/*node_count=*/3, tunnel_count);
  run_step();
  controller_.store.set_call_policy(
      [] { return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 10min}; });
  loop_.run_for(1h - loop_.get_wall_time().time_since_epoch() % 1h);
  const UnixHour first_hour = to_unix_hour(loop_.get_wall_time());
  for (UnixHour hour = 1; hour <= hour_count; ++hour) {
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      count_packets(nodes_[index % nodes_.size()], index, /*uid=*/index, /*count=*/hour);
    }
    run_steps(10s);
    loop_.run_for(1h - 10s);
  }

  controller_.store.set_call_policy([] { return MemoryStoreClient::CallBehavior(); });
  loop_.run_for(10min);
  wait_until_stored();
  run_steps(1min);

  const auto rows = list_closed_rows();
  for (UnixHour hour = 1; hour <= hour_count; ++hour) {
    EXPECT_EQ(rows.count(first_hour + hour - 1), tunnel_count);
  }
  EXPECT_TRUE(std::ranges::all_of(rows, [&](const auto& entry) {
    return entry.second.counters().inbound_packets() == entry.first - first_hour + 1;
  }));
  EXPECT_EQ(get_totals(tunnel_count).inbound_packets(), hour_count * (hour_count + 1) / 2);
}

TEST_F(TrafficTotalsTest, ReachTheStoreWithinItsBudgetAtFullScale) {
  constexpr TunnelIndex tunnel_count = 60'000;
  constexpr std::uint64_t packet_count = 1'000'000'000;
  start_cluster(/*node_count=*/400, tunnel_count);
  run_step();
  std::size_t byte_count = 0;
  std::size_t write_count = 0;
  controller_.store.set_commit_observer([&](const Transaction& transaction) {
    byte_count += get_byte_count(transaction);
    ++write_count;
  });

  for (const std::uint64_t pass_count : {1, 2}) {
    byte_count = write_count = 0;
    for (TunnelIndex index = 1; index <= tunnel_count; ++index) {
      count_packets(nodes_[index % nodes_.size()], index, /*uid=*/index, packet_count);
    }
    const TimePoint start_time = loop_.get_time();
    wait_until_stored();

    const std::int64_t seconds = (loop_.get_time() - start_time) / 1s;
    EXPECT_LE(seconds, 40);
    EXPECT_TRUE(pass_count > 1 || write_count <= tunnel_count / traffic_chunk_size + 2)
        << write_count;
    EXPECT_LE(byte_count / seconds, TrafficCollector::base_written_bytes_per_second);
    EXPECT_EQ(get_totals(tunnel_count).inbound_packets(), pass_count * packet_count);
  }
}

}  // namespace
}  // namespace ipsecgw
