// Error values for invalid input and failed operations, and the check for internal invariants.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

namespace ipsecgw {

// The numeric values travel in control messages and never change.
enum class ErrorCode {
  invalid_argument = 1,
  not_found = 2,
  already_exists = 3,
  failed_precondition = 4,
  resource_exhausted = 5,
  unauthenticated = 6,
  unavailable = 7,
  internal = 8,
  permission_denied = 9,
  aborted = 10,  // The resource has changed since the version that the request names.
  rate_limited = 11,
  // A limit of one tenant, which may see the message. The API calls it resource_exhausted.
  quota_exceeded = 12,
};

struct Error {
  ErrorCode code = ErrorCode::internal;
  std::string field;  // Path of the input field at fault, or empty.
  std::string message;

  // Returns "field: message", or message alone if field is empty.
  [[nodiscard]] std::string to_string() const;
};

template <typename T, typename E = Error>
using Expected = tl::expected<T, E>;
using tl::make_unexpected;

template <typename... Args>
[[nodiscard]] tl::unexpected<Error> make_field_error(ErrorCode code, std::string_view field,
                                                     fmt::format_string<Args...> format,
                                                     Args&&... args) {
  return make_unexpected(
      Error{code, std::string(field), fmt::format(format, std::forward<Args>(args)...)});
}

template <typename... Args>
[[nodiscard]] tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                               Args&&... args) {
  return make_field_error(code, "", format, std::forward<Args>(args)...);
}

// Returns the error "operation: <description of errno>".
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation);

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message);

}  // namespace ipsecgw

// Aborts, in release builds too, if an internal invariant is violated. Takes a format string.
#define IPSECGW_CHECK(condition, ...)                                                             \
  do {                                                                                            \
    if (!(condition)) [[unlikely]] {                                                              \
      ::ipsecgw::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                             \
  } while (false)

// Returns the error of an Expected from the enclosing function.
#define RETURN_IF_ERROR(...)                                           \
  do {                                                                 \
    if (auto checked_result = (__VA_ARGS__); !checked_result) {        \
      return ::tl::make_unexpected(std::move(checked_result.error())); \
    }                                                                  \
  } while (false)

#define IPSECGW_CONCATENATE_TOKENS(left, right) left##right
#define IPSECGW_CONCATENATE(left, right) IPSECGW_CONCATENATE_TOKENS(left, right)
// NOLINTBEGIN(bugprone-macro-parentheses): target may be a declaration.
#define IPSECGW_ASSIGN_OR_RETURN(result, target, ...)                   \
  auto result = (__VA_ARGS__);                                          \
  if (!result) return ::tl::make_unexpected(std::move(result.error())); \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Assigns the value of an Expected to target, or returns its error from the enclosing function.
#define ASSIGN_OR_RETURN(target, ...) \
  IPSECGW_ASSIGN_OR_RETURN(IPSECGW_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
