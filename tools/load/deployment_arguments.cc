#include "load/deployment_arguments.h"

#include "control_plane/api/fields/value_parsers.h"
#include "shared/common/file.h"
#include "shared/crypto/pem.h"

namespace ipsecgw::load {
namespace {

template <typename T>
Expected<T> name_option(const std::string& option, Expected<T> result) {
  if (result) return result;
  return make_field_error(result.error().code, option, "{}", result.error().message);
}

Expected<void> validate_events(const scenario::Scenario& scenario, const scenario::Part& part) {
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const std::string field = fmt::format("events[{}]", index);
    if (scenario::requires_local_cluster(scenario.events[index])) {
      return make_field_error(ErrorCode::invalid_argument, field,
                              "needs a local cluster; with --endpoint, use expect_fault");
    }
    if (part.count > 1 && scenario::requires_single_part(scenario.events[index])) {
      return make_field_error(ErrorCode::invalid_argument, field,
                              "can neither repeat nor select the busiest node with --part");
    }
  }
  return {};
}

}  // namespace

Expected<std::optional<DeploymentOptions>> make_deployment_options(
    const DeploymentArguments& arguments, const scenario::Scenario& scenario) {
  if (arguments.endpoints.empty()) return std::nullopt;
  DeploymentOptions options{.api = {arguments.endpoints}};
  ASSIGN_OR_RETURN(const SecretBytes token,
                   name_option("--token-file", read_secret_file(arguments.token_path)));
  options.api.token = copy_to_string(token);
  if (arguments.ca_path) {
    ASSIGN_OR_RETURN(options.api.ca_certificate,
                     name_option("--ca-file", crypto::read_certificate_file(*arguments.ca_path)));
  }
  RETURN_IF_ERROR(name_option("--endpoint", ApiClient::create(options.api)));
  ASSIGN_OR_RETURN(options.local_address,
                   name_option("--address", IpAddress::parse(arguments.local_address)));
  ASSIGN_OR_RETURN(options.frontend_group,
                   name_option("--frontend-group", parse_resource_name(arguments.frontend_group)));
  for (const std::string& text : arguments.next_hops) {
    ASSIGN_OR_RETURN(options.next_hops.emplace_back(),
                     name_option("--next-hop", Endpoint::parse(text)));
  }
  ASSIGN_OR_RETURN(options.part, name_option("--part", scenario::Part::parse(arguments.part)));
  RETURN_IF_ERROR(validate_events(scenario, options.part));
  return options;
}

}  // namespace ipsecgw::load
