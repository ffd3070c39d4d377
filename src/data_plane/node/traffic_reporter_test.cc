// TrafficReporter together with the controllers' copies and the scheduler's TrafficCollector.
#include "data_plane/node/traffic_reporter.h"

#include <gmock/gmock.h>

#include <numeric>

#include "control_plane/scheduler/traffic_collector.h"
#include "control_plane/scheduler/traffic_copies.h"
#include "control_plane/store/testing/test_controller.h"
#include "control_plane/store/traffic_records.h"
#include "control_plane/store/usage_log.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/testing/stepped_event_loop.h"
#include "shared/common/testing/virtual_event_loop.h"

namespace ipsecgw {
namespace {

using testing::ElementsAre;
using testing::Pair;

// It starts one minute after the start of hour 0, with the scheduler on controller 0.
class TrafficReporterTest : public testing::Test {
 protected:
  struct Node {
    explicit Node(EventLoop& base_loop) : loop(base_loop) {}

    SteppedEventLoop loop;
    OwnerId owner;
    std::unique_ptr<Transport> transport;
    std::optional<TrafficReporter> reporter;
    std::set<std::size_t> unreachable_controllers;  // Those that lose its messages.
  };

  struct Controller {
    Controller(EventLoop& base_loop, MemoryStore& store, MemoryNetwork& network, std::uint64_t seed)
        : loop(base_loop), base(loop, store, network, seed) {}

    SteppedEventLoop loop;
    TestController base;
    std::optional<TrafficCopies> copies{base.context};
    std::optional<ReportWatermark> watermark;
    std::optional<TrafficCollector> collector;
  };

  TrafficReporterTest() {
    loop_.run_for(1h - loop_.get_wall_time().time_since_epoch() % 1h + 1min);
    first_hour_ = to_unix_hour(loop_.get_wall_time());
    for (std::size_t index = 0; index < 3; ++index) {
      controllers_.emplace_back(loop_, store_, network_, index + 2)
          .base.context.transport.set_message_handler(
              std::bind_front(&TrafficReporterTest::handle_message, this, index));
    }
    for (const TunnelIndex index : tunnel_indexes) put_tunnel(index);
    start_scheduler(0);
    load_timer_.start_periodic(500ms, [this] { send_loads(); });
  }

  Node& add_node(std::chrono::minutes clock_offset = {}) {
    Node& node = nodes_.emplace_back(loop_);
    node.loop.clock_offset = clock_offset;
    node.owner = OwnerId::generate(random_);
    node.transport = network_.create_transport(loop_, {IncarnationId::generate(random_)});
    node.transport->set_message_handler([&node](const Member& sender, const auto& message) {
      if (node.reporter)
        node.reporter->handle_request(sender.incarnation, message.traffic_request());
    });
    node.reporter.emplace(node.loop, *node.transport, "");
    node.reporter->start_owner(node.owner);
    node.reporter->set_scheduler(scheduler_);
    put_record(get_state().nodes, node.owner, proto::NodeRecord());
    loop_.run_for(10ms);
    return node;
  }

  // Returns the indexes of further tunnels. They are in one chunk.
  std::vector<TunnelIndex> add_tunnels(TunnelIndex count) {
    std::vector<TunnelIndex> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 2 * traffic_chunk_size);
    for (const TunnelIndex index : indexes) put_tunnel(index);
    return indexes;
  }

  void stop_scheduler() {
    for (Controller& controller : controllers_) {
      controller.collector.reset();
      controller.watermark.reset();
    }
  }

  void start_scheduler(std::size_t controller_index) {
    stop_scheduler();
    Controller& controller = controllers_[controller_index];
    scheduler_ = controller.base.context.transport.get_local_member().incarnation;
    proto::LeaseRecord record;
    *record.mutable_holder() = to_proto(scheduler_);
    put_record(get_state().leases, scheduler_lease_index, record);
    loop_.run_for(10ms);
    const Lease lease{1, get_state().leases.get_condition(scheduler_lease_index)};
    controller.watermark.emplace(controller.base.context, lease);
    controller.collector.emplace(controller.base.context, lease, *controller.watermark);
    for (Node& node : nodes_) {
      if (node.reporter) node.reporter->set_scheduler(scheduler_);
    }
  }

  static void count_packet(Node& node) {
    for (const TunnelIndex index : tunnel_indexes) {
      node.reporter->add_batch({.increments = {{index, index, {.packets = 1, .bytes = 100}}}});
    }
  }

  // One packet of each tunnel every interval.
  void run_traffic(Node& node, Duration duration, Duration interval = 1s) {
    for (; duration > 0s; duration -= interval) {
      count_packet(node);
      loop_.run_for(interval);
    }
  }

  // Returns the stored packets of a tunnel by hour, and checks that every tunnel has the same.
  std::map<UnixHour, std::uint64_t> get_hourly_counts() {
    std::map<std::string, std::map<UnixHour, std::uint64_t>> counts;
    const auto add_batch = [&](const proto::UsageBatch& batch) {
      const proto::UsageRows rows = decompress_usage_rows(batch).value();
      for (const proto::UsageRow& row : rows.rows()) {
        counts[row.name()][batch.unix_hour() - first_hour_] += row.counters().inbound_packets();
      }
    };
    for (const StoreEvent& event : store_.get_snapshot().events) {
      if (!event.key.starts_with(get_table_prefix(usage_record_table))) continue;
      proto::UsageRecord record;
      EXPECT_EQ(decode_record(event.key, event.value.value(), record), RecordStatus::intact);
      std::ranges::for_each(record.batches(), add_batch);
    }
    for (const auto& [key, entry] : get_state().traffic.get_entries()) {
      std::ranges::for_each(entry.record.open_usage(), add_batch);
    }
    EXPECT_EQ(counts["office-1"], counts["office-5000"]);
    return counts["office-1"];
  }

  [[nodiscard]] const ClusterState& get_state() const { return controllers_[0].base.state; }

  static constexpr std::array<TunnelIndex, 2> tunnel_indexes{1, 5000};  // In two chunks.
  VirtualEventLoop loop_;
  SeededRandom random_{1};
  MemoryStore store_;
  MemoryNetwork network_;
  std::deque<Controller> controllers_;
  std::deque<Node> nodes_;

 private:
  void put_record(const auto& table, const auto& key, const auto& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  void put_tunnel(TunnelIndex index) {
    proto::TunnelRecord tunnel;
    tunnel.set_index(index);
    tunnel.set_uid(index);
    tunnel.set_name(fmt::format("office-{}", index));
    put_record(get_state().tunnels, index, tunnel);
  }

  void handle_message(std::size_t controller_index, const Member& sender,
                      const proto::ControlMessage& message) {
    for (const Node& node : nodes_) {
      if (node.transport->get_local_member().incarnation == sender.incarnation &&
          node.unreachable_controllers.contains(controller_index)) {
        return;
      }
    }
    Controller& controller = controllers_[controller_index];
    controller.copies->handle_message(sender, message);
    if (!controller.collector) return;
    if (message.has_traffic_response()) {
      controller.collector->handle_response(sender, message.traffic_response());
    } else if (message.has_node_load()) {
      controller.watermark->handle_load(message.node_load());
      controller.collector->handle_load(sender.incarnation, message.node_load());
    }
  }

  void send_loads() {
    for (Node& node : nodes_) {
      if (!node.reporter) continue;
      proto::ControlMessage message;
      *message.mutable_node_load()->mutable_owner() = to_proto(node.owner);
      node.reporter->complete_load(*message.mutable_node_load());
      node.transport->send_message(scheduler_, std::move(message));
    }
  }

  UnixHour first_hour_ = 0;
  IncarnationId scheduler_;
  Timer load_timer_{loop_};
};

TEST_F(TrafficReporterTest, NodeWithAWrongClockCountsInTheRightHour) {
  add_node();
  count_packet(add_node(/*clock_offset=*/5h));
  loop_.run_for(1min);
  nodes_[0].loop.clock_offset = -3h;
  count_packet(nodes_[0]);
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 2)));
}

TEST_F(TrafficReporterTest, SchedulerWithAWrongClockChangesNoHour) {
  add_node();
  add_node();
  controllers_[1].loop.clock_offset = 5h;
  start_scheduler(1);
  run_traffic(nodes_[0], 1min);
  count_packet(add_node());
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 61)));
}

TEST_F(TrafficReporterTest, FollowsAStepOfEveryClock) {
  add_node();
  add_node();
  loop_.run_for(1min);
  for (Node& node : nodes_) node.loop.clock_offset = 2h;
  controllers_[0].loop.clock_offset = 2h;
  loop_.run_for(3 * TrafficReporter::copy_interval);
  count_packet(nodes_[0]);
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(2, 1)));
}

TEST_F(TrafficReporterTest, UsageIsWholeIfANodeAndControllersDieDuringAnOutage) {
  add_node();
  Node& node = add_node();
  run_traffic(node, 9min);
  stop_scheduler();
  run_traffic(node, 1h, 5s);
  controllers_[1].copies.emplace(controllers_[1].base.context);  // It restarts.
  run_traffic(node, 1h, 5s);
  node.reporter.reset();
  for (const std::size_t index : {0, 2}) {
    controllers_[index].copies.emplace(controllers_[index].base.context);
  }
  // About 20 of the 1,440 reports: one for each hour, and those since the last merge.
  EXPECT_LT(controllers_[1].copies->count_bytes(), 600);
  loop_.run_for(1h);

  start_scheduler(2);
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 540 + 600), Pair(1, 720), Pair(2, 120)));
  for (const Controller& controller : controllers_) EXPECT_EQ(controller.copies->count_bytes(), 0);
}

TEST_F(TrafficReporterTest, UsageIsWholeSoonAfterAnOutageThatTheSchedulerOutlasted) {
  constexpr std::uint64_t round_count = 100;
  const std::vector<TunnelIndex> indexes = add_tunnels(1000);
  Node& node = add_node();
  controllers_[0].base.store.set_call_policy(
      [] { return MemoryStoreClient::CallBehavior{.is_request_lost = true, .timeout = 2s}; });
  TrafficBatch batch;
  for (const TunnelIndex index : indexes)
    batch.increments.push_back({index, index, {.packets = 1, .bytes = 100}});
  std::size_t max_byte_count = 0;

  for (std::uint64_t round = 0; round < round_count; ++round) {
    node.reporter->add_batch(batch);
    loop_.run_for(3s);
    max_byte_count = std::max(max_byte_count, controllers_[1].copies->count_bytes());
  }
  node.reporter.reset();
  start_scheduler(1);
  // The copies are offered and read after TrafficCollector::offer_timeout.
  loop_.run_for(22s);

  // One round is 16 KB. Three precede the timeout, and a merge follows every eighth.
  EXPECT_LT(max_byte_count, 14 * 16'000);
  for (const TunnelIndex index : indexes)
    ASSERT_EQ(get_traffic_totals(get_state(), index, index).inbound_packets(), round_count)
        << index;
}

TEST_F(TrafficReporterTest, SchedulerReadsTheLatestCopy) {
  Node& node = add_node();
  stop_scheduler();
  run_traffic(node, 1min);
  node.unreachable_controllers = {0, 1};
  run_traffic(node, 2min, 4s);
  node.reporter.reset();

  start_scheduler(0);
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 90)));
  for (const Controller& controller : controllers_) EXPECT_EQ(controller.copies->count_bytes(), 0);
}

TEST_F(TrafficReporterTest, SchedulerPrefersTheNodeToAnOutdatedCopy) {
  Node& node = add_node();
  stop_scheduler();
  run_traffic(node, 1min);
  node.unreachable_controllers = {1, 2};
  run_traffic(node, 2min);

  start_scheduler(0);
  run_traffic(node, 1min);
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 240)));
}

TEST_F(TrafficReporterTest, NodeThatReturnsAfterItsCopyWasCountedAddsNothingTwice) {
  Node& node = add_node();
  stop_scheduler();
  run_traffic(node, 1min, 4s);
  node.unreachable_controllers = {0, 1, 2};
  start_scheduler(0);
  run_traffic(node, 2min, 4s);
  ASSERT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 15)));

  node.unreachable_controllers = {};
  run_traffic(node, 1min, 4s);
  loop_.run_for(1min);

  EXPECT_THAT(get_hourly_counts(), ElementsAre(Pair(0, 60)));
}

}  // namespace
}  // namespace ipsecgw
