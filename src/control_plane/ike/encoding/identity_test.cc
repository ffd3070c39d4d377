#include "control_plane/ike/encoding/identity.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <openssl/objects.h>

namespace ipsecgw::ike {
namespace {

Identity make_identity(IdentityType type, std::string_view data) {
  return {type, Bytes(data.begin(), data.end())};
}

std::string get_key(std::string_view text) {
  return Identity::parse(text).value().get_lookup_key();
}

std::string repeat_text(const std::string& text, int count) {
  std::string result;
  for (int index = 0; index < count; ++index) result += text;
  return result;
}

TEST(IdentityTest, ParsesEachTypeAndReadsItsOwnTextBack) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {" Office.Example.com\r\n", "ID_FQDN Office.Example.com"},
      {"@office", "ID_FQDN office"},
      {"FQDN:10.0.0.1", "ID_FQDN fqdn:10.0.0.1"},
      {"10.0.0.1", "ID_IPV4_ADDR 10.0.0.1"},
      {"2001:DB8:0::1", "ID_IPV6_ADDR 2001:db8::1"},
      {"vpn+1@example.com", "ID_RFC822_ADDR vpn+1@example.com"},
      {"keyid:branch-7", "ID_KEY_ID keyid:branch-7"},
      {"keyid:a b", "ID_KEY_ID keyid:#612062"},
      {"@#00FF", "ID_KEY_ID keyid:#00ff"},
      {"/C=KE/o=Acme, Inc./CN=office", R"(ID_DER_ASN1_DN C=KE, O=Acme\2c Inc., CN=office)"},
      {R"(subject=O = "A, B", E = a@b)", R"(ID_DER_ASN1_DN O=A\2c B, emailAddress=a@b)"},
      {"CN=a\\\"\n}", R"(ID_DER_ASN1_DN CN=a\22\0a\7d)"},
  };
  for (const auto& [text, expected] : cases) {
    const auto identity = Identity::parse(text);
    ASSERT_TRUE(identity.has_value()) << text;
    EXPECT_EQ(identity->to_typed_string(), expected);
    EXPECT_EQ(Identity::parse(identity->to_string()).value(), *identity) << text;
  }
}

// OpenSSL's table also has names without an OID, which are not valid types.
TEST(IdentityTest, EveryAttributeTypeIsRefusedOrReadBack) {
  std::vector<std::string> types{"2.5" + repeat_text(".1", 37) + ".123",
                                 "2.5" + repeat_text(".1", 100), "2.5" + repeat_text(".1", 700)};
  for (int id = 0; id < 1300; ++id) {
    for (const char* name : {OBJ_nid2sn(id), OBJ_nid2ln(id)}) {
      if (name != nullptr) types.emplace_back(name);
    }
  }
  int accepted_count = 0;
  for (const std::string& type : types) {
    for (const char* value : {"=KE", "=KEN", "=404"}) {
      const auto identity = Identity::parse(type + value);
      if (!identity) continue;
      ++accepted_count;
      const auto reparsed = Identity::parse(identity->to_string());
      EXPECT_TRUE(reparsed && *reparsed == *identity) << type << value;
    }
  }
  EXPECT_GT(accepted_count, 3000);
}

// Stores have these texts and keys.
TEST(IdentityTest, ShortAttributeTypesKeepTheirLookupKeys) {
  EXPECT_EQ(get_key("c3=KEN, n3=404"), "DNc3=ken,n3=404");
  EXPECT_EQ(get_key("countryCode3c=KEN, countryCode3n=404"), "DNc3=ken,n3=404");
  EXPECT_EQ(get_key("uniqueIdentifier=7"), "DNuid=7");
  EXPECT_EQ(Identity::parse("uid=7").value().to_string(), "UID=7");
}

TEST(IdentityTest, RejectsInvalidText) {
  for (const std::string& text : std::vector<std::string>{
           "", "@", "keyid:", "two words", "a..b", "*.example.com", "a@b@c", "user@", "@#abc",
           "@#xy", "CN=", "X=1", "O=A, B", "C=Kenya", "a\"\n}", std::string(256, 'a')}) {
    EXPECT_FALSE(Identity::parse(text).has_value()) << text;
  }
}

TEST(IdentityTest, DistinguishedNamesMatchInAnyOrderAndCase) {
  EXPECT_EQ(get_key("C=KE, O=Acme, CN=Office"), get_key("cn=office,o=ACME,c=KE"));
  EXPECT_NE(get_key("CN=a, O=b"), get_key("CN=a"));
  EXPECT_NE(get_key("CN=a, O=b"), get_key(R"(CN=a\,O=b)"));
  EXPECT_NE(get_key("CN=a"), get_key("keyid:DNcn=a"));
}

TEST(IdentityTest, KnownIssueLetterCaseMattersOutsideAscii) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_key("CN=ZOË"), get_key("CN=Zoë")), "get_key");
}

TEST(IdentityTest, PlusSignSeparatesAttributesOnlyBeforeAType) {
  for (const char* text : {"O=b,CN=a+UID=7", "O = b, CN = a + uid = 7", "/O=b/CN=a+UID=7"}) {
    EXPECT_EQ(get_key(text), "DNcn=a,o=b,uid=7") << text;
  }
  EXPECT_EQ(get_key("E=vpn+1@b+CN=C++"), R"(DNcn=c\2b\2b,emailaddress=vpn\2b1@b)");
  EXPECT_EQ(get_key("CN=a+b=1+2=3"), R"(DNcn=a\2bb\3d1\2b2\3d3)");
  for (const char* text : {R"(CN=a\+UID=7)", R"(CN="a+UID=7")", R"(CN=a\2bUID\3d7)"}) {
    EXPECT_EQ(get_key(text), R"(DNcn=a\2buid\3d7)") << text;
  }
}

TEST(IdentityTest, KnownIssueUnknownTypeAfterAPlusSignIsPartOfTheValue) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_key("CN=a+T=x"), get_key("CN=a+title=x")), "get_key");
}

TEST(IdentityTest, MatchesTheSameValueUnderAnyType) {
  EXPECT_EQ(get_key("Office.Example.COM."), get_key("office.example.com"));
  EXPECT_EQ(get_key("keyid:Office.example.com"), get_key("office.example.com"));
  EXPECT_EQ(get_key("@10.0.0.1"), get_key("10.0.0.1"));
  EXPECT_EQ(make_identity(IdentityType::fqdn, "2001:DB8:0::1").get_lookup_key(),
            get_key("2001:db8::1"));
  EXPECT_EQ(make_identity(IdentityType::fqdn, "VPN@example.com").get_lookup_key(),
            get_key("vpn@example.com"));
  EXPECT_EQ(make_identity(IdentityType::email, "o'neil@example.com").get_lookup_key(),
            get_key("keyid:o'neil@example.com"));
}

TEST(IdentityTest, DistinguishesDifferentValues) {
  EXPECT_NE(get_key("office.example.com"), get_key("office.example.org"));
  EXPECT_NE(get_key("97.98.99.100"), get_key("abcd"));  // The same four bytes.
  EXPECT_NE(get_key("@#00ff"), get_key("HEX00ff"));
}

TEST(IdentityTest, EscapesControlCharactersFromThePeer) {
  EXPECT_EQ(make_identity(IdentityType::fqdn, "a\n").to_typed_string(), "ID_FQDN fqdn:#610a");
  EXPECT_EQ(make_identity(IdentityType{10}, "0\x01").to_typed_string(), "ID type 10 #3001");
  EXPECT_EQ(make_identity(IdentityType::distinguished_name, "0\x01").to_typed_string(),
            "ID_DER_ASN1_DN #3001");
}

}  // namespace
}  // namespace ipsecgw::ike
