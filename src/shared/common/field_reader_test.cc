#include "shared/common/field_reader.h"

#include <gmock/gmock.h>

#include "shared/common/address.h"
#include "shared/common/testing/temporary_directory.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

using testing::HasSubstr;

enum class Mode { active, standby };

struct Route {
  std::vector<IpPrefix> prefixes;
  int mtu = 0;
};

struct Config {
  std::string name;
  std::optional<std::uint64_t> rate;
  std::optional<bool> is_enabled;
  std::optional<Mode> mode;
  std::vector<Route> routes;
};

Expected<Route> read_route(FieldReader& reader) {
  Route route{.prefixes = reader.read_list("prefixes", IpPrefix::parse),
              .mtu = reader.read_optional("mtu", IntegerParser<int>{576, 9000}).value_or(1500)};
  if (route.mtu % 2 != 0) return make_field_error(ErrorCode::invalid_argument, "mtu", "is odd");
  return route;
}

Expected<Config> read_config(FieldReader reader) {
  Config config{.name = reader.read_required("name", parse_string),
                .rate = reader.read_optional("rate", parse_bit_rate),
                .is_enabled = reader.read_optional("enabled", parse_boolean),
                .mode = reader.read_optional("mode", EnumParser<Mode>{{"active", "standby"}}),
                .routes = reader.read_optional_list("routes", read_route)};
  RETURN_IF_ERROR(reader.finish_reading());
  return config;
}

std::string get_error_text(const Expected<FieldReader>& reader) {
  const Expected<Config> config = reader.and_then(read_config);
  return config ? "no error" : config.error().to_string();
}

TEST(FieldReaderTest, ReadsSameValuesFromJsonAndYaml) {
  const auto json = FieldReader::parse_json(R"({"name": "007", "rate": 2e7, "enabled": true,
      "mode": "standby", "routes": [{"prefixes": ["10.0.0.0/8"], "mtu": null}]})");
  const auto yaml = FieldReader::parse_yaml(
      "\xef\xbb\xbfname: 007\r\n\r\nrate: 20 Mbps\r\nenabled: Yes\r\nmode: STANDBY\r\n"
      "routes:\r\n  - prefixes: 10.0.0.0/8\r\n");
  for (const auto& reader : {json, yaml}) {
    const Config config = reader.and_then(read_config).value();
    EXPECT_EQ(config.name, "007");
    EXPECT_EQ(config.rate, 20'000'000);
    EXPECT_EQ(config.is_enabled, true);
    EXPECT_EQ(config.mode, Mode::standby);
    ASSERT_EQ(config.routes.size(), 1);
    EXPECT_EQ(config.routes[0].prefixes, std::vector{IpPrefix::parse("10.0.0.0/8").value()});
    EXPECT_EQ(config.routes[0].mtu, 1500);
  }
}

TEST(FieldReaderTest, ReportsFirstYamlErrorWithItsLocation) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"rate: 10MB", "name: is required"},
      {"name: [a]", "name: expected a string, got a value of type array"},
      {"{name: a, rtae: 1}", "rtae: unknown field; expected one of enabled, mode, name, rate,"},
      {"{name: a, mode: idle}", "mode: expected one of active, standby, got \"idle\""},
      {"{name: a, routes: [x]}", "routes[0]: expected an object"},
      {"{name: a, routes: [{prefixes: []}]}", "routes[0].prefixes: must not be empty"},
      {"{name: a, routes: [{prefixes: ['::/0', x]}]}", "routes[0].prefixes[1]: "},
      {"{name: a, routes: [{prefixes: '::/0', mtu: 9}]}", "routes[0].mtu: expected an integer"},
      {"{name: a, routes: [{prefixes: '::/0', mtu: 999}]}", "routes[0].mtu: is odd"},
      {"{name: a, routes: [{prefixes: '::/0', via: b}]}", "routes[0].via: unknown field"},
      {"name: caf\xe9", "line 1: the text is not UTF-8"},
      {"name: a\nname: b", "line 2: duplicate key \"name\""},
      {"name: a\n---\nname: b", "expected one YAML document"},
      {", name: a", "line 1, column 1: "},
      {"name: a\nroutes: [}", "line 2"},
      {"name: a\rroutes:\r\tmtu: 1500", "line 3: expected spaces as indentation, got a tab"},
      {"name:\u00a0a\n\nmtu: 1500", "line 1: expected a space, got a no-break space"},
      {"name: a # b:\u00a0c\nroutes: [}", "line 2"},
      {"- a", "expected an object"},
      {"", "expected an object"},
      {"name: &cycle [*cycle]", "line 1: an alias must follow"},
      {std::string(100'000, '['), "nesting exceeds"},
      {std::string(2'000'000, ' '), "exceeds the limit"},
  };
  for (const auto& [text, expected_error] : cases) {
    EXPECT_THAT(get_error_text(FieldReader::parse_yaml(text)), HasSubstr(expected_error));
  }
}

TEST(FieldReaderTest, RefusesExponentialAliasExpansion) {
  std::string text = "a0: &a0 x\n";
  for (int level = 1; level < 20; ++level) {
    text += fmt::format("a{0}: &a{0} [*a{1}, *a{1}, *a{1}, *a{1}]\n", level, level - 1);
  }
  EXPECT_THAT(get_error_text(FieldReader::parse_yaml(text)), HasSubstr("exceeds the limit"));
}

TEST(FieldReaderTest, RefusesInvalidJson) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"name": 1.10})", "name: expected a string, got a value of type number"},
      {R"({"name": "a", "name": "b"})", "duplicate key \"name\""},
      {R"({"name": "a"} x)",
       "invalid JSON at byte 15: parse error at line 1, column 15: syntax error while parsing "
       "value - invalid literal"},
      {"{\"name\": \"a\",\n}",
       "invalid JSON at byte 15: parse error at line 2, column 1: syntax error while parsing "
       "object key - unexpected '}'; expected string literal"},
      {"[1e999]", "invalid JSON at byte 6: number overflow"},
      {std::string(100'000, '['), "nesting exceeds the limit of 32 levels"},
  };
  for (const auto& [text, expected_error] : cases) {
    EXPECT_EQ(get_error_text(FieldReader::parse_json(text)), expected_error);
  }
}

TEST(FieldReaderTest, ResolvesPathsRelativeToYamlFile) {
  const TemporaryDirectory directory;
  directory.write_file("ca.pem", "certificate");
  const auto path = directory.write_file("role.yaml", "tls: {ca_file: ca.pem}\nkey_file: absent");
  FieldReader reader = FieldReader::load_yaml_file(path).value();
  const auto read_tls = [](FieldReader& tls) {
    return tls.read_required("ca_file", tls.bind_path(read_text_file));
  };

  EXPECT_EQ(reader.read_required("tls", read_tls), "certificate");
  EXPECT_TRUE(reader.get_status());
  reader.read_required("key_file", reader.bind_path(read_secret_file));
  EXPECT_THAT(reader.finish_reading().error().to_string(),
              HasSubstr("key_file: cannot read " + (directory.get_path() / "absent").string()));
}

}  // namespace
}  // namespace ipsecgw
