// add-route and remove-route on a network whose changes are stored as edits.
#include <gmock/gmock.h>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

class RouteEditsTest : public ApiServiceTest {
 protected:
  using Json = nlohmann::json;
  static constexpr Vni vni = 100;
  static constexpr int initial_count = RouteEditMerger::min_route_count + 1;

  // The first change starts the interval in which later ones are edits.
  RouteEditsTest() {
    Json routes;
    for (int number = 1; number < initial_count; ++number) routes.push_back(make_route(number));
    EXPECT_EQ(post_json(lan_path_ + "/add-route", {{"routes", routes}})["route_count"],
              initial_count);
  }

  static std::string format_prefix(int number) {
    return fmt::format("10.3.{}.{}/32", number / 256, number % 256);
  }
  static Json make_route(int number) {
    return {{"prefix", format_prefix(number)},
            {"vtep", "198.51.100.2:4789"},
            {"router_mac", "02:00:00:00:00:02"}};
  }
  Json add_route(int number) {
    return post_json(lan_path_ + "/add-route", {{"routes", Json::array({make_route(number)})}});
  }
  Json remove_route(int number) {
    return post_json(lan_path_ + "/remove-route",
                     {{"prefixes", Json::array({format_prefix(number)})}});
  }
  [[nodiscard]] int count_stored_routes() const {
    return state.networks.find_record(vni)->routes_size();
  }

  static proto::AdminRequest make_conditional_deletion(const StoreCondition& condition) {
    proto::AdminRequest request;
    request.mutable_conditional()->set_key(condition.key);
    request.mutable_conditional()->set_mod_revision(condition.mod_revision);
    *request.mutable_conditional()->mutable_request() = make_delete_network({"acme", "lan"});
    return request;
  }

  const std::string lan_path_ = networks_path + "/lan";
};

TEST_F(RouteEditsTest, ReadsShowEditsAtOnceAndTheMergeChangesNoResponse) {
  EXPECT_EQ(add_route(1000)["route_count"], initial_count + 1);
  EXPECT_EQ(add_route(1001)["route_count"], initial_count + 2);
  EXPECT_EQ(add_route(5)["route_count"], initial_count + 2);
  EXPECT_EQ(remove_route(1001)["route_count"], initial_count + 1);
  EXPECT_EQ(remove_route(1001)["field"], "prefixes");
  EXPECT_EQ(remove_route(6)["route_count"], initial_count);
  EXPECT_EQ(add_route(1002)["route_count"], initial_count + 1);
  const HttpResponse edited = send_request("GET", lan_path_);
  ASSERT_EQ(count_stored_routes(), initial_count);

  loop.run_for(RouteEditMerger::merge_interval);

  EXPECT_EQ(count_stored_routes(), initial_count + 1);
  EXPECT_TRUE(state.route_edits.get_entries().empty());
  const HttpResponse merged = send_request("GET", lan_path_);
  EXPECT_EQ(merged.body, edited.body);
  EXPECT_EQ(merged.entity_tag, edited.entity_tag);
  const Json routes = Json::parse(merged.body)["routes"];
  EXPECT_EQ(routes.back(), make_route(1002));
  EXPECT_EQ(std::ranges::count(routes, make_route(5)), 1);
  EXPECT_EQ(std::ranges::count(routes, make_route(6)), 0);
}

TEST_F(RouteEditsTest, SuccessorMergesTheEditsOfItsPredecessor) {
  add_route(1000);
  control_plane.get_controller(0).service.reset();
  control_plane.elect_scheduler(1);

  add_route(1001);
  EXPECT_EQ(add_route(1002)["route_count"], initial_count + 3);
  loop.run_for(1s);

  EXPECT_EQ(count_stored_routes(), initial_count + 3);
}

TEST_F(RouteEditsTest, ConditionSurvivesTheMergeButNotAnEdit) {
  add_route(1000);
  const proto::AdminRequest outdated_deletion =
      make_conditional_deletion(state.get_edited_network_condition(vni));
  add_route(1001);
  ASSERT_EQ(count_stored_routes(), initial_count);
  const proto::AdminRequest current_deletion =
      make_conditional_deletion(state.get_edited_network_condition(vni));

  loop.run_for(RouteEditMerger::merge_interval);
  ASSERT_EQ(count_stored_routes(), initial_count + 2);

  EXPECT_THAT(format_outcome(run_request(outdated_deletion)), testing::HasSubstr("has changed"));
  EXPECT_THAT(format_outcome(run_request(current_deletion)),
              testing::Not(testing::HasSubstr("has changed")));
  EXPECT_EQ(state.networks.find_record(vni), nullptr);
}

TEST_F(RouteEditsTest, OtherChangesSeeTheEdits) {
  const std::string previous_tag = send_request("GET", lan_path_).entity_tag;
  const StoreCondition previous_condition = state.networks.get_condition(vni);
  add_route(1000);
  const auto patch_network = [&](const std::string& entity_tag) {
    return send_request({.method = "PATCH",
                         .target = lan_path_,
                         .body = R"({"transit": true})",
                         .if_match = entity_tag})
        .status;
  };
  const proto::AdminRequest outdated_deletion = make_conditional_deletion(previous_condition);
  Json tunnel = make_tunnel();
  tunnel["remote_prefixes"][0] = format_prefix(1000);

  EXPECT_EQ(post_json(tunnels_path, tunnel)["field"], "remote_prefixes");
  EXPECT_THAT(format_outcome(run_request(outdated_deletion)), testing::HasSubstr("has changed"));
  EXPECT_EQ(patch_network(previous_tag), HttpStatus::precondition_failed);
  ASSERT_EQ(count_stored_routes(), initial_count);
  EXPECT_EQ(patch_network(send_request("GET", lan_path_).entity_tag), HttpStatus::ok);
  EXPECT_EQ(count_stored_routes(), initial_count + 1);
  add_route(1001);
  EXPECT_EQ(send_request("DELETE", lan_path_).status, HttpStatus::no_content);
  EXPECT_TRUE(state.route_edits.get_entries().empty());
}

}  // namespace
}  // namespace ipsecgw
