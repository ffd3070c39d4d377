// A model that has followed the mirror must equal one that has just loaded it.
#include "control_plane/scheduler/scheduler_model.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control_plane/scheduler/testing/admin_harness.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

class SchedulerModelTest : public testing::TestWithParam<int>, public AdminHarness {
 protected:
  SchedulerModelTest() {
    add_nodes(6);
    control_plane.add_frontend("second", {1'000'000'000'000, 1'000'000'000});
  }

  std::uint32_t draw_below(std::uint32_t end) {
    return choices_.generate_integer<std::uint32_t>() % end;
  }

  // Few names, prefixes and VNIs, so that each passes between records.
  proto::AdminRequest draw_resource_request() {
    const std::uint32_t network_number = draw_below(2);
    const QualifiedName network{draw_below(2) == 0 ? "acme" : "globex",
                                network_number == 0 ? "prod" : "dev"};
    const std::uint32_t number = draw_below(5);
    const QualifiedName tunnel{network.tenant, fmt::format("t{}", number)};
    const std::string user = fmt::format("user-{}", draw_below(2));
    const auto set_name = [&](auto* message, const std::string& name) {
      message->set_tenant(network.tenant);
      message->set_name(name);
      return message;
    };
    proto::AdminRequest request;
    switch (draw_below(15)) {
      case 0:
        return make_create_tenant(network.tenant);
      case 1:
        return make_delete_tenant(network.tenant);
      case 2:
        return make_create_network(network, (network.tenant == "acme" ? 1 : 3) + network_number);
      case 3:
        return make_delete_network(network);
      case 4:
      case 5:
        return make_create_tunnel({.number = number,
                                   .network = network,
                                   .remote_prefix = fmt::format("10.{}.0.0/16", draw_below(5))});
      case 6:
      case 7:
        return make_delete_tunnel(tunnel);
      case 8:
        return make_update_commitment(tunnel, {(1 + draw_below(5)) * 1'000'000ULL, 100});
      case 9:
        set_name(request.mutable_update_network()->mutable_network(), network.name)
            ->set_frontend_group(draw_below(2) == 0 ? "default" : "second");
        request.mutable_update_network()->add_paths("frontend_group");
        break;
      case 10:
      case 11: {
        auto* endpoint = set_name(request.mutable_create_endpoint(), network.name);
        *endpoint->add_address_pools() = to_proto(IpPrefix::parse("10.4.0.0/29").value());
        endpoint->mutable_tunnel_template()->mutable_committed_rate()->set_bits_per_second(1000);
        if (draw_below(3) == 0) set_name(request.mutable_delete_endpoint(), network.name);
        break;
      }
      case 12:
        set_name(request.mutable_delete_user(), user);
        break;
      default:
        set_name(request.mutable_create_user(), user)->add_networks(network.name);
        request.mutable_create_user()->set_max_sessions(32);
    }
    return request;
  }

  proto::AdminRequest draw_request() {
    const std::uint32_t kind = draw_below(12);
    if (kind == 0)
      return make_set_draining({fmt::format("n{}", draw_below(2))}, draw_below(2) == 0);
    if (kind == 1) return make_move_tunnel({"acme", fmt::format("t{}", draw_below(5))}, "");
    if (kind > 3) return draw_resource_request();
    proto::AdminRequest request;
    proto::OpenSessionRequest& opening = *request.mutable_open_session();
    opening.set_tenant("acme");
    opening.set_endpoint(draw_below(2) == 0 ? "prod" : "dev");
    opening.mutable_session()->set_user(fmt::format("user-{}", draw_below(2)));
    opening.mutable_session()->set_sign_in_id(choices_.generate_integer<std::uint64_t>());
    *opening.mutable_handshake()->mutable_datagram()->mutable_peer() =
        to_proto(Endpoint::parse("203.0.113.9:4500").value());
    opening.add_requested_addresses(to_proto(IpAddress::parse("0.0.0.0").value()));
    return request;
  }

  void take_over(SchedulerModel& model) {
    model.take_over({.handle_shortage = [](Error refusal, const Shortage&) { return refusal; },
                     .on_implied_change = [](const Change& /*change*/) {},
                     .on_loaded = [] {}});
    ASSERT_TRUE(loop.run_until([&] { return model.is_loaded(); }, 1s));
    for (const auto& [incarnation, entry] : state.frontends.get_entries())
      model.get_reservations().set_frontend_withdrawn(entry.record, /*is_withdrawn=*/false);
  }

  std::vector<std::string> describe_model(SchedulerModel& model) const {
    const ReservationTable& reservations = model.get_reservations();
    std::vector<std::string> lines{std::to_string(reservations.get_reservation_count())};
    for (const auto& [name, index] : state.get_tunnels_by_name()) {
      const TunnelReservation& tunnel = *reservations.find_tunnel(index);
      lines.push_back(fmt::format("{} {} {} {} {}", name.name, tunnel.frontend_group,
                                  tunnel.rate.bits_per_second, tunnel.sources.size(),
                                  make_assignment_record(tunnel).ShortDebugString()));
    }
    for (const PoolNode& node : reservations.get_pool().get_nodes()) {
      lines.push_back(fmt::format("{} {} {}", node.name, node.is_draining,
                                  node.total.get_assigned().bits_per_second));
    }
    for (int number = 0; number < 16; ++number) {
      const auto* holder = model.get_resources().get_remote_access().get_leases().find_holder(
          1 + number / 8, IpAddress::parse(fmt::format("10.4.0.{}", number % 8)).value());
      lines.push_back(
          holder == nullptr ? "free" : fmt::format("{} {}", holder->tunnel_uid, holder->has_ended));
    }
    return lines;
  }

  SeededRandom choices_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(SchedulerModelTest, FollowedModelEqualsALoadedOne) {
  // The follower gets many revisions in one update.
  TestControlPlane::Controller& follower = control_plane.get_controller(2);
  follower.store.set_watch_coalescing(true);
  SchedulerModel warm_model(follower.context, {});
  for (int step = 0; step < 200; ++step) {
    follower.store.set_watch_stalled(draw_below(4) != 0);
    control_plane.set_shards_paused(draw_below(3) == 0);
    if (step == 150) control_plane.fail_node(owners[5]);
    control_plane.get_controller(0).service->handle_request(assign_request_id(draw_request()));
    loop.run_for(draw_below(4) * 20ms + 5ms);
  }
  control_plane.get_controller(0).service.reset();
  control_plane.set_shards_paused(true);
  follower.store.set_watch_stalled(false);
  loop.run_for(20ms);
  SchedulerModel cold_model(follower.context, {});

  take_over(warm_model);
  take_over(cold_model);

  EXPECT_EQ(describe_model(warm_model), describe_model(cold_model));
  for (int step = 0; step < 200; ++step) {
    const proto::AdminRequest request = draw_resource_request();
    const auto decide_request = [&](SchedulerModel& model) {
      const Expected<Change> outcome = model.get_resources().execute_request(request);
      // A message may name any one of several tunnels.
      return outcome ? "ok"
                     : fmt::format("{} {}", fmt::underlying(outcome.error().code),
                                   outcome.error().field);
    };
    ASSERT_EQ(decide_request(warm_model), decide_request(cold_model)) << request.ShortDebugString();
  }
  warm_model.stop();
  while (warm_model.unload_next_record()) continue;
  EXPECT_EQ(warm_model.get_reservations().get_reservation_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SchedulerModelTest, testing::Range(0, 20));

}  // namespace
}  // namespace ipsecgw
