#include "management/cli/connection.h"

#include <absl/strings/str_split.h>

#include <cstdlib>

#include "management/local_cluster/local_cluster.h"
#include "shared/common/file.h"
#include "shared/common/text.h"
#include "shared/crypto/pem.h"

namespace ipsecgw::cli {
namespace {

constexpr std::string_view stale_data_message =
    "no controller that answered reaches the store, so the data may be out of date";

std::string get_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

Expected<ApiClientConfig> read_client_config(FieldReader& arguments) {
  ApiClientConfig config{
      .endpoints = arguments.read_optional_list("endpoint", parse_string),
      .token = std::string(trim_whitespace(get_environment_variable("IPSECGW_TOKEN")))};
  const auto token = arguments.read_optional("token_file", arguments.bind_path(read_secret_file));
  const auto certificate =
      arguments.read_optional("ca_file", arguments.bind_path(crypto::read_certificate_file));
  RETURN_IF_ERROR(arguments.get_status());
  if (config.endpoints.empty() && !arguments.has_field("state_dir")) {
    config.endpoints =
        absl::StrSplit(get_environment_variable("IPSECGW_ENDPOINT"), ',', absl::SkipWhitespace());
  }
  if (config.endpoints.empty()) {
    ASSIGN_OR_RETURN(const auto cluster,
                     read_state_directory(arguments).and_then(LocalCluster::open));
    ASSIGN_OR_RETURN(config, cluster.get_api_config());
  }
  if (token) config.token = copy_to_string(*token);
  if (certificate) config.ca_certificate = *certificate;
  if (config.token.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "--endpoint needs --token-file or IPSECGW_TOKEN");
  }
  config.check_stale_response = []() -> Expected<void> {
    return make_error(ErrorCode::unavailable, "{}", stale_data_message);
  };
  return config;
}

std::vector<Parameter> get_connection_parameters() {
  return {{.name = "--state-dir",
           .value_name = "DIRECTORY",
           .description = "Files of a local cluster (default: ~/.local/state/ipsecgw)",
           .environment_variable = "IPSECGW_STATE_DIR"},
          {.name = "--endpoint",
           .value_name = "URL",
           .description =
               "REST API of each controller (default without --state-dir: $IPSECGW_ENDPOINT)",
           .arity = Arity::optional_list},
          {"--token-file", "FILE", "API token (default with --endpoint: $IPSECGW_TOKEN)"},
          {"--ca-file", "FILE", "CA of the API (default with --endpoint: the system's)",
           Arity::optional, "IPSECGW_CA_FILE"}};
}

Expected<std::filesystem::path> read_state_directory(FieldReader& arguments) {
  if (arguments.has_field("endpoint")) {
    return make_error(
        ErrorCode::invalid_argument,
        "this command acts on a local cluster, so it takes --state-dir, not --endpoint");
  }
  if (const auto directory = arguments.read_optional("state_dir", parse_string)) {
    if (directory->empty()) return make_error(ErrorCode::invalid_argument, "--state-dir is empty");
    return *directory;
  }
  const std::filesystem::path state_home = get_environment_variable("XDG_STATE_HOME");
  if (!state_home.empty()) return state_home / "ipsecgw";
  const std::filesystem::path home = get_environment_variable("HOME");
  if (!home.empty()) return home / ".local/state/ipsecgw";
  return make_error(ErrorCode::invalid_argument, "--state-dir is required if HOME is not set");
}

Expected<std::unique_ptr<ApiClient>> create_api_client(FieldReader& arguments) {
  return read_client_config(arguments).and_then(ApiClient::create);
}

Expected<std::unique_ptr<ApiClient>> create_status_client(FieldReader& arguments) {
  ASSIGN_OR_RETURN(ApiClientConfig config, read_client_config(arguments));
  config.check_stale_response = [has_warned = false]() mutable {
    if (!std::exchange(has_warned, true)) fmt::print(stderr, "warning: {}\n", stale_data_message);
    return Expected<void>();
  };
  return ApiClient::create(config);
}

}  // namespace ipsecgw::cli
