// `ipsecgw usage`.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "control_plane/api/usage_operation.h"
#include "management/cli/connection.h"
#include "management/cli/field_options.h"
#include "management/cli/text_output.h"

namespace ipsecgw::cli {
namespace {

// A RADIUS server's user may have any printable name. A spreadsheet would run one that starts like
// a formula.
std::string format_csv_text(std::string text) {
  if (text.find_first_of("=+-@") == 0) text.insert(0, "'");
  if (text.find_first_of(",;\"") == std::string::npos) return text;
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string format_csv(const Json& records, const std::vector<std::string>& columns) {
  std::string text = fmt::format("{}\n", fmt::join(columns, ","));
  for (const Json& record : records) {
    for (const std::string& column : columns) {
      const Json& value = record.at(column);
      if (!value.is_null()) text += value.is_string() ? format_csv_text(value) : value.dump();
      text += &column == &columns.back() ? '\n' : ',';
    }
  }
  return text;
}

// Returns the query parameters of operation that the command takes.
FieldSpecs list_usage_filters(const ApiOperation& operation) {
  FieldSpecs filters = operation.query;
  std::erase_if(filters, [](const FieldSpec& spec) {
    return spec.name == "limit" || spec.name == "page_token";
  });
  return filters;
}

Expected<Output> list_usage(FieldReader& arguments) {
  const bool is_csv = arguments.read_optional("csv", parse_boolean).value_or(false);
  const bool is_json = read_output_format(arguments) == OutputFormat::json;
  if (is_csv && is_json) arguments.reject_field("csv", "cannot be combined with --output json");
  const bool lists_entries = arguments.read_optional("entries", parse_boolean).value_or(false) ||
                             arguments.has_field("after");
  for (const FieldSpec& filter : list_usage_filters(make_usage_operation())) {
    if (lists_entries && arguments.has_field(filter.name)) {
      arguments.reject_field(filter.name, "cannot be combined with --entries or --after");
    }
  }
  const ApiOperation operation =
      lists_entries ? make_usage_entries_operation() : make_usage_operation();
  const std::string query = read_query_arguments(arguments, list_usage_filters(operation));
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  Output output;
  Json& items = output.json[lists_entries ? "entries" : "records"];
  ASSIGN_OR_RETURN(items, client->list_resources(operation.path + query));
  std::vector<std::string> columns;
  for (const FieldSpec& spec : operation.result.members.front().members) {
    columns.push_back(spec.name);
  }
  if (!is_json) output.text = is_csv ? format_csv(items, columns) : format_table(items, columns);
  return output;
}

}  // namespace

CommandGroup make_usage_command() {
  FieldSpecs options = list_usage_filters(make_usage_operation());
  std::erase_if(options, [](const FieldSpec& spec) { return spec.name == "tenant"; });
  std::ranges::copy(list_usage_filters(make_usage_entries_operation()),
                    std::back_inserter(options));
  return make_top_level_command(
      {"usage", "List traffic by hour, also of deleted tunnels and ended sessions",
       make_field_parameters(
           {{"TENANT", "", "Default: every tenant"},
            {"--csv", "", "Print comma-separated values", Arity::flag},
            {"--entries", "", "List immutable entries for billing, instead of sums", Arity::flag}},
           options),
       list_usage, "acme --from 2027-01-01 --until 2027-02-01 --csv"});
}

}  // namespace ipsecgw::cli
