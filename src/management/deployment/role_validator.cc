#include "management/deployment/role_validator.h"

#include <nlohmann/json.hpp>

#include "control_plane/api/api_server.h"
#include "control_plane/controller/controller_process.h"
#include "control_plane/store_admin/store_config.h"
#include "data_plane/frontend/frontend_config.h"
#include "data_plane/node/node_process.h"
#include "management/cluster_layout/credentials.h"
#include "management/cluster_layout/role_file.h"
#include "shared/common/field_reader.h"

namespace ipsecgw {

Expected<std::unique_ptr<RoleValidator>> RoleValidator::create() {
  std::error_code ignored_error;  // The path is then in the working directory.
  std::string directory = std::filesystem::temp_directory_path(ignored_error) / "ipsecgw-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_system_error("cannot create " + directory);
  std::unique_ptr<RoleValidator> validator(new RoleValidator(directory));
  RETURN_IF_ERROR(create_credentials(get_credentials_directory(directory),
                                     {IpAddress::parse("127.0.0.1").value()}));
  return validator;
}

RoleValidator::~RoleValidator() {
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

Expected<void> RoleValidator::validate_file(ProcessRole role,
                                            const nlohmann::ordered_json& file) const {
  FieldReader reader(file, get_credentials_directory(directory_));
  switch (role) {
    case ProcessRole::store:
      RETURN_IF_ERROR(read_store_config(reader));
      break;
    case ProcessRole::controller:
      RETURN_IF_ERROR(read_controller_config(reader));
      reader.read_required("api", read_api_config);
      break;
    case ProcessRole::frontend:
      RETURN_IF_ERROR(read_frontend_config(reader));
      break;
    case ProcessRole::node:
      RETURN_IF_ERROR(read_node_config(reader));
      break;
  }
  return reader.finish_reading();
}

}  // namespace ipsecgw
