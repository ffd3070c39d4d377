// The one definition of a tunable field of a role file. The role reads the field through it, and
// management/cluster_layout/role_settings.h derives every other way to set it.
#pragma once

#include "shared/common/field_reader.h"
#include "shared/common/text.h"
#include "shared/common/units.h"

namespace ipsecgw {

template <typename T>
struct SettingType {
  std::string_view placeholder;  // For help texts.
  std::string_view noun;         // For errors.
  Expected<T> (*parse_text)(std::string_view);
  std::string (*format_value)(T);  // Exact: parse_text restores the value.
};

template <typename T>
[[nodiscard]] std::string format_number(T value) {
  return fmt::format("{}", value);
}

[[nodiscard]] inline std::string format_exact_duration(Duration duration) {
  const std::string text = format_duration(duration);
  return parse_duration(text) == duration ? text : fmt::format("{} ns", duration.count());
}

namespace setting_types {

inline constexpr SettingType<std::uint32_t> count{
    "COUNT", "an integer",
    [](std::string_view text) { return IntegerParser<std::uint32_t>()(text); }, format_number};
inline constexpr SettingType<double> number{"NUMBER", "a number", parse_number, format_number};
inline constexpr SettingType<double> ratio{"SHARE", "a ratio", parse_ratio, format_number};
inline constexpr SettingType<std::uint64_t> bit_rate{"RATE", "a bit rate", parse_bit_rate,
                                                     format_number};
inline constexpr SettingType<std::uint64_t> packet_rate{"RATE", "a packet rate", parse_packet_rate,
                                                        format_number};
inline constexpr SettingType<Duration> duration{"DURATION", "a duration", parse_duration,
                                                format_exact_duration};
inline constexpr SettingType<bool> boolean{
    "on|off", "a boolean", parse_boolean,
    [](bool is_on) -> std::string { return is_on ? "on" : "off"; }};

}  // namespace setting_types

template <typename T>
struct Setting {
  std::string_view path;  // "field" or "section.field".
  SettingType<T> type;
  std::string_view description;
  std::optional<T> default_value;
  std::optional<std::pair<T, T>> range;  // Inclusive.

  [[nodiscard]] constexpr std::string_view get_field_name() const {
    return path.substr(path.rfind('.') + 1);
  }

  [[nodiscard]] Expected<T> parse_text(std::string_view text) const {
    ASSIGN_OR_RETURN(const T value, type.parse_text(text));
    if (!range || (range->first <= value && value <= range->second)) return value;
    return make_error(ErrorCode::invalid_argument, "expected {} from {} to {}, got {}", type.noun,
                      type.format_value(range->first), type.format_value(range->second),
                      quote_text(text));
  }

  // section is the object that has the field.
  [[nodiscard]] std::optional<T> read_optional(FieldReader& section) const {
    return section.read_optional(get_field_name(),
                                 [this](std::string_view text) { return parse_text(text); });
  }

  // Requires default_value.
  [[nodiscard]] T read_value(FieldReader& section) const {
    return read_optional(section).value_or(default_value.value());
  }
};

}  // namespace ipsecgw
