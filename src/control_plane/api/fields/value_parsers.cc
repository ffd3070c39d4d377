#include "control_plane/api/fields/value_parsers.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>

#include "shared/common/units.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_name_size = 63;
constexpr std::uint64_t min_committed_rate = 1'000;
// The sum over all tunnel indexes must fit 64 bits.
constexpr std::uint64_t max_committed_rate = 10'000'000'000'000;

template <typename T, typename Formatter>
Expected<T> check_range(Expected<T> value, T min, T max, Formatter format_value) {
  if (!value || (min <= *value && *value <= max)) return value;
  return make_error(ErrorCode::invalid_argument, "expected {} to {}, got {}", format_value(min),
                    format_value(max), format_value(*value));
}

}  // namespace

Expected<std::string> parse_resource_name(std::string_view text) {
  std::string name(trim_whitespace(text));
  const auto is_permitted = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (name.empty() || name.size() > max_name_size || !absl::ascii_isalnum(name.front()) ||
      !std::all_of(name.begin(), name.end(), is_permitted)) {
    return make_error(ErrorCode::invalid_argument,
                      "expected 1 to {} letters, digits, '-', '_' or '.', starting with a letter "
                      "or digit, got {}",
                      max_name_size, quote_text(text));
  }
  absl::AsciiStrToLower(&name);
  return name;
}

Expected<WallTime> parse_time(std::string_view text) {
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M%Ez", "%Y-%m-%d"}) {
    absl::Time time;
    if (absl::ParseTime(format, std::string(text), &time, nullptr)) {
      const absl::Time max_time = absl::FromCivil(absl::CivilYear(2200), absl::UTCTimeZone());
      return absl::ToChronoTime(std::clamp(time, absl::UnixEpoch(), max_time));
    }
  }
  return make_error(
      ErrorCode::invalid_argument,
      "expected a UTC date or a time with a zone, as in 2027-01-31 or 2027-01-31T09:00:00Z, got {}",
      quote_text(text));
}

Expected<std::uint64_t> parse_committed_rate(std::string_view text) {
  return check_range(parse_bit_rate(text), min_committed_rate, max_committed_rate, format_bit_rate);
}

Expected<std::uint64_t> parse_committed_packet_rate(std::string_view text) {
  return check_range<std::uint64_t>(parse_packet_rate(text), 1, max_committed_rate,
                                    format_packet_rate);
}

Expected<std::uint64_t> parse_byte_lifetime(std::string_view text) {
  return check_range<std::uint64_t>(
      parse_byte_count(text), 1'000'000, 1'000'000'000'000'000,
      [](std::uint64_t count) { return fmt::format("{} bytes", count); });
}

Expected<std::uint32_t> SecondsParser::operator()(std::string_view text) const {
  const auto parsed = parse_number(text) ? parse_duration(fmt::format("{}s", trim_whitespace(text)))
                                         : parse_duration(text);
  ASSIGN_OR_RETURN(const Duration duration, check_range(parsed, min, max, format_duration));
  if (duration % 1s != 0s) {
    return make_error(ErrorCode::invalid_argument, "expected whole seconds, got {}",
                      quote_text(text));
  }
  return static_cast<std::uint32_t>(duration / 1s);
}

}  // namespace ipsecgw
