#include "shared/common/document.h"

#include <gmock/gmock.h>

#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>

#include "shared/common/field_reader.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;
using testing::Not;
using namespace std::string_literals;

// Returns the field psk, or the error.
std::string read_psk(const std::string& text) {
  Expected<FieldReader> reader = FieldReader::parse_yaml(text);
  if (!reader) return "error: " + reader.error().to_string();
  const std::string psk = reader->read_optional("psk", parse_string).value_or("absent");
  const Expected<void> status = reader->finish_reading();
  return status ? psk : "error: " + status.error().to_string();
}

TEST(YamlTest, RefusesAmbiguousValueWithoutQuotingIt) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"psk: \"s3cret\nname: b\n", "line 1: a string has no closing quote"},
      {"psk: 's3cret\nname: b\n", "line 1: a string has no closing quote"},
      {"psk: \"s3cret\nname: b\"\n", "line 1: a string has no closing quote"},
      {"a:\n  - psk: \"s3cret\n  - psk: \"other\"\n", "line 2: a string has no closing quote"},
      {"a:\n- 's3cret\n- b'\n", "line 2: a string has no closing quote"},
      {"a:\n  - 's3cret\n  - b'\n", "line 2: a string has no closing quote"},
      {"a:\n  - {psk: 's3cret}\n  - {psk: b'}\n", "line 2: a string has no closing quote"},
      {"psk: !Ref s3cret", "line 1: unsupported YAML tag"},
      {"psk: !s3cret", "line 1: unsupported YAML tag"},
      {"psk: ! s3cret", "line 1: unsupported YAML tag"},
      {"psk: !!binary s3cret", "line 1: unsupported YAML tag"},
      {"psk: !Join [s3cret]", "line 1: unsupported YAML tag"},
      {"psk: #s3cret", "psk: has no value"},
      {"psk: &s3cret", "psk: has no value"},
      {"psk:", "psk: has no value"},
      {"psk: *s3cret", "line 1: an alias must follow"},
      {"psk: s3cret: x", "line 1, column 12: "},
      {"psk: @s3cret", "line 1, column 6: "},
      {"psk: \"\\s3cret\"", "line 1, column 7: "},
      {"psk: {{ s3cret }}", "line 1: "},
      {"{psk: a,s3cret}", "line 1: expected 'key: value' before column 15"},
      {"{psk:s3cret}", "line 1: expected 'key: value' before column 12"},
      {"a: b\npsk:s3cret\nc: d", "line 2, column 1: "},
      {"psk:s3cret x: y", "psk...: unknown field"},
      {"psk: \"s3cret\u0085x\"", "line 1: U+0085 is ambiguous"},
      {"\npsk: s3cret\0x"s, "line 2: the text is not UTF-8, or has a control character"},
      {"<<: s3cret", "'<<' needs a mapping"},
      {"\xff\xfe\x00\xd8"s, "invalid UTF-16 at byte 2"},
  };
  for (const auto& [text, expected_error] : cases) {
    const std::string result = read_psk(text);
    EXPECT_THAT(result, HasSubstr(expected_error)) << text;
    EXPECT_THAT(result, Not(HasSubstr("s3cret"))) << text;
  }
}

TEST(YamlTest, ReadsValidFormsOfOneValue) {
  for (const std::string& text :
       {"psk: a \u010d\n---\n"s, "---\n# Comment\n---\npsk: a \u010d\n...\n"s,
        "%YAML 1.2\n---\npsk: !!str a \u010d"s, "psk: \"a\r\n  \\u010d\"\r\n"s,
        "<<: {psk: a \u010d}"s, "\xff\xfep\0s\0k\0:\0 \0a\0 \0\x0d\x01\r\0\n\0"s,
        "\xfe\xff\0p\0s\0k\0:\0 \0a\0 \x01\x0d"s}) {
    EXPECT_EQ(read_psk(text), "a \u010d") << text;
  }
}

TEST(YamlTest, MergePrefersOwnKeysAndThenEarlierMappings) {
  const Json document =
      parse_yaml_document("- &x {a: x, b: x}\n- &y {b: y, c: y}\n- {a: own, <<: [*x, *y]}").value();
  EXPECT_EQ(document[2], (Json{{"a", "own"}, {"b", "x"}, {"c", "y"}}));
}

TEST(YamlTest, KeyWithoutValueIsEmptyListOrSection) {
  FieldReader reader = FieldReader::parse_yaml("list:\n#  - a\nsection:\n#  name: a\n").value();
  const auto read_name = [](FieldReader& section) {
    return section.read_optional("name", parse_string).value_or("default");
  };
  EXPECT_THAT(reader.read_optional_list("list", parse_string), testing::IsEmpty());
  EXPECT_EQ(reader.read_required("section", read_name), "default");
  EXPECT_TRUE(reader.finish_reading());
}

TEST(YamlTest, EveryCharacterRoundTrips) {
  std::vector<std::string> texts{"", "null", "~", "-----BEGIN A-----\n \u0085\n-----END A-----\n"};
  for (char32_t code = 0; code <= 0x10ffff; code += code < 0xffff ? 1 : 0x1000) {
    texts.push_back(boost::locale::conv::utf_to_utf<char>(std::u32string{code, ' ', code}));
  }
  const std::string text = format_yaml_document({{"texts", texts}}).value();
  EXPECT_TRUE(parse_yaml_document(text, text.size()).value().at("texts") == texts);
}

TEST(YamlTest, EmitterRefusesInvalidUtf8) {
  EXPECT_FALSE(format_yaml_document({{"path", "caf\xe9"}}));
}

}  // namespace
}  // namespace ipsecgw
