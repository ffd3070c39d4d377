// `ipsecgw usage`.
#include <fmt/format.h>

#include "control_plane/api/usage_operation.h"
#include "management/cli/connection.h"
#include "management/cli/field_options.h"
#include "management/cli/text_output.h"

namespace ipsecgw::cli {
namespace {

// No value needs quotes: each is a resource name, a time, a number or a Boolean.
std::string format_csv(const Json& records, const std::vector<std::string>& columns) {
  std::string text = fmt::format("{}\n", fmt::join(columns, ","));
  for (const Json& record : records) {
    for (const std::string& column : columns) {
      const Json& value = record.at(column);
      if (!value.is_null()) text += value.is_string() ? value.get<std::string>() : value.dump();
      text += &column == &columns.back() ? '\n' : ',';
    }
  }
  return text;
}

Expected<Output> list_usage_records(const FieldSpecs& filters,
                                    const std::vector<std::string>& columns,
                                    FieldReader& arguments) {
  const bool is_csv = arguments.read_optional("csv", parse_boolean).value_or(false);
  const bool is_json = read_output_format(arguments) == OutputFormat::json;
  if (is_csv && is_json) arguments.reject_field("csv", "cannot be combined with --output json");
  const std::string query = read_query_arguments(arguments, filters);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  Output output;
  Json& records = output.json["records"];
  ASSIGN_OR_RETURN(records, client->list_resources("/v1/usage" + query));
  if (!is_json)
    output.text = is_csv ? format_csv(records, columns) : format_table(records, columns);
  return output;
}

}  // namespace

CommandGroup make_usage_command() {
  const ApiOperation operation = make_usage_operation();
  FieldSpecs filters = operation.query;
  std::erase_if(filters, [](const FieldSpec& spec) {
    return spec.name == "limit" || spec.name == "page_token";
  });
  FieldSpecs options = filters;
  std::erase_if(options, [](const FieldSpec& spec) { return spec.name == "tenant"; });
  std::vector<std::string> columns;
  for (const FieldSpec& spec : operation.result.members.front().members)
    columns.push_back(spec.name);
  return make_top_level_command(
      {"usage", "List traffic by hour, also of deleted tunnels and ended sessions",
       make_field_parameters({{"TENANT", "", "Default: every tenant"},
                              {"--csv", "", "Print comma-separated values", Arity::flag}},
                             options),
       std::bind_front(list_usage_records, filters, columns),
       "acme --from 2027-01-01 --until 2027-02-01 --csv"});
}

}  // namespace ipsecgw::cli
