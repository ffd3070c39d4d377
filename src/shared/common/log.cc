#include "shared/common/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <nlohmann/json.hpp>

#include "shared/common/printable_text.h"

namespace ipsecgw {
namespace {

LogFormat current_format = LogFormat::text;

std::string get_pattern(LogFormat format) {
  const std::string time = "%Y-%m-%dT%H:%M:%S.%fZ";
  return format == LogFormat::text ? time + " %l %v"
                                   : R"({"time":")" + time + R"(","level":"%l",%v})";
}

spdlog::logger& get_logger() {
  static const std::shared_ptr<spdlog::logger> logger = [] {
    spdlog::cfg::load_env_levels();
    auto created = spdlog::stderr_logger_mt("ipsecgw");
    created->set_pattern(get_pattern(current_format), spdlog::pattern_time_type::utc);
    return created;
  }();
  return *logger;
}

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array levels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                              spdlog::level::err};
  return levels[static_cast<std::size_t>(level)];
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(to_spdlog_level(level)); }

void set_log_format(LogFormat format) {
  current_format = format;
  get_logger().set_pattern(get_pattern(format), spdlog::pattern_time_type::utc);
}

std::string format_log_entry(LogFormat log_format, std::string_view format,
                             std::initializer_list<std::string> values) {
  nlohmann::ordered_json fields{{"message", ""}};
  std::string message;
  for (const std::string& value : values) {
    const std::size_t begin = format.find('{');
    const std::size_t end = format.find('}');
    message.append(format.substr(0, begin)).append(value);
    if (end > begin + 1) fields[std::string(format.substr(begin + 1, end - begin - 1))] = value;
    format.remove_prefix(end + 1);
  }
  message += format;
  if (log_format == LogFormat::text) return escape_control_characters(message);
  fields["message"] = message;
  const std::string object =
      fields.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace);
  return object.substr(1, object.size() - 2);
}

void write_log(LogLevel level, std::string_view format, std::initializer_list<std::string> values) {
  if (!get_logger().should_log(to_spdlog_level(level))) return;
  get_logger().log(to_spdlog_level(level), format_log_entry(current_format, format, values));
}

}  // namespace ipsecgw
