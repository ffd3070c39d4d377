// FrontendControl with a real Forwarder and real SteeringPublishers.
#include "data_plane/steering/frontend_control.h"

#include <gmock/gmock.h>

#include "control_plane/controller/steering_publisher.h"
#include "control_plane/store/testing/test_controller.h"
#include "data_plane/steering/forwarder.h"
#include "data_plane/steering/testing/steering_messages.h"
#include "shared/common/packed_prefixes.h"
#include "shared/common/testing/virtual_event_loop.h"
#include "shared/packet/testing/recording_output.h"
#include "shared/rpc/controller_rank.h"

namespace ipsecgw {
namespace {

constexpr Duration failure_timeout = 300ms;
constexpr IncarnationId frontend_id{1, 1};
constexpr OwnerId owner_id{2, 2};

struct Controller : TestController {
  Controller(EventLoop& loop, MemoryStore& shared_store, MemoryNetwork& network, std::uint64_t seed)
      : TestController(loop, shared_store, network, seed) {
    transport->set_message_handler(
        [this](const Member& sender, const proto::ControlMessage& message) {
          publisher.handle_message(sender, message);
          if (message.has_ike_datagram()) ike_payloads.push_back(message.ike_datagram().payload());
          if (message.has_frontend_status()) last_status = message.frontend_status();
        });
  }

  std::uint32_t rank = 1;
  SteeringPublisher publisher{context, [this] { return rank; }};
  std::vector<std::string> ike_payloads;
  proto::FrontendStatus last_status;
};

proto::FrontendRecord make_frontend_record() {
  proto::FrontendRecord record;
  *record.mutable_incarnation() = to_proto(frontend_id);
  record.mutable_group()->set_name("default");
  return record;
}

// VNI 100 is in the front end's group, and VNI 200 in another.
class FrontendControlTest : public testing::Test {
 protected:
  FrontendControlTest() {
    for (const std::uint64_t seed : {1, 2, 3}) {
      auto controller = std::make_unique<Controller>(loop_, store_, network_, seed);
      const IncarnationId id = controller->transport->get_local_member().incarnation;
      controllers_.emplace(id, std::move(controller));
    }
    transport_->set_message_handler(std::bind_front(&FrontendControl::handle_message, &control_));
    proto::NodeRecord node;
    node.set_state(proto::OWNER_STATE_ACTIVE);
    node.mutable_node()->add_workers();
    node.mutable_node()->add_workers();
    put_record(tables_.nodes, owner_id, node);
    put_record(tables_.networks, Vni{100}, make_network_record(100, "198.51.100.2:4789"));
    proto::NetworkRecord other_network = make_network_record(200, "198.51.100.2:4789");
    other_network.set_frontend_group("other");
    put_record(tables_.networks, Vni{200}, other_network);
  }

  template <typename Key, typename Record>
  void put_record(const Table<Key, Record>& table, const Key& key, const Record& record) {
    Transaction transaction;
    table.add_put(transaction, key, record);
    store_.apply_transaction({.writes = transaction.writes});
  }

  void put_tunnel(TunnelIndex index, WorkerIndex worker_index, Vni vni = 100) {
    proto::TunnelRecord tunnel;
    tunnel.set_name(fmt::format("tunnel-{}", index));
    tunnel.set_index(index);
    tunnel.set_uid(1);
    tunnel.set_vni(vni);
    put_record(tables_.tunnels, index, tunnel);
    proto::PlacementRecord placement;
    placement.set_epoch(++last_epoch_);
    *placement.mutable_worker() = to_proto(WorkerId{owner_id, worker_index});
    placement.set_is_active(true);
    put_record(tables_.placements, index, placement);
    if (vni == 100) expected_workers_[index] = worker_index;
  }

  void delete_tunnel(TunnelIndex index) {
    Transaction transaction;
    tables_.tunnels.add_delete(transaction, index);
    if (expected_workers_.erase(index) != 0)
      store_.apply_transaction({.writes = transaction.writes});
  }

  bool is_table_current() const {
    const SteeringTable& table = forwarder_.get_table();
    return table.is_complete() && table.get_tunnel_count() == expected_workers_.size() &&
           std::ranges::all_of(expected_workers_, [&](const auto& entry) {
             return table.find_worker(entry.first) ==
                    make_link_member_id(WorkerId{owner_id, entry.second});
           });
  }

  bool wait_for_table(Duration timeout) {
    return loop_.run_until([this] { return is_table_current(); }, timeout);
  }

  void set_message_delays(const std::vector<Duration>& delays) {
    network_.set_delivery_policy([delays](const auto&...) { return delays; });
  }

  void handle_forwarder_message(const IncarnationId& controller,
                                const proto::ControlMessage& message) {
    publisher_ = controller;
    received_tunnel_count_ += message.steering_update().tunnels_size();
    forwarder_.handle_message(controller, message, loop_.get_time());
  }

  VirtualEventLoop loop_;
  MemoryStore store_;
  MemoryNetwork network_;
  const ClusterState tables_;  // Only encodes keys and values.
  std::map<IncarnationId, std::unique_ptr<Controller>> controllers_;
  RecordingOutput link_output_;
  PacketCounters counters_;
  Forwarder forwarder_{
      {frontend_id, default_link_mtu, failure_timeout}, link_output_, counters_, loop_.get_time()};
  std::unique_ptr<Transport> transport_ =
      network_.create_transport(loop_, {frontend_id, Role::frontend});
  FrontendControl control_{loop_,
                           *transport_,
                           make_frontend_record(),
                           failure_timeout,
                           std::bind_front(&FrontendControlTest::handle_forwarder_message, this),
                           counters_.drops};
  IncarnationId publisher_;
  int received_tunnel_count_ = 0;
  Epoch last_epoch_ = 0;
  std::map<TunnelIndex, WorkerIndex> expected_workers_;
};

TEST_F(FrontendControlTest, TunnelsWhoseRoutesChangeConstantlyStarveNoOther) {
  constexpr TunnelIndex changing_count = 4;
  std::uint64_t version = 0;
  const auto put_routes = [&](TunnelIndex index, std::string_view prefix) {
    proto::SessionRecord session;
    session.set_sa_set_version(++version);
    session.set_child_sa_count(1);
    append_packed_prefix(*session.mutable_bgp()->add_learned(), make_prefix(prefix));
    session.mutable_bgp()->set_routes_digest(version);
    session.mutable_bgp()->set_learned_prefix_count(1000);  // Two such tunnels fill an update.
    put_record(tables_.sessions, index, session);
  };
  for (TunnelIndex index = 1; index <= changing_count + 1; ++index) {
    proto::TunnelRecord tunnel;
    tunnel.set_name(fmt::format("tunnel-{}", index));
    tunnel.set_index(index);
    tunnel.set_vni(100);
    tunnel.set_bgp_peer_as(65'010);
    put_record(tables_.tunnels, index, tunnel);
  }
  loop_.run_for(1s);
  set_message_delays({1ms});
  Timer timer(loop_);
  timer.start_periodic(500us, [&] {
    for (TunnelIndex index = 1; index <= changing_count; ++index) put_routes(index, "10.1.0.0/24");
  });
  loop_.run_for(20ms);

  put_routes(changing_count + 1, "10.3.0.0/24");
  loop_.run_for(20ms);

  EXPECT_EQ(forwarder_.get_table().find_network(100)->get_match_length(make_address("10.3.0.1")),
            24);
}

TEST_F(FrontendControlTest, ExtraRateCountsUntilItEnds) {
  proto::TenantRecord tenant;
  tenant.set_name("acme");
  tenant.mutable_extra_rate()->set_bits_per_second(4'000'000);
  tenant.mutable_extra_rate()->set_end_unix_milliseconds(
      (loop_.get_wall_time().time_since_epoch() + 5s) / 1ms);
  put_record(tables_.tenants, tenant.name(), tenant);
  proto::TunnelRecord tunnel;
  tunnel.set_tenant("acme");
  tunnel.set_index(1);
  tunnel.set_vni(100);
  put_record(tables_.tunnels, TunnelIndex{1}, tunnel);
  loop_.run_for(4s);
  EXPECT_EQ(forwarder_.get_table().find_commitment(1).value().shared_rate, 1000);
  loop_.run_for(SteeringPublisher::stream_timeout);
  EXPECT_EQ(forwarder_.get_table().find_commitment(1).value().shared_rate, 0);
}

TEST_F(FrontendControlTest, LearnsCommitmentAndEachAddressOfThePeer) {
  proto::TunnelRecord tunnel;
  tunnel.set_index(1);
  tunnel.set_vni(100);
  tunnel.mutable_committed_rate()->set_packets_per_second(250);
  put_record(tables_.tunnels, TunnelIndex{1}, tunnel);
  for (const Endpoint& peer : {make_endpoint("192.0.2.7:4500"), make_endpoint("192.0.2.8:4500")}) {
    proto::SessionRecord session;
    *session.mutable_peer() = to_proto(peer);
    put_record(tables_.sessions, TunnelIndex{1}, session);
    const auto is_learned = [&] {
      const auto commitment = forwarder_.get_table().find_commitment(1);
      return commitment && commitment->peer_address == peer.address &&
             commitment->inbound_rate == 250;
    };
    EXPECT_TRUE(loop_.run_until(is_learned, 1s)) << "peer=" << peer.to_string();
  }
}

TEST_F(FrontendControlTest, TableIsNotCurrentWhileANewlyReachableControllerIsAhead) {
  EXPECT_FALSE(control_.has_current_table());
  loop_.run_for(1s);
  EXPECT_TRUE(control_.has_current_table());

  proto::ControlMessage heartbeat;
  heartbeat.mutable_steering_update()->set_revision(
      controllers_.at(publisher_)->state.get_revision() + 1);
  control_.handle_message({{9, 9}, Role::controller}, heartbeat);
  loop_.run_for(200ms);
  EXPECT_FALSE(control_.has_current_table());

  put_tunnel(1, 0);
  loop_.run_for(10ms);
  EXPECT_TRUE(control_.has_current_table());
}

// The front end shares a machine with its publisher, and a partition of that machine has just
// ended. The nodes answer again, but no connection to another controller or to the store has
// resumed yet.
class HealedPartitionTest : public FrontendControlTest {
 protected:
  HealedPartitionTest() {
    loop_.run_for(1s);
    std::erase_if(controllers_, [this](const auto& entry) { return entry.first != publisher_; });
    get_publisher().context.is_store_reachable = false;
    loop_.run_for(3s);
    report_responsive_nodes(2);
    report_responsive_nodes(6);
  }

  Controller& get_publisher() { return *controllers_.begin()->second; }

  void report_responsive_nodes(std::size_t responsive_node_count) {
    ForwarderEvents events;
    events.silent_owners.emplace();
    events.node_count = 6;
    events.responsive_node_count = responsive_node_count;
    control_.handle_events(std::move(events));
  }

  // Returns whether the table is current after the publisher's heartbeats have reported rank.
  bool is_current_at_rank(std::uint32_t rank) {
    get_publisher().rank = rank;
    loop_.run_for(200ms);
    return control_.has_current_table();
  }
};

TEST_F(HealedPartitionTest, TableIsCurrentOnceThePublisherReachesTheStore) {
  EXPECT_FALSE(is_current_at_rank(1));
  EXPECT_TRUE(is_current_at_rank(store_rank + 1));
}

TEST_F(HealedPartitionTest, MostControllersSufficeUnlessThePublisherLacksWrites) {
  EXPECT_TRUE(is_current_at_rank(majority_rank + 2));

  get_publisher().context.reported_revision = get_publisher().state.get_revision() + 1;

  EXPECT_FALSE(is_current_at_rank(majority_rank + 2));
}

TEST_F(HealedPartitionTest, LastControllerSufficesAfterTheReconnectionTimeout) {
  loop_.run_for(LivenessTimings(failure_timeout).reconnection_timeout - 300ms);

  EXPECT_FALSE(is_current_at_rank(1));
  EXPECT_TRUE(is_current_at_rank(1));
}

TEST_F(FrontendControlTest, TakesNoSteeringFromAControllerWhoseStoreLacksItsMark) {
  const HistoryMark mark{1, "key", "lost batch"};
  for (const auto& [id, controller] : controllers_) controller->store.set_history_mark(mark);
  put_tunnel(1, 0);
  loop_.run_for(1s);
  controllers_.clear();
  Controller restarted(loop_, store_, network_, 4);
  restarted.store.set_history_mark({1, "key", "later batch"});
  put_tunnel(1, 1);
  proto::ControlMessage command;
  proto::TunnelTarget& target = *command.mutable_steer_command()->add_targets();
  target.set_tunnel_index(1);
  target.set_tunnel_uid(1);
  target.set_epoch(last_epoch_);
  *target.mutable_worker() = to_proto(WorkerId{owner_id, 1});

  loop_.run_for(2s);
  restarted.transport->send_message(frontend_id, command);
  loop_.run_for(10ms);

  EXPECT_EQ(forwarder_.get_table().find_worker(1), make_link_member_id(WorkerId{owner_id, 0}));
  restarted.store.set_history_mark(mark);
  EXPECT_TRUE(wait_for_table(1s));
}

TEST_F(FrontendControlTest, UpdateThatAPartitionDelayedDoesNotMakeTableCurrent) {
  loop_.run_for(1s);
  const IncarnationId publisher = publisher_;
  proto::ControlMessage old_heartbeat;
  old_heartbeat.mutable_steering_update()->set_revision(
      controllers_.at(publisher)->state.get_revision());
  set_message_delays({});
  put_tunnel(1, 0);
  loop_.run_for(3s);
  EXPECT_FALSE(control_.has_current_table());

  control_.handle_message({publisher, Role::controller}, old_heartbeat);
  EXPECT_FALSE(control_.has_current_table());

  set_message_delays({1ms});
  ASSERT_TRUE(loop_.run_until([&] { return control_.has_current_table(); }, 1s));
  EXPECT_TRUE(is_table_current());
}

TEST_F(FrontendControlTest, ReceivesItsGroupOnceAndThenOnlyChanges) {
  for (TunnelIndex index = 1; index <= 2000; ++index)
    put_tunnel(index, 0, index % 2 == 0 ? 100 : 200);

  ASSERT_TRUE(loop_.run_until([&] { return forwarder_.get_table().is_complete(); }, 100ms));
  EXPECT_TRUE(is_table_current());
  EXPECT_NE(forwarder_.get_table().find_network(100), nullptr);
  EXPECT_EQ(forwarder_.get_table().find_network(200), nullptr);

  put_tunnel(2, 1);
  delete_tunnel(4);
  EXPECT_TRUE(wait_for_table(5ms));
  loop_.run_for(1min);
  EXPECT_EQ(received_tunnel_count_, 1001);
}

TEST_F(FrontendControlTest, ProbesOnceItIsAMember) {
  ASSERT_TRUE(wait_for_table(100ms));
  std::ignore = forwarder_.finish_iteration(loop_.get_time());
  EXPECT_EQ(link_output_.take_datagrams().size(), 0U);

  put_record(tables_.frontends, frontend_id, make_frontend_record());
  loop_.run_for(5ms);
  std::ignore = forwarder_.finish_iteration(loop_.get_time());
  EXPECT_EQ(link_output_.take_datagrams().size(), 1U);
}

TEST_F(FrontendControlTest, ReplacesDeadPublishersAndKeepsItsTableWithoutAny) {
  put_tunnel(1, 0);
  for (const TunnelIndex index : {1, 2, 3}) {
    delete_tunnel(index);
    put_tunnel(index + 1, 0);
    ASSERT_TRUE(wait_for_table(3 * failure_timeout));
    ASSERT_EQ(controllers_.erase(publisher_), 1U);
  }
  loop_.run_for(1min);
  EXPECT_TRUE(is_table_current());
}

TEST_F(FrontendControlTest, NewPublisherSendsOnlyTheChangesThatTheTableLacks) {
  for (TunnelIndex index = 1; index <= 1000; ++index) put_tunnel(index, 0);
  ASSERT_TRUE(wait_for_table(100ms));
  controllers_.erase(publisher_);
  put_tunnel(1, 1);
  delete_tunnel(2);

  EXPECT_TRUE(wait_for_table(3 * failure_timeout));
  EXPECT_EQ(received_tunnel_count_, 1001);
}

TEST_F(FrontendControlTest, NewPublisherSendsASessionChangeThatItHadBeforeTheStore) {
  put_tunnel(1, 0);
  ASSERT_TRUE(wait_for_table(100ms));
  controllers_.erase(publisher_);
  const Endpoint peer = make_endpoint("192.0.2.7:4500");
  proto::SessionRecord session;
  *session.mutable_peer() = to_proto(peer);

  for (const auto& [id, controller] : controllers_) {
    ASSERT_TRUE(controller->state.sessions.apply_unstored(TunnelIndex{1}, session));
  }
  put_record(tables_.sessions, TunnelIndex{1}, session);
  loop_.run_for(3 * failure_timeout);

  EXPECT_EQ(forwarder_.get_table().find_commitment(1).value().peer_address, peer.address);
}

TEST_F(FrontendControlTest, NewPublisherThatSkippedRevisionsRemovesATunnelThatItNeverSaw) {
  ASSERT_TRUE(wait_for_table(100ms));
  for (const auto& [id, controller] : controllers_) {
    controller->store.set_watch_coalescing(true);
    controller->store.set_watch_stalled(id != publisher_);
  }
  put_tunnel(1, 0);
  ASSERT_TRUE(wait_for_table(100ms));
  controllers_.erase(publisher_);
  delete_tunnel(1);
  loop_.run_for(10ms);
  for (const auto& [id, controller] : controllers_) controller->store.set_watch_stalled(false);

  EXPECT_TRUE(wait_for_table(3 * failure_timeout));
}

TEST_F(FrontendControlTest, ReplacesAPublisherThatIsCutOffFromTheStore) {
  ASSERT_TRUE(wait_for_table(100ms));
  controllers_.at(publisher_)->store.set_watch_delay(1h);
  put_tunnel(1, 0);

  EXPECT_TRUE(wait_for_table(4 * failure_timeout));
}

TEST_F(FrontendControlTest, ResumesAfterItsStreamHasExpired) {
  put_tunnel(1, 0);
  ASSERT_TRUE(wait_for_table(100ms));
  set_message_delays({});
  loop_.run_for(3 * SteeringPublisher::stream_timeout);
  delete_tunnel(1);
  std::erase_if(controllers_, [&](const auto& entry) { return entry.first != publisher_; });
  set_message_delays({100us});

  EXPECT_TRUE(wait_for_table(failure_timeout));
}

TEST_F(FrontendControlTest, ConvergesUnderLossDuplicationAndReordering) {
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    network_.set_delivery_policy([&](const auto&...) {
      std::vector<Duration> delays(random() % 2 == 0 ? 0 : random() % 3);
      for (Duration& delay : delays) delay = random() % (random() % 10 == 0 ? 2000 : 10) * 1ms;
      return delays;
    });
    for (int step = 0; step < 500; ++step) {
      const auto index = static_cast<TunnelIndex>(1 + random() % 1500);
      random() % 3 == 0 ? delete_tunnel(index) : put_tunnel(index, random() % 2);
      loop_.run_for(10ms);
    }
    set_message_delays({100us});
    loop_.run_for(3s);
    ASSERT_TRUE(is_table_current()) << "round=" << round;
  }
}

TEST_F(FrontendControlTest, RelaysEachIkeSaToOneResponsiveController) {
  const auto relay_handshakes = [this] {
    ForwarderEvents events;
    for (std::uint64_t index = 0; index < 200; ++index) {
      events.ike_datagrams.emplace_back().set_payload(
          copy_to_string(make_ike_header(index / 2, index % 2)));
    }
    loop_.run_for(2 * failure_timeout);
    control_.handle_events(std::move(events));
    loop_.run_for(1ms);
  };
  ASSERT_TRUE(wait_for_table(100ms));
  controllers_.erase(controllers_.begin());
  relay_handshakes();

  std::size_t sa_count = 0;
  for (const auto& [id, controller] : controllers_) {
    std::set<std::string> initiator_spis;
    for (const std::string& payload : controller->ike_payloads)
      initiator_spis.insert(payload.substr(0, 8));
    EXPECT_EQ(controller->ike_payloads.size(), 2 * initiator_spis.size());
    EXPECT_GT(initiator_spis.size(), 30U);
    sa_count += initiator_spis.size();
  }
  EXPECT_EQ(sa_count, 100U);

  controllers_.clear();
  relay_handshakes();
  EXPECT_EQ(counters_.drops.get_count(DropReason::no_controller), 200U);
}

TEST_F(FrontendControlTest, RelaysAnEstablishedSaToItsLastSenderAndNothingToADedicatedScheduler) {
  constexpr std::uint8_t ike_auth = 35;
  constexpr std::uint8_t informational = 37;
  constexpr std::size_t sa_count = 100;
  const auto make_datagram = [](std::uint64_t spi, std::uint8_t exchange_type) {
    proto::IkeDatagram datagram;
    datagram.set_payload(copy_to_string(make_ike_header(spi, 1)));
    datagram.mutable_payload()->at(18) = static_cast<char>(exchange_type);
    *datagram.mutable_peer() = *datagram.mutable_gateway() = to_proto(make_endpoint("192.0.2.7:1"));
    return datagram;
  };
  const auto count_relayed = [&](std::uint8_t exchange_type, const Controller& recipient) {
    for (auto& [id, controller] : controllers_) controller->ike_payloads.clear();
    loop_.run_for(2 * failure_timeout);
    ForwarderEvents events;
    for (std::uint64_t spi = 1; spi <= sa_count; ++spi) {
      events.ike_datagrams.push_back(make_datagram(spi, exchange_type));
    }
    control_.handle_events(std::move(events));
    loop_.run_for(1ms);
    return recipient.ike_payloads.size();
  };
  Controller& scheduler = *controllers_.begin()->second;
  scheduler.context.is_dedicated_scheduler = true;
  const IncarnationId holder = controllers_.rbegin()->first;
  for (std::uint64_t spi = 1; spi <= sa_count; ++spi) {
    proto::ControlMessage message;
    *message.mutable_ike_datagram() = make_datagram(spi, informational);
    control_.handle_message({holder, Role::controller}, message);
  }

  EXPECT_EQ(count_relayed(informational, *controllers_.at(holder)), sa_count);
  EXPECT_LT(count_relayed(ike_auth, *controllers_.at(holder)), sa_count * 3 / 4);
  EXPECT_EQ(count_relayed(ike_auth, scheduler), 0);
  controllers_.erase(holder);
  EXPECT_GT(count_relayed(informational, scheduler), sa_count / 4);
}

TEST_F(FrontendControlTest, UpdateCarriesOneLargeNetworkAndAlsoTunnels) {
  constexpr Vni network_count = 20;
  put_tunnel(1, 0);
  ASSERT_TRUE(wait_for_table(1s));
  int max_network_count = 0;
  network_.set_message_rewriter([&](const proto::ControlMessage& message) {
    max_network_count = std::max(max_network_count, message.steering_update().networks_size());
  });

  for (Vni vni = 1; vni <= network_count; ++vni) {
    proto::NetworkRecord record = make_network_record(vni, "198.51.100.2:4789");
    while (record.routes_size() < 2000) *record.add_routes() = record.routes(0);
    put_record(tables_.networks, vni, record);
  }
  put_tunnel(2, 0);

  ASSERT_TRUE(wait_for_table(1s));
  EXPECT_EQ(forwarder_.get_table().find_network(network_count), nullptr);
  loop_.run_for(100ms);
  EXPECT_NE(forwarder_.get_table().find_network(network_count), nullptr);
  EXPECT_EQ(max_network_count, 1);
}

TEST_F(FrontendControlTest, FirstTableWaitsForEveryRevisionThatAMemberHasReported) {
  put_tunnel(1, /*worker_index=*/0);
  for (const auto& [id, controller] : controllers_) {
    controller->context.reported_revision = store_.get_snapshot().revision + 1;
  }
  loop_.run_for(2s);
  EXPECT_EQ(received_tunnel_count_, 0);

  delete_tunnel(1);
  EXPECT_TRUE(wait_for_table(1s));
  EXPECT_EQ(received_tunnel_count_, 0);
}

TEST_F(FrontendControlTest, PublisherWithAnOlderMirrorSendsPlacementsAndRevivesNoTunnel) {
  put_tunnel(1, /*worker_index=*/0);
  put_tunnel(2, /*worker_index=*/0);
  ASSERT_TRUE(wait_for_table(1s));
  const IncarnationId first_publisher = publisher_;
  for (const auto& [id, controller] : controllers_) {
    controller->store.set_watch_stalled(id != first_publisher);
    controller->context.is_store_reachable = false;
  }
  delete_tunnel(2);
  ASSERT_TRUE(wait_for_table(1s));
  controllers_.erase(first_publisher);

  for (const auto& [id, controller] : controllers_) {
    for (const TunnelIndex index : {1, 2}) {
      proto::PlacementRecord placement = *controller->state.placements.find_record(index);
      placement.set_epoch(last_epoch_ + 1);
      placement.mutable_worker()->set_index(1);
      controller->state.placements.apply_unstored(index, placement);
    }
  }
  expected_workers_[1] = 1;
  EXPECT_TRUE(wait_for_table(2s));

  for (const auto& [id, controller] : controllers_) controller->store.set_watch_stalled(false);
  put_tunnel(3, /*worker_index=*/0);
  EXPECT_TRUE(wait_for_table(1s));
}

// The scheduler may run on a controller that has missed every report so far.
TEST_F(FrontendControlTest, FailureIsReportedUntilItIsStored) {
  put_tunnel(1, /*worker_index=*/0);
  ASSERT_TRUE(wait_for_table(1s));
  const SteeringTable& table = forwarder_.get_table();

  proto::NodeRecord failure = *controllers_.at(publisher_)->state.nodes.find_record(owner_id);
  failure.set_state(proto::OWNER_STATE_FAILED);
  controllers_.at(publisher_)->state.nodes.apply_unstored(owner_id, failure);
  ASSERT_TRUE(loop_.run_until([&] { return !table.list_unconfirmed_failures().empty(); }, 1s));
  EXPECT_FALSE(loop_.run_until([&] { return table.list_unconfirmed_failures().empty(); }, 2s));

  put_record(tables_.nodes, owner_id, failure);
  EXPECT_TRUE(loop_.run_until([&] { return table.list_unconfirmed_failures().empty(); }, 1s));
}

}  // namespace
}  // namespace ipsecgw
