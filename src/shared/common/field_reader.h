// Typed reads of the fields of a JSON or YAML object.
//
//   Route read_route(FieldReader& reader) {
//     return {.prefixes = reader.read_list("prefixes", IpPrefix::parse),
//             .mtu = reader.read_optional("mtu", IntegerParser<int>{576, 9000}).value_or(1500)};
//   }
//   ASSIGN_OR_RETURN(FieldReader reader, FieldReader::load_yaml_file(path));
//   Config config{.name = reader.read_required("name", parse_string),
//                 .routes = reader.read_list("routes", read_route),
//                 .key = reader.read_required("key_file", reader.bind_path(read_secret_file))};
//   RETURN_IF_ERROR(reader.finish_reading());  // "routes[2].mtu: expected an integer from ..."
#pragma once

#include <concepts>
#include <filesystem>
#include <limits>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <vector>

#include "shared/common/error.h"

namespace ipsecgw {

// Unlike other scalar parsers, it refuses a JSON number or boolean.
struct StringParser {
  Expected<std::string> operator()(std::string_view text) const { return std::string(text); }
};
inline constexpr StringParser parse_string;

// Accepts true, false, yes, no, on and off in any letter case.
[[nodiscard]] Expected<bool> parse_boolean(std::string_view text);

// Returns the index of text in names, ignoring letter case.
[[nodiscard]] Expected<std::size_t> parse_choice(std::string_view text,
                                                 const std::vector<std::string_view>& names);

// As parse_count(), with inclusive bounds.
[[nodiscard]] Expected<std::uint64_t> parse_integer(std::string_view text, std::uint64_t min,
                                                    std::uint64_t max);

template <std::integral T>
struct IntegerParser {
  T min = 0;  // Not negative.
  T max = std::numeric_limits<T>::max();

  Expected<T> operator()(std::string_view text) const {
    return parse_integer(text, min, max).map([](auto value) { return static_cast<T>(value); });
  }
};

template <typename Enum>
struct EnumParser {
  std::vector<std::string_view> names;  // Indexed by the enumerators' values.

  Expected<Enum> operator()(std::string_view text) const {
    return parse_choice(text, names).map([](auto index) { return static_cast<Enum>(index); });
  }
};

// A read that fails returns a default value and records an error with the field's path. Only the
// first error is kept, so callers read every field, check once, and only then use the values.
// A null field counts as absent. A parser is a callable of one of these forms:
//   Expected<T>(std::string_view)  Parses a scalar. A JSON number or boolean is passed as its text.
//                                  If T is text or has to_string(), a number must be an integer.
//   T(FieldReader&)                Reads a nested object, whose unread fields are then refused.
//   Expected<T>(FieldReader&)      The same. The field of its error is relative to that object.
class FieldReader {
  template <typename T>
  static T unwrap_result(Expected<T>);
  template <typename T>
  static T unwrap_result(T);
  template <typename Parser>
  using ParserInput =
      std::conditional_t<std::invocable<Parser, FieldReader&>, FieldReader&, std::string_view>;
  template <typename Parser>
  using Parsed =
      decltype(unwrap_result(std::declval<std::invoke_result_t<Parser, ParserInput<Parser>>>()));

 public:
  // Relative paths in document start at base_directory.
  explicit FieldReader(nlohmann::json document, std::filesystem::path base_directory = {});
  // See document.h for the limits.
  [[nodiscard]] static Expected<FieldReader> parse_json(std::string_view text);
  [[nodiscard]] static Expected<FieldReader> parse_yaml(std::string_view text,
                                                        std::filesystem::path base_directory = {});
  [[nodiscard]] static Expected<FieldReader> load_yaml_file(const std::filesystem::path& path);

  template <typename Parser>
  Parsed<Parser> read_required(std::string_view name, Parser parser) {
    if (!has_field(name)) reject_field(name, "is required");
    return read_optional(name, parser).value_or(Parsed<Parser>{});
  }

  template <typename Parser>
  std::optional<Parsed<Parser>> read_optional(std::string_view name, Parser parser) {
    const std::optional<Field> field = consume_field(name);
    if (!field) return std::nullopt;
    return parse_field(*field, parser);
  }

  // Requires at least one element.
  template <typename Parser>
  std::vector<Parsed<Parser>> read_list(std::string_view name, Parser parser) {
    std::vector<Parsed<Parser>> values = read_optional_list(name, parser);
    if (values.empty()) reject_field(name, has_field(name) ? "must not be empty" : "is required");
    return values;
  }

  // An absent field is an empty list, and a value that is not a list is a list of one element.
  template <typename Parser>
  std::vector<Parsed<Parser>> read_optional_list(std::string_view name, Parser parser) {
    std::vector<Parsed<Parser>> values;
    for (const Field& element : consume_elements(name)) {
      if (auto value = parse_field(element, parser)) values.push_back(std::move(*value));
    }
    return values;
  }

  // Returns a parser that resolves a path and calls read_file, such as read_text_file, with it.
  template <typename FileReader>
  [[nodiscard]] auto bind_path(FileReader read_file) const {
    return [this, read_file](std::string_view text) { return read_file(resolve_path(text)); };
  }
  [[nodiscard]] std::filesystem::path resolve_path(std::string_view text) const;

  // Does not mark the field as read.
  [[nodiscard]] bool has_field(std::string_view name) const;

  // Records an error that the caller found, such as a conflict between two fields.
  void reject_field(std::string_view name, std::string message);

  // Returns the first error of the whole document so far.
  [[nodiscard]] Expected<void> get_status() const;
  // As get_status(), after refusing the fields of this object that were not read.
  [[nodiscard]] Expected<void> finish_reading();

 private:
  struct Document;
  struct Field {
    const nlohmann::json* value;
    std::string path;
  };

  FieldReader(std::shared_ptr<Document> document, Field object);

  template <typename Parser>
  std::optional<Parsed<Parser>> parse_field(const Field& field, Parser& parser) {
    Expected<Parsed<Parser>> result = invoke_parser(field, parser);
    if (result) return std::move(*result);
    record_error(field.path, std::move(result.error()));
    return std::nullopt;
  }

  template <typename Parser>
  Expected<Parsed<Parser>> invoke_parser(const Field& field, Parser& parser) {
    if constexpr (std::invocable<Parser, FieldReader&>) {
      FieldReader nested_reader(document_, field);
      Expected<Parsed<Parser>> result = parser(nested_reader);
      if (result) nested_reader.reject_unread_fields();
      return result;
    } else {
      constexpr bool is_text =
          std::same_as<Parsed<Parser>, std::string> || requires(Parsed<Parser> value) {
        value.to_string();
      };
      ASSIGN_OR_RETURN(const std::string text,
                       get_scalar_text(field, std::same_as<Parser, StringParser>, is_text));
      return parser(text);
    }
  }

  static Expected<std::string> get_scalar_text(const Field& field, bool requires_string,
                                               bool is_text);
  std::optional<Field> consume_field(std::string_view name);
  std::vector<Field> consume_elements(std::string_view name);
  void require_object();
  void reject_unread_fields();
  void record_error(std::string_view parent_path, Error error);

  std::shared_ptr<Document> document_;
  Field object_;
  std::set<std::string> known_names_;
};

}  // namespace ipsecgw
