#include "management/cli/connection.h"
#include "management/cli/text_output.h"

namespace ipsecgw::cli {
namespace {

Expected<Output> list_frontends(FieldReader& arguments) {
  ASSIGN_OR_RETURN(const auto client, create_status_client(arguments));
  ASSIGN_OR_RETURN(const Json frontends, client->list_resources("/v1/frontends"));
  return Output{
      {{"frontends", frontends}},
      format_table(frontends, {"name", "group", "state", "capacity", "committed", "load"})};
}

}  // namespace

CommandGroup make_frontend_commands() {
  return {"frontend",
          "Show front ends",
          {{"list", "List front ends with their capacity and load", {}, list_frontends}}};
}

}  // namespace ipsecgw::cli
