// Usage records, from a node's reports to the API.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/scheduler/traffic_collector.h"
#include "control_plane/scheduler/usage_trimmer.h"
#include "control_plane/store/tunnel_names.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

constexpr std::uint64_t packet_size = 1400;

// A view of loop whose wall clock can step.
struct SteppedEventLoop final : EventLoop {
  explicit SteppedEventLoop(EventLoop& base_loop) : loop(base_loop) {}

  [[nodiscard]] TimePoint get_time() const override { return loop.get_time(); }
  [[nodiscard]] WallTime get_wall_time() const override {
    return loop.get_wall_time() + clock_offset;
  }
  void post_task(Task task) override { loop.post_task(std::move(task)); }
  void post_delayed_task(Duration delay, Task task) override {
    loop.post_delayed_task(delay, std::move(task));
  }
  void post_background_task(Task work, Task completion) override {
    loop.post_background_task(std::move(work), std::move(completion));
  }

  EventLoop& loop;
  std::chrono::minutes clock_offset{};
};

class UsageTest : public testing::Test {
 protected:
  UsageTest() {
    put_record(state_.nodes, owner_, proto::NodeRecord());
    loop_.run_for(1h - loop_.get_wall_time().time_since_epoch() % 1h + 1min);
    first_hour_ = to_unix_hour(loop_.get_wall_time());
    replace_scheduler();
  }

  void start_scheduler(UsageRetention retention = {}) {
    collector_.reset();
    put_record(state_.leases, scheduler_lease_index, proto::LeaseRecord());
    loop_.run_for(10ms);
    const Lease lease{1, state_.leases.get_condition(scheduler_lease_index)};
    collector_.emplace(controller_.context, lease, *deleted_tunnels_);
    trimmer_.emplace(controller_.context, lease, retention);
  }

  void replace_scheduler(UsageRetention retention = {}) {
    start_scheduler(retention);
    send_reports();
  }

  // The next scheduler runs in a controller that has seen no earlier deletion.
  void restart_controller() {
    collector_.reset();
    deleted_tunnels_.emplace(loop_, state_);
    replace_scheduler();
  }

  proto::TunnelRecord create_tunnel(TunnelIndex index, const QualifiedName& name,
                                    const std::string& user = "") {
    proto::TunnelRecord tunnel;
    tunnel.set_index(index);
    tunnel.set_uid(random_.generate_integer<std::uint64_t>());
    tunnel.set_tenant(name.tenant);
    tunnel.set_name(name.name);
    if (!user.empty()) tunnel.mutable_remote_session()->set_user(user);
    put_record(state_.tunnels, index, tunnel);
    return tunnel;
  }

  void remove_tunnel_with_names(const proto::TunnelRecord& tunnel) {
    Transaction transaction;
    add_tunnel_removal(state_, transaction, tunnel);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  // As a controller of release 0.3.0 does.
  void delete_tunnel(const proto::TunnelRecord& tunnel) {
    store_.apply_transaction({.writes = {{state_.tunnels.get_condition(tunnel.index()).key}}});
  }

  // The node has the report, and the scheduler has not received it.
  void count_packets(const std::vector<proto::TunnelRecord>& tunnels, std::uint64_t packet_count) {
    proto::TrafficReport report;
    report.set_unix_hour(to_unix_hour(loop_.get_wall_time()));
    for (const proto::TunnelRecord& tunnel : tunnels) {
      proto::TunnelTraffic& traffic = *report.add_tunnels();
      traffic.set_tunnel_index(tunnel.index());
      traffic.set_tunnel_uid(tunnel.uid());
      traffic.set_inbound_packets(packet_count);
      traffic.set_inbound_bytes(packet_count * packet_size);
      traffic.set_outbound_packets(2 * packet_count);
      traffic.set_outbound_bytes(2 * packet_count * packet_size);
    }
    response_.add_reports(report.SerializeAsString());
  }

  void report_packets(const std::vector<proto::TunnelRecord>& tunnels, std::uint64_t packet_count) {
    count_packets(tunnels, packet_count);
    loop_.run_for(10ms);
    send_reports();
    loop_.run_for(1s);
  }

  // The node never learns that a report is stored, and sends all of them again.
  void send_reports() {
    *response_.mutable_owner() = to_proto(owner_);
    response_.set_first_number(1);
    collector_->handle_response(response_);
  }

  void stop_scheduler() { collector_.reset(); }

  // Adds a node that has not yet reported.
  void add_other_node() { put_record(state_.nodes, other_owner_, proto::NodeRecord()); }

  // Sends the reports of the latest calls of count_packets() as those of the other node.
  void send_as_other_node(int report_count) {
    proto::TrafficResponse response;
    *response.mutable_owner() = to_proto(other_owner_);
    response.set_first_number(1);
    response.mutable_reports()->Add(response_.reports().end() - report_count,
                                    response_.reports().end());
    collector_->handle_response(response);
  }

  // The node reports its clock every second.
  void run_with_loads(std::chrono::seconds duration, std::chrono::minutes node_clock_offset = {}) {
    for (; duration > 0s; duration -= 1s) {
      proto::NodeLoad load;
      *load.mutable_owner() = to_proto(owner_);
      load.set_unix_milliseconds((loop_.get_wall_time() + node_clock_offset).time_since_epoch() /
                                 1ms);
      collector_->handle_load({}, load);
      loop_.run_for(1s);
    }
  }

  Json get_page(const std::string& query) {
    Json page;
    service_.handle_request({"GET", "/v1/usage?" + query}, [&](const HttpResponse& response) {
      page = Json::parse(response.body);
    });
    EXPECT_TRUE(loop_.run_until([&] { return !page.is_null(); }, 1min));
    return page;
  }

  Json list_records(const std::string& query) {
    Json records = Json::array();
    for (std::string token_parameter;;) {
      const Json page = get_page(query + token_parameter);
      records.insert(records.end(), page.at("items").begin(), page.at("items").end());
      if (page["next_page_token"].is_null()) return records;
      token_parameter = "&page_token=" + page["next_page_token"].get<std::string>();
    }
  }

  // Each is "HOUR_OFFSET TENANT/TUNNEL INBOUND_PACKETS".
  std::vector<std::string> list_summaries(const std::string& query = "limit=1") {
    std::vector<std::string> summaries;
    for (const Json& record : list_records(query)) {
      UnixHour hour_offset = 0;
      while (format_hour(hour_offset) < record["hour"].get<std::string>()) ++hour_offset;
      summaries.push_back(
          fmt::format("{} {}/{} {}", hour_offset, record["tenant"].get<std::string>(),
                      record["tunnel"].is_null() ? "" : record["tunnel"].get<std::string>(),
                      record["inbound_packets"].dump()));
    }
    return summaries;
  }

  [[nodiscard]] std::string format_hour(UnixHour hour_offset) const {
    return format_timestamp((first_hour_ + hour_offset) * (1h / 1ms));
  }

  std::uint32_t sample_below(std::uint32_t end) {
    return random_.generate_integer<std::uint32_t>() % end;
  }

  VirtualEventLoop loop_;
  SteppedEventLoop controller_loop_{loop_};
  SeededRandom random_{1};
  MemoryStore store_;
  MemoryNetwork network_;
  TestController controller_{controller_loop_, store_, network_, 2};
  const ClusterState& state_ = controller_.state;

 private:
  void put_record(const auto& table, const auto& key, const auto& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  AdminClient admin_client_{controller_.context};
  ApiService service_{controller_.context, admin_client_};
  OwnerId owner_{1, 1};
  OwnerId other_owner_{2, 2};
  UnixHour first_hour_ = 0;
  proto::TrafficResponse response_;
  std::optional<DeletedTunnels> deleted_tunnels_{std::in_place, loop_, state_};
  std::optional<TrafficCollector> collector_;
  std::optional<UsageTrimmer> trimmer_;
};

TEST_F(UsageTest, ListsClosedAndOpenHoursInOrder) {
  const auto shop = create_tunnel(1, {"globex", "shop"});
  const auto office = create_tunnel(2, {"acme", "office"});
  const auto branch = create_tunnel(5000, {"acme", "branch"});
  report_packets({shop, office, branch}, 10);
  loop_.run_for(1h);
  report_packets({office}, 5);
  loop_.run_for(2h);
  report_packets({shop, branch}, 7);

  EXPECT_THAT(list_summaries(),
              ElementsAre("0 acme/branch 10", "0 acme/office 10", "0 globex/shop 10",
                          "1 acme/office 5", "3 acme/branch 7", "3 globex/shop 7"));
  EXPECT_THAT(list_summaries("tenant=acme&per=tenant&limit=1"),
              ElementsAre("0 acme/ 20", "1 acme/ 5", "3 acme/ 7"));
  EXPECT_THAT(list_summaries("from=" + format_hour(1) + "&until=" + format_hour(3)),
              ElementsAre("1 acme/office 5"));
  const Json records = list_records("tenant=globex");
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0]["is_final"], true);
  EXPECT_EQ(records[1]["is_final"], false);
}

TEST_F(UsageTest, CountsReportsThatFollowADeletion) {
  const auto office = create_tunnel(1, {"acme", "office"});
  const auto session = create_tunnel(2, {"acme", "session"}, "alice");
  report_packets({office}, 10);
  delete_tunnel(office);
  delete_tunnel(session);
  report_packets({create_tunnel(1, {"globex", "shop"}), create_tunnel(3, {"acme", "office"})}, 100);

  report_packets({office, session}, 1);

  for (int hour_count = 0; hour_count < 3; ++hour_count) {
    EXPECT_THAT(list_summaries(),
                ElementsAre("0 acme/office 111", "0 acme/session 1", "0 globex/shop 100"));
    replace_scheduler();
    loop_.run_for(1h);
  }
  EXPECT_EQ(list_records("tenant=acme")[1]["user"], "alice");
  EXPECT_TRUE(state_.usage_baselines.find_record(0)->accounts().empty());
}

TEST_F(UsageTest, SuccessorCountsTheFirstReportOfADeletedTunnel) {
  const auto session = create_tunnel(1, {"acme", "session"}, "alice");
  delete_tunnel(session);
  replace_scheduler();

  report_packets({session}, 5);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/session 5"));
}

TEST_F(UsageTest, ClockThatStepsBackReopensNoHour) {
  const auto office = create_tunnel(1, {"acme", "office"});
  for (const std::uint64_t packet_count : {100, 200}) {
    report_packets({office}, packet_count);
    loop_.run_for(1h);
  }
  loop_.run_for(6min);

  TunnelIndex index = 1;
  for (const std::chrono::minutes offset : {-10min, -70min}) {
    controller_loop_.clock_offset = offset;
    report_packets({office}, 1);
    replace_scheduler();
    report_packets({create_tunnel(index += 1024, {"acme", "office"})}, 1);
  }
  controller_loop_.clock_offset = {};

  EXPECT_THAT(list_summaries(),
              ElementsAre("0 acme/office 100", "1 acme/office 200", "2 acme/office 4"));
}

TEST_F(UsageTest, FollowsAClockThatReturnsFromTheFuture) {
  const auto office = create_tunnel(1, {"acme", "office"});
  report_packets({office}, 100);
  controller_loop_.clock_offset = 48h;
  report_packets({office}, 1);
  controller_loop_.clock_offset = {};
  report_packets({office}, 2);
  loop_.run_for(2h);
  report_packets({office}, 3);
  controller_loop_.clock_offset = 46h;
  report_packets({office}, 4);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 100", "1 acme/office 2",
                                            "2 acme/office 3", "48 acme/office 5"));
}

TEST_F(UsageTest, CountsTrafficOfAnOutageInItsOwnHour) {
  const auto office = create_tunnel(1, {"acme", "office"});
  add_other_node();
  stop_scheduler();
  count_packets({office}, 10);
  loop_.run_for(1h);
  count_packets({office}, 1);

  replace_scheduler();
  loop_.run_for(3s);
  send_as_other_node(/*report_count=*/2);
  loop_.run_for(2s);
  send_reports();
  send_as_other_node(/*report_count=*/2);
  loop_.run_for(1s);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 20", "1 acme/office 2"));
}

TEST_F(UsageTest, SilentNodeDelaysTheHourAfterAnOutageOnlyUntilTheTimeout) {
  const auto office = create_tunnel(1, {"acme", "office"});
  add_other_node();
  report_packets({office}, 10);
  stop_scheduler();
  loop_.run_for(1h);
  count_packets({office}, 1);

  replace_scheduler();
  loop_.run_for(UsageBacklog::timeout);
  send_reports();
  loop_.run_for(1s);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 10", "1 acme/office 1"));
}

TEST_F(UsageTest, KnownIssueCountsTrafficOfAnOutageInAnHourThatIsFinal) {
  stop_scheduler();
  count_packets({create_tunnel(1, {"acme", "office"})}, 10);
  loop_.run_for(1h + 5min);

  replace_scheduler();
  loop_.run_for(1s);

  const std::vector<std::string> summaries = list_summaries();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(summaries, ElementsAre("0 acme/office 10")),
                          "1 acme/office 10");
}

// The first report comes from a node that had traffic only in the later hour.
TEST_F(UsageTest, CountsTrafficOfAnOutageInAnHourWithoutUsage) {
  const auto office = create_tunnel(1, {"acme", "office"});
  add_other_node();
  stop_scheduler();
  count_packets({office}, 10);
  loop_.run_for(1h);
  count_packets({office}, 1);

  start_scheduler();
  send_as_other_node(/*report_count=*/1);
  send_reports();
  loop_.run_for(1s);
  send_as_other_node(/*report_count=*/1);
  loop_.run_for(1s);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 10", "1 acme/office 2"));
}

// As in a new cluster that starts in the first minutes of an hour.
TEST_F(UsageTest, NodeThatWasIdleAtTheSchedulersStartDelaysNoReport) {
  const auto office = create_tunnel(1, {"acme", "office"});
  add_other_node();
  start_scheduler();
  run_with_loads(1s);

  count_packets({office}, 1);
  send_as_other_node(/*report_count=*/1);
  loop_.run_for(1s);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 1"));
  loop_.run_for(1min);
  EXPECT_EQ(state_.usage_baselines.get_entries().size(), 1);  // No range of ended hours.
}

TEST_F(UsageTest, KeepsFinalRowAfterClockStepsBackFromAnIdleHour) {
  const auto office = create_tunnel(1, {"acme", "office"});
  loop_.run_for(1h);
  report_packets({office}, 48);
  loop_.run_for(1h + 6min);
  ASSERT_EQ(list_records("limit=1").at(0)["is_final"], true);

  controller_loop_.clock_offset = -2h;
  report_packets({office}, 1);
  controller_loop_.clock_offset = -1h;
  report_packets({office}, 50);

  EXPECT_THAT(list_summaries(), ElementsAre("1 acme/office 48", "2 acme/office 51"));
}

TEST_F(UsageTest, AddsNoRowToAPastIdleHourAfterClockStepsBack) {
  const auto office = create_tunnel(1, {"acme", "office"});
  loop_.run_for(1h);
  report_packets({office}, 48);
  loop_.run_for(1h + 6min);

  controller_loop_.clock_offset = -2h;
  report_packets({office}, 1);
  controller_loop_.clock_offset = {};

  EXPECT_THAT(list_summaries(), ElementsAre("1 acme/office 48", "2 acme/office 1"));
}

TEST_F(UsageTest, CountsInTheCurrentHourAfterClockWasAhead) {
  const auto office = create_tunnel(1, {"acme", "office"});
  for (const std::chrono::minutes offset : {5h, 1h}) {
    loop_.run_for(1min);
    controller_loop_.clock_offset = offset;
    loop_.run_for(1min);
    controller_loop_.clock_offset = {};
  }

  report_packets({office}, 100);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 100"));
}

TEST_F(UsageTest, IgnoresAStepOfTheClockThatTheNodesDoNotFollow) {
  const auto office = create_tunnel(1, {"acme", "office"});
  report_packets({office}, 1);
  run_with_loads(1s);
  controller_loop_.clock_offset = 5h;
  run_with_loads(1min);
  EXPECT_EQ(list_records("limit=1").at(0)["is_final"], false);
  report_packets({office}, 10);
  run_with_loads(1h);
  report_packets({office}, 100);
  controller_loop_.clock_offset = {};
  report_packets({office}, 1000);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 11", "1 acme/office 1100"));
}

TEST_F(UsageTest, SuccessorWhoseClockIsAheadOfTheNodesKeepsTheOpenHour) {
  const auto office = create_tunnel(1, {"acme", "office"});
  report_packets({office}, 1);
  controller_loop_.clock_offset = 5h;
  start_scheduler();
  run_with_loads(1min);

  report_packets({office}, 100);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 101"));
}

TEST_F(UsageTest, IgnoresAStepOfTheNodesClocksUntilItsOwnFollows) {
  const auto office = create_tunnel(1, {"acme", "office"});
  run_with_loads(1min, /*node_clock_offset=*/5h);
  report_packets({office}, 1);
  controller_loop_.clock_offset = 5h;
  report_packets({office}, 100);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 1", "5 acme/office 100"));
}

TEST_F(UsageTest, KnownIssueCountsInAnHourThatWasFinalWhileEveryClockWasAhead) {
  const auto office = create_tunnel(1, {"acme", "office"});
  report_packets({office}, 1);
  controller_loop_.clock_offset = 5h;
  run_with_loads(1min, /*node_clock_offset=*/5h);
  ASSERT_EQ(list_records("limit=1").at(0)["is_final"], true);
  controller_loop_.clock_offset = {};
  run_with_loads(1s);

  report_packets({office}, 100);

  const std::vector<std::string> summaries = list_summaries();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(summaries, ElementsAre("0 acme/office 101")),
                          "1 acme/office 100");
}

TEST_F(UsageTest, SuccessorWhoseClockIsBehindAddsNoRowToAPastIdleHour) {
  loop_.run_for(5h);
  controller_loop_.clock_offset = -4h;
  replace_scheduler();

  report_packets({create_tunnel(1, {"acme", "office"})}, 1);

  EXPECT_THAT(list_summaries(), ElementsAre("5 acme/office 1"));
  EXPECT_EQ(state_.usage_baselines.get_entries().size(), 2);  // One chunk, and one range of hours.
}

TEST_F(UsageTest, RestartedControllerCountsTheFirstReportOfADeletedTunnel) {
  const auto session = create_tunnel(1, {"acme", "session"}, "alice");
  remove_tunnel_with_names(session);
  loop_.run_for(1s);
  restart_controller();

  report_packets({session}, 5);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/session 5"));
  EXPECT_EQ(list_records("tenant=acme").at(0)["user"], "alice");
}

TEST_F(UsageTest, DiscardsTheNamesOfRemovedTunnelsAfterTheirRetention) {
  for (TunnelIndex index = 1; index <= 1000; ++index) {
    remove_tunnel_with_names(create_tunnel(index, {"acme", std::to_string(index)}));
  }
  loop_.run_for(DeletedTunnels::retention - 1s);
  EXPECT_EQ(state_.deleted_tunnels.get_entries().size(), 1000);

  loop_.run_for(20s);

  EXPECT_TRUE(state_.deleted_tunnels.get_entries().empty());
}

TEST_F(UsageTest, CountsOnceAnEndedAccountThatGrows) {
  std::vector<proto::TunnelRecord> tunnels;
  for (TunnelIndex index = 1; index <= 10; ++index) {
    tunnels.push_back(create_tunnel(index, {"acme", std::to_string(index)}));
  }
  delete_tunnel(tunnels[0]);
  report_packets(tunnels, 10);

  report_packets({tunnels[0]}, 1);

  EXPECT_THAT(list_summaries("per=tenant"), ElementsAre("0 acme/ 101"));
}

TEST_F(UsageTest, CountsEachByteOnceDespiteTakeoversDeletionsAndStoreFaults) {
  controller_.store.set_call_policy([this]() -> MemoryStoreClient::CallBehavior {
    if (sample_below(4) != 0) return {};
    return {.request_delay = 1ms * sample_below(3000),
            .is_request_lost = sample_below(4) == 0,
            .timeout = 1ms};
  });
  std::vector<proto::TunnelRecord> tunnels;
  for (TunnelIndex index = 1; index < 2000; index += 50) {
    tunnels.push_back(create_tunnel(index, {"acme", std::to_string(index)}));
  }
  std::map<std::string, std::uint64_t> expected_byte_counts;

  for (int step = 0; step < 1500; ++step) {
    proto::TunnelRecord& tunnel = tunnels[sample_below(40)];
    report_packets({tunnel}, 3);
    expected_byte_counts[tunnel.name()] += 6 * packet_size;
    if (sample_below(8) == 0) replace_scheduler();
    if (sample_below(100) == 0) loop_.run_for(1h - loop_.get_wall_time().time_since_epoch() % 1h);
    if (sample_below(20) == 0) {
      loop_.run_for(10s);  // The report is stored, and the tunnel's name with it.
      tunnel = create_tunnel(tunnel.index(), {"acme", fmt::format("step-{}", step)});
    }
  }
  controller_.store.set_call_policy([] { return MemoryStoreClient::CallBehavior(); });
  loop_.run_for(1min);

  std::map<std::string, std::uint64_t> byte_counts;
  for (const Json& record : list_records("limit=100")) {
    byte_counts[record["tunnel"]] += record["outbound_bytes"].get<std::uint64_t>();
  }
  EXPECT_EQ(byte_counts, expected_byte_counts);
  EXPECT_GT(state_.usage.get_entries().size(), 10);
}

TEST_F(UsageTest, CountsTenThousandSessionsThatReuseOneIndexWithinAnHour) {
  const std::string longest_name(63, 'a');
  for (int step = 0; step < 100; ++step) {
    std::vector<proto::TunnelRecord> sessions;
    while (sessions.size() < 100) {
      const std::string name = fmt::format("{:060}{:03}", step, sessions.size());
      sessions.push_back(create_tunnel(1, {longest_name, name}, longest_name));
    }
    report_packets(sessions, 1);
  }
  loop_.run_for(1min);

  EXPECT_THAT(list_summaries("per=tenant"), ElementsAre("0 " + longest_name + "/ 10000"));
}

TEST_F(UsageTest, DiscardsWholeHoursAndRefusesARangeThatIncludesThem) {
  std::vector<proto::TunnelRecord> tunnels;
  for (TunnelIndex index = 1; tunnels.size() < 100; index += 1024) {
    tunnels.push_back(create_tunnel(index, {"acme", std::to_string(index)}));
  }
  for (int hour_count = 0; hour_count < 4; ++hour_count) {
    report_packets(tunnels, 1);
    loop_.run_for(1h);
  }

  replace_scheduler({.max_hour_count = 3});
  ASSERT_TRUE(loop_.run_until([&] { return state_.usage.get_entries().size() < 400; }, 1min));
  EXPECT_THAT(list_summaries("per=tenant"),
              ElementsAre("1 acme/ 100", "2 acme/ 100", "3 acme/ 100"));
  replace_scheduler({.max_byte_count = 50'000});
  loop_.run_for(10min);

  EXPECT_THAT(list_summaries("per=tenant"), ElementsAre("3 acme/ 100"));
  EXPECT_EQ(state_.usage.get_entries().size(), 101);
  EXPECT_EQ(get_page("from=" + format_hour(2))["detail"],
            "the records before " + format_hour(3) + " are discarded");
}

TEST_F(UsageTest, ThreeDaysOfSixtyThousandBusyTunnelsFitTheRetention) {
  constexpr std::size_t sample_divisor = 10;
  std::vector<proto::TunnelRecord> tunnels;
  for (TunnelIndex index = 1; tunnels.size() < 60'000 / sample_divisor; index += 2) {
    tunnels.push_back(
        create_tunnel(index, {fmt::format("tenant-{:05}", index / 4), "head-office"}));
  }
  report_packets(tunnels, 3'000'000);
  loop_.run_for(1h);

  std::size_t byte_count = 0;
  for (const auto& [key, entry] : state_.usage.get_entries())
    byte_count += entry.record.SpaceUsedLong();
  RecordProperty("bytes_per_row", static_cast<int>(byte_count / tunnels.size()));
  EXPECT_EQ(list_records("per=tenant").size(), tunnels.size() / 2);
  EXPECT_LE(72 * sample_divisor * byte_count, UsageRetention().max_byte_count);
}

TEST_F(UsageTest, NamesTheInvalidParameter) {
  for (const std::string query : {"from=yesterday", "from=2027-01-08T09:00:00", "until=2027-02-30",
                                  "until=2027-01-01&from=2027-01-02", "per=node", "page_token=1"}) {
    EXPECT_EQ(get_page(query)["field"], query.substr(0, query.find('='))) << query;
  }
}

}  // namespace
}  // namespace ipsecgw
