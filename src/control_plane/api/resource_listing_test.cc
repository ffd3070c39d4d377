#include <gmock/gmock.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "control_plane/api/testing/api_service_fixture.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

class ListFilterTest : public ApiServiceTest {
 protected:
  // The tunnels are named "t0", "t1" and so on.
  void create_tunnels(const std::vector<std::string>& peer_ids) {
    for (std::size_t index = 0; index < peer_ids.size(); ++index) {
      Json tunnel = make_tunnel();
      tunnel["name"] = fmt::format("t{}", index);
      tunnel["peer_id"] = peer_ids[index];
      tunnel["remote_prefixes"][0] = fmt::format("10.1.{}.0/24", index);
      ASSERT_EQ(send_request("POST", tunnels_path, tunnel).status, HttpStatus::created);
    }
  }

  Json get_page(const std::string& field, const std::string& value) {
    return get_json(fmt::format("{}?{}={}", tunnels_path, field,
                                boost::urls::encode(value, boost::urls::unreserved_chars)));
  }

  std::vector<std::string> list_names(const std::string& field, const std::string& value) {
    const Json page = get_page(field, value);
    std::vector<std::string> names;
    for (const Json& tunnel : page.at("items")) names.push_back(tunnel["name"]);
    return names;
  }
};

TEST_F(ListFilterTest, DistinguishedNameIsOneValueInAnySpelling) {
  create_tunnels({"C=KE,O=Acme,CN=office", "CN=office", "CN=Zoë"});

  for (const char* text :
       {"C=KE,O=Acme,CN=office", "C=KE, O=Acme, CN=office", "/cn=OFFICE/o=acme/c=KE"}) {
    EXPECT_THAT(list_names("peer_id", text), ElementsAre("t0")) << text;
  }
  EXPECT_THAT(list_names("peer_id", "CN=office"), ElementsAre("t1"));
  EXPECT_THAT(list_names("peer_id", "CN=Zoë"), ElementsAre("t2"));
  EXPECT_EQ(get_page("peer_id", "C=KE,CN=office,a.example")["field"], "peer_id");
}

TEST_F(ListFilterTest, OtherIdentitiesMatchAsInAHandshake) {
  create_tunnels({"2001:DB8:0::1", "@office", "keyid:Branch 7", "other.example"});

  EXPECT_THAT(list_names("peer_id", "2001:DB8:0::1, @Office,keyid:Branch 7"),
              ElementsAre("t0", "t1", "t2"));
}

TEST_F(ListFilterTest, KeyIdMayContainASeparator) {
  create_tunnels({"keyid:x,y", "keyid:a=b", "office"});

  EXPECT_THAT(list_names("peer_id", "keyid:#782c79,keyid:#613d62"), ElementsAre("t0", "t1"));
  EXPECT_THAT(list_names("peer_id", "keyid:x,y"), ElementsAre("t0"));
  EXPECT_THAT(list_names("peer_id", "keyid:a=b,office"), ElementsAre("t1", "t2"));
}

TEST_F(ListFilterTest, EachOccurrenceOfARepeatedParameterIsOneValue) {
  create_tunnels({"keyid:x,y", "keyid:x", "O=Acme, CN=office", "CN=office"});

  const Json page = get_json(tunnels_path + "?peer_id=keyid:x,y&peer_id=O%3DAcme,CN%3Doffice");

  ASSERT_EQ(page["items"].size(), 2);
  EXPECT_EQ(page["items"][0]["name"], "t0");
  EXPECT_EQ(page["items"][1]["name"], "t2");
  EXPECT_EQ(get_json(tunnels_path + "?limit=1&limit=2")["field"], "limit");
}

TEST_F(ListFilterTest, UnknownAuthenticationIsRefused) {
  create_tunnels({"office"});

  EXPECT_THAT(list_names("authentication", "PSK,certificate"), ElementsAre("t0"));
  EXPECT_EQ(get_page("authentication", "pks")["field"], "authentication");
}

// The oracle is the unfiltered list, whose fields come from the records and not from the index.
TEST_F(ListFilterTest, IndexedFiltersFollowPlacementsSessionsAndDeletions) {
  SeededRandom choices(7);
  ASSERT_EQ(AdminHarness::create_tunnels(40), 40);
  const std::vector<std::pair<std::string, std::string>> filters{
      {"state", "up"},         {"state", "down"},    {"state", "pending"},
      {"state", "recovering"}, {"coverage", "full"}, {"node", "n0"},
      {"node", "n2"},          {"network", "prod"},  {"network", "lan"}};
  std::set<std::string> states;

  for (std::uint32_t number = 0; number < 12; ++number) {
    proto::SessionRecord session;
    session.set_child_sa_count(choices.generate_integer<std::uint32_t>() % 2);
    control_plane.put_record(&ClusterState::sessions, get_index(39 - number / 2), session);
    ASSERT_TRUE(run_request(make_delete_tunnel({"acme", fmt::format("t{}", number)})));
    ASSERT_TRUE(run_request(make_create_tunnel({.number = number, .network = {"acme", "lan"}})));
    ASSERT_TRUE(run_request(make_move_tunnel({"acme", fmt::format("t{}", number + 20)}, "")));
    control_plane.set_shards_paused(number >= 8);
    if (number == 10) control_plane.fail_node(owners[2]);
    loop.run_for(2s);

    const Json tunnels = get_json(tunnels_path)["items"];
    for (const Json& tunnel : tunnels) states.insert(tunnel["state"]);
    for (const auto& [field, value] : filters) {
      std::vector<std::string> expected_names;
      for (const Json& tunnel : tunnels) {
        if (tunnel[field] == value) expected_names.push_back(tunnel["name"]);
      }
      EXPECT_EQ(list_names(field, value), expected_names) << field << '=' << value;
    }
  }
  EXPECT_THAT(states, ElementsAre("down", "pending", "recovering", "up"));
}

TEST_F(ListFilterTest, CountGivesTheOffsetAndThePreviousPage) {
  ASSERT_EQ(AdminHarness::create_tunnels(10), 10);

  const Json page = get_json(tunnels_path + "?count=true&limit=3&page_token=acme~t7");

  EXPECT_EQ(page["total_count"], 10);
  EXPECT_EQ(page["offset"], 7);
  EXPECT_EQ(page["previous_page_token"], "acme~t4");
  EXPECT_EQ(
      get_json(tunnels_path + "?count=true&limit=3&page_token=acme~t2")["previous_page_token"],
      "acme~t0");
}

}  // namespace
}  // namespace ipsecgw
