// Usage, from a node's reports to the API.
#include <gmock/gmock.h>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/testing/api_service_fixture.h"
#include "control_plane/scheduler/traffic_collector.h"
#include "control_plane/scheduler/usage_trimmer.h"
#include "control_plane/store/tunnel_names.h"
#include "control_plane/store/usage_log.h"
#include "shared/common/testing/stepped_event_loop.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

constexpr std::uint64_t packet_size = 1400;

// It starts one minute after the start of hour 0.
class UsageTest : public testing::Test {
 protected:
  struct Report {
    std::int64_t unix_milliseconds = 0;
    proto::TrafficReport sums;
  };

  // It sends its load and its unacknowledged reports every 10 s.
  struct Node {
    OwnerId owner;
    std::chrono::minutes clock_offset{};
    bool is_connected = true;
    bool sends_reports = true;
    std::uint64_t stored_number = 0;
    std::deque<Report> reports;  // After stored_number.
    std::unique_ptr<Transport> transport;
  };

  UsageTest() {
    put_generation(1);
    loop_.run_for(1h - loop_.get_wall_time().time_since_epoch() % 1h + 1min);
    first_hour_ = to_unix_hour(loop_.get_wall_time());
    add_node();
    replace_scheduler();
    report_timer_.start_periodic(10s, [this] { send_reports(); });
  }

  Node& add_node() {
    Node& node = nodes_.emplace_back(Node{OwnerId::generate(random_)});
    node.transport = network_.create_transport(loop_, {IncarnationId::generate(random_)});
    node.transport->set_message_handler([&node](const Member&, const auto& message) {
      for (; node.stored_number < message.traffic_request().stored_number(); ++node.stored_number) {
        node.reports.pop_front();
      }
    });
    put_record(state_.nodes, node.owner, proto::NodeRecord());
    return node;
  }

  void replace_scheduler(UsageRetention retention = {}) {
    stop_scheduler();
    put_record(state_.leases, scheduler_lease_index, proto::LeaseRecord());
    loop_.run_for(10ms);
    const Lease lease{1, state_.leases.get_condition(scheduler_lease_index)};
    watermark_.emplace(controller_.context, lease);
    collector_.emplace(controller_.context, lease, *watermark_);
    trimmer_.emplace(controller_.context, lease, *watermark_, retention);
    send_reports();
  }

  void stop_scheduler() {
    trimmer_.reset();
    collector_.reset();
    watermark_.reset();
  }

  // Replaces the store's content with backup, in a new generation, and gives it a new node.
  void restore_backup(const StoreUpdate& backup) {
    stop_scheduler();
    nodes_.clear();
    for (const StoreEvent& event : store_.get_snapshot().events) {
      store_.apply_transaction({.writes = {{event.key}}});
    }
    for (const StoreEvent& event : backup.events) {
      if (event.key.starts_with(state_.nodes.get_prefix())) continue;
      store_.apply_transaction({.writes = {{event.key, event.value}}});
    }
    put_generation(2);
    add_node();
    replace_scheduler();
  }

  void put_tenant(const std::string& name, std::uint64_t uid) {
    proto::TenantRecord tenant;
    tenant.set_name(name);
    tenant.set_uid(uid);
    put_record(state_.tenants, name, tenant);
    loop_.run_for(10ms);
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

  void remove_tunnel(const proto::TunnelRecord& tunnel) {
    Transaction transaction;
    add_tunnel_removal(state_, transaction, tunnel);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  // The node has the reports, and the scheduler has not received them.
  void count_packets(const std::vector<proto::TunnelRecord>& tunnels, std::uint64_t packet_count,
                     std::size_t node_index = 0) {
    Node& node = nodes_[node_index];
    for (std::size_t index = 0; index < tunnels.size(); ++index) {
      if (index % max_report_tunnel_count == 0) {
        node.reports.push_back({get_node_time(node)});
      }
      proto::TunnelTraffic& traffic = *node.reports.back().sums.add_tunnels();
      traffic.set_tunnel_index(tunnels[index].index());
      traffic.set_tunnel_uid(tunnels[index].uid());
      traffic.set_inbound_packets(packet_count);
      traffic.set_inbound_bytes(packet_count * packet_size);
      traffic.set_outbound_packets(2 * packet_count);
      traffic.set_outbound_bytes(2 * packet_count * packet_size);
    }
  }

  void report_packets(const std::vector<proto::TunnelRecord>& tunnels, std::uint64_t packet_count) {
    count_packets(tunnels, packet_count);
    loop_.run_for(10ms);
    send_reports();
    loop_.run_for(1s);
  }

  Json get_page(const std::string& target) {
    Json page;
    service_.handle_request(
        {"GET", target}, [&](const HttpResponse& response) { page = Json::parse(response.body); });
    EXPECT_TRUE(loop_.run_until([&] { return !page.is_null(); }, 1min));
    return page;
  }

  Json list_items(const std::string& target) {
    Json items = Json::array();
    for (std::string token_parameter;;) {
      const Json page = get_page(target + token_parameter);
      items.insert(items.end(), page.at("items").begin(), page.at("items").end());
      if (page["next_page_token"].is_null()) return items;
      token_parameter = "&page_token=" + page["next_page_token"].get<std::string>();
    }
  }

  Json list_records(const std::string& query = "limit=1") {
    return list_items("/v1/usage?" + query);
  }

  // Returns the entries that no earlier call has returned, as a billing program reads them.
  Json list_new_entries(std::size_t limit = 1) {
    Json entries = list_items(fmt::format("/v1/usage/entries?limit={}{}{}", limit,
                                          cursor_.empty() ? "" : "&after=", cursor_));
    if (!entries.empty()) cursor_ = entries.back()["cursor"];
    return entries;
  }

  // Each is "HOUR_OFFSET TENANT/TUNNEL INBOUND_PACKETS".
  [[nodiscard]] std::vector<std::string> summarize_items(const Json& items) const {
    std::vector<std::string> summaries;
    for (const Json& item : items) {
      UnixHour hour_offset = 0;
      while (format_hour(hour_offset) < item["hour"].get<std::string>()) ++hour_offset;
      summaries.push_back(
          fmt::format("{} {}/{} {}", hour_offset, item["tenant"].get<std::string>(),
                      item["tunnel"].is_null() ? "" : item["tunnel"].get<std::string>(),
                      item["inbound_packets"].dump()));
    }
    return summaries;
  }

  std::vector<std::string> list_summaries(const std::string& query = "limit=1") {
    return summarize_items(list_records(query));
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
  std::deque<Node> nodes_;
  std::string cursor_;

 private:
  void put_record(const auto& table, const auto& key, const auto& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    store_.apply_transaction({.writes = std::move(transaction.writes)});
  }

  void put_generation(std::uint64_t generation) {
    proto::ClusterRecord cluster;
    cluster.set_generation(generation);
    put_record(state_.cluster, "", cluster);
  }

  [[nodiscard]] std::int64_t get_node_time(const Node& node) const {
    return to_unix_milliseconds(loop_.get_wall_time() + node.clock_offset);
  }

  void send_reports() {
    for (const Node& node : nodes_) {
      if (!collector_ || !node.is_connected) continue;
      proto::NodeLoad load;
      *load.mutable_owner() = to_proto(node.owner);
      load.set_has_unstored_traffic(!node.reports.empty());
      load.set_unix_milliseconds(get_node_time(node));
      load.set_first_unstored_unix_milliseconds(
          node.reports.empty() ? get_node_time(node) : node.reports.front().unix_milliseconds);
      watermark_->handle_load(load);
      collector_->handle_load(node.transport->get_local_member().incarnation, load);
      if (node.reports.empty() || !node.sends_reports) continue;
      proto::TrafficResponse response;
      *response.mutable_owner() = load.owner();
      response.set_stored_number(node.stored_number);
      response.set_previous_number(node.stored_number);
      for (const Report& report : node.reports) {
        proto::NumberedReport& header = *response.add_reports();
        header.set_number(node.stored_number + response.reports_size());
        header.set_first_unix_milliseconds(report.unix_milliseconds);
        header.set_report(report.sums.SerializeAsString());
      }
      collector_->handle_response(Member(), response);
    }
  }

  AdminClient admin_client_{controller_.context};
  ApiService service_{controller_.context, admin_client_};
  UnixHour first_hour_ = 0;
  std::optional<ReportWatermark> watermark_;
  std::optional<TrafficCollector> collector_;
  std::optional<UsageTrimmer> trimmer_;
  Timer report_timer_{loop_};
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

TEST_F(UsageTest, NewListShowsTrafficAfterTheSumsThatAnEarlierListHasCached) {
  const auto branch = create_tunnel(1, {"acme", "branch"});
  const auto office = create_tunnel(2, {"acme", "office"});
  report_packets({branch, office}, 1);
  ASSERT_THAT(list_summaries(), ElementsAre("0 acme/branch 1", "0 acme/office 1"));

  report_packets({branch, office}, 1);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/branch 2", "0 acme/office 2"));
}

TEST_F(UsageTest, CursorListsEachEntryOnceWhenItsHourHasClosed) {
  const auto shop = create_tunnel(1, {"globex", "shop"});
  const auto office = create_tunnel(2, {"acme", "office"});
  report_packets({shop, office}, 10);
  report_packets({office}, 1);
  EXPECT_THAT(list_new_entries(), testing::IsEmpty());

  loop_.run_for(1h + 5min);
  report_packets({office}, 5);
  const Json entries = list_new_entries();
  EXPECT_THAT(summarize_items(entries), ElementsAre("0 globex/shop 10", "0 acme/office 11"));
  EXPECT_THAT(list_new_entries(), testing::IsEmpty());

  loop_.run_for(1h);
  EXPECT_THAT(summarize_items(list_new_entries()), ElementsAre("1 acme/office 5"));
  cursor_ = entries.at(0)["cursor"];
  EXPECT_EQ(list_new_entries(1000).at(0), entries.at(1));
}

TEST_F(UsageTest, CountsReportsThatFollowADeletion) {
  const auto office = create_tunnel(1, {"acme", "office"});
  const auto session = create_tunnel(2, {"acme", "session"}, "alice");
  report_packets({office}, 10);
  remove_tunnel(office);
  remove_tunnel(session);
  report_packets({create_tunnel(1, {"globex", "shop"}), create_tunnel(3, {"acme", "office"})}, 100);
  replace_scheduler();

  report_packets({office, session}, 1);

  for (int hour_count = 0; hour_count < 3; ++hour_count) {
    EXPECT_THAT(list_summaries(),
                ElementsAre("0 acme/office 111", "0 acme/session 1", "0 globex/shop 100"));
    replace_scheduler();
    loop_.run_for(1h);
  }
  EXPECT_EQ(list_records("tenant=acme")[1]["user"], "alice");
  EXPECT_TRUE(state_.traffic.find_record(0)->open_usage().empty());
}

TEST_F(UsageTest, EntriesSeparateTwoTenantsThatHaveHadOneName) {
  put_tenant("acme", 0xa);
  const auto former_office = create_tunnel(1, {"acme", "office"});
  report_packets({former_office}, 10);
  remove_tunnel(former_office);
  put_tenant("acme", 0xb);

  report_packets({former_office, create_tunnel(2, {"acme", "office"})}, 1);
  loop_.run_for(2h);

  const Json entries = list_new_entries();
  ASSERT_THAT(summarize_items(entries), ElementsAre("0 acme/office 11", "0 acme/office 1"));
  EXPECT_EQ(entries[0]["tenant_uid"], "000000000000000a");
  EXPECT_EQ(entries[1]["tenant_uid"], "000000000000000b");
}

TEST_F(UsageTest, CountsTrafficOfAnOutageInItsOwnHours) {
  const auto office = create_tunnel(1, {"acme", "office"});
  add_node();
  stop_scheduler();
  std::vector<std::string> expected_summaries;
  for (std::uint64_t hour = 0; hour < 24; ++hour) {
    count_packets({office}, hour + 1, /*node_index=*/0);
    count_packets({office}, 100, /*node_index=*/1);
    expected_summaries.push_back(fmt::format("{} acme/office {}", hour, hour + 101));
    loop_.run_for(1h);
  }
  loop_.run_for(10min);

  replace_scheduler();
  loop_.run_for(2min);

  EXPECT_EQ(list_summaries(), expected_summaries);
  EXPECT_EQ(summarize_items(list_new_entries()), expected_summaries);
}

TEST_F(UsageTest, HourIsNotFinalWhileANodeHasTrafficOfIt) {
  const auto office = create_tunnel(1, {"acme", "office"});
  Node& late_node = add_node();
  report_packets({office}, 1);
  late_node.is_connected = false;
  count_packets({office}, 10, /*node_index=*/1);
  loop_.run_for(2h);
  EXPECT_EQ(list_records().at(0)["is_final"], false);
  late_node.is_connected = true;
  late_node.sends_reports = false;
  loop_.run_for(1h);
  EXPECT_EQ(list_records().at(0)["is_final"], false);
  EXPECT_THAT(summarize_items(list_new_entries()), ElementsAre("0 acme/office 1"));

  late_node.sends_reports = true;
  loop_.run_for(1min);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 11"));
  EXPECT_EQ(list_records().at(0)["is_final"], true);
  EXPECT_THAT(summarize_items(list_new_entries()), ElementsAre("0 acme/office 10"));
}

// measure_store_writes omits this record.
TEST_F(UsageTest, IdleClusterWritesTheUsageStatusOnceAnHour) {
  loop_.run_for(30min);
  int write_count = 0;
  const auto subscription =
      state_.usage_status.add_listener([&](const auto&... /*change*/) { ++write_count; });

  loop_.run_for(2h);

  EXPECT_EQ(write_count, 2);
}

TEST_F(UsageTest, StepsOfTheSchedulersClockChangeNoRecord) {
  const auto office = create_tunnel(1, {"acme", "office"});
  for (const std::uint64_t packet_count : {100, 200}) {
    report_packets({office}, packet_count);
    loop_.run_for(1h);
  }
  loop_.run_for(5min);
  const Json final_records = list_records();
  ASSERT_EQ(final_records.at(1)["is_final"], true);

  TunnelIndex index = 1;
  for (const std::chrono::minutes offset : {-10min, -70min, -300min, 60min, 2880min, 0min}) {
    controller_loop_.clock_offset = offset;
    report_packets({office}, 1);
    replace_scheduler();
    report_packets({create_tunnel(index += 1024, {"acme", "office"})}, 1);
    loop_.run_for(2min);
    EXPECT_EQ(list_records("until=" + format_hour(2)), final_records);
    EXPECT_EQ(list_records().back()["is_final"], false);
  }

  EXPECT_THAT(list_summaries(),
              ElementsAre("0 acme/office 100", "1 acme/office 200", "2 acme/office 12"));
}

TEST_F(UsageTest, CountsInTheCurrentHourAfterEveryClockWasAhead) {
  const auto office = create_tunnel(1, {"acme", "office"});
  report_packets({office}, 1);
  controller_loop_.clock_offset = nodes_[0].clock_offset = 5h;
  loop_.run_for(2min);
  ASSERT_EQ(list_records().at(0)["is_final"], true);
  ASSERT_THAT(summarize_items(list_new_entries()), ElementsAre("0 acme/office 1"));
  controller_loop_.clock_offset = nodes_[0].clock_offset = {};

  report_packets({office}, 100);
  loop_.run_for(1min);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/office 101"));
  EXPECT_EQ(list_records().at(0)["is_final"], false);
  loop_.run_for(2h);
  EXPECT_THAT(summarize_items(list_new_entries()), ElementsAre("0 acme/office 100"));
}

TEST_F(UsageTest, WrongClockOfOneNodeAffectsNoOtherNodesTraffic) {
  add_node().clock_offset = 48h;
  count_packets({create_tunnel(2, {"acme", "shop"})}, 5, /*node_index=*/1);
  const auto office = create_tunnel(1, {"acme", "office"});
  loop_.run_for(5min);
  report_packets({office}, 1);
  EXPECT_EQ(list_records().at(0)["is_final"], false);

  loop_.run_for(2h);

  EXPECT_THAT(summarize_items(list_new_entries()),
              ElementsAre("0 acme/office 1", "48 acme/shop 5"));
}

TEST_F(UsageTest, BillingCountsEachPacketOnceAcrossARestore) {
  const auto office = create_tunnel(1, {"acme", "office"});
  std::map<std::string, std::uint64_t> billed_counts;
  const auto bill_new_entries = [&] {
    for (const Json& entry : list_new_entries()) {
      billed_counts.try_emplace(entry["id"], entry["inbound_packets"].get<std::uint64_t>());
    }
  };
  report_packets({office}, 1);
  const StoreUpdate backup = store_.get_snapshot();
  report_packets({office}, 10);
  loop_.run_for(2h);
  bill_new_entries();

  // The new history counts in the same hour, and reuses the record's number.
  restore_backup(backup);
  nodes_[0].clock_offset = -2h;
  report_packets({office}, 100);
  loop_.run_for(2h);

  EXPECT_THAT(get_page("/v1/usage/entries?after=" + cursor_)["detail"].get<std::string>(),
              testing::HasSubstr("as after a restore"));
  cursor_.clear();
  bill_new_entries();
  EXPECT_THAT(billed_counts, testing::UnorderedElementsAre(testing::Pair(testing::_, 11),
                                                           testing::Pair(testing::_, 100)));
}

TEST_F(UsageTest, DiscardsTheNamesOfRemovedTunnelsAfterTheirRetention) {
  for (TunnelIndex index = 1; index <= 1000; ++index) {
    remove_tunnel(create_tunnel(index, {"acme", std::to_string(index)}));
  }
  loop_.run_for(UsageTrimmer::name_retention - 1s);
  EXPECT_EQ(state_.deleted_tunnels.get_entries().size(), 1000);

  loop_.run_for(40s);

  EXPECT_TRUE(state_.deleted_tunnels.get_entries().empty());
}

TEST_F(UsageTest, KeepsTheNameOfARemovedTunnelWhileANodeHasOlderTraffic) {
  const auto session = create_tunnel(1, {"acme", "session"}, "alice");
  nodes_[0].sends_reports = false;
  count_packets({session}, 5);
  remove_tunnel(session);
  loop_.run_for(3h);

  nodes_[0].sends_reports = true;
  loop_.run_for(1min);

  EXPECT_THAT(list_summaries(), ElementsAre("0 acme/session 5"));
  EXPECT_TRUE(state_.deleted_tunnels.get_entries().empty());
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
  using ByteCounts = std::map<std::pair<std::string, std::string>, std::uint64_t>;
  ByteCounts expected_byte_counts;

  for (int step = 0; step < 1500; ++step) {
    proto::TunnelRecord& tunnel = tunnels[sample_below(40)];
    const WallTime hour = std::chrono::floor<std::chrono::hours>(loop_.get_wall_time());
    expected_byte_counts[{format_timestamp(to_unix_milliseconds(hour)), tunnel.name()}] +=
        6 * packet_size;
    report_packets({tunnel}, 3);
    if (sample_below(8) == 0) replace_scheduler();
    if (sample_below(100) == 0) {
      // The next steps overlap the closing of the previous hour.
      loop_.run_for(hour + 1h + ReportWatermark::settlement_delay - loop_.get_wall_time());
    }
    if (sample_below(20) == 0) {
      remove_tunnel(tunnel);
      tunnel = create_tunnel(tunnel.index(), {"acme", fmt::format("step-{}", step)});
    }
  }
  controller_.store.set_call_policy([] { return MemoryStoreClient::CallBehavior(); });
  const auto sum_items = [](const Json& items) {
    ByteCounts byte_counts;
    for (const Json& item : items) {
      byte_counts[{item["hour"].get<std::string>(), item["tunnel"].get<std::string>()}] +=
          item["outbound_bytes"].get<std::uint64_t>();
    }
    return byte_counts;
  };

  loop_.run_for(1min);
  EXPECT_EQ(sum_items(list_records("limit=100")), expected_byte_counts);
  loop_.run_for(2h);
  EXPECT_EQ(sum_items(list_new_entries(7)), expected_byte_counts);
  EXPECT_GT(state_.usage_index.get_entries().size(), 10);
}

TEST_F(UsageTest, CountsTenThousandSessionsThatReuseOneIndexWithinAnHour) {
  const std::string longest_name(63, 'a');
  for (int step = 0; step < 100; ++step) {
    std::vector<proto::TunnelRecord> sessions;
    while (sessions.size() < 100) {
      const std::string name = fmt::format("{:060}{:03}", step, sessions.size());
      remove_tunnel(sessions.emplace_back(create_tunnel(1, {longest_name, name}, longest_name)));
    }
    report_packets(sessions, 1);
  }
  loop_.run_for(1min);

  EXPECT_THAT(list_summaries("per=tenant"), ElementsAre("0 " + longest_name + "/ 10000"));
}

TEST_F(UsageTest, RefusesARangeOrACursorThatIncludesDiscardedRecords) {
  std::vector<proto::TunnelRecord> tunnels;
  for (TunnelIndex index = 1; tunnels.size() < 100; index += 1024) {
    tunnels.push_back(create_tunnel(index, {"acme", std::to_string(index)}));
  }
  for (int hour_count = 0; hour_count < 4; ++hour_count) {
    report_packets(tunnels, 1);
    loop_.run_for(1h);
  }
  loop_.run_for(10min);
  const Json entries = list_new_entries(1000);
  const auto get_page_after = [&](std::size_t index) {
    return get_page("/v1/usage/entries?after=" + entries.at(index)["cursor"].get<std::string>());
  };

  replace_scheduler({.max_hour_count = 3});
  loop_.run_for(1min);
  EXPECT_THAT(list_summaries("per=tenant"),
              ElementsAre("1 acme/ 100", "2 acme/ 100", "3 acme/ 100"));
  EXPECT_EQ(get_page_after(99)["items"].size(), 300);
  EXPECT_EQ(get_page_after(98)["code"], "failed_precondition");
  replace_scheduler({.max_byte_count = 12'000});
  loop_.run_for(1min);

  EXPECT_THAT(list_summaries("per=tenant"), ElementsAre("3 acme/ 100"));
  EXPECT_EQ(get_page("/v1/usage?from=" + format_hour(2))["detail"],
            "the records before " + format_hour(3) + " are discarded");
  EXPECT_EQ(
      std::ranges::count_if(store_.get_snapshot().events,
                            [](const auto& event) { return event.key >= first_unmirrored_key; }),
      state_.usage_index.get_entries().size());
}

TEST_F(UsageTest, DiscardedRecordOfAFutureHourHidesNoOtherHour) {
  const auto office = create_tunnel(1, {"acme", "office"});
  nodes_[0].clock_offset = 1000h;
  report_packets({office}, 1);
  nodes_[0].clock_offset = {};
  loop_.run_for(2h);
  report_packets({office}, 2);

  replace_scheduler({.max_hour_count = 1});
  loop_.run_for(2h);

  EXPECT_THAT(list_summaries(), ElementsAre("2 acme/office 2"));
}

TEST_F(UsageTest, ReportsADamagedRecordUntilItIsRemoved) {
  const auto office = create_tunnel(1, {"acme", "office"});
  for (const std::uint64_t packet_count : {1, 2}) {
    report_packets({office}, packet_count);
    loop_.run_for(2h);
  }
  const std::string key = get_usage_record_key(1, state_.usage_index.find_record(1)->tag());

  store_.apply_transaction({.writes = {{key, encode_record("other key", proto::UsageRecord())}}});
  for (const char* target : {"/v1/usage", "/v1/usage/entries"}) {
    EXPECT_THAT(get_page(target)["detail"].get<std::string>(), testing::HasSubstr("is damaged"));
  }
  store_.apply_transaction({.writes = {{key}}});

  EXPECT_THAT(list_summaries(), ElementsAre("2 acme/office 2"));
  EXPECT_THAT(summarize_items(list_new_entries()), ElementsAre("2 acme/office 2"));
}

TEST_F(UsageTest, ThirtyTwoHoursOfFourHundredThousandBusyTunnelsFitTheRetention) {
  constexpr std::size_t sample_divisor = 100;
  std::vector<proto::TunnelRecord> tunnels;
  for (TunnelIndex index = 1; tunnels.size() < 400'000 / sample_divisor; index += 3) {
    const std::string tenant = fmt::format("tenant-{:06}", sample_below(200'000));
    put_tenant(tenant, random_.generate_integer<std::uint64_t>());
    tunnels.push_back(create_tunnel(index, {tenant, fmt::format("office-{}", sample_below(100))}));
    count_packets({tunnels.back()}, 1);
    proto::TunnelTraffic& traffic = *nodes_[0].reports.back().sums.mutable_tunnels(0);
    traffic.set_inbound_packets(sample_below(6'000'000));
    traffic.set_outbound_packets(sample_below(6'000'000));
    traffic.set_inbound_bytes(sample_below(4'000'000'000));
    traffic.set_outbound_bytes(sample_below(4'000'000'000));
  }
  loop_.run_for(2h);

  std::size_t byte_count = 0;
  for (const auto& [number, entry] : state_.usage_index.get_entries()) {
    byte_count += UsageTrimmer::record_overhead_size + entry.record.byte_count();
  }
  RecordProperty("bytes_per_row", static_cast<int>(byte_count / tunnels.size()));
  EXPECT_EQ(list_new_entries(1000).size(), tunnels.size());
  EXPECT_LE(32 * sample_divisor * byte_count, UsageRetention().max_byte_count);
}

TEST_F(UsageTest, NamesTheInvalidParameter) {
  for (const std::string query : {"from=yesterday", "from=2027-01-08T09:00:00", "until=2027-02-30",
                                  "until=2027-01-01&from=2027-01-02", "per=node", "page_token=1"}) {
    EXPECT_EQ(get_page("/v1/usage?" + query)["field"], query.substr(0, query.find('='))) << query;
  }
  for (const std::string cursor :
       {"1", "1-2-3", "1-000000000000000g-0", "1-0000000000000002-0-0"}) {
    EXPECT_EQ(get_page("/v1/usage/entries?after=" + cursor)["code"], "invalid_argument") << cursor;
  }
}

}  // namespace
}  // namespace ipsecgw
