#include "shared/common/units.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

#include "shared/common/text.h"

namespace ipsecgw {
namespace {

// Its 64-bit significand represents every std::uint64_t exactly.
using Real = long double;

constexpr std::string_view decimal_prefixes = "kMGT";

struct DurationUnit {
  Duration size;
  std::array<std::string_view, 5> names;  // The first is used for formatting.
};
constexpr std::array<DurationUnit, 7> duration_units{{
    {24h, {"d", "day", "days"}},
    {1h, {"h", "hr", "hrs", "hour", "hours"}},
    {1min, {"min", "m", "mins", "minute", "minutes"}},
    {1s, {"s", "sec", "secs", "second", "seconds"}},
    {1ms, {"ms", "msec", "millisecond", "milliseconds"}},
    {1us, {"us", "µs", "usec", "microsecond", "microseconds"}},
    {1ns, {"ns", "nsec", "nanosecond", "nanoseconds"}},
}};

tl::unexpected<Error> make_syntax_error(std::string_view expected, std::string_view text) {
  return make_error(ErrorCode::invalid_argument, "expected {}, got {}", expected, quote_text(text));
}

// Returns text trimmed, in lower case and without digit separators.
std::string normalize_text(std::string_view text) {
  std::string normalized(trim_whitespace(text));
  absl::AsciiStrToLower(&normalized);
  std::erase(normalized, '_');
  return normalized;
}

// Removes a nonnegative decimal number, and the whitespace after it, from the start of text.
std::optional<Real> consume_number(std::string_view& text) {
  if (text.empty() || !(absl::ascii_isdigit(text[0]) || text[0] == '.')) return std::nullopt;
  Real value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || value > std::numeric_limits<double>::max()) return std::nullopt;
  text = trim_whitespace(text.substr(end - text.data()));
  return value;
}

// Removes a decimal prefix, if any, from the start of text and returns its factor.
Real consume_prefix(std::string_view& text) {
  Real factor = 1;
  for (const char prefix : decimal_prefixes) {
    factor *= 1000;
    if (text.starts_with(absl::ascii_tolower(prefix))) {
      text = trim_whitespace(text.substr(1));
      return factor;
    }
  }
  return 1;
}

std::optional<Duration> consume_duration_unit(std::string_view& text) {
  const std::string_view token = text.substr(0, text.find_first_of("0123456789"));
  const std::string_view name = trim_whitespace(token);
  text.remove_prefix(token.size());
  for (const DurationUnit& unit : duration_units) {
    if (!name.empty() && std::count(unit.names.begin(), unit.names.end(), name) > 0) {
      return unit.size;
    }
  }
  return std::nullopt;
}

// Parses a number, an optional prefix and an optional element of units.
Expected<std::uint64_t> parse_quantity(std::string_view text, std::string_view expected,
                                       std::initializer_list<std::string_view> units) {
  const std::string normalized = normalize_text(text);
  std::string_view remainder = normalized;
  const std::optional<Real> number = consume_number(remainder);
  if (!number) return make_syntax_error(expected, text);
  const std::string_view digits =
      trim_whitespace(std::string_view(normalized).substr(0, normalized.size() - remainder.size()));
  const Real factor = consume_prefix(remainder);
  // In many locales, 5.000 is five thousand.
  if (factor == 1 && digits.ends_with(".000")) {
    return make_syntax_error("an integer without a thousands separator", text);
  }
  const Real value = *number * factor;
  if (!remainder.empty() && std::count(units.begin(), units.end(), remainder) == 0) {
    return make_syntax_error(expected, text);
  }
  const Real rounded = std::round(value);
  if (rounded > std::numeric_limits<std::uint64_t>::max()) {
    return make_syntax_error("a value below 2^64", text);
  }
  if (std::abs(value - rounded) > value * 1e-15L) return make_syntax_error("an integer", text);
  return static_cast<std::uint64_t>(rounded);
}

std::string format_quantity(std::uint64_t quantity, std::string_view unit) {
  auto value = static_cast<double>(quantity);
  std::string_view prefix;
  for (std::size_t index = 0; index < decimal_prefixes.size() && value >= 1000; ++index) {
    value /= 1000;
    prefix = decimal_prefixes.substr(index, 1);
  }
  return fmt::format("{:.4g} {}{}", value, prefix, unit);
}

}  // namespace

Expected<std::uint64_t> parse_count(std::string_view text) {
  return parse_quantity(text, "a nonnegative integer", {});
}

Expected<std::uint64_t> parse_bit_rate(std::string_view text) {
  const std::string normalized = normalize_text(text);
  const bool is_abbreviated = normalized.ends_with("bps") || normalized.ends_with("b/s");
  if (normalized.ends_with('b') || (is_abbreviated && text.find('B') != std::string_view::npos)) {
    return make_error(ErrorCode::invalid_argument,
                      "{} is ambiguous between bits and bytes; write it in bits, such as 10 Mbit/s",
                      quote_text(text));
  }
  return parse_quantity(text, "a bit rate such as 20mbit or 1.5 Gbit/s",
                        {"bit", "bits", "bit/s", "bits/s", "bit/sec", "bits/sec", "bps", "b/s"});
}

Expected<std::uint64_t> parse_packet_rate(std::string_view text) {
  return parse_quantity(text, "a packet rate such as 5000 or 1.5 Mpps",
                        {"pps", "/s", "p/s", "pkt/s", "packet/s", "packets/s", "packets/sec"});
}

Expected<std::uint64_t> parse_byte_count(std::string_view text) {
  return parse_quantity(text, "a size such as 500 MB or 4G", {"b", "byte", "bytes"});
}

Expected<Duration> parse_duration(std::string_view text) {
  const std::string normalized = normalize_text(text);
  if (normalized == "0") return Duration::zero();
  std::string_view remainder = normalized;
  Real nanoseconds = 0;
  Duration previous_unit = Duration::max();
  do {
    const std::optional<Real> number = consume_number(remainder);
    const std::optional<Duration> unit = consume_duration_unit(remainder);
    if (!number || !unit || *unit >= previous_unit) {
      return make_syntax_error("a duration with a unit, such as 300ms or 1h30m", text);
    }
    nanoseconds += *number * unit->count();
    previous_unit = *unit;
  } while (!remainder.empty());
  // The limit leaves room to add the result to a time point.
  if (nanoseconds > Duration(std::chrono::years(100)).count()) {
    return make_syntax_error("a duration of at most 100 years", text);
  }
  return Duration(std::llround(nanoseconds));
}

Expected<double> parse_number(std::string_view text) {
  const std::string normalized = normalize_text(text);
  std::string_view remainder = normalized;
  const std::optional<Real> number = consume_number(remainder);
  if (!number || !remainder.empty()) return make_syntax_error("a nonnegative number", text);
  return static_cast<double>(*number);
}

Expected<double> parse_ratio(std::string_view text) {
  std::string_view remainder = trim_whitespace(text);
  const std::optional<Real> number = consume_number(remainder);
  const Real scale = remainder == "%" ? 100 : 1;
  if (!number || *number > scale || (!remainder.empty() && remainder != "%")) {
    return make_syntax_error("a ratio from 0 to 1 or from 0% to 100%", text);
  }
  return static_cast<double>(*number / scale);
}

std::string format_bit_rate(std::uint64_t bits_per_second) {
  return format_quantity(bits_per_second, "bit/s");
}

std::string format_packet_rate(std::uint64_t packets_per_second) {
  return format_quantity(packets_per_second, "pps");
}

std::string format_duration(Duration duration) {
  for (const DurationUnit& unit : duration_units) {
    if (std::chrono::abs(duration) >= unit.size) {
      return fmt::format("{:.4g} {}", to_seconds(duration) / to_seconds(unit.size), unit.names[0]);
    }
  }
  return "0 s";
}

}  // namespace ipsecgw
