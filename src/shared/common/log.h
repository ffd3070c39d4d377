// Logging to standard error. Control characters are escaped, so one call writes one line.
//
// In a format, each `{name}` or `{}` stands for the next argument. A JSON log also has each named
// one as a field.
#pragma once

#include <fmt/core.h>

#include <initializer_list>
#include <string>
#include <string_view>

namespace ipsecgw {

enum class LogLevel { debug, info, warning, error };
enum class LogFormat { text, json };

// Discards messages below level. The initial level is info, or that of the SPDLOG_LEVEL variable.
void set_log_level(LogLevel level);
// Call it before any other thread starts.
void set_log_format(LogFormat format);

// Returns the message as text, or as the members of a JSON object.
[[nodiscard]] std::string format_log_entry(LogFormat log_format, std::string_view format,
                                           std::initializer_list<std::string> values);
void write_log(LogLevel level, std::string_view format, std::initializer_list<std::string> values);

// Does not compile unless text has argument_count placeholders. A format specification such as
// `{:x}` does not compile either, because it would be ignored.
template <std::size_t argument_count>
struct LogTemplate {
  // NOLINTNEXTLINE(google-explicit-constructor): a string literal converts to it.
  consteval LogTemplate(const char* literal) : text(literal) {
    std::size_t placeholder_count = 0;
    bool is_in_placeholder = false;
    for (const char character : text) {
      if (character == '{') ++placeholder_count;
      is_in_placeholder = character == '{' || (is_in_placeholder && character != '}');
      if (is_in_placeholder && character == ':') __builtin_trap();
    }
    if (placeholder_count != argument_count) __builtin_trap();
  }

  std::string_view text;
};

template <typename... Args>
void log_debug(LogTemplate<sizeof...(Args)> format, Args&&... args) {
  write_log(LogLevel::debug, format.text, {fmt::format("{}", std::forward<Args>(args))...});
}

template <typename... Args>
void log_info(LogTemplate<sizeof...(Args)> format, Args&&... args) {
  write_log(LogLevel::info, format.text, {fmt::format("{}", std::forward<Args>(args))...});
}

template <typename... Args>
void log_warning(LogTemplate<sizeof...(Args)> format, Args&&... args) {
  write_log(LogLevel::warning, format.text, {fmt::format("{}", std::forward<Args>(args))...});
}

template <typename... Args>
void log_error(LogTemplate<sizeof...(Args)> format, Args&&... args) {
  write_log(LogLevel::error, format.text, {fmt::format("{}", std::forward<Args>(args))...});
}

}  // namespace ipsecgw
