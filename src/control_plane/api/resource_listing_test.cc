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

}  // namespace
}  // namespace ipsecgw
