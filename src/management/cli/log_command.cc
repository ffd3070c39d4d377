// `ipsecgw log`.
#include <fmt/format.h>

#include <algorithm>

#include "control_plane/api/connection_log_operation.h"
#include "management/cli/connection.h"
#include "management/cli/field_options.h"
#include "management/cli/text_output.h"

namespace ipsecgw::cli {
namespace {

constexpr std::size_t default_log_entry_count = 50;

FieldSpecs list_log_filters() {
  FieldSpecs filters = make_connection_log_operation().query;
  std::erase_if(filters, [](const FieldSpec& spec) {
    return spec.name == "limit" || spec.name == "page_token" || spec.name == "order";
  });
  return filters;
}

Expected<Output> list_log_entries(FieldReader& arguments) {
  const bool lists_latest = !arguments.has_field("all") && !arguments.has_field("after");
  const std::size_t count = arguments.read_optional("limit", IntegerParser<std::size_t>{1})
                                .value_or(lists_latest ? default_log_entry_count : SIZE_MAX);
  const std::string tenant = arguments.read_required("tenant", parse_utf8);
  const std::string query = read_query_arguments(arguments, list_log_filters());
  const std::string path =
      fmt::format("/v1/tenants/{}/log{}{}order={}", encode_url_component(tenant), query,
                  query.empty() ? '?' : '&', lists_latest ? "newest" : "oldest");
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  Output output;
  Json& entries = output.json["entries"];
  ASSIGN_OR_RETURN(entries, client->list_first_resources(path, count));
  if (lists_latest) std::reverse(entries.begin(), entries.end());
  output.text = format_table(
      entries, {"time", "kind", "name", "user", "peer_endpoint", "addresses", "cursor", "reason"});
  return output;
}

}  // namespace

CommandGroup make_log_command() {
  return make_top_level_command(
      {"log", "List a tenant's latest connections and disconnections, oldest first",
       make_field_parameters(
           {{"TENANT", "", "The tenant", Arity::required},
            {"--all", "", "Start from the oldest entry", Arity::flag},
            {"--limit", "COUNT",
             "Largest number of entries (default: 50, or none with --all or --after)"}},
           list_log_filters()),
       list_log_entries, "acme --user alice"});
}

}  // namespace ipsecgw::cli
