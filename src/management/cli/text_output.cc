#include "management/cli/text_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "shared/common/printable_text.h"
#include "shared/common/units.h"

namespace ipsecgw::cli {
namespace {

using Json = nlohmann::json;
using Row = std::vector<std::string>;

std::string format_scalar(std::string_view name, const Json& value) {
  if (value.is_string()) return escape_control_characters(value.get<std::string>());
  if (value.is_number()) {
    if (name.ends_with("packet_rate")) return format_packet_rate(value);
    if (name.ends_with("rate")) return format_bit_rate(value);
    if (name.ends_with("lifetime")) return format_duration(value.get<std::int64_t>() * 1s);
  }
  return value.dump();
}

std::string align_rows(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(row.size());
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string format_cell(std::string_view name, const Json& value) {
  const std::size_t max_count = value.is_array() && !value.empty() && value[0].is_object() ? 1 : 3;
  if (!value.is_array() || value.size() <= max_count) return format_value(name, value);
  const Json::array_t first_elements(value.begin(), value.begin() + static_cast<int>(max_count));
  return fmt::format("{} (+{})", format_value(name, first_elements), value.size() - max_count);
}

std::string format_event(const Json& event) {
  const auto get_text = [&](const char* name) { return format_scalar(name, event.at(name)); };
  std::string text = fmt::format("{}  {}", get_text("last_time"), get_text("kind"));
  if (const auto count = event.at("count").get<std::uint64_t>(); count > 1) {
    text += fmt::format(" ({} times since {})", count, get_text("first_time"));
  }
  text += fmt::format("\n  {}\n", get_text("message"));
  if (!event.at("advice").is_null()) text += fmt::format("  {}\n", get_text("advice"));
  return text;
}

// A tunnel that lacks child SAs has the state "up" in the API.
std::string_view get_state_suffix(std::string_view name, const Json& object) {
  const bool is_partial = name == "state" && object.value("state", Json()) == "up" &&
                          object.value("coverage", Json()) == "partial";
  return is_partial ? " (partial)" : "";
}

// Returns the parts of value that each get a line: the elements of a list, or the lines of text.
Json split_into_lines(const Json& value) {
  if (value.is_array() && !value.empty()) return value;
  if (!value.is_string()) return Json::array({value});
  return Row(absl::StrSplit(absl::StripTrailingAsciiWhitespace(value.get_ref<const std::string&>()),
                            '\n'));
}

// A table would show only the first AS numbers of a list.
void join_as_path(Json& route) {
  if (!route.at("as_path").is_array()) return;
  route["as_path"] =
      fmt::to_string(fmt::join(route.at("as_path").get<std::vector<std::uint32_t>>(), " "));
}

}  // namespace

std::string format_value(std::string_view name, const Json& value) {
  if (value.empty()) return "-";
  if (value.is_primitive()) return format_scalar(name, value);
  Row parts;
  for (const auto& entry : value.items()) {
    // An index says nothing, and the unit of a rate says what its name would.
    const bool needs_label = value.is_object() && !entry.key().ends_with("rate");
    parts.push_back((needs_label ? entry.key() + " " : "") +
                    format_value(entry.key(), entry.value()));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_table(const Json& objects, std::vector<std::string> columns) {
  std::erase_if(columns, [&](const std::string& name) {
    return name == "coverage" || (!objects.empty() && !objects[0].contains(name));
  });
  std::vector<Row> rows{columns};
  for (std::string& heading : rows.front()) absl::AsciiStrToUpper(&heading);
  for (const Json& object : objects) {
    Row& row = rows.emplace_back();
    for (const std::string& name : columns)
      row.push_back(format_cell(name, object.at(name)).append(get_state_suffix(name, object)));
  }
  return align_rows(rows);
}

std::string format_fields(const Json& object, std::vector<std::string> leading_fields) {
  std::vector<std::string> names = std::move(leading_fields);
  for (const auto& entry : object.items()) {
    if (std::count(names.begin(), names.end(), entry.key()) == 0) names.push_back(entry.key());
  }
  std::vector<Row> rows;
  for (const std::string& name : names) {
    if (!object.contains(name)) continue;
    std::string label = name + ":";
    for (const Json& element : split_into_lines(object.at(name))) {
      rows.push_back({std::exchange(label, ""),
                      format_value(name, element).append(get_state_suffix(name, object))});
    }
  }
  return align_rows(rows);
}

std::string format_events(const Json& result, std::string_view noun) {
  const std::string state = result.value("state", "");
  std::string text;
  for (const Json& event : result.at("events")) text += format_event(event);
  if (state.empty()) return text.empty() ? "No event is recorded.\n" : text;
  if (const Json advice = result.value("advice", Json()); !advice.is_null()) {
    text += format_value("advice", advice) + '\n';
  }
  return text + fmt::format("The {} is {}{}.\n", noun, state, get_state_suffix("state", result));
}

std::string format_diagnosis(const Json& result) {
  std::string text;
  Row unknown_legs;
  for (const Json& check : result.at("checks")) {
    if (check.value("status", "") == "unknown") unknown_legs.push_back(check.value("leg", ""));
    text += fmt::format("{:12}{:9}{}\n", check.value("leg", ""), check.value("status", ""),
                        format_value("detail", check.at("detail")));
  }
  if (!result.at("drops").empty()) {
    text +=
        "\nDropped packets:\n" + format_table(result.at("drops"), {"scope", "reason", "packets"});
  }
  if (result.at("failed_leg").is_null()) {
    if (unknown_legs.empty()) return text + "\nNo check has found a fault.\n";
    return text + fmt::format("\nThese legs may be at fault: {}.\n", fmt::join(unknown_legs, ", "));
  }
  return text + fmt::format("\nThe first leg that fails is {}.\n", result.value("failed_leg", ""));
}

std::string format_tunnel_routes(const Json& result) {
  std::string text = result.at("bgp_state").is_null()
                         ? "The tunnel has no BGP.\n"
                         : fmt::format("BGP state: {}\n", format_value("", result.at("bgp_state")));
  if (!result.at("remote_prefixes").empty()) {
    text += fmt::format("Static routes: {}\n", format_value("", result.at("remote_prefixes")));
  }
  if (result.at("bgp_state").is_null()) return text;
  const auto add_table = [&](std::string_view title, const Json& routes, const Row& columns) {
    text += fmt::format("\n{}:{}", title,
                        routes.empty() ? " none\n" : "\n" + format_table(routes, columns));
  };
  Json learned = result.at("learned");
  for (Json& route : learned) {
    join_as_path(route);
    route["status"] = fmt::format("{}{}", route.value("is_selected", false) ? "in use" : "backup",
                                  route.value("is_stale", false) ? " (stale)" : "");
  }
  add_table("Learned", learned, {"prefix", "status", "med", "as_path"});
  if (result.value("is_over_quota", false)) text += "Routes beyond bgp_max_prefixes are ignored.\n";
  add_table("Advertised", result.at("advertised"), {"prefix"});
  if (!result.at("rejected").empty())
    add_table("Rejected", result.at("rejected"), {"prefix", "reason"});
  if (result.value("has_more_rejected", false)) text += "More routes were rejected.\n";
  return text;
}

std::string format_network_routes(const Json& result) {
  Json routes = result.at("routes");
  for (Json& route : routes) {
    join_as_path(route);
    route["next_hop"] =
        format_value("", route.at(route.at("vtep").is_null() ? "tunnels" : "vtep")) +
        (route.value("is_withdrawn", false) ? " (down)" : "");
  }
  return format_table(routes, {"prefix", "source", "next_hop", "med", "as_path"}) +
         (result.value("has_more_routes", false) ? "More routes exist: select some with --prefix.\n"
                                                 : "");
}

}  // namespace ipsecgw::cli
