// Parsers of the values that several resources have.
#pragma once

#include "shared/common/field_reader.h"
#include "shared/common/text.h"
#include "shared/common/time.h"

namespace ipsecgw {

// Validates the name of a resource, and returns it in lower case.
[[nodiscard]] Expected<std::string> parse_resource_name(std::string_view text);

[[nodiscard]] Expected<std::uint64_t> parse_committed_rate(std::string_view text);
[[nodiscard]] Expected<std::uint64_t> parse_committed_packet_rate(std::string_view text);
[[nodiscard]] Expected<std::uint64_t> parse_byte_lifetime(std::string_view text);
// Accepts a UTC date, or a time with a zone.
[[nodiscard]] Expected<WallTime> parse_time(std::string_view text);

// Parses a duration of whole seconds. A number without a unit is in seconds, as in responses.
struct SecondsParser {
  Duration min;
  Duration max;

  Expected<std::uint32_t> operator()(std::string_view text) const;
};

// Returns nullopt for "unlimited".
template <auto ParseLimit>
Expected<std::optional<std::uint64_t>> parse_limit(std::string_view text) {
  if (equals_ignoring_case(trim_whitespace(text), "unlimited")) return std::nullopt;
  return ParseLimit(text);
}

// Returns a zero value for "none".
template <auto ParseValue>
auto parse_or_none(std::string_view text) -> decltype(ParseValue(text)) {
  if (equals_ignoring_case(trim_whitespace(text), "none")) return {};
  return ParseValue(text);
}

struct ListSizeRange {
  std::size_t min = 0;  // 0 or 1.
  std::size_t max = 0;
};

template <typename Parser>
auto read_bounded_list(FieldReader& body, std::string_view name, ListSizeRange size_range,
                       Parser parser) {
  auto values =
      size_range.min > 0 ? body.read_list(name, parser) : body.read_optional_list(name, parser);
  if (values.size() > size_range.max) {
    body.reject_field(
        name, fmt::format("has {} elements, expected at most {}", values.size(), size_range.max));
    values.clear();
  }
  return values;
}

}  // namespace ipsecgw
