// The commands that run one role in the foreground.
#include <csignal>

#include "control_plane/api/api_server.h"
#include "control_plane/controller/controller_process.h"
#include "control_plane/store_admin/store_process.h"
#include "data_plane/frontend/frontend_process.h"
#include "data_plane/node/node_process.h"
#include "management/cli/command.h"
#include "shared/common/file.h"
#include "shared/common/log.h"

namespace ipsecgw::cli {
namespace {

Expected<void> serve_controller(FieldReader& file, const std::string& path) {
  ASSIGN_OR_RETURN(ControllerConfig config, read_controller_config(file));
  config.role_file = path;
  ApiConfig api_config = file.read_required("api", read_api_config);
  api_config.store_endpoints = config.store_endpoints;
  api_config.store_tls = config.store_tls;
  RETURN_IF_ERROR(file.finish_reading());
  const auto start_api = [&](AsioEventLoop& /*loop*/, ControllerContext& context,
                             AdminClient& admin_client) -> Expected<std::shared_ptr<void>> {
    ASSIGN_OR_RETURN(auto server, ApiServer::start(api_config, context, admin_client));
    return std::shared_ptr<void>(std::move(server));
  };
  return run_controller(config, start_api);
}

Expected<void> serve_node(FieldReader& file, const std::string& /*path*/) {
  ASSIGN_OR_RETURN(const NodeConfig config, read_node_config(file));
  RETURN_IF_ERROR(file.finish_reading());
  return run_node(config);
}

Expected<void> serve_frontend(FieldReader& file, const std::string& /*path*/) {
  ASSIGN_OR_RETURN(const FrontendConfig config, read_frontend_config(file));
  RETURN_IF_ERROR(file.finish_reading());
  return run_frontend(config);
}

Expected<void> serve_store(FieldReader& file, const std::string& /*path*/) {
  ASSIGN_OR_RETURN(const StoreConfig config, read_store_config(file));
  RETURN_IF_ERROR(file.finish_reading());
  return run_store(config);
}

Expected<void> configure_server_process() {
  std::signal(SIGPIPE, SIG_IGN);
  return raise_open_file_limit();  // A controller has a socket for every member.
}

Command make_serve_command(const std::string& role, std::string description,
                           Expected<void> (*serve_role)(FieldReader&, const std::string& path)) {
  const auto handler = [serve_role](FieldReader& arguments) -> Expected<Output> {
    const EnumParser<LogFormat> parse_format{{"text", "json"}};
    set_log_format(arguments.read_optional("log_format", parse_format).value_or(LogFormat::text));
    RETURN_IF_ERROR(arguments.get_status());
    RETURN_IF_ERROR(configure_server_process());
    const std::string path = arguments.read_required("config", parse_string);
    ASSIGN_OR_RETURN(FieldReader file, FieldReader::load_yaml_file(path));
    RETURN_IF_ERROR(serve_role(file, path));
    return Output{};
  };
  return {role,
          std::move(description),
          {{"--config", "FILE", "YAML file of the role", Arity::required},
           {"--log-format", "text|json", "Format of the log (default: text)", Arity::optional,
            "IPSECGW_LOG_FORMAT"}},
          handler,
          "--config " + role + ".yaml"};
}

}  // namespace

CommandGroup make_serve_commands() {
  return {"serve",
          "Run one role until SIGINT or SIGTERM",
          {make_serve_command("controller", "Run IKE, placement and the API", serve_controller),
           make_serve_command("node", "Encrypt and decrypt tunnel traffic", serve_node),
           make_serve_command("frontend", "Steer packets to nodes", serve_frontend),
           make_serve_command("store", "Run an etcd member, once its disk is safe", serve_store)}};
}

}  // namespace ipsecgw::cli
