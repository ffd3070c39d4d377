#include "control_plane/ike/encoding/identity.h"

#include <gmock/gmock.h>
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
      {"O'Neil@example.com", "ID_RFC822_ADDR O'Neil@example.com"},
      {"DNS Name=office.example", "ID_FQDN office.example"},
      {"DNS:office.example", "ID_FQDN office.example"},
      {"Principal Name=ada@example.com", "ID_RFC822_ADDR ada@example.com"},
      {"IP Address:10.0.0.1", "ID_IPV4_ADDR 10.0.0.1"},
      {"address 10.0.0.1", "ID_IPV4_ADDR 10.0.0.1"},
      {"key-id branch-7", "ID_KEY_ID keyid:branch-7"},
      {"ID_FQDN office.example", "ID_FQDN office.example"},
      {"\u200eoffice.example\u00a0", "ID_FQDN office.example"},
      {"keyid:branch\u200b-7\u00a0", "ID_KEY_ID keyid:branch-7"},
      {"fqdn:010.0.0.1", "ID_FQDN fqdn:010.0.0.1"},
      {"keyid:branch-7", "ID_KEY_ID keyid:branch-7"},
      {"keyid:a b", "ID_KEY_ID keyid:#612062"},
      {"@#00FF", "ID_KEY_ID keyid:#00ff"},
      {"/C=KE/o=Acme, Inc./CN=office", R"(ID_DER_ASN1_DN C=KE, O=Acme\2c Inc., CN=office)"},
      {R"(subject=O = "A, B", E = a@b)", R"(ID_DER_ASN1_DN O=A\2c B, emailAddress=a@b)"},
      {"CN=a\\\"\\\n}", R"(ID_DER_ASN1_DN CN=a\22\0a\7d)"},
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

TEST(IdentityTest, ShortAttributeTypesAreNotConfused) {
  EXPECT_EQ(get_key("c3=KEN, n3=404"), get_key("countryCode3c=KEN, countryCode3n=404"));
  EXPECT_NE(get_key("uniqueIdentifier=7"), get_key("uid=7"));
  EXPECT_EQ(Identity::parse("uid=7").value().to_string(), "UID=7");
}

// Tenants' records have these keys.
TEST(IdentityTest, LookupKeysKeepTheirForm) {
  EXPECT_EQ(get_key("O=Acme, CN=Zoë"), R"(DN2.5.4.10=acme,2.5.4.3=zo\c3\ab)");
  EXPECT_EQ(get_key("Office.Example."), "office.example");
  EXPECT_EQ(get_key("@#00ff"), "HEX00ff");
}

TEST(IdentityTest, ReadsANameAsWindowsAndRoutersPrintIt) {
  for (const char* text :
       {"CN=office; O=Acme; ST=Nairobi", "CN = office\r\nO = Acme\r\nS = Nairobi\r\n",
        "CN=office,\n  O=Acme,\n\n  ST=Nairobi", "cn=office,o=Acme,st=Nairobi",
        "Subject: CN = office, O = \"Acme\", ST = Nairobi",
        "OID.2.5.4.3=office, ORGANIZATIONNAME=Acme, s=Nairobi",
        "\u200eCN=office,\u00a0O=Ac\u00adme,\u2009S=Nairobi\ufeff"}) {
    EXPECT_EQ(Identity::parse(text).map(&Identity::to_string), "CN=office, O=Acme, ST=Nairobi")
        << text;
  }
  EXPECT_EQ(get_key("hostname=r1.example+serialNumber=7"),
            get_key("unstructuredName=r1.example, SERIALNUMBER=7"));
  EXPECT_EQ(get_key(R"(O="A ""B""; \2c")"), get_key(R"(O=A \22B\22\3b \2c)"));
}

// The output of `openssl x509 -subject` with each of -nameopt compat, oneline and RFC2253.
TEST(IdentityTest, ReadsEachEscapeOfOpenSsl) {
  for (const char* text : {R"(subject=/CN=a/O=M\xC3\xBCller Caf\xC3\xA9)",
                           R"(subject=CN = a, O = M\C3\BCller Caf\C3\A9)",
                           R"(subject=O=M\C3\BCller Caf\C3\A9,CN=a)"}) {
    EXPECT_EQ(get_key(text), get_key("CN=a, O=Müller Café")) << text;
  }
  EXPECT_EQ(Identity::parse(R"(CN=ACME\\x41)").value().to_string(), R"(CN=ACME\5cx41)");
}

TEST(IdentityTest, RefusesTextThatCouldMeanTwoThings) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {"CN=office O=Acme", "contains '='"},
      {"O=Acme, CN=office/emailAddress=a@b", "contains '='"},
      {"/CN=office, O=Acme", "contains '='"},
      {"CN=office | O=Acme", "contains '='"},
      {"O=\u201cAcme\u201d", "typographic"},
      {"O=\"Acme, CN=office", "not closed"},
      {"O=Acme\nInc", "expected a name"},
      {"E=vpn+1@b", "expected a name"},
      {"CN=a+b=1", "\"b\" is not an attribute type"},
      {R"(CN=ACME\jan)", "escapes nothing"},
      {R"(/CN=ACME\xavier)", "escapes nothing"},
      {R"(CN="ACME\Émile")", "escapes nothing"},
      {"CN=#130137", "starts with '#'"},
      {"192.168.001.010", "not an IPv4 address"},
      {"10.0.0.256", "not an IPv4 address"}};
  for (const auto& [text, expected] : cases) {
    const auto identity = Identity::parse(text);
    ASSERT_FALSE(identity) << text;
    EXPECT_THAT(identity.error().message, ::testing::HasSubstr(expected));
  }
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
  EXPECT_NE(get_key("CN=a, O=b"), get_key(R"(CN=a\,O\=b)"));
  EXPECT_NE(get_key("CN=a"), get_key("keyid:DNcn=a"));
}

TEST(IdentityTest, LetterCaseSpacingAndUnicodeFormDoNotMatter) {
  EXPECT_EQ(get_key("CN=ZOË"), get_key("CN=Zoë"));
  EXPECT_EQ(get_key("CN=Zoe\u0308"), get_key("CN=Zoë"));
  EXPECT_EQ(get_key("O=STRASSE  1"), get_key(R"(O=\20Straße\c2\a01)"));
  EXPECT_EQ(get_key("keyid:ZOË@example.com"),
            make_identity(IdentityType::email, "zoë@example.com").get_lookup_key());
  EXPECT_NE(get_key("CN=Zoe"), get_key("CN=Zoë"));
  EXPECT_NE(get_key(R"(CN=ad\00min)"), get_key("CN=admin"));
  EXPECT_NE(get_key("@#61c2ad62"), get_key("keyid:ab"));
}

TEST(IdentityTest, PlusSignSeparatesAttributesUnlessItIsEscaped) {
  for (const char* text : {"O=b,CN=a+UID=7", "O = b, CN = a + uid = 7", "/O=b/CN=a+UID=7"}) {
    EXPECT_EQ(get_key(text), get_key("CN=a, O=b, UID=7")) << text;
  }
  for (const char* text : {R"(CN=a\+UID\=7)", R"(CN="a+UID=7")", R"(CN=a\2bUID\3d7)"}) {
    EXPECT_EQ(Identity::parse(text).value().to_string(), R"(CN=a\2bUID\3d7)") << text;
  }
}

TEST(IdentityTest, EverySpellingOfATypeCountsAfterAPlusSign) {
  EXPECT_EQ(get_key("CN=a+T=x"), get_key("CN=a+title=x"));
  EXPECT_EQ(get_key("CN=a+OID.2.5.4.5=7"), get_key("CN=a+serialNumber=7"));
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
