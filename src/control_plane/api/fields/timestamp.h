// Wall times as records and responses have them.
#pragma once

#include <fmt/chrono.h>

#include "shared/common/time.h"

namespace ipsecgw {

[[nodiscard]] inline std::int64_t to_unix_milliseconds(WallTime time) {
  return time.time_since_epoch() / 1ms;
}

// Returns the RFC 3339 form, in UTC and whole seconds.
[[nodiscard]] inline std::string format_timestamp(std::int64_t unix_milliseconds) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t{unix_milliseconds / 1000}));
}

// Returns the RFC 3339 form, in UTC and with milliseconds.
[[nodiscard]] inline std::string format_precise_timestamp(std::int64_t unix_milliseconds) {
  std::string text = format_timestamp(unix_milliseconds);
  return text.insert(text.size() - 1, fmt::format(".{:03}", unix_milliseconds % 1000));
}

}  // namespace ipsecgw
